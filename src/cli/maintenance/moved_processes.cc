#include "cli/maintenance/moved_processes.h"

#include <fmt/format.h>

#include <algorithm>

#include "process/life/weight.h"
#include "site/config/site_watch.h"

namespace perdure::cli {
namespace {

using remote::ProcessInfo;

constexpr Duration look_every = 250ms;
constexpr Duration memory_patience = 30s;
constexpr std::size_t named_max = 8;

/// One that has never run is only waiting for its turn to start.
bool has_run(const ProcessInfo& process) {
  return process.state() == ProcessInfo::running ||
         (process.state() == ProcessInfo::resuming && process.checkpoints() > 0);
}

std::unexpected<Error> not_running(std::vector<std::string> lines, std::string_view undoing) {
  const std::size_t count = lines.size();
  lines.resize(std::min(count, named_max));
  return fail(EBUSY,
              "the shards have moved, but {} of the processes cannot run yet:\n  {}\nSee `perdure "
              "ps`, or call the move off with `perdure {}`.",
              count, fmt::join(lines, "\n  "), undoing);
}

/// The shards that these nodes owned last, whichever command moved them.
std::set<ShardId> list_moved(const std::set<NodeId>& nodes, const coordinator::Survey& shards) {
  std::set<ShardId> moved;
  for (const coordinator::ShardView& shard : shards.shards) {
    if (shard.status.has_former_owner() && nodes.contains(NodeId{shard.status.former_owner()})) {
      moved.emplace(shard.config().shard());
    }
  }
  return moved;
}

}  // namespace

MovedProcesses::MovedProcesses(const site::Context& context, std::set<NodeId> nodes,
                               const coordinator::Survey& shards)
    : context_(context),
      nodes_(std::move(nodes)),
      client_(*context.loop, *context.network, context.site.node_addresses(),
              context.site.shard_count, [](const auto&...) { return Result<>(); }),
      following_(site::follow_nodes(*context.loop, context.site.file,
                                    std::bind_front(&remote::Client::add_nodes, &client_))) {
  for (const ProcessInfo& process : survey().processes) {
    if (nodes_.contains(NodeId{process.node()}) && has_run(process)) {
      awaited_.emplace(process.name(), process.shard());
    }
  }
  const auto has_share = [](const auto& size) { return size.second.memory_bytes() > 0; };
  if (!awaited_.empty() && std::ranges::any_of(shards.sizes, has_share)) {
    context.run_for(process::Weight::weigh_every + 2 * look_every);
  }
}

remote::Census MovedProcesses::survey() {
  remote::Request::Survey all;
  all.set_pattern("*");
  all.set_stuck_after_ns(0);
  return context_.wait_for<remote::Census>([&](auto done) { client_.survey(all, done); }).value();
}

Result<> MovedProcesses::await_resumes(const coordinator::Survey& shards, Instant deadline,
                                       std::string_view undoing) {
  const std::set<ShardId> moved = list_moved(nodes_, shards);
  const Instant memory_deadline = context_.loop->now() + memory_patience;
  for (;; context_.run_for(look_every)) {
    const remote::Census census = survey();
    std::map<std::string, ShardId> left;
    std::vector<std::string> lines;
    for (const auto& [name, shard] : awaited_) {
      if (std::ranges::count(census.missing, shard) == 0) continue;
      left.emplace(name, shard);
      lines.push_back(name + ": its shard has no owner");
    }
    bool may_mend = !left.empty();
    for (const ProcessInfo& process : census.processes) {
      const bool is_parked = process.state() == ProcessInfo::parked;
      if (!is_parked && process.state() != ProcessInfo::resuming) continue;
      const auto is_stuck_on = [&](remote::Stuck::Cause cause) {
        return process.has_stuck() && process.stuck().cause() == cause;
      };
      if (excuses_waits_for_servers_ && is_stuck_on(remote::Stuck::server)) continue;
      const bool lacks_memory = is_stuck_on(remote::Stuck::memory);
      const bool is_affected = lacks_memory || moved.contains(ShardId{process.shard()});
      if (!awaited_.contains(process.name()) && !(is_affected && has_run(process))) continue;
      left.emplace(process.name(), process.shard());
      lines.push_back(fmt::format("{}: {}", process.name(),
                                  process.reason().empty() ? "it is resuming" : process.reason()));
      may_mend |= !is_parked && (!lacks_memory || context_.loop->now() < memory_deadline);
    }
    awaited_ = std::move(left);
    if (awaited_.empty()) return {};
    if (!may_mend || context_.loop->now() > deadline) return not_running(std::move(lines), undoing);
  }
}

}  // namespace perdure::cli
