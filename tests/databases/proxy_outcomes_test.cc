// A commit was under way at a break. Its client learns the outcome, whatever else has gone wrong.

#include "tests/databases/proxy_fixture.h"

namespace perdure::testing {
namespace {

struct ProxyOutcomes : Proxy {
  ProxyOutcomes() { sql("GRANT ALL ON t TO PUBLIC"); }

  /// The commit of the script's second step happens, and its reply is lost.
  static void lose_reply(Program& program) {
    program.run_steps(1);
    program.run_to_commit();
    program.prompt();
    program.await_update();
    program.stop(Mailbox::Stop::for_now);
  }
  /// Each commit of the proxy's own is `local` too.
  void restart_with_standby() {
    database.kill();
    database.start({"-c", "synchronous_standby_names=absent", "-c", "synchronous_commit=local"});
  }

  const char* insert = "INSERT INTO t VALUES (1)";
};

TEST_F(ProxyOutcomes, AReaderThatCouldNoteNoStartGoesOnIfItsCommitStands) {
  restart_with_standby();
  Program program(*this, queries({"TABLE t", insert, "TABLE t"}));
  lose_reply(program);
  restart_with_standby();
  EXPECT_THAT(program.finish(), EndsWith("C INSERT 0 1\nZ I\nT\nD 1\nC SELECT 1\nZ I\n"));
}

TEST_F(ProxyOutcomes, AReaderThatCouldNoteNoStartIsToldIfItsCommitDoesNot) {
  restart_with_standby();
  Program program(*this, queries({"TABLE t", insert}));
  program.run_to_commit();
  restart_with_standby();
  EXPECT_THAT(program.finish(), ContainsRegex("E FATAL 08006 [^\n]*has not committed"));
  EXPECT_EQ(count("t"), 0);
}

TEST_F(ProxyOutcomes, TheRequestSucceedsThoughTheSettingsCannotBeRestored) {
  const Script steps{{query(insert)},
                     {extended(insert) + sync_message},
                     {extended("BEGIN") + extended(insert) + extended("COMMIT") + sync_message}};
  for (const Step& step : steps) {
    sql("CREATE TEXT SEARCH CONFIGURATION own (COPY = simple); TRUNCATE t");
    Program program(*this, {{query("SET default_text_search_config = own")}, step, steps[0]});
    lose_reply(program);
    sql("DROP TEXT SEARCH CONFIGURATION own");
    EXPECT_THAT(program.finish(),
                ContainsRegex("C (INSERT 0 1|COMMIT)\nZ I\nE FATAL [^\n]*has committed"));
    EXPECT_EQ(count("t"), 1);
  }
}

TEST_F(ProxyOutcomes, TheRequestSucceedsThoughTheRecordTakesNoNewRow) {
  Program program(*this, queries({"SELECT", insert, "SELECT"}));
  lose_reply(program);
  sql("ALTER TABLE perdure_perdure.commits ADD CHECK (count > 0)");
  EXPECT_THAT(program.finish(), ContainsRegex("C INSERT 0 1\nZ I\nE FATAL [^\n]*has committed"));
}

TEST_F(ProxyOutcomes, TheReplyWaitsForThatRowIfThereIsASynchronousStandby) {
  restart_with_standby();
  Program program(*this, queries({"SELECT", insert, "SELECT"}));
  lose_reply(program);
  sql("ALTER TABLE perdure_perdure.commits ADD CONSTRAINT no_room CHECK (count > 0)");
  program.prompt();
  while (upstream.outages().waiting().empty()) std::this_thread::yield();
  sql("ALTER TABLE perdure_perdure.commits DROP CONSTRAINT no_room");
  program.take(program.await_update().value());
  EXPECT_THAT(program.finish(), ContainsRegex("C INSERT 0 1\nZ I\nE FATAL [^\n]*has committed"));
}

TEST_F(ProxyOutcomes, AHostMayDenyTheEndingOfBackends) {
  sql("REVOKE ALL ON FUNCTION pg_terminate_backend FROM PUBLIC");
  log_in_as_clerk();
  Program program(*this, queries({"SELECT", insert, "TABLE t"}));
  lose_reply(program);
  EXPECT_THAT(program.finish(), EndsWith("C INSERT 0 1\nZ I\nT\nD 1\nC SELECT 1\nZ I\n"));
}

TEST_F(ProxyOutcomes, AnOutcomeThatCannotBeLearnedIsCalledUnknown) {
  Program program(*this, queries({"INSERT INTO t VALUES (0)", insert}));
  lose_reply(program);
  sql("TRUNCATE perdure_perdure.commits");
  EXPECT_THAT(program.finish(), ContainsRegex("E FATAL 08006 [^\n]*is unknown"));
}

}  // namespace
}  // namespace perdure::testing
