#pragma once

#include <map>
#include <set>

#include "calls/call.pb.h"
#include "kit/sqlite/database.h"
#include "servers/storage/pinned/holders/observation.pb.h"

namespace perdure::servers::storage {

/// Between two times since 1970.
struct Period {
  std::int64_t began_ns = 0;
  std::int64_t ended_ns = 0;
};

/// The table `visitors`: the processes that use this server under a lock on another.
///
/// This server does not know when that lock was really held. So it notes when the host's programs
/// changed what a visitor has seen, and is later asked about each gap of the lock's server.
class Visitors {
 public:
  explicit Visitors(kit::sqlite::Database& database) : database_(database) {}

  /// Also after a rollback.
  void load();
  [[nodiscard]] bool has_unsaved() const { return !unsaved_.empty(); }
  void save();

  [[nodiscard]] bool empty() const { return visitors_.empty(); }
  [[nodiscard]] bool has(ProcessId process) const { return visitors_.contains(process); }
  /// Takes in what a call says of its process's locks. True if that has ended an earlier visit.
  bool note_call(ProcessId process, const calls::Operation::Locks& locks);
  void erase(ProcessId process);
  [[nodiscard]] std::vector<ProcessId> all() const;

  // These two do nothing for a process that is no visitor.
  void note_change(ProcessId process, Period period);
  /// What it has seen has changed while this server was down.
  void bar(ProcessId process);

  [[nodiscard]] bool is_barred(ProcessId process) const;
  [[nodiscard]] bool has_change_in(ProcessId process, Period period) const;

 private:
  kit::sqlite::Database& database_;
  std::map<ProcessId, Visitor> visitors_;
  std::set<ProcessId> unsaved_;
};

}  // namespace perdure::servers::storage
