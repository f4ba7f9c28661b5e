#include "serving/server_host.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/invariant.h"
#include "io/multiplexer.h"
#include "io/priority.h"
#include "io/strand.h"
#include "kit/freeze_watch.h"
#include "kit/sqlite/open.h"
#include "net/local_link.h"
#include "serving/registration.h"
#include "serving/server_host.pb.h"
#include "site/identity/mount_watch.h"
#include "site/lifecycle/holding_back.h"
#include "site/lifecycle/precedence.h"
#include "site/monitoring/exporter.h"

namespace perdure::serving {
namespace {

/// What a host's servers have in common.
struct Shared {
  const site::Context& context;
  io::Address owner;
  OpenCopy open;
  /// For nodes' trunks. It outlasts the servers' own.
  std::unique_ptr<io::Port> port;
  io::Scheduler scheduler;
  io::Multiplexer multiplexer{*context.loop, *context.network};
  kit::FreezeWatch freezes;
};

/// One incarnation of a replicated volume's server.
class HostedServer {
 public:
  /// It comes once the folder is closed, and may destroy the HostedServer.
  using OnEnded = std::function<void(const Error&)>;

  HostedServer(Shared& shared, const ToHost& order, site::Kind kind, std::unique_ptr<io::Port> port,
               OnEnded on_ended)
      : shared_(shared),
        // It has no folder of its own, and its node reports on the disk.
        part_{.name = order.name(),
              .kind = kind,
              .machine = std::make_shared<site::Machine>(
                  site::Machine{.host = shared.owner.host, .dir = order.folder()})},
        port_(std::move(port)),
        service_(shared.context.serve_as(part_.name, *port_)),
        database_(kit::sqlite::database_file(order.folder())),
        on_ended_(std::move(on_ended)),
        opener_(shared.context.loop->make_worker(part_.name, 1)) {
    kit::serve_when_open(
        *shared.context.loop, *port_, *opener_,
        [&open = shared.open, kind, folder = Path(order.folder())] {
          site::outrank_programs();
          return open(kind, folder);
        },
        options(order.ticket()), std::bind_front(&HostedServer::on_opened, this));
  }

  void stop(const Error& why) {
    if (server_) return server_->abandon(why);
    early_stop_ = why;
  }

  /// What it flushed into a file with no name would count towards a trim of the log.
  void stop_if_folder_has_gone() {
    if (!database_.has_gone()) return;
    stop({ENOENT, fmt::format("{} has been removed or replaced", database_.path().string())});
  }

 private:
  kit::ServerOptions options(std::uint64_t ticket) {
    const site::Context& context = shared_.context;
    return {.name = part_.name,
            .audit = context.site.audit,
            .scheduler = &shared_.scheduler,
            .expedite = site::outrank_programs,
            .time_frozen = [this] { return shared_.freezes.total(); },
            .register_server = register_in_site(context, shared_.multiplexer),
            .open_record_log = volumes::link_to_owner(*context.loop, shared_.multiplexer,
                                                      {shared_.owner, ticket}, port_->address()),
            .trunk_port = shared_.port->address().port,
            .on_ready =
                [this] {
                  complaint_.clear();
                  spdlog::info("{} is registered at {}", part_.name, port_->address().text());
                },
            .on_waiting =
                [this](const std::string& reason) {
                  if (std::exchange(complaint_, reason) == reason) return;
                  spdlog::warn("{} waits: {}", part_.name, reason);
                },
            .on_fatal = on_ended_};
  }

  void on_opened(Result<std::unique_ptr<kit::Server>> server) {
    opener_.reset();
    if (!server) return std::exchange(on_ended_, nullptr)(server.error());
    server_ = std::move(*server);
    if (early_stop_) return stop(*early_stop_);
    exporter_.emplace(
        shared_.context, *port_, part_,
        site::Exporter::Sources{.report = std::bind_front(&HostedServer::report, this),
                                .is_hosted = true});
  }

  void report(metrics::Page& page) const {
    page.gauge("perdure_server_ready", "0 while it waits for its database or for the name service.",
               complaint_.empty() ? 1 : 0, complaint_);
    server_->report(page);
  }

