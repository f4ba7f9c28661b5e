#pragma once

#include <functional>
#include <set>

#include "files/state.pb.h"
#include "files/tree/services.h"

namespace perdure::files {

/// To map a mounted file, an image takes a **snapshot** of it: a nameless file on the server that
/// keeps the bytes of that moment. This holds the handles to those.
///
/// A replay reads a snapshot again. So its handle is closed only once it is unmapped, and a later
/// checkpoint is in the log. The end of the process lets go of the rest.
class HeldSnapshots {
 public:
  /// Each costs its node a descriptor.
  static constexpr int count_max = 1024;

  explicit HeldSnapshots(Services& services) : services_(services) {}

  /// Blocks while some are on their way out. ENOMEM if all are mapped.
  [[nodiscard]] Result<> check_room() const;
  /// Takes over the handle. `shared` is the file's status, if it is mapped with MAP_SHARED.
  void add(FileId id, HandleId handle, const Status* shared);
  /// Such a mapping would not show a write, so the image may not make one.
  [[nodiscard]] bool shares_any() const;
  [[nodiscard]] bool shares(const Status& file) const;

  [[nodiscard]] bool empty() const { return state_.held().empty() && state_.checkpoint() == 0; }
  /// `mapped` lists the image's mapped files. It is asked only if `revision` is not the last one.
  void tidy(std::uint64_t revision, const std::function<std::set<FileId>()>& mapped);

  [[nodiscard]] const SavedHeldSnapshots& save() const { return state_; }
  void restore(const SavedHeldSnapshots& saved) { state_ = saved; }

 private:
  using Held = SavedHeldSnapshots::Held;

  void close_covered();

  Services& services_;
  SavedHeldSnapshots state_;
  std::optional<std::uint64_t> tidied_revision_;
};

}  // namespace perdure::files
