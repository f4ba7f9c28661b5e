#include <fmt/format.h>

#include <algorithm>

#include "lab/check/figures/phases.h"
#include "lab/check/figures/timings.h"

namespace perdure::lab::check {
namespace {

using Json = nlohmann::ordered_json;

/// A run with more tables than this gives each one's last machines only in its result.
constexpr std::size_t full_tables_max = 3;

std::string cell(const Json& value, int width, int decimals) {
  return value.is_number() ? fmt::format("{:{}.{}f}", value.get<double>(), width, decimals)
                           : fmt::format("{:>{}}", "-", width);
}

std::string unrest_text(const Json& counts) {
  return fmt::format("{} hand-overs, {} silences, {} calls for spares", counts["hand_overs"].dump(),
                     counts["silences"].dump(), counts["calls_for_spares"].dump());
}

constexpr std::string_view hosts_heading =
    "  mean host, %   nodes progs servs   lab kthrd  rest stole  disk  idle | kernel   irq |"
    " MB read written  sent\n";

std::string hosts_row(std::string_view word, const Json& seconds, const Json& table) {
  std::string row = fmt::format("  {:5} {} s", word, cell(seconds, 6, 1));
  for (const char* share : {"nodes", "programs", "servers", "lab", "kernel_threads", "rest",
                            "stolen", "idle_on_disk", "idle"}) {
    row += cell(table[share], 6, 0);
  }
  return row + fmt::format(" |{}{} |{}{}{}\n", cell(table["in_kernel"], 7, 0),
                           cell(table["in_interrupts"], 6, 0), cell(table["read_mb"], 8, 0),
                           cell(table["written_mb"], 8, 0), cell(table["sent_mb"], 6, 0));
}

std::string steady_text(const Json& hosts) {
  if (hosts.is_null() || hosts["mean"].is_null()) return "";
  const auto percent = [&](const char* figure, double share) {
    std::vector<double> values;
    for (const Json& host : hosts["each"]) {
      if (host[figure].is_number()) values.push_back(host[figure]);
    }
    return quantile(values, share).value_or(0);
  };
  return fmt::format(
      "Before any fault, the median host had {:.0f}% stolen and {:.0f}% idle, and the worst "
      "{:.0f}% "
      "and {:.0f}%.\n{}{}",
      percent("stolen", 0.5), percent("idle", 0.5), percent("stolen", 1), percent("idle", 0),
      hosts_heading, hosts_row("for", hosts["for_s"], hosts["mean"]));
}

std::string awaited_text(const Json& wait) {
  if (wait.is_null()) return "";
  const std::string place = wait["machine"].is_null() ? "" : " on " + wait["machine"].dump();
  return fmt::format("{}{} ({} for {} s)", wait["server"].get<std::string>(), place,
                     wait["processes"].dump(), cell(wait["mean_wait_s"], 1, 2));
}

std::string last_machines_text(const Json& table) {
  std::string text = fmt::format(
      "  last machine  ready answered  processes ({:.0f})  stolen  idle  stolen before  longest   "
      "waited for\n",
      table["mean_processes"].get<double>());
  for (const Json& one : table["last_machines"]) {
    const auto end = [&](const char* phase) { return one["ends_s"].value(phase, Json()); };
    text += fmt::format("  {}{}{}{}{}{}{}  {:9} {}\n", cell(one["machine"], 12, 0),
                        cell(end("ready"), 7, 2), cell(end("answered"), 9, 2),
                        cell(one["processes"], 16, 0), cell(one["stolen"], 8, 0),
                        cell(one["idle"], 6, 0), cell(one["stolen_before"], 15, 0),
                        one["longest_phase"].get<std::string>(), awaited_text(one["awaited"]));
  }
  return text;
}

std::string table_text(const Json& table, bool is_full) {
  std::string text = fmt::format(
      "The {} of {} machines at {} s:\n  seconds until  half of machines    90%   last | half of "
      "all    99%\n",
      table["kind"].get<std::string>(), table["machines"].dump(), table["at_s"].dump());
  for (const auto& [name, phase] : table["phases"].items()) {
    text += fmt::format("  {:13}{}{}{} |{}{}\n", name, cell(phase["half_s"], 18, 2),
                        cell(phase["ninety_s"], 7, 2), cell(phase["last_s"], 7, 2),
                        cell(phase["each_p50_s"], 12, 2), cell(phase["each_p99_s"], 7, 2));
  }
  std::string rows;
  for (const char* key : {"hosts_until_half_ready", "hosts_until_ninety_answered"}) {
    if (!table[key].is_null()) rows += hosts_row("until", table[key]["until_s"], table[key]);
  }
  if (!rows.empty()) text += fmt::format("{}{}", hosts_heading, rows);
  if (is_full) text += last_machines_text(table);
  std::vector<std::string> awaited;
  for (const Json& wait : table["awaited_servers"]) awaited.push_back(awaited_text(wait));
  if (!awaited.empty()) text += fmt::format("  most waited for: {}\n", fmt::join(awaited, ", "));
  return text;
}

}  // namespace

std::string describe_phases(const Json& figures) {
  std::string text = steady_text(figures["steady_hosts"]);
  const Json& tables = figures["recoveries"];
  for (const Json& table : tables) text += table_text(table, tables.size() <= full_tables_max);
  return text + fmt::format("With no fault in effect: {}.\n  Before any fault: {}.\n",
                            unrest_text(figures["no_fault"]["all"]),
                            unrest_text(figures["no_fault"]["before_faults"]));
}

}  // namespace perdure::lab::check
