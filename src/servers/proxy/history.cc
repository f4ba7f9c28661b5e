#include "servers/proxy/history.h"

namespace perdure::servers::proxy {
namespace {

/// PostgreSQL empties unlogged tables at the same starts at which it drops its statistics, and a
/// promoted standby has a new timeline. A status is NULL once it is too old to be kept.
constexpr const char* present = R"(
    SELECT (SELECT oid FROM pg_database WHERE datname = current_database()),
           left(pg_walfile_name(pg_current_wal_lsn()), 8) || extract(epoch FROM stats_reset),
           pg_last_wal_replay_lsn() - '0/0', pg_current_wal_flush_lsn() - '0/0',
           EXISTS (SELECT FROM pg_class WHERE $2 AND relpersistence = 'u'),
           CASE WHEN $1 < pg_snapshot_xmax(pg_current_snapshot())
                THEN coalesce(pg_xact_status($1), 'committed') END
    FROM pg_stat_archiver)";
enum Present : std::uint8_t { database, era, recovered_to, flushed_to, has_unlogged, status };

enum Probed : std::uint8_t { snapshot, time, newest_commit, flushed, has_standby };

/// It counts as committed in any database.
constexpr std::uint64_t frozen_id = 2;
/// No page of the WAL is smaller.
constexpr std::uint64_t wal_page_bytes_min = 1024;

constexpr const char* commits_between = R"(
    SELECT count(*) FROM (
      SELECT FROM (SELECT pg_snapshot_xip($1) UNION ALL
                   SELECT generate_series(pg_snapshot_xmax($1)::text::bigint,
                                          pg_snapshot_xmax($2)::text::bigint - 1)::text::xid8) AS since (id)
      WHERE pg_visible_in_snapshot(id, $2) AND coalesce(pg_xact_status(id), 'committed') = 'committed'
        AND xid(id) <> ALL ($3::xid[])
      LIMIT 10000) AS found)";

/// Each is a commit, and changes no table.
constexpr const char* analyses_since = R"(
    SELECT count(*) FROM pg_class
    WHERE reltuples > 0 AND pg_stat_get_last_autoanalyze_time(oid) > to_timestamp($1))";

}  // namespace

Result<> History::check() {
  Mark::Seen& old = seen();
  const Command look{present,
                     {std::to_string(old.commit_id()), old.has_used_unlogged() ? "t" : "f"}};
  const Row now = TRY(backend_.read_catalog({look}))[0].at(0);
  // Some hosts deny this function.
  const Result<Rows> cluster =
      backend_.run({"SELECT system_identifier FROM pg_catalog.pg_control_system()"});
  if (!cluster && cluster.error().code != rejected) return std::unexpected(cluster.error());
  const std::string identity = (cluster ? cluster->at(0).at(0) : "") + " " + now.at(database);

  // An older backup gives out the same IDs and positions again, but not before its recovery ends.
  const std::uint64_t recovered = number_in(now.at(recovered_to));
  const bool has_recovered = recovered != 0 && recovered != old.recovered_to();
  const std::uint64_t kept = has_recovered ? recovered : number_in(now.at(flushed_to));
  const bool has_commit =
      now.at(status) == "committed" && (kept >= old.flushed_to() || old.had_synchronous_standby());
  // Any crash may lose asynchronous commits, which their writers allowed.
  const bool has_all_flushed = has_recovered && old.flushed_to() != 0 && kept >= old.flushed_to();
  if (old.commit_id() != 0 && (identity != old.database() || (!has_commit && !has_all_flushed))) {
    return fail(EIO,
                "the database may lack commits that this session has read: it is an older backup, "
                "a standby that was behind, or another database");
  }
  if (old.commit_id() != 0 && !has_commit) old.set_commit_id(frozen_id);
  old.set_database(identity);
  old.set_recovered_to(recovered);
  has_lost_unlogged_tables_ = now.at(era) != old.era() && now.at(has_unlogged) == "t";
  if (!has_lost_unlogged_tables_) old.set_era(now.at(era));
  return {};
}

Command History::probe() {
  return {R"(
      SELECT now, extract(epoch FROM pg_catalog.clock_timestamp()),
        (SELECT id FROM (SELECT pg_catalog.generate_series(next - 1, greatest(next - 100, 3), -1)
                                  ::pg_catalog.text::pg_catalog.xid8) AS latest (id)
         WHERE pg_catalog.pg_visible_in_snapshot(id, now)
           AND pg_catalog.pg_xact_status(id) = 'committed' LIMIT 1),
        pg_catalog.pg_current_wal_flush_lsn() - '0/0',
        pg_catalog.current_setting('synchronous_standby_names') <> ''
      FROM pg_catalog.pg_current_snapshot() AS now,
           CAST(pg_catalog.pg_snapshot_xmax(now)::pg_catalog.text AS bigint) AS next)",
          {},
          "history"};
}

void History::before_transaction(const Rows& probed) {
  if (client_.is_redoing()) return;
  seen().set_snapshot(probed.at(0).at(snapshot));
  seen().set_snapshot_time(probed[0].at(time));
}

void History::after_reading(const Rows& probed) {
  const std::uint64_t id = number_in(probed.at(0).at(newest_commit));
  if (id <= seen().commit_id()) return;
  seen().set_commit_id(id);
  seen().set_had_synchronous_standby(probed[0].at(has_standby) == "t");
  // A flush that ends with a page may end inside a record, which a crash then drops.
  const std::uint64_t position = number_in(probed[0].at(flushed));
  if (position % wal_page_bytes_min != 0) seen().set_flushed_to(position);
}

void History::after_recorded_commit() {
  seen().clear_commit_id();
  seen().clear_flushed_to();
}

Result<std::uint64_t> History::count_commits(const std::string& from, const std::string& to,
                                             const std::string& harmless) {
  const Command count{commits_between, {from, to, harmless}};
  return number_in(TRY(backend_.read_catalog({count}))[0].at(0).at(0));
}

Result<> History::look_for_rivals(const std::function<Result<std::string>()>& harmless) {
  // Release 0.3.0 noted none.
  if (seen().snapshot().empty()) return {};
  looked_at_ = TRY(backend_.run(probe())).at(0).at(snapshot);
  const std::uint64_t commits = TRY(count_commits(seen().snapshot(), looked_at_, TRY(harmless())));
  const Command analyses{analyses_since, {seen().snapshot_time()}};
  has_rival_ =
      commits > 0 && commits > number_in(TRY(backend_.read_catalog({analyses}))[0].at(0).at(0));
  return {};
}

Result<bool> History::is_look_outdated() {
  if (looked_at_.empty()) return false;
  const std::string now = TRY(backend_.run(probe())).at(0).at(snapshot);
  return TRY(count_commits(looked_at_, now, "{}")) > 0;
}

}  // namespace perdure::servers::proxy
