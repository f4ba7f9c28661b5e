#pragma once

#include <functional>
#include <map>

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
  /// A server counts an unmapped snapshot until it is closed, and may refuse a call for it. This
  /// gives the newest handle among those when the system call first asked, or 0.
  [[nodiscard]] HandleId last_unmapped(Memo& memo) const;
  /// Blocks until each unmapped one up to that handle is closed.
  [[nodiscard]] Result<> wait_until_closed(HandleId last) const;
  /// Takes over the handle.
  void add(FileId id, HandleId handle);

  /// MAP_SHARED would not show a write, so a guard on its server refuses each.
  struct Sharing {
    Status file;
    std::string path;
    HandleId guard;
    std::int64_t end = 0;
    /// The snapshot's, if the host's programs can write the file in spite of that.
    std::optional<std::uint64_t> watched_object;
  };
  /// After `add`. Takes over the guard.
  void share(FileId id, const Sharing& sharing);
  [[nodiscard]] bool shares(FileId id) const;
  [[nodiscard]] bool watches_any() const;
  /// The shared ones whose files have been changed, with their paths. The caller ends the mappings.
  [[nodiscard]] std::map<FileId, std::string> take_outdated();
  [[nodiscard]] bool shares_any() const;
  [[nodiscard]] bool shares(const Status& file) const;

  [[nodiscard]] bool empty() const { return state_.held().empty() && state_.checkpoint() == 0; }
  /// `mapped` lists the image's mapped files, and whether each has a shared mapping. It is asked
  /// only if `revision` is not the last one.
  void tidy(std::uint64_t revision, const std::function<std::map<FileId, bool>()>& mapped);

  [[nodiscard]] const SavedHeldSnapshots& save() const { return state_; }
  void restore(const SavedHeldSnapshots& saved) { state_ = saved; }

 private:
  using Held = SavedHeldSnapshots::Held;

  void close_covered();
  void watch(Held& held);
  void end_watch(Held& held);
  void unshare(Held& held);

  Services& services_;
  SavedHeldSnapshots state_;
  std::optional<std::uint64_t> tidied_revision_;
};

}  // namespace perdure::files
