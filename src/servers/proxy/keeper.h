#pragma once

#include <string>

#include "servers/proxy/commit_record.h"
#include "servers/proxy/inspector.h"
#include "servers/proxy/prepared.h"

namespace perdure::servers::proxy {

/// Ends each of a session's transactions so that the notes can rebuild it, and rebuilds it from
/// them. models/postgres_commit.pml has the protocol.
class Keeper {
 public:
  Keeper(Backend& backend, Client& client, CommitRecord record)
      : backend_(backend), client_(client), record_(std::move(record)) {}

  /// Settles any commit whose outcome is open, and brings the backend to the baseline. The client
  /// is then there too, unless its mark says that there can be no redo.
  Result<> rebuild(Mailbox& mailbox);

  /// Before a statement of the client's is sent. It gives an ErrorResponse if that must not run.
  [[nodiscard]] std::string admit(const Traits& traits);
  /// What has been admitted may act outside the database, so `forbid_redo` comes before it runs.
  [[nodiscard]] bool must_forbid_redo() const;
  /// Once it returns, no crash makes the open transaction run again. False if it may have run once
  /// already, and so must fail.
  Result<bool> forbid_redo();
  /// Commits the open transaction, tells `commit.reply`, and sets the baseline. If it is
  /// `rejected`, nothing has been committed, and the transaction may still be open.
  Result<> commit(Mark::Commit commit, bool chains);
  /// Between transactions. It gives an ErrorResponse if one that failed has left something behind.
  Result<std::string> check_leftovers();
  Result<> set_baseline(Baseline baseline);

  [[nodiscard]] Prepared& prepared() { return prepared_; }
  /// The backend has something that the notes lack, and is to be replaced at the next baseline.
  [[nodiscard]] bool is_tainted() const { return is_tainted_; }
  /// Fails if the client has had its commit's outcome, but the session cannot go on from there.
  [[nodiscard]] Result<> check_can_go_on() const;

 private:
  Result<bool> has_committed(Mailbox& mailbox);
  Result<> confirm();
  Result<> take_commit(Mark::Commit commit);
  /// Passes on their notices, since they run the client's deferred triggers.
  Result<std::vector<Rows>> run_aloud(const std::vector<Command>& commands);
  std::unexpected<Error> refuse(std::string error);

  Backend& backend_;
  Client& client_;
  CommitRecord record_;
  Prepared prepared_{backend_, client_};
  SettingsWatch settings_{backend_, client_};
  Inspector inspector_{backend_, settings_};
  /// These four are of the statements since the baseline.
  bool has_run_any_ = false;
  bool may_act_outside_ = false;
  bool has_forbidden_redo_ = false;
  /// By their own text. The Inspector may learn only afterwards what they have called.
  Traits shown_;
  /// The rebuild has found code that the last backend may have run without knowing its effects.
  bool has_missed_code_ = false;
  bool is_tainted_ = false;
  /// Empty, or an ErrorResponse.
  std::string last_word_;
};

}  // namespace perdure::servers::proxy
