#pragma once

#include <memory>

#include "hosting/launcher.h"
#include "hosting/opening_turns.h"
#include "io/loop.h"
#include "io/network.h"
#include "names/beacon.pb.h"
#include "store/store.h"

namespace perdure::hosting {

/// How much of a shard's log is kept.
struct Limits {
  /// The copies are flushed after so long, or so many bytes. A failover or a restart applies as
  /// much.
  Duration summary_period = 3s;
  std::size_t summary_bytes = 4 << 20;
  /// Up to this, a trim waits for every member.
  std::size_t patient_bytes = 16 << 20;
  /// Past that, it waits this long for one that is in touch.
  Duration patience = 5s;
  /// Past this, writes wait for a trim.
  std::size_t untrimmed_bytes_max = 64 << 20;
  /// But not those of a volume that has less of it.
  std::size_t fair_share_bytes = 1 << 20;
  /// A standby of a busy volume keeps so much in its spool, and then applies it all. A failover to
  /// it takes about 20 ms longer for each MiB, so the planned successor keeps less.
  std::size_t spool_bytes = 8 << 20;
  std::size_t successors_spool_bytes = 1 << 20;
  /// After a restart, so many shards' standbys are too few to be worth putting off.
  int prompt_shards = 4;
};

/// A Worker that has no threads until it is first used.
class LazyWorker {
 public:
  LazyWorker(io::Loop& loop, std::string_view name, int threads)
      : loop_(loop), name_(name), threads_(threads) {}

  io::Worker* operator->() {
    if (!worker_) worker_ = loop_.make_worker(name_, threads_);
    return worker_.get();
  }
  void stop() { worker_.reset(); }

 private:
  io::Loop& loop_;
  std::string_view name_;
  int threads_;
  std::unique_ptr<io::Worker> worker_;
};

/// Says that of a server to all nodes.
using Signal = std::function<void(const std::string& server, names::Signal::Word word)>;

/// What the replicated volumes of one node share.
struct Facilities {
  io::Loop& loop;
  io::Network& network;
  store::Store& store;
  NodeId self;
  /// It has a folder for each copy.
  Path folder;
  std::unique_ptr<Launcher> launcher;
  Limits limits;
  Signal signal;
  /// Whether this node's table of names is current, and lacks that one.
  std::function<bool(const std::string& name)> is_unbound;
  /// As in names::Subscriber.
  std::function<bool()> is_a_server_missed;
  OpeningTurns opening_turns{loop, limits.prompt_shards};
  /// For copies that a server waits for, for the others, and for their digests.
  LazyWorker promoter{loop, "promote", 8};
  LazyWorker applier{loop, "apply", 2};
  LazyWorker inspector{loop, "digest", 1};

  [[nodiscard]] Path folder_of(VolumeId volume) const { return folder / volume.hex(); }
};

}  // namespace perdure::hosting
