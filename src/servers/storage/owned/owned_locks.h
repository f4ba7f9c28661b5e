#pragma once

#include <unordered_set>

#include "servers/storage/operations/locks.h"

namespace perdure::servers::storage::owned {

/// No program of the host can take an owned volume's locks, so they have no gaps, and a start has
/// nothing to check.
///
/// But a visitor's lock is on another server, and in a gap of that one an operator's command may
/// change files here under it. So it notes when a command has changed what a visitor has seen.
/// Read sets are only in memory: after a start, a visitor counts as having seen everything.
class OwnedLocks final : public Locks {
 public:
  explicit OwnedLocks(kit::sqlite::Database& database)
      : Locks(database, Path(database.file()) += "-wal"), visitors_(database) {}

  /// At a start, and after a batch is undone.
  void load();
  [[nodiscard]] bool has_unsaved() const { return visitors_.has_unsaved(); }
  void save() { visitors_.save(); }
  /// A committed change is made, so no loan outlasts its batch.
  void after_batch() {
    give_back_loans([](ProcessId /*process*/) { return false; });
  }
  /// Of one process, or of all.
  void end_visits(std::optional<ProcessId> process);

  // Each is about a node, or about one name in that folder.
  void note_observation(const kit::Call& call, ObjectId id, std::string_view name = {});
  void note_change(const kit::Call& call, ObjectId id, std::string_view name = {});

 private:
  void forget(ProcessId process) override;
  Result<> note_call(const kit::Call& call) override;
  std::optional<Period> gap_after(ProcessId process, std::int64_t ended_ns) override;
  Result<> check_visitor(ProcessId process, Period gap) override;

  Visitors visitors_;
  /// Hashes. A visitor that is missing here has seen everything.
  std::map<ProcessId, std::unordered_set<std::uint64_t>> read_set_;
  /// Those that holders had before the volume was converted, oldest first.
  std::map<ProcessId, std::vector<Period>> gaps_;
};

}  // namespace perdure::servers::storage::owned
