#include "tests/joined_sim/server_host.h"

#include <spdlog/spdlog.h>

#include "io/multiplexer.h"
#include "io/strand.h"
#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "tests/call_sim/services.h"
#include "tests/call_sim/watched_port.h"
#include "volumes/replicated/owner_link.h"

namespace perdure::joined_sim {

class ServerHost::Child {
 public:
  explicit Child(ServerHost& host)
      : loop(host.world_.clock, host.world_.chance, host.job_latency_),
        host_(host),
        plain_(host.world_.fabric, loop, host.node_.host),
        network_(io::accept_trunks(loop, plain_)),
        trunk_port_(listen()) {}

  void start(const Order& order) {
    Hosted& hosted = servers_[order.ticket];
    hosted.port = std::make_unique<call_sim::WatchedPort>(loop, listen());
    hosted.opener = loop.make_worker("open", 1);
    const auto open =
        order.settings.kind() == "ledger" ? servers::open_ledger : servers::open_queue;
    const auto on_fatal = std::bind_front(&Child::end, this, order.ticket);
    kit::serve_when_open(
        loop, *hosted.port, *hosted.opener, [open, folder = order.folder] { return open(folder); },
        {.name = order.settings.name(),
         .audit = true,
         .scheduler = &scheduler_,
         .register_server = std::bind_front(&Child::enrol, this, hosted.port.get()),
         .open_record_log = volumes::link_to_owner(loop, multiplexer_, {host_.node_, order.ticket},
                                                   hosted.port->address()),
         .trunk_port = trunk_port_->address().port,
         .on_fatal = on_fatal},
        [this, &hosted, on_fatal, ticket = order.ticket](auto server) {
          if (!server) return on_fatal(server.error());
          hosted.server = std::move(*server);
          if (hosted.is_unwanted) stop(ticket);
        });
  }

  void stop(std::uint64_t ticket) {
    const auto found = servers_.find(ticket);
    if (found == servers_.end()) return;
    Hosted& hosted = found->second;
    hosted.is_unwanted = true;
    if (hosted.server) hosted.server->abandon({ECANCELED, "its node has stopped it"});
  }

  sim::Loop loop;

 private:
  struct Hosted {
    std::unique_ptr<call_sim::WatchedPort> port;
    std::unique_ptr<io::Worker> opener;
    std::unique_ptr<kit::Server> server;
    bool is_unwanted = false;
  };

  std::unique_ptr<io::Port> listen() { return network_->listen({host_.node_.host, 0}).value(); }

  std::unique_ptr<names::Registrar> enrol(call_sim::WatchedPort* port,
                                          names::Registration registration,
                                          names::Registrar::Events events) {
    port->watch(host_.record_, registration.nonce, events);
    host_.record_.traffic[registration.nonce].holds_replies = true;
    return kit::register_with(loop, multiplexer_, call_sim::replica_addresses(), host_.all_nodes_)(
        std::move(registration), std::move(events));
  }

  void end(std::uint64_t ticket, const Error& why) {
    spdlog::info("a server on {} has ended: {}", host_.node_.host, why.message);
    // No fault of this simulation changes what was synced.
    if (why.message.contains("damaged")) host_.record_.violation("P5: {}", why.message);
    loop.post([this, ticket, why] {
      servers_.erase(ticket);
      host_.tell_ended(ticket, fmt::format("ended ({})", why.message));
    });
  }

  ServerHost& host_;
  sim::Network plain_;
  std::unique_ptr<io::Network> network_;
  std::unique_ptr<io::Port> trunk_port_;
  io::Scheduler scheduler_{loop};
  io::Multiplexer multiplexer_{loop, *network_};
  /// By ticket.
  std::map<std::uint64_t, Hosted> servers_;
};

ServerHost::ServerHost(sim::World& world, io::Loop& node_loop, io::Address node,
                       std::vector<io::Address> all_nodes, const sim::Latency& job_latency,
                       call_sim::Record& record)
    : world_(world),
      node_loop_(node_loop),
      node_(std::move(node)),
      all_nodes_(std::move(all_nodes)),
      job_latency_(job_latency),
      record_(record),
      child_(std::make_unique<Child>(*this)) {}

ServerHost::~ServerHost() = default;

sim::Loop& ServerHost::loop() { return child_->loop; }

Hold ServerHost::launch(const Order& order, Events events) {
  launched_.emplace(order.ticket, Launched{order.settings.name(), std::move(events)});
  loop().post([this, order] { child_->start(order); });
  return Hold(lifetime_.guard(
      [this, ticket = order.ticket] { loop().post([this, ticket] { child_->stop(ticket); }); }));
}

void ServerHost::crash() {
  child_.reset();
  child_ = std::make_unique<Child>(*this);
  for (const auto& [ticket, server] : launched_) tell_ended(ticket, "crashed");
}

bool ServerHost::runs(const std::string& server) const {
  return std::ranges::any_of(launched_, [&](const auto& one) { return one.second.name == server; });
}

void ServerHost::tell_ended(std::uint64_t ticket, const std::string& how) {
  node_loop_.post(lifetime_.guard([this, ticket, how] {
    if (auto ended = launched_.extract(ticket)) ended.mapped().events.on_ended(how);
  }));
}

}  // namespace perdure::joined_sim
