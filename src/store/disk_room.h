#pragma once

#include <map>

#include "io/loop.h"
#include "io/reserve.h"
#include "store/admin.pb.h"
#include "store/open.h"
#include "store/timing.h"

namespace perdure::store {

/// So that the reserve of a small disk still holds several files of the log.
[[nodiscard]] std::uint64_t log_file_bytes_max(const io::DiskSpace& disk);

/// How much more the node's disk can take, and what its peers have said of theirs.
///
/// New blobs stop short of the last of the disk, most of which is held in an io::Reserve. That is
/// for the log, so that the commands which free space can always be committed.
class DiskRoom {
 public:
  /// Blocks for a first look at the disk.
  DiskRoom(io::Loop& loop, io::Disk& disk, const Options& options);

  /// What new blobs may take.
  [[nodiscard]] std::uint64_t room_bytes() const;
  /// What the log may take.
  [[nodiscard]] std::uint64_t log_room_bytes() const;
  /// Any less room is small beside what the node holds. What others keep on its disk plays no part.
  [[nodiscard]] std::uint64_t tight_bytes() const;
  /// As Room::headroom_bytes: a part of all that the node holds or could hold.
  [[nodiscard]] std::uint64_t headroom_bytes() const;
  /// A shard with less room than this is about to refuse its servers' writes.
  [[nodiscard]] std::uint64_t scant_bytes() const;
  /// A blob that a quorum waits for may take half of the reserve, as the log waits behind it.
  [[nodiscard]] bool admits(std::uint64_t bytes, bool is_awaited) const;
  /// Counts until the next look.
  void on_written(std::uint64_t bytes) {
    written_bytes_ += bytes;
    blob_bytes_ += bytes;
  }
  /// These two are all that the node's files hold.
  void set_blob_bytes(std::uint64_t bytes) { blob_bytes_ = bytes; }
  void set_log_bytes(std::uint64_t bytes) { log_bytes_ = bytes; }
  /// Entries count from when they are appended: those that wait, and those in the batch under way.
  void set_waiting_log_bytes(std::uint64_t bytes) { waiting_log_bytes_ = bytes; }
  void set_batch_bytes(std::uint64_t bytes) { batch_bytes_ = bytes; }
  void on_refused() { refused_at_ = now_; }
  /// Free space within files, which the file system would not take back.
  void set_unreturned_bytes(std::uint64_t bytes) { unreturned_bytes_ = bytes; }

  /// It has no room, or has lately had too little for a blob.
  [[nodiscard]] bool is_full() const;
  [[nodiscard]] bool is_low() const;
  /// Whether a node with so much room is clearly better placed than this one.
  [[nodiscard]] bool is_well_below(std::uint64_t room) const;
  [[nodiscard]] DiskStatus status() const;

  /// Runs `write` again for as long as it finds the disk full, and the reserve can free another
  /// `bytes`. Blocks, and is safe on any thread.
  auto drawing_on_reserve(std::uint64_t bytes, const auto& write) {
    for (Hold released;;) {
      auto written = write();
      if (written || written.error().code != ENOSPC) return written;
      if (!released) released = reserve_.keep_released();
      if (!reserve_.release(bytes)) return written;
    }
  }

  /// A peer that has said nothing has any amount.
  [[nodiscard]] std::uint64_t room_of(NodeId node) const;
  void on_report(NodeId peer, std::uint64_t room);
  void on_silence(NodeId peer) { silent_since_.try_emplace(peer, now_); }
  /// Of a peer that is out of touch: it has been away for no longer than a reboot may take.
  [[nodiscard]] bool may_return(NodeId peer) const;
  /// The room, if it has changed by enough to tell the peers.
  [[nodiscard]] std::optional<std::uint64_t> take_news();

  void tick();

 private:
  [[nodiscard]] std::uint64_t margin_bytes() const { return level_.wanted_bytes / 4; }

  NodeId self_;
  io::Reserve reserve_;
  io::Reserve::Level level_;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t blob_bytes_ = 0;
  std::uint64_t log_bytes_ = 0;
  std::uint64_t waiting_log_bytes_ = 0;
  std::uint64_t batch_bytes_ = 0;
  std::uint64_t unreturned_bytes_ = 0;
  std::uint64_t told_bytes_ = 0;
  std::map<NodeId, std::uint64_t> peers_;
  std::map<NodeId, Ticks> silent_since_;
  Ticks now_ = 0;
  std::optional<Ticks> refused_at_;
  bool is_looking_ = false;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
