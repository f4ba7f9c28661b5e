// Where a proxy's session differs from a direct one.

#include "servers/proxy/client.h"
#include "tests/databases/proxy_fixture.h"

// NOLINTBEGIN(bugprone-suspicious-missing-comma): long statements span lines.
namespace perdure::testing {
namespace {

TEST_F(Proxy, RefusesByNameWhatCannotBeRebuiltAndCommitsNothingOfIt) {
  sql(R"(CREATE FUNCTION run(code text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE code; END';
         CREATE FUNCTION hear() RETURNS void LANGUAGE plpgsql AS 'BEGIN LISTEN news; END';
         CREATE FUNCTION keep(k text) RETURNS text RETURN set_config(k, '', false);
         CREATE FUNCTION on_key() RETURNS trigger LANGUAGE plpgsql AS
           'BEGIN PERFORM keep(NEW.k); RETURN NEW; END';
         CREATE TABLE keys (k text);
         CREATE TRIGGER on_key AFTER INSERT ON keys FOR EACH ROW EXECUTE FUNCTION on_key();
         CREATE VIEW kept AS SELECT set_config('app.' || 'v', '', false);
         CREATE TABLE ears (has_heard bool DEFAULT (hear() IS NULL));
         CREATE PROCEDURE save() LANGUAGE plpgsql AS 'BEGIN INSERT INTO t VALUES (1); COMMIT; END')");
  const std::string add = "INSERT INTO t VALUES (1); ";
  const std::vector<std::pair<std::string, std::string>> cases{
      {"VACUUM t", "VACUUM"},
      {"CREATE INDEX CONCURRENTLY ON t (n)", "CREATE INDEX CONCURRENTLY"},
      {"CALL save()", "COMMIT or ROLLBACK in a procedure"},
      {"SELECT run('LISTEN news')", "LISTEN"},
      {add + "listen news", "LISTEN"},
      {add + "SELECT hear()", "LISTEN, in the function hear"},
      {add + "DO 'BEGIN LISTEN news; END'", "LISTEN"},
      {add + "CREATE TEMP TABLE u ()", "temporary table"},
      {add + "SELECT run('CREATE TABLE pg_temp.u ()')", "temporary table"},
      {add + "SELECT pg_try_advisory_lock(1)", "session lock"},
      {add + "DO 'BEGIN PERFORM pg_advisory_lock(1); END'", "session lock"},
      {add + "DECLARE c CURSOR WITH HOLD FOR SELECT 1", "WITH HOLD"},
      {add + "SELECT run('DECLARE c CURSOR WITH HOLD FOR SELECT 1')", "WITH HOLD"},
      {add + "SELECT run('PREPARE p AS SELECT 1')", "PREPARE"},
      {add + "SELECT set_config('app.' || 'x', '1', false)", "computed name"},
      {add + "CREATE FUNCTION put(k text) RETURNS text RETURN set_config(k, '', false); SELECT "
             "put('app.k')",
       "computed name"},
      {add + "SELECT setseed(0.5)", "setseed"},
      {add + "DO $$ BEGIN EXECUTE format('SET %s = 1', 'app.x'); END $$", "computed name"},
      {add + "DO $$ BEGIN EXECUTE 'SET ' || 'app.x = 1'; END $$", "computed name"},
      {add + "INSERT INTO keys VALUES ('app.k')", "computed name, .*in the function keep"},
      {add + "TABLE kept", "computed name"},
      {add + "INSERT INTO ears DEFAULT VALUES", "LISTEN, in the function hear"},
      {add + "SET TRANSACTION READ ONLY", "READ ONLY"},
      {"CREATE SCHEMA s; SET TRANSACTION READ ONLY", "READ ONLY"},
      {add + "DO 'BEGIN PERFORM pg_advisory_xact_lock(1), pg_advisory_lock(1); END'",
       "session lock"},
      {add + "DO $$ DECLARE c text := 'SET ' || 'app.x = 1'; BEGIN EXECUTE c; END $$",
       "computed name"},
      {add + "PREPARE TRANSACTION 'x'", "two-phase"}};
  for (const auto& [statement, name] : cases) {
    const std::string transcript = run(queries(
        {statement,
         "SELECT FROM t UNION ALL SELECT FROM pg_listening_channels() UNION ALL SELECT FROM "
         "pg_locks WHERE locktype = 'advisory' AND pid = pg_backend_pid()"}));
    EXPECT_THAT(transcript, ContainsRegex("E ERROR 0A000 [^\n]*" + name)) << statement;
    EXPECT_THAT(transcript, EndsWith("Z I\nT\nC SELECT 0\nZ I\n")) << statement;
  }
}

TEST_F(Proxy, ASessionLockIsFoundAfterARollbackButATransactionsLockIsAllowed) {
  EXPECT_THAT(run(queries({"BEGIN; DO 'BEGIN PERFORM pg_advisory_lock(1); END'", "ROLLBACK"})),
              HasSubstr("C ROLLBACK\nE ERROR 0A000 Perdure refuses a session lock"));
  EXPECT_THAT(run(queries({"SELECT pg_advisory_xact_lock(2)"})), Not(HasSubstr("ERROR")));
}

TEST_F(Proxy, ASyntaxErrorAfterACommitInTheSameStringCommitsNothing) {
  EXPECT_THAT(run(queries({"BEGIN; INSERT INTO t VALUES (1); COMMIT; SELCT 1"})),
              HasSubstr("42601"));
  EXPECT_EQ(count("t"), 0);
}

TEST_F(Proxy, ASyntaxErrorAfterARollbackInTheSameStringLeavesTheTransactionFailed) {
  run(queries({"BEGIN", "ROLLBACK; SELCT 1", "INSERT INTO t VALUES (1)", "ROLLBACK"}));
  EXPECT_EQ(count("t"), 0);
}

TEST_F(Proxy, AForeignTableMayBeReadButNotWrittenSinceItsCommitHasNoRecord) {
  add_foreign_table();

  const std::string transcript = run(queries({"INSERT INTO far VALUES (1)", "TABLE far"}));

  EXPECT_THAT(transcript, ContainsRegex("E ERROR 0A000 [^\n]*a write to a foreign table"));
  EXPECT_THAT(transcript, EndsWith("C SELECT 0\nZ I\n"));
}

TEST_F(Proxy, NorMayItBeTruncatedThoughItMayBeAltered) {
  add_foreign_table();
  sql("INSERT INTO t VALUES (1)");

  for (const char* statement :
       {"TRUNCATE far", "DO $$ BEGIN EXECUTE 'TRUNCATE ' || 'far'; END $$"}) {
    EXPECT_THAT(run(queries({statement})), HasSubstr("a write to a foreign table"));
  }
  EXPECT_EQ(count("t"), 1);
  EXPECT_THAT(run(queries({"ALTER FOREIGN TABLE far ADD m int"})), Not(HasSubstr("ERROR")));
}

TEST_F(Proxy, WhatADeferredTriggerWouldLeaveFailsTheCommit) {
  add_foreign_table();
  sql(R"(CREATE TABLE orders ();
         CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER late AFTER INSERT ON orders INITIALLY DEFERRED
           FOR EACH ROW EXECUTE FUNCTION late())");
  const auto insert_with = [&](const char* body) {
    sql(
        fmt::format("CREATE OR REPLACE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$ "
                    "BEGIN {}; RETURN NULL; END $$",
                    body));
    return run(queries({"INSERT INTO orders DEFAULT VALUES"}));
  };
  for (const char* body : {"PERFORM pg_advisory_lock(1)", "CREATE TEMP TABLE u ()", "LISTEN news",
                           "INSERT INTO far VALUES (1)", "EXECUTE 'PREPARE p AS SELECT'"}) {
    EXPECT_THAT(insert_with(body), HasSubstr("E ERROR 0A000")) << body;
  }
  EXPECT_EQ(count("orders") + count("t"), 0);
  EXPECT_THAT(insert_with("EXECUTE 'CREATE TE' || 'MP TABLE u ()'"),
              HasSubstr("C INSERT 0 1\nZ I\nE FATAL 0A000"));
}

TEST_F(Proxy, WhatOnlyLooksLikeSomethingRefusedIsNot) {
  sql(R"(
      CREATE MATERIALIZED VIEW totals AS SELECT count(*) FROM t;
      CREATE UNIQUE INDEX ON totals (count);
      CREATE FUNCTION set_config(k text, v text) RETURNS text RETURN k || v;
      CREATE FUNCTION clear(field text) RETURNS void LANGUAGE plpgsql AS $$ DECLARE clause text;
        BEGIN clause := 'SET ' || field || ' = 0'; EXECUTE 'UPDATE t ' || clause;
          ASSERT field <> '', 'Set manually.'; END $$)");
  const Script script =
      queries({"REFRESH MATERIALIZED VIEW CONCURRENTLY totals", "SELECT clear('n')"});
  EXPECT_EQ(run(script), run_direct(script));
}

TEST_F(Proxy, NorIsPlainTextOrALocalTableWithAForeignOnesName) {
  add_foreign_table();
  ASSERT_THAT(sql(R"(
      CREATE SCHEMA here CREATE TABLE far (note text DEFAULT 'Set manually.');
      CREATE VIEW actions AS SELECT 'Notify customer';
      CREATE FUNCTION late() RETURNS trigger LANGUAGE plpgsql AS $$
        BEGIN INSERT INTO here.far VALUES ('Prepare load (with hold)'); RETURN NULL; END $$;
      CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION late())"),
              Not(HasSubstr("ERROR")));
  const Script script =
      queries({"INSERT INTO t VALUES (1)", "BEGIN READ ONLY; TABLE actions; END"});
  EXPECT_EQ(run(script), run_direct(script));
}

TEST_F(Proxy, DeferredChecksDoNotCountAgainstTheStatementTimeout) {
  sql(R"(CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS
           'BEGIN PERFORM pg_sleep(5.5); RETURN NULL; END';
         CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED
           FOR EACH ROW EXECUTE FUNCTION slow())");
  EXPECT_THAT(
      run(queries({"SET statement_timeout = '5s'", "BEGIN; INSERT INTO t VALUES (1)", "COMMIT"})),
      EndsWith("C COMMIT\nZ I\n"));
}

TEST_F(Proxy, TheProxysOwnStatementsCannotBeReplaced) {
  const std::string replace =
      R"(DEALLOCATE "perdure:session"; PREPARE "perdure:session" AS SELECT 1)";
  EXPECT_THAT(run(queries({"SELECT", replace, "SELECT"})),
              ContainsRegex("E ERROR 42939.*C SELECT 1\nZ I\n$"));
  EXPECT_THAT(run(queries({"SELECT", fmt::format("DO $$ BEGIN EXECUTE '{}'; END $$", replace)})),
              HasSubstr("E FATAL 08006"));
}

TEST_F(Proxy, AStringMayNotChangeHowItsOwnRestIsRead) {
  for (const char* change : {"standard_conforming_strings = off", "client_encoding = LATIN1"}) {
    const std::string start = fmt::format("SET {}; BEGIN; INSERT INTO t ", change);
    EXPECT_THAT(run(queries({start + R"(VALUES (length('é\n')); COMMIT)"})), HasSubstr("0A000"));
    EXPECT_THAT(run(queries({start + "VALUES (0); COMMIT"})), Not(HasSubstr("ERROR")));
  }
  EXPECT_EQ(count("t WHERE n > 0"), 0);
}

TEST_F(Proxy, ACancelReachesADeferredCheck) {
  sql("ALTER TABLE t ADD UNIQUE (n) INITIALLY DEFERRED");
  Program rival(*this, queries({"BEGIN; INSERT INTO t VALUES (1)"}));
  rival.finish();
  Program program(*this, queries({"SET lock_timeout = '1min'", "INSERT INTO t VALUES (1)"}));
  program.run_steps(1);
  const std::jthread canceller([&, key = program.cancel_key()] {
    await_one("pg_stat_activity WHERE wait_event = 'transactionid'");
    upstream.cancel(key);
  });
  EXPECT_THAT(program.finish(), ContainsRegex("E ERROR 57014[^\n]*\nZ I\n$"));
}

TEST_F(Proxy, TransactionsThatShareASnapshotEachCommitOnce) {
  Program leader(*this,
                 queries({"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()"}));
  std::smatch name;
  const std::string exported = leader.finish();
  ASSERT_TRUE(std::regex_search(exported, name, std::regex("\nD (.*)")));
  const std::string work = fmt::format(
      "BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{}'; INSERT INTO t VALUES "
      "(1)",
      name.str(1));
  const char* plain = "INSERT INTO t VALUES (1)";
  const Script script = queries({plain, work, "COMMIT", work, "COMMIT", plain});

  for (std::size_t steps = 1; steps <= script.size(); ++steps) {
    Program worker(*this, script);
    worker.run_steps(steps);
    worker.crash();
    EXPECT_THAT(worker.finish(), Not(ContainsRegex("ERROR|FATAL")));
    EXPECT_EQ(count("t"), 4 * steps);
  }
}

TEST_F(Proxy, ALoginThatFailsHasPostgresOwnCode) {
  log_in_as_clerk();
  database.sql("ALTER ROLE clerk NOLOGIN");
  EXPECT_THAT(run({}), HasSubstr("E FATAL 28000"));
}

TEST_F(Proxy, ARedoWithOtherResultsFailsTheTransactionAndKeepsTheSession) {
  for (const char* unrepeatable : {"INSERT INTO t DEFAULT VALUES RETURNING n", "SELECT now()"}) {
    const auto with = [&](const char* next) {
      return run_with_break(3,
                            queries({"SET work_mem = '7MB'",
                                     "BEGIN; INSERT INTO t VALUES (0); SAVEPOINT s; PREPARE p AS "
                                     "SELECT current_setting('work_mem')",
                                     unrepeatable, next, "ROLLBACK", "EXECUTE p"}));
    };
    EXPECT_THAT(with("SELECT 1"),
                ContainsRegex("E ERROR 40001[^\n]*\nZ E\nC ROLLBACK\nZ I\nT\nD 7MB"));
    EXPECT_THAT(with("ROLLBACK TO s"), ContainsRegex("E ERROR 40001[^\n]*\nZ E\n.*D 7MB"));
    EXPECT_THAT(with("COMMIT"), ContainsRegex("E ERROR 40001[^\n]*\nZ I\n.*D 7MB"));
    EXPECT_THAT(with("ROLLBACK"), Not(HasSubstr("ERROR")));
  }
  EXPECT_EQ(count("t"), 0);
}

TEST_F(Proxy, ARedoWithFewerRowsNeverReachesTheCommit) {
  sql("INSERT INTO t VALUES (1), (2), (3)");
  Program program(*this, queries({"DELETE FROM t RETURNING n"}));
  program.run_to_commit();
  program.stop(Mailbox::Stop::for_now);
  sql("DELETE FROM t WHERE n = 3");
  EXPECT_THAT(program.finish(), ContainsRegex("^T\nD 1\nD 2\nD 3\nE ERROR 40001[^\n]*\nZ I\n$"));
  EXPECT_EQ(count("t"), 2);
}

TEST_F(Proxy, ValuesThatTheClientHasNotSeenMayDifferInARedo) {
  EXPECT_THAT(run_with_break(1, queries({"BEGIN; INSERT INTO t DEFAULT VALUES", "COMMIT"})),
              EndsWith("C COMMIT\nZ I\n"));
  EXPECT_EQ(sql("SELECT n FROM t"), "T\nD 2\nC SELECT 1\nZ I\n");
}

TEST_F(Proxy, ACommitThatIsStillUnderWayIsEndedBeforeItsRecordIsRead) {
  run(queries({"SELECT"}));
  sql("ALTER ROLE perdure SET synchronous_commit = local");
  database.kill();
  database.start({"-c", "synchronous_standby_names=absent"});
  Program program(*this, queries({"SET synchronous_commit = on", "INSERT INTO t VALUES (1)"}));
  program.run_to_commit();
  program.prompt();
  await_one("pg_stat_activity WHERE wait_event = 'SyncRep'");
  ASSERT_EQ(count("t"), 0);
  program.lose_proxy();
  EXPECT_THAT(program.finish(), EndsWith("C INSERT 0 1\nZ I\n"));
  EXPECT_EQ(count("t"), 1);
}

TEST_F(Proxy, ASessionThatIsStoppedForGoodEndsOnlyOnceItsCommitHasAnOutcome) {
  run(queries({"SELECT"}));
  sql("ALTER ROLE perdure SET synchronous_commit = local");
  database.kill();
  database.start({"-c", "synchronous_standby_names=absent"});
  Program program(*this, queries({"SET synchronous_commit = on", "INSERT INTO t VALUES (1)"}));
  program.run_to_commit();
  program.prompt();
  await_one("pg_stat_activity WHERE wait_event = 'SyncRep'");
  ASSERT_EQ(count("t"), 0);
  program.stop(Mailbox::Stop::for_good);
  EXPECT_EQ(count("t"), 1);
}

TEST_F(Proxy, ACommitOutlastsACrashThoughSynchronousCommitIsOff) {
  database.kill();
  database.start({"-c", "wal_writer_delay=10s"});
  Program program(*this, queries({"SET synchronous_commit = off", "INSERT INTO t VALUES (1)",
                                  "SELECT n, current_setting('synchronous_commit') FROM t"}));
  program.run_steps(2);
  database.kill();
  database.start();
  EXPECT_THAT(program.finish(), EndsWith("D 1 off\nC SELECT 1\nZ I\n"));
}

TEST_F(Proxy, AnOlderDatabaseEndsTheSession) {
  Program program(*this,
                  queries({"INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)", "SELECT"}));
  program.run_steps(2);
  program.stop(Mailbox::Stop::for_now);
  sql("DELETE FROM t WHERE n = 2; UPDATE perdure_perdure.commits SET count = 1");
  EXPECT_THAT(program.finish(), ContainsRegex("E FATAL 08006 .*2 commits.*older backup"));
}

TEST_F(Proxy, ANotifyIsRecordedAsACommitAndAReadIsNot) {
  Program program(*this, queries({"SELECT FROM t", "NOTIFY news", "SELECT pg_notify('news', '')"}));
  program.finish();
  EXPECT_EQ(count("perdure_perdure.commits WHERE count = 2"), 1);
  program.stop(Mailbox::Stop::for_good);
  EXPECT_EQ(count("perdure_perdure.commits"), 0);
}

TEST_F(Proxy, ANotifyThatTheClientsTextHidesIsRecordedToo) {
  sql(R"(CREATE FUNCTION tell() RETURNS int LANGUAGE plpgsql AS 'BEGIN NOTIFY news; RETURN 1; END';
         CREATE FUNCTION ask() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN tell(); END';
         CREATE FUNCTION run(code text) RETURNS void LANGUAGE plpgsql AS 'BEGIN EXECUTE code; END';
         CREATE VIEW v AS SELECT ask())");
  run(queries({"SELECT ask()", "TABLE v", "SELECT run('NOT' || 'IFY news')", "TABLE t"}));
  EXPECT_EQ(count("perdure_perdure.commits WHERE count = 3"), 1);
}

TEST_F(Proxy, SoIsOneInARule) {
  sql("CREATE RULE tell AS ON DELETE TO t DO INSTEAD NOTIFY news");
  run(queries({"DELETE FROM t"}));
  EXPECT_EQ(count("perdure_perdure.commits WHERE count = 1"), 1);
}

TEST_F(Proxy, NoCrashRepeatsWhatActsOutsideTheDatabase) {
  sql(copy);
  expect_once(queries({copy}), lines);
  expect_once(queries({"BEGIN; INSERT INTO t VALUES (0); COMMIT; " + copy}), lines);
  expect_once({{query("BEGIN")}, {extended(copy) + sync_message}, {query("END")}}, lines);

  sql(fmt::format(R"(
      CREATE EXTENSION dblink;
      CREATE TABLE audit ();
      CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        PERFORM dblink_exec('{}', 'INSERT INTO audit DEFAULT VALUES'); RETURN NEW; END $$;
      CREATE TRIGGER note AFTER INSERT ON t EXECUTE FUNCTION note())",
                  database.url()));
  expect_once(queries({"INSERT INTO t VALUES (1)"}), "audit");
}

constexpr const char* runs_jobs = R"(
    CREATE TABLE jobs AS SELECT 'COPY (SELECT 1) TO PROGRAM ''cat >> lines''' AS code;
    CREATE FUNCTION run(job jobs) RETURNS int LANGUAGE plpgsql AS
      'BEGIN EXECUTE job.code; RETURN 1; END';
    CREATE FUNCTION run_all() RETURNS int LANGUAGE sql AS 'SELECT run(jobs) FROM jobs';
    SELECT run_all())";

