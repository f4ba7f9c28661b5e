#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "io/loop.h"
#include "process/calls/side_reads.h"
#include "process/life/image.pb.h"
#include "process/pins/pinned_files.h"

namespace perdure::process {

/// A node's copies of the snapshots that its processes map (files/mounts/held_snapshots.h). It
/// reads them from their servers, piece by piece. Their bytes never change, so nothing is logged,
/// and a replay reads them as a live run does.
class Snapshots {
 public:
  Snapshots(io::Loop& loop, calls::Client& client, image::LazyFile::Pool& pool);

  /// The node's one copy. Safe on any thread.
  Result<std::shared_ptr<const Pin>> open(const SavedSnapshot& snapshot);

  /// The oldest read of one of these files, if its server is away. Call it on the loop.
  [[nodiscard]] std::optional<PageWait> find_wait(const PinnedFiles& files) const;

 private:
  struct Read {
    std::shared_ptr<const SavedSnapshot> snapshot;
    HandleId handle;
    std::uint64_t offset = 0;
    std::size_t size = 0;
    image::LazyFile::Source::Done done;
    Instant sent_at;
  };
  class Queue;
  class Source;

  void send(Read read);
  void on_outcome(CallId call, calls::Outcome outcome);

  io::Loop& loop_;
  calls::Client& client_;
  image::LazyFile::Pool& pool_;
  std::shared_ptr<Queue> queue_;
  Hold watching_;
  SideReads reads_;
  CallId last_call_;
  std::map<CallId, Read> sent_;

  /// Guards the next two.
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<const Pin>> files_;
  HandleId last_handle_;

  std::unique_ptr<io::Worker> filler_;
};

}  // namespace perdure::process
