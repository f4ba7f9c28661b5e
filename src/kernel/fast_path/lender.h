#pragma once

#include <cstdint>
#include <set>

#include "guest/address_space.h"
#include "outside/emulation.h"
#include "outside/outside.h"

namespace perdure::kernel {

class System;
struct Process;
struct Thread;

/// Lets the running thread read clocks, write output and doze inside its stub, and hands what it
/// did to Outside. None of this is saved: whether a call took this way is itself in the log.
class Lender {
 public:
  explicit Lender(outside::Outside& outside) : outside_(outside) {}

  /// The running thread has just been told this of a CPU clock, and the stub may carry on from it.
  void anchor(stub::Clock clock, Duration reading, const guest::AddressSpace& guest);
  /// The same for getrusage(2), while Process::usage_on_loan lasts. The peak that the stub repeats
  /// goes stale, so this is only for a process that asks often, for a short time, and until it maps
  /// more.
  void anchor_usage(Process& process, std::uint64_t peak_bytes, outside::Emulation emulation);
  void withdraw_usage();
  /// A thread has just written to standard output or error through this descriptor.
  void offer_output(int descriptor);
  [[nodiscard]] bool offers_output() const { return !outputs_.empty(); }
  void withdraw_output() { outputs_.clear(); }

  /// Around each run of a thread.
  void lend(guest::AddressSpace& guest, const Thread& thread, const outside::LoanTerms& terms,
            const stub::DozeTerms& doze, const stub::StartTerms& start, bool keeps_others_waiting,
            bool lends_time);
  void take_back(guest::AddressSpace& guest);
  /// Then hands Outside what the stub did, up to the next start that it has kept. It gives the
  /// bytes of that, which last until `take_back`, or none.
  [[nodiscard]] std::string_view report();
  /// Before a run that is not logged.
  void lend_clocks(guest::Processor& processor, const Thread& thread);

 private:
  void lend_output(stub::Loan& loan, const Thread& thread) const;

  outside::Outside& outside_;
  /// The CPU clocks' anchors. They hold only while one thread runs, in one life.
  stub::Loan anchored_{};
  int thread_ = 0;
  std::uint64_t resumes_ = 0;
  std::set<int> outputs_;
  /// Of the last run, and those that have yet to be reported.
  std::string records_;
  std::string_view unreported_;
};

/// For a reading that the stub has left to the kernel. It does so when the thread has had its share
/// of time, so this ends the turn.
[[nodiscard]] outside::Clocks read_clocks_for_program(System& system);

}  // namespace perdure::kernel
