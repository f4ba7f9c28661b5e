#include "lab/check/evidence/load.h"

#include <charconv>
#include <nlohmann/json.hpp>
#include <sstream>

#include "lab/workload/settings.h"

namespace perdure::lab::check {
namespace {

std::optional<std::uint32_t> planner_index(std::string_view name) {
  const std::string prefix = fmt::format("{}-", planner_name);
  if (!name.starts_with(prefix)) return std::nullopt;
  std::uint32_t index = 0;
  const auto [end, problem] = std::from_chars(name.begin() + prefix.size(), name.end(), index);
  return problem == std::errc{} && end == name.end() ? std::optional(index) : std::nullopt;
}

/// Joins the history before a backup's cut to that of the restored site.
void leave_out(Span undone, Evidence& evidence) {
  const auto is_undone = [&](Time time) { return time > undone.from && time <= undone.until; };
  for (std::vector<TracedLife>& lives : evidence.lives) {
    for (TracedLife& life : lives) {
      std::erase_if(life.messages, [&](const Message& one) { return is_undone(one.time); });
    }
    std::erase_if(lives, [](const TracedLife& life) { return life.messages.empty(); });
  }
  std::erase_if(evidence.run.checkpoints, [&](const CheckpointSample& sample) {
    return sample.answered > undone.from && sample.asked <= undone.until;
  });
}

}  // namespace

Result<> load_journals(const Path& folder, Evidence& evidence) {
  evidence.journals.resize(evidence.run.processes);
  std::istringstream lines(TRY(read_file(journals_index(folder))));
  try {
    for (std::string line; std::getline(lines, line);) {
      if (line.empty()) continue;
      const auto entry = nlohmann::json::parse(line);
      const auto name = entry.at("process").get<std::string>();
      const auto index = planner_index(name);
      if (!index || *index >= evidence.run.processes || entry.at("stream") != journal_stream) {
        continue;
      }
      evidence.journals[*index] = {entry.at("start").get<std::uint64_t>(),
                                   TRY(read_file(journals_folder(folder) / name / journal_stream))};
    }
  } catch (const nlohmann::json::exception& problem) {
    return fail(EINVAL, "{}: {}", journals_index(folder).string(), problem.what());
  }
  return {};
}

Result<Evidence> load_evidence(const Path& folder) {
  Evidence evidence{.run = TRY(load_run(folder))};
  load_traces(folder, evidence);
  for (const Span undone : evidence.run.undone) leave_out(undone, evidence);
  load_disks(folder, evidence);
  load_logs(folder, evidence);
  if (auto loaded = load_journals(folder, evidence); !loaded) {
    evidence.gaps.push_back(loaded.error().message);
  }
  return evidence;
}

}  // namespace perdure::lab::check
