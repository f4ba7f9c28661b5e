#include "servers/proxy/keeper.h"

namespace perdure::servers::proxy {
namespace {

constexpr const char* hidden_prepare = "PREPARE or DEALLOCATE inside a function";

/// In what `probes` gives.
enum Probe : std::uint8_t { prepared_probe = 2, settings_probe };

/// How often a redo starts over because something was committed while it ran.
constexpr std::uint32_t looks_max = 4;
/// About a minute of a redo's silence, with no connection to be had that could show its cause.
constexpr int blind_stalls_max = 30;

constexpr const char* long_lock_wait =
    "SELECT FROM pg_locks WHERE pid = $1 AND waitstart < clock_timestamp() - interval '10s'";

/// Gives a row if the transaction has a lock that a program could use as a mutex. A new row is one
/// only under a unique index, and a foreign key's check shows as a RowShareLock.
constexpr const char* excluding_lock = R"(
    SELECT FROM pg_locks LEFT JOIN pg_class ON oid = relation
    WHERE pid = pg_backend_pid() AND locktype IN ('relation', 'object') AND mode <> 'AccessShareLock'
      AND relkind IS DISTINCT FROM 't' AND (
        mode <> 'RowExclusiveLock' OR NOT current_setting('track_counts')::bool
        OR pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid) > 0
        OR EXISTS (SELECT FROM pg_index WHERE indrelid = relation AND (indisunique OR indisexclusion)))
    LIMIT 1)";

std::string emptied_tables() {
  return make_error(sqlstate::connection_failure,
                    "this session has used unlogged tables, which a crash or a failover of "
                    "PostgreSQL has emptied");
}

std::string too_many_settings() {
  return make_error(sqlstate::limit_exceeded,
                    fmt::format("Perdure keeps at most {} settings", watched_settings_max));
}

std::unexpected<Error> unseen_end() { return fail(broken, "the end of a commit was not seen"); }

Result<std::string> read_servers_version(Backend& backend) {
  return TRY(backend.run({Code::servers_version, {}, "servers"})).at(0).at(0);
}

/// What a deferred trigger sets can be read only after the commit.
void doubt_late_changes(const Traits& at_commit, Mark::Commit& commit) {
  if (at_commit.has(Deed::runs_data)) commit.set_doubtful_setting("its settings");
  for (const auto& [name, scope] : at_commit.settings) {
    if (scope != local_scope) commit.set_doubtful_setting(name);
  }
}

}  // namespace

Result<> Keeper::rebuild(Mailbox& mailbox) {
  Mark& mark = client_.mark();
  const bool is_new = !mark.has_backend();
  const bool is_committed = !is_new && TRY(record_.has_committed(mark, mailbox));
  // The older rows tell a redo which commits were only these.
  if (is_committed || mark.commits() > 0) TRY(record_.sign(!client_.is_redoing()));
  *mark.mutable_backend() = record_.own_backend();
  if (continuity_.has_emptied_tables() && continuity_.has_used_unlogged()) {
    mark.set_last_word(emptied_tables());
    if (!is_committed) return check_can_go_on();
  }
  if (is_committed) {
    if (const std::string& name = mark.commit().doubtful_setting(); !name.empty()) {
      mark.set_last_word(make_error(
          sqlstate::connection_failure,
          fmt::format("Perdure cannot rebuild this session, since it cannot tell how the last "
                      "transaction left {}. That transaction has committed",
                      name)));
    }
    if (mark.commit().has_settings()) note_settings(client_, mark.commit().settings());
    mark.set_commits(mark.commits() + 1);
    client_.go_to_place();
    prepared_.adopt_changes();
    TRY(take_commit(mark.commit()));
  } else {
    mark.clear_commit();
  }
  mark.set_has_lost_private_state(mark.has_private_state());

  if (mark.cannot_redo()) {
    client_.go_to_place();
    prepared_.adopt_changes();
    prepared_.settle();
  } else {
    client_.go_to_baseline();
  }
  TRY(client_.is_redoing() ? look_for_rivals(backend_) : before_block());
  TRY(code_.read_functions());
  if (!has_password_) servers_version_ = TRY(read_servers_version(backend_));
  const std::uint64_t digest = code_.effects().digest();
  if (mark.effects_digest() == 0 || mark.cannot_redo()) mark.set_effects_digest(digest);
  has_missed_code_ = mark.effects_digest() != digest;
  TRY(settings_.restore());
  TRY(prepared_.restore());
  // So that the next rebuild knows of this backend, and frees any lock that it takes.
  return is_new ? Result<>{} : client_.flush();
}

