#include "servers/queue/statistics.h"

#include <fnmatch.h>

#include <algorithm>
#include <ranges>

namespace perdure::servers {
namespace {

using metrics::Page;
using Row = metrics::Queue;

/// No answer lists more queues, or more jobs. A server's later queues are left out while empty.
constexpr std::size_t listed_max = 10'000;
constexpr MessageStore::Queue always_listed_below = MessageStore::first_queue + listed_max;
/// Unless a scrape names its queues, at most so many have series of their own. If the server has
/// more, those are the ones with the oldest jobs, and only if they are this old. So a healthy
/// server's series do not come and go.
constexpr std::size_t series_max = 20;
constexpr std::int64_t notable_age_ms = 30'000;

bool matches(const std::string& pattern, const std::string& name) {
  return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

std::int64_t oldest_ms(const Row& row) {
  return std::max(row.oldest_waiting_ms(), row.oldest_taken_ms());
}

/// Returns whether it had to drop any.
template <typename Item>
bool keep_oldest(std::vector<Item>& items, std::size_t count, const auto& age_of) {
  const std::size_t kept = std::min(count, items.size());
  std::ranges::partial_sort(items, items.begin() + kept, std::greater(), age_of);
  const bool drops = kept < items.size();
  items.resize(kept);
  return drops;
}

double seconds(std::int64_t ms) { return static_cast<double>(ms) / 1000; }

void report_totals(Page& page, const std::vector<Row>& rows) {
  const auto add_sum = [&](std::string name, std::string help, auto count_of) {
    double sum = 0;
    for (const Row& row : rows) sum += std::invoke(count_of, row);
    page.gauge(std::move(name), std::move(help), sum);
  };
  add_sum("perdure_queue_messages_waiting", "Messages that wait, in all of this server's queues.",
          &Row::waiting);
  add_sum("perdure_queue_messages_taken", "Those that are taken.", &Row::taken);
  add_sum("perdure_queue_messages_set_aside", "Those that wait for an operator.", &Row::set_aside);
  const auto add_max = [&](std::string name, std::string help, auto age_of) {
    const auto found = std::ranges::max_element(rows, {}, age_of);
    const Row& row = found == rows.end() ? Row::default_instance() : *found;
    page.gauge(std::move(name), std::move(help), seconds(std::invoke(age_of, row)), row.name());
  };
  add_max("perdure_queue_waiting_max_seconds", "The age of this server's oldest waiting message.",
          &Row::oldest_waiting_ms);
  add_max("perdure_queue_taken_max_seconds", "The longest that any has now been taken.",
          &Row::oldest_taken_ms);
}

void report_series(Page& page, const std::vector<Row>& rows) {
  const auto add = [&](std::string name, std::string help, auto figure_of, double unit) {
    std::vector<std::pair<std::string, double>> values;
    values.reserve(rows.size());
    for (const Row& row : rows) values.emplace_back(row.name(), std::invoke(figure_of, row) / unit);
    page.gauges(std::move(name), std::move(help), "queue", values);
  };
  add("perdure_queue_waiting", "Messages that wait in this queue.", &Row::waiting, 1);
  add("perdure_queue_taken", "Messages that are taken from it.", &Row::taken, 1);
  add("perdure_queue_oldest_waiting_seconds", "The age of the first that waits, or 0.",
      &Row::oldest_waiting_ms, 1000);
  add("perdure_queue_oldest_taken_seconds", "The longest that any has now been taken, or 0.",
      &Row::oldest_taken_ms, 1000);
}

void report_each(Page& page, std::vector<Row> rows) {
  const metrics::Query& query = page.query();
  const bool is_scrape = page.reader() == Page::Reader::prometheus;
  if (query.has_queues()) {
    std::erase_if(rows, [&](const Row& row) { return !matches(query.queues(), row.name()); });
    if (keep_oldest(rows, listed_max, oldest_ms)) page.add_details().set_is_partial(true);
  } else if (!is_scrape) {
    return;
  } else if (rows.size() > series_max) {
    std::erase_if(rows, [](const Row& row) { return oldest_ms(row) < notable_age_ms; });
    keep_oldest(rows, series_max, oldest_ms);
  }
  if (is_scrape) return report_series(page, rows);
  for (Row& row : rows) *page.add_details().add_queues() = std::move(row);
}

}  // namespace

void QueueStatistics::load(Duration wall_time) {
  loaded_at_ = std::chrono::floor<Time>(wall_time);
  const std::scoped_lock lock(mutex_);
  for (Summary& summary : store_.summaries(always_listed_below)) {
    Entry& entry = queues_[summary.queue];
    entry.summary = std::move(summary);
  }
  for (const Taken& taken : store_.taken_by({})) {
    const auto [entry, is_new] = queues_.try_emplace(taken.queue);
    if (is_new) entry->second.summary = {taken.queue, store_.name_of(taken.queue)};
    ++entry->second.taken;
    jobs_[taken.id] = taken;
  }
}

void QueueStatistics::note_opened(Queue queue, std::string_view name) {
  if (queue >= always_listed_below) return;
  const auto known = queues_.find(queue);
  if (known != queues_.end() && known->second.summary.name == name) return;
  new_names_[queue] = name;
  note_changed(queue);
}

void QueueStatistics::before_commit() {
  for (const auto& [queue, id] : changed_jobs_) {
    std::optional<Taken> taken = store_.next_taken(queue, id - 1);
    if (taken && taken->id != id) taken.reset();
    next_jobs_.emplace_back(id, std::move(taken));
    note_changed(queue);
  }
  std::ranges::sort(changed_);
  changed_.erase(std::ranges::unique(changed_).begin(), changed_.end());
  for (const Queue queue : changed_) {
    // No name stands for the one that is known.
    const auto named = new_names_.find(queue);
    std::string name = named != new_names_.end() ? std::move(named->second)
                       : queues_.contains(queue) ? ""
                                                 : store_.name_of(queue);
    next_queues_.push_back({{queue, std::move(name), store_.count_waiting(queue),
                             store_.count_aside(queue), store_.first_added(queue)},
                            store_.count_taken(queue)});
  }
  changed_.clear();
  changed_jobs_.clear();
  new_names_.clear();
}

void QueueStatistics::after_rollback() {
  next_queues_.clear();
  next_jobs_.clear();
  changed_.clear();
  changed_jobs_.clear();
  new_names_.clear();
}

void QueueStatistics::after_commit() {
  if (next_queues_.empty()) return;
  const std::scoped_lock lock(mutex_);
  for (Entry& next : next_queues_) {
    Summary& summary = next.summary;
    if (summary.queue >= always_listed_below && summary.waiting + summary.aside + next.taken == 0) {
      queues_.erase(summary.queue);
      continue;
    }
    Entry& entry = queues_[summary.queue];
    if (summary.name.empty()) summary.name = std::move(entry.summary.name);
    entry = std::move(next);
  }
  for (auto& [id, taken] : next_jobs_) {
    taken ? void(jobs_[id] = *std::move(taken)) : void(jobs_.erase(id));
  }
  next_queues_.clear();
  next_jobs_.clear();
}

std::int64_t QueueStatistics::age_ms(Time time, Duration wall_time) const {
  const Time age = std::chrono::floor<Time>(wall_time) - (time == Time{} ? loaded_at_ : time);
  return std::max(age, Time{}).count();
}

void QueueStatistics::list_jobs(Page& page, Duration wall_time) const {
  std::vector<const Taken*> found;
  for (const auto& [id, taken] : jobs_) {
    if (matches(page.query().takers(), taken.taker)) found.push_back(&taken);
  }
  const auto age_of = [&](const Taken* taken) { return age_ms(taken->taken_at, wall_time); };
  if (keep_oldest(found, listed_max, age_of)) page.add_details().set_is_partial(true);
  for (const Taken* taken : found) {
    metrics::Job& job = *page.add_details().add_jobs();
    job.set_queue(queues_.at(taken->queue).summary.name);
    job.set_id(taken->id);
    job.set_taker(taken->taker);
    job.set_deliveries(taken->deliveries);
    job.set_taken_ms(age_of(taken));
  }
}

void QueueStatistics::report(Page& page, Duration wall_time) const {
  std::unique_lock lock(mutex_);
  boost::unordered_flat_map<Queue, std::int64_t> oldest_taken;
  for (const auto& [id, taken] : jobs_) {
    std::int64_t& oldest = oldest_taken[taken.queue];
    oldest = std::max(oldest, age_ms(taken.taken_at, wall_time));
  }
  std::vector<Row> rows;
  rows.reserve(queues_.size());
  for (const auto& [queue, entry] : queues_) {
    const Summary& summary = entry.summary;
    Row& row = rows.emplace_back();
    row.set_name(summary.name);
    row.set_waiting(summary.waiting);
    row.set_taken(entry.taken);
    row.set_set_aside(summary.aside);
    if (summary.waiting > 0) row.set_oldest_waiting_ms(age_ms(summary.first_added, wall_time));
    if (entry.taken > 0) row.set_oldest_taken_ms(oldest_taken[queue]);
  }
  if (page.query().has_takers()) list_jobs(page, wall_time);
  lock.unlock();
  report_totals(page, rows);
  report_each(page, std::move(rows));
}

}  // namespace perdure::servers