TEST_F(Proxy, NoCrashRepeatsWhatSqlFromDataDoesOutside) {
  sql(runs_jobs);
  for (const char* statement :
       {"SELECT run_all()", "SELECT jobs.run FROM jobs", "DO 'BEGIN EXECUTE (TABLE jobs); END'",
        "SELECT query_to_xml('SELECT run_' || 'all()', true, true, '')"}) {
    SCOPED_TRACE(statement);
    expect_once(queries({statement}), lines);
  }
  sql("CREATE CAST (jobs AS int) WITH FUNCTION run");
  expect_once(queries({"SELECT jobs::int FROM jobs"}), lines);
}

TEST_F(Proxy, ARedoIsForbiddenOnlyByWhatMayLeadOutside) {
  sql(runs_jobs);
  const auto is_redone = [&](const std::string& statement) {
    const std::string transcript = run_with_break(2, queries({"BEGIN", statement, "COMMIT"}));
    EXPECT_THAT(transcript, Not(HasSubstr("Z E"))) << statement;
    return !transcript.contains("40001");
  };
  for (const char* statement :
       {R"(SELECT U&"r\0075n_all"())", R"(DO E'BEGIN PERFORM r\x75n_all(); END')",
        "DO 'BEGIN PERFORM run_'\n'all(); END'",
        "DO $$ BEGIN DO 'BEGIN PERFORM run_all(); END'; END $$",
        "CREATE VIEW v AS SELECT run_all(); TABLE v", "SELECT pg_stat_reset()",
        "COPY t TO '/dev/null'"}) {
    EXPECT_FALSE(is_redone(statement)) << statement;
  }
  EXPECT_TRUE(
      is_redone("INSERT INTO t VALUES (random()); COPY jobs TO STDOUT; SELECT pg_sleep(0)"));

  sql(fmt::format("CREATE ROLE clerk LOGIN PASSWORD '{}'", login.password()));
  login.set_parameters(text("user") + text("clerk") + text("database") + text("postgres") + '\0');
  // Any role may call setval, or signal its own sessions.
  EXPECT_FALSE(is_redone("SELECT run(ROW('SELECT 1'))"));
  EXPECT_TRUE(is_redone("SELECT 1"));
}

