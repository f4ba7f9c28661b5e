#include "serving/serve_copy.h"

#include <spdlog/spdlog.h>

#include "io/priority.h"
#include "io/timer.h"
#include "kit/freeze_watch.h"
#include "kit/sqlite/open.h"
#include "site/monitoring/exporter.h"
#include "site/mount_watch.h"
#include "site/precedence.h"

namespace perdure::serving {
namespace {

kit::Register register_as_replicated(const site::Context& context) {
  return [enrol = kit::register_with(*context.loop, *context.network,
                                     context.site.addresses_of(site::Kind::names),
                                     context.site.addresses_of(site::Kind::node))](
             names::Registration registration, names::Registrar::Events events) {
    registration.is_replicated = true;
    return enrol(std::move(registration), std::move(events));
  };
}

}  // namespace

Result<> serve_copy(const site::Context& context, const std::string& name, site::Kind kind,
                    const Path& folder, const volumes::Appointment& appointment, const Open& open) {
  net::Loop& loop = *context.loop;
  const auto port = TRY(context.network->listen({appointment.owner.host, 0}));
  const auto service = context.serve_as(name, *port);
  site::outrank_programs();
  io::take_short_slices();

  Result<> ending;
  std::string complaint = "it waits for its shard, or for the name service";
  kit::FreezeWatch freezes;
  kit::ServerOptions options{.name = name,
                             .audit = context.site.audit,
                             .time_frozen = [&] { return freezes.total(); },
                             .register_server = register_as_replicated(context),
                             .open_record_log = volumes::link_to_owner(
                                 loop, *context.network, appointment, port->address()),
                             .on_ready =
                                 [&] {
                                   complaint.clear();
                                   spdlog::info("registered at {}", port->address().text());
                                 },
                             .on_waiting =
                                 [&](const std::string& reason) {
                                   if (std::exchange(complaint, reason) != reason) {
                                     spdlog::warn("{} waits: {}", name, reason);
                                   }
                                 },
                             .on_fatal =
                                 [&](const Error& error) {
                                   ending = std::unexpected(error);
                                   loop.stop();
                                 }};
  const auto server = TRY(kit::serve(loop, *port, TRY(open()), std::move(options)));

  const auto report = [&](metrics::Page& page) {
    page.gauge("perdure_server_ready", "0 while it waits for its database or for the name service.",
               complaint.empty() ? 1 : 0, complaint);
    server->report(page);
  };
  // It has no folder of its own, and its node reports on the disk.
  const site::Machine machine{.host = appointment.owner.host, .dir = folder};
  const site::Part part{
      .name = name, .kind = kind, .machine = std::make_shared<site::Machine>(machine)};
  const site::Exporter exporter(context, *port, part, {.report = report});
  // What it flushed into a file with no name would count towards a trim of the log.
  site::FileWatch database(kit::sqlite::database_file(folder));
  io::Timer next_look(loop, [&] {
    database.exit_if_gone();
    next_look.set_after(1s, 500ms);
  });
  next_look.set_after({});
  loop.run();
  return ending;
}

}  // namespace perdure::serving
