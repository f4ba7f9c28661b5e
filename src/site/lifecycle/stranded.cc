#include "site/lifecycle/stranded.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "coordinator/survey.h"
#include "remote/client.h"
#include "store/log/config.h"

namespace perdure::site {
namespace {

using coordinator::NodeAdmin;

/// The leavers' own processes stand still meanwhile, so only a node that is known to run gets long.
constexpr Duration first_patience = 1s;
constexpr Duration long_patience = 8s;
constexpr std::size_t requests_in_flight_max = 1024;

coordinator::Survey survey_nodes(const Context& context, Duration patience) {
  NodeAdmin nodes(*context.loop, *context.network, context.site.node_addresses());
  const auto replies =
      context.wait_for<NodeAdmin::Replies>([&](auto done) { nodes.ask_all({}, patience, done); });
  return {*replies, context.site.shard_count};
}

std::vector<std::string> list_running(const Context& context, remote::Client& client,
                                      const std::set<std::uint64_t>& shards) {
  remote::Request::Survey all;
  all.set_pattern("*");
  const auto census =
      context.wait_for<remote::Census>([&](auto done) { client.survey(all, done); });
  std::vector<std::string> names;
  for (const remote::ProcessInfo& process : census->processes) {
    if (shards.contains(process.shard()) && process.state() == remote::ProcessInfo::running) {
      names.push_back(process.name());
    }
  }
  return names;
}

}  // namespace

std::set<std::uint64_t> find_stranded_shards(
    const std::function<coordinator::Survey(Duration)>& survey_within,
    const std::set<NodeId>& leavers) {
  const auto stays = [&](NodeId node) { return !leavers.contains(node); };
  coordinator::Survey survey = survey_within(first_patience);
  if (survey.answered.empty() || std::ranges::any_of(std::views::keys(survey.unreached), stays)) {
    survey = survey_within(long_patience);
  }
  std::set<std::uint64_t> stranded;
  for (const coordinator::ShardView& shard : survey.shards) {
    const auto& members = shard.config().members();
    const std::size_t left = std::ranges::count_if(members, [&](std::uint64_t node) {
      return stays(NodeId{node}) && survey.can_write(NodeId{node});
    });
    if (shard.owner && stays(*shard.owner) && left < store::quorum_of(members.size()))
      stranded.insert(shard.config().shard());
  }
  return stranded;
}

void checkpoint_stranded(const Context& context, const std::set<NodeId>& leavers,
                         Instant deadline) {
  if (leavers.empty() || leavers.size() == context.site.node_addresses().size()) return;
  const std::set<std::uint64_t> shards =
      find_stranded_shards(std::bind_front(survey_nodes, std::cref(context)), leavers);
  if (shards.empty()) return;
  remote::Client client(*context.loop, *context.network, context.site.node_addresses(),
                        context.site.shard_count,
                        [](const remote::Census&, Duration waited) -> Result<> {
                          if (waited < long_patience) return {};
                          return fail(ETIMEDOUT, "its shard has no owner");
                        });
  const std::vector<std::string> names = list_running(context, client, shards);
  if (names.empty()) return;

  std::set<std::string> unsaved(names.begin(), names.end());
  std::size_t sent = 0;
  std::size_t answered = 0;
  const std::function<void()> send_next = [&] {
    const std::string& name = names[sent++];
    remote::Request request;
    request.set_name(name);
    request.set_command(remote::Request::CHECKPOINT);
    client.ask(std::move(request), [&, name](const Result<remote::Reply>& reply) {
      if (reply) unsaved.erase(name);
      if (++answered == names.size()) return context.loop->stop();
      if (sent < names.size()) send_next();
    });
  };
  while (sent < std::min(names.size(), requests_in_flight_max)) send_next();
  context.run_for(std::max<Duration>(deadline - context.loop->now(), 0s));
  if (unsaved.empty()) return;
  spdlog::warn(
      "{} processes on other nodes, such as {}, lose their quorum and may have no last checkpoint; "
      "they will catch up from the log",
      unsaved.size(), *unsaved.begin());
}

}  // namespace perdure::site
