#include "process/calls/mapping_check.h"

#include <algorithm>

namespace perdure::process {
namespace {

constexpr Duration tick_period = 10ms;
constexpr Duration tick_period_in_outage = 1s;
/// For a watch to reach its server, or its answer to come back, while that answers other calls.
constexpr Duration watch_time_max = 10s;

}  // namespace

void MappingCheck::add_watch(const Call& call) {
  servers_[call.server->name].watches[call.id] = call.decode_request();
}

bool MappingCheck::end_watch(CallId id) {
  return std::ranges::any_of(servers_,
                             [&](auto& entry) { return entry.second.watches.erase(id) > 0; });
}

bool MappingCheck::has_watches() const {
  return std::ranges::any_of(servers_,
                             [](const auto& entry) { return !entry.second.watches.empty(); });
}

MappingCheck::Ticket MappingCheck::require(const KnownServer* source) {
  last_ = last_.next();
  for (auto& [name, server] : servers_) {
    if (source != nullptr && source->name == name) continue;
    if (std::exchange(server.wanted, last_) == server.confirmed) server.asked_at = loop_.now();
    ask(name, server);
  }
  return last_;
}

bool MappingCheck::has_passed(Ticket ticket) const {
  return std::ranges::all_of(servers_, [&](const auto& entry) {
    const Server& server = entry.second;
    return server.confirmed >= std::min(ticket, server.wanted) || server.watches.empty();
  });
}

std::string MappingCheck::waiting_for() const {
  for (const auto& [name, server] : servers_) {
    if (server.confirmed < server.wanted && !server.watches.empty()) return name;
  }
  return {};
}

void MappingCheck::ask(const std::string& name, Server& server) {
  std::erase_if(server.watches, [&](const auto& watch) {
    const Call* call = table_.find(watch.first);
    return call == nullptr || call->forgotten;
  });
  if (server.watches.empty()) server.confirmed = server.wanted;
  if (server.confirmed == server.wanted) return;
  // The mapping may be ended while the question is unanswered.
  if (!tick_.is_set())
    tick_.set_after(client_.state_of(name).is_down ? tick_period_in_outage : tick_period);
  if (std::exchange(server.is_being_asked, true)) return;

  const auto& [first, request] = *server.watches.begin();
  calls::Operation look = calls::make_operation(PERDURE_OP_AWAIT_CHANGE, {}, {request.process()});
  for (const auto& [id, watch] : server.watches)
    look.add_numbers(static_cast<std::int64_t>(watch.handle()));
  const auto done = [this, &name, &server, used = first,
                     ticket = server.wanted](const calls::Outcome& outcome) {
    server.is_being_asked = false;
    // A refusal would only be repeated, unless it was for a guard that has been closed since.
    const bool is_final = outcome.numbers().empty()
                              ? server.watches.contains(used) && !table_.find(used)->forgotten
                              : outcome.numbers(0) != 0;
    if (is_final || loop_.now() - std::max(server.asked_at, client_.state_of(name).rebuilt_at) >=
                        watch_time_max) {
      server.confirmed = std::max(server.confirmed, ticket);
      server.asked_at = loop_.now();
      ask(name, server);
    } else {
      tick_.set_after(tick_period);
    }
    on_progress_();
  };
  if (!reads_) reads_ = std::make_unique<SideReads>(client_, ProcessId::random());
  reads_->send(name, HandleId{1}, request.capability(), std::move(look), done);
}

void MappingCheck::on_tick() {
  for (auto& [name, server] : servers_) ask(name, server);
  on_progress_();
}

}  // namespace perdure::process
