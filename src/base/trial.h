#pragma once
// A trial's switches and histograms, in memory that all parts share with tools/benchmark/trial.py.
#include <fcntl.h>
#include <sys/mman.h>
#include <algorithm>
#include <atomic>
#include <cmath>
#include "base/time.h"
namespace perdure::trial {
enum Stage { gate, server_write, server_read, commit, wal, upkeep, batch, late, inbox };
inline std::atomic<long>* page() {
  static std::atomic<long> none[2048];
  static void* shared = ::mmap(nullptr, sizeof none, PROT_READ | PROT_WRITE, MAP_SHARED, ::open("/dev/shm/trial", O_RDWR | O_CLOEXEC), 0);
  return shared == MAP_FAILED ? none : static_cast<std::atomic<long>*>(shared);
}
inline long knob(int number) { return page()[number]; }
inline Instant now() { return std::chrono::steady_clock::now(); }
inline void note(Stage stage, Duration taken) {
  ++page()[64 + 64 * stage + std::clamp<int>(4 * std::log2(std::max(taken / 1us, 16L) / 16.0), 0, 63)];
}
}
