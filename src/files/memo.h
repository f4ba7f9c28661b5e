#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "base/hash.h"
#include "base/result.h"
#include "files/saved.pb.h"
#include "outside/outside.h"

/// How an operation blocks.
///
/// Nothing here keeps a stack while it waits, since a stack cannot be checkpointed. An operation
/// that cannot finish fails with `blocked()` or `waiting()`, and its system call is run again from
/// the top after each change, with the same Memo. So whatever it does before it blocks must be
/// harmless to repeat, or else be kept in the Memo.
namespace perdure::files {

class File;
class Restorer;
class Saver;

inline constexpr std::uint64_t yield_bytes = 8 << 20;

/// Error codes that no program sees.
inline constexpr int blocked_code = -1;
inline constexpr int waiting_code = -2;

/// A call is in flight, and may have an effect. No signal may interrupt the system call.
[[nodiscard]] inline std::unexpected<Error> blocked() { return fail(blocked_code); }
/// It waits for input or room. A signal may end the system call: with Memo::progress as its result
/// if that is above 0, and otherwise with EINTR or a restart.
[[nodiscard]] inline std::unexpected<Error> waiting() { return fail(waiting_code); }

[[nodiscard]] inline bool must_run_again(const Error& error) {
  return error.code == blocked_code || error.code == waiting_code;
}

/// Names one entry of a Memo, by what it is for and whatever tells it from others of that purpose.
class Key {
 public:
  template <typename... Parts>
  explicit Key(std::string_view purpose, const Parts&... parts) : value_(hash64(purpose)) {
    ((value_ = hash64(parts, value_)), ...);
  }
  [[nodiscard]] std::uint64_t value() const { return value_; }

 private:
  std::uint64_t value_;
};

/// What one system call has done so far. Each thread has one, and clears it when the call ends.
/// Its destructor calls nothing in Outside.
class Memo {
 public:
  explicit Memo(outside::Outside& outside) : outside_(&outside) {}

  /// Runs `start`, which returns Result<CallId>, unless this key has been started. Gives the call's
  /// answer, valid until `forget_calls`, or `blocked()`. If the call changes files on a mount, give
  /// that mount's device.
  template <typename Start>
  Result<const outside::Answer*> ask(Key key, Start&& start, std::uint64_t changed_device = 0) {
    if (!started(key)) {
      const Result<CallId> call = start();
      // Too many calls are in flight, and each answer wakes us.
      if (!call && call.error().code == EAGAIN) return blocked();
      calls_.emplace(key.value(), Call{.id = TRY(call), .changed_device = changed_device});
    }
    return answer(key);
  }
  [[nodiscard]] bool started(Key key) const { return calls_.contains(key.value()); }
  [[nodiscard]] bool has_calls() const { return !calls_.empty(); }
  /// Takes over the handle that this key's call opened. One that nobody takes is closed.
  [[nodiscard]] HandleId take_handle(Key key);
  /// Drops every answer, once a long transfer is done with a piece.
  void forget_calls();
  /// Hands over the calls that change a mount and have no answer yet, each with its device.
  [[nodiscard]] std::map<CallId, std::uint64_t> take_unanswered_changes();
  /// Hands over the newest call, unless that has been answered. Otherwise it gives 0.
  [[nodiscard]] CallId take_awaited();

  /// Null if there is no such note.
  [[nodiscard]] const std::string* note(Key key) const;
  void set_note(Key key, std::string text);
  /// The number that was given at the first use of this key.
  [[nodiscard]] std::uint64_t first(Key key, std::uint64_t number);

  /// Null if no file is held under this key.
  [[nodiscard]] std::shared_ptr<File> held(Key key) const;
  void hold(Key key, std::shared_ptr<File> file);
  /// To clear it would close a file.
  [[nodiscard]] bool is_last_holder() const;
  /// Forgets the note and the file under this key.
  void drop(Key key);

  /// The bytes that a long transfer has moved.
  [[nodiscard]] std::uint64_t progress() const { return progress_; }
  void advance(std::uint64_t bytes) { progress_ += bytes; }
  /// Call it before each piece of a long transfer. It blocks once in every `yield_bytes` of
  /// progress, so that the transfer holds up neither the node nor the log.
  Result<> pace() { return progress_ < yield_bytes ? Result<>{} : yield(); }

  void clear();

  [[nodiscard]] SavedMemo save(Saver& saver) const;
  Result<> restore(const SavedMemo& saved, Restorer& restorer);

 private:
  struct Call {
    CallId id;
    bool handle_taken = false;
    std::uint64_t changed_device = 0;
  };

  [[nodiscard]] Result<const outside::Answer*> answer(Key key) const;
  Result<> yield();

  outside::Outside* outside_;
  std::map<std::uint64_t, Call> calls_;
  std::map<std::uint64_t, std::string> notes_;
  std::map<std::uint64_t, std::shared_ptr<File>> files_;
  std::uint64_t progress_ = 0;
};

}  // namespace perdure::files
