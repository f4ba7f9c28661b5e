#include "site/monitoring/drift.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <set>

#include "base/hash.h"
#include "site/config/site_file.h"

namespace perdure::site {
namespace {

/// A file that was last changed before this is the one that this process read. Files' times lag the
/// clock by up to a tick.
const Duration process_began = std::chrono::system_clock::now().time_since_epoch() - 20ms;

/// Nothing can be found under it.
constexpr const char* no_folder = "/dev/null";

double as_gauge(std::uint64_t hash) { return static_cast<double>(hash >> 16); }

}  // namespace

Digests digests_of(const Site& site) {
  std::uint64_t machines = 0;
  for (const Machine& one : site.machines) {
    machines += hash64(fmt::format("{} {} {} {}", one.name, one.rack, one.host, one.port));
  }
  std::uint64_t parts = 0;
  for (const Part& one : site.parts) {
    parts += hash64(one.name, hash64(one.machine->name, one.address.port));
  }
  const std::string settings =
      fmt::format("{} {} {} {}", site.shard_count, site.audit, site.etcd_reserve,
                  fmt::join(site.pinned.value_or(std::vector<std::string>{}), " "));
  return {{"machines", as_gauge(machines)},
          {"parts", as_gauge(parts)},
          {"settings", as_gauge(hash64(settings))}};
}

std::string find_unapplied(const Site& at_start, const std::string& name, const Site& edited) {
  // A server of the user's own kind is never listed.
  if (at_start.find(name) == nullptr) return {};
  const Part& part = *at_start.find(name);
  const Part* now = edited.find(name);
  if (now == nullptr) return "its machine's site.toml no longer lists it";
  std::vector<std::string_view> changed;
  const auto compare = [&](std::string_view what, const auto& was, const auto& is) {
    if (was != is) changed.push_back(what);
  };
  compare("host", part.machine->host, now->machine->host);
  compare("port", part.address.port, now->address.port);
  compare("dir", part.machine->dir, now->machine->dir);
  compare("root", part.root, now->root);
  compare("database", part.database, now->database);
  compare("URL", part.upstream, now->upstream);
  if (part.kind == Kind::node) {
    compare("memory_mib", part.machine->memory_mib, now->machine->memory_mib);
    compare("cores", part.machine->cores, now->machine->cores);
    compare("withheld_ports", at_start.withheld_ports, edited.withheld_ports);
  }
  if (part.kind == Kind::node || is_server(part.kind))
    compare("audit", at_start.audit, edited.audit);
  if (part.entrance && now->entrance) {
    compare("address for HTTP", part.entrance->url(), now->entrance->url());
    compare("certificate", part.entrance->certificate, now->entrance->certificate);
  }
  if (changed.empty()) return {};
  return fmt::format("it was started with another {}", fmt::join(changed, " and "));
}

void DriftWatch::look() {
  struct stat status{};
  const bool exists = ::stat(at_start_.file.c_str(), &status) == 0;
  const Duration changed_at =
      exists ? std::chrono::seconds(status.st_ctim.tv_sec) + Duration(status.st_ctim.tv_nsec)
             : Duration::max();
  if (std::exchange(changed_at_, changed_at) == changed_at) return;
  if (changed_at < process_began) {
    digests_ = digests_of(at_start_);
    return;
  }
  const Result<Site> edited = read_site(at_start_.file);
  digests_ = edited ? digests_of(*edited) : Digests{};
  // The reader's message may quote a password, and viewers get this.
  unapplied_ = edited ? find_unapplied(at_start_, part_, *edited)
                      : "its machine's site.toml cannot be read, so it would not start again";
}

void DriftWatch::report(metrics::Page& page) {
  look();
  page.gauges("perdure_site_file_digest", "A hash of what its machine's site.toml says.", "of",
              digests_);
  page.gauge("perdure_site_file_unapplied", "1 if it does not run as that file now says.",
             unapplied_.empty() ? 0 : 1, unapplied_);
}

void list_other_nodes(const Site& site, metrics::Page& page) {
  const auto& asked = page.query().known_nodes();
  if (asked.empty()) return;
  const std::set<std::string_view> known(asked.begin(), asked.end());
  for (const Part& part : site.parts) {
    if (part.kind != Kind::node || known.contains(part.name)) continue;
    metrics::NodeEntry& node = *page.add_details().add_nodes();
    node.set_number(part.number);
    node.set_machine(part.machine->name);
    node.set_rack(part.machine->rack);
    node.set_address(part.address.text());
  }
}

Part stand_in_for(const metrics::NodeEntry& node) {
  const io::Address address = io::Address::parse(node.address()).value_or(io::Address{});
  const Machine machine{
      .name = node.machine(), .rack = node.rack(), .host = address.host, .dir = no_folder};
  return {.name = fmt::format("node-{}", node.number()),
          .number = node.number(),
          .machine = std::make_shared<const Machine>(machine),
          .address = address};
}

std::optional<Part> stand_in_for(const std::string& server) {
  const std::size_t dash = server.find('-');
  const std::optional<Kind> kind = parse_kind(std::string_view(server).substr(0, dash));
  if (dash == std::string::npos || !kind || !is_server(*kind)) return std::nullopt;
  const std::uint64_t number = std::strtoull(&server[dash + 1], nullptr, 10);
  if (std::to_string(number) != server.substr(dash + 1)) return std::nullopt;
  const Machine machine{.name = "-", .rack = "-", .dir = no_folder};
  return Part{server, *kind, number, std::make_shared<const Machine>(machine)};
}

}  // namespace perdure::site
