#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "files/vfs.h"
#include "kernel/objects/internet/internet.pb.h"
#include "kernel/objects/internet/lines.h"
#include "kernel/objects/socket.h"

namespace perdure::kernel {

class System;

/// The image's side of a socket on the host: TCP to one peer, or UDP.
///
/// A send returns once it has started, and a receive is always under way while there is room for
/// what it may bring. Whatever has to wait fails with `files::waiting()`. A stream's error stays,
/// so that a connection that was cut can never be taken for one that ended.
class Line {
 public:
  /// `peer` may be empty for datagrams.
  static Result<std::unique_ptr<Line>> open(System& system, int family, bool is_stream,
                                            std::string_view peer, std::string_view options);
  /// It is open once a caller has connected to the published port.
  static Result<std::unique_ptr<Line>> accept(System& system);
  Line(System& system, SavedLine state);
  Line(const Line&) = delete;
  Line& operator=(const Line&) = delete;
  ~Line();

  [[nodiscard]] const SavedLine& state() const { return state_; }
  /// Succeeds once it is connected.
  Result<> check_open();
  /// For datagrams, whose socket on the host went with an earlier life: opens another.
  Result<> reopen_if_resumed(int family, std::string_view options);
  /// The peer will get a reset when this goes.
  void abort_at_close() { aborts_ = true; }
  /// For one that was accepted: the addresses that the program is shown.
  void set_addresses(const std::string& own, const std::string& peer);
  /// A resume has dropped bytes that it had sent, and the program has been given no error.
  [[nodiscard]] bool was_cut_unnoticed() const { return is_sending() && has_been_resumed(); }
  /// For Lines::tidy.
  void tidy();

  Result<std::size_t> send(files::Memo& memo, std::string_view bytes, std::string_view to,
                           bool has_more = false);
  /// The running time at which a send with this memo stops waiting for its check of the file locks.
  [[nodiscard]] static std::optional<Duration> end_of_patience(files::Memo& memo);
  Result<Socket::Message> receive(std::size_t size, bool peek);
  /// As outside/network.h has them.
  Result<> set_options(std::string_view options);
  Result<> shut_down(bool input, bool output);

  [[nodiscard]] int poll();
  [[nodiscard]] std::uint64_t bytes_ready();
  /// SO_ERROR.
  [[nodiscard]] int take_error();
  [[nodiscard]] std::uint64_t changes() const;
  [[nodiscard]] bool has_arrival() const { return changes() != state_.changes(); }

 private:
  /// Acts on the answers that have come, and asks for more input.
  void refresh();
  /// Gives up its calls, and so its socket.
  void release();
  void reap_sends();
  /// If their server does not answer soon, the line counts as full until it does.
  Result<> check_locks(files::Memo& memo);
  void reap_overdue_check();
  void reap_input();
  void ask_for_input();
  Result<CallId> start(std::uint32_t code, std::initializer_list<std::string_view> strings = {});
  [[nodiscard]] const calls::Outcome* outcome_of(std::uint64_t call) const;
  /// The peer may lack some of its bytes, and the program cannot know that.
  [[nodiscard]] bool is_sending() const;
  [[nodiscard]] std::size_t input_bytes() const;
  [[nodiscard]] std::size_t output_room() const;
  [[nodiscard]] bool has_been_resumed() const {
    return state_.resumes() != vfs_.outside().time.resumes().count;
  }
  /// For an error that the program is about to get, or 0.
  int tell(int error);
  void note_change() { state_.set_changes(state_.changes() + 1); }

  files::Vfs& vfs_;
  Lines& lines_;
  SavedLine state_;
  bool aborts_ = false;
  /// As of the last `tidy`, bytes had come that `reap_input` has yet to take.
  bool has_unreaped_input_ = false;
};

}  // namespace perdure::kernel
