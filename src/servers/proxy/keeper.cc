#include "servers/proxy/keeper.h"

namespace perdure::servers::proxy {
namespace {

constexpr const char* hidden_prepare = "PREPARE or DEALLOCATE inside a function";

}  // namespace

Result<> Keeper::rebuild(Mailbox& mailbox) {
  Mark& mark = client_.mark();
  const bool is_committed = TRY(has_committed(mailbox));
  *mark.mutable_backend() = record_.own_backend();
  if (is_committed) {
    if (const std::string& name = mark.commit().doubtful_setting(); !name.empty()) {
      last_word_ = make_error(
          sqlstate::connection_failure,
          fmt::format("Perdure cannot rebuild this session, since it cannot tell whether the last "
                      "transaction's change of {} was local. That transaction has committed",
                      name));
    }
    if (mark.commit().has_settings()) note_settings(client_, mark.commit().settings());
    mark.set_commits(mark.commits() + 1);
    client_.go_to_place();
    prepared_.adopt_changes();
    TRY(take_commit(mark.commit()));
  } else {
    mark.clear_commit();
    // So that the next rebuild knows of this backend, even if a redo never gets past some lock.
    if (client_.is_redoing()) TRY(client_.flush());
  }

  if (mark.cannot_redo()) {
    client_.go_to_place();
    prepared_.adopt_changes();
    prepared_.settle();
  } else {
    client_.go_to_baseline();
  }
  TRY(inspector_.read_code());
  const std::uint64_t digest = inspector_.effects().digest();
  if (mark.effects_digest() == 0 || mark.cannot_redo()) mark.set_effects_digest(digest);
  has_missed_code_ = mark.effects_digest() != digest;
  TRY(settings_.restore());
  return prepared_.restore();
}

Result<bool> Keeper::has_committed(Mailbox& mailbox) {
  const Mark& mark = client_.mark();
  if (mark.has_backend()) TRY(record_.end_backend(mark.backend(), mailbox));
  if (mark.commits() == 0 && !mark.has_commit()) return false;
  const std::uint64_t count = TRY(record_.read());
  if (count == mark.commits()) return false;
  if (count == mark.commits() + 1 && mark.has_commit()) return true;
  return end_with(make_error(
      sqlstate::connection_failure,
      fmt::format("this session has made {} commits, but the database has {}: {}", mark.commits(),
                  count,
                  count < mark.commits() ? "it is an older backup, or a standby that was behind"
                                         : "the program was restored from an older backup")));
}

std::string Keeper::admit(const Traits& shown) {
  const Traits traits = inspector_.with_callees(shown);
  if (!traits.refusal.empty()) return make_refusal(traits.refusal);
  if (!settings_.expect(traits.settings)) {
    return make_error(sqlstate::limit_exceeded,
                      fmt::format("Perdure keeps at most {} settings", watched_settings_max));
  }
  if (traits.defines_code) inspector_.on_code_defined();
  may_act_outside_ |= inspector_.effects().may_follow_from(shown);
  shown_.add(shown);
  has_run_any_ = true;
  return {};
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
  client_.mark().set_effects_digest(inspector_.effects().digest());
  return client_.confirm();
}

Result<std::vector<Rows>> Keeper::run_aloud(const std::vector<Command>& commands) {
  Result<std::vector<Rows>> results = backend_.run_all(commands);
  for (const std::string& notice : backend_.notices()) TRY(client_.tell(notice));
  return results;
}

std::unexpected<Error> Keeper::refuse(std::string error) {
  is_tainted_ = true;
  return std::unexpected(Error{rejected, std::move(error)});
}

Result<> Keeper::commit(Mark::Commit commit, bool chains) {
  // Deferred triggers go first, so that what they do is seen too.
  const std::vector<Rows> before =
      TRY(run_aloud({{"SET CONSTRAINTS ALL IMMEDIATE", {}, "constraints"},
                     Inspector::probe(),
                     prepared_.probe(),
                     settings_.probe()}));
  const Inspector::Findings found = TRY(inspector_.judge(before[1]));
  // That may have read code which another session has added.
  if (!has_forbidden_redo_ && inspector_.effects().may_follow_from(shown_)) TRY(forbid_redo());
  if (!found.refusal.empty()) return refuse(make_refusal(found.refusal));
  if (!before[2].empty()) return refuse(make_refusal(hidden_prepare));
  shown_.calls.insert(found.relations.begin(), found.relations.end());
  const Traits called = inspector_.with_callees(shown_);
  if (!called.refusal.empty()) return refuse(make_refusal(called.refusal));
  const bool has_known_effect = found.has_written || called.notifies;
  const bool has_effect =
      has_known_effect || (called.makes_sql && !found.is_read_only && record_.can_be_written());
  if (has_effect && found.is_read_only) {
    return refuse(make_refusal("a write or a NOTIFY in a transaction that ends as READ ONLY"));
  }
  TRY(client_.require_redone());
  const bool changes_settings = settings_.may_have_changed(before[3]);
  if (chains) commit.mutable_next()->set_begin(found.begin);

  Mark& mark = client_.mark();
  std::vector<Command> commands;
  if (has_effect) {
    auto writing = record_.writing(mark.commits() + 1, found.session_user, found.current_user);
    if (!writing) return refuse(writing.error().message);
    commands = std::move(*writing);
    if (changes_settings) TRY(settings_.foresee(commit));
    *mark.mutable_commit() = commit;
    TRY(confirm());
  }
  const std::size_t commit_at = commands.size();
  commands.push_back({"COMMIT", {}, "commit"});
  commands.push_back(Inspector::listening());
  if (changes_settings) commands.push_back(settings_.probe());
  const Result<std::vector<Rows>> after = run_aloud(commands);
  if (!after && after.error().code == rejected && backend_.completed() <= commit_at) {
    mark.clear_commit();
    // The table of records may have been dropped.
    is_tainted_ |= backend_.completed() < commit_at &&
                   field_of(after.error().message, Field::code).starts_with("42");
    return std::unexpected(after.error());
  }
  // From here on, only the record can say what has happened.
  if (!after || !settings_.settle(changes_settings ? after->back() : before[3])) {
    return fail(broken, "the end of a commit was not seen");
  }
  if (has_effect) mark.set_commits(mark.commits() + 1);
  mark.clear_commit();
  if (!(*after)[commit_at + 1].empty()) {
    if (!has_known_effect) return refuse(make_refusal("LISTEN"));
    last_word_ = make_refusal("LISTEN in the transaction that has just committed");
  }
  return take_commit(std::move(commit));
}

Result<> Keeper::take_commit(Mark::Commit commit) {
  client_.mark().clear_commit();
  if (!commit.reply().empty()) TRY(client_.tell(commit.reply()));
  return set_baseline(std::move(*commit.mutable_next()));
}

Result<std::string> Keeper::check_leftovers() {
  if (!has_run_any_ || is_tainted_) return "";
  const Result<std::string> refusal = [&]() -> Result<std::string> {
    const std::vector<Rows> probed =
        TRY(backend_.run_all({Inspector::probe(), prepared_.probe(), settings_.probe()}));
    TRY(settings_.settle(probed[2]));
    return probed[1].empty() ? TRY(inspector_.judge(probed[0])).refusal : hidden_prepare;
  }();
  if (!refusal && refusal.error().code == rejected) return fail(broken, "a check has failed");
  is_tainted_ = !TRY(refusal).empty();
  return is_tainted_ ? make_refusal(*refusal) : "";
}

Result<> Keeper::set_baseline(Baseline baseline) {
  TRY(client_.set_baseline(std::move(baseline)));
  prepared_.settle();
  has_run_any_ = may_act_outside_ = has_forbidden_redo_ = false;
  shown_ = {};
  return {};
}

Result<> Keeper::check_can_go_on() const {
  return last_word_.empty() ? Result<>{} : end_with(last_word_);
}

}  // namespace perdure::servers::proxy
