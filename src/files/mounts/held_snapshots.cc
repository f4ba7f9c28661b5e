#include "files/mounts/held_snapshots.h"

#include <algorithm>

#include "files/memo.h"
#include "host/query.h"

namespace perdure::files {

Result<> HeldSnapshots::check_room() const {
  if (state_.held_size() < count_max) return {};
  return state_.checkpoint() != 0 ? blocked() : fail(ENOMEM);
}

void HeldSnapshots::add(FileId id, HandleId handle, const Status* shared) {
  auto& all = *state_.mutable_held();
  const auto known = std::ranges::find(all, id.bytes(), &Held::id);
  if (known != all.end()) services_.released_handles.emplace_back(known->handle());
  Held& held = known != all.end() ? *known : *all.Add();
  held.set_id(id.bytes());
  held.set_handle(handle.value());
  held.set_stage(Held::MAPPED);
  if (shared != nullptr) {
    held.set_shared_device(shared->device);
    held.set_shared_inode(shared->inode);
  }
  tidied_revision_.reset();
}

bool HeldSnapshots::shares_any() const {
  return std::ranges::any_of(state_.held(), &Held::has_shared_inode);
}

bool HeldSnapshots::shares(const Status& file) const {
  return std::ranges::any_of(state_.held(), [&](const Held& held) {
    return held.has_shared_inode() && held.shared_inode() == file.inode &&
           held.shared_device() == file.device;
  });
}

void HeldSnapshots::tidy(std::uint64_t revision, const std::function<std::set<FileId>()>& mapped) {
  outside::Calls& calls = services_.outside.calls;
  if (state_.checkpoint() != 0 && calls.answer(CallId{state_.checkpoint()}) != nullptr)
    close_covered();
  if (std::exchange(tidied_revision_, revision) == revision) return;

  const std::set<FileId> in_use = mapped();
  bool has_unmapped = false;
  for (Held& held : *state_.mutable_held()) {
    if (held.stage() == Held::MAPPED && !in_use.contains(*FileId::parse(held.id()))) {
      held.set_stage(Held::UNMAPPED);
      held.clear_shared_inode();
    }
    has_unmapped |= held.stage() == Held::UNMAPPED;
  }
  if (!has_unmapped || state_.checkpoint() != 0) return;
  const Result<CallId> call = calls.ask_host(make_operation(host::query_checkpoint, {}, {""}));
  // Too many calls are in flight.
  if (!call) return tidied_revision_.reset();
  state_.set_checkpoint(call->value());
  for (Held& held : *state_.mutable_held()) {
    if (held.stage() == Held::UNMAPPED) held.set_stage(Held::COVERED);
  }
}

void HeldSnapshots::close_covered() {
  services_.outside.calls.forget(CallId{state_.checkpoint()});
  const SavedHeldSnapshots before = std::exchange(state_, {});
  for (const Held& held : before.held()) {
    if (held.stage() == Held::COVERED) {
      services_.released_handles.emplace_back(held.handle());
    } else {
      *state_.add_held() = held;
    }
  }
  tidied_revision_.reset();
}

}  // namespace perdure::files
