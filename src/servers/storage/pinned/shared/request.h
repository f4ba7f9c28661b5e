#pragma once

#include "kit/service.h"
#include "servers/storage/files/syncer.h"
#include "servers/storage/operations/guards.h"
#include "servers/storage/pinned/holders/lock_gaps.h"
#include "servers/storage/pinned/log/recovery.h"
#include "servers/storage/pinned/shared/listings.h"
#include "servers/storage/pinned/shared/snapshots.h"

namespace perdure::servers::storage {

/// What has been done for a call while it waited.
struct Preparation {
  /// NameChanges::batches when it first waited for one.
  std::optional<std::uint64_t> waits_since;
  /// Its long work has been started, so it is not started again.
  bool has_started = false;
  /// Its edit is in the log, so it only waits for its reply.
  bool is_logged = false;
  Syncer::Ticket sync;
  std::optional<KeptCopy> copy;
  std::shared_ptr<Listings::Reading> reading;
  /// Null if the file is not worth copying.
  std::shared_ptr<Snapshots::Round> snapshot;
};
/// The call's own, which is made if need be.
std::shared_ptr<Preparation> preparation_of(const kit::Call& call);
/// Preparation::is_logged, for a call of any kind.
[[nodiscard]] bool is_logged(const kit::Call& call);

/// A call on a folder that the host's programs share. Each change is logged as an intent.
class SharedRequest final : public Request<Inode> {
 public:
  struct Parts {
    const Tree& tree;
    Objects& objects;
    Editor& editor;
    NameChanges& names;
    OldLog& old_log;
    const Markers& markers;
    Listings& listings;
    ReadSet& read_set;
    LockGaps& lock_gaps;
    Snapshots& snapshots;
    Guards& guards;
  };
  SharedRequest(const kit::Call& call, Inode own, Parts parts)
      : Request(call, std::move(own)), parts_(parts), id_(call.object.id) {}

  Result<Place> walk(std::string_view& path) override;
  Result<std::string> path_of(const Inode& node) override { return parts_.tree.path_of(node); }
  Result<std::string> path_of(const Place& place) override { return parts_.tree.path_of(place); }

  // file_operations.cc
  Result<Outcome> create(const Place& place, int flags, mode_t mode) override;
  Result<Outcome> open(const Inode& target, int flags) override;
  Result<Outcome> stat(const Inode& target) override;
  Result<Outcome> read(std::int64_t offset, std::int64_t count_max) override;
  Result<Outcome> snapshot() override;
  Result<Outcome> guard(std::int64_t end) override;
  Result<Outcome> space() override;
  Result<std::int64_t> size_before_write() override;
  Result<> write(std::int64_t offset, std::string_view bytes) override;
  [[nodiscard]] int disk() const override { return own.anchor(); }
  Result<> truncate(const Inode& file, std::int64_t size) override;
  Result<> allocate(std::int64_t offset, std::int64_t size) override;
  Result<std::int64_t> punch_hole(std::int64_t offset, std::int64_t size) override;
  Result<> sync() override;
  Result<> set_mode(const Inode& target, mode_t mode) override;
  Result<> set_times(const Inode& target, Times times) override;

  // name_operations.cc
  Result<Outcome> list() override;
  Result<> make_folder(const Place& place, mode_t mode) override;
  Result<> symlink(const Place& place, std::string_view target) override;
  Result<> link(const Place& existing, const Place& added) override;
  Result<> remove(const Place& place) override;
  Result<> rename(const Place& from, const Place& to, unsigned flags) override;

 private:
  [[nodiscard]] const Preparation& preparation() const { return *preparation_of(call); }
  [[nodiscard]] Result<> may_overwrite(const Inode& file) const {
    return parts_.lock_gaps.may_overwrite(call.holder.process, file);
  }
  /// A link in kept/ is not counted.
  [[nodiscard]] Outcome describe(const Inode& target, Status status) const;
  void grant(ObjectId id, int flags, Outcome& outcome);

  /// Commits the intent with this call. Any edit but a write ends the batch.
  void edit(Intent intent, ObjectId object, const Inode& target, const Status& found);
  Result<> truncate_to(ObjectId id, const Inode& file, const Status& found, std::int64_t size);

  /// For a change to the name at `place`.
  [[nodiscard]] Result<Intent> intent_for(Intent::Kind kind, const Place& place) const;
  /// For each file that a change of names links, moves or unlinks, once the intent has its paths.
  void touch(const Inode& file, Intent& intent) const;
  void displace(const Inode& inode, Intent& intent);
  Result<> exchange(Intent intent, const Place& from, const Place& to);
  void change_names(Intent intent, const Place& place, std::optional<Inode> draft = {},
                    std::optional<Place> source = {});
  /// See NameChanges::changes_any_path. It ends the batch.
  void change_any_path() const;

  Parts parts_;
  ObjectId id_;
  /// As `size_before_write` found it.
  Status status_{};
};

/// What `path` is relative to: the handle's `own` inode, or an object that its start names. Takes
/// that start off.
Result<Inode> take_start(const kit::Call& call, Objects& objects, const Inode& own,
                         std::string_view& path);

inline Intent make_intent(Intent::Kind kind) {
  Intent intent;
  intent.set_kind(kind);
  return intent;
}

}  // namespace perdure::servers::storage
