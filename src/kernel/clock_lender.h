#pragma once

#include <cstdint>

#include "guest/address_space.h"
#include "outside/outside.h"

namespace perdure::kernel {

/// Lets the running thread read clocks inside its stub, and hands what it read to Outside. None of
/// this is saved: whether a reading took this way is itself in the log.
class ClockLender {
 public:
  explicit ClockLender(outside::Outside& outside) : outside_(outside) {}

  /// The running thread has just been told this of a CPU clock, and the stub may carry on from it.
  void anchor(stub::Clock clock, Duration reading, const guest::AddressSpace& guest,
              std::int64_t resident_kib = 0);

  /// Around each run of a thread.
  void lend(guest::AddressSpace& guest, int thread);
  void take_back(guest::AddressSpace& guest);

 private:
  outside::Outside& outside_;
  /// The CPU clocks' anchors. They hold only while one thread runs, in one life.
  stub::ClockLoan anchored_{};
  int thread_ = 0;
  std::uint64_t resumes_ = 0;
};

}  // namespace perdure::kernel
