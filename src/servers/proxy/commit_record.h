#pragma once

#include <string>
#include <vector>

#include "servers/proxy/upstream.h"

namespace perdure::servers::proxy {

/// A session's rows in PostgreSQL, whose keys differ only in their last 32 bits. Each role has a
/// table of its own, so that no session runs a trigger or trusts a row of another role's.
///
/// The counts above 0 add up to the session's commits. Nearly all are in the row under the
/// session's own ID. A row whose count is below 0 names a backend on which the session was rebuilt.
class CommitRecord {
 public:
  /// On a new backend. It writes nothing.
  static Result<CommitRecord> open(Backend& backend, std::string session, std::string process,
                                   Upstream& upstream);
  /// If it is missing and the role may.
  Result<> make_table();

  [[nodiscard]] const Mark::Backend& own_backend() const { return own_; }
  [[nodiscard]] bool can_be_written() const { return has_table_; }
  /// Returns once that backend has gone, and so can commit nothing more. Those of another site are
  /// only waited for: this site was restored from that one's backup, which may still be running.
  Result<> end_backend(const Mark::Backend& old, Mailbox& mailbox);
  /// Ends the mark's backend, and gives whether the mark's open commit has happened. It fails if
  /// the count is not the session's. A synchronous standby may lack that commit until `sign`.
  Result<bool> has_committed(const Mark& mark, Mailbox& mailbox);
  /// Adds a row for this backend. What was read before is then on the synchronous standbys too.
  Result<> sign(bool drops_older);
  /// The same, for the sake of those standbys. It tries again while PostgreSQL refuses the row.
  Result<> sign_patiently(Mailbox& mailbox);
  /// Adds this start of PostgreSQL, by its time, to a list in the table's comment, unless it is
  /// there. A backup that was taken while PostgreSQL was down lacks all later ones. False if the
  /// role cannot.
  Result<bool> note_start(const std::string& time);
  /// As of `open`.
  [[nodiscard]] bool has_noted_start(const std::string& time) const {
    return starts_.contains(' ' + time + ';');
  }
  /// The IDs of the transactions that have signed for this role, or noted a start, as an array.
  Result<std::string> signatures(Backend& idle) const;

  struct Writer {
    std::string session_user;
    std::string current_user;
    /// Its snapshot may be older than the session's row, which it then could not update.
    bool has_imported_snapshot = false;
  };
  /// What raises the count to this one. It divides by zero if the count was not one less.
  [[nodiscard]] Result<std::vector<Command>> writing(std::uint64_t count,
                                                     const Writer& writer) const;
  void on_committed(const Writer& writer) {
    counted_apart_ += writer.has_imported_snapshot ? 1 : 0;
  }
  Result<> erase();

 private:
  CommitRecord(Backend& backend, std::string session, std::string process, Upstream& upstream)
      : backend_(&backend),
        upstream_(&upstream),
        session_(std::move(session)),
        process_(std::move(process)) {}

  Result<> look();
  Result<std::uint64_t> read();
  [[nodiscard]] std::string new_key() const;
  /// As a condition in SQL.
  [[nodiscard]] std::string is_own_row() const;
  Result<> await_end(const Mark::Backend& backend, Mailbox& mailbox);
  /// In a transaction of its own, as the role that logged in.
  static Result<Rows> run_alone(Backend& backend, Command command);
  Result<Rows> run_alone(Command command) { return run_alone(*backend_, std::move(command)); }

  Backend* backend_;
  Upstream* upstream_;
  std::string session_;
  std::string process_;
  Mark::Backend own_;
  std::string user_;
  /// These two are quoted.
  std::string role_;
  std::string schema_;
  std::string starts_;
  bool has_schema_ = false;
  bool has_table_ = false;
  /// The commits that have rows of their own.
  std::uint64_t counted_apart_ = 0;
};

}  // namespace perdure::servers::proxy
