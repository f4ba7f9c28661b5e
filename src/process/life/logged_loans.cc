#include "process/life/logged_loans.h"

#include "io/loop_lock.h"

namespace perdure::process {

outside::LoanTerms LoggedLoans::lend() {
  const io::OnLoop lock;
  streams_.on_loan();
  outside::LoanTerms terms = clocks_.lend();
  if (has_change_()) terms.doze_until.reset();
  if (terms.offsets) terms.next_call = calls_.table().foreseen_call();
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

}  // namespace perdure::process
