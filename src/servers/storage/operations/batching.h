#pragma once

#include "servers/storage/operations/locks.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/shared/mount_points.h"

namespace perdure::servers::storage {

/// Says when a call may run.
///
/// A batch's changes are made only after its commit, so a call that would see one, other than a
/// write's bytes, waits for the next batch. One that would see a change of names also waits until
/// that is synced. It follows that a batch's changes of names are independent: each can be redone,
/// or can fail, alone.
///
/// What would take long is done on another thread before its call runs.
class Batching {
 public:
  struct Parts {
    const Tree& tree;
    Objects& objects;
    Writeback& writeback;
    const Editor& editor;
    const NameChanges& names;
    FileJobs& jobs;
    Syncer& syncer;
    const MountPoints& mount_points;
    Listings& listings;
    Locks& locks;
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
  [[nodiscard]] bool may_start(ObjectId id) const;
  /// These start the work that the call then waits for.
  [[nodiscard]] bool prepare(const kit::Call& call);
  [[nodiscard]] bool start_round(const kit::Call& call) const;
  [[nodiscard]] bool start_sync(ObjectId id) const;
  [[nodiscard]] bool start_callers_sync(const kit::Call& call) const;
  [[nodiscard]] bool start_reserving(const kit::Call& call, const Inode& file) const;
  [[nodiscard]] bool start_copy(const kit::Call& call, int which) const;

  Parts parts_;
  /// The earliest Preparation::waits_since among the calls that have waited for two batches of
  /// names.
  std::optional<std::uint64_t> longest_wait_;
  /// In this batch, a change of names that has not waited as long gives way.
  std::optional<std::uint64_t> gives_way_to_;
};

/// Whether only its own name leads to this file. A change to any other's name ends its batch.
[[nodiscard]] bool has_one_path(const Inode& inode);

}  // namespace perdure::servers::storage
