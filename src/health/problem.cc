#include "health/problem.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

namespace perdure::health {
namespace {

constexpr std::size_t details_max = 3;

}  // namespace

std::vector<std::string> Problem::details() const {
  std::vector<std::string> lines;
  for (const auto& [part, why] : causes | std::views::take(details_max)) {
    lines.push_back(part.empty() ? why : fmt::format("{}: {}", part, why));
  }
  if (causes.size() > details_max) {
    lines.push_back(fmt::format("and {} more", causes.size() - details_max));
  }
  return lines;
}

std::string counted(double count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : noun.ends_with('s') ? "es" : "s");
}

std::string text_of(const Problems& problems) {
  std::string text;
  std::set<std::string_view> advised;
  for (const Problem& problem : problems) {
    text += fmt::format("{}: {}.", problem.is_urgent ? "Urgent" : "Warning", problem.headline);
    text += advised.insert(problem.advice).second ? fmt::format(" {}\n", problem.advice) : "\n";
    for (const std::string& line : problem.details()) text += fmt::format("  - {}\n", line);
  }
  return text;
}

nlohmann::ordered_json json_of(const Problems& problems) {
  using Json = nlohmann::ordered_json;
  Json list = Json::array();
  for (const Problem& problem : problems) {
    Json parts = Json::array();
    for (const Problem::Cause& cause : problem.causes) {
      if (!cause.part.empty()) parts.push_back(cause.part);
    }
    list.push_back({{"problem", problem.kind},
                    {"urgent", problem.is_urgent},
                    {"headline", problem.headline},
                    {"parts", std::move(parts)},
                    {"details", problem.details()},
                    {"advice", problem.advice}});
  }
  return list;
}

void report(const Problems& problems, metrics::Page& page) {
  page.gauge("perdure_healthy", "1 if `perdure status` would list no problem.",
             problems.empty() ? 1 : 0);
  std::vector<metrics::Page::Mark> urgent;
  std::vector<metrics::Page::Mark> others;
  for (const Problem& problem : problems) {
    for (const Problem::Cause& cause : problem.causes) {
      (problem.is_urgent ? urgent : others).push_back({problem.kind, cause.part});
    }
  }
  page.marks("perdure_urgent_problem", "1 for each problem that stops work or risks data.",
             "problem", urgent);
  page.marks("perdure_minor_problem", "1 for each other problem.", "problem", others);
}

}  // namespace perdure::health