Result<std::string> Keeper::admit(const Traits& shown) {
  const Traits traits = code_.with_callees(shown);
  if (!traits.refusal.empty()) return make_refusal(traits.refusal);
  if (!settings_.expect(traits.settings)) return too_many_settings();
  TRY(settings_.check_reads(traits.settings_read));
  TRY(check_private_state(traits));
  if (traits.has(Deed::defines_code)) code_.on_code_defined();
  may_act_outside_ |= code_.effects().may_follow_from(shown);
  shown_.add(shown);
  has_run_any_ = true;
  has_queried_ |= shown.has(Deed::takes_snapshot);
  return "";
}

bool Keeper::must_forbid_redo() const { return !has_forbidden_redo_ && may_act_outside_; }

Result<bool> Keeper::forbid_redo() {
  client_.mark().set_cannot_redo(true);
  has_forbidden_redo_ = true;
  const bool is_first_run = !has_missed_code_;
  TRY(confirm());
  return is_first_run;
}

// No earlier backend has got past this point.
Result<> Keeper::confirm() {
  has_missed_code_ = false;
  client_.mark().set_effects_digest(code_.effects().digest());
  return client_.confirm();
}

Result<> Keeper::before_block() {
  continuity_.before_transaction(TRY(backend_.run(Continuity::probe())));
  return {};
}

Result<> Keeper::note_results() {
  // A look would fix the snapshot, or bar a SET TRANSACTION.
  if (!shown_.has(Deed::takes_snapshot) || !continuity_.is_probe_due()) return {};
  const Result<Rows> probed = backend_.run(Continuity::probe());
  if (!probed && probed.error().code == rejected) return fail(broken, "a check has failed");
  continuity_.within_transaction(TRY(probed));
  return {};
}

void Keeper::on_rolled_back() {
  for (const Deed deed : {Deed::takes_snapshot, Deed::imports_snapshot,
                          Deed::sets_modes_after_query, Deed::asks_for_lock, Deed::copies}) {
    shown_.forget(deed);
  }
}

Result<> Keeper::check_redo() {
  // A look would fix the snapshot, or bar a SET TRANSACTION.
  const bool can_look = shown_.has(Deed::takes_snapshot);
  bool has_locks = shown_.has(Deed::asks_for_lock);
  bool needs_its_moment = has_locks;
  bool sees_latest = false;
  bool has_write_locks = shown_.has(Deed::writes);
  if (can_look && !shown_.has(Deed::imports_snapshot)) {
    const Inspector::Findings found =
        TRY(inspector_.judge(TRY(backend_.run_all(Inspector::probes())), shown_));
    Traits called = code_.with_callees(shown_);
    called.add(found.by_relations);
    has_locks = found.advisory_locks > 0 || called.has(Deed::asks_for_lock);
    has_write_locks =
        found.has_written && (called.has(Deed::defines_code) ||
                              !TRY(backend_.read_catalog({Command{excluding_lock}}))[0].empty());
    sees_latest = !found.holds_snapshot;
    needs_its_moment = found.holds_snapshot || has_locks || called.has(Deed::copies) ||
                       (called.has(Deed::runs_data) && found.has_written);
  }
  // Nobody held its locks between the break and the redo, and a rival that had them meanwhile need
  // have left no trace. That is harmless only if they guarded nothing outside the database.
  if (has_locks || has_write_locks) {
    const Client::OutsideUse use = TRY(client_.ask_about_outside_use());
    if (use == Client::OutsideUse::some) return client_.diverge();
    needs_its_moment |= use == Client::OutsideUse::unknown;
  }
  return needs_its_moment ? check_moment(has_locks && !sees_latest) : Result<>{};
}

