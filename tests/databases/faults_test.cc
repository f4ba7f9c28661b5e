#include <csignal>
#include <random>
#include <thread>

#include "base/threads.h"
#include "kit/external/audit.h"
#include "kit/postgres/database.h"
#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

using kit::external::outage;

struct Either : Served, ::testing::WithParamInterface<Kind> {
  Either() : Served(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Databases, Either, ::testing::Values(Kind::postgres, Kind::redis),
                         [](const auto& it) {
                           return it.param == Kind::postgres ? "postgres" : "redis";
                         });

TEST_P(Either, KilledDatabaseIsAnOutageAndKeepsWhatItConfirmed) {
  must(server.call(handle, subject.write(0)));
  const calls::Call unanswered = handle.call(subject.write(1));
  database.kill();

  EXPECT_EQ(server.send({unanswered}).error().code, outage);
  EXPECT_EQ(server.restart().error().code, outage);
  database.start();

  must(server.restart());
  must(server.send({unanswered}));
  EXPECT_EQ(count(), 2);
}

// The commit is in the database's socket, so it may still be made, or be fenced out.
TEST_P(Either, CommitToASilentDatabaseIsGivenUpAndThenTakesEffectOnce) {
  const auto pid = static_cast<pid_t>(kind == Kind::postgres
                                          ? database
                                                .sql("SELECT pid::bigint FROM pg_stat_activity "
                                                     "WHERE application_name = 'perdure subject'")
                                                .at(0)
                                                .number(0)
                                          : std::stoi(must(read_file(database.data() / "../pid"))));
  const calls::Call call = handle.call(subject.write(0));
  ::kill(pid, SIGSTOP);
  const auto answers = server.send({call});
  ::kill(pid, SIGCONT);
  EXPECT_THAT(complaint(answers), HasSubstr("has not answered"));

  must(server.restart());
  must(server.send({call}));

  EXPECT_EQ(count(), 1);
}

TEST_P(Either, ServerThatWasFencedDoesNotFenceBack) {
  Driver second(database.new_data(Driver::server_name));
  must(second.restart());

  EXPECT_THAT(complaint(server.restart()), HasSubstr("another server has taken over"));
  EXPECT_TRUE(second.call(handle, subject.write(0)));
}

TEST_P(Either, OldBackupIsCaughtBeforeAnyCallAndStaysRefused) {
  const ScratchFolder backup;
  const auto copy = [](const Path& from, const Path& to) {
    std::filesystem::remove_all(to);
    must(lab::run_command({{"cp", "--archive", from, to}}));
  };
  database.kill();
  copy(database.data(), backup.path());
  database.start();
  must(server.restart());
  must(server.call(handle, subject.write(0)));
  database.kill();
  copy(backup.path(), database.data());
  database.start();

  EXPECT_THAT(complaint(server.restart()), HasSubstr("and lost it"));
  EXPECT_THAT(complaint(Driver(database.new_data(Driver::server_name)).restart()),
              HasSubstr("perdure server rebind"));
}

TEST_P(Either, DataThatIsEmptiedUnderALiveConnectionIsNotServed) {
  if (kind == Kind::postgres) {
    database.sql("DROP SCHEMA subject CASCADE");
  } else {
    database.command({"FLUSHALL"});
  }

  EXPECT_FALSE(server.ask(handle, subject.count));
  EXPECT_THAT(complaint(server.restart()), HasSubstr("no longer holds the data"));
}

TEST_P(Either, NoErrorShowsThePassword) {
  kit::external::Claim fresh(Driver::server_name);
  const std::string url = database.url();
  const std::string start = url.substr(0, url.find(':', url.find("//")) + 1);
  for (const char* password :
       {"secret", "x@secret", "secret/secret", "secret%zz", "secret secret"}) {
    const std::string wrong = start + password + url.substr(url.find('@'));
    const auto opened = (kind == Kind::postgres ? servers::open_postgres_ledger
                                                : servers::open_redis_queue)(wrong, fresh);

    ASSERT_FALSE(opened);
    EXPECT_NE(opened.error().code, outage) << opened.error().message;
    EXPECT_THAT(opened.error().message, ::testing::Not(HasSubstr("secret")));
  }
}

struct Postgres : Served {
  Postgres() : Served(Kind::postgres) {}

