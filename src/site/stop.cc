#include "site/stop.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <algorithm>
#include <csignal>

#include "coordinator/node_admin.h"
#include "site/part_folder.h"

namespace perdure::site {
namespace {

constexpr Duration hold_patience = 2s;
constexpr Duration quiesce_patience = 20s;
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

std::vector<Running> find_running(const std::vector<Part>& parts) {
  std::vector<Running> running;
  for (const Part& part : parts) {
    const auto pid = holder_of(part);
    if (!pid) continue;
    Fd process(::syscall(SYS_pidfd_open, *pid, 0));
    if (process && holder_of(part) == pid) running.push_back({&part, std::move(process)});
  }
  return running;
}

std::map<NodeId, io::Address> nodes_among(const std::vector<Part>& parts) {
  std::map<NodeId, io::Address> addresses;
  for (const Part& part : parts) {
    if (part.kind == Kind::node) addresses.emplace(part.number, part.address);
  }
  return addresses;
}

void quiesce(const Context& context, coordinator::NodeAdmin& nodes, bool holds_elections) {
  store::AdminRequest hold;
  hold.set_hold_elections(holds_elections);

  nodes.ask_all(hold, hold_patience, [&](const auto& held) {
    coordinator::NodeAdmin::Requests requests;
    for (const auto& [node, reply] : held) {
      if (reply) requests[node].set_quiesce(true);
    }
    nodes.ask_again(requests, quiesce_patience, [&](const auto& quiesced) {
      for (const auto& [node, reply] : quiesced) {
        if (reply) continue;
        spdlog::warn(
            "node-{} took no last checkpoints ({}); its processes will catch up from the log",
            node.value(), reply.error().message);
      }
      context.loop->stop();
    });
  });
  context.loop->run();
}

}  // namespace

Result<std::size_t> stop_parts(const Context& context, const std::vector<Part>& parts,
                               const std::function<void(const std::string&)>& on_progress) {
  const std::vector<Running> running = find_running(parts);
  if (running.empty()) return 0;
  for (const Running& one : running) one.signal(SIGCONT);
  on_progress("taking checkpoints");
  const std::map<NodeId, io::Address> addresses = nodes_among(parts);
  // The nodes run their processes again as soon as its links close, so it lasts until they are
  // gone.
  coordinator::NodeAdmin nodes(*context.loop, *context.network, addresses);
  quiesce(context, nodes, addresses.size() == context.site.node_addresses().size());

  // On SIGTERM, etcd spends seconds trying to hand over to members that are stopping too.
  for (const Running& one : running) one.signal(one.part->kind == Kind::etcd ? SIGKILL : SIGTERM);
  const Instant deadline = Instant::clock::now() + exit_patience;
  for (const Running& one : running) {
    on_progress("stopping " + one.part->name);
    if (!one.ends_by(deadline)) one.signal(SIGKILL);
  }
  for (const Running& one : running) {
    if (one.ends_by(deadline + exit_patience)) continue;
    return fail(EBUSY, "{} does not stop; it may be another user's, or be stuck on its disk",
                one.part->name);
  }
  return running.size();
}

}  // namespace perdure::site
