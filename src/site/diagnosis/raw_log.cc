#include "site/diagnosis/raw_log.h"

#include <sys/uio.h>
#include <unistd.h>

#include <chrono>
#include <tuple>

namespace perdure::site {

void write_to_log(std::string_view line) {
  const std::array<iovec, 2> parts{
      {{const_cast<char*>(line.data()), line.size()}, {const_cast<char*>("\n"), 1}}};
  std::ignore = TEMP_FAILURE_RETRY(::writev(STDERR_FILENO, parts.data(), parts.size()));
}

// The C library's calendar takes a lock.
LogTime::LogTime() {
  namespace chrono = std::chrono;
  const auto now = chrono::floor<chrono::milliseconds>(chrono::system_clock::now());
  const auto day = chrono::floor<chrono::days>(now);
  const chrono::year_month_day date(day);
  const chrono::hh_mm_ss time(now - day);
  fmt::format_to_n(text_.data(), text_.size(), "{:04}-{:02}-{:02} {:02}:{:02}:{:02}.{:03}",
                   static_cast<int>(date.year()), static_cast<unsigned>(date.month()),
                   static_cast<unsigned>(date.day()), time.hours().count(), time.minutes().count(),
                   time.seconds().count(), time.subseconds().count());
}

}  // namespace perdure::site
