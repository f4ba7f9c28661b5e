#include "site/config/site_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fnmatch.h>
#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <set>
#include <sstream>
#include <unordered_map>

#include "base/text.h"
#include "coordinator/placement.h"
#include "names/protocol.h"
#include "site/config/key_depth.h"
#include "site/config/local_path.h"
#include "site/config/sibling.h"

namespace perdure::site {
namespace {

constexpr std::int64_t format_version = 1;
constexpr std::size_t file_bytes_max = 16 << 20;
constexpr std::size_t parts_max = 100'000;
constexpr std::int64_t shards_max = 32'768;
constexpr std::int64_t patience_s_max = 31'536'000;
constexpr std::int64_t port_max = 65'535;
constexpr std::int64_t memory_mib_max = 1 << 30;
constexpr std::int64_t cores_max = 65'536;

/// Absolute, without dots or a final slash.
Path resolve_path(const Path& folder, const std::string& path) {
  return (folder / path / "").lexically_normal().parent_path();
}

/// From "KIND-NUMBER".
std::optional<Part> parse_part(const std::string& name) {
  const std::size_t dash = name.find('-');
  const auto kind = parse_kind(name.substr(0, dash));
  if (!kind || dash == std::string::npos) return std::nullopt;
  std::uint32_t number = 0;
  std::from_chars(&name[dash + 1], name.data() + name.size(), number);
  if (name.substr(dash + 1) != std::to_string(number)) return std::nullopt;
  return Part{.name = name, .kind = *kind, .number = number};
}

/// Where in a slot of ports this kind listens, if its port is fixed.
std::optional<int> port_offset(Kind kind) {
  if (kind == Kind::node) return 0;
  if (kind == Kind::names) return 1;
  if (kind == Kind::etcd) return 2;
  if (kind == Kind::coordinator) return 5;
  return std::nullopt;
}

class Reader {
 public:
  explicit Reader(const Path& file) : folder_(file.parent_path()), site_{.file = file} {}

  Result<Site> read(std::string_view text) && {
    if (text.contains('\0')) {
      return fail(EINVAL, "{} is UTF-16 or not text; save it as UTF-8", site_.file.string());
    }
    if (const auto line = line_of_deep_key(text))
      return fail(EINVAL, "{}:{}: {}", site_.file.string(), *line, deep_key_complaint);
    const toml::parse_result parsed = toml::parse(text);
    if (!parsed) return wrong(parsed.error().source(), parsed.error().description());
    const toml::table& top = parsed.table();
    const auto version = TRY(field<std::int64_t>(top, "version", format_version));
    if (version != format_version) {
      return wrong(
          top["version"].node()->source(),
          fmt::format("this Perdure reads version {}, not {}; run the release that the file is for",
                      format_version, version));
    }
    TRY(allow_only(top, {"version",
                         "id",
                         "former_ids",
                         "key",
                         "audit",
                         "personal",
                         "shards",
                         "volume_shards",
                         "repair_after_s",
                         "balance_after_s",
                         "quarantine_after_s",
                         "etcd_reserve",
                         "pinned",
                         "metrics_from",
                         "withheld_ports",
                         "machine",
                         "roots",
                         "postgres",
                         "redis",
                         "proxies",
                         "gateways"}));
    TRY(read_ids(top));
    site_.key_file = TRY(path(top, "key", "key"));
    site_.audit = TRY(field<bool>(top, "audit", false));
    site_.personal = TRY(field<bool>(top, "personal", false));
    if (const toml::node* readers = top.get("metrics_from")) TRY(read_metrics_from(*readers));
    if (const toml::node* ports = top.get("withheld_ports")) TRY(read_withheld_ports(*ports));

    if (!top.contains("version")) {
      return wrong(top.source(), fmt::format("begin the file with version = {}", format_version));
    }
    const toml::array* machines = top["machine"].as_array();
    if (machines == nullptr || !machines->is_array_of_tables()) {
      return wrong(top.source(), "describe each machine in a [[machine]] table");
    }
    for (const toml::node& machine : *machines) TRY(read_machine(*machine.as_table()));
    for (const auto& [part, root] : TRY(read_texts(top, "roots", Kind::storage))) {
      part->root = root == unnamed ? Path(root) : resolve_path(folder_, root);
    }
    for (const Kind kind : {Kind::ledger, Kind::queue}) {
      for (const auto& [part, url] : TRY(read_texts(top, database_of(kind), kind))) {
        part->database = url;
      }
    }
    TRY(read_proxies(top));
    TRY(read_gateways(top));
    TRY(check_roles());
    TRY(read_etcd_reserve(top));
    if (const toml::node* pinned = top.get("pinned")) TRY(read_pinned(*pinned));
    const std::int64_t usual_shards = counts_[Kind::node] * coordinator::shards_per_node;
    site_.shard_count = TRY(number(top, "shards", shards_max, usual_shards));
    auto& [repair, calm, quarantine] = site_.patience;
    repair = 1s * TRY(number(top, "repair_after_s", patience_s_max, repair / 1s));
    calm = 1s * TRY(number(top, "balance_after_s", patience_s_max, calm / 1s));
    quarantine = 1s * TRY(number(top, "quarantine_after_s", patience_s_max, quarantine / 1s));
    return std::move(site_);
  }