Result<> Keeper::check_moment(bool may_have_waited_unseen) {
  if (continuity_.has_rival()) return client_.diverge();
  // A rival may have committed while the redo waited for its lock.
  if (may_have_waited_unseen) return require_no_rival();
  if (!TRY(continuity_.is_look_outdated())) return {};
  // Only outside the client's transaction can harmless commits be told from others.
  return client_.mark().breaks() < looks_max ? fail(broken, "a commit came during a redo")
                                             : client_.diverge();
}

Result<> Keeper::look_for_rivals(Backend& idle) {
  return continuity_.look_for_rivals(idle, [&] { return record_.signatures(idle); });
}

Result<> Keeper::check_private_state(const Traits& called) const {
  if (!called.has(Deed::uses_private_state) || !client_.mark().has_lost_private_state()) return {};
  return fail(EIO, "Perdure has rebuilt this session without what an extension kept in its memory");
}

Result<> Keeper::require_no_rival() {
  if (continuity_.has_rival()) return client_.diverge();
  const Result<std::unique_ptr<Backend>> other = connect_();
  return other && look_for_rivals(**other) && !continuity_.has_rival() ? Result<>{}
                                                                       : client_.diverge();
}

Result<> Keeper::check_stalled_redo() {
  const auto waits_for_lock = [&]() -> Result<bool> {
    const Command look{long_lock_wait, {std::to_string(backend_.pid())}};
    const std::unique_ptr<Backend> other = TRY(connect_());
    return !TRY(other->read_catalog({look}))[0].empty();
  }();
  const bool gives_up = waits_for_lock ? *waits_for_lock : ++blind_stalls_ > blind_stalls_max;
  return gives_up ? client_.diverge() : Result<>{};
}

Result<> Keeper::check_lost_redo() {
  if (!continuity_.has_emptied_tables() || !client_.mark().cannot_redo()) return {};
  const Result<std::unique_ptr<Backend>> other = connect_();
  const bool has_looked =
      other && continuity_.look_for_unlogged(**other, code_.with_callees(shown_));
  return has_looked && !continuity_.has_used_unlogged() ? Result<>{} : end_with(emptied_tables());
}

std::unexpected<Error> Keeper::refuse(std::string error) {
  is_tainted_ = true;
  return std::unexpected(Error{rejected, std::move(error)});
}

std::vector<Command> Keeper::probes() {
  std::vector<Command> commands = Inspector::probes();
  commands.push_back(prepared_.probe());
  commands.push_back(settings_.probe());
  return commands;
}

// What a transaction has dropped or replaced leaves no lock that shows whose it was.
Result<bool> Keeper::has_redefined_a_server() {
  if (servers_version_.empty() && !shown_.has(Deed::defines_code)) return false;
  const std::string own = TRY(read_servers_version(backend_));
  if (own == servers_version_) return false;
  // The server itself may have done it.
  if (const Result<std::unique_ptr<Backend>> other = connect_())
    servers_version_ = TRY(read_servers_version(**other));
  return own != servers_version_;
}

