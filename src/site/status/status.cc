#include "site/status/status.h"

#include <algorithm>

#include "names/subscriber.h"
#include "site/config/ports.h"
#include "site/etcd/admission.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/lifecycle/intent.h"
#include "site/status/roll_call.h"

namespace perdure::site {
namespace {

constexpr Duration patience = 1s;

/// What this machine alone can tell.
PartStatus inspect(const Part& part, bool is_here) {
  const auto holder = find_holder(part);
  PartStatus status{.part = part,
                    .pid = holder.value_or(std::nullopt),
                    .address = part.address.port == 0 ? "" : part.address.text(),
                    .state = is_here && holder ? "stopped" : "unknown",
                    .folder = part.dir()};
  if (is_marked_replicated(part)) status.replicated.emplace();
  if (status.state == "stopped" && !status.pid) status.ending = explain_last_ending(part);
  if (!status.pid) return status;
  const auto address = published_address(part, *status.pid);
  status.address = address.value_or(status.address);
  status.version = published_version(part, *status.pid).value_or("");
  status.state = is_frozen(*status.pid) ? "frozen" : address ? "running" : "starting";
  if (has_other_protocols(part, *status.pid)) status.state = "other-release";
  return status;
}

/// A viewer has no part's folder, even on that part's machine.
std::vector<PartStatus> inspect_all(const Site& site, bool is_viewer) {
  LocalHosts local;
  std::vector<PartStatus> parts;
  parts.reserve(site.parts.size());
  for (const Part& part : site.parts) {
    parts.push_back(inspect(part, !is_viewer && local.contains(part.machine->host)));
  }
  std::ranges::sort(parts, {}, [](const PartStatus& status) {
    return std::pair(status.part.kind, status.part.number);
  });
  return parts;
}

bool may_answer(const PartStatus& status) {
  return status.state == "running" || status.state == "unknown";
}

std::string_view state_by(const auto& reply) {
  if (reply) return "running";
  if (reply.error().code == EPROTONOSUPPORT) return "other-release";
  return reply.error().code == EACCES ? "locked-out" : "unreachable";
}

void ask_nodes(const Context& context, Status& status) {
  std::map<NodeId, io::Address> addresses;
  for (const PartStatus& one : status.parts) {
    if (one.part.kind != Kind::node || !may_answer(one)) continue;
    addresses.emplace(one.part.number, one.part.address);
  }
  coordinator::NodeAdmin nodes(*context.loop, *context.network, addresses);
  nodes.ask_all({}, patience, [&](const auto& replies) {
    status.shards = judge_shards({replies, context.site.shard_count}, context.site);
    for (PartStatus& one : status.parts) {
      if (one.part.kind != Kind::node || one.state != "unknown") continue;
      one.state = state_by(replies.at(NodeId{one.part.number}));
    }
    context.loop->stop();
  });
  context.loop->run();
}

/// `owner` is its shard's, if there is one.
void describe_replicated(const ReplicatedServer& server, const PartStatus* owner, PartStatus& one) {
  one = {.part = one.part,
         .address = server.address,
         .state = server.is_stopped || owner == nullptr ? "stopped"
                  : server.serves()                     ? "running"
                                                        : "starting",
         .ending = server.serves() ? "" : server.ending,
         .folder = one.folder,
         .replicated = server};
  if (owner == nullptr) return;
  one.part.machine = owner->part.machine;
  for (const ReplicatedServer::Copy& copy : server.copies) {
    if (copy.node == server.node) one.folder = copy.folder;
  }
  if (!owner->pid || server.pid == 0) return;
  one.pid = server.pid;
  one.version = owner->version;
  if (is_frozen(server.pid)) one.state = "frozen";
}

void ask_for_replicated(const Context& context, Status& status) {
  std::map<NodeId, const PartStatus*> nodes;
  std::vector<io::Address> addresses;
  for (const PartStatus& one : status.parts) {
    if (one.part.kind != Kind::node || one.state != "running") continue;
    nodes.emplace(one.part.number, &one);
    addresses.push_back(one.part.address);
  }
  const ReplicatedServers servers = survey_servers(context, addresses, patience);
  for (PartStatus& one : status.parts) {
    const auto found = servers.find(one.part.name);
    if (found == servers.end() || !is_server(one.part.kind)) continue;
    const ReplicatedServer& server = found->second;
    describe_replicated(server, server.node ? nodes[*server.node] : nullptr, one);
  }
}

/// Only the name service knows of the pinned servers on other machines.
void ask_names(const Context& context, Status& status) {
  const auto is_wanted = [](const PartStatus& one) {
    return is_server(one.part.kind) && one.state == "unknown";
  };
  if (std::ranges::none_of(status.parts, is_wanted)) return;
  const auto stop = [&](auto&&...) { context.loop->stop(); };
  const auto table = names::subscribe(*context.loop, *context.network,
                                      context.site.addresses_of(Kind::names), stop);
  const Instant deadline = context.loop->now() + patience;
  const Hold timer = context.loop->after(patience, stop);
  while (!table->complete() && context.loop->now() < deadline) context.loop->run();

  for (PartStatus& one : status.parts) {
    const names::Entry* entry = table->find(one.part.name);
    if (!is_wanted(one) || entry == nullptr) continue;
    one.state = entry->running() ? "running" : "unreachable";
    one.address = entry->address();
  }
}

void note_unfinished_commands(const Site& site, Status& status) {
  for (PartStatus& one : status.parts) {
    if (!is_server(one.part.kind) || one.state != "stopped") continue;
    const Result<> settled = check_is_settled(*site.find(one.part.name));
    if (!settled && settled.error().code == EINPROGRESS)
      one.ending = "waits: " + settled.error().message;
  }
}

}  // namespace

Status read_status(const Context& context) {
  Status status{.parts = inspect_all(context.site, context.keys.held().is_viewer)};
  ask_nodes(context, status);
  ask_for_replicated(context, status);
  ask_names(context, status);
  note_unfinished_commands(context.site, status);
  return status;
}

void ask_distant_parts(const Context& context, Status& status) {
  std::vector<PartStatus*> distant;
  std::vector<Attendee> attendees;
  for (PartStatus& one : status.parts) {
    const Result<io::Address> address = io::Address::parse(one.address);
    if (one.pid || !may_answer(one) || !address) continue;
    const bool is_etcd = one.part.kind == Kind::etcd;
    distant.push_back(&one);
    attendees.push_back({one.part, is_etcd ? address_of(*address, Door::keeper) : *address});
  }
  call_roll(context, attendees, {}, patience);
  const net::KeyIds own = context.keys.held().ids();
  for (std::size_t i = 0; i < distant.size(); ++i) {
    const Result<PartReply>& reply = attendees[i].reply;
    if (reply) distant[i]->version = reply->version();
    distant[i]->state = state_by(reply);
    if (context.keys.held().is_viewer) continue;
    if (attendees[i].is_at_odds_with(own)) distant[i]->state = "locked-out";
  }
}

}  // namespace perdure::site