 private:
  [[nodiscard]] std::unexpected<Error> wrong(const toml::source_region& place,
                                             std::string_view cause) const {
    return fail(EINVAL, "{}:{}: {}", site_.file.string(), place.begin.line, cause);
  }

  [[nodiscard]] Result<> allow_only(const toml::table& table,
                                    std::initializer_list<std::string_view> keys) const {
    for (const auto& [key, value] : table) {
      if (std::ranges::count(keys, key.str()) != 0) continue;
      return wrong(key.source(), fmt::format("unknown key '{}'; the keys here are {}", key.str(),
                                             fmt::join(keys, ", ")));
    }
    return {};
  }

  template <typename T>
  [[nodiscard]] Result<T> field(const toml::table& table, std::string_view key,
                                std::optional<T> fallback = {}) const {
    const toml::node* node = table.get(key);
    if (node == nullptr && fallback) return *fallback;
    if (node == nullptr) return wrong(table.source(), fmt::format("'{}' is missing", key));
    if (node->value_exact<std::string>() == "" && std::is_same_v<T, std::string> && key != "dir") {
      return wrong(node->source(), fmt::format("'{}' is empty", key));
    }
    if (auto value = node->value_exact<T>()) return *value;
    const char* expected = std::is_same_v<T, bool> ? "true or false"
                           : std::is_integral_v<T> ? "a whole number"
                                                   : "text in quotes";
    return wrong(node->source(), fmt::format("'{}' must be {}", key, expected));
  }

  [[nodiscard]] Result<std::int64_t> number(const toml::table& table, std::string_view key,
                                            std::int64_t max,
                                            std::optional<std::int64_t> fallback = {}) const {
    const std::int64_t value = TRY(field<std::int64_t>(table, key, fallback));
    if (value >= 1 && value <= max) return value;
    return wrong((table.contains(key) ? *table.get(key) : table).source(),
                 fmt::format("'{}' must be from 1 to {}", key, max));
  }

  /// Fewer than three voters could not agree to replace one of them.
  Result<> read_etcd_reserve(const toml::table& top) {
    if (TRY(field<std::int64_t>(top, "etcd_reserve", 0)) == 0) return {};
    const std::size_t reserve = TRY(number(top, "etcd_reserve", parts_max));
    if (reserve + 3 > counts_[Kind::etcd]) {
      return wrong(top.get("etcd_reserve")->source(),
                   fmt::format("'etcd_reserve' is {}, so the site needs {} etcd parts at least",
                               reserve, reserve + 3));
    }
    site_.etcd_reserve = reserve;
    return {};
  }

  Result<> read_pinned(const toml::node& node) {
    const char* cause = R"('pinned' must be true, false, or a list of servers, as ["storage-*"])";
    std::vector<std::string>& patterns = site_.pinned.emplace();
    if (node.value_exact<bool>() == true) patterns.emplace_back("*");
    if (!node.is_boolean() && !node.is_array()) return wrong(node.source(), cause);
    if (const toml::array* list = node.as_array()) {
      for (const toml::node& item : *list) {
        if (!item.is_string()) return wrong(item.source(), cause);
        const std::string& pattern = patterns.emplace_back(item.value_or(""));
        const auto is_named = [&](const Part& part) {
          return is_server(part.kind) && ::fnmatch(pattern.c_str(), part.name.c_str(), 0) == 0;
        };
        if (pattern == "*" || std::ranges::any_of(site_.parts, is_named)) continue;
        return wrong(item.source(), fmt::format("'{}' names no server here", pattern));
      }
    }
    if (!node.is_boolean() || !patterns.empty() || site_.rack_count() >= replication_racks_min) {
      return {};
    }
    return wrong(node.source(),
                 fmt::format("replicated servers need nodes in {} racks, and this site has them in "
                             "{}; add racks, or leave 'pinned' out",
                             replication_racks_min, site_.rack_count()));
  }

