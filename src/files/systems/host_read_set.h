#pragma once

#include <map>

#include "files/file.h"
#include "files/state.pb.h"

namespace perdure::files {

/// What an image has found among the host's files while it has held a lock there. If all of that is
/// as it was after a gap, whatever a writer did meanwhile is as if it had come before the lock.
class HostReadSet {
 public:
  using Observation = SavedHostLocks::Observation;
  /// Starts the observation's query again, or gives its answer.
  using Ask = std::function<Result<const outside::Answer*>(const Observation& observation)>;

  /// Call it as the first lock is taken. Until then nothing is known to be unchanged.
  void begin();
  void clear();

  /// The query is one of host/query.h. With `replaces`, it is news from while the lock was held.
  void note(Observation query, const calls::Outcome& outcome, bool replaces);
  /// It reads a file that was opened with that status.
  void note_read(const std::string& path, const Status& status);
  /// It asks once after each resume.
  Result<bool> are_unchanged(std::uint64_t resumes, const Ask& ask);

  void save(SavedHostLocks& saved) const;
  void restore(const SavedHostLocks& saved);

 private:
  void add(Observation observation, bool replaces);

  /// By their queries.
  std::map<std::uint64_t, Observation> read_set_;
  SavedHostLocks::Verdict verdict_;
};

}  // namespace perdure::files
