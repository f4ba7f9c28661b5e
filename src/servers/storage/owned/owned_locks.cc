#include "servers/storage/owned/owned_locks.h"

#include <algorithm>

#include "base/hash.h"

namespace perdure::servers::storage::owned {
namespace {

/// For each visitor.
constexpr std::size_t observations_max = 65'536;

}  // namespace

void OwnedLocks::load() {
  visitors_.load();
  read_set_.clear();
  gaps_.clear();
  database_.each<ProcessId, std::int64_t, std::int64_t>(
      "SELECT process, began, ended FROM inherited_gaps ORDER BY id",
      [&](ProcessId process, std::int64_t began_ns, std::int64_t ended_ns) {
        gaps_[process].push_back({began_ns, ended_ns});
      });
}

void OwnedLocks::end_visits(std::optional<ProcessId> process) {
  for (const ProcessId visitor : process ? std::vector{*process} : visitors_.all()) {
    visitors_.erase(visitor);
    read_set_.erase(visitor);
  }
}

Result<> OwnedLocks::note_call(const kit::Call& call) {
  if (!call.operation.has_locks()) return {};
  const ProcessId process = call.holder.process;
  const bool was_visitor = visitors_.has(process);
  if (!visitors_.note_call(process, call.operation.locks()) && was_visitor) {
    // Only before a conversion could another program get to the files.
    if (!visitors_.is_barred(process) || !call.operation.locks().has_any_elsewhere()) return {};
    return fail(ENOLCK, "another program has changed what the caller had seen under its locks");
  }
  read_set_.erase(process);
  if (visitors_.has(process)) read_set_.try_emplace(process);
  return {};
}

void OwnedLocks::note_observation(const kit::Call& call, ObjectId id, std::string_view name) {
  const auto seen = read_set_.find(call.holder.process);
  if (seen == read_set_.end()) return;
  seen->second.insert(hash64(name, id.value()));
  if (seen->second.size() > observations_max) read_set_.erase(seen);
}

void OwnedLocks::note_change(const kit::Call& call, ObjectId id, std::string_view name) {
  if (!call.is_command) return;
  const std::int64_t now_ns = call.context.wall_time().count();
  for (const ProcessId visitor : visitors_.all()) {
    const auto seen = read_set_.find(visitor);
    if (seen == read_set_.end() || seen->second.contains(hash64(name, id.value())) ||
        seen->second.contains(hash64("", id.value()))) {
      visitors_.note_change(visitor, {now_ns, now_ns});
    }
  }
}

Result<> OwnedLocks::check_visitor(ProcessId process, Period gap) {
  if (!visitors_.has_change_in(process, gap)) return {};
  return fail(ENOLCK, "a command has changed what the caller had seen under its locks");
}

void OwnedLocks::forget(ProcessId process) {
  if (gaps_.erase(process) > 0)
    database_.defer("DELETE FROM inherited_gaps WHERE process = ?", process);
}

std::optional<Period> OwnedLocks::gap_after(ProcessId process, std::int64_t ended_ns) {
  const auto holder = gaps_.find(process);
  if (holder == gaps_.end()) return std::nullopt;
  const std::vector<Period>& gaps = holder->second;
  const auto next =
      std::ranges::find(gaps.rbegin(), gaps.rend(), ended_ns, &Period::ended_ns).base();
  return next == gaps.end() ? std::nullopt : std::optional(*next);
}

}  // namespace perdure::servers::storage::owned
