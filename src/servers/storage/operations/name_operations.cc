#include <algorithm>
#include <climits>
#include <cstdio>

#include "servers/storage/operations/batching.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

void displace(Request& request, const Inode& inode, Intent& intent) {
  request.touch(inode, intent);
  if (!has_one_path(inode)) request.change_any_path();
  if (const auto id = request.objects.id_of(inode)) {
    intent.mutable_displaced()->set_object(id->value());
    intent.mutable_displaced()->set_identity(inode.identity());
  }
  request.objects.before_removal(inode, intent.path(), request.preparation().copy);
}

Result<Outcome> exchange(Request& request, Intent intent, const Place& from, const Place& to) {
  if (request.tree.shelters_hidden(intent.path())) {
    return fail(EBUSY, "{} holds the site's own files", to.name);
  }
  request.touch(*to.entry, intent);
  request.objects.exchange_paths(intent.source(), intent.path());
  request.objects.add_path(*from.entry, intent.path());
  request.objects.add_path(*to.entry, intent.source());
  request.change_names(std::move(intent), to);
  request.change_any_path();
  return kit::success();
}

}  // namespace

Result<Outcome> list(Request& request) {
  if (!request.inode.is_folder()) return fail(ENOTDIR);
  if (!request.has(right_to_read)) return fail(EBADF);
  if (request.call.string(0).empty()) request.sights.note_listing(request.call, request.inode);
  return request.listings.next_page(request.call, request.inode, request.preparation().reading);
}

Result<Outcome> locate(Request& request) {
  const Inode found = *TRY(request.existing(0, LastLink::keep)).entry;
  const std::string folder = TRY(request.tree.path_of(request.inode));
  const std::string path = TRY(request.tree.path_of(found));
  if (!is_within(path, folder)) return fail(EXDEV);
  const std::size_t skipped = folder.empty() ? 0 : std::min(path.size(), folder.size() + 1);
  return kit::success({}, {path.substr(skipped)});
}

Result<Outcome> make_folder(Request& request) {
  const Place place = TRY(request.place(0, LastLink::keep));
  TRY(may_add(place));
  Intent intent = TRY(intent_for(Intent::MAKE_FOLDER, request, place));
  intent.set_mode(safe_mode(request.call.number(0)));
  request.change_names(std::move(intent), place);
  return kit::success();
}

Result<Outcome> remove(Request& request) {
  const Place place = TRY(request.place(0, LastLink::keep));
  TRY(may_remove(place, request.call.number(0) != 0));
  TRY(request.may_overwrite(*place.entry));
  Intent intent = TRY(intent_for(Intent::REMOVE, request, place));
  intent.set_identity(place.entry->identity());
  displace(request, *place.entry, intent);
  request.change_names(std::move(intent), place);
  return kit::success();
}

Result<Outcome> rename(Request& request) {
  const Place from = TRY(request.place(0, LastLink::keep));
  const Place to = TRY(request.place(1, LastLink::keep));
  Intent intent = TRY(intent_for(Intent::RENAME, request, to));
  intent.set_source(TRY(request.tree.path_of(from)));
  intent.set_flags(request.call.number(0));
  TRY(may_rename(from, intent.source(), to, intent.path(), intent.flags()));
  if (to.entry && to.entry->is(*from.entry)) return kit::success();
  if (request.tree.shelters_hidden(intent.source())) {
    return fail(EBUSY, "{} holds the site's own files", from.name);
  }

  intent.set_identity(from.entry->identity());
  request.touch(*from.entry, intent);
  if (intent.flags() == RENAME_EXCHANGE) return exchange(request, std::move(intent), from, to);
  if (to.entry) TRY(request.may_overwrite(*to.entry));
  if (!has_one_path(*from.entry)) request.change_any_path();
  if (to.entry) displace(request, *to.entry, intent);
  request.objects.move_paths(intent.source(), intent.path());
  request.objects.add_path(*from.entry, intent.path());
  request.change_names(std::move(intent), to);
  return kit::success();
}

Result<Outcome> symlink(Request& request) {
  const std::string_view target = request.call.string(1);
  if (target.contains('\0')) return fail(EINVAL);
  if (target.empty()) return fail(ENOENT);
  if (target.size() >= PATH_MAX) return fail(ENAMETOOLONG);
  const Place place = TRY(request.place(0, LastLink::keep));
  TRY(may_add(place));
  if (place.wants_folder) return fail(ENOENT);
  Intent intent = TRY(intent_for(Intent::SYMLINK, request, place));
  intent.set_source(std::string(target));
  request.change_names(std::move(intent), place);
  return kit::success();
}

Result<Outcome> read_link(Request& request) {
  const Inode found = *TRY(request.existing(0, LastLink::keep)).entry;
  if (!found.is_link()) return fail(EINVAL);
  const std::string target = TRY(found.link_target());
  return kit::success({}, {target});
}

Result<Outcome> link(Request& request) {
  const Place existing = TRY(request.existing(0, LastLink::keep));
  const Place added = TRY(request.place(1, LastLink::keep));
  TRY(may_link(existing, added));
  Intent intent = TRY(intent_for(Intent::LINK, request, added));
  intent.set_source(TRY(request.tree.path_of(existing)));
  intent.set_identity(existing.entry->identity());
  request.touch(*existing.entry, intent);
  request.objects.add_path(*existing.entry, intent.path());
  request.change_names(std::move(intent), added);
  return kit::success();
}

}  // namespace perdure::servers::storage
