#include "servers/proxy/continuity.h"

#include <fmt/ranges.h>

namespace perdure::servers::proxy {
namespace {

/// PostgreSQL empties unlogged tables at the same starts at which it drops its statistics, and a
/// promoted standby has a new timeline.
constexpr const char* present = R"(
    SELECT (SELECT oid FROM pg_database WHERE datname = current_database()),
           left(pg_walfile_name(pg_current_wal_lsn()), 8) || extract(epoch FROM stats_reset),
           pg_last_wal_replay_lsn() - '0/0', pg_current_wal_flush_lsn() - '0/0',
           extract(epoch FROM pg_postmaster_start_time())
    FROM pg_stat_archiver)";
enum Present : std::uint8_t { database, era, recovered_to, flushed_to, started };
/// An era starts with them.
constexpr std::size_t timeline_digits = 8;

constexpr const char* any_unlogged = "SELECT FROM pg_class WHERE relpersistence = 'u' LIMIT 1";

/// Gives a row if $1 has committed. A status is NULL once it is too old to be kept.
constexpr const char* is_committed = R"(
    SELECT WHERE CASE WHEN $1 < pg_snapshot_xmax(pg_current_snapshot())
                      THEN coalesce(pg_xact_status($1), 'committed') = 'committed' END)";

/// Gives a row if a relation with a name in $1 leads to an unlogged one, as a parent or by a rule.
constexpr const char* named_unlogged = R"(
    WITH RECURSIVE used (id) AS (
      SELECT oid FROM pg_class WHERE relname = ANY ($1::name[])
      UNION SELECT next FROM used, LATERAL (
        SELECT inhrelid FROM pg_inherits WHERE inhparent = id
        UNION ALL SELECT refobjid FROM pg_rewrite AS r
          JOIN pg_depend ON classid = r.tableoid AND objid = r.oid WHERE ev_class = id) AS uses (next))
    SELECT FROM used WHERE (SELECT relpersistence FROM pg_class WHERE oid = id) = 'u' LIMIT 1)";

enum Probed : std::uint8_t { snapshot, time, newest_commit, flushed, has_standby };

/// It counts as committed in any database.
constexpr std::uint64_t frozen_id = 2;
/// A round trip is small beside this.
constexpr Duration start_age_max = 5ms;
/// How far back `probe` looks for a commit.
constexpr std::uint64_t ids_tried = 100;
/// No page of the WAL is smaller.
constexpr std::uint64_t wal_page_bytes_min = 1024;
/// Of any record that ordinary statements write.
constexpr std::uint64_t wal_record_bytes_max = 1 << 20;

/// $4 is the highest commit in $1. After a crash, PostgreSQL may give out any later ID again.
constexpr const char* commits_between = R"(
    SELECT count(*) FROM (
      SELECT FROM (SELECT id FROM pg_snapshot_xip($1) AS id WHERE id::text::bigint <= $4 UNION ALL
                   SELECT generate_series($4 + 1, pg_snapshot_xmax($2)::text::bigint - 1)::text::xid8)
                  AS since (id)
      WHERE pg_visible_in_snapshot(id, $2) AND coalesce(pg_xact_status(id), 'committed') = 'committed'
        AND xid(id) <> ALL ($3::xid[])
      LIMIT 10000) AS found)";

/// Each is a commit, and changes no table.
constexpr const char* analyses_since = R"(
    SELECT count(*) FROM pg_class
    WHERE reltuples > 0 AND pg_stat_get_last_autoanalyze_time(oid) > to_timestamp($1))";

/// A commit that can be seen was flushed before, so an unchanged snapshot needs no later position.
void advance(Mark::Moment& moment, const Row& probed) {
  if (moment.snapshot() == probed.at(snapshot)) return;
  moment.set_snapshot(probed.at(snapshot));
  moment.set_commit_id(
      std::max({moment.commit_id(), number_in(probed.at(newest_commit)), frozen_id}));
  moment.set_had_synchronous_standby(probed.at(has_standby) == "t");
  const std::uint64_t position = number_in(probed.at(flushed));
  if (position % wal_page_bytes_min == 0) {
    moment.set_flushed_to_page(position);
  } else {
    moment.set_flushed_to(position);
  }
}

/// What a new backend's database has of the WAL that the last one had.
struct Wal {
  std::uint64_t kept_to = 0;
  bool has_recovered = false;
  bool has_new_timeline = false;
};

/// If there is none, it leaves `moment` as what the database still has.
Result<bool> has_loss(Backend& backend, const Wal& wal, Mark::Moment& moment) {
  if (moment.commit_id() == 0) return false;
  const Command look{is_committed, {std::to_string(moment.commit_id())}};
  const bool has_commit = !TRY(backend.read_catalog({look}))[0].empty();
  // A plain crash drops a record that was only partly flushed.
  const std::uint64_t slack = wal.has_new_timeline ? 0 : wal_record_bytes_max;
  const bool has_wal =
      wal.kept_to >= moment.flushed_to() && wal.kept_to + slack >= moment.flushed_to_page();
  // A standby takes over on a new timeline.
  const bool may_be_standby = moment.had_synchronous_standby() && wal.has_new_timeline;
  if (!has_commit || !(has_wal || may_be_standby)) return true;
  moment.set_flushed_to(std::min(moment.flushed_to(), wal.kept_to));
  moment.set_flushed_to_page(std::min(moment.flushed_to_page(), wal.kept_to));
  return false;
}

