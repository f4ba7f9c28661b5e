#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "kit/copies/inspection.h"
#include "kit/replication.h"
#include "kit/sqlite/record.h"

namespace perdure::kit::copies {

/// The copy that a server runs on. It turns the batches into records, and knows which of them are
/// committed. WriteBehind lets no other reach the disk.
class Primary final : public Replication {
 public:
  /// Before its database is opened. It refuses a copy that is not whole.
  static Result<std::unique_ptr<Primary>> open(const Folder& folder);
  Primary(const Folder& folder, VolumeId volume, Hold lock);
  /// And once that is open.
  Result<> read_base(sqlite::Database& database);

  [[nodiscard]] VolumeId volume() const override { return volume_; }
  [[nodiscard]] Stamp flushed() const override { return flushed_; }
  [[nodiscard]] std::uint64_t last_made() const override { return last_.index; }
  [[nodiscard]] std::uint64_t last_committed() const override { return committed_; }
  std::vector<Record>& records() override { return records_; }
  [[nodiscard]] bool is_all_committed() const override { return committed_ >= last_.index; }
  void set_committed(std::uint64_t index) override { committed_ = index; }
  void set_shard_room(volumes::Room room) override {
    const std::scoped_lock lock(room_mutex_);
    shard_room_ = room;
  }
  [[nodiscard]] volumes::Room shard_room() const {
    const std::scoped_lock lock(room_mutex_);
    return shard_room_;
  }
  void compare_copies() override { wants_digest_ = true; }
  [[nodiscard]] Duration compared_at() const override { return folder_.digest_time(); }
  void interrupt() override { inspector_.interrupt(); }

  /// The next batch needs a record, even if it changes nothing.
  [[nodiscard]] bool wants_record() const { return wants_digest_; }
  /// `edits_end` numbers the edit after the batch's last.
  void add(sqlite::Changes changes, std::string_view texts, std::uint64_t edits_end);
  /// The edits before this one are committed.
  [[nodiscard]] std::uint64_t committed_edits();

  /// The last record has asked for a digest, which begins with a flush.
  [[nodiscard]] bool needs_flush() const { return digest_index_ == last_.index; }
  /// A digest is under way, and a flush will end it.
  [[nodiscard]] bool is_inspecting() const { return inspector_.is_busy(); }
  /// The flush is to save this. It ends only if it commits.
  [[nodiscard]] Progress begin_flush() { return {.stamp = flushing_ = last_}; }
  void end_flush() { flushed_ = flushing_; }
  /// When all is flushed: begins or ends a digest.
  Result<> inspect(sqlite::Database& database);
  [[nodiscard]] Copy::Job take_job() { return inspector_.take_job(); }

 private:
  Folder folder_;
  VolumeId volume_;
  Hold lock_;
  Stamp flushed_;
  Stamp flushing_;
  Stamp last_;
  std::vector<Record> records_;
  std::atomic<std::uint64_t> committed_ = 0;
  /// For each batch that may be uncommitted: its last record, and the end of its edits.
  std::deque<std::pair<std::uint64_t, std::uint64_t>> edits_ends_;
  std::uint64_t committed_edits_ = 0;
  mutable std::mutex room_mutex_;
  volumes::Room shard_room_;
  std::atomic<bool> wants_digest_ = false;
  std::optional<std::uint64_t> digest_index_;
  Inspector inspector_;
};

}  // namespace perdure::kit::copies
