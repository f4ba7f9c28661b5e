#include "base/thread_cache.h"

#include <pthread.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstddef>
#include <utility>

/// Null unless the program has jemalloc.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, std::size_t* old_size,
                                     void* value, std::size_t size);

namespace perdure {
namespace {

constinit thread_local ThreadCacheBase* first_cache = nullptr;

void release_unused_stack() {
  constexpr std::ptrdiff_t page_bytes = 4096;
  /// For this function's own frame, and those that it calls.
  constexpr std::ptrdiff_t margin_bytes = 2 * page_bytes;
  pthread_attr_t attributes;
  // The main thread's stack is not mapped in advance.
  if (::gettid() == ::getpid() || ::pthread_getattr_np(::pthread_self(), &attributes) != 0) return;
  void* bottom = nullptr;
  std::size_t size = 0;
  ::pthread_attr_getstack(&attributes, &bottom, &size);
  ::pthread_attr_destroy(&attributes);
  const std::ptrdiff_t unused =
      static_cast<char*>(__builtin_frame_address(0)) - static_cast<char*>(bottom) - margin_bytes;
  if (unused > 0 && std::cmp_less(unused, size)) {
    ::madvise(bottom, unused / page_bytes * page_bytes, MADV_DONTNEED);
  }
}

}  // namespace

ThreadCacheBase::ThreadCacheBase() : next_(std::exchange(first_cache, this)) {}

void release_thread_memory() {
  for (ThreadCacheBase* cache = first_cache; cache != nullptr; cache = cache->next_) {
    cache->release();
  }
  release_unused_stack();
  if (::mallctl != nullptr) ::mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
}

}  // namespace perdure
