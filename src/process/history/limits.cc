#include "process/history/limits.h"

#include <algorithm>
#include <array>

namespace perdure::process {
namespace {

using outside::Retention;

/// One of the limits that drop output or journals.
struct Limit {
  bool (Retention::*is_set)() const;
  std::uint64_t (Retention::*get)() const;
  void (Retention::*set)(std::uint64_t);
  void (Retention::*clear)();
};

constexpr std::array limits{Limit{&Retention::has_output_bytes, &Retention::output_bytes,
                                  &Retention::set_output_bytes, &Retention::clear_output_bytes},
                            Limit{&Retention::has_output_age_s, &Retention::output_age_s,
                                  &Retention::set_output_age_s, &Retention::clear_output_age_s},
                            Limit{&Retention::has_journal_bytes, &Retention::journal_bytes,
                                  &Retention::set_journal_bytes, &Retention::clear_journal_bytes},
                            Limit{&Retention::has_journal_age_s, &Retention::journal_age_s,
                                  &Retention::set_journal_age_s, &Retention::clear_journal_age_s}};

}  // namespace

Retention differing_limits(Retention present, const Retention& stated) {
  for (const auto& [is_set, get, set, clear] : limits) {
    if ((stated.*is_set)() && (stated.*get)() == (present.*get)()) (present.*clear)();
  }
  return present;
}

Retention without(Retention all, const Retention& some) {
  for (const Limit& limit : limits) {
    if ((some.*limit.is_set)()) (all.*limit.clear)();
  }
  return all;
}

Retention looser_of(Retention one, const Retention& other) {
  for (const auto& [is_set, get, set, clear] : limits) {
    if ((one.*is_set)() && (other.*is_set)()) {
      (one.*set)(std::max((one.*get)(), (other.*get)()));
    } else {
      (one.*clear)();
    }
  }
  return one;
}

}  // namespace perdure::process
