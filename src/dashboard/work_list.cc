#include "dashboard/work_list.h"

#include "dashboard/paging.h"
#include "dashboard/search.h"

namespace perdure::dashboard {
namespace {

using Queue = health::Work::At<metrics::Queue>;
using Job = health::Work::At<metrics::Job>;

constexpr Duration freshness_min = 900ms;
constexpr Duration freshness_per_row = 50us;
/// Past its freshness, a list is still shown for this long while the next is fetched.
constexpr Duration staleness_max = 6s;

std::int64_t figure_of(const metrics::Queue& queue, std::string_view sort) {
  if (sort == "waiting") return queue.waiting();
  if (sort == "taken") return queue.taken();
  if (sort == "set-aside") return queue.set_aside();
  if (sort == "job-age") return queue.has_oldest_taken_ms() ? queue.oldest_taken_ms() : -1;
  return queue.has_oldest_waiting_ms() ? queue.oldest_waiting_ms() : -1;
}

template <typename Row>
Json page_of(const std::vector<const Row*>& rows, const health::Work& work,
             const web::Target& target) {
  const Paging paging(target, rows.size());
  Json shown = Json::array();
  for (std::size_t i = paging.begin(); i < paging.end(); ++i) shown.push_back(json_of(*rows[i]));
  Json page = paging.json(std::move(shown));
  page["gaps"] = work.gaps;
  return page;
}

}  // namespace

WorkList::WorkList(const site::Context& context, const site::Site& site)
    : context_(context), site_(site) {
  queues_.query.set_queues("*");
  jobs_.query.set_takers("*");
}

const WorkList::Source& WorkList::look_at(Source& source) {
  const Duration freshness =
      std::max(freshness_min,
               freshness_per_row * (std::ssize(source.work.queues) + std::ssize(source.work.jobs)));
  const Duration age = context_.loop->now() - source.taken_at.value_or(Instant{});
  if (age > freshness + staleness_max) {
    source.work = {};
    source.taken_at.reset();
  }
  if ((source.taken_at && age <= freshness) || std::exchange(source.is_refreshing, true))
    return source;
  if (!source.survey) source.survey.emplace(context_, site_);
  source.survey->ask(source.query, [this, &source](health::Work work) {
    source.work = std::move(work);
    source.taken_at = context_.loop->now();
    source.is_refreshing = false;
  });
  return source;
}

Json WorkList::queues(const web::Target& target) {
  const Source& source = look_at(queues_);
  if (!source.taken_at) return {{"loading", true}};
  const Search search(target.parameter("match"));
  std::vector<const Queue*> rows;
  for (const Queue& one : source.work.queues) {
    if (search.matches(one.item.name()) || search.matches(one.server)) rows.push_back(&one);
  }
  if (const std::string sort = target.parameter("sort"); sort != "name") {
    std::ranges::stable_sort(rows, std::greater(),
                             [&](const Queue* one) { return figure_of(one->item, sort); });
  }
  return page_of(rows, source.work, target);
}

Json WorkList::jobs(const web::Target& target) {
  const Source& source = look_at(jobs_);
  if (!source.taken_at) return {{"loading", true}};
  const Search search(target.parameter("match"));
  const std::string taker = target.parameter("taker");
  std::vector<const Job*> rows;
  for (const Job& one : source.work.jobs) {
    if (!taker.empty() && taker != one.item.taker()) continue;
    if (search.matches(one.item.queue()) || search.matches(one.item.taker()) ||
        search.matches(one.server)) {
      rows.push_back(&one);
    }
  }
  return page_of(rows, source.work, target);
}

}  // namespace perdure::dashboard
