#include "files/mounts/held_snapshots.h"

#include <algorithm>

#include "files/memo.h"
#include "host/query.h"
#include "outside/quirks.h"
#include "perdure/ops.h"

namespace perdure::files {

Result<> HeldSnapshots::check_room() const {
  if (state_.held_size() < count_max) return {};
  return state_.checkpoint() != 0 ? blocked() : fail(ENOMEM);
}

HandleId HeldSnapshots::last_unmapped(Memo& memo) const {
  if (services_.has(quirk::unawaited_snapshots)) return {};
  std::uint64_t last = 0;
  for (const Held& held : state_.held()) {
    if (held.stage() != Held::MAPPED) last = std::max(last, held.handle());
  }
  return HandleId{memo.first(Key("last unmapped"), last)};
}

Result<> HeldSnapshots::wait_until_closed(HandleId last) const {
  const bool is_any_left = std::ranges::any_of(state_.held(), [&](const Held& held) {
    return held.stage() != Held::MAPPED && held.handle() <= last.value();
  });
  return is_any_left ? blocked() : Result<>();
}

void HeldSnapshots::add(FileId id, HandleId handle) {
  auto& all = *state_.mutable_held();
  const auto known = std::ranges::find(all, id.bytes(), &Held::id);
  if (known != all.end()) services_.released_handles.emplace_back(known->handle());
  Held& held = known != all.end() ? *known : *all.Add();
  held.set_id(id.bytes());
  held.set_handle(handle.value());
  held.set_stage(Held::MAPPED);
  tidied_revision_.reset();
}

// The server keeps the furthest end of a process's guards until the last is closed.
void HeldSnapshots::share(FileId id, const Sharing& sharing) {
  Held& held = *std::ranges::find(*state_.mutable_held(), id.bytes(), &Held::id);
  if (sharing.end <= held.guarded_end()) return services_.released_handles.push_back(sharing.guard);
  unshare(held);
  held.set_shared_device(sharing.file.device);
  held.set_shared_inode(sharing.file.inode);
  held.set_guard(sharing.guard.value());
  held.set_guarded_end(sharing.end);
  if (!sharing.watched_object) return;
  held.set_path(sharing.path);
  held.set_watched_object(*sharing.watched_object);
}

void HeldSnapshots::unshare(Held& held) {
  if (!held.has_shared_inode()) return;
  end_watch(held);
  services_.released_handles.emplace_back(held.guard());
  held.clear_shared_inode();
  held.clear_guarded_end();
}

void HeldSnapshots::watch(Held& held) {
  const Result<CallId> call = services_.outside.calls.call(
      HandleId{held.guard()},
      make_operation(PERDURE_OP_AWAIT_CHANGE,
                     {static_cast<std::int64_t>(held.watched_object()), held.guarded_end()}));
  // Too many calls are in flight.
  if (!call) return tidied_revision_.reset();
  held.set_watch(call->value());
}

void HeldSnapshots::end_watch(Held& held) {
  if (held.watch() != 0) services_.outside.calls.forget(CallId{held.watch()});
  held.clear_watch();
  held.clear_watched_object();
}

std::map<FileId, std::string> HeldSnapshots::take_outdated() {
  std::map<FileId, std::string> outdated;
  for (Held& held : *state_.mutable_held()) {
    if (held.watch() == 0) continue;
    const outside::Answer* answer = services_.outside.calls.answer(CallId{held.watch()});
    if (answer == nullptr) continue;
    // The host has replaced the file, or can write it no more, or the process is ending.
    const int error = answer->outcome.error();
    if (error != ESTALE && error != EOPNOTSUPP && error != ECANCELED)
      outdated[*FileId::parse(held.id())] = held.path();
    end_watch(held);
  }
  return outdated;
}

bool HeldSnapshots::watches_any() const { return std::ranges::any_of(state_.held(), &Held::watch); }

bool HeldSnapshots::shares(FileId id) const {
  const auto found = std::ranges::find(state_.held(), id.bytes(), &Held::id);
  return found != state_.held().end() && found->has_shared_inode();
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

void HeldSnapshots::tidy(std::uint64_t revision,
                         const std::function<std::map<FileId, bool>()>& mapped) {
  outside::Calls& calls = services_.outside.calls;
  if (state_.checkpoint() != 0 && calls.answer(CallId{state_.checkpoint()}) != nullptr)
    close_covered();
  if (std::exchange(tidied_revision_, revision) == revision) return;

  const std::map<FileId, bool> in_use = mapped();
  bool has_unmapped = false;
  for (Held& held : *state_.mutable_held()) {
    const auto use = in_use.find(*FileId::parse(held.id()));
    if (use == in_use.end() || !use->second) unshare(held);
    if (use == in_use.end() && held.stage() == Held::MAPPED) held.set_stage(Held::UNMAPPED);
    if (held.has_watched_object() && held.watch() == 0) watch(held);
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
