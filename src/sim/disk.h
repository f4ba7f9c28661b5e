#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "io/disk.h"
#include "sim/chance.h"

namespace perdure::sim {

/// A folder in memory that keeps no more than io::Disk promises. Use it on one thread.
class Disk final : public io::Disk {
 public:
  /// Each file's bytes, by name.
  using Image = std::map<std::string, std::string>;

  explicit Disk(Chance& chance) : chance_(chance) {}

  Result<std::vector<std::string>> list() override;
  Result<std::shared_ptr<io::File>> open(const std::string& name) override;
  Result<std::shared_ptr<io::File>> create(const std::string& name) override;
  Result<> remove(const std::string& name) override;
  Result<> sync() override;
  Result<io::DiskSpace> space() override;

  /// Keeps or loses, at random, each unsynced sector, length, creation and removal.
  void lose_power();
  /// Lets `changes` more calls change the disk, then fails them all and calls `on_frozen`. So a
  /// crash can fall between any two calls of one job.
  void freeze_after(std::uint64_t changes, std::function<void()> on_frozen);
  void thaw();

  /// What is synced.
  [[nodiscard]] Image image() const;
  /// Replaces everything: with an earlier image for an old disk, or an empty one for a wiped disk.
  void restore(const Image& image);
  void flip_bit(const std::string& name, std::uint64_t offset);

  /// Reads of any of these bytes fail, though they are sound, until `mend_reads`.
  void fail_reads(const std::string& name, std::uint64_t offset = 0,
                  std::uint64_t end = UINT64_MAX);
  void mend_reads();

  /// While the disk is full, no file can be created or grow.
  void set_full(bool full) { full_ = full; }
  /// Its files may take this much together. What they discard does not count.
  void set_size(std::uint64_t bytes) { size_bytes_ = bytes; }
  /// A failed sync forgets which sectors were unsynced, as Linux does. They can still be read.
  void fail_syncs(std::uint64_t count) { syncs_to_fail_ = count; }
  /// Since it last lost power.
  [[nodiscard]] bool has_failed_a_sync() const { return has_failed_a_sync_; }

  [[nodiscard]] std::uint64_t used_bytes() const;
  /// These two are of files, so far.
  [[nodiscard]] std::uint64_t syncs() const { return syncs_; }
  [[nodiscard]] std::uint64_t bytes_written() const { return bytes_written_; }

 private:
  class OpenFile;

  struct Inode {
    std::string cached;
    std::string synced;
    std::set<std::uint64_t> dirty_sectors;
    std::set<std::uint64_t> discarded_sectors;
    /// The first byte that cannot be read, and the one after the last.
    std::pair<std::uint64_t, std::uint64_t> unreadable;
  };
  using Folder = std::map<std::string, std::shared_ptr<Inode>>;

  Result<> allow_change();
  [[nodiscard]] std::uint64_t free_bytes() const;
  void write_back(Inode& inode, std::uint64_t percent);

  Chance& chance_;
  Folder cached_;
  Folder synced_;
  std::uint64_t size_bytes_ = 1ULL << 40;
  bool full_ = false;
  bool has_failed_a_sync_ = false;
  std::uint64_t syncs_to_fail_ = 0;
  std::uint64_t syncs_ = 0;
  std::uint64_t bytes_written_ = 0;
  std::optional<std::uint64_t> changes_left_;
  std::function<void()> on_frozen_;
};

}  // namespace perdure::sim
