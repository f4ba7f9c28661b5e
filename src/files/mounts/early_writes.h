#pragma once

#include "files/state.pb.h"
#include "files/tree/services.h"

namespace perdure::files {

class Inodes;

/// Lets the writes of a **burst** return before they are answered, and gathers them into large
/// calls. A burst is a run of writes, each of which begins where the last ended and with no pause.
///
/// Two rules keep that from ever being a false success:
///
/// - A write returns early only within bytes that its server has promised not to refuse.
/// - Until all such writes are answered, nothing else leaves the image: see kernel/bursts.h. So if
///   one fails after all, as when its volume is lost, the image is ended and nobody has been
///   misled. A kill shows the image's private files, so those do not change meanwhile either.
class EarlyWrites {
 public:
  EarlyWrites(Services& services, const Inodes& private_files)
      : services_(services), private_files_(private_files) {}

  /// True if the write may return now. False if it must be a call of its own, which may start.
  Result<bool> take(HandleId handle, std::uint64_t offset, std::string_view bytes);
  /// For such a call, as it starts. Once they make a burst, this has it ask for a promise.
  void note_own_call(calls::Operation& write);
  /// For its success. `end` is the offset after its bytes.
  void note_answer(HandleId handle, std::uint64_t end, const calls::Outcome& outcome);

  /// Ends the burst, and blocks until its writes have succeeded.
  Result<> finish();
  /// The same for a read of a mount, as a copy makes. One write on its own then renews the burst.
  Result<> interrupt();
  /// Acts on the answers that have come, and sends what has been gathered meanwhile.
  void tidy();

  /// Whether `finish` would do anything.
  [[nodiscard]] bool has_burst() const { return state_.count() > 0 || !are_stored(); }
  [[nodiscard]] bool are_stored() const { return are_answered() && error() == 0; }
  [[nodiscard]] bool are_answered() const { return state_.calls().empty() && !has_unsent(); }
  [[nodiscard]] bool has_unsent() const { return !state_.unsent().empty(); }
  /// That of the first write to have failed after it returned, or 0.
  [[nodiscard]] int error() const { return state_.error(); }

  [[nodiscard]] const SavedEarlyWrites& save() const { return state_; }
  void restore(const SavedEarlyWrites& saved) { state_ = saved; }

 private:
  void note_promise(std::uint64_t end, const calls::Outcome& outcome);
  /// It leaves them if too many calls are in flight. Any answer then brings another `tidy`.
  void send();

  Services& services_;
  const Inodes& private_files_;
  SavedEarlyWrites state_;
};

}  // namespace perdure::files
