#include "process/history/leftovers.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "outside/output.h"

namespace perdure::process {

namespace {

/// Each archive is named in every base. So past the first few, one takes at least this much room.
constexpr int cheap_archives = 16;
constexpr std::uint64_t charge_bytes_min = 1 << 20;
/// That would not bound them for a process with a huge limit, or none.
constexpr int archives_max = 1024;

}  // namespace

bool holds_leftovers(std::string_view stream) { return stream.starts_with(outside::leftovers); }

std::string earlier_leftovers(int number) {
  return fmt::format("{}/{}", outside::leftovers, number);
}

void put_leftovers(StreamList& streams, std::string_view name, std::string archive) {
  const auto found = std::ranges::find(streams, name, &Stream::name);
  Stream& stream = found != streams.end() ? *found : *streams.Add();
  stream.Clear();
  stream.set_name(std::string(name));
  stream.set_tail(std::move(archive));
}

bool pass_on_leftovers(StreamList& streams, std::string_view latest, std::uint64_t disk_bytes_max) {
  StreamList archives = take_leftovers(streams);
  std::map<std::string, Stream*> by_name;
  for (Stream& archive : archives) by_name[archive.name()] = &archive;
  std::uint64_t room = disk_bytes_max == 0 ? UINT64_MAX : disk_bytes_max / 4;
  int kept = 0;
  bool keeps_latest = false;
  for (int number = 0; number <= archives.size() && kept < archives_max; ++number) {
    Stream* archive = by_name[number == 0 ? std::string(latest) : earlier_leftovers(number)];
    if (archive == nullptr) continue;
    const std::uint64_t least = kept < cheap_archives ? 0 : charge_bytes_min;
    const std::uint64_t charge = kept == 0 ? 0 : std::max(end_of(*archive), least);
    if (charge > room) continue;
    room -= charge;
    archive->set_name(earlier_leftovers(++kept));
    *streams.Add() = std::move(*archive);
    keeps_latest |= number == 0;
  }
  return keeps_latest;
}

bool would_drop_leftovers(const StreamList& streams, bool may_leave_more,
                          std::uint64_t disk_bytes_max) {
  StreamList archives;
  for (const Stream& stream : streams) {
    if (holds_leftovers(stream.name()) && stream.name() != upgrade_leftovers)
      *archives.Add() = stream;
  }
  // The latest is kept whatever its size.
  if (may_leave_more) put_leftovers(archives, outside::leftovers, {});
  const int count = archives.size();
  pass_on_leftovers(archives, outside::leftovers, disk_bytes_max);
  return archives.size() < count;
}

int count_leftovers(const StreamList& streams) {
  return static_cast<int>(std::ranges::count_if(streams, holds_leftovers, &Stream::name));
}

StreamList take_leftovers(StreamList& streams) {
  StreamList archives;
  for (Stream& stream : std::exchange(streams, {})) {
    StreamList& list = holds_leftovers(stream.name()) ? archives : streams;
    *list.Add() = std::move(stream);
  }
  return archives;
}

}  // namespace perdure::process