  [[nodiscard]] Result<Path> path(const toml::table& table, std::string_view key,
                                  std::optional<std::string> fallback = {}) const {
    const std::string text = TRY(field<std::string>(table, key, std::move(fallback)));
    TRY(check_is_literal(table, key, text));
    return resolve_path(folder_, text);
  }

  /// Parts and commands may run as different users, so nothing is expanded. A folder that really
  /// has such a name is taken at its word.
  [[nodiscard]] Result<> check_is_literal(const toml::table& table, std::string_view key,
                                          const Path& given) const {
    if (given.native().contains(':') && ::access((folder_ / *given.begin()).c_str(), F_OK) != 0) {
      if (const Result<> local = check_is_local_path(given); !local) {
        return wrong(table.get(key)->source(), fmt::format("'{}': {}", key, local.error().message));
      }
    }
    Path so_far;
    for (const Path& name : given) {
      const bool is_for_a_shell =
          name.native().starts_with('$') || (so_far.empty() && name.native().starts_with('~'));
      so_far /= name;
      if (!is_for_a_shell || ::access((folder_ / so_far).c_str(), F_OK) == 0) continue;
      return wrong(table.get(key)->source(),
                   fmt::format("'{}' has {}, which only a shell expands; write the path in full",
                               key, name.string()));
    }
    return {};
  }

  Result<> read_ids(const toml::table& top) {
    const auto read_id = [&](const toml::node& node) -> Result<SiteId> {
      const std::optional<SiteId> id = parse_site_id(node.value_or(std::string()));
      if (id && *id != SiteId{}) return *id;
      return wrong(node.source(),
                   "a site's ID is 16 hexadecimal digits in quotes. A new site draws its own, so "
                   "leave this out");
    };
    if (const toml::node* id = top.get("id")) site_.id = TRY(read_id(*id));
    const toml::node* former = top.get("former_ids");
    if (former == nullptr) return {};
    if (!former->is_array()) return wrong(former->source(), "'former_ids' must be a list");
    for (const toml::node& id : *former->as_array()) site_.former_ids.push_back(TRY(read_id(id)));
    return {};
  }

  Result<> read_metrics_from(const toml::node& list) {
    const char* cause = R"('metrics_from' must list IP addresses, as ["10.0.0.5", "10.0.1.0/24"])";
    if (!list.is_array()) return wrong(list.source(), cause);
    for (const toml::node& item : *list.as_array()) {
      const auto subnet = web::Subnet::parse(item.value_or(std::string()));
      if (!subnet) return wrong(item.source(), cause);
      site_.metrics_from.push_back(*subnet);
    }
    return {};
  }

  Result<> read_withheld_ports(const toml::node& list) {
    const char* cause = "'withheld_ports' must list ports, as [8080, 8443]";
    if (!list.is_array()) return wrong(list.source(), cause);
    for (const toml::node& item : *list.as_array()) {
      const std::int64_t port = item.value_exact<std::int64_t>().value_or(0);
      if (port < 1 || port > port_max) return wrong(item.source(), cause);
      site_.withheld_ports.insert(port);
    }
    return {};
  }

  Result<> read_machine(const toml::table& table) {
    // The files of release 0.1.0 may have `dedicated`, which asks for what is now always done.
    TRY(allow_only(table, {"name", "rack", "host", "port", "dir", "trace_socket", "memory_mib",
                           "cores", "dedicated", "parts"}));
    Machine machine;
    machine.name = TRY(label(table, "name"));
    machine.rack = TRY(label(table, "rack"));
    machine.host = TRY(field<std::string>(table, "host"));
    machine.port = TRY(number(table, "port", port_max));
    if (table.contains("memory_mib")) {
      machine.memory_mib = TRY(number(table, "memory_mib", memory_mib_max));
    }
    if (table.contains("cores")) machine.cores = TRY(number(table, "cores", cores_max));
    machine.dir = TRY(path(table, "dir", "."));
    if (table.contains("trace_socket")) {
      machine.trace_socket = TRY(path(table, "trace_socket"));
    }
    if (!is_host(machine.host)) {
      return wrong(table["host"].node()->source(),
                   "'host' must be a host name or an IP address, with no port");
    }
    if (!machine_names_.insert(machine.name).second) {
      return wrong(table.source(), fmt::format("two machines are named '{}'", machine.name));
    }
    site_.machines.push_back(machine);

    const toml::array* parts = table["parts"].as_array();
    if (parts == nullptr) return wrong(table.source(), R"('parts' must be a list, as ["node-0"])");
    std::map<Kind, int> slots;
    const auto shared = std::make_shared<const Machine>(std::move(machine));
    for (const toml::node& part : *parts) TRY(read_part(part, shared, slots));
    return {};
  }

