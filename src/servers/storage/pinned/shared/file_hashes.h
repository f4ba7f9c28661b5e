#pragma once

#include "base/time.h"
#include "servers/storage/files/job.h"
#include "servers/storage/files/objects.h"

namespace perdure::servers::storage {

/// The table `file_hashes`: a hash of all the bytes of each open file that is at rest. It tells the
/// copy of such a file from that of a successor with the same size, time and ends.
class FileHashes {
 public:
  FileHashes(kit::sqlite::Database& database, Objects& objects, const Waker& wake)
      : database_(database), objects_(objects), job_(wake) {}

  Result<> start();
  /// Whether that object, as it is recorded, had this file's bytes. Empty if it has no hash.
  [[nodiscard]] std::optional<bool> fits(ObjectId id, const Inode& file) const;

  /// Hashes some on another thread, since a crash gives no notice.
  void do_chores();
  [[nodiscard]] bool has_chores() const { return job_.is_started(); }
  /// Hashes them all. Only if nothing changes after this.
  void note_clean_stop();

 private:
  struct Task {
    ObjectId id;
    std::uint64_t version = 0;
    Stamp stamp;
    /// It shares no descriptor with the object's.
    Inode file;
    std::optional<std::uint64_t> hash;

    void run();
  };

  /// Visits those that lack a hash and were last changed by that time, the smallest first, for as
  /// long as `visit` says.
  void for_each_unhashed(std::int64_t changed_ns_max, const std::function<bool(Task)>& visit);
  void save(const Task& task);

  kit::sqlite::Database& database_;
  Objects& objects_;
  /// These two are the job's while it runs.
  std::vector<Task> tasks_;
  Instant rests_until_;
  Job job_;
};

}  // namespace perdure::servers::storage
