#pragma once

// Which changes of names Linux refuses, and with which error. Each kind of Node has its own
// may_access, may_grow, has_entries and links_max.

#include <unistd.h>

#include <cstdio>

#include "servers/storage/operations/place.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {

/// To take the name out of its folder, whatever it names.
template <typename Node>
Result<> may_detach(const PlaceOf<Node>& place) {
  TRY(may_access(place.folder, W_OK | X_OK));
  const Status folder = TRY(place.folder.status());
  const Status entry = TRY(place.entry->status());
  const bool guarded = (folder.stx_mode & S_ISVTX) != 0 && !is_ours(folder) && !is_ours(entry);
  if (guarded || is_frozen(folder) || is_frozen(entry)) return fail(EPERM);
  if (!place.entry->shares_mount_with(place.folder)) return fail(EBUSY);
  return {};
}

/// A folder that changes its parent has its ".." rewritten.
template <typename Node>
Result<> may_move(const PlaceOf<Node>& from, const PlaceOf<Node>& to) {
  TRY(may_detach(from));
  if (from.entry->is_folder() && !from.folder.is(to.folder)) return may_access(*from.entry, W_OK);
  return {};
}

template <typename Node>
Result<> may_exchange(const PlaceOf<Node>& one, std::string_view its_path,
                      const PlaceOf<Node>& other, std::string_view other_path) {
  if (!one.folder.shares_mount_with(other.folder)) return fail(EXDEV);
  if (one.name == "." || other.name == ".") return fail(EBUSY);
  if (!one.entry || !other.entry) return fail(ENOENT);
  for (const PlaceOf<Node>* place : {&one, &other}) {
    if (place->wants_folder && !place->entry->is_folder()) return fail(ENOTDIR);
  }
  if (one.entry->is(*other.entry)) return {};
  if (is_within(its_path, other_path) || is_within(other_path, its_path)) return fail(EINVAL);
  TRY(may_move(one, other));
  return may_move(other, one);
}

/// To follow a link, or to open with O_CREAT a file that exists. Another user may have planted
/// either in a folder such as /tmp, so Linux's protected_symlinks and protected_regular apply.
template <typename Node>
Result<> may_trust(const PlaceOf<Node>& place) {
  constexpr std::uint32_t common = S_ISVTX | S_IWOTH;
  const Status folder = TRY(place.folder.status());
  if ((folder.stx_mode & common) != common) return {};
  const uid_t owner = TRY(place.entry->status()).stx_uid;
  if (owner == ::geteuid() || owner == folder.stx_uid) return {};
  return fail(EACCES, "{} is another user's, in a folder that all may write to", place.name);
}

/// To make `place`'s name.
template <typename Node>
Result<> may_add(const PlaceOf<Node>& place) {
  if (place.entry) return fail(EEXIST);
  return may_grow(place.folder);
}

template <typename Node>
Result<> may_link(const PlaceOf<Node>& existing, const PlaceOf<Node>& added) {
  if (added.entry) return fail(EEXIST);
  if (added.wants_folder) return fail(ENOENT);
  const Node& source = *existing.entry;
  if (!source.shares_mount_with(added.folder)) return fail(EXDEV);
  TRY(may_grow(added.folder));
  const Status status = TRY(source.status());
  // As fs.protected_hardlinks has it.
  const bool allowed = is_ours(status) || (source.is_file() && may_access(source, R_OK | W_OK));
  if (source.is_folder() || is_frozen(status) || !allowed) return fail(EPERM);
  if (status.stx_nlink >= links_max(source)) return fail(EMLINK);
  return {};
}

template <typename Node>
Result<> may_remove(const PlaceOf<Node>& place, bool as_folder) {
  if (place.name == ".") return fail(as_folder ? EINVAL : EISDIR);
  if (!place.entry) return fail(ENOENT);
  const bool is_folder = place.entry->is_folder();
  if (place.wants_folder && !is_folder) return fail(ENOTDIR);
  TRY(may_detach(place));
  if (is_folder != as_folder) return fail(is_folder ? EISDIR : ENOTDIR);
  if (is_folder && TRY(has_entries(*place.entry))) return fail(ENOTEMPTY);
  return {};
}

/// The paths are from the root.
template <typename Node>
Result<> may_rename(const PlaceOf<Node>& from, std::string_view from_path, const PlaceOf<Node>& to,
                    std::string_view to_path, unsigned flags) {
  if (flags == RENAME_EXCHANGE) return may_exchange(from, from_path, to, to_path);
  if ((flags & ~RENAME_NOREPLACE) != 0) return fail(EINVAL);
  if (!from.folder.shares_mount_with(to.folder)) return fail(EXDEV);
  if (from.name == ".") return fail(EBUSY);
  if (to.name == ".") return fail(flags != 0 ? EEXIST : EBUSY);
  if (!from.entry) return fail(ENOENT);
  if (to.entry && flags != 0) return fail(EEXIST);
  const bool is_folder = from.entry->is_folder();
  if (!is_folder && (from.wants_folder || to.wants_folder)) return fail(ENOTDIR);
  if (to.entry && to.entry->is(*from.entry)) return {};
  if (is_within(to_path, from_path)) return fail(EINVAL);
  if (is_within(from_path, to_path)) return fail(ENOTEMPTY);
  TRY(may_move(from, to));
  return to.entry ? may_remove(to, is_folder) : may_grow(to.folder);
}

}  // namespace perdure::servers::storage
