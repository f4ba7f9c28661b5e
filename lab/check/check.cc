#include "lab/check/check.h"

#include <cmath>

#include "lab/check/cases/cases.h"
#include "lab/check/evidence/load.h"
#include "lab/check/figures/figures.h"
#include "lab/check/figures/footprint.h"
#include "lab/check/figures/maintenance.h"
#include "lab/check/figures/phases.h"
#include "lab/check/properties/properties.h"

namespace perdure::lab {
namespace {

using Json = nlohmann::ordered_json;
using namespace check;

constexpr std::size_t examples_in_summary = 3;
constexpr std::size_t examples_max = 20;

Json cases_json(const OverlapCases& cases) {
  Json json;
  for (std::size_t op = 0; op < OverlapCases::ops.size(); ++op) {
    for (std::size_t state = 0; state < OverlapCases::state_count; ++state) {
      json[trace::name_of(OverlapCases::ops[op])][OverlapCases::state_names[state]] =
          cases.counts[op][state];
    }
  }
  return json;
}

Json violation_json(const std::string& property, const Violation& violation) {
  return {
      {"property", property},
      {"process", violation.process ? Json(fmt::format("plan-{}", *violation.process)) : Json()},
      {"call", violation.call ? Json(*violation.call) : Json()},
      {"text", violation.text}};
}

/// Adds each property's status and first violations to the verdict.
void report_properties(const History& history, const Findings& findings, Verdict& verdict) {
  const OverlapCases cases = count_overlap_cases(history);
  Json statuses;
  Json examples = Json::array();
  for (int number = p1; number <= p13; ++number) {
    const auto property = static_cast<Property>(number);
    const std::string name = fmt::format("P{}", number);
    const std::vector<Violation>& kept = findings.kept(property);
    statuses[name] = property == p11 && !cases.all_seen() ? "untested" : "held";
    if (kept.empty()) continue;
    statuses[name] = "broken";
    verdict.summary += fmt::format("{} is broken {} times:\n", name, findings.count(property));
    for (std::size_t i = 0; i < std::min(kept.size(), examples_max); ++i) {
      examples.push_back(violation_json(name, kept[i]));
      if (i < examples_in_summary) verdict.summary += fmt::format("  {}\n", kept[i].text);
    }
  }
  if (findings.total() == 0) {
    verdict.summary += cases.all_seen()
                           ? "Every promise held.\n"
                           : "Every promise held, but some cases of P11 never arose.\n";
  }
  verdict.result["properties"] = statuses;
  verdict.result["overlap_cases"] = cases_json(cases);
  verdict.result["first_violations"] = examples;
}

void report_gaps(std::span<const std::string> gaps, Verdict& verdict) {
  verdict.summary += fmt::format("Inconclusive: the record has {} gaps.\n", gaps.size());
  for (const std::string& gap : gaps.first(std::min(gaps.size(), examples_max))) {
    verdict.result["gaps"].push_back(gap);
    verdict.summary += fmt::format("  {}\n", gap);
  }
}

}  // namespace

Result<Verdict> check_run(const Path& folder) {
  const Evidence evidence = TRY(load_evidence(folder));
  const Run& run = evidence.run;
  const History history(evidence);
  const Measurements measurements(history);
  // What a gap hides would show as violations that may be nothing of the kind.
  const bool whole = history.gaps.empty();
  Findings findings;
  if (whole) check_properties(history, findings);

  Verdict verdict{.passed = whole && findings.total() == 0};
  const char* word = verdict.passed ? "passed" : "failed";
  verdict.result = {{"scenario", run.scenario},
                    {"scale", run.scale},
                    {"seed", run.seed},
                    {"servers", run.replicated.empty() ? "pinned" : "replicated"},
                    {"verdict", whole ? word : "inconclusive"},
                    {"violations", whole ? Json(findings.total()) : Json()}};
  verdict.result.update(figures_of(history, measurements));
  std::map<std::string, int> faults;
  for (const FaultRecord& fault : run.faults) ++faults[fault.kind];
  verdict.result["faults"] = faults;
  for (const Span upgrade : run.upgrades) {
    verdict.result["upgrades_s"].push_back(
        std::round(to_seconds(upgrade.until - upgrade.from) * 10) / 10);
  }
  if (!run.maintenance.empty())
    verdict.result["maintenance"] = maintenance_of(history, measurements.timings);
  verdict.result["footprint"] = footprint_of(run);
  verdict.result["clock_error_ms"] = std::ceil(to_seconds(run.clock_error) * 1e4) / 10;
  for (const auto& [name, value] : run.hosts) {
    verdict.result["hosts"][name] = std::round(value * 10) / 10;
  }
  verdict.result.update(phases_of(history));
  verdict.summary = describe_phases(verdict.result) + describe_figures(verdict.result);
  verdict.result["caveats"] = run.caveats;
  if (whole) {
    report_properties(history, findings, verdict);
  } else {
    report_gaps(history.gaps, verdict);
  }
  TRY(replace_file(folder / "plot.svg", plot_of(history, measurements), 0644));
  TRY(replace_file(folder / "slow-calls.tsv", slow_calls_of(history), 0644));
  TRY(replace_file(folder / "summary.txt", verdict.summary, 0644));
  TRY(replace_file(folder / "result.json", verdict.result.dump(2) + "\n", 0644));
  TRY(replace_file(folder / "cases.txt", cases_of(history, measurements, findings), 0644));
  return verdict;
}

}  // namespace perdure::lab
