// A redo runs later than the first run did, and perhaps on a database that has lost something.

#include <fstream>

#include "tests/databases/proxy_fixture.h"

namespace perdure::testing {
namespace {

struct ProxyRedo : Proxy {
  /// A direct connection that has run this, and stays open.
  class Rival {
   public:
    Rival(Proxied& proxied, const std::vector<Command>& commands)
        : backend_(must(proxied.upstream.connect(proxied.login, mailbox_))) {
      must(backend_->run_all(commands));
    }
    void commit() { must(backend_->run({"COMMIT"})); }

   private:
    Mailbox mailbox_{Fd(::eventfd(0, 0)), [] {}};
    std::unique_ptr<Backend> backend_;
  };

  static void run_to_first_rows(Program& program) {
    while (!program.transcript().contains("\nD ") && program.take_turn()) {
    }
  }
  std::string run_with_crash(std::size_t steps, const Script& script) {
    Program program(*this, script);
    program.run_steps(steps);
    database.kill();
    database.start();
    return program.finish();
  }
  void shut_down() {
    const Path pid_file = database.data() / "postmaster.pid";
    ::kill(std::stoi(must(read_file(pid_file))), SIGINT);
    while (exists(pid_file)) std::this_thread::sleep_for(1ms);
    database.stop();
  }
  void take_backup() {
    database.kill();
    must(lab::run_command({{"cp", "--archive", database.data(), backup}}));
    database.start();
  }
  void take_live_backup() {
    const Path programs =
        database.sql("SELECT setting FROM pg_config WHERE name = 'BINDIR'").at(0).text(0);
    must(lab::run_command({{programs / "pg_basebackup", "--checkpoint=fast", "--no-sync",
                            "--dbname", database.url(), "--pgdata", backup}}));
    must(lab::run_command({{"chown", "--recursive", "--reference", database.data(), backup}}));
  }
  void restore_backup() {
    database.kill();
    std::filesystem::remove_all(database.data());
    std::filesystem::rename(backup, database.data());
    database.start();
  }
  void restore_backup_on_a_new_timeline() {
    database.kill();
    std::filesystem::remove_all(database.data());
    std::filesystem::rename(backup, database.data());
    std::ofstream{database.data() / "recovery.signal"}.close();
    database.start({"-c", "restore_command=false", "-c", "hot_standby=off"});
  }

