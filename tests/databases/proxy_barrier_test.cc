// A COMMIT with deferred triggers, whose program has a file lock.

#include "tests/databases/proxy_fixture.h"

namespace perdure::testing {
namespace {

struct ProxyBarrier : Proxy {
  ProxyBarrier() {
    sql(R"(CREATE TABLE seen (n int UNIQUE INITIALLY DEFERRED, timeout text);
           CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             RAISE NOTICE 'late';
             INSERT INTO seen VALUES (NEW.n, current_setting('statement_timeout'));
             RETURN NULL; END $$;
           CREATE CONSTRAINT TRIGGER late AFTER INSERT ON t INITIALLY DEFERRED
             FOR EACH ROW EXECUTE FUNCTION note())");
  }

  static void run_to_barrier(Program& program) {
    program.take_file_lock();
    program.run_to_commit();
    program.take_turn();
  }

  const Script insert = queries({"INSERT INTO t DEFAULT VALUES", "SELECT count(*) FROM seen"});
  const std::string at_barrier = "pg_locks WHERE NOT granted";
};

TEST_F(ProxyBarrier, ItsSessionIsLikeADirectOne) {
  sql("ALTER TABLE seen DROP CONSTRAINT seen_n_key; ALTER TABLE seen ADD CHECK (1 / n = 1)");
  const Script script = queries({"SET statement_timeout = '1h'; SET lock_timeout = '2h'",
                                 "INSERT INTO t VALUES (1)", "INSERT INTO t VALUES (0)",
                                 "BEGIN ISOLATION LEVEL SERIALIZABLE; INSERT INTO t VALUES (1)",
                                 "COMMIT", "SELECT n, timeout FROM seen", "SHOW lock_timeout",
                                 "TRUNCATE seen", "SELECT name FROM pg_cursors"});
  Program program(*this, script);
  program.take_file_lock();
  const std::string transcript = program.finish();
  EXPECT_EQ(transcript, run_direct(script));
}

TEST_F(ProxyBarrier, ItWaitsThereForTheSecondConfirmationWhateverTheLockTimeout) {
  sql("ALTER ROLE perdure SET lock_timeout = '1s'");
  Program program(*this, insert);
  run_to_barrier(program);
  ASSERT_EQ(count("t"), 0);
  await_one("pg_locks WHERE waitstart < clock_timestamp() - interval '1.2s'");
  EXPECT_THAT(program.finish(), HasSubstr("C INSERT 0 1\nZ I\nT\nD 1\n"));
}

TEST_F(ProxyBarrier, NothingIsCommittedIfTheProxyGoesBeforeThat) {
  Program program(*this, insert);
  run_to_barrier(program);
  ASSERT_EQ(count(at_barrier), 1);
  program.stop(Mailbox::Stop::for_now);
  sql("BEGIN; LOCK t; END");
  EXPECT_EQ(count("t"), 0);
  EXPECT_THAT(program.finish(), HasSubstr("C INSERT 0 1\nZ I\nT\nD 1\n"));
}

TEST_F(ProxyBarrier, TheLossOfItsSecondConnectionIsABreak) {
  Program program(*this, insert);
  run_to_barrier(program);
  ASSERT_EQ(count(at_barrier), 1);
  sql("SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'advisory' AND granted");
  sql("BEGIN; LOCK t; END");
  EXPECT_EQ(count("t"), 0);
  EXPECT_THAT(program.finish(), HasSubstr("C INSERT 0 1\nZ I\nT\nD 1\n"));
}

TEST_F(ProxyBarrier, ALoginWaitsForTheSlotThatItHasTaken) {
  log_in_as_clerk();
  database.sql("GRANT ALL ON t, t_n_seq, seen TO clerk");
  database.sql("ALTER ROLE clerk CONNECTION LIMIT 2");
  Program committer(*this, insert);
  run_to_barrier(committer);
  ASSERT_EQ(count(at_barrier), 1);
  std::atomic<bool> has_ended = false;
  const std::jthread finisher([&] {
    while (upstream.waiting == 0 && !has_ended) std::this_thread::yield();
    committer.finish();
  });
  EXPECT_THAT(run(queries({"SELECT count(*) FROM t"})), HasSubstr("D 1\n"));
  has_ended = true;
}

TEST_F(ProxyBarrier, ARoleThatMayHaveOneConnectionStillCommits) {
  log_in_as_clerk();
  database.sql("GRANT ALL ON t, t_n_seq, seen TO clerk");
  database.sql("ALTER ROLE clerk CONNECTION LIMIT 1");
  Program program(*this, insert);
  program.take_file_lock();
  EXPECT_THAT(program.finish(), HasSubstr("C INSERT 0 1\nZ I\nT\nD 1\n"));
}

}  // namespace
}  // namespace perdure::testing
