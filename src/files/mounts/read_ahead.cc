#include "files/mounts/read_ahead.h"

#include <algorithm>

#include "outside/quirks.h"

namespace perdure::files {
namespace {

/// After so many reads in a row, it fetches twice as much as those have taken.
constexpr std::uint32_t sequential_reads = 3;
/// They are part of each checkpoint.
constexpr std::uint64_t fetch_bytes_max = 512 << 10;
constexpr Duration age_max = 100ms;

}  // namespace

std::optional<std::string> ReadAhead::take(HandleId handle, std::uint64_t offset,
                                           std::size_t size) {
  if (!goes_on(handle, offset) || size == 0 || state_.bytes().size() - state_.given() < size)
    return std::nullopt;
  if (std::chrono::abs(services_.now_outside() - Duration(state_.fetched_ns())) > age_max) {
    drop();
    return std::nullopt;
  }
  std::string bytes = state_.bytes().substr(state_.given(), size);
  state_.set_given(state_.given() + size);
  state_.set_offset(offset + size);
  return bytes;
}

void ReadAhead::note_time_told() {
  if (has_reader() && !services_.has(quirk::reads_ahead_of_clock)) drop();
}

void ReadAhead::note_write(File file) {
  const bool is_neighbour = file.device == state_.device() && file.object != state_.file();
  if (!is_neighbour || !services_.has(quirk::reads_ahead_of_writes)) drop();
}

std::size_t ReadAhead::size_to_fetch(HandleId handle, std::uint64_t offset,
                                     std::size_t size) const {
  // A parallel image reads its clocks unseen.
  if (services_.spec.has_parallel_cores() && !services_.has(quirk::reads_ahead_of_clock))
    return size;
  if (!goes_on(handle, offset) || size == 0 || state_.count() < sequential_reads) return size;
  return std::max(std::min(2 * (offset - state_.start()), fetch_bytes_max) / size * size, size);
}

void ReadAhead::keep_rest(HandleId handle, File file, std::uint64_t offset, std::size_t size,
                          std::string& fetched) {
  state_.clear_bytes();
  state_.clear_given();
  if (!goes_on(handle, offset)) {
    drop();
    state_.set_handle(handle.value());
    state_.set_device(file.device);
    state_.set_file(file.object);
    state_.set_start(offset);
  } else if (fetched.size() > size) {
    state_.mutable_bytes()->assign(fetched, size);
    state_.set_fetched_ns(services_.now_outside().count());
  }
  fetched.resize(std::min(fetched.size(), size));
  state_.set_offset(offset + fetched.size());
  state_.set_count(std::min(state_.count() + 1, sequential_reads));
}

}  // namespace perdure::files
