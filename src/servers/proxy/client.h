#pragma once

#include <map>
#include <set>
#include <string>

#include "servers/proxy/mailbox.h"
#include "servers/proxy/notes.pb.h"
#include "servers/proxy/wire.h"

namespace perdure::servers::proxy {

inline constexpr std::size_t request_bytes_max = 64 << 20;
/// A transaction that has sent more runs on, but cannot be redone.
inline constexpr std::size_t redo_bytes_max = 64 << 20;

/// The program, as a session sees it: its messages, what it is told, and the notes that it keeps.
///
/// A **redo** reads its messages again from the baseline. What it is told meanwhile is only
/// compared with what it was told before. If that differs, the mark says so from then on, and the
/// call fails as `broken`.
class Client {
 public:
  using Notes = std::map<std::string, std::string>;

  Client(Mailbox& mailbox, calls::Prompt first);

  /// One of these two comes before anything is read or told. The second gives up the transaction.
  void go_to_baseline();
  void go_to_place();
  [[nodiscard]] bool is_redoing() const { return told_ < mark_.told(); }
  /// Nothing has happened since the baseline.
  [[nodiscard]] bool is_at_rest() const;
  /// For a step that the first run cannot have taken before it had told all that it did.
  Result<> require_redone();

  /// Its baseline, count, digest and place are this class's. The rest is the caller's.
  [[nodiscard]] Mark& mark() { return mark_; }
  /// The caller keeps all but its offset up to date.
  [[nodiscard]] Mark::Place& place() { return place_; }
  Result<> set_baseline(Baseline baseline);
  /// The open commit has happened. It tells the reply, and sets the baseline that follows.
  Result<> take_commit(Mark::Commit commit);
  /// A later baseline may lie this far back.
  void pin(std::optional<std::uint64_t> offset) { pinned_ = offset; }

  [[nodiscard]] const Notes& notes() const { return notes_; }
  [[nodiscard]] const std::string& note(const std::string& key) const;
  /// An empty value erases it.
  void set_note(const std::string& key, std::string value);
  [[nodiscard]] std::size_t note_bytes() const { return note_bytes_; }

  [[nodiscard]] bool has_message() const;
  /// These three wait. What they give lasts until the next wait for input.
  Result<Message> peek();
  Result<Message> read();
  /// The body of a message with no type, as a connection's first are.
  Result<std::string_view> read_packet();

  Result<> tell(std::string_view message);
  Result<> tell_error(std::string_view error);
  [[nodiscard]] bool has_just_failed() const { return has_just_failed_; }
  /// Outside a redo, for what the next one need not repeat.
  void tell_aside(std::string_view message) { output_ += message; }
  [[nodiscard]] std::size_t output_bytes() const { return output_.size(); }
  /// Hands over the output and the notes.
  Result<> flush();
  /// The same, and waits until no crash can take them from the program.
  Result<> confirm();
  /// As of that confirmation.
  [[nodiscard]] bool has_file_locks() const { return has_file_locks_; }
  /// The same, and ends the connection. It returns once the session is told to stop.
  void end();
  /// Drops all that has not been handed over, and counts a break in the mark.
  Result<> note_break();
  /// Drops the same, and gives up the open transaction. It fails as `broken`.
  Result<> diverge();

  /// It is `unknown` if the transaction began under release 0.3.1 or earlier.
  enum class OutsideUse : std::uint8_t { none, some, unknown };
  /// Whether, up to now, the program has used a server, a socket, another connection or its output
  /// since it was first told anything of this transaction. It hands nothing over.
  Result<OutsideUse> ask_about_outside_use();

 private:
  [[nodiscard]] std::string_view unread() const;
  Result<> await_bytes(std::size_t count);
  Result<calls::Prompt> take_turn(calls::Update::Wish wish);
  Result<calls::Prompt> exchange(const calls::Update& update);
  void drop_unhanded();

  Mailbox& mailbox_;
  Notes notes_;
  std::size_t note_bytes_ = 0;
  std::set<std::string> changed_notes_;
  /// Its count, digest and place are as the program last heard. They follow these only when live.
  Mark mark_;
  std::uint64_t told_ = 0;
  std::uint64_t digest_ = 0;
  Mark::Place place_;
  bool has_begun_ = false;
  bool has_just_failed_ = false;
  bool has_file_locks_ = false;
  /// As it was last handed over.
  std::string handed_mark_;
  std::optional<std::uint64_t> pinned_;
  /// As of the latest Prompt.
  std::optional<std::uint64_t> outside_uses_;
  std::string input_;
  /// The offset of its first byte.
  std::uint64_t input_from_ = 0;
  std::string output_;
};

}  // namespace perdure::servers::proxy
