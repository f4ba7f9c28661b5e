#include "remote/words.h"

#include <fmt/chrono.h>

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
  std::string line;
  line.reserve(text.size());
  for (const char letter : text) {
    const auto code = static_cast<unsigned char>(letter);
    if (code >= 0x80 && code < 0xa0 && line.ends_with('\xc2')) {
      // Terminals obey the controls from U+0080 to U+009F too.
      line.pop_back();
      line += fmt::format("\\u{:04x}", code);
    } else if (code >= ' ' && code != 0x7f) {
      line += letter;
    } else {
      line += letter == '\n' ? "\\n" : fmt::format("\\x{:02x}", code);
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
