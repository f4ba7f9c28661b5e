#include "site/lifecycle/stop.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>
#include <set>
#include <thread>

#include "coordinator/node_admin.h"
#include "site/config/ports.h"
#include "site/identity/part_folder.h"
#include "site/identity/server_marks.h"
#include "site/lifecycle/launch.h"
#include "site/lifecycle/stranded.h"
#include "site/status/replicated_servers.h"
#include "site/status/roll_call.h"

namespace perdure::site {
namespace {

constexpr Duration hold_patience = 2s;
constexpr Duration quiesce_patience = 20s;
/// For all checkpoints. A node runs its processes again 30 s after it was asked to stop them.
constexpr Duration saving_patience = 27s;
constexpr Duration start_patience = 10s;
constexpr Duration exit_patience = 10s;

/// A running part, held by a descriptor so that a reused process ID is never signalled.
struct Running {
  const Part* part;
  Fd process;

  void signal(int number) const {
    ::syscall(SYS_pidfd_send_signal, process.get(), number, nullptr, 0);
  }

  [[nodiscard]] bool ends_by(Instant deadline) const {
    const auto left =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - Instant::clock::now());
    pollfd wanted{.fd = process.get(), .events = POLLIN};
    return TEMP_FAILURE_RETRY(::poll(&wanted, 1, std::max<std::int64_t>(left.count(), 0))) > 0;
  }
};

/// The parts that a command is to stop, by what their folders tell.
struct Search {
  std::vector<Running> running;
  /// No process holds their folders here.
  std::vector<const Part*> absent;
  /// Each names a part that may run on, and says why.
  std::vector<std::string> obstacles;