Result<bool> Keeper::approve(Inspector::Findings& found, const Traits& called) {
  TRY(inspector_.check_session_locks(found, called));
  if (!found.refusal.empty()) return refuse(make_refusal(found.refusal));
  if (!called.refusal.empty()) return refuse(make_refusal(called.refusal));
  if (!has_password_ &&
      (found.has_written_for_a_server || (found.has_written && TRY(has_redefined_a_server())))) {
    return refuse(make_error(sqlstate::insufficient_privilege,
                             "Perdure lets no client without a password change a server's tables"));
  }
  const bool has_effect = found.has_written || called.has(Deed::notifies) ||
                          ((called.has(Deed::makes_sql) || found.has_used_sequence) &&
                           !found.is_read_only && record_.can_be_written());
  if (has_effect && found.is_read_only) {
    return refuse(make_refusal("a write or a NOTIFY in a transaction that ends as READ ONLY"));
  }
  return has_effect;
}

Result<> Keeper::commit(Mark::Commit commit, bool chains) {
  const std::vector<Rows> before = TRY(backend_.run_all(probes()));
  Inspector::Findings found = TRY(inspector_.judge(before, shown_));
  // That may have read code which another session has added.
  if (!has_forbidden_redo_ && code_.effects().may_follow_from(shown_)) TRY(forbid_redo());
  if (!before[prepared_probe].empty()) found.refusal = hidden_prepare;
  Traits called = code_.with_callees(shown_);
  called.add(found.by_relations);
  const bool is_recorded = TRY(approve(found, called));
  if (!settings_.expect(called.settings)) return refuse(too_many_settings());
  TRY(settings_.check_reads(called.settings_read));
  TRY(check_private_state(called));
  TRY(client_.require_redone());
  if (called.has(Deed::uses_private_state)) client_.mark().set_has_private_state(true);
  TRY(settings_.watch_reads(called));
  const bool changes_settings = settings_.may_have_changed(before[settings_probe]);
  if (chains) commit.mutable_next()->set_begin(TRY(read_begin(backend_)));
  // The redo is over, and gave the same results.
  continuity_.enter_era();
  if (found.has_used_unlogged) continuity_.on_unlogged_used();
  // A rollback to a savepoint drops the locks that were taken since.
  const bool has_dropped_locks = has_queried_ && shown_.words.contains("rollback");
  if (has_dropped_locks) TRY(continuity_.look_for_unlogged(backend_, called));

  Mark& mark = client_.mark();
  const CommitRecord::Writer writer{found.session_user, found.current_user,
                                    called.has(Deed::imports_snapshot)};
  std::vector<Command> recording;
  if (is_recorded) {
    auto writing = record_.writing(mark.commits() + 1, writer);
    if (!writing) return refuse(writing.error().message);
    recording = std::move(*writing);
    if (changes_settings) TRY(settings_.foresee(commit));
    doubt_late_changes(found.at_commit, commit);
    *mark.mutable_commit() = commit;
    TRY(confirm());
    if (const Result<> enlisted = client_.has_file_locks() ? enlist_() : Result<>{}; !enlisted) {
      mark.clear_commit();
      return refuse(make_error(
          sqlstate::io_error,
          "Perdure's proxy cannot record a commit under a file lock: " + enlisted.error().message));
    }
  }
  std::vector<Command> probes{Inspector::listening(), Continuity::probe()};
  if (changes_settings) probes.push_back(settings_.probe());
  const std::vector<Rows> after = TRY(send_commit(std::move(recording), probes, found.may_defer));
  // From here on, only the record can say what has happened.
  if (!settings_.settle(changes_settings ? after.back() : before[settings_probe]))
    return unseen_end();
  Result<std::string> left = found.at_commit.has(Deed::makes_sql) ? find_leftovers() : "";
  if (!left) return unseen_end();
  continuity_.before_transaction(after[1]);
  if (is_recorded) {
    mark.set_commits(mark.commits() + 1);
    record_.on_committed(writer);
    continuity_.after_recorded_commit();
  } else if (found.has_used_relations || has_dropped_locks || called.has(Deed::reads)) {
    continuity_.after_reading(after[1]);
  }
  mark.clear_commit();
  if (!after[0].empty()) {
    if (!found.has_written && !called.has(Deed::notifies)) return refuse(make_refusal("LISTEN"));
    left = "LISTEN";
  }
  if (!left->empty())
    mark.set_last_word(make_refusal(*left + " in the transaction that has just committed"));
  return take_commit(std::move(commit));
}

