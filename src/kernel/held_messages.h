#pragma once

#include <algorithm>
#include <cerrno>
#include <concepts>
#include <cstdint>
#include <map>

#include "base/id.h"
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
  };

  /// Of a closed handle whose messages outside::Messages keeps.
  struct Closer {
    /// The process that may still work on them.
    int process = 0;
    std::int64_t messages = 0;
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

  void on_change_by(int thread) {
    for (auto& [message, holder] : holders_)
      holder.may_be_shared |= holder.thread != thread || passes_jobs_on_;
  }
  /// At the start of an ack or the like.
  void on_letting_go_by(int thread, std::int64_t message) {
    const auto [first, last] = holders_.equal_range(message);
    const auto is_own = [&](const auto& held) { return held.second.thread == thread; };
    passes_jobs_on_ |= first != last && std::none_of(first, last, is_own);
  }
  void on_telling_by(int process) {
    for (auto& [message, holder] : holders_) holder.may_be_passed_on |= holder.process == process;
  }

  /// Call before `on_closed`.
  void on_kept(HandleId handle, int process) {
    const auto is_its = [&](const auto& held) { return held.second.handle == handle; };
    closers_[handle] = {process, std::ranges::count_if(holders_, is_its)};
  }
  [[nodiscard]] std::map<HandleId, Closer>& closers() { return closers_; }
  [[nodiscard]] const std::map<HandleId, Closer>& closers() const { return closers_; }

  [[nodiscard]] bool empty() const { return holders_.empty(); }
  [[nodiscard]] bool are_all(const std::predicate<Holder> auto& test) const {
    return std::ranges::all_of(holders_, [&](const auto& held) { return test(held.second); });
  }

  void save(SavedKernel& saved) const {
    saved.set_passes_jobs_on(passes_jobs_on_);
    for (const auto& [message, holder] : holders_) {
      SavedHeldMessage& entry = *saved.add_held_messages();
      entry.set_handle(holder.handle.value());
      entry.set_message(message);
      entry.set_thread(holder.thread);
      entry.set_process(holder.process);
      entry.set_can_be_set_aside(holder.can_be_set_aside);
      entry.set_may_be_shared(holder.may_be_shared);
      entry.set_may_be_passed_on(holder.may_be_passed_on);
    }
    for (const auto& [handle, closer] : closers_) {
      (*saved.mutable_queue_closers())[handle.value()] = closer.process;
      (*saved.mutable_kept_messages())[handle.value()] = closer.messages;
    }
  }
  void restore(const SavedKernel& saved) {
    passes_jobs_on_ = saved.passes_jobs_on();
    for (const SavedHeldMessage& entry : saved.held_messages()) {
      on_taken(entry.message(),
               {HandleId{entry.handle()}, entry.thread(), entry.process(), entry.can_be_set_aside(),
                entry.may_be_shared(), entry.may_be_passed_on()});
    }
    for (const auto& [handle, process] : saved.queue_closers())
      closers_[HandleId{handle}].process = process;
    for (const auto& [handle, count] : saved.kept_messages())
      closers_[HandleId{handle}].messages = count;
  }

 private:
  std::multimap<std::int64_t, Holder> holders_;
  std::map<HandleId, Closer> closers_;
  /// A thread has let go of another's job. So a taker may have done with one that it still holds.
  bool passes_jobs_on_ = false;
};

}  // namespace perdure::kernel
