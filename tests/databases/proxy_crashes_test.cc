// Each script must give through a proxy what it gives on a direct connection, and leave the same
// rows, with any one fault at any turn of its conversation.

#include "tests/databases/proxy_program.h"

// NOLINTBEGIN(bugprone-suspicious-missing-comma): long statements span lines.
namespace perdure::testing {
namespace {

constexpr const char* schema = R"(
    CREATE TABLE t (n int UNIQUE DEFERRABLE INITIALLY DEFERRED, note text);
    CREATE TABLE log (n int);
    CREATE ROLE clerk;
    GRANT ALL ON log TO clerk;
    CREATE FUNCTION become(tenant text) RETURNS void LANGUAGE plpgsql AS $$
      BEGIN PERFORM set_config('app.tenant', tenant, false); SET work_mem = '9MB'; END $$)";
constexpr const char* take_rows =
    "SELECT * FROM t ORDER BY n; SELECT * FROM log ORDER BY n; DELETE FROM t; DELETE FROM log";

enum class Fault { proxy_is_cut_off, program_crashes, backend_is_ended };

/// False if the script ends before that turn.
bool strike(Proxied& proxied, Program& program, Fault fault, int turn) {
  for (; turn > 0; --turn) program.take_turn();
  if (fault == Fault::backend_is_ended) {
    proxied.end_backends();
    return program.take_turn();
  }
  if (!program.prompt()) return false;
  // The proxy does all that it was asked, and its answer is lost.
  program.await_update();
  fault == Fault::program_crashes ? program.crash() : program.lose_proxy();
  return true;
}

void expect_as_direct(const Script& script, const char* more_schema = "") {
  Proxied proxied;
  proxied.sql(schema);
  ASSERT_THAT(proxied.sql(more_schema), ::testing::Not(HasSubstr("ERROR")));
  const std::string transcript = proxied.run_direct(script);
  const std::string rows = proxied.sql(take_rows);
  ASSERT_EQ(Program(proxied, script).finish(), transcript);
  ASSERT_EQ(proxied.sql(take_rows), rows);
  for (const Fault fault :
       {Fault::proxy_is_cut_off, Fault::program_crashes, Fault::backend_is_ended}) {
    for (int turn = 0;; ++turn) {
      SCOPED_TRACE(fmt::format("fault {} at turn {}", std::to_underlying(fault), turn));
      Program program(proxied, script);
      const bool was_struck = strike(proxied, program, fault, turn);
      ASSERT_EQ(program.finish(), transcript);
      ASSERT_EQ(proxied.sql(take_rows), rows);
      if (!was_struck) break;
    }
  }
  EXPECT_GT(proxied.upstream.rebuilds, 2 * script.size());
}

TEST(ProxyCrashes, AutocommitAndTransactions) {
  expect_as_direct(
      queries({"INSERT INTO log VALUES (1) RETURNING n", "BEGIN", "INSERT INTO log VALUES (2)",
               "SELECT sum(n) FROM log", "END", "BEGIN", "DELETE FROM log", "ROLLBACK", "COMMIT",
               "", "SELECT 1/0", "LOCK log"}));
}

TEST(ProxyCrashes, SavepointsCursorsAndAFailedTransaction) {
  expect_as_direct(queries({"SAVEPOINT a", "BEGIN; INSERT INTO log VALUES (1); SAVEPOINT a",
                            "DECLARE c CURSOR FOR SELECT generate_series(1, 9)", "FETCH 2 c",
                            "FETCH 2 c", "SELECT nonsense", "SELECT 1", "ROLLBACK TO a", "COMMIT",
                            "BEGIN; INSERT INTO log VALUES (2); SELECT 1/0", "COMMIT"}));
}

TEST(ProxyCrashes, StringsOfSeveralStatements) {
  expect_as_direct(
      queries({"BEGIN; INSERT INTO log VALUES (1); COMMIT; /* ; */ BEGIN; INSERT INTO log VALUES "
               "(2); COMMIT;"
               "INSERT INTO t VALUES (3, 'é; COMMIT'); SELECT nonsense",
               "INSERT INTO log VALUES (4); BEGIN; INSERT INTO log VALUES (5)", "COMMIT -- done",
               "INSERT INTO log VALUES (6); LOCK log; SELECT $x$;COMMIT;$x$;;",
               "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT CASE WHEN true THEN 1 END; "
               "END; DROP FUNCTION f"}));
}

TEST(ProxyCrashes, DeferredConstraintsChainsAndReaders) {
  expect_as_direct(
      queries({"INSERT INTO t VALUES (1), (1) RETURNING n", "BEGIN; INSERT INTO t VALUES (2), (2)",
               "COMMIT", "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO log VALUES (3)",
               "COMMIT AND CHAIN", "SHOW transaction_isolation; INSERT INTO log VALUES (4)",
               "ROLLBACK AND CHAIN", "COMMIT",
               "BEGIN READ ONLY; SELECT count(*), pg_current_xact_id() > '0' FROM log", "COMMIT"}));
}

TEST(ProxyCrashes, AChainKeepsItsModesAfterAnError) {
  expect_as_direct(
      queries({"BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO log VALUES (1)", "COMMIT AND CHAIN",
               "SELECT 1/0", "ROLLBACK AND CHAIN", "SHOW transaction_isolation", "END"}));
}

TEST(ProxyCrashes, DeferredTriggersRunInTheirOrderAsTheClientsRole) {
  expect_as_direct(queries({"SET ROLE clerk", "INSERT INTO t VALUES (1)"}), R"(
      GRANT ALL ON t TO clerk;
      CREATE FUNCTION add_lines() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN INSERT INTO log VALUES (5); INSERT INTO log VALUES (7); RETURN NULL; END';
      CREATE FUNCTION bill() RETURNS trigger LANGUAGE plpgsql AS
        'BEGIN UPDATE t SET note = current_user || (SELECT sum(n) FROM log) WHERE note IS NULL;
         RETURN NULL; END';
      CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION add_lines();
      CREATE CONSTRAINT TRIGGER late AFTER INSERT ON log INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION bill())");
}

TEST(ProxyCrashes, AFirstStatementThatFailsAtItsParse) {
  expect_as_direct({{extended("TABLE none") + sync_message},
                    {extended("INSERT INTO log VALUES (1)") + sync_message}});
}

TEST(ProxyCrashes, ASyntaxErrorStopsAWholeString) {
  expect_as_direct(queries({"BEGIN; SELCT; COMMIT",
                            "BEGIN; SAVEPOINT s; INSERT INTO log VALUES (1); SAVEPOINT s",
                            "RELEASE s; SELCT", "ROLLBACK; SELCT", "ROLLBACK TO s", "COMMIT"}));
}

// The second byte of this letter is that of a backslash.
#define SJIS_LETTER "\x95\x5c"

TEST(ProxyCrashes, AnotherEncoding) {
  expect_as_direct(queries({"SET client_encoding = SJIS",
                            "BEGIN; INSERT INTO t VALUES (1, E'; " SJIS_LETTER "'); END",
                            "PREPARE " SJIS_LETTER " AS SELECT " SJIS_LETTER "(); SELECT nonsense",
                            "EXECUTE " SJIS_LETTER, "SHOW app.sheet"}),
                   "CREATE FUNCTION 表() RETURNS text LANGUAGE sql AS $$ SELECT "
                   "set_config('app.sheet', 'x', false) -- 🙂 $$");
}

TEST(ProxyCrashes, Settings) {
  const char* show =
      "SELECT current_user, current_setting('work_mem'), current_setting('timezone'), "
      "coalesce(current_setting('app.tenant', true), ''), coalesce(current_setting('app.job', "
      "true), '')";
  expect_as_direct(queries(
      {"SET TIME ZONE 'Asia/Tokyo'", "SELECT become('north'); INSERT INTO log VALUES (1)", show,
       "BEGIN; SET LOCAL app.job = 'x'; SET LOCAL work_mem = '1MB'; SET ROLE clerk; INSERT INTO "
       "log VALUES (2)",
       "COMMIT", show, "BEGIN; SET app.job = 'y'; ROLLBACK", show, "DISCARD ALL", show}));
}

TEST(ProxyCrashes, SettingsThatAViewOrANewTableChanges) {
  expect_as_direct(queries(
      {"CREATE VIEW v AS SELECT set_config('app.v', 'x', false)", "TABLE v",
       "CREATE TABLE c AS SELECT set_config('app.c', 'y', false)", "DROP VIEW v; DROP TABLE c",
       "SELECT current_setting('app.v', true), current_setting('app.c', true)"}));
}

TEST(ProxyCrashes, PreparedStatements) {
  expect_as_direct(
      {{parse("INSERT INTO log VALUES ($1)", "add") + parse("SELECT 7") + sync_message},
       {bind_to() + execute() + bind_to("add", {"1"}) + execute() + sync_message},
       {query("BEGIN; PREPARE \"Two\" AS INSERT INTO log VALUES (2); SELECT 1")},
       {query("ROLLBACK")},
       {query("EXECUTE \"Two\"; DEALLOCATE add")},
       {bind_to("add", {"3"}) + execute() + sync_message},
       {query("DEALLOCATE ALL")},
       {query("PREPARE \"Two\" AS SELECT 2; EXECUTE \"Two\"")}});
}

TEST(ProxyCrashes, Pipelines) {
  const auto add = [](const char* n) { return extended("INSERT INTO log VALUES ($1)", {n}); };
  expect_as_direct(
      {{add("1") + sync_message + add("2") + add("x") + add("3") + sync_message + add("4") +
            sync_message,
        3},
       {extended("BEGIN") + add("5") + extended("COMMIT") + add("6") + add("x") + sync_message},
       {parse("SELECT generate_series(1, 3)") + bind_to("", {}, "p") + execute("p", 2) +
            frame(request::flush),
        1, reply::suspended},
       {execute("p") + extended("SELECT set_config($1, 'v', false)", {"app.key"}) + add("7") +
        sync_message},
       {extended("SHOW app.key") + extended("INSERT INTO t VALUES (1), (1)") + sync_message}});
}

TEST(ProxyCrashes, AFailedParseLeavesTheEarlierStatement) {
  expect_as_direct({{parse("COMMIT", "s") + sync_message},
                    {parse("SELECT 1", "s") + sync_message},
                    {query("BEGIN; INSERT INTO log VALUES (1)")},
                    {bind_to("s") + execute() + sync_message}});
}

TEST(ProxyCrashes, CopyAndLargeResults) {
  const auto data = [](const char* rows) { return frame(request::copy_data, rows); };
  const std::string done = frame(request::copy_done);
  expect_as_direct(
      {{query("COPY log FROM STDIN"), 1, reply::copy_in},
       {data("1\n"), 0},
       {data("2\n") + done},
       {extended("COPY log FROM STDIN") + sync_message, 1, reply::copy_in},
       {data("3\n") + done + sync_message},
       {query("COPY log FROM STDIN"), 1, reply::copy_in},
       {data("x\n") + data("4\n") + done},
       {query("COPY (SELECT n FROM log ORDER BY n) TO STDOUT")},
       {query("INSERT INTO log SELECT generate_series(1, 50) RETURNING repeat('x', 10000)")}});
}

}  // namespace
}  // namespace perdure::testing
// NOLINTEND(bugprone-suspicious-missing-comma)