  const Path backup = database.data().string() + ".old";
};

TEST_F(ProxyRedo, AServersFileIsNotReadAgain) {
  const std::string file = database.data() / "batch";
  sql(fmt::format("COPY (SELECT 1) TO '{}'", file));
  for (const std::string& load :
       {fmt::format("COPY t FROM '{}'", file),
        std::string("INSERT INTO t VALUES (pg_read_file('batch')::int)")}) {
    EXPECT_THAT(run_with_break(2, queries({"BEGIN", load, "COMMIT"})),
                HasSubstr("Z T\nE ERROR 40001"));
  }
}

TEST_F(ProxyRedo, AFunctionWithNoSqlOfItsOwnMayCopyData) {
  sql("CREATE TABLE archive (all_of_it xml)");
  const Script script = queries(
      {"BEGIN", "INSERT INTO archive SELECT * FROM table_to_xml('t', true, true, '')", "END"});
  EXPECT_THAT(run_with_break(2, script, "INSERT INTO t VALUES (1)"), HasSubstr("40001"));
  EXPECT_THAT(run_with_break(2, script), EndsWith("C COMMIT\nZ I\n"));
}

TEST_F(ProxyRedo, TheRestOfAResultComesOnlyIfNobodyElseHasCommitted) {
  sql("INSERT INTO t SELECT generate_series(1, 2000)");
  for (const bool has_rival : {false, true}) {
    Program program(*this, queries({"SELECT n, repeat('x', 500) FROM t"}));
    run_to_first_rows(program);
    if (has_rival) sql("INSERT INTO t VALUES (0)");
    program.lose_proxy();
    EXPECT_TRUE(program.finish().contains(has_rival ? "E ERROR 40001" : "C SELECT 2000"))
        << has_rival;
  }
}

TEST_F(ProxyRedo, AnUnnamedPortalGoesOnOnlyIfNobodyElseHasCommitted) {
  sql("INSERT INTO t VALUES (1), (2)");
  Script script{{query("BEGIN")},
                {parse("TABLE t") + bind_to() + execute("", 1) + sync_message},
                {execute() + sync_message}};
  EXPECT_EQ(run_with_break(2, script), run_direct(script));
  EXPECT_THAT(run_with_break(2, script, "INSERT INTO t VALUES (3)"), HasSubstr("40001"));
  script.back() = {extended("SELECT") + sync_message};
  EXPECT_EQ(run_with_break(2, script, "INSERT INTO t VALUES (4)"), run_direct(script));
}

TEST_F(ProxyRedo, ARivalThatCommitsWhileTheRedoWaitsForItsLockIsNoticed) {
  Program program(*this, queries({"BEGIN; LOCK t", "COMMIT"}));
  program.run_steps(1);
  program.stop(Mailbox::Stop::for_now);
  Rival rival(*this, {{"BEGIN"}, {"INSERT INTO t VALUES (1)"}});
  const std::jthread committer([&] {
    await_one("pg_locks WHERE NOT granted");
    rival.commit();
  });
  EXPECT_THAT(program.finish(), HasSubstr("40001"));
}

TEST_F(ProxyRedo, ARowLockThatARivalHasHeldIsNotTakenAgainInSilence) {
  sql("INSERT INTO t VALUES (1)");
  const char* lock = "SELECT FROM t FOR UPDATE";
  const Script script = queries({"BEGIN", lock, "END"});
  EXPECT_THAT(run_with_break(2, script, lock), HasSubstr("40001"));
  EXPECT_THAT(run_with_break(2, script), EndsWith("C COMMIT\nZ I\n"));
}

TEST_F(ProxyRedo, NoLockIsTakenAgainIfItMayHaveGuardedSomethingOutside) {
  sql(R"(CREATE TABLE mutex (id int PRIMARY KEY, n int); INSERT INTO mutex VALUES (1, 0);
         CREATE TABLE orders (id int REFERENCES mutex); INSERT INTO t VALUES (1))");
  for (const char* lock :
       {"UPDATE t SET n = 1", "SAVEPOINT s; DELETE FROM t", "INSERT INTO mutex VALUES (2)",
        "INSERT INTO mutex VALUES (1) ON CONFLICT (id) DO UPDATE SET n = 0",
        "INSERT INTO orders VALUES (1)", "SELECT FROM t FOR UPDATE", "LOCK t", "TRUNCATE t",
        "SELECT pg_advisory_xact_lock(1)"}) {
    for (const bool is_used : {false, true}) {
      Program program(*this, queries({"BEGIN", lock, "SELECT 1", "ROLLBACK"}));
      program.run_steps(2);
      if (is_used) program.use_outside();
      program.lose_proxy();
      EXPECT_EQ(program.finish().contains("40001"), is_used) << lock;
    }
  }
}

TEST_F(ProxyRedo, WhatTheProgramDoesWhileItsRedoWaitsForALockCountsToo) {
  sql("INSERT INTO t VALUES (1)");
  Program program(*this, queries({"BEGIN; UPDATE t SET n = 1", "COMMIT"}));
  program.run_steps(1);
  program.stop(Mailbox::Stop::for_now);
  std::optional<Rival> rival(std::in_place, *this,
                             std::vector<Command>{{"BEGIN"}, {"UPDATE t SET n = 1"}});
  program.take_turn();
  program.prompt();
  await_one("pg_locks WHERE NOT granted");
  program.use_outside();
  rival.reset();
  program.take(program.await_update().value());
  EXPECT_THAT(program.finish(), HasSubstr("40001"));
}

TEST_F(ProxyRedo, WhatItDidBeforeItsTransactionOrUnderNoLockDoesNotCount) {
  sql("INSERT INTO t VALUES (1)");
  Program program(*this, queries({"SELECT", "BEGIN; UPDATE t SET n = 1", "COMMIT",
                                  "BEGIN; TABLE t; INSERT INTO t VALUES (2)", "COMMIT"}));
  program.run_steps(1);
  program.use_outside();
  program.run_steps(2);
  program.lose_proxy();
  program.run_steps(4);
  program.use_outside();
  program.lose_proxy();
  EXPECT_THAT(program.finish(), Not(HasSubstr("ERROR")));
  EXPECT_EQ(count("t"), 2);
}

TEST_F(ProxyRedo, AnOldKernelsUpdateIsRedoneOnlyIfNobodyElseHasCommitted) {
  sql("INSERT INTO t VALUES (1)");
  for (const bool has_rival : {false, true}) {
    Program program(*this, queries({"BEGIN; UPDATE t SET n = 1", "COMMIT"}));
    program.hide_outside_uses();
    program.run_steps(1);
    program.stop(Mailbox::Stop::for_now);
    if (has_rival) sql("UPDATE t SET n = 1");
    EXPECT_EQ(program.finish().contains("40001"), has_rival);
  }
}

TEST_F(ProxyRedo, AnUpdateIsRedoneThoughOthersHaveHadOtherRows) {
  sql("INSERT INTO t VALUES (1), (2), (3)");
  const char* own = "UPDATE t SET n = 1 WHERE n = 1";
  Program program(*this, queries({own, "BEGIN", own, "END"}));
  program.run_steps(3);
  sql("UPDATE t SET n = 2 WHERE n = 2; SELECT FROM t WHERE n = 3 FOR UPDATE");
  const Rival rival(*this, {{"BEGIN"}, {"DELETE FROM t WHERE n > 1"}});
  program.lose_proxy();
  EXPECT_THAT(program.finish(), EndsWith("C COMMIT\nZ I\n"));
}

TEST_F(ProxyRedo, NoRivalFailsAnUpdateThatGuardedNothingAndHasTheSameResults) {
  sql(R"(CREATE TABLE firms (id int PRIMARY KEY, n int); INSERT INTO firms VALUES (1), (2);
         CREATE TABLE orders (firm int REFERENCES firms))");
  for (const char* own : {"UPDATE firms SET n = 1 WHERE id = 1",
                          "ALTER TABLE firms ADD m int; UPDATE firms SET m = 1"}) {
    EXPECT_THAT(run_with_break(2, queries({"BEGIN", own, "END"}),
                               "INSERT INTO orders VALUES (2), (1); UPDATE firms SET n = 2"),
                EndsWith("C COMMIT\nZ I\n"));
  }
}

TEST_F(ProxyRedo, ADiscardAllAmongOtherStatementsFailsAsInPostgres) {
  const Script script =
      queries({"DISCARD ALL; INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (2); DISCARD ALL",
               "BEGIN; COMMIT; DISCARD ALL", "DISCARD ALL;", "TABLE t"});
  const std::string direct = run_direct(script);
  EXPECT_EQ(run(script), direct);
}

TEST_F(ProxyRedo, AnExtensionsStateIsKeptOrItsLossIsTold) {
  sql("CREATE EXTENSION isn; CREATE EXTENSION pg_trgm");
  const Script trigrams = queries({"SELECT set_limit(0.75)", "SELECT show_limit()"});
  EXPECT_EQ(run_with_break(1, trigrams), run_direct(trigrams));

  const Script numbers =
      queries({"BEGIN; SELECT isn_weak(true)", "END", "SELECT 1", "SELECT isn_weak()"});
  EXPECT_EQ(run_with_break(0, numbers), run_direct(numbers));
  EXPECT_THAT(run_with_break(2, numbers), HasSubstr("D 1\nC SELECT 1\nZ I\nE FATAL 08006"));
}

TEST_F(ProxyRedo, AnUnknownExtensionIsTakenToHaveState) {
  sql("CREATE FUNCTION is_lax() RETURNS bool STABLE LANGUAGE c AS 'isn', 'weak_input_status'");
  const Script script = queries({"SELECT is_lax()", "SELECT is_lax()"});
  EXPECT_THAT(run_with_break(0, script), Not(HasSubstr("08006")));
  EXPECT_THAT(run_with_break(1, script), HasSubstr("Z I\nE FATAL 08006"));
}

TEST_F(ProxyRedo, ARedoDoesNotWaitForALockForEver) {
  Program program(*this, queries({"BEGIN; TABLE t", "COMMIT"}));
  program.run_steps(1);
  program.stop(Mailbox::Stop::for_now);
  const Rival rival(*this, {{"BEGIN"}, {"LOCK t"}});
  EXPECT_THAT(program.finish(), HasSubstr("40001"));
}

TEST_F(ProxyRedo, ALockOnATableThatTheSessionDoesNotUseHoldsNothingUp) {
  sql(R"(CREATE TABLE tariffs (n int);
         CREATE FUNCTION price() RETURNS int RETURN (SELECT n FROM tariffs);
         CREATE FUNCTION renumber() RETURNS bigint RETURN (SELECT setval('t_n_seq', 1 + count(*)) FROM tariffs);
         CREATE RULE priced AS ON DELETE TO t DO ALSO DELETE FROM tariffs)");
  Program program(*this,
                  queries({"PREPARE all_tariffs AS TABLE tariffs", "INSERT INTO t VALUES (1)",
                           "EXECUTE all_tariffs", "BEGIN; SELECT renumber()", "END"}));
  program.run_steps(1);
  Rival rival(*this, {{"BEGIN"}, {"TRUNCATE tariffs"}});
  program.lose_proxy();
  program.run_steps(2);
  rival.commit();
  program.run_steps(4);
  program.lose_proxy();
  EXPECT_THAT(program.finish(),
              ContainsRegex("C INSERT 0 1\nZ I\nT\nC SELECT 0\n.*Z T\nE ERROR 40001"));
}

TEST_F(ProxyRedo, ASlowRollbackIsAnsweredInOnePiece) {
  const char* make_files = R"(BEGIN; DO $$ BEGIN
      FOR n IN 1..700 LOOP EXECUTE format('CREATE TABLE t%s (v text)', n); END LOOP; END $$)";
  Program program(*this, {{query(make_files)}, {extended("ROLLBACK") + sync_message}});
  program.run_steps(1);
  program.take_turn();
  EXPECT_THAT(program.transcript(), EndsWith("C ROLLBACK\nZ I\n"));
}

TEST_F(ProxyRedo, AnUnloggedTableCountsAsUsedThoughNothingWasCommitted) {
  sql("CREATE UNLOGGED TABLE staging (n int); CREATE VIEW staged AS TABLE staging");
  for (const char* use : {"BEGIN; TABLE staged; ROLLBACK", "BEGIN; TABLE staging",
                          "BEGIN; SAVEPOINT s; TABLE staging; ROLLBACK TO s; END"}) {
    sql("INSERT INTO staging VALUES (1)");
    EXPECT_THAT(run_with_crash(1, queries({use, "SELECT"})), ContainsRegex("08006 .*unlogged"))
        << use;
  }
  EXPECT_THAT(
      run_with_crash(2, queries({"BEGIN; TABLE t; ROLLBACK", "BEGIN; SELECT now()", "END"})),
      ContainsRegex("40001[^\n]*\nZ I\n$"));
}

TEST_F(ProxyRedo, ANumberFromASequenceIsNotGivenAgainAfterACrash) {
  for (const char* draw : {"SELECT nextval('s')", "BEGIN; SELECT nextval('s'); ROLLBACK"}) {
    sql("DROP SEQUENCE IF EXISTS s; CREATE SEQUENCE s");
    Program program(*this, queries({"SELECT", draw, "SELECT nextval('s') > 2"}));
    program.run_steps(1);
    const Rival rival(*this, {{"BEGIN"}, {"SELECT nextval('s')"}});
    program.run_steps(2);
    database.kill();
    database.start();
    EXPECT_THAT(program.finish(), HasSubstr("D t\n")) << draw;
  }
}

TEST_F(ProxyRedo, AReaderNoticesTheLossOfACommitWithAnEarlierId) {
  Program reader(*this, queries({"SELECT", "TABLE t", "TABLE t", "TABLE t"}));
  reader.run_steps(1);
  Rival slow(*this, {{"BEGIN"}, {"INSERT INTO t VALUES (1)"}});
  sql("INSERT INTO t VALUES (2)");
  reader.run_steps(2);
  take_live_backup();
  slow.commit();
  reader.run_steps(3);
  restore_backup();
  EXPECT_THAT(reader.finish(), ContainsRegex("C SELECT 2\nZ I\nE FATAL 08006"));
}

TEST_F(ProxyRedo, AReaderTellsAColdBackupFromARestart) {
  shut_down();
  must(lab::run_command({{"cp", "--archive", database.data(), backup}}));
  database.start();
  sql("INSERT INTO t SELECT generate_series(1, 10000)");
  const char* count = "SELECT count(*) FROM t";
  Program reader(*this, queries({count, count, count}));
  reader.run_steps(1);
  shut_down();
  database.start();
  reader.run_steps(2);
  restore_backup();
  for (int n = 0; n < 20; ++n) sql("INSERT INTO t VALUES (0)");
  EXPECT_THAT(reader.finish(), ContainsRegex("(T\nD 10000\nC SELECT 1\nZ I\n){2}E FATAL 08006"));
}

TEST_F(ProxyRedo, AReaderTellsThemApartThoughTheBackupHasOutgrownTheLoss) {
  const char* count = "SELECT count(*) FROM t";
  run(queries({count}));
  shut_down();
  must(lab::run_command({{"cp", "--archive", database.data(), backup}}));
  database.start();
  sql("INSERT INTO t VALUES (1)");
  Program reader(*this, queries({count, count, count}));
  reader.run_steps(1);
  for (int restart = 0; restart < 2; ++restart) {
    shut_down();
    database.start();
    run(queries({count}));
    sql("CHECKPOINT");
  }
  reader.run_steps(2);
  restore_backup();
  for (int n = 0; n < 30; ++n) sql("INSERT INTO t SELECT generate_series(1, 2000)");
  sql("CHECKPOINT");
  EXPECT_THAT(reader.finish(), ContainsRegex("(T\nD 1\nC SELECT 1\nZ I\n){2}E FATAL 08006"));
}

TEST_F(ProxyRedo, AReaderIsNotFooledByALiveBackupThatHasGoneOnAndRestarted) {
  const char* count = "SELECT count(*) FROM t";
  run(queries({count}));
  take_live_backup();
  sql("INSERT INTO t VALUES (1)");
  Program reader(*this, queries({count, count}));
  reader.run_steps(1);
  restore_backup();
  for (int n = 0; n < 30; ++n) sql("INSERT INTO t SELECT generate_series(1, 10000)");
  shut_down();
  database.start();
  EXPECT_THAT(reader.finish(), HasSubstr("D 1\nC SELECT 1\nZ I\nE FATAL 08006"));
}

TEST_F(ProxyRedo, AReaderThatCouldNoteNoStartEndsAtARestartButAtNoOtherBreak) {
  sql("GRANT SELECT ON t TO PUBLIC");
  log_in_as_clerk();
  database.sql("REVOKE CREATE ON DATABASE postgres FROM clerk");
  const Script script = queries({"TABLE t", "TABLE t"});
  EXPECT_THAT(run_with_break(1, script), Not(HasSubstr("08006")));
  EXPECT_THAT(run_with_crash(1, script), HasSubstr("Z I\nE FATAL 08006 PostgreSQL has restarted"));
}

TEST_F(ProxyRedo, AReaderThatIsNeverIdleOutlivesARestart) {
  for (const char* end : {"COMMIT AND CHAIN", "COMMIT; BEGIN"}) {
    EXPECT_THAT(run_with_crash(2, queries({"BEGIN; TABLE t", end, "TABLE t"})),
                EndsWith("C SELECT 0\nZ T\n"))
        << end;
  }
}

TEST_F(ProxyRedo, ARestoreIsNoticedOfACommitThatOnlyAnOpenTransactionHasRead) {
  Program program(*this, queries({"BEGIN", "TABLE t", "COMMIT"}));
  program.run_steps(1);
  take_live_backup();
  sql("INSERT INTO t VALUES (1)");
  program.run_steps(2);
  restore_backup();
  EXPECT_THAT(program.finish(), ContainsRegex("D 1\n.*Z T\nE FATAL 08006 [^\n]*may lack"));
}

TEST_F(ProxyRedo, AFailoverIsNoticedOfACommitThatOnlyAnErrorHasShown) {
  Program program(*this, queries({"BEGIN", "SELECT 1 / (n - 1) FROM t", "ROLLBACK"}));
  program.run_steps(1);
  take_live_backup();
  sql("INSERT INTO t VALUES (1)");
  program.run_steps(2);
  restore_backup_on_a_new_timeline();
  EXPECT_THAT(program.finish(), ContainsRegex("Z E\nE FATAL 08006 [^\n]*may lack"));
}

TEST_F(ProxyRedo, AReadersNoteOfAStartIsNoRival) {
  sql("GRANT SELECT ON t TO PUBLIC");
  Program strict(*this, queries({"BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE t", "END"}));
  Program own(*this, queries({"TABLE t"}));
  log_in_as_clerk();
  run(queries({"SELECT"}));
  strict.run_steps(1);
  shut_down();
  database.start();
  own.finish();
  for (int reader = 0; reader < 2; ++reader) run(queries({"TABLE t"}));
  EXPECT_THAT(strict.finish(), EndsWith("C COMMIT\nZ I\n"));
}

TEST_F(ProxyRedo, AReaderCommitsNothingThatASynchronousStandbyMayLack) {
  run(queries({"SELECT"}));
  shut_down();
  database.start({"-c", "synchronous_standby_names=absent"});
  const std::string before = sql("SELECT pg_current_snapshot()");
  EXPECT_THAT(run(queries({"TABLE t"})), EndsWith("C SELECT 0\nZ I\n"));
  EXPECT_EQ(sql("SELECT pg_current_snapshot()"), before);
}

TEST_F(ProxyRedo, ASynchronousStandbyExcusesNoLossWithoutAFailover) {
  take_backup();
  database.kill();
  database.start({"-c", "synchronous_standby_names=other", "-c", "synchronous_commit=local"});
  sql("INSERT INTO t SELECT generate_series(1, 10000)");
  Program reader(*this, queries({"SELECT count(*) FROM t", "SELECT count(*) FROM t"}));
  reader.run_steps(1);
  restore_backup();
  for (int n = 0; n < 20; ++n) sql("INSERT INTO t VALUES (0)");
  EXPECT_THAT(reader.finish(), HasSubstr("D 10000\nC SELECT 1\nZ I\nE FATAL 08006"));
}

TEST_F(ProxyRedo, ARivalIsNoticedThoughItHasTheIdOfALostCommit) {
  sql("CREATE TABLE source AS SELECT 1 AS n; CREATE TABLE noise ()");
  run(queries({"SELECT"}));
  take_backup();
  for (int n = 0; n < 5; ++n) sql("INSERT INTO noise DEFAULT VALUES");
  Program program(*this, queries({"BEGIN; INSERT INTO t TABLE source", "COMMIT"}));
  program.run_steps(1);
  restore_backup();
  sql("UPDATE source SET n = 2");
  EXPECT_THAT(program.finish(), HasSubstr("Z T\nE FATAL 08006"));
}

TEST_F(ProxyRedo, OnlyTheProgramsOwnPauseTimesItsTransactionOut) {
  for (const Duration pause : {Duration{}, Duration{1h}}) {
    Program program(
        *this,
        queries({"BEGIN; LOCK t; SET LOCAL idle_in_transaction_session_timeout = '3s'", "END"}));
    program.run_steps(1);
    await_one("pg_database WHERE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 't'::regclass)");
    program.report_pause(pause);
    EXPECT_THAT(program.finish(), HasSubstr(pause == 1h ? "E FATAL 25P03" : "C COMMIT"));
  }
}

TEST_F(ProxyRedo, OnlyTheProgramsOwnPauseTimesItsStatementOut) {
  for (const Duration pause : {Duration{}, Duration{1h}}) {
    Program program(*this, {{query("SET statement_timeout = '3s'")},
                            {query("COPY t FROM STDIN"), 1, reply::copy_in},
                            {frame(request::copy_data, "1\n") + frame(request::copy_done)}});
    program.run_steps(2);
    sql("SELECT pg_sleep(3.1)");
    program.report_pause(pause);
    EXPECT_THAT(program.finish(), HasSubstr(pause == 1h ? "E ERROR 57014" : "C COPY 1"));
  }
}

TEST_F(ProxyRedo, ABusyBackendLooksWhetherItsProxyHasGone) {
  EXPECT_THAT(run(queries({"SHOW client_connection_check_interval"})), HasSubstr("D 5s"));
}

}  // namespace
}  // namespace perdure::testing