  void set(const std::string& setting, const std::string& value) {
    database.kill();
    database.start({"-c", setting + "=" + value});
  }
};

TEST_F(Postgres, SettingsThatLoseCommitsAreRefusedByName) {
  set("fsync", "off");
  EXPECT_THAT(complaint(server.restart()), HasSubstr("set fsync = on"));
  set("full_page_writes", "off");
  EXPECT_THAT(complaint(server.restart()), HasSubstr("set full_page_writes = on"));
  set("synchronous_commit", "off");
  EXPECT_THAT(complaint(server.restart()), HasSubstr("set synchronous_commit = on"));
  database.kill();
  database.start({"-c", "synchronous_commit=local", "-c", "synchronous_standby_names=*"});
  EXPECT_THAT(complaint(server.restart()), HasSubstr("set synchronous_commit = on"));
}

// PostgreSQL reports success for such a commit, though no standby has it.
TEST_F(Postgres, CommitWhoseWaitForTheStandbyIsCancelledIsSettledByItsRecord) {
  const auto name_standby = [&](const std::string& name) {
    must(lab::run_command({{"psql", database.url(), "-c",
                            "ALTER SYSTEM SET synchronous_standby_names = '" + name + "'", "-c",
                            "SELECT pg_reload_conf()"}}));
  };
  name_standby("absent");
  const std::jthread canceller([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      database.sql(
          "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    }
  });
  // The setting takes a moment to apply.
  int writes = 0;
  calls::Call last;
  Result<std::vector<calls::Answer>> answers;
  while (answers && writes < 900)
    answers = server.send({last = handle.call(subject.write(writes++))});
  ASSERT_THAT(complaint(answers), HasSubstr("canceling wait for synchronous replication"));

  name_standby("");
  while (!server.restart()) {
  }

  EXPECT_EQ(count(), writes);
  EXPECT_EQ(must(server.send({last}))[0].outcome().numbers(0), writes);
  EXPECT_EQ(count(), writes);
}

TEST_F(Postgres, ServerThatVanishedInMidCommitDoesNotBlockTheNext) {
  const auto vanished = must(kit::postgres::Connection::open(database.url(), "perdure subject"));
  must(vanished->run({"BEGIN"}));
  must(vanished->run({"UPDATE subject.kit_owner SET commits = commits + 1"}));

  must(server.restart());

  EXPECT_EQ(count(), 0);
}

TEST_F(Postgres, ASchemaThatItMayNotUseIsNotTakenForAnEmptyOne) {
  database.sql("CREATE ROLE stranger");
  database.sql("ALTER ROLE CURRENT_USER SET role = stranger");

  const Result<> started = server.restart();

  ASSERT_THAT(complaint(started), HasSubstr("permission denied"));
  EXPECT_EQ(started.error().code, kit::external::refusal);
}

TEST_F(Postgres, NorOneWhoseRowsAPolicyHides) {
  database.sql("CREATE ROLE reader IN ROLE pg_read_all_data, pg_write_all_data");
  database.sql("ALTER TABLE subject.versions ENABLE ROW LEVEL SECURITY");
  database.sql("ALTER ROLE CURRENT_USER SET role = reader");

  const Result<> started = server.restart();

  ASSERT_THAT(complaint(started), HasSubstr("row-level security"));
  EXPECT_EQ(started.error().code, kit::external::refusal);
}

TEST_F(Postgres, ALackOfFreeSlotsIsAnOutage) {
  database.sql("CREATE ROLE crowded LOGIN PASSWORD 'secret' CONNECTION LIMIT 0");
  const std::string url = database.url();

  const auto opened = kit::postgres::Connection::open(
      "postgresql://crowded:secret" + url.substr(url.find('@')), "test");

  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, HasSubstr("too many connections"));
  EXPECT_EQ(opened.error().code, outage);
}

TEST_F(Postgres, AMigrationMayBeSilentForLongerThanACommit) {
  const auto other = must(kit::postgres::Database::open(database.url(), Driver::server_name));
  must(other->declare("notes", 1, "CREATE TABLE notes ();"));
  const std::string slow =
      fmt::format("PERFORM pg_sleep({}.2);", kit::external::silence_max.count());

  EXPECT_TRUE(other->declare("notes", 2, "", {slow.c_str()}));
}

TEST_F(Postgres, AMigrationGivesWayToAStop) {
  const auto other = must(kit::postgres::Database::open(database.url(), Driver::server_name));
  must(other->declare("notes", 1, "CREATE TABLE notes ();"));

  // The signal stays pending, and goes with this thread.
  std::thread([&] {
    block_signals();
    ASSERT_EQ(::raise(SIGTERM), 0);
    EXPECT_FALSE(other->declare("notes", 2, "", {"PERFORM pg_sleep(30);"}));
  }).join();
}

TEST_F(Postgres, OneAccountsOrProcesssEntriesAreFoundWithoutReadingTheOthers) {
  constexpr int entries = 50'000;
  must(server.call(handle, transfer(1)));
  must(server.call(handle, make_operation(PERDURE_OP_OPEN_ACCOUNT, {0}, {"c"})));
  database.sql(fmt::format(
      "INSERT INTO subject.entries SELECT n, process, handle, n, process_name, wall_ns, source, "
      "target, cents, memo, key FROM subject.entries, generate_series(2, {}) AS n",
      entries));
  database.sql("ANALYZE subject.entries");
  must(server.restart());

  EXPECT_EQ(must(server.call(handle, make_operation(PERDURE_OP_ENTRIES, {0, 0}, {"c"}))).error(),
            0);
  EXPECT_EQ(
      must(server.call(handle, make_operation(PERDURE_OP_ENTRIES, {0, 0}, {"", "other"}))).error(),
      0);

  // A session has reported what it read by the time that it has gone.
  database.sql(
      "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity "
      "WHERE application_name = 'perdure subject'");
  const auto read = database.sql(
      "SELECT seq_tup_read + idx_tup_fetch FROM pg_stat_user_tables WHERE relname = 'entries'");
  EXPECT_LT(read.at(0).number(0), entries / 10);
}

TEST_F(Postgres, TablesReadPlainly) {
  must(server.call(handle, transfer(7, "a", "b", "Zoë's C:\\dock\n\xff")));

  const auto rows = database.sql("SELECT source, cents, memo, process_name FROM subject.entries");

  ASSERT_EQ(rows.size(), 1);
  EXPECT_EQ(rows[0].columns[0], "a");
  EXPECT_EQ(rows[0].number(1), 7);
  EXPECT_EQ(rows[0].columns[2], "Zoë's C:\\dock\n\\xff");
  const auto reader = must(kit::postgres::Database::open(database.url(), Driver::server_name));
  EXPECT_EQ(must(kit::external::read_audit(*reader)).back().code, PERDURE_OP_TRANSFER);
}

TEST_F(Postgres, BalanceThatWasChangedByHandIsNotOverwritten) {
  database.sql("UPDATE subject.accounts SET balance = 50 WHERE name = 'b'");
  const calls::Call call = handle.call(transfer(1));

  EXPECT_THAT(complaint(server.send({call})), HasSubstr("has changed a balance"));
  must(server.restart());
  must(server.send({call}));

  EXPECT_EQ(count(), 51);
}

TEST_F(Postgres, NoAnswerRestsOnABalanceThatWasChangedByHand) {
  const auto ask_after = [&](const std::string& change, const calls::Operation& operation) {
    database.sql(change);
    const calls::Call call = handle.call(operation);
    EXPECT_THAT(complaint(server.send({call})), HasSubstr("has changed a balance")) << change;
    must(server.restart());
    return must(server.send({call}))[0].outcome();
  };
  const calls::Operation balance_of_c = make_operation(PERDURE_OP_BALANCE, {}, {"c"});

  EXPECT_EQ(ask_after("UPDATE subject.accounts SET balance = 50", subject.count).numbers(0), 50);
  EXPECT_EQ(ask_after("UPDATE subject.accounts SET balance = 70", transfer(60)).error(), 0);
  EXPECT_EQ(ask_after("INSERT INTO subject.accounts VALUES ('c', 5, 5)", balance_of_c).error(), 0);
  EXPECT_EQ(ask_after("DELETE FROM subject.accounts WHERE name = 'c'", balance_of_c).error(),
            ENOENT);
}

TEST_F(Postgres, AccountsBeyondThoseReadAtTheStartAreFound) {
  database.sql(
      "INSERT INTO subject.accounts SELECT n::text, 5, 5 FROM generate_series(1, 100100) n");
  must(server.restart());

  EXPECT_EQ(must(server.call(handle, transfer(2, "100099", "100100"))).numbers(2), 7);
  const auto open = [&](const char* account) {
    return must(server.ask(handle, make_operation(PERDURE_OP_OPEN_ACCOUNT, {}, {account})))
        .outcome()
        .error();
  };
  EXPECT_EQ(open("100098"), EEXIST);
  EXPECT_EQ(open("100101"), 0);
}

struct Redis : Served {
  Redis() : Served(Kind::redis) {}
};

TEST_F(Redis, SettingsThatLoseWritesAreRefusedByName) {
  for (const auto& [setting, unsafe, safe] :
       {std::tuple("appendfsync", "everysec", "always"),
        std::tuple("no-appendfsync-on-rewrite", "yes", "no"),
        std::tuple("maxmemory-policy", "allkeys-lru", "noeviction"),
        std::tuple("appendonly", "no", "yes")}) {
    database.command({"CONFIG", "SET", setting, unsafe});
    EXPECT_THAT(complaint(server.restart()), HasSubstr(fmt::format("set {} {}", setting, safe)));
    database.command({"CONFIG", "SET", setting, safe});
  }
}

TEST_F(Redis, LogThatHasJustBeenSwitchedOnIsWaitedFor) {
  database.kill();
  database.start({"--appendonly", "no", "--rdb-key-save-delay", "100000000"});
  database.command({"SET", "some", "key"});
  database.command({"CONFIG", "SET", "appendonly", "yes"});

  EXPECT_THAT(complaint(server.restart()), HasSubstr("its first append-only file"));
}

TEST_F(Redis, CommitThatCannotRunToItsEndWritesNothing) {
  const calls::Call call = handle.call(subject.write(0));
  const auto refuses = [&](const std::vector<std::string_view>& harm,
                           const std::vector<std::string_view>& cure) {
    const auto before = database.command({"HGET", "perdure:{subject}:kit", "owner"});
    database.command(harm);
    EXPECT_FALSE(server.send({call}));
    database.command(cure);
    EXPECT_EQ(database.command({"HGET", "perdure:{subject}:kit", "owner"}), before);
    must(server.restart());
  };

  refuses({"CONFIG", "SET", "min-replicas-to-write", "1"},
          {"CONFIG", "SET", "min-replicas-to-write", "0"});
  refuses({"ACL", "SETUSER", "default", "-hdel"}, {"ACL", "SETUSER", "default", "+hdel"});
  refuses({"SET", "perdure:{subject}:counters", "x"}, {"DEL", "perdure:{subject}:counters"});

  must(server.send({call}));
  EXPECT_EQ(count(), 1);
}

TEST_F(Redis, AnEvictedHashIsNeverTakenForAnEmptyOne) {
  must(server.call(handle, subject.write(0)));
  must(server.call(handle, subject.write(1)));
  must(server.call(handle, make_operation(PERDURE_OP_TAKE)));

  for (const std::string hash : {"messages:2", "queues", "taken", "counters"}) {
    const std::string key = "perdure:{subject}:" + hash;
    database.command({"RENAME", key, "evicted"});
    EXPECT_THAT(complaint(server.restart()), HasSubstr("has lost " + key));
    database.command({"RENAME", "evicted", key});
  }

  must(server.restart());
  EXPECT_EQ(count(), 1);
}

TEST_F(Redis, NorIsOneThatGoesUnderARunningServer) {
  must(server.call(handle, subject.write(0)));
  for (const bool has_read_it : {true, false}) {
    must(server.restart());
    if (has_read_it) count();
    database.command({"RENAME", "perdure:{subject}:messages:2", "evicted"});

    Handle same = handle;
    EXPECT_FALSE(server.call(same, has_read_it ? subject.write(1) : subject.count));

    database.command({"RENAME", "evicted", "perdure:{subject}:messages:2"});
  }
}

TEST(PostgresText, AnyBytesComeBackAndNoTwoMeet) {
  constexpr std::string_view letters{"\\x5c0f\0\xc3\xa9\xed\xa0\xff", 12};
  std::minstd_rand random(1);
  for (int turn = 0; turn < 200'000; ++turn) {
    std::string bytes(random() % 8, ' ');
    for (char& byte : bytes) byte = letters[random() % letters.size()];
    ASSERT_EQ(kit::postgres::from_text(kit::postgres::to_text(bytes)), bytes);
  }
}

}  // namespace
}  // namespace perdure::testing
