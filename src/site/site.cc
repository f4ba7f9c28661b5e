#include "site/site.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <set>

#include "host/private_links.h"
#include "site/identity/lone_node.h"

namespace perdure::site {
namespace {

constexpr std::array<std::string_view, 9> kind_names{
    "node", "names", "coordinator", "etcd", "gateway", "storage", "queue", "ledger", "proxy"};

}  // namespace

std::string_view name_of(Kind kind) { return kind_names.at(static_cast<std::size_t>(kind)); }

std::optional<Kind> parse_kind(std::string_view name) {
  const auto* found = std::ranges::find(kind_names, name);
  if (found == kind_names.end()) return std::nullopt;
  return static_cast<Kind>(found - kind_names.begin());
}

std::string Entrance::url() const {
  const std::string& host = address.host;
  return fmt::format("{}://{}:{}", certificate.empty() ? "http" : "https",
                     host.contains(':') ? "[" + host + "]" : host, address.port);
}

const Part* Site::find(std::string_view name) const {
  const auto found = std::ranges::find(parts, name, &Part::name);
  return found == parts.end() ? nullptr : &*found;
}

Result<std::shared_ptr<const Machine>> Site::machine_named(const std::string& name) const {
  const auto found = std::ranges::find(machines, name, &Machine::name);
  if (found != machines.end()) return std::make_shared<const Machine>(*found);
  return fail(ENOENT, "{} has no machine named '{}'; its first is '{}'", file.string(), name,
              machines.front().name);
}

std::vector<Part> Site::parts_of(Kind kind) const {
  std::vector<Part> found;
  std::ranges::copy_if(parts, std::back_inserter(found),
                       [kind](const Part& part) { return part.kind == kind; });
  return found;
}

std::vector<io::Address> Site::addresses_of(Kind kind) const {
  std::vector<io::Address> addresses;
  for (const Part& part : parts_of(kind)) addresses.push_back(part.address);
  return addresses;
}

std::map<NodeId, io::Address> Site::node_addresses() const {
  std::map<NodeId, io::Address> addresses;
  for (const Part& part : parts_of(Kind::node)) addresses.emplace(part.number, part.address);
  return addresses;
}

std::vector<coordinator::NodePlace> Site::node_places() const {
  std::vector<coordinator::NodePlace> places;
  for (const Part& node : parts_of(Kind::node)) {
    places.push_back(
        {NodeId{node.number}, node.machine->name, node.machine->rack, node.address.host});
  }
  return places;
}

std::size_t Site::rack_count() const {
  std::set<std::string_view> racks;
  for (const Part& part : parts) {
    if (part.kind == Kind::node) racks.insert(part.machine->rack);
  }
  return racks.size();
}

Result<> Site::check_can_replicate(const Part& server) const {
  if (!is_server(server.kind) || server.kind == Kind::proxy) {
    return fail(EINVAL, "{} is not a storage, queue or ledger server", server.name);
  }
  if (!server.root.empty()) {
    return fail(EINVAL, "{} serves the host's folder {}, which cannot be replicated", server.name,
                server.root.string());
  }
  if (!server.database.empty()) {
    return fail(EINVAL, "{} keeps its data in an external database; replicate that instead",
                server.name);
  }
  if (rack_count() >= replication_racks_min) return {};
  return fail(EINVAL, "a replicated server needs nodes in {} racks, and {} has them in {}",
              replication_racks_min, file.string(), rack_count());
}

bool Site::creates_replicated(const Part& server) const {
  const auto names_it = [&](const std::string& pattern) {
    return ::fnmatch(pattern.c_str(), server.name.c_str(), 0) == 0;
  };
  return !(pinned && std::ranges::any_of(*pinned, names_it)) && check_can_replicate(server);
}

std::optional<Path> Site::url_file_of(const Part& part) const {
  if (!part.database.starts_with(url_file_prefix)) return std::nullopt;
  return file.parent_path() / part.database.substr(url_file_prefix.size());
}

std::vector<Path> Site::private_paths(const Machine& machine) const {
  std::vector<Path> paths{file, key_file, control_folder()};
  std::set<Path> others;
  for (const Part& part : parts) {
    if (part.machine->host == machine.host) paths.push_back(part.dir());
    if (part.kind == Kind::node && part.machine->name == machine.name) {
      others.insert(spare_witness_of(part));
    }
    if (const auto url_file = url_file_of(part)) others.insert(*url_file);
    if (part.entrance && !part.entrance->private_key.empty())
      others.insert(part.entrance->private_key);
  }
  for (const Machine& other : machines) {
    if (other.host == machine.host) others.insert(host::private_links_in(other.dir));
  }
  paths.insert(paths.end(), others.begin(), others.end());
  return host::with_real_paths(std::move(paths));
}

}  // namespace perdure::site
