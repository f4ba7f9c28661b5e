#pragma once

#include <deque>
#include <memory>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "base/id.h"
#include "io/loop.h"
#include "node/responder.h"
#include "node/watching/event_files.h"

namespace perdure::node {

/// What has happened on a node. Events are written off the loop, within a fifth of a second, and
/// are dropped if the disk will not take them.
class EventLog {
 public:
  EventLog(io::Loop& loop, NodeId self, Path folder);
  /// Writes what is left.
  ~EventLog();

  /// `key` is for an event that every node records.
  void note(std::string_view kind, std::string_view subject, std::string_view text,
            std::string_view key = {});
  /// For a command's reply, so that a crash of the node loses no event of what it has confirmed.
  /// It does not wait for a disk that has stalled.
  void after_writes(Task done);
  void serve(const remote::EventQuery& query, Responder responder);

 private:
  void flush();
  /// Those that wait for no more than the first `count` events.
  void release_waiters(std::uint64_t count);

  io::Loop& loop_;
  NodeId self_;
  Path folder_;
  /// Only for the worker, while that exists.
  EventWriter writer_{folder_};
  std::vector<remote::Event> unwritten_;
  /// How many events there have been, and how many of them the worker has finished with.
  std::uint64_t noted_ = 0;
  std::uint64_t written_ = 0;
  /// Each with the `noted_` that it waits for.
  std::deque<std::pair<std::uint64_t, Task>> waiters_;
  /// A wait has run out, and no write has ended since.
  bool is_stalled_ = false;
  Hold patience_;
  bool has_warned_ = false;
  Hold timer_;
  /// One thread, so that a query follows the writes before it.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::node
