#pragma once

#include <functional>
#include <string>
#include <vector>

#include "image/snapshot.h"
#include "io/loop.h"
#include "process/history/history.h"

namespace perdure::process {

/// Takes one checkpoint from a process's pause to its record: compresses it off the loop, puts its
/// blobs on a quorum, and only then appends. Destroying it earlier abandons the checkpoint.
class CheckpointWriter {
 public:
  struct Draft {
    /// Without its blobs, and with its streams unsealed.
    Checkpoint checkpoint;
    Standing standing;
    /// Runs on the packer. Null if the checkpoint has no Image.
    std::move_only_function<std::string()> serialise_image;
    /// About how many bytes that gives.
    std::size_t image_bytes = 0;
    image::Snapshot snapshot;
    /// Each runs on the packer, and gives a rotten blob of a pinned file anew.
    std::vector<std::function<PackedBlob()>> lost_chunks;
    /// The snapshot's new ones, once they are packed.
    std::vector<PackedBlob> shortcuts;
    store::Urgency urgency = store::Urgency::urgent;
    /// As in store::PutHints.
    std::optional<Instant> due;
  };

  /// `on_appended` may destroy this object. `on_progress` follows each step before that.
  CheckpointWriter(
      io::Worker& packer, History& history, Draft draft, std::function<void(LogIndex)> on_appended,
      Task on_progress = [] {});

  [[nodiscard]] bool is_packing() const { return is_packing_; }
  [[nodiscard]] std::size_t packed_bytes() const { return packed_bytes_; }

 private:
  void pack_more();
  static std::vector<PackedBlob> pack(Draft& draft, store::Store& store, Instant late_at);
  [[nodiscard]] store::PutHints hints_for(const PackedBlob& blob) const;
  void put(std::vector<PackedBlob> blobs);
  void on_step_done();

  io::Worker& packer_;
  History& history_;
  std::function<void(LogIndex)> on_appended_;
  Task on_progress_;
  /// It is the packer's during a job.
  std::shared_ptr<Draft> draft_;
  std::vector<Hold> holds_;
  /// Jobs and puts.
  std::size_t steps_left_ = 0;
  bool is_packing_ = true;
  std::size_t packed_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace perdure::process
