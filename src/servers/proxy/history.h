#pragma once

#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/client.h"

namespace perdure::servers::proxy {

/// Keeps `Mark.seen`, and compares the database with it after a break. A direct client would have
/// lost its connection then, and so would know that the data may have changed under it.
class History {
 public:
  History(Backend& backend, Client& client) : backend_(backend), client_(client) {}

  /// Before anything else on a new backend. It ends the session if the database may lack a commit
  /// that the session has read.
  Result<> check();
  [[nodiscard]] bool has_lost_unlogged_tables() const { return has_lost_unlogged_tables_; }
  void on_unlogged_used() { seen().set_has_used_unlogged(true); }

  /// For a time between transactions. The next two take what it gives.
  [[nodiscard]] static Command probe();
  void before_transaction(const Rows& probed);
  void after_reading(const Rows& probed);
  /// A database that has this commit has all before it, and the record shows whether it does.
  void after_recorded_commit();

  /// Before a redo. It looks for commits of others since the first run began, but for those whose
  /// IDs `harmless` gives as an array.
  Result<> look_for_rivals(const std::function<Result<std::string>()>& harmless);
  [[nodiscard]] bool has_rival() const { return has_rival_; }
  /// In the redo: it can see some commit that came after that look.
  Result<bool> is_look_outdated();

 private:
  [[nodiscard]] Mark::Seen& seen() { return *client_.mark().mutable_seen(); }
  Result<std::uint64_t> count_commits(const std::string& from, const std::string& to,
                                      const std::string& harmless);

  Backend& backend_;
  Client& client_;
  bool has_lost_unlogged_tables_ = false;
  bool has_rival_ = false;
  /// The snapshot of `look_for_rivals`.
  std::string looked_at_;
};

}  // namespace perdure::servers::proxy
