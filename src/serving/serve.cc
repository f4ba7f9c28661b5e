#include "serving/serve.h"

#include <spdlog/spdlog.h>

#include <array>
#include <csignal>

#include "base/back_off.h"
#include "io/priority.h"
#include "kit/external/database.h"
#include "kit/freeze_watch.h"
#include "kit/sqlite/open.h"
#include "kit/sqlite/redo_log.h"
#include "serving/opening_beacon.h"
#include "serving/registration.h"
#include "serving/volume_shards.h"
#include "site/diagnosis/watchdog.h"
#include "site/identity/lone_node.h"
#include "site/identity/manifest.h"
#include "site/identity/mount_watch.h"
#include "site/identity/recorded_id.h"
#include "site/lifecycle/precedence.h"
#include "site/lifecycle/readiness.h"
#include "site/monitoring/exporter.h"

namespace perdure::serving {
namespace {

/// For a batch that does not end, and for one that waits for its database.
constexpr int stop_patience_s = 30;
constexpr int database_stop_patience_s = 3;
/// After an incarnation that lasted this long, an outage is a new one, and is retried quickly.
constexpr Duration calm_time = 5s;
/// For a server whose data is in a database server.
constexpr Duration probe_period = 3s;
/// A start on a full disk frees a slice of its reserve, which another part may take first.
constexpr int full_starts_max = 8;

/// The incarnation that runs now, if any.
struct Current {
  const kit::Server* server = nullptr;
  bool is_registered = false;
  /// Whether any has got as far as serving.
  bool has_begun = false;
  /// Why this one is not registered yet; or why the last one ended, or could not begin.
  std::string complaint;

  void report(metrics::Page& page) const {
    page.gauge("perdure_server_ready", "0 while it waits for its database or for the name service.",
               is_registered ? 1 : 0, is_registered ? "" : complaint);
    if (server != nullptr) server->report(page);
  }
};

/// The files of a server whose data is in its folder. A write to one that has lost its name would
/// succeed, and last only as long as this process.
class DataWatch {
 public:
  explicit DataWatch(const Path& database)
      : database_(database),
        logs_{site::FileWatch(Path(database) += "-wal"),
              site::FileWatch(kit::sqlite::RedoLog::file_of(database))} {}

  /// Ends this process if the database has gone. It only fails if a log has, since an orderly end
  /// still moves what that holds into the database.
  Result<> check() {
    database_.exit_if_gone();
    for (site::FileWatch& log : logs_) {
      if (!log.has_gone()) continue;
      return fail(EIO, "{} has been removed or replaced; start this part again",
                  log.path().string());
    }
    return {};
  }

 private:
  site::FileWatch database_;
  std::array<site::FileWatch, 2> logs_;
};

/// Has the stacks logged when a batch hangs on its worker, which the loop's watchdog cannot see.
class BatchWatch {
 public:
  BatchWatch(io::Loop& loop, const kit::Server& server)
      : server_(server), timer_(loop, [this] { look(); }) {
    look();
  }

 private:
  static constexpr Duration patience = 10s;

  void look() {
    timer_.set_after(patience / 2);
    const Duration busy = server_.busy_time();
    const bool was_hung = std::exchange(is_hung_, busy >= patience);
    if (!is_hung_ || was_hung) return;
    spdlog::warn("a batch of calls has taken {} s so far", busy / 1s);
    site::Watchdog::ask_for_stacks();
  }