  /// A rack that was spelled in two ways would get two replicas of a shard.
  Result<std::string> label(const toml::table& table, std::string_view key) {
    std::string text = TRY(field<std::string>(table, key));
    const toml::source_region& place = table.get(key)->source();
    const std::string plain = boost::to_lower_copy(boost::trim_copy(text));
    if (plain.empty()) return wrong(place, fmt::format("'{}' is empty", key));
    const std::string& first = spellings_.try_emplace({key, plain}, text).first->second;
    if (first == text) return text;
    return wrong(place, fmt::format("the {} '{}' was '{}' before; spell the two alike, or set them "
                                    "further apart",
                                    key, text, first));
  }

  /// `slots` counts the machine's earlier parts.
  Result<> read_part(const toml::node& node, const std::shared_ptr<const Machine>& machine,
                     std::map<Kind, int>& slots) {
    const std::string name = node.value_or(std::string());
    std::optional<Part> part = parse_part(name);
    if (!part) {
      return wrong(node.source(),
                   fmt::format("'{}' is not a part; write KIND-NUMBER, with node, "
                               "names, coordinator, etcd, gateway, storage, queue, ledger or proxy",
                               name));
    }
    if (!part_places_.emplace(name, site_.parts.size()).second) {
      return wrong(node.source(), fmt::format("{} is listed twice", name));
    }
    if (site_.parts.size() == parts_max) {
      return wrong(node.source(), fmt::format("a site has at most {} parts", parts_max));
    }
    part->machine = machine;
    part->address.host = machine->host;
    if (const auto offset = port_offset(part->kind)) {
      const int port = machine->port + slots[part->kind]++ * ports_per_slot + *offset;
      const int count = part->kind == Kind::etcd ? 3 : 1;
      for (int next = 0; next < count; ++next) TRY(claim_port(node, *part, port + next));
      part->address.port = port;
    }
    ++counts_[part->kind];
    site_.parts.push_back(std::move(*part));
    return {};
  }

  Result<> claim_port(const toml::node& node, const Part& part, int port) {
    if (port <= port_max && ports_.emplace(part.machine->host, port).second) return {};
    return wrong(node.source(),
                 fmt::format("{} needs port {}, which is taken or too high; give {} another 'port'",
                             part.name, port, part.machine->name));
  }

  /// An optional table that gives a text for some of the servers of one kind.
  Result<std::map<Part*, std::string>> read_texts(const toml::table& top, std::string_view name,
                                                  Kind kind) {
    std::map<Part*, std::string> texts;
    const toml::node* node = top.get(name);
    if (node == nullptr) return texts;
    const toml::table* table = node->as_table();
    if (table == nullptr) {
      return wrong(node->source(), fmt::format("'{0}' must be a [{0}] table", name));
    }
    for (const auto& [key, value] : *table) {
      const auto place = part_places_.find(std::string(key.str()));
      if (place == part_places_.end() || site_.parts[place->second].kind != kind) {
        return wrong(key.source(),
                     fmt::format("'{}' is not a {} server here", key.str(), name_of(kind)));
      }
      const std::string& text = texts[&site_.parts[place->second]] =
          TRY(field<std::string>(*table, key));
      if (kind == Kind::storage) TRY(check_is_literal(*table, key, text));
      if (kind != Kind::storage && text.starts_with(url_file_prefix)) {
        TRY(check_is_literal(*table, key, text.substr(url_file_prefix.size())));
      }
    }
    return texts;
  }

  Result<> read_proxies(const toml::table& top) {
    for (const auto& [part, url] : TRY(read_texts(top, "proxies", Kind::proxy)))
      part->upstream = url;
    for (const Part& part : site_.parts) {
      if (part.kind != Kind::proxy || !part.upstream.empty()) continue;
      return fail(EINVAL, "{}: give {} the URL of its PostgreSQL in a [proxies] table",
                  site_.file.string(), part.name);
    }
    return {};
  }

