#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/id.h"
#include "base/site_id.h"
#include "coordinator/placement.h"
#include "io/network.h"
#include "web/subnet.h"

namespace perdure::site {

enum class Kind : std::uint8_t {
  node,
  names,
  coordinator,
  etcd,
  gateway,
  storage,
  queue,
  ledger,
  proxy
};

std::string_view name_of(Kind kind);
std::optional<Kind> parse_kind(std::string_view name);
inline bool is_server(Kind kind) { return kind >= Kind::storage; }

/// "postgres" or "redis": the option and the table that give a server of this kind a database.
inline std::string_view database_of(Kind kind) {
  return kind == Kind::ledger ? "postgres" : kind == Kind::queue ? "redis" : "";
}

inline constexpr std::string_view url_file_prefix = "file:";

/// With fewer, the loss of one rack could leave a shard without a quorum.
inline constexpr std::size_t replication_racks_min = 3;

struct Machine {
  std::string name;
  std::string rack;
  std::string host;
  std::uint16_t port = 0;
  Path dir;
  /// Empty, or the lab's SOCK_SEQPACKET socket.
  Path trace_socket;
  /// What its nodes may use together, or 0 for what they find.
  std::uint64_t memory_mib = 0;
  std::uint32_t cores = 0;
};

/// Where a gateway serves HTTP.
struct Entrance {
  io::Address address;
  /// Both may be empty on a loopback address.
  Path certificate;
  Path private_key;

  [[nodiscard]] std::string url() const;
};

/// One OS process of a site.
struct Part {
  /// KIND-NUMBER.
  std::string name;
  Kind kind = Kind::node;
  std::uint64_t number = 0;
  /// Shared, since every part reads a whole site's parts as it starts.
  std::shared_ptr<const Machine> machine;
  /// The port is 0 for a server, which takes a fresh one at each start.
  io::Address address;
  /// For a storage server: empty, or existing files to serve in place of its own files/.
  Path root;
  /// For a ledger or a queue: empty, or the URL of the database that holds its data, or file:PATH
  /// for a file that holds that. It may hold a password.
  std::string database;
  /// For a proxy: the same for the PostgreSQL that it stands before. The only password that it may
  /// hold is that of a certificate's key.
  std::string upstream;
  /// For a gateway. Its own `address` has the port after that one.
  std::shared_ptr<const Entrance> entrance;

  /// Its own folder.
  [[nodiscard]] Path dir() const { return machine->dir / name; }
};

/// What site.toml says, with every path made absolute.
struct Site {
  Path file;
  /// 0 if the file has none.
  SiteId id;
  /// Those that it had before the site was founded again, on empty folders.
  std::vector<SiteId> former_ids;
  Path key_file;
  /// Servers keep an audit table of every effect.
  bool audit = false;
  /// `run` made it, and starts it when it is needed.
  bool personal = false;
  std::size_t shard_count = 0;
  /// Patterns for the servers that are created pinned. Unset if site.toml does not say.
  std::optional<std::vector<std::string>> pinned;
  /// How many of the etcd parts wait to replace a member that is lost.
  std::size_t etcd_reserve = 0;
  coordinator::Patience patience;
  /// Who may read /metrics, besides each part's own machine.
  std::vector<web::Subnet> metrics_from;
  /// Ports that the site from which this one was restored publishes on the same host.
  std::set<std::uint16_t> withheld_ports;
  std::vector<Machine> machines;
  std::vector<Part> parts;

  /// The control store of a site that has no etcd.
  [[nodiscard]] Path control_folder() const { return file.parent_path() / "control"; }
  /// Null if there is none.
  [[nodiscard]] const Part* find(std::string_view name) const;
  Result<std::shared_ptr<const Machine>> machine_named(const std::string& name) const;
  [[nodiscard]] std::vector<Part> parts_of(Kind kind) const;
  [[nodiscard]] std::vector<io::Address> addresses_of(Kind kind) const;
  [[nodiscard]] std::map<NodeId, io::Address> node_addresses() const;
  [[nodiscard]] std::vector<coordinator::NodePlace> node_places() const;
  /// Those with a node.
  [[nodiscard]] std::size_t rack_count() const;
  /// Why that server's data cannot be replicated, or nothing.
  [[nodiscard]] Result<> check_can_replicate(const Part& server) const;
  /// Whether a volume that is created for that server now is replicated. One that exists stays as
  /// it is.
  [[nodiscard]] bool creates_replicated(const Part& server) const;
  /// The file that holds the URL of the part's database, if one does.
  [[nodiscard]] std::optional<Path> url_file_of(const Part& part) const;
  /// The site's own files on this machine, which no process may see. The folders of
  /// `host::make_private` are among them.
  [[nodiscard]] std::vector<Path> private_paths(const Machine& machine) const;
};

}  // namespace perdure::site
