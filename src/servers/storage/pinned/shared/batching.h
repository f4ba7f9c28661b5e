#pragma once

#include "servers/storage/pinned/shared/mount_points.h"
#include "servers/storage/pinned/shared/request.h"

namespace perdure::servers::storage {

/// Says when a call may run.
///
/// A batch's changes are made only after its commit, so a call that would see one waits for the
/// next batch. One that would see a change of names also waits until that is synced, and an edit
/// waits for those that it overlaps. It follows that the changes in the log are independent: each
/// can be redone, or can fail, alone.
///
/// What would take long is done on another thread before its call runs.
class Batching {
 public:
  struct Parts {
    const Tree& tree;
    Objects& objects;
    const Editor& editor;
    const NameChanges& names;
    FileJobs& jobs;
    Syncer& syncer;
    const MountPoints& mount_points;
    Listings& listings;
    const Waker& wake;
  };
  explicit Batching(Parts parts) : parts_(parts) {}

  // As in kit::Service.
  [[nodiscard]] bool must_follow_commit(const kit::Call& call) const;
  [[nodiscard]] bool must_wait(const kit::Call& call);
  void begin_batch();

 private:
  /// What the call's string number `which` names.
  [[nodiscard]] Result<Place> place_of(const kit::Call& call, int which) const;
  [[nodiscard]] bool waits_for_names(const kit::Call& call);
  [[nodiscard]] bool waits_for_job(const kit::Call& call) const;
  [[nodiscard]] bool waits_for_edits(const kit::Call& call);
  /// The object that an edit would change, if it has one yet.
  [[nodiscard]] std::optional<ObjectId> target_of(const kit::Call& call) const;
  /// These start the work that the call then waits for.
  [[nodiscard]] bool prepare(const kit::Call& call);
  [[nodiscard]] bool start_sync(const kit::Call& call) const;
  [[nodiscard]] bool start_copy(const kit::Call& call, int which) const;

  Parts parts_;
  /// The earliest Preparation::waits_since among the calls that have waited for two batches of
  /// names.
  std::optional<std::uint64_t> longest_wait_;
  /// In this batch, a change of names that has not waited as long gives way.
  std::optional<std::uint64_t> gives_way_to_;
  /// By file, the first edit that has had to wait in this batch, and in the last. Any other edit of
  /// that file waits behind it, or else a busy file could never be cut.
  std::map<ObjectId, kit::Holder> first_waiters_;
  std::map<ObjectId, kit::Holder> earlier_waiters_;
};

/// Whether only its own name leads to this file. A change to any other's name ends its batch.
[[nodiscard]] bool has_one_path(const Inode& inode);

}  // namespace perdure::servers::storage
