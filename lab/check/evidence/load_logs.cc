#include <cstdio>
#include <ctime>
#include <ranges>

#include "lab/check/evidence/load.h"
#include "lab/check/parallel.h"

namespace perdure::lab::check {
namespace {

/// Of a line that starts like "2027-01-10 19:17:43.123 ".
std::optional<Time> time_of(std::string_view line) {
  const std::string stamp(line.substr(0, 23));
  std::tm fields{};
  const char* rest = ::strptime(stamp.c_str(), "%Y-%m-%d %H:%M:%S.", &fields);
  if (rest == nullptr) return std::nullopt;
  return ::timegm(&fields) * second + std::atoi(rest) * millisecond;
}

/// That of the last sitting of its host to begin before `time`.
Time clock_shift_at(const Run& run, int machine, Time time) {
  std::optional<Time> shift;
  for (const HostRecord& host : run.host_records) {
    if (std::ranges::count(host.machines, machine) == 0 || host.samples.empty()) continue;
    if (!shift || host.samples.front().time <= time + host.clock_shift) shift = host.clock_shift;
  }
  return shift.value_or(0);
}

}  // namespace

std::vector<LogLine> parse_log(std::string_view log) {
  std::vector<LogLine> lines;
  for (const auto piece : std::views::split(log, '\n')) {
    const std::string_view line(piece.begin(), piece.end());
    const std::optional<Time> time = time_of(line);
    const std::size_t level_end = line.find(": ");
    if (time && level_end != std::string_view::npos)
      lines.push_back({*time, std::string(line.substr(level_end + 2))});
  }
  return lines;
}

void load_logs(const Path& folder, Evidence& evidence) {
  evidence.logs.resize(evidence.run.machines.size());
  in_parallel(evidence.logs.size(), [&](std::size_t machine) {
    const Path file = folder / "logs" / fmt::format("node-{}.log", machine);
    evidence.logs[machine] = parse_log(read_file(file).value_or(""));
    for (LogLine& line : evidence.logs[machine])
      line.time += clock_shift_at(evidence.run, static_cast<int>(machine), line.time);
  });
}

}  // namespace perdure::lab::check
