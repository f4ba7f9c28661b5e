#pragma once

#include <optional>
#include <string>

#include "servers/proxy/commit_record.h"
#include "servers/proxy/continuity.h"
#include "servers/proxy/inspector.h"
#include "servers/proxy/prepared.h"

namespace perdure::servers::proxy {

/// Ends each of a session's transactions so that the notes can rebuild it, and rebuilds it from
/// them. models/postgres_commit.pml has the protocol.
class Keeper {
 public:
  /// One try at a second connection of the session's login, to look from outside its transaction.
  using Connect = std::function<Result<std::unique_ptr<Backend>>()>;
  /// Makes this backend one of the Committers.
  using Enlist = std::function<Result<>()>;

  Keeper(Backend& backend, Client& client, CommitRecord record, Continuity& continuity,
         Connect connect, Enlist enlist, bool has_password)
      : backend_(backend),
        client_(client),
        record_(std::move(record)),
        continuity_(continuity),
        connect_(std::move(connect)),
        enlist_(std::move(enlist)),
        has_password_(has_password) {}

  /// Settles any commit whose outcome is open, and brings the backend to the baseline. The client
  /// is then there too, unless its mark says that there can be no redo.
  Result<> rebuild(Mailbox& mailbox);

  /// Before a statement of the client's is sent. It gives an ErrorResponse if that must not run.
  Result<std::string> admit(const Traits& traits);
  /// What has been admitted may act outside the database, so `forbid_redo` comes before it runs.
  [[nodiscard]] bool must_forbid_redo() const;
  /// Once it returns, no crash makes the open transaction run again. False if it may have run once
  /// already, and so must fail.
  Result<bool> forbid_redo();
  /// Just before a client's BEGIN, with nothing under way.
  Result<> before_block();
  /// That is worth its round trip before an implicit transaction too.
  [[nodiscard]] bool has_idled() const { return continuity_.is_start_stale(); }
  /// The next transaction may begin with no new baseline.
  void on_rolled_back();
  /// After a redo of a transaction whose results the client had before its end. A redo runs later
  /// than the first run did, which equal results do not always hide. This fails as `broken` if that
  /// may have made a difference.
  Result<> check_redo();
  /// The same if anybody else has committed since the first run began. The backend may be busy.
  Result<> require_no_rival();
  /// For Backend::on_stalled_redo. The first run got its locks, and the program may since have
  /// taken one on another connection, so a redo that waits long for a lock is given up.
  Result<> check_stalled_redo();
  /// Once this backend is given up. It ends the session if a redo may have differed because
  /// unlogged tables were emptied, which the client's retry would not show.
  Result<> check_lost_redo();
  /// Commits the open transaction, tells `commit.reply`, and sets the baseline. If it is
  /// `rejected`, nothing has been committed, and the transaction may still be open.
  Result<> commit(Mark::Commit commit, bool chains);
  /// Between transactions. It gives an ErrorResponse if one that failed has left something behind.
  Result<std::string> check_leftovers();
  /// Between transactions, before the client is told that one has ended.
  Result<> note_start() { return continuity_.note_start(record_); }
  /// Inside a sound transaction, before the client is told that a request is over.
  Result<> note_results();
  Result<> set_baseline(Baseline baseline);

  [[nodiscard]] Prepared& prepared() { return prepared_; }
  /// The backend has something that the notes lack, and is to be replaced at the next baseline.
  [[nodiscard]] bool is_tainted() const { return is_tainted_; }
  /// Fails if the client has had its commit's outcome, but the session cannot go on from there.
  [[nodiscard]] Result<> check_can_go_on() const;

 private:
  Result<> confirm();
  /// For a redo that is complete, and that would give other results at another moment.
  Result<> check_moment(bool may_have_waited_unseen);
  Result<> look_for_rivals(Backend& idle);
  Result<bool> has_redefined_a_server();
  [[nodiscard]] Result<> check_private_state(const Traits& called) const;
  Result<> note_rolled_back_uses();
  Result<> take_commit(Mark::Commit commit);
  void on_baseline();
  /// Fails as `rejected` if the transaction must not commit. Else it gives whether that is
  /// recorded.
  Result<bool> approve(Inspector::Findings& found, const Traits& called);
  /// Runs these and the COMMIT, and gives the rows of `probes`, which follow.
  Result<std::vector<Rows>> send_commit(std::vector<Command> commands,
                                        const std::vector<Command>& probes, bool may_defer);
  /// The Inspector's probes, and then those of prepared statements and of settings.
  [[nodiscard]] std::vector<Command> probes();
  /// Between transactions. It gives the name of anything that cannot be rebuilt.
  Result<std::string> find_leftovers();
  std::unexpected<Error> refuse(std::string error);

  Backend& backend_;
  Client& client_;
  CommitRecord record_;
  Continuity& continuity_;
  Connect connect_;
  Enlist enlist_;
  bool has_password_;
  Prepared prepared_{backend_, client_};
  SettingsWatch settings_{backend_, client_};
  Code code_{backend_, settings_};
  Inspector inspector_{backend_, code_};
  /// These five are of the statements since the baseline.
  bool has_run_any_ = false;
  bool has_queried_ = false;
  bool may_act_outside_ = false;
  bool has_forbidden_redo_ = false;
  /// By their own text. The Inspector may learn only afterwards what they have called.
  Traits shown_;
  /// The rebuild has found code that the last backend may have run without knowing its effects.
  bool has_missed_code_ = false;
  /// Only without a password: the version of the servers' definitions, if there are any.
  std::string servers_version_;
  bool is_tainted_ = false;
  int blind_stalls_ = 0;
};

}  // namespace perdure::servers::proxy
