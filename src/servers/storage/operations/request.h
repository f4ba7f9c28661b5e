#pragma once

#include "kit/service.h"
#include "servers/storage/files/syncer.h"
#include "servers/storage/holders/lock_gaps.h"
#include "servers/storage/log/recovery.h"
#include "servers/storage/operations/listings.h"

namespace perdure::servers::storage {

using kit::Outcome;

// The bits of kit::Object::rights. A handle to a folder allows any operation on a path below it.
inline constexpr std::uint32_t right_to_read = 1;
inline constexpr std::uint32_t right_to_write = 2;
/// Marks a handle that came from an attach.
inline constexpr std::uint32_t right_of_a_mount = 4;

/// What to do with a link that is the last name of a path.
enum class LastLink : std::uint8_t { keep, follow };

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
};
/// The call's own, which is made if need be.
std::shared_ptr<Preparation> preparation_of(const kit::Call& call);
/// Preparation::is_logged, for a call of any kind.
[[nodiscard]] bool is_logged(const kit::Call& call);

/// One call, and all that its operation works with.
struct Request {
  const kit::Call& call;
  const Tree& tree;
  Objects& objects;
  Editor& editor;
  NameChanges& names;
  OldLog& old_log;
  const Markers& markers;
  Listings& listings;
  Sights& sights;
  LockGaps& lock_gaps;
  /// The handle's object.
  ObjectId id;
  Inode inode;
  /// Set along with ELOOP: the answer that tells the caller which link to follow.
  std::optional<Outcome> detour;

  [[nodiscard]] const Preparation& preparation() const { return *preparation_of(call); }
  [[nodiscard]] bool has(std::uint32_t right) const { return (call.object.rights & right) != 0; }

  [[nodiscard]] Result<> may_overwrite(const Inode& file) const {
    return lock_gaps.may_overwrite(call.holder.process, file);
  }

  /// Walks the call's string number `which`.
  Result<Place> place(int which, LastLink last);
  /// The same for a path that must name something.
  Result<Place> existing(int which, LastLink last);

  /// Commits the intent with this call. Any edit but a write ends the batch.
  void edit(Intent intent, ObjectId object, const Inode& target, const Status& found);
  /// For each file that a change of names links, moves or unlinks, once the intent has its paths.
  void touch(const Inode& file, Intent& intent) const;
  void change_names(Intent intent, const Place& place, std::optional<Inode> draft = {});
  /// See NameChanges::changes_any_path. It ends the batch.
  void change_any_path() const;

  /// A link in kept/ is not counted.
  [[nodiscard]] Outcome describe(const Inode& target, Status status) const;
};

/// What `path` is relative to: the handle's `own` inode, or an object that its start names. Takes
/// that start off.
Result<Inode> take_start(const kit::Call& call, Objects& objects, const Inode& own,
                         std::string_view& path);

/// The numbers that ops.h calls STAT.
Outcome describe_status(std::uint64_t number, const Status& status);

inline Intent make_intent(Intent::Kind kind) {
  Intent intent;
  intent.set_kind(kind);
  return intent;
}

/// For a change to the name at `place`.
Result<Intent> intent_for(Intent::Kind kind, const Request& request, const Place& place);

/// Without the set-ID bits, which would lend the server's own rights to the caller's program.
inline mode_t safe_mode(std::int64_t mode) { return mode & (ACCESSPERMS | S_ISVTX); }

// The operations, as include/perdure/ops.h defines them.

// file_operations.cc
Result<Outcome> open(Request& request);
Result<Outcome> stat(Request& request);
Result<Outcome> read(Request& request);
Result<Outcome> write(Request& request);
Result<Outcome> append(Request& request);
Result<Outcome> truncate(Request& request);
Result<Outcome> allocate(Request& request);
Result<Outcome> sync(Request& request);
Result<Outcome> set_mode(Request& request);
Result<Outcome> set_times(Request& request);
Result<Outcome> space(Request& request);

// name_operations.cc
Result<Outcome> list(Request& request);
Result<Outcome> locate(Request& request);
Result<Outcome> make_folder(Request& request);
Result<Outcome> remove(Request& request);
Result<Outcome> rename(Request& request);
Result<Outcome> symlink(Request& request);
Result<Outcome> read_link(Request& request);
Result<Outcome> link(Request& request);

}  // namespace perdure::servers::storage
