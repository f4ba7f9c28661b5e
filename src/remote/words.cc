#include "remote/words.h"

#include <fmt/chrono.h>

#include <boost/locale/utf.hpp>

#include "base/seconds.h"

namespace perdure::remote {

std::string in_words(Duration duration) {
  if (duration < 10s) return fmt::format("{:.1f} s", in_seconds(duration));
  if (duration < 2min) return fmt::format("{} s", duration / 1s);
  if (duration < 2h) return fmt::format("{} min", duration / 1min);
  if (duration < 48h) return fmt::format("{} h", duration / 1h);
  return fmt::format("{} d", duration / 24h);
}

std::string as_one_line(std::string_view text) {
  namespace utf = boost::locale::utf;
  std::string line;
  line.reserve(text.size());
  for (const auto* next = text.begin(); next != text.end();) {
    const auto* const first = next;
    const utf::code_point code = utf::utf_traits<char>::decode(next, text.end());
    if (code == utf::illegal || code == utf::incomplete || code < ' ' || code == 0x7f) {
      next = first + 1;
      line += code == '\n' ? "\\n" : fmt::format("\\x{:02x}", static_cast<unsigned char>(*first));
    } else if (code >= 0x80 && code < 0xa0) {
      // Terminals obey the controls from U+0080 to U+009F too.
      line += fmt::format("\\u{:04x}", code);
    } else {
      line.append(first, next);
    }
  }
  return line;
}

std::string node_of(const ProcessInfo& process) {
  return process.node() == no_node ? "-" : fmt::format("node-{}", process.node());
}

std::string state_of(const ProcessInfo& process) {
  return process.state() == ProcessInfo::exited ? fmt::format("exited ({})", process.exit_status())
                                                : ProcessInfo::State_Name(process.state());
}

std::string time_of(const Event& event) {
  const Duration time(event.time_ns());
  return fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:03}Z", fmt::gmtime(std::time_t{time / 1s}),
                     time % 1s / 1ms);
}

std::string line_of(const Event& event) {
  return as_one_line(fmt::format("{}  node-{:<3} {:<16}  {}: {}", time_of(event), event.node(),
                                 event.kind(), event.subject(), event.text()));
}

}  // namespace perdure::remote