TEST_F(Proxy, CodeThatAnotherSessionHasJustAddedIsNotRunAgain) {
  Program program(*this,
                  queries({"SELECT", "BEGIN; SELECT run_all()", "ROLLBACK", "SELECT run_all()"}));
  program.run_steps(1);
  sql(runs_jobs);
  const std::int64_t before = count(lines);
  program.prompt();
  program.await_update();
  program.lose_proxy();

  EXPECT_THAT(program.finish(), ContainsRegex("40001.*D 1\nC SELECT 1\nZ I\n$"));
  EXPECT_LE(count(lines), before + 2);
}

TEST_F(Proxy, AnExtensionThatStaysInTheDatabaseLeavesRedosOn) {
  sql("CREATE EXTENSION pgcrypto; CREATE EXTENSION pg_trgm; CREATE EXTENSION hstore");
  EXPECT_THAT(run_with_break(2, queries({"BEGIN", "INSERT INTO t VALUES (1)", "COMMIT"})),
              Not(HasSubstr("ERROR")));
}

TEST_F(Proxy, ASettingOfUnknownScopeEndsTheSessionOnlyAfterItsCommitIsTold) {
  Program program(
      *this, queries({"SET work_mem = '2MB'; SET LOCAL work_mem = '3MB'; INSERT INTO t VALUES (1)",
                      "SHOW work_mem"}));
  program.run_steps(1);
  program.crash();
  EXPECT_THAT(program.finish(), ContainsRegex("C INSERT 0 1\nZ I\nE FATAL 08006 .*work_mem"));
  EXPECT_EQ(count("t"), 1);
}