  Result<> read_gateways(const toml::table& top) {
    const toml::node* node = top.get("gateways");
    if (node != nullptr && !node->is_table()) {
      return wrong(node->source(), "'gateways' must be a [gateways] table");
    }
    const toml::table none;
    for (const auto& [key, value] : node != nullptr ? *node->as_table() : none) {
      const auto place = part_places_.find(std::string(key.str()));
      if (place == part_places_.end() || site_.parts[place->second].kind != Kind::gateway) {
        return wrong(key.source(), fmt::format("'{}' is not a gateway here", key.str()));
      }
      if (!value.is_table()) {
        return wrong(value.source(), fmt::format("write {} = {{ port = 8080 }}", key.str()));
      }
      TRY(read_gateway(*value.as_table(), site_.parts[place->second]));
    }
    for (const Part& part : site_.parts) {
      if (part.kind != Kind::gateway || part.entrance) continue;
      return fail(EINVAL, "{0}: give {1} a port in a [gateways] table, as {1} = {{ port = 8080 }}",
                  site_.file.string(), part.name);
    }
    return {};
  }

  Result<> read_gateway(const toml::table& table, Part& part) {
    TRY(allow_only(table, {"host", "port", "certificate", "private_key"}));
    Entrance entrance;
    entrance.address.host = TRY(field<std::string>(table, "host", part.machine->host));
    entrance.address.port = TRY(number(table, "port", port_max - 1));
    if (!is_host(entrance.address.host)) {
      return wrong(table.source(), "'host' must be a host name or an IP address, with no port");
    }
    if (table.contains("certificate") || table.contains("private_key")) {
      entrance.certificate = TRY(path(table, "certificate"));
      entrance.private_key = TRY(path(table, "private_key"));
    } else if (!web::is_loopback(entrance.address.host)) {
      return wrong(table.source(),
                   fmt::format("{} would take tokens in clear text on {}; give it a 'certificate' "
                               "and a 'private_key', or host = \"127.0.0.1\"",
                               part.name, entrance.address.host));
    }
    part.address.port = entrance.address.port + 1;
    for (const int port : {entrance.address.port, part.address.port}) {
      if (ports_.emplace(part.machine->host, port).second) continue;
      return wrong(table.source(),
                   fmt::format("{} needs the ports {} and {}, and {} is taken", part.name,
                               entrance.address.port, part.address.port, port));
    }
    part.entrance = std::make_shared<const Entrance>(std::move(entrance));
    return {};
  }

  Result<> check_roles() {
    const std::string file = site_.file.string();
    for (const Kind kind : {Kind::node, Kind::names, Kind::coordinator}) {
      if (counts_[kind] > 0) continue;
      return fail(EINVAL, "{0}: a site needs a {1} part; add \"{1}-0\" to a machine", file,
                  name_of(kind));
    }
    if (counts_[Kind::names] > names::replicas_max) {
      return fail(EINVAL, "{}: a site has at most {} names parts", file, names::replicas_max);
    }
    const auto is_elsewhere = [&](const Machine& m) { return m.host != site_.machines[0].host; };
    const bool is_spread = std::ranges::any_of(site_.machines, is_elsewhere);
    if (counts_[Kind::etcd] == 0 && is_spread) {
      return fail(EINVAL, "{}: a site on several hosts needs etcd; add it to three machines", file);
    }
    if (site_.personal && (is_spread || !part_places_.contains("storage-0"))) {
      return fail(EINVAL, "{}: a personal site is on one host, and has storage-0", file);
    }
    return check_reach();
  }

  /// A host name may stand for anything, so this looks only at addresses.
  [[nodiscard]] Result<> check_reach() const {
    const auto is_local = [](const Machine& machine) {
      return web::is_loopback(machine.host) || machine.host == "0.0.0.0" || machine.host == "::";
    };
    const auto is_distant = [&](const Machine& machine) {
      return !is_local(machine) && web::Subnet::parse(machine.host);
    };
    const auto local = std::ranges::find_if(site_.machines, is_local);
    const auto distant = std::ranges::find_if(site_.machines, is_distant);
    if (local == site_.machines.end() || distant == site_.machines.end()) return {};
    return fail(EINVAL, "{}: {} cannot reach {} at {}; give its address on their network",
                site_.file.string(), distant->name, local->name, local->host);
  }

  static bool is_host(const std::string& text) {
    if (text.contains(':')) return !text.contains('/') && web::Subnet::parse(text);
    return std::isalnum(text[0]) != 0 && text.find_first_not_of(host_letters) == std::string::npos;
  }

