#pragma once

#include "kit/service.h"
#include "servers/storage/files/objects.h"
#include "servers/storage/log/intent.pb.h"
#include "servers/storage/shared/traces.h"

namespace perdure::servers::storage {

inline bool is_edit(const Intent& intent) { return intent.kind() < Intent::CREATE; }
inline bool is_write(const Intent& intent) {
  return intent.kind() == Intent::WRITE || intent.kind() == Intent::APPEND;
}
inline bool changes_bytes(const Intent& intent) {
  return is_write(intent) || intent.kind() == Intent::TRUNCATE;
}
/// Whether it names a file, folder or link that is the server's own work.
inline bool makes_entry(const Intent& intent) {
  return intent.kind() == Intent::CREATE || intent.kind() == Intent::MAKE_FOLDER ||
         intent.kind() == Intent::SYMLINK;
}
inline bool is_under_lock(const Intent& intent) { return intent.caller().has_locked_at_ns(); }
/// Whether it may make its file shorter.
inline bool cuts(const Intent& intent) {
  return intent.kind() == Intent::TRUNCATE &&
         (!intent.has_found() || intent.found().size() > intent.offset());
}
inline std::int64_t end_of(const Intent& edit) { return edit.offset() + std::ssize(edit.data()); }

inline kit::Holder holder_of(const Intent::Caller& caller) {
  return {ProcessId::parse(caller.process()).value_or(ProcessId{}), HandleId{caller.handle()}};
}

/// Tells the caller of a change, whose reply was held back, that it could not be made.
void refuse(kit::Context& context, const Intent& intent, const Error& cause);

/// The same for one that an earlier incarnation may have made.
void give_unknown_effect(kit::Context& context, const Intent& intent);

/// The error that stops the server when a committed change cannot be made.
std::unexpected<Error> cannot_change(const Intent& intent, const Error& cause);

/// Takes the blocks for these bytes, and leaves the file's size and time as they were found.
Result<> reserve_room(const Inode& file, int writer, const Stamp& found, std::int64_t offset,
                      std::int64_t size);

/// Writes at the end in one step, whoever else appends, and gives the offset.
Result<std::int64_t> append_to(const Inode& file, std::string_view bytes);

/// Gives the offset at which a write landed. Does not sync.
Result<std::int64_t> apply_edit(const Intent& intent, const Inode& inode);

/// A logged change of names, and where it is to be made.
struct NameChange {
  std::int64_t number = 0;
  const Intent& intent;
  const Tree& tree;
  Traces& traces;

  void note_trying(const Place& place) const {
    traces.note_trying(number, place.folder, intent.before().due_ns());
  }
};

/// Makes it, and gives the files and folders that are then to be synced. For a CREATE, `draft` is
/// the file that was made ready. Nothing was changed if the error is a lack of room, or if it is no
/// fault, which means that another program came first.
Result<std::vector<Inode>> apply_name_change(const NameChange& change,
                                             const std::optional<Inode>& draft);

/// After a restart: whether its place is as the change would leave it.
[[nodiscard]] bool seems_made(const NameChange& change, const Place& place);

/// `apply_name_change` after a restart, unless it has been made.
Result<std::vector<Inode>> redo_name_change(const NameChange& change);

/// Each one once.
std::vector<Fd> open_for_sync(const std::vector<Inode>& inodes);
/// Any thread may call this.
Result<> sync_each(const std::vector<Fd>& files);

}  // namespace perdure::servers::storage
