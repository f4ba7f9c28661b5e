#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/site_id.h"
#include "io/loop.h"
#include "io/network.h"
#include "names/names.pb.h"

namespace perdure::names {

/// One incarnation of a server.
struct Registration {
  std::string name;
  std::string kind;
  VolumeId volume;
  /// From 1, and synced before it is registered.
  std::uint64_t incarnation = 0;
  std::uint64_t nonce = 0;
  io::Address address;
  /// The volume has been written to. No site takes it but the one that has a name bound to it.
  bool has_served = false;
  /// Its volume's shard has yet to log this start, so no replica accepts it before `on_logged`.
  bool awaits_shard = false;
  /// These three are as in Entry.
  bool is_replicated = false;
  std::uint16_t trunk_port = 0;
  std::optional<OpenDatabase> open_database;
  /// Who is told that it is starting: beacon.h.
  std::vector<io::Address> nodes;
};

/// Keeps a server in the table for as long as it exists, across any loss of replicas.
class Registrar {
 public:
  struct Events {
    /// The latest synced commit number. Asked at each registration, and every few seconds.
    std::function<std::uint64_t()> commit;
    /// Is this position on the server's lineage? If not, `on_refused` follows.
    std::function<bool(const Position&)> on_lineage;
    /// Optional. Called once, when a replica waits only for the shard.
    std::function<void()> on_cleared;
    /// Optional. Called once, when the first replica has accepted.
    std::function<void()> on_accepted;
    /// Optional: why no replica has accepted yet, whenever that changes.
    std::function<void(const std::string& reason)> on_waiting;
    /// The folder is empty, foreign, or restored from a backup, or another incarnation has taken
    /// over. The server must stop, and say why. Called once; it may destroy the Registrar.
    std::function<void(const Error&)> on_refused;
    /// Optional: just before `on_accepted`, if that replica knows its site's ID.
    std::function<void(SiteId)> on_site;
    /// Optional: asked while no replica answers. Unless it gives none, those are tried instead.
    std::function<std::vector<io::Address>()> new_replicas;
    /// Optional: just before `on_accepted`, if that replica has a testament of the volume.
    std::function<void(const Testament&)> on_testament;
  };

  virtual ~Registrar() = default;

  /// Call it once, and only for a registration that `awaits_shard`.
  virtual void on_logged() {}
  /// For the volume's next incarnation. It replaces the last, and is lost if no replica answers.
  virtual void leave(Testament /*testament*/) {}  // NOLINT(performance-unnecessary-value-param)
};

std::unique_ptr<Registrar> register_server(io::Loop& loop, io::Network& network,
                                           std::vector<io::Address> replicas,
                                           Registration registration, Registrar::Events events);

}  // namespace perdure::names
