#include "servers/proxy/keeper.h"

namespace perdure::servers::proxy {
namespace {

constexpr const char* hidden_prepare = "PREPARE or DEALLOCATE inside a function";

/// In what `probes` gives.
enum Probe : std::uint8_t { prepared_probe = 2, settings_probe };

/// How often a redo starts over because something was committed while it ran.
constexpr std::uint32_t looks_max = 4;

std::string too_many_settings() {
  return make_error(sqlstate::limit_exceeded,
                    fmt::format("Perdure keeps at most {} settings", watched_settings_max));
}

std::unexpected<Error> unseen_end() { return fail(broken, "the end of a commit was not seen"); }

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
  const bool is_committed = !is_new && TRY(has_committed(mailbox));
  *mark.mutable_backend() = record_.own_backend();
  if (history_.has_lost_unlogged_tables()) {
    mark.set_last_word(make_error(sqlstate::connection_failure,
                                  "this session has used unlogged tables, which a crash or a "
                                  "failover of PostgreSQL has emptied"));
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

  if (mark.cannot_redo()) {
    client_.go_to_place();
    prepared_.adopt_changes();
    prepared_.settle();
  } else {
    client_.go_to_baseline();
  }
  TRY(client_.is_redoing() ? history_.look_for_rivals([this] { return record_.signatures(); })
                           : before_block());
  TRY(code_.read_functions());
  const std::uint64_t digest = code_.effects().digest();
  if (mark.effects_digest() == 0 || mark.cannot_redo()) mark.set_effects_digest(digest);
  has_missed_code_ = mark.effects_digest() != digest;
  TRY(settings_.restore());
  TRY(prepared_.restore());
  // So that the next rebuild knows of this backend, and frees any lock that it takes.
  return is_new ? Result<>{} : client_.flush();
}

Result<bool> Keeper::has_committed(Mailbox& mailbox) {
  const Mark& mark = client_.mark();
  TRY(record_.end_backend(mark.backend(), mailbox));
  const std::uint64_t count = TRY(record_.read());
  if (count == mark.commits() || (count == mark.commits() + 1 && mark.has_commit())) {
    // The older rows tell a redo which commits were only these.
    if (count > 0) TRY(record_.sign(!client_.is_redoing()));
    return count > mark.commits();
  }
  if (count == 0) {
    return fail(EIO,
                "the database has no record of this session's {} commits. Either the program was "
                "restored from a backup and had since closed this connection, or the database has "
                "lost them. Check the data before you repeat any work",
                mark.commits());
  }
  return end_with(make_error(
      sqlstate::connection_failure,
      fmt::format("this session has made {} commits, but the database has {}: {}", mark.commits(),
                  count,
                  count < mark.commits() ? "it is an older backup, or a standby that was behind"
                                         : "the program was restored from an older backup")));
}

Result<std::string> Keeper::admit(const Traits& shown) {
  const Traits traits = code_.with_callees(shown);
  if (!traits.refusal.empty()) return make_refusal(traits.refusal);
  if (!settings_.expect(traits.settings)) return too_many_settings();
  TRY(settings_.check_reads(traits.settings_read));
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
  history_.before_transaction(TRY(backend_.run(History::probe())));
  return {};
}

void Keeper::on_rolled_back() {
  for (const Deed deed : {Deed::takes_snapshot, Deed::imports_snapshot,
                          Deed::sets_modes_after_query, Deed::locks_table, Deed::copies}) {
    shown_.forget(deed);
  }
}

Result<> Keeper::check_redo() {
  // A look would fix the snapshot, or bar a SET TRANSACTION.
  const bool can_look = shown_.has(Deed::takes_snapshot);
  bool needs_its_moment = shown_.has(Deed::locks_table);
  if (can_look && !shown_.has(Deed::imports_snapshot)) {
    const Inspector::Findings found =
        TRY(inspector_.judge(TRY(backend_.run_all(Inspector::probes())), shown_));
    Traits called = code_.with_callees(shown_);
    called.add(found.by_relations);
    needs_its_moment = found.holds_snapshot || found.advisory_locks > 0 ||
                       called.has(Deed::locks_table) || called.has(Deed::copies) ||
                       (called.has(Deed::runs_data) && found.has_written);
  }
  if (!needs_its_moment) return {};
  if (history_.has_rival()) return client_.diverge();
  if (!can_look || !TRY(history_.is_look_outdated())) return {};
  // Only outside the client's transaction can harmless commits be told from others.
  return client_.mark().breaks() < looks_max ? fail(broken, "a commit came during a redo")
                                             : client_.diverge();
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

Result<bool> Keeper::approve(Inspector::Findings& found, const Traits& called) {
  TRY(inspector_.check_session_locks(found, called));
  if (!found.refusal.empty()) return refuse(make_refusal(found.refusal));
  if (!called.refusal.empty()) return refuse(make_refusal(called.refusal));
  if (found.has_written_for_a_server && !has_password_) {
    return refuse(make_error(sqlstate::insufficient_privilege,
                             "Perdure lets no client without a password change a server's tables"));
  }
  const bool has_effect =
      found.has_written || called.has(Deed::notifies) ||
      (called.has(Deed::makes_sql) && !found.is_read_only && record_.can_be_written());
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
  TRY(client_.require_redone());
  TRY(settings_.watch_reads(called));
  const bool changes_settings = settings_.may_have_changed(before[settings_probe]);
  if (chains) commit.mutable_next()->set_begin(TRY(read_begin(backend_)));
  if (found.has_used_unlogged) history_.on_unlogged_used();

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
  }
  std::vector<Command> probes{Inspector::listening(), History::probe()};
  if (changes_settings) probes.push_back(settings_.probe());
  const std::vector<Rows> after = TRY(send_commit(std::move(recording), probes, found.may_defer));
  // From here on, only the record can say what has happened.
  if (!settings_.settle(changes_settings ? after.back() : before[settings_probe]))
    return unseen_end();
  Result<std::string> left = found.at_commit.has(Deed::makes_sql) ? find_leftovers() : "";
  if (!left) return unseen_end();
  history_.before_transaction(after[1]);
  if (is_recorded) {
    mark.set_commits(mark.commits() + 1);
    record_.on_committed(writer);
    history_.after_recorded_commit();
  } else if (found.has_used_relations) {
    history_.after_reading(after[1]);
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
  client_.mark().clear_commit();
  if (!commit.reply().empty()) TRY(client_.tell(commit.reply()));
  return set_baseline(std::move(*commit.mutable_next()));
}

Result<std::string> Keeper::find_leftovers() {
  std::vector<Command> commands = probes();
  commands.push_back(History::probe());
  const std::vector<Rows> probed = TRY(backend_.run_all(commands));
  TRY(settings_.settle(probed[settings_probe]));
  history_.before_transaction(probed.back());
  if (has_queried_) history_.after_reading(probed.back());
  if (!probed[prepared_probe].empty()) return hidden_prepare;
  Inspector::Findings found = TRY(inspector_.judge(probed, {}));
  TRY(inspector_.check_session_locks(found, {}));
  return found.refusal;
}

Result<std::string> Keeper::check_leftovers() {
  if (!has_run_any_ || is_tainted_) return "";
  const Result<std::string> refusal = find_leftovers();
  if (!refusal && refusal.error().code == rejected) return fail(broken, "a check has failed");
  is_tainted_ = !TRY(refusal).empty();
  return is_tainted_ ? make_refusal(*refusal) : "";
}

Result<> Keeper::set_baseline(Baseline baseline) {
  TRY(client_.set_baseline(std::move(baseline)));
  prepared_.settle();
  has_run_any_ = has_queried_ = may_act_outside_ = has_forbidden_redo_ = false;
  shown_ = {};
  return {};
}

Result<> Keeper::check_can_go_on() const {
  const std::string& last_word = client_.mark().last_word();
  return last_word.empty() ? Result<>{} : end_with(last_word);
}

}  // namespace perdure::servers::proxy
