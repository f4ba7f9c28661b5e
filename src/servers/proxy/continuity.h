#pragma once

#include <optional>
#include <string>

#include "servers/proxy/backend.h"
#include "servers/proxy/client.h"
#include "servers/proxy/commit_record.h"
#include "servers/proxy/traits.h"

namespace perdure::servers::proxy {

/// Keeps `Mark.seen`, and compares the database with it after a break. A direct client would have
/// lost its connection then, and so would know that the data may have changed under it.
class Continuity {
 public:
  Continuity(Backend& backend, Client& client) : backend_(backend), client_(client) {}

  /// Before anything is written on a new backend. It ends the session if the database may lack a
  /// commit that the session has read. One that `has_open_commit` lacks none.
  Result<> check(bool has_open_commit);
  /// After that. An older backup may have outgrown the loss, but lacks the start that was noted
  /// when the session last read. With no such note, a restart ends the session.
  [[nodiscard]] Result<> check_starts(const CommitRecord& record) const;
  /// Between transactions. It notes this start once the session has read something.
  Result<> note_start(CommitRecord& record);
  /// There are unlogged tables, which have been emptied since the last backend.
  [[nodiscard]] bool has_emptied_tables() const { return has_emptied_tables_; }
  /// The session has seen nothing of what they held.
  void enter_era();
  [[nodiscard]] bool has_used_unlogged() { return seen().has_used_unlogged(); }
  void on_unlogged_used() { seen().set_has_used_unlogged(true); }
  /// Judges that by the names in `called`, for statements whose locks a rollback has dropped.
  Result<> look_for_unlogged(Backend& backend, const Traits& called);

  /// The next three take what it gives.
  [[nodiscard]] static Command probe();
  void before_transaction(const Rows& probed);
  void within_transaction(const Rows& probed);
  void after_reading(const Rows& probed);
  /// `within_transaction` is worth its round trip.
  [[nodiscard]] bool is_probe_due() const;
  /// The session has idled since `before_transaction`, and what others committed meanwhile would
  /// count against the next one.
  [[nodiscard]] bool is_start_stale() const;
  /// A database that has this commit has all before it, and the record shows whether it does.
  void after_recorded_commit();

  /// In a redo, or before one. It looks for commits of others since the first run began, but for
  /// those whose IDs `harmless` gives as an array. `idle` is any backend with no transaction.
  Result<> look_for_rivals(Backend& idle, const std::function<Result<std::string>()>& harmless);
  [[nodiscard]] bool has_rival() const { return has_rival_; }
  /// In the redo: it can see some commit that came after that look.
  Result<bool> is_look_outdated();

 private:
  [[nodiscard]] Mark::Seen& seen() { return *client_.mark().mutable_seen(); }

  Backend& backend_;
  Client& client_;
  bool has_emptied_tables_ = false;
  std::string era_;
  /// Set if the session has read before a restart. Empty if no note of a start covers that.
  std::optional<std::string> expected_start_;
  bool has_tried_to_note_start_ = false;
  std::chrono::steady_clock::time_point started_at_;
  std::chrono::steady_clock::time_point probed_at_;
  bool has_rival_ = false;
  /// As of `look_for_rivals`.
  Mark::Moment looked_at_;
};

}  // namespace perdure::servers::proxy
