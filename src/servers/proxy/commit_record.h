#pragma once

#include <string>
#include <vector>

#include "servers/proxy/backend.h"
#include "servers/proxy/notes.pb.h"

namespace perdure::servers::proxy {

/// A session's row in PostgreSQL, which counts its commits. Each role has a table of its own, so
/// that no session runs a trigger or trusts a row of another role's.
class CommitRecord {
 public:
  /// On a new backend. It makes the table if that is missing and the role may.
  static Result<CommitRecord> open(Backend& backend, std::string session, std::string process);

  [[nodiscard]] const Mark::Backend& own_backend() const { return own_; }
  [[nodiscard]] bool can_be_written() const { return has_table_; }
  /// Returns once that backend has gone, and so can commit nothing more.
  Result<> end_backend(const Mark::Backend& old, Mailbox& mailbox);
  /// The count is on the synchronous standbys too, by the time that it is given.
  Result<std::uint64_t> read();
  /// What writes the count in a transaction that now has that session's user and current user.
  [[nodiscard]] Result<std::vector<Command>> writing(std::uint64_t count,
                                                     const std::string& session_user,
                                                     const std::string& current_user) const;
  Result<> erase();

 private:
  CommitRecord(Backend& backend, std::string session, std::string process)
      : backend_(&backend), session_(std::move(session)), process_(std::move(process)) {}

  Result<> look();
  /// In a transaction of its own, as the role that logged in.
  Result<Rows> run_alone(Command command);

  Backend* backend_;
  std::string session_;
  std::string process_;
  Mark::Backend own_;
  std::string user_;
  /// These two are quoted.
  std::string role_;
  std::string schema_;
  bool has_schema_ = false;
  bool has_table_ = false;
};

}  // namespace perdure::servers::proxy
