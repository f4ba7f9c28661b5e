#include "cli/watching/findings.h"

#include <algorithm>
#include <ranges>

#include "calls/conversation.h"
#include "calls/operation_names.h"
#include "cli/watching/event_reader.h"
#include "cli/watching/stuck.h"
#include "health/examiner.h"
#include "health/holdings.h"
#include "remote/names.h"

namespace perdure::cli {
namespace {

constexpr std::uint32_t events_read = 1000;
constexpr std::size_t events_shown = 10;

/// The latest of its own, and as many others, so that its servers' cannot crowd its own out.
std::vector<remote::Event> choose_events(std::vector<remote::Event> all, const std::string& name) {
  std::vector<remote::Event> chosen;
  std::size_t own = 0;
  std::size_t others = 0;
  for (remote::Event& event : std::views::reverse(all)) {
    if (++(event.subject() == name ? own : others) <= events_shown)
      chosen.push_back(std::move(event));
  }
  std::ranges::reverse(chosen);
  return chosen;
}

Result<remote::Reply> ask_about(Fleet& fleet, const std::string& name,
                                std::optional<Duration> stuck_after) {
  const remote::Census census = fleet.survey(remote::Request::Survey{});
  if (census.is_stopped) return fleet.not_running();
  if (census.has_wrong_key) return fail(EACCES, "{}", census.trouble);
  const ShardId shard = remote::shard_of(name, fleet.client().shard_count());
  if (std::ranges::count(census.missing, shard) == 0) {
    remote::Request request = request_for(name);
    remote::Inspect& inspect = *request.mutable_inspect();
    if (stuck_after) inspect.set_stuck_after_ns(stuck_after->count());
    return fleet.ask(std::move(request));
  }
  Ownerless ownerless = find_ownerless(fleet, {shard}, name);
  if (ownerless.processes.empty()) {
    return fail(ENOENT, "{} would be in shard {}, which has no owner, and {}; see `perdure status`",
                name, shard.value(),
                ownerless.unknown.empty()
                    ? "its replicas know of no such process that has not ended"
                    : "none of its replicas answers");
  }
  remote::Reply reply;
  *reply.mutable_process() = std::move(ownerless.processes.front());
  return reply;
}

}  // namespace

Result<Findings> look_into(Fleet& fleet, const std::string& name,
                           std::optional<Duration> stuck_after) {
  TRY(remote::check_process_name(name));
  Findings findings{.reply = TRY(ask_about(fleet, name, stuck_after))};
  remote::ProcessInfo& process = *findings.reply.mutable_process();
  name_lock_holders(fleet, {&process, 1});
  const auto is_query = [](const auto& call) {
    return call.operation() == calls::operation_name(calls::conversation_turn);
  };
  if (!process.has_stuck() && std::ranges::any_of(findings.reply.inspection().calls(), is_query)) {
    health::examine(fleet.context()).mark(process);
  }

  remote::EventQuery query;
  query.set_count(events_read);
  query.add_subjects(name);
  query.add_subjects(fmt::format("shard-{}", process.shard()));
  std::map<std::string, calls::HoldingsQuery> queries;
  for (const remote::Inspection::Server& server : findings.reply.inspection().servers()) {
    query.add_subjects(server.name());
    queries[server.name()].set_process(process.id());
  }
  findings.holdings = health::ask_holdings(fleet.context(), queries);
  findings.events = choose_events(TRY(EventReader(fleet, query).next()).events, name);
  return findings;
}

}  // namespace perdure::cli
