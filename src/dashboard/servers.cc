#include "dashboard/servers.h"

#include <cstring>
#include <ranges>

#include "dashboard/paging.h"
#include "dashboard/search.h"

namespace perdure::dashboard {
namespace {

constexpr std::size_t summary_rows = 6;

}  // namespace

bool Servers::InNaturalOrder::operator()(const std::string& one, const std::string& other) const {
  return ::strverscmp(one.c_str(), other.c_str()) < 0;
}

Servers::Servers(const site::Context& context, const site::Site& site, const Overview& overview)
    : loop_(*context.loop),
      overview_(overview),
      table_(names::subscribe(loop_, *context.network, site.addresses_of(site::Kind::names),
                              std::bind_front(&Servers::on_change, this))) {
  for (const site::Part& part : site.parts) {
    if (!is_server(part.kind)) continue;
    servers_[part.name] = {.kind = std::string(name_of(part.kind)), .machine = part.machine.get()};
  }
}

void Servers::on_change(const std::vector<std::string>& names) {
  for (const std::string& name : names) {
    const names::Entry& entry = *table_->find(name);
    if (entry.volume().empty()) {  // It has been retired.
      servers_.erase(name);
      continue;
    }
    Server& server = servers_[name];
    const std::uint64_t earlier = std::exchange(server.incarnation, entry.position().incarnation());
    if (earlier != 0 && earlier != server.incarnation) server.restarted_at = loop_.now();
    server.kind = entry.kind();
    server.address = entry.address();
  }
}

std::string_view Servers::state_of(const std::string& name) const {
  if (overview_.has_problem("server-down", name)) return "down";
  if (overview_.has_problem("server-waiting", name)) return "waiting";
  const health::Probe* probe = overview_.examiner().probe_of(name);
  return probe != nullptr && probe->page() != nullptr ? "running" : "unknown";
}

std::optional<double> Servers::calls_per_s(const std::string& name) const {
  const health::Probe* probe = overview_.examiner().probe_of(name);
  return probe != nullptr ? probe->rate("perdure_server_answers_total") : std::nullopt;
}

std::optional<double> Servers::batch_p99_s(const std::string& name) const {
  const health::Probe* probe = overview_.examiner().probe_of(name);
  return probe != nullptr ? probe->gain("perdure_server_batch_seconds").quantile_s(0.99)
                          : std::nullopt;
}

std::vector<const Servers::Row*> Servers::select(const std::string& match,
                                                 std::string_view sort) const {
  const Search search(match);
  std::vector<std::pair<std::optional<double>, const Row*>> ranked;
  for (const Row& row : servers_) {
    if (!search.matches(row.first) && !search.matches(row.second.kind)) continue;
    ranked.emplace_back(sort == "calls"   ? calls_per_s(row.first)
                        : sort == "batch" ? batch_p99_s(row.first)
                                          : std::nullopt,
                        &row);
  }
  std::ranges::stable_sort(ranked, std::greater(),
                           [](const auto& one) { return one.first.value_or(0); });
  std::vector<const Row*> rows;
  std::ranges::copy(ranked | std::views::values, std::back_inserter(rows));
  std::ranges::stable_partition(rows, [&](const Row* row) {
    const site::ReplicatedServer* replicated = overview_.copies_of(row->first);
    return replicated != nullptr && replicated->whole_copies() < replicated->copies.size();
  });
  std::ranges::stable_partition(rows,
                                [&](const Row* row) { return state_of(row->first) != "running"; });
  return rows;
}

Json Servers::view(const Row& row) const {
  const auto& [name, server] = row;
  const Instant now = loop_.now();
  Json json = {{"name", name},
               {"kind", server.kind},
               {"machine", server.machine ? Json(server.machine->name) : Json()},
               {"state", state_of(name)},
               {"incarnation", server.incarnation},
               {"restarted_ago_s",
                server.restarted_at ? Json(rounded_s(now - *server.restarted_at)) : Json()},
               {"address", server.address},
               {"calls_per_s", or_null(calls_per_s(name))},
               {"batch_p99_s", or_null(batch_p99_s(name))}};
  if (const site::ReplicatedServer* replicated = overview_.copies_of(name)) {
    const bool is_placed = replicated->node && !replicated->is_stopped;
    json["machine"] = nullptr;
    json["node"] = is_placed ? Json(name_of(*replicated->node)) : Json();
    if (!is_placed) json["address"] = "";
    json["trouble"] = replicated->trouble;
    json["moves"] = overview_.moves().json(name, now);
    for (const site::ReplicatedServer::Copy& copy : replicated->copies) {
      json["copies"].push_back(
          {{"node", name_of(copy.node)}, {"state", copy.state}, {"trouble", copy.trouble}});
    }
  }
  return json;
}

Json Servers::summary() {
  const std::vector<const Row*> rows = select("", "calls");
  Json first = Json::array();
  for (std::size_t i = 0; i < std::min(rows.size(), summary_rows); ++i) {
    first.push_back(view(*rows[i]));
  }
  const auto up = std::ranges::count_if(
      rows, [&](const Row* row) { return state_of(row->first) == "running"; });
  return {{"total", rows.size()},
          {"up", table_->is_current() ? Json(up) : Json()},
          {"rows", std::move(first)}};
}

Json Servers::list(const web::Target& target) {
  const std::vector<const Row*> rows = select(target.parameter("match"), target.parameter("sort"));
  const Paging paging(target, rows.size());
  Json shown = Json::array();
  for (std::size_t i = paging.begin(); i < paging.end(); ++i) shown.push_back(view(*rows[i]));
  return paging.json(std::move(shown));
}

}  // namespace perdure::dashboard
