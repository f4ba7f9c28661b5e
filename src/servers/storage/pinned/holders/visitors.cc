#include "servers/storage/pinned/holders/visitors.h"

#include <algorithm>
#include <ranges>

namespace perdure::servers::storage {
namespace {

/// Past this, the two oldest become one.
constexpr int changes_max = 64;

}  // namespace

void Visitors::load() {
  visitors_.clear();
  unsaved_.clear();
  database_.each<ProcessId, std::string>("SELECT process, visitor FROM visitors",
                                         [&](ProcessId process, const std::string& visitor) {
                                           if (!visitors_[process].ParseFromString(visitor))
                                             database_.report_damage();
                                         });
}

void Visitors::save() {
  for (const ProcessId process : std::exchange(unsaved_, {})) {
    if (const auto visitor = visitors_.find(process); visitor != visitors_.end()) {
      database_.defer("REPLACE INTO visitors VALUES (?, ?)", process,
                      kit::sqlite::Blob{visitor->second.SerializeAsString()});
    } else {
      database_.defer("DELETE FROM visitors WHERE process = ?", process);
    }
  }
}

// Calls on different handles arrive in any order.
bool Visitors::note_call(ProcessId process, const calls::Operation::Locks& locks) {
  const auto known = visitors_.find(process);
  const bool has_ended = known != visitors_.end() &&
                         (known->second.span() < locks.span() ||
                          (known->second.span() == locks.span() && !locks.has_any_elsewhere()));
  if (has_ended) erase(process);
  if (locks.has_any_elsewhere() && !has(process)) {
    visitors_[process].set_span(locks.span());
    unsaved_.insert(process);
  }
  return has_ended;
}

void Visitors::erase(ProcessId process) {
  if (visitors_.erase(process) > 0) unsaved_.insert(process);
}

std::vector<ProcessId> Visitors::all() const {
  const auto processes = std::views::keys(visitors_);
  return {processes.begin(), processes.end()};
}

void Visitors::note_change(ProcessId process, Period period) {
  if (!has(process)) return;
  auto& changes = *visitors_[process].mutable_changes();
  if (!changes.empty() && changes.rbegin()->ended_ns() >= period.began_ns) {
    period = {std::min(period.began_ns, changes.rbegin()->began_ns()),
              std::max(period.ended_ns, changes.rbegin()->ended_ns())};
    changes.RemoveLast();
  }
  Visitor::Change& change = *changes.Add();
  change.set_began_ns(period.began_ns);
  change.set_ended_ns(period.ended_ns);
  if (changes.size() > changes_max) {
    changes[1].set_began_ns(std::min(changes[0].began_ns(), changes[1].began_ns()));
    changes.DeleteSubrange(0, 1);
  }
  unsaved_.insert(process);
}

void Visitors::bar(ProcessId process) {
  if (!has(process)) return;
  visitors_[process].set_is_barred(true);
  unsaved_.insert(process);
}

bool Visitors::is_barred(ProcessId process) const {
  return has(process) && visitors_.at(process).is_barred();
}

bool Visitors::has_change_in(ProcessId process, Period period) const {
  return has(process) &&
         std::ranges::any_of(visitors_.at(process).changes(), [&](const Visitor::Change& change) {
           return change.began_ns() < period.ended_ns && change.ended_ns() > period.began_ns;
         });
}

}  // namespace perdure::servers::storage