  Result<> look_for(const Part& part, Instant start_deadline) {
    for (; is_announced(part); std::this_thread::sleep_for(2ms)) {
      if (Instant::clock::now() < start_deadline) continue;
      if (holder_of(part)) break;
      return fail(EBUSY, "it is starting, and does not hold its folder yet");
    }
    while (const std::optional<pid_t> pid = TRY(find_holder(part))) {
      Fd process(::syscall(SYS_pidfd_open, *pid, 0));
      if (!process && errno != ESRCH) return fail_errno("cannot reach process {}", *pid);
      if (!process || holder_of(part) != pid) continue;
      if (::kill(*pid, 0) != 0 && errno == EPERM) return fail(EPERM, "it is another user's");
      running.push_back({&part, std::move(process)});
      return {};
    }
    absent.push_back(&part);
    return {};
  }
};

Result<Search> search_folders(const std::vector<Part>& parts, Scope scope) {
  Search search;
  const Instant start_deadline = Instant::clock::now() + start_patience;
  for (const Part& part : parts) {
    if (const Result<> found = search.look_for(part, start_deadline); !found) {
      search.obstacles.push_back(fmt::format("{}: {}", part.name, found.error().message));
    }
  }
  LocalHosts local;
  const auto is_distant = [&](const Part* part) { return !local.contains(part->machine->host); };
  const auto distant = std::ranges::find_if(search.absent, is_distant);
  if (distant != search.absent.end() &&
      (scope == Scope::named ||
       (search.running.empty() && std::ranges::all_of(search.absent, is_distant)))) {
    const Part& part = **distant;
    return fail(
        EREMOTE,
        "{} is on {} ({}), so nothing was stopped; give this command there, with --machine {}",
        part.name, part.machine->name, part.machine->host, part.machine->name);
  }
  std::erase_if(search.absent, is_distant);
  return search;
}

/// A part may run from another folder, or a server on another machine, than site.toml says.
void ask_absent(const Context& context, Search& search, Scope scope) {
  std::erase_if(search.absent, [](const Part* part) { return is_marked_replicated(*part); });
  if (search.absent.empty()) return;
  std::set<std::string> absent;
  for (const Part* part : search.absent) absent.insert(part->name);
  LocalHosts local;
  std::vector<Attendee> attendees = find_attendees(context);
  std::erase_if(attendees, [&](const Attendee& one) {
    // The keeper of etcd outlives it by a moment.
    return !absent.contains(one.part.name) || one.part.kind == Kind::etcd ||
           (scope == Scope::this_host && !local.contains(one.address.host));
  });
  call_roll(context, attendees, {}, hold_patience);
  std::erase_if(attendees, std::not_fn(&Attendee::is_there));
  if (attendees.empty()) return;
  const ReplicatedServers replicated = survey_servers(context);
  for (const Attendee& one : attendees) {
    if (replicated.contains(one.part.name)) continue;
    search.obstacles.push_back(fmt::format("{}: it runs at {}, but not from {} on this machine",
                                           one.part.name, one.address.text(),
                                           one.part.dir().string()));
  }
}

/// A shard that loses its quorum is let go, with whatever checkpoints were under way.
void warn_of_lost_shards(const store::AdminReply& before, const store::AdminReply& after) {
  std::set<std::uint64_t> lost;
  for (const store::ShardStatus& shard : before.shards()) {
    if (shard.owned() && !shard.changing() && shard.use().memory_bytes() > 0)
      lost.insert(shard.config().shard());
  }
  for (const store::ShardStatus& shard : after.shards()) {
    if (shard.owned()) lost.erase(shard.config().shard());
  }
  if (lost.empty()) return;
  spdlog::warn(
      "node-{} lost {} shards as it stopped; their processes will go on from the checkpoints and "
      "logs that they had by then",
      before.node(), lost.size());
}

void quiesce(const Context& context, coordinator::NodeAdmin& nodes, bool holds_elections) {
  const Instant deadline = context.loop->now() + saving_patience;
  store::AdminRequest hold;
  hold.set_hold_elections(holds_elections);

  std::set<NodeId> leavers;
  nodes.ask_all(hold, hold_patience, [&](const auto& held) {
    coordinator::NodeAdmin::Requests requests;
    for (const auto& [node, reply] : held) {
      leavers.insert(node);
      if (reply) requests[node].set_quiesce(true);
      if (reply || reply.error().code != EPROTONOSUPPORT) continue;
      spdlog::warn(
          "node-{} runs another release, so it took no last checkpoints; its processes will catch "
          "up from the log",
          node.value());
    }
    nodes.ask_again(requests, quiesce_patience, [&, held](const auto& quiesced) {
      for (const auto& [node, reply] : quiesced) {
        if (reply) {
          warn_of_lost_shards(*held.at(node), *reply);
          continue;
        }
        spdlog::warn(
            "node-{} took no last checkpoints ({}); its processes will catch up from the log",
            node.value(), reply.error().message);
      }
      context.loop->stop();
    });
  });
  context.loop->run();
  checkpoint_stranded(context, leavers, deadline);
}

Result<> stop_running(const Context& context, const Search& search,
                      const std::function<void(const std::string&)>& on_progress) {
  const std::vector<Running>& running = search.running;
  on_progress("taking checkpoints");
  std::map<NodeId, io::Address> addresses;
  for (const Running& one : running) {
    if (one.part->kind == Kind::node) addresses.emplace(one.part->number, one.part->address);
  }
  const std::size_t stopped = std::ranges::count(search.absent, Kind::node, &Part::kind);
  // The nodes run their processes again as soon as its links close, so it lasts until they are
  // gone.
  coordinator::NodeAdmin nodes(*context.loop, *context.network, addresses);
  quiesce(context, nodes, addresses.size() + stopped == context.site.node_addresses().size());

  // On SIGTERM, etcd spends seconds trying to hand over to members that are stopping too.
  for (const Running& one : running) one.signal(one.part->kind == Kind::etcd ? SIGKILL : SIGTERM);
  const Instant deadline = Instant::clock::now() + exit_patience;
  for (const Running& one : running) {
    on_progress("stopping " + one.part->name);
    if (!one.ends_by(deadline)) one.signal(SIGKILL);
  }
  for (const Running& one : running) {
    if (one.ends_by(deadline + exit_patience)) continue;
    return fail(EBUSY, "{} does not stop; it may be stuck on its disk", one.part->name);
  }
  return {};
}

}  // namespace

Result<std::size_t> stop_parts(const Context& context, const std::vector<Part>& parts, Scope scope,
                               const std::function<void(const std::string&)>& on_progress) {
  Search search = TRY(search_folders(parts, scope));
  for (const Running& one : search.running) one.signal(SIGCONT);
  ask_absent(context, search, scope);
  if (!search.running.empty()) TRY(stop_running(context, search, on_progress));
  if (search.obstacles.empty()) return search.running.size();
  return fail(EBUSY, "stopped {} parts, and cannot stop {} from here:\n  {}", search.running.size(),
              search.obstacles.size(), fmt::join(search.obstacles, "\n  "));
}

}  // namespace perdure::site
