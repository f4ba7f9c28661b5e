#include "process/life/logged_loans.h"

#include "io/loop_lock.h"

namespace perdure::process {

outside::LoanTerms LoggedLoans::lend() {
  const io::OnLoop lock;
  streams_.on_loan();
  outside::LoanTerms terms = clocks_.lend();
  if (has_change_()) terms.doze_until.reset();
  if (terms.offsets) terms.next_call = calls_.foreseen_call();
  terms.is_live = tape_.is_live();
  terms.is_awaited = tape_.is_awaited();
  if (const Entry* next = tape_.foresee_step(); next != nullptr && next->has_turn_end())
    terms.turn_end = &next->turn_end();
  return terms;
}

void LoggedLoans::take_readings(std::span<const stub::Note> readings, bool has_cpu_time,
                                std::string_view output) {
  const io::OnLoop lock;
  const Entry* entry =
      clocks_.take_readings(readings, has_cpu_time, streams_.acceptable_part_of(output));
  if (entry != nullptr) streams_.apply(*entry);
}

bool LoggedLoans::has_room_for_output(std::size_t bytes) const {
  const io::OnLoop lock;
  return streams_.has_room_for(bytes);
}

void LoggedLoans::note_turn_end(std::string_view how) {
  const io::OnLoop lock;
  tape_.observe(Entry::kTurnEnd, 0, [&](Entry& entry) { entry.mutable_turn_end()->assign(how); });
}

}  // namespace perdure::process