Result<std::vector<Rows>> Keeper::send_commit(std::vector<Command> commands,
                                              const std::vector<Command>& probes, bool may_defer) {
  const std::size_t commit_at = commands.size();
  commands.push_back({"COMMIT", {}, "commit"});
  commands.insert(commands.end(), probes.begin(), probes.end());
  // Deferred checks may wait for a lock, and their triggers may give notices.
  if (may_defer) backend_.set_running(Backend::Running::clients);
  Result<std::vector<Rows>> results = backend_.run_all(commands);
  backend_.set_running(Backend::Running::own);
  for (const std::string& notice : backend_.notices()) TRY(client_.tell(notice));
  if (results) return std::vector(results->end() - std::ssize(probes), results->end());
  if (results.error().code != rejected || backend_.completed() > commit_at) return unseen_end();

  client_.mark().clear_commit();
  if (backend_.completed() == commit_at) return results;
  const std::string_view code = field_of(results.error().message, Field::code);
  if (code == sqlstate::division_by_zero) {
    return fail(EIO,
                "this session has made {} commits, but the database has another number: it was "
                "restored from a backup, or a copy of this program is using it",
                client_.mark().commits());
  }
  // The table of records may have been dropped.
  is_tainted_ |= code.starts_with("42");
  return results;
}

Result<> Keeper::take_commit(Mark::Commit commit) {
  TRY(client_.take_commit(std::move(commit)));
  on_baseline();
  return {};
}

Result<std::string> Keeper::find_leftovers() {
  std::vector<Command> commands = probes();
  commands.push_back(Continuity::probe());
  const std::vector<Rows> probed = TRY(backend_.run_all(commands));
  TRY(settings_.settle(probed[settings_probe]));
  continuity_.before_transaction(probed.back());
  if (has_queried_) continuity_.after_reading(probed.back());
  if (!probed[prepared_probe].empty()) return hidden_prepare;
  Inspector::Findings found = TRY(inspector_.judge(probed, {}));
  TRY(inspector_.check_session_locks(found, {}));
  return found.refusal;
}

Result<> Keeper::note_rolled_back_uses() {
  if (!has_queried_) return {};
  // PostgreSQL flushes a sequence only with some commit, and the client may keep the number.
  if (shown_.calls.contains("nextval") && !shown_.has(Deed::writes)) TRY(record_.sign(true));
  if (!client_.is_redoing()) continuity_.enter_era();
  const Traits called = code_.with_callees(shown_);
  if (called.has(Deed::uses_private_state)) client_.mark().set_has_private_state(true);
  return continuity_.look_for_unlogged(backend_, called);
}

Result<std::string> Keeper::check_leftovers() {
  if (!has_run_any_ || is_tainted_) return "";
  const Result<> noted = note_rolled_back_uses();
  const Result<std::string> refusal = noted ? find_leftovers() : std::unexpected(noted.error());
  if (!refusal && refusal.error().code == rejected) return fail(broken, "a check has failed");
  is_tainted_ = !TRY(refusal).empty();
  return is_tainted_ ? make_refusal(*refusal) : "";
}

Result<> Keeper::set_baseline(Baseline baseline) {
  TRY(client_.set_baseline(std::move(baseline)));
  on_baseline();
  return {};
}

void Keeper::on_baseline() {
  prepared_.settle();
  if (!continuity_.has_used_unlogged()) continuity_.enter_era();
  has_run_any_ = has_queried_ = may_act_outside_ = has_forbidden_redo_ = false;
  shown_ = {};
}

Result<> Keeper::check_can_go_on() const {
  const std::string& last_word = client_.mark().last_word();
  return last_word.empty() ? Result<>{} : end_with(last_word);
}

}  // namespace perdure::servers::proxy
