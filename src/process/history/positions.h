#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/lifetime.h"
#include "process/history/positions.pb.h"
#include "store/store.h"

namespace perdure::process {

/// The highest position that a shard has seen of each server's volume, and which servers it is
/// writing to. It outlasts the processes that saw them, so a server that starts can be checked
/// against it: docs/design/old-copies.md.
///
/// Each change rides on the shard's next record, so it is committed no later than what follows from
/// it. Before such records are forgotten or trimmed, the log gets a summary of them.
class Positions {
  struct Volume;

 public:
  /// A server that the shard has called. It stays in place, so a caller need look it up only once.
  class Server {
    friend class Positions;
    std::string name_;
    /// How many writes await its reply.
    std::size_t writes_ = 0;
    /// The log says that some do.
    bool is_logged_ = false;
    /// That of its last reply.
    Volume* volume_ = nullptr;
  };

  /// Takes up a record of the log. Give it each one, in order.
  void read(std::string_view record);

  [[nodiscard]] Server& server(const std::string& name);

  void note(const calls::Sighting& seen);
  /// The same, for a reply of that server.
  void note(Server& server, const calls::Sighting& seen);
  /// Call it before the record that the write waits for is appended, and end it once its reply has
  /// been noted, or never will be.
  void begin_write(Server& server) {
    if (server.writes_++ == 0) touched_.push_back(&server);
  }
  void end_write(Server& server);
  /// The same, until the Hold is dropped.
  Hold begin_write(const std::string& name);

  /// Null if no reply of that volume has been seen.
  [[nodiscard]] const calls::Sighting* find(const std::string& volume) const;
  /// According to the log.
  [[nodiscard]] bool is_writing_to(const std::string& server) const;

  /// Adds to an encoded record what has changed since the last one, if anything.
  void append_news(std::string& record);
  /// All that the log says only on riders, or only before `keep_from`, if anything. It is to be
  /// appended at `index` or later, in a record that is never forgotten.
  [[nodiscard]] std::optional<RecordRider> take_summary(store::LogIndex keep_from,
                                                        store::LogIndex index);

 private:
  struct Volume {
    calls::Sighting seen;
    bool is_news = false;
    /// Of the summary that has it. Empty while it is in `unsummarised_`.
    std::optional<store::LogIndex> summary = store::LogIndex{};
  };

  /// Null unless it is higher than what was known.
  Volume* raise(const calls::Sighting& seen);

  std::unordered_map<std::string, Volume> volumes_;
  std::unordered_map<std::string, Server> servers_;
  std::vector<Volume*> new_volumes_;
  std::vector<Volume*> unsummarised_;
  /// Those whose count may have come to differ from what is logged.
  std::vector<Server*> touched_;
  bool writing_is_summarised_ = true;
  /// The latest summary, if it names a server that is being written to.
  std::optional<store::LogIndex> writing_summary_;
};

}  // namespace perdure::process
