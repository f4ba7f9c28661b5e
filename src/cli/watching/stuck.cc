#include "cli/watching/stuck.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "base/lock_ranges.h"
#include "cli/watching/holdings.h"

namespace perdure::cli {
namespace {

using Lock = calls::Holdings::Lock;
using remote::ProcessInfo;

constexpr std::size_t named_holders_max = 3;

LockRange range_of(const auto& lock) {
  return {lock.exclusive() ? F_WRLCK : F_RDLCK, lock.start(), lock.end()};
}

bool is_in_the_way(const Lock& lock, const ProcessInfo& waiter) {
  const remote::LockWish& wish = waiter.stuck().wish();
  const bool is_its_own = lock.process() == waiter.id() && lock.owner() == wish.owner();
  return !is_its_own && lock.whole_file() == wish.whole_file() &&
         range_of(lock).excludes(range_of(wish));
}

std::string name_holder(const ProcessInfo* holder, const ProcessInfo& waiter) {
  if (holder == nullptr) return "a process that is not listed";
  if (holder->id() == waiter.id()) return "itself, through another descriptor or a child";
  if (holder->state() != ProcessInfo::running) {
    return fmt::format("{} ({})", holder->name(), ProcessInfo::State_Name(holder->state()));
  }
  return holder->name() + (holder->has_stuck() ? " (stuck too)" : "");
}

}  // namespace

void name_lock_holders(Fleet& fleet, std::span<ProcessInfo> processes) {
  std::map<std::string, calls::HoldingsQuery> queries;
  // By server and object.
  std::map<std::pair<std::string, std::uint64_t>, std::vector<const Lock*>> locks;
  for (const ProcessInfo& process : processes) {
    const remote::Stuck& stuck = process.stuck();
    if (stuck.has_wish() &&
        locks.try_emplace({stuck.server_name(), stuck.wish().object()}).second) {
      queries[stuck.server_name()].add_objects(stuck.wish().object());
    }
  }
  if (queries.empty()) return;
  const auto answers = ask_holdings(fleet.context(), queries);
  for (const auto& [server, holdings] : answers) {
    if (!holdings) continue;
    for (const Lock& lock : holdings->locks()) locks[{server, lock.object()}].push_back(&lock);
  }
  const remote::Census census = fleet.survey("*");
  std::map<std::string, const ProcessInfo*> by_id;
  for (const ProcessInfo& process : census.processes) by_id[process.id()] = &process;

  for (ProcessInfo& waiter : processes) {
    if (!waiter.stuck().has_wish()) continue;
    std::set<std::string> holders;
    for (const Lock* lock : locks[{waiter.stuck().server_name(), waiter.stuck().wish().object()}]) {
      if (is_in_the_way(*lock, waiter)) holders.insert(name_holder(by_id[lock->process()], waiter));
      if (holders.size() > named_holders_max) break;
    }
    if (holders.empty()) continue;
    const bool has_more = holders.size() > named_holders_max;
    if (has_more) holders.erase(std::prev(holders.end()));
    *waiter.mutable_stuck()->mutable_why() +=
        fmt::format(", held by {}{}", fmt::join(holders, ", "), has_more ? " and others" : "");
  }
}

Ownerless find_ownerless(Fleet& fleet, const std::vector<ShardId>& shards,
                         const std::string& pattern) {
  if (shards.empty()) return {};
  const auto request = [&](NodeId) { return health::ownerless_request(shards, pattern); };
  return health::find_ownerless(shards, fleet.ask_every_node(request));
}

}  // namespace perdure::cli
