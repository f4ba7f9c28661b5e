#include "cli/watching/event_reader.h"

#include <unistd.h>

#include <algorithm>

#include "node/watching/event_files.h"

namespace perdure::cli {

Result<remote::Chronicle> EventReader::next() {
  const auto query_for = [&](NodeId node) {
    remote::EventQuery query = query_;
    if (const auto known = through_ns_.find(node); known != through_ns_.end()) {
      query.set_after_ns(known->second);
      query.clear_count();
    }
    return query;
  };
  remote::NodeReplies replies = fleet_.ask_every_node([&](NodeId node) {
    remote::Request request;
    *request.mutable_events() = query_for(node);
    return request;
  });

  remote::Chronicle chronicle;
  std::optional<Error> denial;
  for (const site::Part& part : fleet_.site().parts_of(site::Kind::node)) {
    const NodeId node{part.number};
    Result<remote::Reply>& reply = replies.at(node);
    if (!reply && ::access((part.dir() / "events").c_str(), R_OK) != 0) {
      if (reply.error().code == EACCES) denial = reply.error();
      chronicle.silent.push_back(node);
      continue;
    }
    auto found = reply ? std::move(*reply->mutable_events())
                       : node::read_events(part.dir(), query_for(node));
    if (!found) {
      chronicle.silent.push_back(node);
      continue;
    }
    remote::EventPage& page = *found;
    // After a clock has stepped back, `after_ns` lets earlier times through.
    if (!through_ns_.contains(node)) {
      auto& events = *page.mutable_events();
      const auto early = std::ranges::remove_if(
          events, [&](const remote::Event& event) { return event.time_ns() <= query_.after_ns(); });
      events.erase(early.begin(), early.end());
    }
    through_ns_[node] = page.through_ns();
    chronicle.add(std::move(page));
  }
  if (denial && through_ns_.empty()) return std::unexpected(*denial);
  chronicle.settle(repeats_, std::exchange(is_first_, false) ? query_.count() : 0);
  return chronicle;
}

}  // namespace perdure::cli
