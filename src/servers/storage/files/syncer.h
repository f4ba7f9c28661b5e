#pragma once

#include <condition_variable>
#include <list>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "servers/storage/files/inode.h"
#include "servers/storage/files/job.h"
#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {

/// Syncs files on other threads. Different files are synced side by side, so that they share the
/// disk's flushes and a slow one holds up no other. The server is woken as each sync ends.
class Syncer {
 public:
  /// It covers all that was written before it was asked for.
  class Sync {
   public:
    [[nodiscard]] bool is_done() const { return is_done_; }
    /// Once it is done.
    [[nodiscard]] const Result<>& outcome() const { return outcome_; }
    void wait() const { is_done_.wait(false); }

   private:
    friend Syncer;

    Result<> outcome_;
    std::atomic<bool> is_done_ = false;
  };
  using Ticket = std::shared_ptr<const Sync>;

  explicit Syncer(const Waker& wake) : wake_(wake) {}
  /// Waits for the syncs that have begun.
  ~Syncer();

  /// `descriptor` is one of the inode's own, and was open before the writes. Linux tells a
  /// descriptor of a failed write only once, so after one failure every such sync fails.
  Ticket sync(const Inode& inode, int descriptor);
  /// For a sync whose failure concerns only the one who asks for it.
  Ticket run(Job::Work work);
  /// Each unfinished sync keeps descriptors open, so calls that would add one must wait.
  [[nodiscard]] bool is_full() const { return unfinished_ >= unfinished_max_; }

 private:
  static constexpr std::size_t threads_max = 64;

  struct Task {
    /// -1 for `run`.
    int descriptor = -1;
    Job::Work work;
    std::shared_ptr<Sync> sync = std::make_shared<Sync>();
  };

  /// The caller holds the mutex.
  Ticket add(int descriptor, Job::Work work);
  void serve();

  const Waker& wake_;
  const std::size_t unfinished_max_ = within_descriptor_limit(256);
  std::atomic<std::size_t> unfinished_ = 0;

  std::mutex mutex_;
  std::condition_variable has_task_;
  std::list<Task> waiting_;
  /// The descriptors that are being synced. A second sync of one waits for the first.
  std::set<int> busy_;
  Result<> health_;
  bool is_ending_ = false;
  std::vector<std::jthread> threads_;
};

}  // namespace perdure::servers::storage
