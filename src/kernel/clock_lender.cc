#include "kernel/clock_lender.h"

#include <algorithm>

namespace perdure::kernel {
namespace {

void lend_clock(stub::ClockLoan& loan, stub::Clock clock, Duration offset) {
  loan.lent |= 1U << static_cast<unsigned>(clock);
  loan.offsets[static_cast<unsigned>(clock)] = offset.count();
}

}  // namespace

void ClockLender::anchor(stub::Clock clock, Duration reading, const guest::AddressSpace& guest,
                         std::int64_t resident_kib) {
  if (std::exchange(resumes_, outside_.resumes().count) != resumes_) anchored_ = {};
  lend_clock(anchored_, clock, reading - guest.host_cpu_time());
  if (clock == stub::Clock::usage) anchored_.resident_kib = resident_kib;
}

void ClockLender::lend(guest::AddressSpace& guest, int thread) {
  if (std::exchange(thread_, thread) != thread || resumes_ != outside_.resumes().count) {
    anchored_ = {};
  }
  const outside::ClockTerms terms = outside_.lend_clocks();
  stub::ClockLoan loan = anchored_;
  if (terms.offsets) {
    lend_clock(loan, stub::Clock::running, terms.offsets->running);
    lend_clock(loan, stub::Clock::boot, terms.offsets->boot);
    lend_clock(loan, stub::Clock::wall, terms.offsets->wall);
    loan.room = stub::readings_max;
  }
  guest.lend_clocks(loan, terms.replay);
}

void ClockLender::take_back(guest::AddressSpace& guest) {
  std::vector<std::int64_t> readings = guest.take_readings();
  if (!readings.empty()) outside_.take_readings(readings, anchored_.lent != 0);
}

}  // namespace perdure::kernel