  static constexpr const char* host_letters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.-_";

  Path folder_;
  Site site_;
  std::set<std::string> machine_names_;
  std::map<std::pair<std::string_view, std::string>, std::string> spellings_;
  std::unordered_map<std::string, std::size_t> part_places_;
  std::set<std::pair<std::string, int>> ports_;
  std::map<Kind, std::size_t> counts_;
};

std::string quote(const std::string& text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

std::string format_pinned(std::vector<std::string> patterns) {
  if (patterns.empty()) return "false";
  if (patterns.front() == "*") return "true";
  std::ranges::transform(patterns, patterns.begin(), quote);
  return fmt::format("[{}]", fmt::join(patterns, ", "));
}

}  // namespace

Result<Site> parse_site(std::string_view text, const Path& file) { return Reader(file).read(text); }

Result<Site> read_site(const Path& file) {
  std::error_code error;
  const Fd fd = TRY(open_file(file, O_RDONLY));
  return parse_site(TRY(read_within(fd.get(), file_bytes_max, file.string())),
                    std::filesystem::absolute(file, error));
}

std::string format_ids(const Site& site) {
  std::string text;
  if (site.id != SiteId{}) {
    text = fmt::format("id = \"{}\"  # Drawn when the site was founded.\n", hex_of(site.id));
  }
  if (site.former_ids.empty()) return text;
  std::vector<std::string> former;
  former.reserve(site.former_ids.size());
  for (const SiteId id : site.former_ids) former.push_back(quote(hex_of(id)));
  return text + fmt::format("former_ids = [{}]\n", fmt::join(former, ", "));
}

std::string format_site(const Site& site) {
  // Relative, so that the site's folder can be moved.
  const auto path = [&](const Path& to) {
    const Path relative = to.lexically_proximate(site.file.parent_path());
    return quote(relative.native().starts_with('~') ? "." / relative : relative);
  };
  std::string text = fmt::format("version = {}\n{}key = {}\naudit = {}\n", format_version,
                                 format_ids(site), path(site.key_file), site.audit);
  if (site.personal) text += "personal = true  # `perdure run` starts this site when needed.\n";
  text += fmt::format("shards = {}  # Fixed for the life of the site.\n", site.shard_count);
  if (site.pinned) text += fmt::format("pinned = {}\n", format_pinned(*site.pinned));
  if (site.etcd_reserve > 0) {
    text += fmt::format("etcd_reserve = {}  # So many etcd parts wait to replace a lost one.\n",
                        site.etcd_reserve);
  }

  std::map<std::string, std::vector<std::string>> parts;
  std::map<std::string_view, std::string> tables;
  for (const Part& part : site.parts) {
    parts[part.machine->name].push_back(quote(part.name));
    if (!part.root.empty())
      tables["roots"] += fmt::format("{} = {}\n", part.name, quote(part.root));
    if (!part.upstream.empty())
      tables["proxies"] += fmt::format("{} = {}\n", part.name, quote(part.upstream));
    if (const auto& entrance = part.entrance) {
      const std::string files =
          entrance->certificate.empty()
              ? ""
              : fmt::format(", certificate = {}, private_key = {}", path(entrance->certificate),
                            path(entrance->private_key));
      tables["gateways"] +=
          fmt::format("{} = {{ host = {}, port = {}{} }}\n", part.name,
                      quote(entrance->address.host), entrance->address.port, files);
    }
    if (part.database.empty()) continue;
    tables[database_of(part.kind)] += fmt::format("{} = {}\n", part.name, quote(part.database));
  }
  for (const Machine& machine : site.machines) {
    text += fmt::format("\n[[machine]]\nname = {}\nrack = {}\nhost = {}\nport = {}\ndir = {}\n",
                        quote(machine.name), quote(machine.rack), quote(machine.host), machine.port,
                        path(machine.dir));
    if (!machine.trace_socket.empty()) {
      text += fmt::format("trace_socket = {}\n", quote(machine.trace_socket));
    }
    if (machine.memory_mib > 0) text += fmt::format("memory_mib = {}\n", machine.memory_mib);
    if (machine.cores > 0) text += fmt::format("cores = {}\n", machine.cores);
    text += fmt::format("parts = [{}]\n", fmt::join(parts[machine.name], ", "));
  }
  for (const auto& [name, lines] : tables) text += fmt::format("\n[{}]\n{}", name, lines);
  return text;
}

}  // namespace perdure::site
