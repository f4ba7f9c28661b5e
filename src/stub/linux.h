#pragma once

#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include <cstdint>
#include <ctime>

#include "stub/abi.h"

/// The stub's only way to the host. It has no C library.
namespace perdure::stub {

inline constexpr std::uint64_t page_bytes = 4096;

/// With no reservation, so that address space costs nothing until it is touched.
inline constexpr int file_map_flags = MAP_PRIVATE | MAP_FIXED | MAP_NORESERVE;
inline constexpr int shared_map_flags = MAP_SHARED | MAP_FIXED | MAP_NORESERVE;
inline constexpr int anonymous_map_flags = file_map_flags | MAP_ANONYMOUS;

/// Linux never runs it: it waits for the node's answer.
inline constexpr int doorbell_call = SYS_sched_yield;

/// The stub's timers, as Linux numbers them. See starts.h and clock_cache.h.
inline constexpr int start_timer_id = 0;
inline constexpr int clock_timer_id = 1;

inline constexpr std::uint32_t thread_flags =
    CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_PARENT_SETTID;

/// The calling thread's, which holds its stack. Only the first starts on another.
inline Shared& shared() {
  std::uint64_t stack = 0;
  asm("mov %%rsp, %0" : "=r"(stack));
  const bool is_inside = stack - shared_address < threads_max * shared_spacing;
  return *reinterpret_cast<Shared*>(is_inside ? stack & -shared_spacing : shared_address);
}

/// Returns a negated errno value on failure.
inline long system_call(long number, std::uint64_t a = 0, std::uint64_t b = 0, std::uint64_t c = 0,
                        std::uint64_t d = 0, std::uint64_t e = 0, std::uint64_t f = 0) {
  register std::uint64_t r10 asm("r10") = d;
  register std::uint64_t r8 asm("r8") = e;
  register std::uint64_t r9 asm("r9") = f;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(a), "S"(b), "d"(c), "r"(r10), "r"(r8), "r"(r9)
               : "rcx", "r11", "memory");
  return number;
}

template <typename T>
std::uint64_t address_of(T* pointer) {
  return reinterpret_cast<std::uint64_t>(pointer);
}

inline constexpr std::int64_t nanoseconds_in_second = 1'000'000'000;

inline std::int64_t read_host_clock(clockid_t clock) {
  timespec now{};
  system_call(SYS_clock_gettime, clock, address_of(&now));
  return now.tv_sec * nanoseconds_in_second + now.tv_nsec;
}

[[noreturn]] inline void exit_with(int status) {
  system_call(SYS_exit_group, status);
  __builtin_unreachable();
}

/// Exits, telling the node why, if `result` is a failure.
inline void require(Step step, long result) {
  if (result >= 0) return;
  shared().mailbox.failed_step = step;
  shared().mailbox.failed_errno = static_cast<std::int32_t>(-result);
  exit_with(1);
}

}  // namespace perdure::stub
