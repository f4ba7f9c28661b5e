#pragma once

#include <span>
#include <string>

#include "servers/proxy/code.h"

namespace perdure::servers::proxy {

/// Finds what a client's statements have done where their own text does not show it, as in a
/// function or a trigger.
class Inspector {
 public:
  struct Findings {
    /// Empty, or the name of something that the session has or will have by its commit, and that
    /// cannot be rebuilt.
    std::string refusal;
    /// What the code of the relations that it has used may do, and the part of that which may be
    /// left for the COMMIT. Both are with their callees.
    Traits by_relations;
    Traits at_commit;
    /// The COMMIT may run checks or triggers.
    bool may_defer = false;
    bool has_written = false;
    bool has_written_for_a_server = false;
    bool has_used_relations = false;
    bool has_used_unlogged = false;
    /// Most draws take no transaction ID, and are durable only once something else is.
    bool has_used_sequence = false;
    std::size_t advisory_locks = 0;
    bool is_read_only = false;
    /// By its isolation level, or in a cursor.
    bool holds_snapshot = false;
    std::string session_user;
    std::string current_user;
  };

  Inspector(Backend& backend, Code& code) : backend_(backend), code_(code) {}

  [[nodiscard]] static std::vector<Command> probes();
  /// `probed` starts with what those gave, after statements whose own text has `shown`.
  Result<Findings> judge(std::span<const Rows> probed, const Traits& shown);
  /// Releases the session's advisory locks, and adds a refusal if it had any. `called` is all that
  /// the transaction has run.
  Result<> check_session_locks(Findings& findings, const Traits& called);
  /// LISTEN shows only after its commit. This then gives a row.
  [[nodiscard]] static Command listening();

 private:
  /// Adds what follows from holding these locks.
  Result<> judge_locks(const Rows& locks, Findings& findings);
  Result<> foresee_commit(Findings& findings);

  Backend& backend_;
  Code& code_;
};

/// What would begin another transaction like the open one. It takes no snapshot.
Result<std::string> read_begin(Backend& backend);

}  // namespace perdure::servers::proxy
