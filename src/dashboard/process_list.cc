#include "dashboard/process_list.h"

#include "dashboard/paging.h"
#include "dashboard/search.h"
#include "health/ownerless.h"
#include "remote/words.h"

namespace perdure::dashboard {
namespace {

using remote::ProcessInfo;
using Rows = std::vector<const ProcessInfo*>;

constexpr Duration freshness_min = 900ms;
constexpr Duration freshness_per_process = 100us;
/// Past its freshness, a list is still shown for this long while the next is fetched.
constexpr Duration staleness_max = 1500ms;

/// As in the overview, nothing runs or resumes in a shard that has no owner.
std::string listed_state(const ProcessInfo& process) {
  const bool is_active =
      process.state() == ProcessInfo::running || process.state() == ProcessInfo::resuming;
  if (is_active && process.node() == remote::no_node) return "unowned";
  return ProcessInfo::State_Name(process.state());
}

Rows select(const std::vector<ProcessInfo>& processes, const web::Target& target) {
  const Search search(target.parameter("match"));
  const std::string state = target.parameter("state");
  const std::string node = target.parameter("node");
  Rows rows;
  for (const ProcessInfo& process : processes) {
    const bool has_state = state.empty() || state == listed_state(process) ||
                           (state == "stuck" && process.has_stuck());
    if (has_state && search.matches(process.name()) &&
        (node.empty() || node == fmt::format("node-{}", process.node()))) {
      rows.push_back(&process);
    }
  }
  return rows;
}

std::int64_t live_checkpoint_age(const ProcessInfo* process) {
  return process->state() == ProcessInfo::exited ? -1 : process->checkpoint_age_ns();
}

}  // namespace

void ProcessList::list(const web::Target& target, const Answer& answer) {
  const Duration freshness =
      std::max(freshness_min, freshness_per_process * std::ssize(census_.processes));
  const Duration age = loop_.now() - taken_at_;
  if (age > freshness + staleness_max) {
    waiting_.emplace_back(target, answer);
  } else {
    answer(page_for(target));
  }
  if (age > freshness) refresh();
}

void ProcessList::refresh() {
  if (std::exchange(is_refreshing_, true)) return;
  remote::Request::Survey survey;
  survey.set_pattern("*");
  client_.survey(survey, [this](remote::Census census) {
    if (census.missing.empty()) return show(std::move(census));
    remote::Request request = health::ownerless_request(census.missing, "*");
    client_.ask_every_node([&](NodeId) { return request; },
                           std::bind_front(&ProcessList::add_ownerless, this, std::move(census)));
  });
}

void ProcessList::add_ownerless(remote::Census census, const remote::NodeReplies& replies) {
  health::Ownerless ownerless = health::find_ownerless(census.missing, replies);
  for (ProcessInfo& process : ownerless.processes) {
    if (process.state() == ProcessInfo::paused) process.clear_stuck();
    census.processes.push_back(std::move(process));
  }
  census.shards_missing = ownerless.unknown.size();
  show(std::move(census));
}

void ProcessList::show(remote::Census census) {
  census.sort_by_name();
  census_ = std::move(census);
  taken_at_ = loop_.now();
  is_refreshing_ = false;
  for (const auto& [target, answer] : std::exchange(waiting_, {})) answer(page_for(target));
}

Json ProcessList::page_for(const web::Target& target) const {
  Rows rows = select(census_.processes, target);
  const std::string sort = target.parameter("sort");
  if (sort == "resumes") std::ranges::stable_sort(rows, std::greater(), &ProcessInfo::resumes);
  if (sort == "checkpoint") std::ranges::stable_sort(rows, std::greater(), live_checkpoint_age);

  const Paging paging(target, rows.size());
  Json shown = Json::array();
  for (std::size_t i = paging.begin(); i < paging.end(); ++i) {
    shown.push_back(json_of(*rows[i]));
    shown.back()["state"] = listed_state(*rows[i]);
  }
  Json page = paging.json(std::move(shown));
  page["shards_missing"] = census_.shards_missing;
  page["age_s"] = rounded_s(loop_.now() - taken_at_);
  return page;
}

}  // namespace perdure::dashboard
