#pragma once

#include "base/time.h"

namespace perdure {

/// Memory that a thread keeps only to be quicker. Declare it `thread_local`. A node has dozens of
/// threads that are busy for a moment and then sleep, and each gives such memory up once it is
/// idle.
class ThreadCacheBase {
 public:
  ThreadCacheBase(const ThreadCacheBase&) = delete;
  ThreadCacheBase& operator=(const ThreadCacheBase&) = delete;

 protected:
  ThreadCacheBase();
  ~ThreadCacheBase() = default;

 private:
  friend void release_thread_memory();
  virtual void release() = 0;

  ThreadCacheBase* next_;
};

template <typename Value>
class ThreadCache final : ThreadCacheBase {
 public:
  Value& operator*() { return value_; }
  Value* operator->() { return &value_; }

 private:
  void release() override { value_ = Value(); }

  Value value_;
};

/// A thread that has had nothing to do for this long should call `release_thread_memory`.
inline constexpr Duration thread_idle_time = 500ms;

/// Empties this thread's ThreadCaches and the allocator's cache for it, and returns the unused part
/// of its stack to the host.
void release_thread_memory();

}  // namespace perdure
