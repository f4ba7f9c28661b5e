#include "fleet/differences.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "base/seconds.h"

namespace perdure::fleet {
namespace {

using outside::Spec;

struct Setting {
  /// Empty if the name says it all, or the value must not be shown.
  std::string shown;
  /// What is compared beside that.
  std::string hidden;

  bool operator==(const Setting&) const = default;
};
using Settings = std::map<std::string, Setting>;

std::string size_of(std::uint64_t bytes) {
  if (bytes == UINT64_MAX) return "all";
  for (const auto& [shift, unit] : {std::pair{30, "GiB"}, {20, "MiB"}, {10, "KiB"}}) {
    if (bytes > 0 && bytes % (std::uint64_t{1} << shift) == 0)
      return fmt::format("{}{}", bytes >> shift, unit);
  }
  return fmt::format("{}B", bytes);
}

std::string seconds_of(std::uint64_t ns) { return fmt::format("{:g}", in_seconds(Duration(ns))); }

std::string share_of(const Share& share) {
  return fmt::format("{}{}", share.number(), share.is_percent() ? "%" : "");
}

/// Moves what it describes out of `spec`, as do the next two.
void take_program(Spec& spec, Settings& settings) {
  settings["command"] = {fmt::format("{}", fmt::join(spec.arguments(), " ")),
                         fmt::format("{}", spec.arguments())};
  settings["the program's file"].hidden =
      spec.executable() + spec.executable_path() + spec.circumstances().link();
  if (spec.has_bundles()) settings["the bundled files"].hidden = spec.bundles().SerializeAsString();
  for (const outside::BundleEntry& root : spec.bundles().roots()) settings["bundle " + root.name()];
  if (spec.circumstances().scripts_digest() != 0) {
    settings["the scripts that are not bundled"].hidden =
        std::to_string(spec.circumstances().scripts_digest());
  }
  spec.clear_arguments();
  spec.clear_executable();
  spec.clear_executable_size();
  spec.clear_executable_path();
  spec.clear_bundles();
  spec.clear_circumstances();
}

void take_surroundings(Spec& spec, Settings& settings) {
  for (const std::string& variable : spec.environment())
    settings["env " + variable.substr(0, variable.find('='))].hidden = variable;
  for (const outside::Mount& mount : spec.mounts()) {
    settings["mount " + mount.path()] = {
        fmt::format("{}{}{}{}", mount.server(), mount.folder().empty() ? "" : ":", mount.folder(),
                    mount.is_read_only() ? ":ro" : ""),
        mount.SerializeAsString()};
  }
  for (const std::string& grant : spec.grants()) settings["grant " + grant];
  for (const outside::Connection& connection : spec.connections())
    settings[fmt::format("connect {}", connection.port())].shown = connection.server();
  if (spec.has_publication()) {
    settings["publish"].shown =
        fmt::format("{}:{}", spec.publication().host_port(), spec.publication().port());
  }
  settings["workdir"].shown = spec.working_folder();
  settings["user"].shown = fmt::format("{}:{}", spec.uid(), spec.gid());
  spec.clear_environment();
  spec.clear_mounts();
  spec.clear_grants();
  spec.clear_connections();
  spec.clear_publication();
  spec.clear_working_folder();
  spec.clear_uid();
  spec.clear_gid();
}

void take_limits(Spec& spec, Settings& settings) {
  const auto set_if = [&](bool is_given, const char* name, std::string shown) {
    if (is_given) settings[name].shown = std::move(shown);
  };
  const auto age_of = [](std::uint64_t age_s) {
    return age_s == UINT64_MAX ? "all" : fmt::format("{}s", age_s);
  };
  const outside::Retention& kept = spec.retention();
  settings["memory"].shown = size_of(spec.memory_bytes_max());
  settings["disk"].shown = size_of(spec.disk_bytes_max());
  settings["clock"].shown = spec.clock() == Spec::WALL     ? "wall"
                            : spec.clock() == Spec::PAUSED ? "paused"
                                                           : "suspend";
  set_if(kept.has_output_bytes(), "keep_output", size_of(kept.output_bytes()));
  set_if(kept.has_output_age_s(), "keep_output_for", age_of(kept.output_age_s()));
  set_if(kept.has_journal_bytes(), "keep_journals", size_of(kept.journal_bytes()));
  set_if(kept.has_journal_age_s(), "keep_journals_for", age_of(kept.journal_age_s()));
  set_if(spec.keeps_checkpoint_interval(), "checkpoint_every",
         seconds_of(spec.checkpoint_interval_ns()));
  set_if(spec.is_lock_term_chosen(), "lock_term", seconds_of(spec.lock_term_ns()));
  set_if(spec.has_parallel_cores(), "parallel", std::to_string(spec.parallel_cores()));
  set_if(spec.may_drop_leftovers(), "drop_leftovers", "");
  spec.clear_may_drop_leftovers();
  spec.clear_memory_bytes_max();
  spec.clear_disk_bytes_max();
  spec.clear_clock();
  spec.clear_retention();
  spec.clear_keeps_checkpoint_interval();
  spec.clear_checkpoint_interval_ns();
  spec.clear_is_lock_term_chosen();
  spec.clear_lock_term_ns();
  spec.clear_parallel_cores();
}

Settings settings_of(const Release& release) {
  Settings settings;
  if (!release.has_spec()) return settings;
  Spec rest = release.spec();
  settings["restart"].shown = release.restarts_always() ? "always"
                              : rest.restarts_max() == 0
                                  ? "no"
                                  : fmt::format("on-failure, {} times", rest.restarts_max());
  rest.clear_restarts_max();
  take_program(rest, settings);
  take_surroundings(rest, settings);
  take_limits(rest, settings);
  // So that an option which this file does not know still makes a new release.
  rest.clear_umask();
  if (rest.ByteSizeLong() > 0) settings["other options"].hidden = rest.SerializeAsString();
  return settings;
}

Settings settings_of(const Revision& revision) {
  if (!revision.has_policy()) return {};
  const Policy& policy = revision.policy();
  Settings settings{{"count", {std::to_string(revision.count())}},
                    {"rollout.first", {std::to_string(policy.first())}},
                    {"rollout.jobs", {std::to_string(policy.jobs())}},
                    {"rollout.batch", {share_of(policy.batch())}},
                    {"rollout.watch", {seconds_of(policy.watch_ns())}},
                    {"rollout.failures", {share_of(policy.failures())}}};
  if (policy.kill_after_ns() > 0)
    settings["rollout.kill_after"].shown = seconds_of(policy.kill_after_ns());
  if (policy.auto_undo()) settings["rollout.auto_undo"];
  return settings;
}

std::vector<std::string> compare(const Settings& before, const Settings& after) {
  const auto line_of = [](char sign, const std::string& name, const Setting& setting) {
    return fmt::format("{} {}{}{}", sign, name, setting.shown.empty() ? "" : ": ", setting.shown);
  };
  std::vector<std::string> lines;
  for (const auto& [name, setting] : after) {
    const auto old = before.find(name);
    if (old == before.end()) {
      lines.push_back(line_of('+', name, setting));
    } else if (old->second.shown != setting.shown) {
      lines.push_back(fmt::format("~ {}: {} -> {}", name, old->second.shown, setting.shown));
    } else if (old->second != setting) {
      lines.push_back("~ " + name);
    }
  }
  for (const auto& [name, setting] : before) {
    if (!after.contains(name)) lines.push_back(line_of('-', name, setting));
  }
  return lines;
}

}  // namespace

std::vector<std::string> differences(const Release& before, const Release& after) {
  return compare(settings_of(before), settings_of(after));
}

std::vector<std::string> differences(const Revision& before, const Revision& after) {
  return compare(settings_of(before), settings_of(after));
}

}  // namespace perdure::fleet
