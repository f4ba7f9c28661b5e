#include "kit/core/inbox.h"

namespace perdure::kit {
namespace {

/// A turn is four small calls, or one large one.
constexpr std::size_t turn_bytes_max = 64 << 10;
constexpr std::size_t call_bytes = turn_bytes_max / 4;

}  // namespace

Inbox::Lanes::iterator Inbox::lane_of(ProcessId process) {
  const auto [entry, is_new] = lanes_.try_emplace(process);
  if (is_new) {
    if (spare_.empty()) spare_.emplace_front();
    entry->second = spare_.begin();
    entry->second->process = process;
    turns_.splice(turns_.end(), spare_, entry->second);
  }
  return entry->second;
}

void Inbox::retire(Lanes::iterator lane) {
  lanes_.erase(lane->process);
  spare_.splice(spare_.begin(), turns_, lane);
}

void Inbox::count_in(const Arrival& arrival) {
  ++size_;
  bytes_ += calls::string_bytes(arrival.operation);
}

void Inbox::count_out(const Arrival& arrival) {
  --size_;
  bytes_ -= calls::string_bytes(arrival.operation);
}

void Inbox::add(Arrivals& from) {
  count_in(from.front());
  const Arrival& arrival = from.front();
  const auto lane = lane_of(arrival.header.holder.process);
  // A message that nobody received must be back in its queue before a later one leaves.
  if (arrival.operation.code() == PERDURE_OP_UNDO_DEQUEUE) {
    turns_.splice(turns_.begin(), turns_, lane);
    turn_bytes_ = 0;
  }
  lane->arrivals.splice(lane->arrivals.end(), from, from.begin());
}

Arrivals Inbox::take_next() {
  const auto lane = turns_.begin();
  Arrivals one;
  one.splice(one.end(), lane->arrivals, lane->arrivals.begin());
  count_out(one.front());
  turn_bytes_ += call_bytes + calls::string_bytes(one.front().operation);
  if (lane->arrivals.empty()) {
    retire(lane);
  } else if (turn_bytes_ >= turn_bytes_max) {
    turns_.splice(turns_.end(), turns_, lane);
  } else {
    return one;
  }
  turn_bytes_ = 0;
  return one;
}

Arrivals Inbox::take_next_if(const std::function<bool(const Arrival&)>& is_wanted) {
  for (const Lane& lane : turns_) {
    if (is_wanted(lane.arrivals.front())) return take_first_of(lane.process);
  }
  return {};
}

Arrivals Inbox::take_first_of(ProcessId process) {
  turns_.splice(turns_.begin(), turns_, lanes_.at(process));
  return take_next();
}

void Inbox::visit(const std::function<void(const Arrival&)>& visitor) const {
  for (const Lane& lane : turns_) {
    for (const Arrival& arrival : lane.arrivals) visitor(arrival);
  }
  for (const Arrival& arrival : put_off_) visitor(arrival);
}

void Inbox::bring_back() {
  while (!put_off_.empty()) {
    const auto last = std::prev(put_off_.end());
    const auto lane = lane_of(last->header.holder.process);
    turns_.splice(last->header.is_sliced ? turns_.end() : turns_.begin(), turns_, lane);
    count_in(*last);
    lane->arrivals.splice(lane->arrivals.begin(), put_off_, last);
  }
}

void Inbox::drop(ConnectionId connection) {
  const auto is_its = [&](const Arrival& one) { return one.header.connection == connection; };
  put_off_.remove_if(is_its);
  for (auto next = turns_.begin(); next != turns_.end();) {
    const auto lane = next++;
    lane->arrivals.remove_if([&](const Arrival& one) {
      if (is_its(one)) count_out(one);
      return is_its(one);
    });
    if (lane->arrivals.empty()) retire(lane);
  }
}

}  // namespace perdure::kit
