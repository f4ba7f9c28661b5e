#include "kernel/lender.h"

#include <algorithm>

#include "files/systems/streams.h"
#include "kernel/records.h"

namespace perdure::kernel {
namespace {

constexpr Duration usage_loop_time_max = 1ms;

void lend_clock(stub::Loan& loan, stub::Clock clock, Duration offset) {
  loan.lent |= 1U << static_cast<unsigned>(clock);
  loan.offsets[static_cast<unsigned>(clock)] = offset.count();
}

void lend_time(stub::Loan& loan, const outside::Clocks& offsets) {
  lend_clock(loan, stub::Clock::running, offsets.running);
  lend_clock(loan, stub::Clock::boot, offsets.boot);
  lend_clock(loan, stub::Clock::wall, offsets.wall);
  loan.room = stub::readings_max;
}

}  // namespace

void Lender::anchor(stub::Clock clock, Duration reading, const guest::AddressSpace& guest) {
  if (std::exchange(resumes_, outside_.time.resumes().count) != resumes_) anchored_ = {};
  lend_clock(anchored_, clock, reading - guest.host_cpu_time());
}

void Lender::anchor_usage(Process& process, std::uint64_t peak_bytes) {
  const Duration before = std::exchange(process.usage_asked_at, process.cpu_time.total);
  process.usage_on_loan = before > 0ns && process.cpu_time.total - before <= usage_loop_time_max;
  anchor(stub::Clock::usage, process.cpu_time.user(), process.space->guest());
  anchored_.resident_kib = static_cast<std::int64_t>(peak_bytes >> 10);
}

void Lender::withdraw_usage() { anchored_.lent &= ~(1U << std::to_underlying(stub::Clock::usage)); }

void Lender::offer_output(int descriptor) {
  if (descriptor < static_cast<int>(stub::lent_descriptors_max)) outputs_.insert(descriptor);
}

void Lender::lend(guest::AddressSpace& guest, const Thread& thread, const outside::LoanTerms& terms,
                  const stub::DozeTerms& doze, const stub::StartTerms& start) {
  if (std::exchange(thread_, thread.id) != thread.id || resumes_ != outside_.time.resumes().count) {
    anchored_ = {};
  }
  if (!thread.process.usage_on_loan) withdraw_usage();
  anchored_.system_ns = thread.process.cpu_time.system.count();
  stub::Loan loan = anchored_;
  if (terms.offsets) {
    lend_time(loan, *terms.offsets);
    lend_output(loan, thread);
    loan.doze = doze;
    loan.start = start;
  }
  guest.lend(loan, terms.replay);
}

void Lender::lend_clocks(guest::Processor& processor) {
  stub::Loan loan{};
  if (const auto offsets = outside_.loans.lend().offsets) lend_time(loan, *offsets);
  processor.lend(loan, {});
}

void Lender::lend_output(stub::Loan& loan, const Thread& thread) const {
  if (outputs_.empty() || !outside_.loans.has_room_for_output(sizeof(stub::Shared::output))) return;
  for (const int descriptor : outputs_) {
    const Result<files::FileRef> file = thread.process.descriptors.get(descriptor);
    const std::string_view stream = file ? files::output_stream_of(**file) : "";
    if (stream == outside::standard_output) loan.output_descriptors |= 1ULL << descriptor;
    if (stream == outside::standard_error) loan.error_descriptors |= 1ULL << descriptor;
  }
}

std::string Lender::take_back(guest::AddressSpace& guest) {
  use_ = guest.end_loan();
  readings_reported_ = output_reported_ = 0;
  return std::move(use_.starts);
}

void Lender::report(const std::optional<stub::KeptStart>& before) {
  const std::size_t readings_end = std::clamp<std::size_t>(
      before ? before->readings_before : SIZE_MAX, readings_reported_, use_.readings.size());
  if (readings_end == readings_reported_) return;
  const std::size_t output_end = std::clamp<std::size_t>(
      before ? before->output_bytes_before : SIZE_MAX, output_reported_, use_.output.size());
  outside_.loans.take_readings(
      std::span(use_.readings).first(readings_end).subspan(readings_reported_), anchored_.lent != 0,
      std::string_view(use_.output).substr(0, output_end).substr(output_reported_));
  readings_reported_ = readings_end;
  output_reported_ = output_end;
}

}  // namespace perdure::kernel
