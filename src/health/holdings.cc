#include "health/holdings.h"

#include <fmt/ranges.h>

#include <set>

#include "base/lock_ranges.h"
#include "calls/make_client.h"
#include "calls/protocol.h"

namespace perdure::health {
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

constexpr Duration patience = 1s;

Result<calls::Holdings> read_holdings(const calls::Outcome& outcome) {
  if (outcome.error() != 0) return fail(outcome.error(), "{}", outcome.message());
  calls::Holdings holdings;
  if (outcome.strings().empty() || !holdings.ParseFromString(outcome.strings(0))) {
    return fail(EPROTO, "its answer cannot be read");
  }
  return holdings;
}

}  // namespace

HoldingsInquiry::HoldingsInquiry(const site::Context& context, const site::Site& site,
                                 const HoldingsQueries& queries,
                                 std::function<void(HoldingsAnswers)> done)
    : loop_(*context.loop), done_(std::move(done)) {
  if (queries.empty() || context.keys.held().is_viewer) {
    for (const auto& [server, query] : queries) {
      answers_[server] = fail(EPERM, "a viewer key cannot ask servers");
    }
    finish_after({});
    return;
  }
  finish_after(patience);
  client_ = calls::make_client(loop_, *context.network, site.addresses_of(site::Kind::names));
  const calls::Caller caller{ProcessId::random(), "(command line)", calls::no_shard, {}};
  const auto on_outcome = [this](CallId id, const calls::Outcome& outcome) {
    answers_[waiting_.extract(id).mapped()] = read_holdings(outcome);
    if (waiting_.empty()) finish_after({});
  };
  session_ = client_->open_session(
      caller, {.on_outcome = on_outcome, .on_mismatch = [](CallId) {}, .on_fenced = [] {}});
  CallId id;
  for (const auto& [server, query] : queries) {
    auto request = std::make_shared<calls::Request>();
    request->set_process(caller.process.bytes());
    *request->mutable_operation() =
        calls::make_operation(PERDURE_OP_HOLDINGS, {}, {query.SerializeAsString()});
    waiting_[id = id.next()] = server;
    session_->send(id, server, std::move(request));
  }
}

void HoldingsInquiry::finish_after(Duration delay) {
  finishing_ = loop_.after(delay, [this] {
    session_.reset();
    client_.reset();
    for (const auto& [call, server] : waiting_) {
      answers_[server] = fail(ETIMEDOUT, "it does not answer");
    }
    done_(std::move(answers_));
  });
}

HoldingsAnswers ask_holdings(const site::Context& context, const HoldingsQueries& queries) {
  std::optional<HoldingsAnswers> found;
  const HoldingsInquiry inquiry(context, context.site, queries, [&](HoldingsAnswers answers) {
    found = std::move(answers);
    context.loop->stop();
  });
  while (!found) context.loop->run();
  return *std::move(found);
}

HoldingsQueries queries_for_locks(std::span<const ProcessInfo> processes) {
  HoldingsQueries queries;
  std::set<std::pair<std::string, std::uint64_t>> seen;
  for (const ProcessInfo& process : processes) {
    const remote::Stuck& stuck = process.stuck();
    if (stuck.has_wish() && seen.emplace(stuck.server_name(), stuck.wish().object()).second) {
      queries[stuck.server_name()].add_objects(stuck.wish().object());
    }
  }
  return queries;
}

void name_lock_holders(const HoldingsAnswers& answers, std::span<const ProcessInfo> everyone,
                       std::span<ProcessInfo> processes) {
  // By server and object.
  std::map<std::pair<std::string, std::uint64_t>, std::vector<const Lock*>> locks;
  for (const auto& [server, holdings] : answers) {
    if (!holdings) continue;
    for (const Lock& lock : holdings->locks()) locks[{server, lock.object()}].push_back(&lock);
  }
  std::map<std::string, const ProcessInfo*> by_id;
  for (const ProcessInfo& process : everyone) by_id[process.id()] = &process;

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

}  // namespace perdure::health
