#pragma once

#include <algorithm>
#include <cerrno>
#include <concepts>
#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "base/id.h"
#include "base/time.h"
#include "kernel/saved.pb.h"

namespace perdure::kernel {

/// Which thread was given each message that the image has taken, and has not let go of.
class HeldMessages {
 public:
  struct Holder {
    HandleId handle;
    int thread = 0;
    int process = 0;
    /// A server of release 0.1.0 gives every message back.
    bool can_be_set_aside = false;
    /// Another thread has changed something since, and may have been passed the job.
    bool may_be_shared = false;
    /// Its process has since written to a pipe or a socket, which may lead to its parent.
    bool may_be_passed_on = false;
    /// Or it has changed a private file.
    bool may_be_in_a_file = false;
    /// Its taker has changed something since.
    bool is_worked_on = false;
    /// Its ack or the like has been refused, so its taker has done with it.
    bool is_abandoned = false;
    /// The running time of its taker's first upgrade point since it was worked on.
    std::optional<Duration> first_point_at = std::nullopt;
  };

  /// Of a closed handle whose messages outside::Messages keeps.
  struct Closer {
    /// The process that may still work on them.
    int process = 0;
    std::int64_t messages = 0;
    /// The threads that were given them, and have neither ended nor gone back to the queue.
    std::set<int> takers;
    /// As in Holder.
    bool may_be_in_a_file = false;
    /// `process` can know of them only from the standard error of a child that has failed.
    bool is_only_in_complaint = false;
  };

  void on_taken(std::int64_t message, Holder holder) { holders_.emplace(message, holder); }
  /// At the result of an ack or the like. Another handle than the taker's may release it, and two
  /// servers may use one ID.
  void on_let_go(HandleId handle, std::int64_t message, int error,
                 const std::predicate<HandleId> auto& has_same_server) {
    const auto [first, last] = holders_.equal_range(message);
    const auto own =
        std::find_if(first, last, [&](const auto& held) { return held.second.handle == handle; });
    if (own != last) {
      own->second.is_abandoned = true;
      if (error == 0 || error == ENOENT || error == ESTALE) holders_.erase(own);
    } else if (error == 0) {
      const auto other = std::find_if(
          first, last, [&](const auto& held) { return has_same_server(held.second.handle); });
      if (other != last) holders_.erase(other);
    }
  }
  [[nodiscard]] bool holds(HandleId handle, std::int64_t message) const {
    const auto [first, last] = holders_.equal_range(message);
    return std::any_of(first, last, [&](const auto& held) { return held.second.handle == handle; });
  }
  void on_closed(HandleId handle) {
    std::erase_if(holders_, [&](const auto& held) { return held.second.handle == handle; });
  }

  /// `is_alone` says that the image has no other thread.
  void on_change_by(int thread, bool is_alone);
  void on_point_of(int thread, Duration now);
  /// At the start of an ack or the like.
  void on_letting_go_by(int thread, std::int64_t message);
  void on_file_change_by(int process);
  [[nodiscard]] bool passes_jobs_on() const { return passes_jobs_on_; }
  /// A thread has worked on a job, come to an upgrade point, and then let go of that job itself.
  [[nodiscard]] bool finishes_jobs_after_points() const { return finishes_jobs_after_points_; }
  void on_telling_by(int process) {
    for (auto& [message, holder] : holders_) holder.may_be_passed_on |= holder.process == process;
  }

  /// Call before `on_closed`.
  void on_kept(HandleId handle, int process);
  [[nodiscard]] std::map<HandleId, Closer>& closers() { return closers_; }
  [[nodiscard]] const std::map<HandleId, Closer>& closers() const { return closers_; }

  [[nodiscard]] bool empty() const { return holders_.empty(); }
  [[nodiscard]] bool are_all(const std::predicate<Holder> auto& test) const {
    return std::ranges::all_of(holders_, [&](const auto& held) { return test(held.second); });
  }

  void save(SavedKernel& saved) const;
  void restore(const SavedKernel& saved);

 private:
  std::multimap<std::int64_t, Holder> holders_;
  std::map<HandleId, Closer> closers_;
  /// A thread has let go of another's job. So a taker may have done with one that it still holds.
  bool passes_jobs_on_ = false;
  bool finishes_jobs_after_points_ = false;
};

}  // namespace perdure::kernel