std::string last_commit_in(const Mark::Moment& from) {
  // The probe found no commit among the IDs that it tried, so only those are known.
  const std::uint64_t next_id = number_in(from.snapshot().substr(from.snapshot().find(':') + 1));
  return std::to_string(std::max(from.commit_id(), next_id - std::min(next_id, ids_tried + 1)));
}

std::unexpected<Error> gone_back() {
  return fail(EIO,
              "the database may lack commits that this session has read: it is an older backup, "
              "a standby that was behind, or another database, or a crash has lost a commit that "
              "was made with synchronous_commit off");
}

/// Empty where the host denies the function.
Result<std::string> read_control_file(Backend& backend, const char* query) {
  const Result<Rows> found = backend.run({query});
  if (!found && found.error().code == rejected) return "";
  return TRY(found).at(0).at(0);
}

Result<std::uint64_t> count_commits(Backend& backend, const Mark::Moment& from,
                                    const std::string& to, const std::string& harmless) {
  const Command count{commits_between, {from.snapshot(), to, harmless, last_commit_in(from)}};
  return number_in(TRY(backend.read_catalog({count}))[0].at(0).at(0));
}

}  // namespace

Result<> Continuity::check(bool has_open_commit) {
  if (has_open_commit) after_recorded_commit();
  Mark::Seen& old = seen();
  const Row now = TRY(backend_.read_catalog({Command{present}}))[0].at(0);
  const std::string cluster = TRY(
      read_control_file(backend_, "SELECT system_identifier FROM pg_catalog.pg_control_system()"));
  const std::string identity = cluster + " " + now.at(database);

  // An older backup gives out the same IDs and positions again, but not before its recovery ends.
  const std::uint64_t recovered = number_in(now.at(recovered_to));
  const bool has_restarted = !old.started().empty() && old.started() != now.at(started);
  const bool has_recovered = recovered != 0 && (recovered != old.recovered_to() || has_restarted);
  Wal wal{has_recovered ? recovered : number_in(now.at(flushed_to)), has_recovered,
          !now.at(era).starts_with(old.era().substr(0, timeline_digits))};
  if (has_restarted && !has_recovered) {
    // A clean stop ends with a checkpoint, which follows all that was written before.
    const std::uint64_t checkpoint = number_in(TRY(read_control_file(
        backend_, "SELECT checkpoint_lsn - '0/0' FROM pg_catalog.pg_control_checkpoint()")));
    if (checkpoint != 0) wal.kept_to = std::min(wal.kept_to, checkpoint);
  }
  const auto has_loss_since = [&](Mark::Moment& moment) -> Result<bool> {
    if (moment.commit_id() != 0 && identity != old.database()) return true;
    return has_loss(backend_, wal, moment);
  };
  const bool has_lost_before_start = TRY(has_loss_since(*old.mutable_start()));
  if (has_lost_before_start) old.set_has_reused_ids(true);
  const Mark& mark = client_.mark();
  // Its last results may be later than any probe, and only a synchronous standby has all of those.
  const bool may_lack_results = mark.told() > 0 && !old.era().empty() && wal.has_new_timeline &&
                                !old.start().had_synchronous_standby();
  if (has_lost_before_start || may_lack_results || TRY(has_loss_since(*old.mutable_within()))) {
    old.set_has_lost_start(true);
  }
  // An open transaction has shown nothing that is lost if its redo gives the same results.
  if (TRY(has_loss_since(*old.mutable_read())) ||
      (old.has_lost_start() && mark.cannot_redo() && mark.told() > 0 && !has_open_commit)) {
    return gone_back();
  }
  if (has_restarted && old.read().commit_id() != 0) {
    // Where that recovery ended is gone, and with it the only sign of a backup of the noted start.
    if (!has_recovered && now.at(era) != old.era()) {
      return fail(EIO,
                  "PostgreSQL has recovered and then restarted again, so Perdure cannot tell "
                  "whether it still has all that this session has read");
    }
    expected_start_ = old.noted_start();
  }
  old.set_database(identity);
  old.set_recovered_to(recovered);
  old.set_started(now.at(started));
  has_emptied_tables_ = !old.era().empty() && now.at(era) != old.era() &&
                        !TRY(backend_.read_catalog({Command{any_unlogged}}))[0].empty();
  era_ = now.at(era);
  // A redo has yet to show whether the open transaction used one.
  if (!has_emptied_tables_ || !(old.has_used_unlogged() || client_.is_redoing())) enter_era();
  return {};
}

