#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <deque>
#include <span>

#include "base/id.h"

namespace perdure::kit {

/// What a replicated server's uncommitted records have changed, and who awaits them. A read that
/// meets neither need not wait for them. models/failover.pml has the rule.
///
/// A **subject** is as in Service::subject_of.
class InFlight {
 public:
  /// Any read may see the records through this one.
  void add_everything(std::uint64_t record) { everything_ = last_ = record; }
  /// A batch has run, and the server's last record is now this one.
  void add(std::uint64_t record, std::span<const std::uint64_t> subjects);
  /// That process has an answer which waits for the last record. Its reads must not overtake that.
  void add(ProcessId process);
  void on_committed(std::uint64_t record);

  [[nodiscard]] bool is_empty() const { return last_ <= committed_; }
  [[nodiscard]] bool holds_up(ProcessId process) const;
  [[nodiscard]] bool has_changed(std::uint64_t subject) const;

 private:
  void add_key(std::uint64_t key);

  std::uint64_t last_ = 0;
  std::uint64_t committed_ = 0;
  std::uint64_t everything_ = 0;
  /// The last record of each subject and process, whose keys may collide. The same in order.
  boost::unordered_flat_map<std::uint64_t, std::uint64_t> records_;
  std::deque<std::pair<std::uint64_t, std::uint64_t>> by_record_;
};

}  // namespace perdure::kit
