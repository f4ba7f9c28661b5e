#include "kit/redis/settings.h"

#include <algorithm>
#include <array>

#include "kit/redis/database.h"

namespace perdure::kit::redis {
namespace {

constexpr std::array safe_settings{
    std::pair("appendonly", "yes"), std::pair("appendfsync", "always"),
    std::pair("no-appendfsync-on-rewrite", "no"), std::pair("maxmemory-policy", "noeviction")};

/// The value on one line of INFO. Empty if there is no such line.
std::string_view field_of(std::string_view info, std::string_view name) {
  const std::size_t line = info.find(fmt::format("\n{}:", name));
  if (line == std::string_view::npos) return {};
  info.remove_prefix(line + name.size() + 2);
  return info.substr(0, info.find('\r'));
}

}  // namespace

Result<> SettingsCheck::run_after(Connection& connection, std::vector<Command> commands) {
  Command& get = commands.emplace_back(Command{"CONFIG", "GET"});
  for (const auto& [setting, safe] : safe_settings) get.emplace_back(setting);
  commands.push_back({"INFO", "persistence", "commandstats", "stats", "memory", "replication"});
  const std::vector<Reply> replies = TRY(connection.run_all(commands));

  const Reply& settings = replies.end()[-2];
  for (const auto& [setting, safe] : safe_settings) {
    const auto name = std::ranges::find(settings, std::optional<std::string>(setting));
    const std::string found = settings.end() - name > 1 ? name[1].value_or("") : "unknown";
    if (found == safe) continue;
    return fail(external::refusal,
                "Redis has {0} {1}, and so may lose confirmed writes; set {0} {2}", setting, found,
                safe);
  }
  const std::string info = replies.back().at(0).value_or("");
  // A replica that takes writes drops them at its next copy from the primary.
  if (field_of(info, "role") != "master") {
    return fail(external::outage, "Redis is a replica; name its primary, or promote it");
  }
  // Once it is switched on, the log keeps nothing until it has been written for the first time.
  // That looks like any other rewrite, except that it follows a change of settings, or a copy from
  // a primary. What came before this connection is not known.
  // CONFIG RESETSTAT wipes the count of those, and so stands for one.
  const std::string changes = fmt::format("{}{}", field_of(info, "cmdstat_config|set"),
                                          field_of(info, "cmdstat_config|resetstat"));
  const std::string_view history = field_of(info, "master_replid");
  const std::int64_t commands_run = number_in(field_of(info, "total_commands_processed"));
  const bool is_rewriting = field_of(info, "aof_rewrite_in_progress") == "1" ||
                            field_of(info, "aof_rewrite_scheduled") == "1";
  const bool has_changed = changes != changes_ || commands_run < commands_run_;
  // A first rewrite that fails is scheduled again. An ordinary one may stay failed for good.
  if (is_rewriting && (has_changed || history != history_)) {
    return fail(external::outage, "Redis may still be writing its first append-only file");
  }
  changes_ = changes;
  history_ = history;
  commands_run_ = commands_run;
  const auto bytes = [&](std::string_view name) { return number_in(field_of(info, name)); };
  is_full_ = bytes("maxmemory") > 0 &&
             bytes("used_memory") - bytes("mem_not_counted_for_evict") > bytes("maxmemory");
  return {};
}

}  // namespace perdure::kit::redis