Result<> Continuity::check_starts(const CommitRecord& record) const {
  if (!expected_start_) return {};
  if (!expected_start_->empty())
    return record.has_noted_start(*expected_start_) ? Result<>{} : gone_back();
  return fail(
      EIO,
      "PostgreSQL has restarted, and Perdure cannot tell whether it still has all that this "
      "session has read. That takes a table of commits for the role, and no synchronous "
      "standby");
}

Result<> Continuity::note_start(CommitRecord& record) {
  if (client_.is_redoing() || seen().read().commit_id() == 0 ||
      std::exchange(has_tried_to_note_start_, true))
    return {};
  // A reader must neither wait for such a standby, nor show others a commit that it lacks.
  if (seen().read().had_synchronous_standby()) return {};
  if (TRY(record.note_start(seen().started()))) seen().set_noted_start(seen().started());
  return {};
}

void Continuity::enter_era() {
  seen().set_era(era_);
  has_emptied_tables_ = false;
}

Result<> Continuity::look_for_unlogged(Backend& backend, const Traits& called) {
  if (has_used_unlogged()) return {};
  std::set<std::string> names = called.words;
  names.insert(called.tables_read.begin(), called.tables_read.end());
  for (const auto& [name, schema] : called.tables_written) names.insert(name);
  // One that is not in ASCII may be in either encoding.
  const auto is_plain = [](const std::string& name) {
    return is_ascii(name) && name.find_first_of(R"("\)") == std::string::npos;
  };
  const Command look = called.has(Deed::makes_sql) || !std::ranges::all_of(names, is_plain)
                           ? Command{any_unlogged}
                           : Command{named_unlogged,
                                     {fmt::format(R"({{"{}"}})", fmt::join(names, R"(",")"))},
                                     "unlogged"};
  if (!TRY(backend.read_catalog({look}))[0].empty()) on_unlogged_used();
  return {};
}

Command Continuity::probe() {
  return {R"(
      SELECT now, extract(epoch FROM pg_catalog.clock_timestamp()),
        (SELECT id FROM (SELECT pg_catalog.generate_series(next - 1, greatest(next - $1, 3), -1)
                                  ::pg_catalog.text::pg_catalog.xid8) AS latest (id)
         WHERE pg_catalog.pg_visible_in_snapshot(id, now)
           AND pg_catalog.pg_xact_status(id) = 'committed' LIMIT 1),
        pg_catalog.pg_current_wal_flush_lsn() - '0/0',
        pg_catalog.current_setting('synchronous_standby_names') <> ''
      FROM pg_catalog.pg_current_snapshot() AS now,
           CAST(pg_catalog.pg_snapshot_xmax(now)::pg_catalog.text AS bigint) AS next)",
          {std::to_string(ids_tried)},
          "history"};
}

void Continuity::before_transaction(const Rows& probed) {
  if (client_.is_redoing()) return;
  if (seen().has_reused_ids()) seen().clear_start();
  seen().clear_within();
  seen().clear_has_lost_start();
  seen().clear_has_reused_ids();
  advance(*seen().mutable_start(), probed.at(0));
  seen().set_start_time(probed[0].at(time));
  probed_at_ = started_at_ = std::chrono::steady_clock::now();
}

void Continuity::within_transaction(const Rows& probed) {
  advance(*seen().mutable_within(), probed.at(0));
  probed_at_ = std::chrono::steady_clock::now();
}

bool Continuity::is_probe_due() const {
  return !client_.is_redoing() && std::chrono::steady_clock::now() - probed_at_ > start_age_max;
}

bool Continuity::is_start_stale() const {
  return std::chrono::steady_clock::now() - started_at_ > start_age_max;
}

void Continuity::after_reading(const Rows& probed) {
  if (seen().noted_start() != seen().started()) seen().clear_noted_start();
  advance(*seen().mutable_read(), probed.at(0));
}

void Continuity::after_recorded_commit() { seen().clear_read(); }

Result<> Continuity::look_for_rivals(Backend& idle,
                                     const std::function<Result<std::string>()>& harmless) {
  has_rival_ = seen().has_reused_ids();
  // Release 0.3.0 noted none.
  if (has_rival_ || seen().start().snapshot().empty()) return {};
  advance(looked_at_, TRY(idle.run(probe())).at(0));
  const std::uint64_t commits =
      TRY(count_commits(idle, seen().start(), looked_at_.snapshot(), TRY(harmless())));
  const Command analyses{analyses_since, {seen().start_time()}};
  has_rival_ =
      commits > 0 && commits > number_in(TRY(idle.read_catalog({analyses}))[0].at(0).at(0));
  return {};
}

Result<bool> Continuity::is_look_outdated() {
  // Rivals were only assumed.
  if (looked_at_.snapshot().empty()) return false;
  const std::string now = TRY(backend_.run(probe())).at(0).at(snapshot);
  return TRY(count_commits(backend_, looked_at_, now, "{}")) > 0;
}

}  // namespace perdure::servers::proxy
