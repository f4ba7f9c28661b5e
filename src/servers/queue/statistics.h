#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>
#include <optional>

#include "metrics/page.h"
#include "servers/queue/message_store.h"

namespace perdure::servers {

/// Each queue's length and ages, and each taken job's, as of the last commit. They are a copy in
/// memory, so that they can be reported while a batch runs or hangs. No outcome depends on them.
///
/// A batch says what it may have changed. That is read back from the store as the batch commits, so
/// an operation that was undone leaves no trace.
class QueueStatistics {
 public:
  using Queue = MessageStore::Queue;

  explicit QueueStatistics(MessageStore& store) : store_(store) {}

  void load(Duration wall_time);
  void note_opened(Queue queue, std::string_view name);
  void note_changed(Queue queue) {
    if (changed_.empty() || changed_.back() != queue) changed_.push_back(queue);
  }
  /// That message has been taken, or is so no longer.
  void note_job(Queue queue, std::int64_t id) { changed_jobs_.emplace_back(queue, id); }

  void before_commit();
  void after_rollback();
  void after_commit();

  /// Any thread may call it.
  void report(metrics::Page& page, Duration wall_time) const;

 private:
  using Summary = MessageStore::Summary;
  using Taken = MessageStore::Taken;
  using Time = MessageStore::Time;

  struct Entry {
    Summary summary;
    std::int64_t taken = 0;
  };

  [[nodiscard]] std::int64_t age_ms(Time time, Duration wall_time) const;
  void list_jobs(metrics::Page& page, Duration wall_time) const;

  MessageStore& store_;
  /// It stands in for the times that an earlier release did not store.
  Time loaded_at_{};

  // What the batch under way has changed, and then what it commits.
  std::vector<Queue> changed_;
  std::vector<std::pair<Queue, std::int64_t>> changed_jobs_;
  boost::unordered_flat_map<Queue, std::string> new_names_;
  std::vector<Entry> next_queues_;
  std::vector<std::pair<std::int64_t, std::optional<Taken>>> next_jobs_;

  /// Batches are the only writers of these two, so they read them without it.
  mutable std::mutex mutex_;
  boost::unordered_flat_map<Queue, Entry> queues_;
  boost::unordered_flat_map<std::int64_t, Taken> jobs_;
};

}  // namespace perdure::servers