TEST_F(Proxy, ACancelReachesTheRebuiltSessionAndIsNotRedone) {
  Program program(*this, queries({"BEGIN", "SELECT pg_sleep(1000)", "ROLLBACK"}));
  program.run_steps(1);
  program.lose_proxy();
  std::jthread canceller([&, key = program.cancel_key()] {
    await_one("pg_stat_activity WHERE wait_event = 'PgSleep'");
    upstream.cancel(key);
  });
  program.run_steps(2);
  program.lose_proxy();
  EXPECT_THAT(program.finish(), ContainsRegex("E ERROR 57014[^\n]*\nZ E\nC ROLLBACK\nZ I\n$"));
}

TEST_F(Proxy, AStatementThatAlwaysEndsItsBackendIsGivenUp) {
  const std::jthread ender([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      database.sql(
          "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    }
  });
  EXPECT_THAT(run(queries({"SELECT pg_sleep(1000)"})),
              HasSubstr("E FATAL 08006 Perdure has given up a statement"));
}

TEST_F(Proxy, ATransactionPastTheLimitOfARedoCommitsUnlessItIsCutOff) {
  sql("CREATE TABLE lines (line text)");
  Script script{{query("COPY lines FROM STDIN WHERE false"), 1, reply::copy_in}};
  const std::string megabyte = frame(request::copy_data, std::string(1 << 20, 'x') + "\n");
  script.insert(script.end(), (redo_bytes_max >> 20) + 2, {megabyte, 0});
  script.insert(script.end(), {{frame(request::copy_done)}, {query("SELECT")}});
  EXPECT_THAT(run(script), HasSubstr("C COPY 0\nZ I\n"));
  EXPECT_THAT(run_with_break(script.size() - 2, script),
              ContainsRegex("40001[^\n]*\nZ I\nT\nD\nC SELECT 1"));
}

TEST_F(Proxy, ACopyMayWaitForLongerThanADeadMachineIsGiven) {
  sql("CREATE TABLE lines (line text)");
  Script script{{query("COPY lines FROM STDIN WHERE line = 'wait' AND pg_sleep(45) IS NULL"), 1,
                 reply::copy_in},
                {frame(request::copy_data, "wait\n"), 0}};
  script.insert(script.end(), 40, {frame(request::copy_data, std::string(1 << 20, 'x') + "\n"), 0});
  script.push_back({frame(request::copy_done)});
  Program program(*this, script);
  while (program.take_turn()) ASSERT_EQ(upstream.rebuilds, 0);
  EXPECT_THAT(program.finish(), EndsWith("C COPY 0\nZ I\n"));
}

TEST_F(Proxy, PostgresJudgesThePasswordAndARoleIsToldWhatItLacks) {
  sql(fmt::format("CREATE ROLE \"Clerk\" LOGIN PASSWORD '{}'; GRANT ALL ON t TO \"Clerk\"",
                  login.password()));
  const Login owner = login;
  login.set_parameters(text("user") + text("Clerk") + text("database") + text("postgres") + '\0');
  Program clerk(*this,
                queries({"SELECT FROM t", "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2)"}));
  login.set_password("wrong");
  EXPECT_THAT(run({}), HasSubstr("E FATAL 28P01"));

  login = owner;
  clerk.run_steps(2);
  sql(R"(CREATE SCHEMA "perdure_Clerk" AUTHORIZATION "Clerk")");
  EXPECT_THAT(clerk.finish(),
              ContainsRegex("SELECT 0\nZ I\nE ERROR 42501 .*perdure_Clerk.*C INSERT 0 1"));
  EXPECT_EQ(count("t"), 1);
}

TEST_F(Proxy, SerializableSessionsDoNotConflictOnTheirRecords) {
  const Script script =
      queries({"INSERT INTO t VALUES (1)",
               "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES (2)", "COMMIT"});
  std::list<Program> programs;
  for (int n = 0; n < 3; ++n) programs.emplace_back(*this, script).run_steps(2);
  for (Program& program : programs) EXPECT_THAT(program.finish(), EndsWith("C COMMIT\nZ I\n"));
}

}  // namespace
}  // namespace perdure::testing
// NOLINTEND(bugprone-suspicious-missing-comma)
