#include "servers/storage/pinned/shared/request.h"

#include <cstdio>

#include "servers/storage/files/set_ids.h"
#include "servers/storage/operations/promises.h"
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
  caller.set_is_promised(is_promised(call));
  if (holds_lock(call)) caller.set_locked_at_ns(call.context.wall_time().count());
  const calls::Operation::Locks& locks = call.operation.locks();
  caller.set_rests_on_other_servers(locks.has_checked_gap_ns() || !locks.proofs().empty());
}

}  // namespace

Result<Inode> take_start(const kit::Call& call, Objects& objects, const Inode& own,
                         std::string_view& path) {
  const std::optional<ObjectId> id = TRY(take_start(path, own.is_folder()));
  if (!id) return own;
  if (!objects.is_held_by(call.holder.process, *id)) return is_not_held(*id);
  Result<Inode> start = objects.open(*id);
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

Result<Place> SharedRequest::walk(std::string_view& path) {
  const Inode start = TRY(take_start(call, parts_.objects, own, path));
  Result<Place> walked = parts_.tree.walk(start, path);
  parts_.read_set.note_walk(call, start, path, walked);
  Place found = TRY(std::move(walked));
  if (found.entry) TRY(parts_.old_log.catch_up(*found.entry));
  return found;
}

Result<Intent> SharedRequest::intent_for(Intent::Kind kind, const Place& place) const {
  Intent intent = make_intent(kind);
  intent.set_path(TRY(parts_.tree.path_of(place)));
  const bool is_about_folder =
      kind == Intent::MAKE_FOLDER || (kind == Intent::REMOVE && place.entry->is_folder());
  if (!is_about_folder && parts_.tree.is_only_for_folders(intent.path())) return fail(ENAMETOOLONG);
  intent.set_folder(place.folder.identity());
  if (makes_entry(intent) || kind == Intent::REMOVE)
    intent.set_draft(".perdure-" + to_hex(random_bytes(8)));
  return intent;
}

void SharedRequest::edit(Intent intent, ObjectId object, const Inode& target, const Status& found) {
  name_caller(call, intent);
  call.context.answer_later();
  preparation_of(call)->is_logged = true;
  // Only a write leaves the file's status as `Editor::size_of` foretells it.
  if (!is_write(intent)) call.context.end_batch();
  parts_.read_set.before_edit(call, intent, target);
  parts_.editor.add(std::move(intent), object, target, found);
}

void SharedRequest::touch(const Inode& file, Intent& intent) const {
  const Status status = file.status().value_or(Status{});
  const bool can_return =
      intent.kind() != Intent::REMOVE || (!file.is_folder() && status.stx_nlink > 1);
  if (can_return && file.identity() == intent.identity()) {
    intent.mutable_before()->set_file_changed_ns(to_ns(status.stx_ctime));
  }
}

void SharedRequest::change_names(Intent intent, const Place& place, std::optional<Inode> draft,
                                 std::optional<Place> source) {
  name_caller(call, intent);
  call.context.answer_later();
  const bool is_common = intent.kind() == Intent::CREATE || intent.kind() == Intent::REMOVE ||
                         intent.kind() == Intent::RENAME;
  parts_.read_set.before_name_change(call, intent);
  parts_.names.add(std::move(intent), place, std::move(source), std::move(draft));
  if (!is_common) change_any_path();
  if (parts_.names.is_full()) call.context.end_batch();
}

void SharedRequest::change_any_path() const {
  parts_.names.note_change_of_any_path();
  call.context.end_batch();
}

Outcome SharedRequest::describe(const Inode& target, Status status) const {
  status.stx_mode = shown_mode(target, status.stx_mode);
  // The server keeps changing its own attributes on these, which `tar` would warn of.
  const bool is_top = target.is_folder() && (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0;
  if (is_top || target.is(parts_.markers.root()) || parts_.markers.below_root().is_on(target))
    status.stx_ctime = status.stx_mtime;
  const bool is_kept = target.is(own) && parts_.objects.is_kept(id_);
  const auto is_kept_for_another = [&] {
    const auto other =
        target.is_file() && status.stx_nlink > 1 ? parts_.objects.id_of(target) : std::nullopt;
    return other && parts_.objects.is_kept(*other);
  };
  if (is_kept || is_kept_for_another()) {
    status.stx_nlink = target.is_folder() || status.stx_nlink == 0 ? 0 : status.stx_nlink - 1;
  }
  return describe_status(is_kept ? parts_.objects.number_of(id_) : parts_.objects.number_of(target),
                         status);
}

}  // namespace perdure::servers::storage
