#include "process/calls/mapping_check.h"

#include <algorithm>

namespace perdure::process {
namespace {

constexpr Duration tick_period = 10ms;
constexpr Duration refresh_period = 1s;
/// For a server that is not known to be down. A node that has just started has yet to connect.
constexpr Duration connection_time_max = 2s;
/// For a watch to reach its server, or its answer to come back, while that answers other calls.
constexpr Duration watch_time_max = 10s;

using Versions = std::map<std::string, LocalVersion>;

/// A server gives no state for a file whose times have just changed. The last one still stands.
Versions versions_in(const calls::Outcome& outcome, const Versions& known) {
  Versions versions;
  for (int at = 0; at + 2 < outcome.strings_size(); at += 3) {
    const std::string& path = outcome.strings(at);
    const LocalVersion told{outcome.strings(at + 1), outcome.strings(at + 2)};
    const auto last = known.find(path);
    const bool stands = told.state.empty() && last != known.end() && last->second.file == told.file;
    versions[path] = stands ? last->second : told;
  }
  return versions;
}

}  // namespace

void MappingCheck::add_watch(const Call& call) {
  Server& server = servers_[call.server->name];
  server.watches[call.id] = call.decode_request();
  // The first news may come only in an outage, so it learns of the file now.
  server.knows_files = false;
  if (server.confirmed == server.wanted) server.asked_at = loop_.now();
  if (!tick_.is_set()) tick_.set_after(tick_period);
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
    const auto& [name, server] = entry;
    return server.confirmed >= std::min(ticket, server.wanted) || server.watches.empty() ||
           (is_away(name, server) && !has_changed_here(server));
  });
}

bool MappingCheck::has_changed_here(const Server& server) {
  return std::ranges::any_of(server.files, [](const auto& entry) {
    const auto& [path, then] = entry;
    return LocalVersion::at(path).is_rewrite_of(then);
  });
}

bool MappingCheck::is_away(const std::string& name, const Server& server) const {
  const calls::Client::ServerState state = client_.state_of(name);
  return state.is_down ||
         (!state.trouble.empty() && loop_.now() - server.asked_at >= connection_time_max);
}

void MappingCheck::ask(const std::string& name, Server& server) {
  std::erase_if(server.watches, [&](const auto& watch) {
    const Call* call = table_.find(watch.first);
    return call == nullptr || call->forgotten;
  });
  if (server.watches.empty()) server.confirmed = server.wanted;
  if (server.confirmed == server.wanted && (server.knows_files || server.watches.empty())) return;
  if (!tick_.is_set() && !is_away(name, server)) tick_.set_after(tick_period);
  if (std::exchange(server.is_being_asked, true)) return;

  const auto& [first, request] = *server.watches.begin();
  calls::Operation look = calls::make_operation(PERDURE_OP_AWAIT_CHANGE, {}, {request.process()});
  for (const auto& [id, watch] : server.watches)
    look.add_numbers(static_cast<std::int64_t>(watch.handle()));
  const auto done = [this, &name, &server, used = first, newest = server.watches.rbegin()->first,
                     ticket = server.wanted](const calls::Outcome& outcome) {
    server.is_being_asked = false;
    // A refusal would only be repeated, unless it was for a guard that has been closed since.
    const bool is_final = outcome.numbers().empty()
                              ? server.watches.contains(used) && !table_.find(used)->forgotten
                              : outcome.numbers(0) != 0;
    if (is_final || loop_.now() - std::max(server.asked_at, client_.state_of(name).rebuilt_at) >=
                        watch_time_max) {
      server.confirmed = std::max(server.confirmed, ticket);
      server.knows_files = server.watches.upper_bound(newest) == server.watches.end();
      server.files = versions_in(outcome, server.files);
      if (!server.files.empty() && !refresh_.is_set()) refresh_.set_after(refresh_period);
      server.asked_at = loop_.now();
      ask(name, server);
    } else if (!tick_.is_set()) {
      tick_.set_after(tick_period);
    }
    on_progress_();
  };
  if (!reads_) reads_ = std::make_unique<SideReads>(client_, ProcessId::random());
  reads_->send(name, HandleId{1}, request.capability(), std::move(look), done);
}

void MappingCheck::refresh() {
  for (auto& [name, server] : servers_) {
    if (has_changed_here(server)) server.knows_files = false;
    ask(name, server);
  }
  if (has_watches()) refresh_.set_after(refresh_period);
}

void MappingCheck::on_tick() {
  for (auto& [name, server] : servers_) ask(name, server);
  on_progress_();
}

}  // namespace perdure::process
