#include "servers/storage/operations/stale_handles.h"

namespace perdure::servers::storage {

void StaleHandles::load() {
  const auto rows = database_.rows<ProcessId, HandleId, std::uint64_t>(
      "SELECT process, handle, object FROM stale_handles");
  handles_ = {rows.begin(), rows.end()};
}

bool StaleHandles::has(const kit::Call& call) const {
  return handles_.contains({call.holder.process, call.holder.handle, call.object.id});
}

void StaleHandles::add(const kit::Call& call) {
  if (!handles_.emplace(call.holder.process, call.holder.handle, call.object.id).second) return;
  database_.defer("INSERT INTO stale_handles VALUES (?, ?, ?)", call.holder.process,
                  call.holder.handle, call.object.id);
}

void StaleHandles::forget(const kit::Holder& holder, const kit::Object& object) {
  if (handles_.erase({holder.process, holder.handle, object.id}) == 0) return;
  database_.defer("DELETE FROM stale_handles WHERE process = ? AND handle = ? AND object = ?",
                  holder.process, holder.handle, object.id);
}

void StaleHandles::forget_all(std::optional<ProcessId> process) {
  const auto is_its = [&](const auto& handle) {
    return !process || std::get<0>(handle) == *process;
  };
  if (std::erase_if(handles_, is_its) == 0) return;
  database_.defer("DELETE FROM stale_handles WHERE ? OR process = ?", !process,
                  process.value_or(ProcessId{}));
}

}  // namespace perdure::servers::storage
