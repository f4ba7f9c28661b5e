#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/file.h"
#include "io/loop.h"
#include "io/network.h"
#include "kit/backend.h"
#include "kit/service.h"
#include "names/registrar.h"
#include "volumes/position_log.h"
#include "volumes/record_log.h"

namespace perdure::io {
class Scheduler;
}
namespace perdure::metrics {
class Page;
}

namespace perdure::kit {

/// A kind of server, with its data open. sqlite/open.h makes one.
struct Program {
  /// "ledger", say. A folder made by another kind is refused.
  std::string kind;
  std::unique_ptr<Backend> backend;
  /// Declared after the back end, since it uses its connection.
  std::unique_ptr<Service> service;
  /// The numeric address of the database that has its data, if that asks for no password.
  std::optional<io::Address> open_database = {};
  /// An eventfd of the service, or -1. Each write has a batch run, whose `confirm` can wake
  /// waiters.
  int bell = -1;
  /// Its data is in a PostgreSQL that has `data_checksums` off.
  bool lacks_checksums = false;
};

using Register =
    std::function<std::unique_ptr<names::Registrar>(names::Registration, names::Registrar::Events)>;

/// Registers with these replicas of the name service.
Register register_with(io::Loop& loop, io::Network& network, std::vector<io::Address> names,
                       std::vector<io::Address> nodes = {});

struct ServerOptions {
  std::string name;
  /// Keep a row for every effect: audit.h.
  bool audit = false;
  /// A small batch may run on the loop. Turn it off if operations often block for long.
  bool batches_on_loop = true;
  /// For a loop that servers share: another thread then carries it on if such a batch is slow, and
  /// a server that stops closes its data before `on_fatal`, without holding the loop up.
  io::Scheduler* scheduler = nullptr;
  /// If set, an idle server runs an empty batch this often, and so finds a database that has gone.
  std::optional<Duration> probe_period;
  /// Optional: each thread that calls may wait for runs this first, to raise its priority.
  std::function<void()> expedite;
  /// How long the process has been frozen so far: FreezeWatch. No lease's term counts that.
  std::function<Duration()> time_frozen = [] { return Duration{}; };
  Register register_server;
  /// Where its positions are logged. Without it, as in a test, only the name service checks them.
  volumes::OpenPositionLog open_position_log;
  /// In its place, if the folder is a copy of a replicated volume: where its batches are logged.
  volumes::OpenRecordLog open_record_log;
  /// As in names::Entry.
  std::uint16_t trunk_port = 0;
  /// Optional: a new folder draws volume IDs until this takes one.
  std::function<bool(VolumeId)> suits_volume;
  /// Optional: the name service has accepted this incarnation.
  std::function<void()> on_ready;
  /// Optional: why it has not yet.
  std::function<void(const std::string& reason)> on_waiting;
  /// Optional: a batch has been saved, and its replies are about to leave; or upkeep is about to
  /// begin.
  std::function<void()> on_saved;
  /// The server has stopped serving for good, and this says why. It may destroy the Server.
  std::function<void(const Error&)> on_fatal;
};

/// Serves until it is destroyed.
class Server {
 public:
  virtual ~Server() = default;

  virtual void report(metrics::Page& page) const = 0;
  /// How long its present batch or upkeep has taken so far.
  [[nodiscard]] virtual Duration busy_time() const = 0;
  /// Stops serving, and lets the service leave its data in order. Without this, it ends as in a
  /// crash.
  virtual Result<> finish() = 0;
  /// Stops serving, as in a crash. `on_fatal` follows, with `why` unless it had stopped already.
  virtual void abandon(const Error& why) = 0;
};

/// Syncs a new incarnation, on the calling thread, and then serves on `port`, with one more thread.
Result<std::unique_ptr<Server>> serve(io::Loop& loop, io::Port& port, Program program,
                                      ServerOptions options);
/// The same, but `opener` runs `open` and all else that blocks.
void serve_when_open(io::Loop& loop, io::Port& port, io::Worker& opener,
                     std::function<Result<Program>()> open, ServerOptions options,
                     std::function<void(Result<std::unique_ptr<Server>>)> done);

}  // namespace perdure::kit