  Shared& shared_;
  site::Part part_;
  std::unique_ptr<io::Port> port_;
  std::unique_ptr<site::PartService> service_;
  site::FileWatch database_;
  OnEnded on_ended_;
  std::string complaint_ = "it waits for its shard, or for the name service";
  /// It has one of these two.
  std::unique_ptr<io::Worker> opener_;
  std::unique_ptr<kit::Server> server_;
  std::optional<Error> early_stop_;
  std::optional<site::Exporter> exporter_;
};

class ServerHost {
 public:
  ServerHost(Shared& shared, std::uint64_t ticket)
      : shared_(shared), node_(shared.multiplexer.dial(shared.owner, host_service)) {
    node_->start({.on_message = std::bind_front(&ServerHost::on_order, this),
                  .on_close = [](const Error& error) {
                    spdlog::info("exiting, since the link to the node has ended: {}",
                                 error.message);
                    ::_exit(0);
                  }});
    tell(ticket, "");
    next_look_.set_after({});
  }

 private:
  void on_order(std::string_view bytes) {
    ToHost order;
    INVARIANT(order.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    if (!order.name().empty()) return start(order);
    node_->send({});
    const auto found = servers_.find(order.ticket());
    if (found != servers_.end()) found->second.stop({ECANCELED, "its node has stopped it"});
  }

  void start(const ToHost& order) {
    const auto on_ended = [this, ticket = order.ticket(), name = order.name()](const Error& why) {
      spdlog::info("{} has ended: {}", name, why.message);
      tell(ticket, fmt::format("ended ({})", why.message));
      servers_.erase(ticket);
    };
    // While it had no server, nobody told it of a rotation.
    shared_.context.keys.reread();
    const std::optional<site::Kind> kind = site::parse_kind(order.kind());
    if (!kind || !is_server(*kind)) {
      return on_ended({EINVAL, fmt::format("{} is no kind of server", order.kind())});
    }
    if (const site::Part* part = shared_.context.site.find(order.name()); part && is_barred(*part))
      return on_ended({ECANCELED, "`perdure up --except` holds it back"});
    auto port = shared_.context.network->listen({shared_.owner.host, 0});
    if (!port) return on_ended(port.error());
    servers_.try_emplace(order.ticket(), shared_, order, *kind, std::move(*port), on_ended);
  }

  void tell(std::uint64_t ticket, std::string ending) {
    FromHost message;
    message.set_ticket(ticket);
    message.set_ending(std::move(ending));
    node_->send(message.SerializeAsString());
  }

  void look_at_folders() {
    next_look_.set_after(1s, 500ms);
    for (auto& [ticket, server] : servers_) server.stop_if_folder_has_gone();
  }

  Shared& shared_;
  std::unique_ptr<io::Link> node_;
  /// By ticket.
  std::map<std::uint64_t, HostedServer> servers_;
  io::Timer next_look_{*shared_.context.loop, [this] { look_at_folders(); }};
};

/// A batch that the loop moves on without gets the priority with which the lock was made.
Result<std::shared_ptr<io::LoopLock>> make_loop_lock(net::Loop& loop) {
  const Hold outranking = site::outrank_programs_meanwhile();
  return io::LoopLock::create(loop,
                              {.run = [&loop] { loop.run(); }, .stop = [&loop] { loop.stop(); }});
}

}  // namespace

Result<> host_servers(const site::Context& context, const volumes::Appointment& appointment,
                      Fd socket, OpenCopy open) {
  net::Loop& loop = *context.loop;
  auto lock = TRY(make_loop_lock(loop));
  // Its node has said why, if that fails.
  std::ignore = site::take_precedence();
  io::take_short_slices();
  auto port = TRY(context.network->listen({appointment.owner.host, 0}));
  Shared shared{.context = context,
                .owner = appointment.owner,
                .open = std::move(open),
                .port = std::move(port),
                .scheduler = io::Scheduler(loop, std::move(lock))};
  shared.multiplexer.add_trunk(shared.owner, TRY(net::make_local_link(loop, std::move(socket))));
  ServerHost host(shared, appointment.ticket);
  site::allow_real_time(loop, context.site, appointment.owner.host);
  loop.run();
  return {};
}

}  // namespace perdure::serving