  const kit::Server& server_;
  io::Timer timer_;
  bool is_hung_ = false;
};

kit::Register register_from(const site::Context& context, const site::Part& part) {
  return [&](names::Registration registration, names::Registrar::Events events) {
    // Only an admission shows that the folder is this site's.
    events.on_site = [&](SiteId id) {
      if (id != context.site.id && site::can_record_id(context.site)) {
        site::try_to_record_id(context.site, id);
      }
      site::stamp_folder(part, id);
    };
    const kit::Register enrol = register_in_site(context, *context.network);
    return enrol(std::move(registration), std::move(events));
  };
}

Result<> serve_incarnation(const site::Context& context, io::Port& port, const site::Part& part,
                           kit::Program program, Current& current, OpeningBeacon& opening) {
  const std::string& name = part.name;
  Result<> ending;
  kit::FreezeWatch freezes;
  DataWatch data(kit::sqlite::database_file(part.dir()));
  Result<> whole;
  const auto check_data = [&] {
    if (!part.database.empty()) return;
    if (Result<> checked = data.check(); !checked) whole = std::move(checked);
  };
  const auto witness_starts = [&] {
    const Result<> noted = site::witness_starts(context.site, part);
    if (!noted) spdlog::warn("{}", noted.error().message);
  };
  kit::ServerOptions options{.name = name,
                             .audit = context.site.audit,
                             .expedite = site::outrank_programs,
                             .time_frozen = [&] { return freezes.total(); },
                             .register_server = register_from(context, part),
                             .on_ready =
                                 [&] {
                                   current.is_registered = true;
                                   spdlog::info("registered at {}", port.address().text());
                                   witness_starts();
                                 },
                             .on_waiting =
                                 [&](const std::string& reason) {
                                   if (std::exchange(current.complaint, reason) == reason) return;
                                   spdlog::warn("{} waits: {}", name, reason);
                                 },
                             .on_saved =
                                 [&] {
                                   check_data();
                                   if (!whole) context.loop->stop();
                                 },
                             .on_fatal =
                                 [&](const Error& error) {
                                   ending = std::unexpected(error);
                                   context.loop->stop();
                                 }};
  use_volume_shards(context, part, options);
  if (program.backend->reads_need_commit()) options.probe_period = probe_period;
  const auto server = TRY(kit::serve(*context.loop, port, std::move(program), std::move(options)));
  opening.end();
  // A storage server has its holders' file locks again.
  site::report_ready();
  const BatchWatch batches(*context.loop, *server);
  current = {
      .server = server.get(), .has_begun = true, .complaint = "it waits for the name service"};
  context.loop->run();
  const bool was_admitted = std::exchange(current, {.has_begun = true}).is_registered;
  check_data();
  if (was_admitted) witness_starts();
  TRY(std::move(ending));
  TRY(server->finish());
  return whole;
}

}  // namespace

Result<site::Part> unlisted_part(const site::Site& site, const std::string& name,
                                 const std::string& machine) {
  TRY(kit::external::check_name(name));
  if (site.find(name) != nullptr) return fail(EEXIST, "{} is another of the site's parts", name);
  const site::Machine& first = site.machines.front();
  const auto is_elsewhere = [&](const site::Machine& other) { return other.host != first.host; };
  if (machine.empty() && std::ranges::any_of(site.machines, is_elsewhere)) {
    return fail(EINVAL, "the site has several hosts; name this one, as in --machine {}",
                first.name);
  }
  const auto chosen = TRY(site.machine_named(machine.empty() ? first.name : machine));
  return site::Part{.name = name, .machine = chosen, .address = {chosen->host, 0}};
}

Result<> serve(const site::Context& context, io::Port& port, const site::Part& part,
               const Open& open) {
  const std::string& name = part.name;
  // Its node would outweigh it nine to one, and a server that is starved looks dead to its callers.
  std::ignore = site::take_precedence();
  OpeningBeacon opening(context.site.key_file, context.site.addresses_of(site::Kind::node), name);
  // What it may wait for then is its database, which is no delay of the runtime's.
  if (!part.database.empty()) opening.end();
  Current current;
  const site::Exporter exporter(context, port, part,
                                {.report = std::bind_front(&Current::report, &current)});
  net::Loop& loop = *context.loop;
  bool is_told_to_stop = false;
  const auto stop = [&] {
    is_told_to_stop = true;
    loop.stop();
  };
  const Hold on_terminate = loop.on_signal(SIGTERM, stop);
  const Hold on_interrupt = loop.on_signal(SIGINT, stop);
  // A server whose data is in a database has nothing of its own to put in order.
  part.database.empty() ? site::Watchdog::limit_stop(stop_patience_s, EXIT_FAILURE)
                        : site::Watchdog::limit_stop(database_stop_patience_s, EXIT_SUCCESS);
  io::take_short_slices();
  // hiredis writes to its socket with no flag against it.
  std::ignore = std::signal(SIGPIPE, SIG_IGN);

  Instant troubled_since = loop.now();
  std::string last_complaint;
  bool was_let_in = false;
  int full_starts = 0;
  while (!is_told_to_stop) {
    Result<kit::Program> program = open();
    was_let_in |= program.has_value();
    const Instant began = loop.now();
    Result<> ending =
        program ? serve_incarnation(context, port, part, std::move(*program), current, opening)
                : std::unexpected(std::move(program).error());
    const int code = ending ? 0 : ending.error().code;
    if (code == ENOSPC && !current.has_begun && ++full_starts < full_starts_max) {
      context.run_for(50ms);
      continue;
    }
    opening.end();
    if (code != kit::external::outage && (code != kit::external::refusal || !was_let_in))
      return ending;

    if (loop.now() - began >= calm_time) {
      troubled_since = loop.now();
      last_complaint.clear();
    }
    current.complaint = "it waits for its database: " + ending.error().message;
    if (std::exchange(last_complaint, ending.error().message) != ending.error().message) {
      spdlog::warn("calls to {} wait for its database: {}", name, last_complaint);
    }
    context.run_for(back_off(loop.now() - troubled_since, 20ms, 1s));
  }
  return {};
}

}  // namespace perdure::serving
