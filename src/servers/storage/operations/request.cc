#include "servers/storage/operations/request.h"

#include <charconv>
#include <cstdio>

#include "servers/storage/files/set_ids.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

bool holds_lock(const kit::Call& call) {
  return call.operation.lease_token() != 0 || call.operation.locks().has_any_elsewhere();
}

void name_caller(const kit::Call& call, Intent& intent) {
  Intent::Caller& caller = *intent.mutable_caller();
  caller.set_process(call.holder.process.bytes());
  caller.set_handle(call.holder.handle.value());
  caller.set_sequence(call.sequence);
  caller.set_opens(call.code() == PERDURE_OP_OPEN);
  if (holds_lock(call)) caller.set_locked_at_ns(call.context.wall_time().count());
  const calls::Operation::Locks& locks = call.operation.locks();
  caller.set_rests_on_other_servers(locks.has_checked_gap_ns() || !locks.proofs().empty());
}

}  // namespace

Result<Inode> take_start(const kit::Call& call, Objects& objects, const Inode& own,
                         std::string_view& path) {
  constexpr std::string_view mark = "/@";
  if (!path.starts_with(mark)) return own;
  if (!own.is_folder()) return fail(ENOTDIR);
  std::uint64_t number = 0;
  const auto [end, error] = std::from_chars(path.begin() + mark.size(), path.end(), number);
  if (error != std::errc{} || (end != path.end() && *end != '/')) return fail(EINVAL);
  path = std::string_view(end == path.end() ? end : end + 1, path.end());
  // ESTALE would condemn the call's own handle.
  if (!objects.is_held_by(call.holder.process, ObjectId{number})) {
    return fail(ENOENT, "the caller does not have object {} open", number);
  }
  Result<Inode> start = objects.open(ObjectId{number});
  return start || start.error().code != ESTALE ? start : fail(ENOENT, "{}", start.error().message);
}

std::shared_ptr<Preparation> preparation_of(const kit::Call& call) {
  std::any& progress = call.context.progress();
  if (!progress.has_value()) progress = std::make_shared<Preparation>();
  return std::any_cast<std::shared_ptr<Preparation>>(progress);
}

bool is_logged(const kit::Call& call) {
  const auto* own = std::any_cast<std::shared_ptr<Preparation>>(&call.context.progress());
  return own != nullptr && (*own)->is_logged;
}

Result<Place> Request::place(int which, LastLink last) {
  std::string_view path = call.string(which);
  const Inode start = TRY(take_start(call, objects, inode, path));
  Result<Place> walked = tree.walk(start, path);
  sights.note_walk(call, start, path, walked);
  Place found = TRY(std::move(walked));
  if (found.entry) TRY(old_log.catch_up(*found.entry));
  const bool at_link = found.length > 0 && found.entry && found.entry->is_link();
  if (!at_link || (last == LastLink::keep && !found.stopped_short)) return found;
  TRY(may_trust(found));
  const std::string target = TRY(found.entry->link_target());
  const std::size_t length = call.string(which).size() - path.size() + found.length;
  detour = kit::success({static_cast<std::int64_t>(length), which}, {target});
  detour->set_error(ELOOP);
  return fail(ELOOP);
}

Result<Place> Request::existing(int which, LastLink last) {
  Place found = TRY(place(which, call.string(which).ends_with('/') ? LastLink::follow : last));
  if (!found.entry) return fail(ENOENT);
  if (found.wants_folder && !found.entry->is_folder()) return fail(ENOTDIR);
  return found;
}

Result<Intent> intent_for(Intent::Kind kind, const Request& request, const Place& place) {
  Intent intent = make_intent(kind);
  intent.set_path(TRY(request.tree.path_of(place)));
  intent.set_folder(place.folder.identity());
  if (makes_entry(intent) || kind == Intent::REMOVE)
    intent.set_draft(".perdure-" + to_hex(random_bytes(8)));
  return intent;
}

void Request::edit(Intent intent, ObjectId object, const Inode& target, const Status& found) {
  name_caller(call, intent);
  call.context.answer_later();
  preparation_of(call)->is_logged = true;
  // Only a write leaves the file's status as `Editor::size_of` foretells it.
  if (!is_write(intent)) call.context.end_batch();
  sights.before_edit(call, intent, target);
  editor.add(std::move(intent), object, target, found);
}

void Request::touch(const Inode& file, Intent& intent) const {
  const Status status = file.status().value_or(Status{});
  const bool can_return =
      intent.kind() != Intent::REMOVE || (!file.is_folder() && status.stx_nlink > 1);
  if (can_return && file.identity() == intent.identity()) {
    intent.mutable_before()->set_file_changed_ns(to_ns(status.stx_ctime));
  }
}

void Request::change_names(Intent intent, const Place& place, std::optional<Inode> draft) {
  name_caller(call, intent);
  call.context.answer_later();
  const bool is_common = intent.kind() == Intent::CREATE || intent.kind() == Intent::REMOVE ||
                         intent.kind() == Intent::RENAME;
  sights.before_name_change(call, intent);
  names.add(std::move(intent), place.folder, std::move(draft));
  if (!is_common) change_any_path();
  if (names.is_full()) call.context.end_batch();
}

void Request::change_any_path() const {
  names.note_change_of_any_path();
  call.context.end_batch();
}

Outcome Request::describe(const Inode& target, Status status) const {
  status.stx_mode = shown_mode(target, status.stx_mode);
  // Its marker changes with each edit below it, which `tar` would warn of.
  if (target.is(markers.root()) && markers.guards(target)) status.stx_ctime = status.stx_mtime;
  const bool is_kept = target.is(inode) && objects.is_kept(id);
  const auto is_kept_for_another = [&] {
    const auto other =
        target.is_file() && status.stx_nlink > 1 ? objects.id_of(target) : std::nullopt;
    return other && objects.is_kept(*other);
  };
  if (is_kept || is_kept_for_another()) {
    status.stx_nlink = target.is_folder() || status.stx_nlink == 0 ? 0 : status.stx_nlink - 1;
  }
  return describe_status(is_kept ? objects.number_of(id) : objects.number_of(target), status);
}

Outcome describe_status(std::uint64_t number, const Status& status) {
  return kit::success({static_cast<std::int64_t>(number), status.stx_mode, status.stx_nlink,
                       static_cast<std::int64_t>(status.stx_size), to_ns(status.stx_atime),
                       to_ns(status.stx_mtime), to_ns(status.stx_ctime)});
}

}  // namespace perdure::servers::storage
