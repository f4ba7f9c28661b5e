#pragma once

// Where the hosts' time went.

#include <nlohmann/json.hpp>
#include <set>

#include "lab/record/run.h"

namespace perdure::lab::check {

/// What some hosts did in a span, added up.
class HostTime {
 public:
  /// Of the hosts of these machines.
  HostTime(const Run& run, const std::set<int>& machines, Span span);

  /// Of their cores' time. Null without samples.
  [[nodiscard]] nlohmann::ordered_json percent(HostSample::Count count) const;
  /// With or without a disk request.
  [[nodiscard]] nlohmann::ordered_json idle_percent() const;
  /// Every count, for the mean host. Null without samples.
  [[nodiscard]] nlohmann::ordered_json table() const;

 private:
  [[nodiscard]] nlohmann::ordered_json percent_of(double time_us) const;

  std::array<double, HostSample::count_max> grown_{};
  std::size_t hosts_ = 0;
};

/// The mean host in the steady span, and each host's stolen and idle time then.
[[nodiscard]] nlohmann::ordered_json steady_hosts_of(const Run& run);

}  // namespace perdure::lab::check
