// A session is rebuilt after the database has changed. It must be as it was, or say that it is not.

#include "tests/databases/proxy_fixture.h"

// NOLINTBEGIN(bugprone-suspicious-missing-comma): long statements span lines.
namespace perdure::testing {
namespace {

struct ProxyRebuilds : Proxy {
  void restart_after_crash() {
    database.kill();
    database.start();
  }
};

Step use(const char* statement, const std::vector<std::string>& values = {}) {
  return {bind_to(statement, values) + execute() + sync_message};
}

TEST_F(ProxyRebuilds, AStatementKeepsTheTypesOfItsParameters) {
  const std::string binary_250 =
      frame(request::bind, text("") + text("add") + int16(1) + int16(1) + int16(1) + int32(4) +
                               int32(250) + int16(0));
  const std::string transcript =
      run_with_break(2,
                     {{parse("INSERT INTO t VALUES ($1)", "add") + sync_message},
                      {query("PREPARE round AS INSERT INTO t VALUES ($1)")},
                      {binary_250 + execute() + sync_message},
                      {query("EXECUTE round(1.25); DEALLOCATE round; TABLE t")}},
                     "ALTER TABLE t ALTER n TYPE real");
  EXPECT_THAT(transcript, EndsWith("D 250\nD 1\nC SELECT 2\nZ I\n"));
}

TEST_F(ProxyRebuilds, AStatementWhoseColumnsHaveChangedFailsUntilTheyAreBack) {
  const std::string transcript = run_with_break(1,
                                                {{parse("TABLE t", "all") + sync_message},
                                                 use("all"),
                                                 {query("ALTER TABLE t DROP m")},
                                                 use("all")},
                                                "ALTER TABLE t ADD m int");
  EXPECT_THAT(transcript,
              ContainsRegex("0A000 cached plan must not change result type.*C SELECT 0\nZ I\n$"));
}

TEST_F(ProxyRebuilds, AStatementThatCannotBePreparedYetIsKept) {
  sql("CREATE SCHEMA north CREATE TABLE legs (n int)");
  const Step begin{query("BEGIN; SET LOCAL search_path = north")};
  const Script script{begin,
                      {parse("TABLE legs", "legs") + sync_message},
                      {query("END")},
                      use("legs"),
                      {parse("SELECT", "legs") + sync_message},
                      begin,
                      use("legs"),
                      {query("END")}};
  EXPECT_EQ(run_with_break(3, script), run_direct(script));
}

TEST_F(ProxyRebuilds, AStatementKeepsTheMeaningOfItsConstants) {
  const Script script{
      {query(R"(PREPARE early AS SELECT extract(epoch FROM timestamptz '2030-05-01'), '\n')")},
      {extended("SET TIME ZONE 5") +
       parse("SELECT extract(epoch FROM timestamptz '2030-05-01')", "late") + sync_message},
      {query("SET TIME ZONE 9; SET standard_conforming_strings = off")},
      {query("EXECUTE early")},
      use("late")};
  EXPECT_EQ(run_with_break(3, script), run_direct(script));
}

TEST_F(ProxyRebuilds, ASessionKeepsTheDefaultsOfItsLogin) {
  sql("ALTER ROLE perdure SET work_mem = '5MB'; ALTER ROLE perdure SET app.depot = 'old'");
  const char* show =
      "SELECT current_setting('work_mem'), current_setting('search_path'), "
      "current_setting('app.depot')";
  const Script script = queries({show, show, "RESET ALL", show});
  const std::string direct = run_direct(script);
  EXPECT_EQ(run_with_break(
                1, script,
                "ALTER ROLE perdure RESET ALL; ALTER DATABASE postgres SET search_path = next"),
            direct);
}

TEST_F(ProxyRebuilds, ASettingThatNeedsTheSessionsRoleIsRestored) {
  sql("CREATE ROLE loader SUPERUSER");
  log_in_as_clerk();
  database.sql("GRANT loader TO clerk");
  EXPECT_THAT(run_with_break(1, queries({"SET ROLE loader; SET session_replication_role = replica",
                                         "SHOW session_replication_role"})),
              HasSubstr("D replica\n"));
}

TEST_F(ProxyRebuilds, ASettingThatNeedsARightIsKeptHoweverItWasMade) {
  sql("CREATE TABLE logins AS SELECT 'SET session_replication_role = replica' AS code");
  for (const char* change :
       {"UPDATE pg_settings SET setting = 'replica' WHERE name = 'session_replication_role'",
        "DO 'BEGIN EXECUTE (TABLE logins); END'"}) {
    EXPECT_THAT(run_with_break(1, queries({change, "SHOW session_replication_role"})),
                EndsWith("D replica\nC SHOW\nZ I\n"))
        << change;
  }
}

TEST_F(ProxyRebuilds, AnExtensionsSettingIsKeptFromAnUpdateOfPgSettings) {
  database.kill();
  database.start({"-c", "session_preload_libraries=auto_explain"});
  EXPECT_THAT(
      run_with_break(
          1, queries({"UPDATE pg_settings SET setting = 'on' WHERE name LIKE 'auto%log_verbose'",
                      "SHOW auto_explain.log_verbose"})),
      EndsWith("D on\nC SHOW\nZ I\n"));
}

TEST_F(ProxyRebuilds, ASettingMayBeNamedLocal) {
  Program program(
      *this, queries({"SET local.depot = north; INSERT INTO t VALUES (1)", "SHOW local.depot"}));
  program.run_steps(1);
  program.crash();
  EXPECT_THAT(program.finish(), EndsWith("D north\nC SHOW\nZ I\n"));
}

TEST_F(ProxyRebuilds, ASeedIsRefusedHoweverItIsGiven) {
  for (const std::string& bytes :
       {query("SELECT set_config('seed', '0.5', false)"), query(R"(SET "SEED" = 0.5)"),
        extended("SELECT set_config($1, '0.5', true)", {"Seed"}) + sync_message}) {
    EXPECT_THAT(run({{bytes}}), HasSubstr("E ERROR 0A000"));
  }
}

TEST_F(ProxyRebuilds, ASettingIsKeptThoughItsFunctionWasJustReplaced) {
  const char* define =
      "CREATE OR REPLACE FUNCTION pick(v text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN {}; END "
      "$$";
  sql(fmt::format(fmt::runtime(define), "NULL"));
  Program program(*this, queries({"SELECT", "SELECT pick('acme')", "SHOW app.tenant"}));
  program.run_steps(1);
  sql(fmt::format(fmt::runtime(define), "PERFORM set_config('app.tenant', v, false)"));
  program.run_steps(2);
  program.lose_proxy();
  EXPECT_THAT(program.finish(), HasSubstr("D acme\n"));
}

TEST_F(ProxyRebuilds, ASettingIsKeptThoughItsValueWasQuotedByHand) {
  EXPECT_THAT(
      run_with_break(
          1, queries({"DO $$ BEGIN EXECUTE $a$SET app.tenant = '$a$ || 'acme' || $a$'$a$; END $$",
                      "SHOW app.tenant"})),
      HasSubstr("D acme\n"));
}

TEST_F(ProxyRebuilds, ASettingFromDataIsKeptIfAnythingIsKnownToReadItAndElseEndsTheSession) {
  sql(R"(CREATE TABLE logins AS SELECT 'SET app.tenant = acme; SET app.job = 7' AS code;
         CREATE TABLE legs (tenant text DEFAULT current_setting('app.tenant', true)))");
  EXPECT_THAT(run_with_break(1, queries({"DO 'BEGIN EXECUTE (TABLE logins); END'",
                                         "INSERT INTO legs DEFAULT VALUES RETURNING *",
                                         "SET app.new = 1; SHOW app.new", "SHOW app.new",
                                         "SELECT current_setting('app.job', true)"})),
              ContainsRegex("D acme\n.*D 1\n.*D 1\nC SHOW\nZ I\nE FATAL 08006 [^\n]*app.job"));
}

TEST_F(ProxyRebuilds, DynamicSqlLeavesNoDoubtOfARolesDefaultOrANameInAParameter) {
  sql("ALTER ROLE perdure SET app.depot = north");
  const auto read = [](const char* name) {
    return Step{extended("SELECT current_setting($1)", {name}) + sync_message};
  };
  const Script script{
      {query("DO $$ BEGIN EXECUTE 'SELECT'; END $$")}, read("app.depot"), read("work_mem")};
  EXPECT_EQ(run_with_break(1, script), run_direct(script));
}

TEST_F(ProxyRebuilds, AReaderEndsIfACrashLosesAnAsynchronousCommitThatItHasRead) {
  database.kill();
  database.start({"-c", "wal_writer_delay=10s"});
  Program reader(*this, queries({"TABLE t", "TABLE t", "TABLE t"}));
  reader.run_steps(1);
  sql("SET synchronous_commit = off; INSERT INTO t VALUES (1)");
  reader.run_steps(2);
  restart_after_crash();

  // PostgreSQL is free to have written it.
  const bool is_kept = count("t") == 1;
  EXPECT_THAT(reader.finish(), ContainsRegex(is_kept ? "(T\nD 1\nC SELECT 1\nZ I\n){2}$"
                                                     : "D 1\nC SELECT 1\nZ I\nE FATAL 08006"));
}

TEST_F(ProxyRebuilds, ATriggersLocalSettingIsNotTakenForTheSessions) {
  sql(R"(CREATE FUNCTION act() RETURNS trigger LANGUAGE plpgsql AS
           'BEGIN SET LOCAL app.actor = system; RETURN NULL; END';
         CREATE TRIGGER act AFTER INSERT ON t EXECUTE FUNCTION act())");
  Program program(*this,
                  queries({"SET app.actor = alice; INSERT INTO t VALUES (1)", "SHOW app.actor"}));
  program.run_steps(1);
  program.crash();
  EXPECT_THAT(program.finish(), ContainsRegex("C INSERT 0 1\nZ I\nE FATAL 08006 .*app.actor"));
}

TEST_F(ProxyRebuilds, ALostTransactionNeverSeemsToCommit) {
  const auto after_loss = [&](std::initializer_list<std::string_view> texts) {
    Script script = queries(texts);
    script.insert(script.begin(), {query("BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t "
                                         "DEFAULT VALUES RETURNING n; SAVEPOINT old")});
    return run_with_break(1, script);
  };
  const auto fails_last = ContainsRegex("E ERROR 40001[^\n]*\nZ I\n$");
  EXPECT_THAT(after_loss({"SELECT", "ROLLBACK TO old", "COMMIT"}), fails_last);
  EXPECT_THAT(after_loss({"SAVEPOINT s", "SELECT", "ROLLBACK TO s", "COMMIT"}), fails_last);
  EXPECT_THAT(after_loss({"SAVEPOINT s"}), Not(HasSubstr("ERROR")));
  EXPECT_THAT(after_loss({"SELECT", "ROLLBACK AND CHAIN", "SHOW transaction_isolation"}),
              HasSubstr("D serializable"));
  EXPECT_EQ(count("t"), 0);
}

TEST_F(ProxyRebuilds, WhatDependsOnItsMomentIsRedoneOnlyIfNobodyElseHasCommitted) {
  sql(R"(CREATE TABLE source AS SELECT 1 AS n;
         CREATE VIEW shown AS SELECT 1 FROM source;
         CREATE TABLE priced (n int);
         CREATE FUNCTION price() RETURNS int LANGUAGE sql AS 'SELECT n FROM source';
         CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS
           'BEGIN NEW.n = price(); RETURN NEW; END';
         CREATE TRIGGER fill BEFORE INSERT ON priced FOR EACH ROW EXECUTE FUNCTION fill())");
  const auto is_redone = [&](const char* statement, const char* rival) {
    return run_with_break(2, queries({"BEGIN", statement, "COMMIT"}), rival)
        .ends_with("Z T\nC COMMIT\nZ I\n");
  };
  const char* rival = "UPDATE source SET n = n + 1";
  for (const char* statement :
       {"INSERT INTO t SELECT sum(n) FROM source", "INSERT INTO t TABLE source",
        "INSERT INTO t VALUES (price())",
        "UPDATE t SET n = s.n FROM generate_series(1, 1), source AS s",
        "INSERT INTO priced VALUES (0)", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT",
        "LOCK source", "DECLARE c CURSOR FOR TABLE source", "SELECT pg_advisory_xact_lock(1)"}) {
    EXPECT_FALSE(is_redone(statement, rival)) << statement;
    EXPECT_TRUE(is_redone(statement, "TABLE source")) << statement;
  }
  for (const char* statement :
       {"TABLE shown; INSERT INTO t VALUES (extract(day FROM current_date))",
        "UPDATE t SET n = n + 1", "DELETE FROM t"}) {
    EXPECT_TRUE(is_redone(statement, rival)) << statement;
  }
}

TEST_F(ProxyRebuilds, NeitherAnEarlierCommitNorAnotherRebuildIsARival) {
  Program other(*this, queries({"INSERT INTO t VALUES (1)", "SELECT"}));
  Program program(*this, queries({"INSERT INTO t VALUES (1)", "BEGIN; INSERT INTO t TABLE t",
                                  "SELECT", "COMMIT"}));
  program.run_steps(1);
  other.run_steps(1);
  program.run_steps(2);
  other.lose_proxy();
  other.finish();
  program.lose_proxy();
  program.run_steps(3);
  program.lose_proxy();
  EXPECT_THAT(program.finish(), Not(HasSubstr("ERROR")));
  EXPECT_EQ(count("t"), 4);
}

TEST_F(ProxyRebuilds, AnAnalysisInAnotherDatabaseCostsAtMostARetry) {
  sql("CREATE DATABASE other");
  const std::string other =
      std::regex_replace(database.url(), std::regex(R"(/postgres\b)"), "/other");
  const Script script =
      queries({"BEGIN ISOLATION LEVEL SERIALIZABLE", "INSERT INTO t VALUES (1)", "COMMIT"});
  const std::string direct = run_direct(script);
  for (const auto strike : {&Program::crash, &Program::lose_proxy}) {
    for (int turns = 0;; ++turns) {
      sql("DELETE FROM t");
      Program program(*this, script);
      for (int turn = 0; turn < turns; ++turn) program.take_turn();
      if (!program.prompt()) break;
      program.await_update();
      (program.*strike)();
      must(lab::run_command({{"psql", "-Xq", other, "-c", "ANALYZE pg_class"}}));

      const std::string transcript = program.finish();
      EXPECT_THAT(transcript, ::testing::AnyOf(direct, HasSubstr("E ERROR 40001"))) << turns;
      EXPECT_EQ(count("t"), transcript == direct ? 1 : 0) << turns;
    }
  }
}

TEST_F(ProxyRebuilds, NeitherASetvalNorAForeignReadIsRedone) {
  add_foreign_table();
  sql("CREATE VIEW near AS TABLE far; GRANT ALL ON near, t_n_seq TO PUBLIC");
  log_in_as_clerk();
  for (const char* statement : {"SELECT setval('t_n_seq', 7)", "TABLE near"}) {
    EXPECT_THAT(run_with_break(2, queries({"BEGIN", statement, "COMMIT"})),
                HasSubstr("Z T\nE ERROR 40001"))
        << statement;
  }
}

TEST_F(ProxyRebuilds, ACrashThatEmptiesAnUnloggedTableEndsOnlyTheSessionsThatUsedOne) {
  sql("CREATE UNLOGGED TABLE staging (n int)");
  Program loader(*this,
                 queries({"INSERT INTO staging VALUES (1)", "TABLE staging", "TABLE staging"}));
  Program other(*this, queries({"INSERT INTO t VALUES (1)", "TABLE t"}));
  loader.run_steps(1);
  loader.lose_proxy();
  loader.run_steps(2);
  other.run_steps(1);
  restart_after_crash();
  EXPECT_THAT(loader.finish(), ContainsRegex("C SELECT 1\nZ I\nE FATAL 08006 .*unlogged"));
  EXPECT_THAT(other.finish(), EndsWith("C SELECT 1\nZ I\n"));
}

TEST_F(ProxyRebuilds, AReaderNoticesAnOlderBackupThoughThatHasGoneOn) {
  const Path backup = database.data().string() + ".old";
  database.kill();
  must(lab::run_command({{"cp", "--archive", database.data(), backup}}));
  database.start();
  sql("INSERT INTO t VALUES (1)");
  Program reader(*this, queries({"TABLE t", "TABLE t", "TABLE t"}));
  reader.run_steps(1);
  // A position at the end of a page is not noted, so it is shown two.
  sql("CREATE TABLE other ()");
  restart_after_crash();
  reader.run_steps(2);

  database.kill();
  std::filesystem::remove_all(database.data());
  std::filesystem::rename(backup, database.data());
  database.start();
  for (int n = 0; n < 20; ++n) sql("INSERT INTO t SELECT generate_series(1, 1000)");

  EXPECT_THAT(reader.finish(),
              ContainsRegex("^(T\nD 1\nC SELECT 1\nZ I\n){2}E FATAL 08006 [^\n]*older backup"));
}

TEST_F(ProxyRebuilds, ACommitNoticesARestoreUnderItsLiveBackend) {
  Program program(*this, queries({"INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"}));
  program.run_steps(1);
  sql("TRUNCATE t, perdure_perdure.commits");
  EXPECT_THAT(program.finish(), HasSubstr("E FATAL 08006"));
  EXPECT_EQ(count("t"), 0);
}

TEST_F(ProxyRebuilds, ARestoredSiteLeavesTheOriginalsSessionAlone) {
  Program original(*this, queries({"INSERT INTO t VALUES (1)", "BEGIN; SELECT now()",
                                   "INSERT INTO t VALUES (2); END"}));
  original.run_steps(1);
  Upstream other_site = upstream_of("drill");
  Program copy(original, other_site);
  original.lose_proxy();
  original.run_steps(2);

  copy.prompt();
  while (other_site.outages().waiting().empty()) std::this_thread::yield();
  copy.stop(Mailbox::Stop::for_good);

  EXPECT_THAT(original.finish(), EndsWith("C INSERT 0 1\nC COMMIT\nZ I\n"));
  EXPECT_EQ(count("t"), 2);
}

TEST_F(ProxyRebuilds, ARestoredSessionWhoseOriginalHasClosedDoesNotBlameTheDatabase) {
  Program original(*this, queries({"INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"}));
  original.run_steps(1);
  Program copy(original, upstream);
  original.finish();
  original.stop(Mailbox::Stop::for_good);

  EXPECT_THAT(copy.finish(), ContainsRegex("E FATAL 08006 [^\n]*had since closed"));
  EXPECT_EQ(count("t"), 2);
}

TEST_F(ProxyRebuilds, AProxyThatIsCutOffInItsFirstTurnLeavesNoLock) {
  Program program(*this, queries({"SET lock_timeout = '1min'", "BEGIN; LOCK t"}));
  program.run_steps(1);
  program.lose_proxy();
  program.prompt();
  program.await_update();
  program.lose_proxy();
  EXPECT_THAT(program.finish(), EndsWith("C LOCK TABLE\nZ T\n"));
}

TEST_F(ProxyRebuilds, ALargeTableIsScannedInTheSameOrder) {
  database.kill();
  database.start({"-c", "shared_buffers=2MB"});
  sql("CREATE TABLE legs AS SELECT n, repeat('x', 1000) FROM generate_series(1, 4000) AS n");
  EXPECT_THAT(
      run_with_break(
          1, queries({"BEGIN; DECLARE c CURSOR FOR SELECT n FROM legs; MOVE 2000 c; FETCH c",
                      "FETCH c"})),
      HasSubstr("D 2002\n"));
}

TEST_F(ProxyRebuilds, ATransactionThatTimedOutWhileItsProgramWasAwayIsRedone) {
  Program program(
      *this,
      queries(
          {"BEGIN; INSERT INTO t VALUES (1); SET LOCAL idle_in_transaction_session_timeout = '3s'",
           "COMMIT"}));
  program.run_steps(1);
  await_one("pg_database WHERE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 't'::regclass)");
  program.resume();
  EXPECT_THAT(program.finish(), EndsWith("C COMMIT\nZ I\n"));
  EXPECT_EQ(count("t"), 1);
}

}  // namespace
}  // namespace perdure::testing
// NOLINTEND(bugprone-suspicious-missing-comma)
