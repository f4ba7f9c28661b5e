#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <list>

#include "kit/core/arrival.h"

namespace perdure::kit {

/// What has arrived and has not been dealt with. Each process's arrivals stay in order, and the
/// processes take short turns, so one's backlog delays no other. Clients' credit bounds it.
class Inbox {
 public:
  /// Moves the list's first here.
  void add(Arrivals& from);
  [[nodiscard]] bool has_any_of(ProcessId process) const { return lanes_.contains(process); }

  // These leave out what is put off.
  [[nodiscard]] bool is_empty() const { return turns_.empty(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }

  /// Gives a list of one.
  [[nodiscard]] Arrivals take_next();
  /// The same for the first process whose next arrival is wanted. The list is empty if none is.
  [[nodiscard]] Arrivals take_next_if(const std::function<bool(const Arrival&)>& is_wanted);
  /// With what is put off.
  void visit(const std::function<void(const Arrival&)>& visitor) const;
  /// Keeps it until `bring_back`.
  void put_off(Arrivals one) { put_off_.splice(put_off_.end(), one); }
  /// The same for one that is older than all of those.
  void put_off_first(Arrivals one) { put_off_.splice(put_off_.begin(), one); }
  [[nodiscard]] bool has_put_off() const { return !put_off_.empty(); }
  /// Each goes before its process's other arrivals. Those processes have the next turns, or the
  /// last if they are only going on with long work.
  void bring_back();

  void drop(ConnectionId connection);

 private:
  struct Lane {
    ProcessId process;
    /// Never empty.
    Arrivals arrivals;
  };
  using Lanes = std::list<Lane>;

  [[nodiscard]] Arrivals take_first_of(ProcessId process);
  Lanes::iterator lane_of(ProcessId process);
  void retire(Lanes::iterator lane);
  void count_in(const Arrival& arrival);
  void count_out(const Arrival& arrival);

  /// The first has its turn.
  Lanes turns_;
  boost::unordered_flat_map<ProcessId, Lanes::iterator, std::hash<ProcessId>> lanes_;
  /// For the next process that needs one.
  Lanes spare_;
  /// How much of its turn the first lane has used.
  std::size_t turn_bytes_ = 0;
  std::size_t size_ = 0;
  std::size_t bytes_ = 0;
  Arrivals put_off_;
};

}  // namespace perdure::kit
