#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <vector>

namespace perdure::lab {

/// A host's running totals at one time. Times of cores are in microseconds.
struct HostSample {
  enum Count : std::uint8_t {
    // These four add up to all the time of the cores that the lab may use.
    busy,
    stolen,
    idle_on_disk,
    idle,
    // Two shares of `busy`, of which the first includes the second.
    in_kernel,
    in_interrupts,
    // Other shares of `busy`, by who ran.
    nodes,
    programs,
    servers,
    lab,
    kernel_threads,
    read_bytes,
    written_bytes,
    sent_bytes,
    count_max,
  };
  using Counts = std::array<std::int64_t, count_max>;

  /// As lab::Time.
  std::int64_t time = 0;
  Counts counts{};
};

/// What the lab saw of one host, in one sitting.
struct HostRecord {
  /// Places in Run::machines.
  std::vector<int> machines;
  /// What to add to the times in its parts' logs.
  std::int64_t clock_shift = 0;
  std::vector<HostSample> samples;
};

}  // namespace perdure::lab
