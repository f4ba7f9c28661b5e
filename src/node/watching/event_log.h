#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/id.h"
#include "io/loop.h"
#include "node/responder.h"
#include "node/watching/event_files.h"

namespace perdure::node {

/// What has happened on a node. Nothing waits for it: events reach the disk off the loop, within a
/// fifth of a second, and are dropped if the disk will not take them.
class EventLog {
 public:
  EventLog(io::Loop& loop, NodeId self, Path folder);
  /// Writes what is left.
  ~EventLog();

  /// `key` is for an event that every node records.
  void note(std::string_view kind, std::string_view subject, std::string_view text,
            std::string_view key = {});
  void serve(const remote::EventQuery& query, Responder responder);

 private:
  void flush();

  io::Loop& loop_;
  NodeId self_;
  Path folder_;
  /// Only for the worker, while that exists.
  EventWriter writer_{folder_};
  std::vector<remote::Event> unwritten_;
  /// Those too that the worker has yet to finish.
  std::size_t backlog_ = 0;
  bool has_warned_ = false;
  Hold timer_;
  /// One thread, so that a query follows the writes before it.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::node
