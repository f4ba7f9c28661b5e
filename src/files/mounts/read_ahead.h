#pragma once

#include <optional>

#include "files/state.pb.h"
#include "files/tree/services.h"

namespace perdure::files {

/// Fetches more than a sequential reader of a mount has asked for, and gives it that at its next
/// reads. It is then as if the program had made all those reads at once.
///
/// The program must not be able to tell otherwise. So the bytes are dropped once the image has
/// heard anything from outside (kernel/bursts.h), could know that time has passed, or has written
/// to a mount, and in any case after 100 ms. No byte is given twice, and the end of a file is
/// always the server's word.
class ReadAhead {
 public:
  /// The same for all handles to it on one server.
  struct File {
    std::uint64_t device = 0;
    std::uint64_t object = 0;
  };

  explicit ReadAhead(Services& services) : services_(services) {}

  /// Empty unless it has them all.
  [[nodiscard]] std::optional<std::string> take(HandleId handle, std::uint64_t offset,
                                                std::size_t size);
  [[nodiscard]] std::size_t size_to_fetch(HandleId handle, std::uint64_t offset,
                                          std::size_t size) const;
  /// Cuts `fetched` down to `size`.
  void keep_rest(HandleId handle, File file, std::uint64_t offset, std::size_t size,
                 std::string& fetched);

  /// Whether `drop` would do anything.
  [[nodiscard]] bool has_reader() const { return state_.handle() != 0; }
  [[nodiscard]] bool has_bytes() const { return state_.given() < state_.bytes().size(); }
  void drop() { state_ = {}; }
  /// The program may have learnt the time, and could compare that with the time of a write.
  void note_time_told();
  /// Even if it is to another file. Otherwise two processes could each write, then read what the
  /// other has written, and both miss it.
  void note_write(File file);

  [[nodiscard]] const SavedReadAhead& save() const { return state_; }
  void restore(const SavedReadAhead& saved) { state_ = saved; }

 private:
  [[nodiscard]] bool goes_on(HandleId handle, std::uint64_t offset) const {
    return handle.value() == state_.handle() && offset == state_.offset();
  }

  Services& services_;
  SavedReadAhead state_;
};

}  // namespace perdure::files
