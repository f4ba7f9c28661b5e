#include "site/config/sibling.h"

#include <toml++/toml.h>

#include <sstream>

#include "site/config/ports.h"
#include "site/config/site_file.h"

namespace perdure::site {
namespace {

int count_ports(const Site& site, const Machine& machine) {
  int slots = 1;
  for (const Part& part : site.parts) {
    if (part.machine->name != machine.name || part.entrance) continue;
    slots = std::max(slots, ((part.address.port - machine.port) / ports_per_slot) + 1);
  }
  return slots * ports_per_slot;
}

}  // namespace

Result<std::string> text_for_sibling(std::string_view text, const Path& file,
                                     std::set<std::uint16_t> published) {
  const Site site = TRY(parse_site(text, file));
  toml::table top = toml::parse(text).table();
  for (const char* key : {"id", "former_ids", "key"}) top.erase(key);
  for (const Part& server : site.parts) {
    if (toml::table* table = top[outside_table_of(server)].as_table())
      table->insert_or_assign(server.name, unnamed);
  }
  if (std::ranges::all_of(site.machines, web::is_loopback, &Machine::host)) {
    for (std::size_t place = 0; const Machine& machine : site.machines) {
      toml::table& table = *top["machine"][place++].as_table();
      table.erase("dir");
      table.insert_or_assign("port",
                             TRY(find_free_ports(machine.host, count_ports(site, machine))));
    }
    for (const Part& gateway : site.parts_of(Kind::gateway)) {
      top["gateways"][gateway.name].as_table()->insert_or_assign(
          "port", TRY(find_free_ports(gateway.machine->host, ports_per_gateway)));
    }
    published.insert(site.withheld_ports.begin(), site.withheld_ports.end());
    toml::array withheld;
    for (const std::uint16_t port : published) withheld.push_back(port);
    if (!withheld.empty()) top.insert_or_assign("withheld_ports", std::move(withheld));
  }
  std::ostringstream out;
  out << toml::toml_formatter(top, toml::format_flags::allow_unicode_strings) << '\n';
  return out.str();
}

std::string_view outside_table_of(const Part& server) {
  if (!server.root.empty()) return "roots";
  if (!server.upstream.empty()) return "proxies";
  return server.database.empty() ? "" : database_of(server.kind);
}

Result<> check_is_named(const Site& site, const Part& server) {
  if (server.root.native() != unnamed && server.database != unnamed && server.upstream != unnamed)
    return {};
  return fail(EINVAL,
              "{} has no {} yet, since this site was restored from a backup. Name one in place of "
              "\"{}\" under [{}] in {}: a copy for a drill, or the original's if that site will "
              "never run again",
              server.name, server.root.empty() ? "database" : "folder", unnamed,
              outside_table_of(server), site.file.string());
}

}  // namespace perdure::site
