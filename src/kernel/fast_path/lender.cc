#include "kernel/fast_path/lender.h"

#include <algorithm>

#include "files/systems/streams.h"
#include "kernel/bytes.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

constexpr Duration usage_loop_time_max = 1ms;
constexpr std::uint64_t exact_usage_answers = 64;
constexpr Duration usage_age_max = 50ms;
/// For a thread that keeps reading the clock while others wait.
constexpr Duration turn_time_max = 10ms;

void lend_clock(stub::Loan& loan, stub::Clock clock, Duration offset) {
  loan.lent |= 1U << static_cast<unsigned>(clock);
  loan.offsets[static_cast<unsigned>(clock)] = offset.count();
}

void lend_time(stub::Loan& loan, const outside::Clocks& offsets) {
  lend_clock(loan, stub::Clock::running, offsets.running);
  lend_clock(loan, stub::Clock::boot, offsets.boot);
  lend_clock(loan, stub::Clock::wall, offsets.wall);
  loan.room = sizeof(stub::Shared::records);
}

void lend_ids(stub::Loan& loan, const Thread& thread) {
  loan.process_id = thread.process.id;
  loan.thread_id = thread.id;
}

}  // namespace

void Lender::anchor(stub::Clock clock, Duration reading, const guest::AddressSpace& guest) {
  if (std::exchange(resumes_, outside_.time.resumes().count) != resumes_) anchored_ = {};
  lend_clock(anchored_, clock, reading - guest.host_cpu_time());
}

void Lender::anchor_usage(Process& process, std::uint64_t peak_bytes,
                          outside::Emulation emulation) {
  const Duration before = std::exchange(process.usage_asked_at, process.cpu_time.total);
  process.usage_on_loan = before > 0ns && process.cpu_time.total - before <= usage_loop_time_max;
  if (!emulation.has(quirk::plain_clock_reads) && ++process.usage_answers > exact_usage_answers)
    process.usage_on_loan = true;
  anchored_.usage_until = (process.cpu_time.user() + usage_age_max).count();
  anchor(stub::Clock::usage, process.cpu_time.user(), process.space->guest());
  anchored_.resident_kib = static_cast<std::int64_t>(peak_bytes >> 10);
}

void Lender::withdraw_usage() { anchored_.lent &= ~(1U << std::to_underlying(stub::Clock::usage)); }

void Lender::offer_output(int descriptor) {
  if (descriptor < static_cast<int>(stub::lent_descriptors_max)) outputs_.insert(descriptor);
}

void Lender::lend(guest::AddressSpace& guest, const Thread& thread, const outside::LoanTerms& terms,
                  const stub::DozeTerms& doze, const stub::StartTerms& start,
                  bool keeps_others_waiting, bool lends_time) {
  if (std::exchange(thread_, thread.id) != thread.id || resumes_ != outside_.time.resumes().count) {
    anchored_ = {};
  }
  if (!thread.process.usage_on_loan) withdraw_usage();
  anchored_.system_ns = thread.process.cpu_time.system.count();
  stub::Loan loan = anchored_;
  if (terms.offsets) {
    loan.room = sizeof(stub::Shared::records);
    if (lends_time) lend_time(loan, *terms.offsets);
    lend_output(loan, thread);
    if (lends_time) loan.doze = doze;
    loan.start = start;
    loan.streak_ns_max = (keeps_others_waiting ? turn_time_max : Duration::max()).count();
  }
  if (!keeps_others_waiting) {
    lend_ids(loan, thread);
    loan.parent_id = thread.process.parent;
  }
  guest.lend(loan, terms.replay);
}

void Lender::lend_clocks(guest::Processor& processor, const Thread& thread) {
  stub::Loan loan{.mode = stub::Loan::Mode::unlogged};
  lend_ids(loan, thread);
  if (const auto offsets = outside_.loans.lend().offsets) lend_time(loan, *offsets);
  processor.lend(loan, {});
}

void Lender::lend_output(stub::Loan& loan, const Thread& thread) const {
  if (outputs_.empty() || !outside_.loans.has_room_for_output(stub::output_bytes_max)) return;
  for (const int descriptor : outputs_) {
    const Result<files::FileRef> file = thread.process.descriptors.get(descriptor);
    const std::string_view stream = file ? files::output_stream_of(**file) : "";
    if (stream == outside::standard_output) loan.output_descriptors |= 1ULL << descriptor;
    if (stream == outside::standard_error) loan.error_descriptors |= 1ULL << descriptor;
  }
}

void Lender::take_back(guest::AddressSpace& guest) { unreported_ = records_ = guest.end_loan(); }

std::string_view Lender::report() {
  using Kind = stub::Record::Kind;
  std::vector<stub::Note> notes;
  std::string output;
  std::string_view start;
  notes.reserve(unreported_.size() / sizeof(stub::Record));
  while (const auto record = leading<stub::Record>(unreported_)) {
    const std::string_view payload = unreported_.substr(sizeof *record, record->size);
    unreported_.remove_prefix(
        std::min(unreported_.size(), sizeof *record + stub::padded(record->size)));
    if (record->kind == Kind::start) {
      start = payload;
      break;
    }
    notes.push_back({record->value, record->repeats});
    if (record->kind == Kind::note) continue;
    output += to_bytes<std::uint32_t>(2 * payload.size() + (record->kind == Kind::error ? 1 : 0));
    output += payload;
  }
  if (!notes.empty()) outside_.loans.take_readings(notes, anchored_.lent != 0, output);
  return start;
}

outside::Clocks read_clocks_for_program(System& system) {
  if (!system.has(quirk::plain_clock_reads)) system.schedule.turn_left = 0;
  return system.outside().time.read_clocks();
}

}  // namespace perdure::kernel
