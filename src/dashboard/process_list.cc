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
constexpr Duration stuck_period = 5s;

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

ProcessList::ProcessList(const site::Context& context, const site::Site& site,
                         remote::Client& client, const Overview& overview, WorkList& work)
    : context_(context),
      site_(site),
      loop_(*context.loop),
      client_(client),
      overview_(overview),
      work_(work) {
  watch_stuck();
}

Duration ProcessList::freshness() const {
  return std::max(freshness_min, freshness_per_process * std::ssize(census_.processes));
}

void ProcessList::watch_stuck() {
  stuck_timer_ = loop_.after(stuck_period, [this] {
    stuck_times_.forget_old(loop_.now());
    if (!overview_.has_any_stuck()) return watch_stuck();
    remote::Request::Survey survey;
    survey.set_pattern("*");
    survey.set_only_stuck(true);
    client_.survey(survey, [this](remote::Census census) {
      for (ProcessInfo& process : census.processes) stuck_times_.adjust(process, loop_.now());
      watch_stuck();
    });
  });
}

void ProcessList::complete(ProcessInfo& process) {
  overview_.mark(process);
  stuck_times_.adjust(process, loop_.now());
  if (!process.stuck().has_wish()) return;
  // Only the whole list can name a lock's holders.
  const Duration age = loop_.now() - taken_at_;
  if (age > freshness()) refresh();
  const auto listed = std::ranges::find(census_.processes, process.id(), &ProcessInfo::id);
  if (listed != census_.processes.end() && age <= freshness() + 2 * staleness_max &&
      listed->stuck().why().starts_with(process.stuck().why())) {
    process.mutable_stuck()->set_why(listed->stuck().why());
  }
}

void ProcessList::list(const web::Target& target, const Answer& answer) {
  const Duration age = loop_.now() - taken_at_;
  if (age > freshness() + staleness_max) {
    waiting_.emplace_back(target, answer);
  } else {
    answer(page_for(target));
  }
  if (age > freshness()) refresh();
}

void ProcessList::refresh() {
  if (std::exchange(is_refreshing_, true)) return;
  remote::Request::Survey survey;
  survey.set_pattern("*");
  client_.survey(survey, [this](remote::Census census) {
    for (ProcessInfo& process : census.processes) {
      overview_.mark(process);
      stuck_times_.adjust(process, loop_.now());
    }
    if (census.missing.empty()) return add_lock_holders(std::move(census));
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
  add_lock_holders(std::move(census));
}

void ProcessList::add_lock_holders(remote::Census census) {
  const health::HoldingsQueries queries = health::queries_for_locks(census.processes);
  if (queries.empty()) return show(std::move(census));
  inquiry_.emplace(
      context_, site_, queries,
      [this, census = std::move(census)](const health::HoldingsAnswers& answers) mutable {
        health::name_lock_holders(answers, census.processes, census.processes);
        show(std::move(census));
      });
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
  if (sort == "restarts") std::ranges::stable_sort(rows, std::greater(), &ProcessInfo::restarts);
  if (sort == "cpu") std::ranges::stable_sort(rows, std::greater(), &ProcessInfo::cores);
  if (sort == "memory") std::ranges::stable_sort(rows, std::greater(), &ProcessInfo::memory_bytes);
  const auto jobs = work_.latest_jobs().oldest_jobs();
  const auto job_age_ms = [&](const ProcessInfo* process) -> std::int64_t {
    const auto found = jobs.find(process->name());
    return found == jobs.end() ? -1 : found->second->item.taken_ms();
  };
  if (sort == "job-age") {
    const auto rest =
        std::ranges::stable_partition(rows, [&](auto* one) { return job_age_ms(one) >= 0; });
    std::ranges::stable_sort(rows.begin(), rest.begin(), std::greater(), job_age_ms);
  }

  const Paging paging(target, rows.size());
  Json shown = Json::array();
  for (std::size_t i = paging.begin(); i < paging.end(); ++i) {
    shown.push_back(json_of(*rows[i]));
    shown.back()["state"] = listed_state(*rows[i]);
    const auto job = jobs.find(rows[i]->name());
    shown.back()["job"] = job == jobs.end() ? Json() : json_of(*job->second);
  }
  Json page = paging.json(std::move(shown));
  page["shards_missing"] = census_.shards_missing;
  page["age_s"] = rounded_s(loop_.now() - taken_at_);
  return page;
}

}  // namespace perdure::dashboard
