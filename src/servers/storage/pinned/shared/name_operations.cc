#include <cstdio>

#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/shared/batching.h"
#include "servers/storage/pinned/shared/request.h"

namespace perdure::servers::storage {
namespace {

std::unexpected<Error> too_deep() {
  return fail(ENAMETOOLONG, "the path of an open file would be longer than PATH_MAX");
}

}  // namespace

void SharedRequest::displace(const Inode& inode, Intent& intent) {
  touch(inode, intent);
  if (!has_one_path(inode)) change_any_path();
  if (const auto id = parts_.objects.id_of(inode)) {
    intent.mutable_displaced()->set_object(id->value());
    intent.mutable_displaced()->set_identity(inode.identity());
  }
  parts_.objects.before_removal(inode, intent.path(), preparation().copy);
}

Result<> SharedRequest::exchange(Intent intent, const Place& from, const Place& to) {
  if (parts_.tree.shelters_hidden(intent.path())) {
    return fail(EBUSY, "{} holds the site's own files", to.name);
  }
  touch(*to.entry, intent);
  parts_.objects.exchange_paths(intent.source(), intent.path());
  parts_.objects.add_path(*from.entry, intent.path());
  parts_.objects.add_path(*to.entry, intent.source());
  change_names(std::move(intent), to, {}, from);
  change_any_path();
  return {};
}

Result<Outcome> SharedRequest::list() {
  if (call.string(0).empty()) parts_.read_set.note_listing(call, own);
  return parts_.listings.next_page(call, own, preparation().reading);
}

Result<> SharedRequest::make_folder(const Place& place, mode_t mode) {
  Intent intent = TRY(intent_for(Intent::MAKE_FOLDER, place));
  intent.set_mode(mode);
  change_names(std::move(intent), place);
  return {};
}

Result<> SharedRequest::remove(const Place& place) {
  TRY(may_overwrite(*place.entry));
  Intent intent = TRY(intent_for(Intent::REMOVE, place));
  intent.set_identity(place.entry->identity());
  displace(*place.entry, intent);
  change_names(std::move(intent), place);
  return {};
}

Result<> SharedRequest::rename(const Place& from, const Place& to, unsigned flags) {
  Intent intent = TRY(intent_for(Intent::RENAME, to));
  intent.set_source(TRY(parts_.tree.path_of(from)));
  if (parts_.tree.is_only_for_folders(intent.source())) return fail(ENAMETOOLONG);
  intent.set_flags(flags);
  if (parts_.tree.shelters_hidden(intent.source())) {
    return fail(EBUSY, "{} holds the site's own files", from.name);
  }
  if (from.entry->is_folder() && parts_.objects.would_lose_track(intent.source(), intent.path()))
    return too_deep();
  if (flags == RENAME_EXCHANGE && parts_.objects.would_lose_track(intent.path(), intent.source()))
    return too_deep();

  intent.set_identity(from.entry->identity());
  touch(*from.entry, intent);
  if (intent.flags() == RENAME_EXCHANGE) return exchange(std::move(intent), from, to);
  if (to.entry) TRY(may_overwrite(*to.entry));
  if (!has_one_path(*from.entry)) change_any_path();
  if (to.entry) displace(*to.entry, intent);
  parts_.objects.move_paths(intent.source(), intent.path());
  parts_.objects.add_path(*from.entry, intent.path());
  change_names(std::move(intent), to, {}, from);
  return {};
}

Result<> SharedRequest::symlink(const Place& place, std::string_view target) {
  Intent intent = TRY(intent_for(Intent::SYMLINK, place));
  intent.set_source(std::string(target));
  change_names(std::move(intent), place);
  return {};
}

Result<> SharedRequest::link(const Place& existing, const Place& added) {
  Intent intent = TRY(intent_for(Intent::LINK, added));
  intent.set_source(TRY(parts_.tree.path_of(existing)));
  if (parts_.tree.is_only_for_folders(intent.source())) return fail(ENAMETOOLONG);
  intent.set_identity(existing.entry->identity());
  touch(*existing.entry, intent);
  parts_.objects.add_path(*existing.entry, intent.path());
  change_names(std::move(intent), added, {}, existing);
  return {};
}

}  // namespace perdure::servers::storage
