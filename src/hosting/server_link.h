#pragma once

#include <deque>
#include <memory>

#include "hosting/hand_over.h"
#include "hosting/trimmer.h"
#include "volumes/replicated/records.pb.h"

namespace perdure::hosting {

/// The owner's end of "volumes.records/1", after the greeting. It appends one server's records in
/// order, and tells it what is committed and confirmed. Destroying it ends that server's leases.
class ServerLink {
 public:
  struct Events {
    std::function<void(std::uint64_t index)> on_flushed;
    /// It may destroy the ServerLink.
    std::function<void()> on_close;
  };

  /// No question is confirmed before `leases_from`.
  ServerLink(Facilities& facilities, ShardId shard, volumes::VolumeLog& log, Trimmer& trimmer,
             HandOver& hand_over, const volumes::Volume& volume, Instant leases_from,
             std::unique_ptr<io::Link> link, Events events);

  /// Call it after each commit, and when the log may have room again.
  void advance();
  void ask_for_digests();
  /// Whether the server has said anything since the last call.
  [[nodiscard]] bool take_sign_of_life() { return std::exchange(has_spoken_, false); }
  /// How long its oldest record has waited to be committed.
  [[nodiscard]] Duration commit_wait() const;
  /// Whether it has had a lease.
  [[nodiscard]] bool has_served() const { return told_.confirmed() > 0; }

 private:
  /// A record that waits for its blob, for room, or for those before it.
  struct Waiting {
    volumes::ServerRecord record;
    std::uint64_t question = 0;
    Duration patience{};
    Instant came_at;
    /// Its blob's, until a quorum has them.
    store::Bytes unsaved;
    Hold blob;
  };
  struct Appended {
    store::LogIndex index;
    std::uint64_t record = 0;
    std::uint64_t question = 0;
    Instant came_at;
  };

  void on_message(std::string_view bytes);
  void queue(volumes::ToOwner& message);
  void append_waiting();
  void tell();

  Facilities& facilities_;
  ShardId shard_;
  volumes::VolumeLog& log_;
  Trimmer& trimmer_;
  HandOver& hand_over_;
  const volumes::Volume& volume_;
  VolumeId id_;
  std::unique_ptr<io::Link> link_;
  Events events_;
  /// The server bounds both.
  std::deque<Waiting> waiting_;
  std::deque<Appended> appended_;
  /// The last question that a quorum has answered.
  std::uint64_t confirmed_ = 0;
  std::uint64_t committed_;
  /// The record that the server has flushed, or has been asked to.
  std::uint64_t flushing_;
  volumes::ToServer told_;
  bool has_spoken_ = true;
  /// It is set until earlier servers' leases have ended.
  io::Timer lease_wait_{facilities_.loop, [this] { tell(); }};
  Lifetime lifetime_;
};

}  // namespace perdure::hosting
