#pragma once

#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "io/disk.h"
#include "io/timer.h"
#include "store/disk_room.h"
#include "store/peers/mesh.h"

namespace perdure::store {

/// The latest incarnation of each server that has asked for its name: docs/design/old-copies.md.
///
/// A node sends what it knows to its peers ahead of any later vote or acknowledgement, and keeps it
/// on its disk. So whoever counts a quorum has heard of every fence that a member of it had.
class Fences {
 public:
  /// Blocks while it reads. `files` are those on `disk`. `on_saved` follows each try to save.
  Fences(io::Loop& loop, io::Disk& disk, std::span<const std::string> files, DiskRoom& room,
         Mesh& mesh, Task on_saved);

  /// `on_fence` is given those that are known now, and then each that is raised, here or by a peer.
  Hold watch(std::function<void(const wire::Fence&)> on_fence);
  /// The peers hear even of those that are not new, since the server is evidently still waiting.
  void raise(const wire::FenceList& list);
  /// The same, but the peers hear only of what is new.
  void note(const wire::FenceList& list) { merge(list, false); }
  /// Only on this node. Incarnation 0 removes it.
  void lower(const wire::Fence& fence);
  /// Whether another start has been admitted with this one's `incarnation`, or a later one.
  [[nodiscard]] bool has_rival(const wire::Fence& start) const;
  /// Says whether all that has been raised so far is on the disk. It may do so inside this call,
  /// and does not wait long for a disk that has stalled.
  void when_kept(std::move_only_function<void(bool is_kept)> done);
  [[nodiscard]] bool is_saving() const { return is_saving_; }

  void on_session(NodeId peer);

 private:
  /// A name and a volume.
  using Key = std::pair<std::string, std::string>;
  struct Known {
    std::uint64_t incarnation = 0;
    std::uint64_t admitted = 0;
    std::uint64_t nonce = 0;
    Instant told_at;
  };
  struct Waiter {
    std::uint64_t version;
    Instant deadline;
    std::move_only_function<void(bool)> done;
  };

  void merge(const wire::FenceList& list, bool renews);
  [[nodiscard]] wire::FenceList all() const;
  void tell(NodeId peer, const std::string& list);
  void save();
  void answer_waiters(std::uint64_t tried_version);

  io::Loop& loop_;
  io::Disk& disk_;
  DiskRoom& room_;
  Mesh& mesh_;
  Task on_saved_;
  std::function<void(const wire::Fence&)> on_fence_;
  std::map<Key, Known> known_;
  /// Rises with each change. What was read at the start may not have been synced.
  std::uint64_t version_ = 1;
  std::uint64_t kept_version_ = 0;
  /// The highest that has been in a file's name.
  std::uint64_t file_number_ = 0;
  bool is_saving_ = false;
  Instant save_began_;
  bool has_failed_ = false;
  /// Oldest first.
  std::vector<Waiter> waiters_;
  io::Timer patience_{loop_, [this] { answer_waiters(kept_version_); }};
  /// Made at the first change.
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace perdure::store
