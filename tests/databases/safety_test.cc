// Whose data a server takes, under which settings it commits, and whom it tells its password.

#include <csignal>
#include <cstring>
#include <fstream>

#include "kit/postgres/parameters.h"
#include "kit/redis/database.h"
#include "tests/databases/support.h"

namespace perdure::testing {
namespace {

using kit::external::Claim;
using kit::external::refusal;
using ::testing::Not;

std::string name_of(const ::testing::TestParamInfo<Kind>& info) {
  return info.param == Kind::postgres ? "postgres" : "redis";
}

/// A server that has made one write.
struct Serving : Served {
  explicit Serving(Kind kind) : Served(kind) {
    must(server.restart());
    must(server.call(handle, subject.write(0)));
  }
};

struct TwoSites : Serving, ::testing::WithParamInterface<Kind> {
  TwoSites() : Serving(GetParam()) {}

  void make_it_as_the_first_release_left_it() {
    if (kind == Kind::postgres) {
      std::string schema = Driver::server_name;
      std::ranges::replace(schema, '-', '_');
      database.sql(fmt::format("DELETE FROM {}.versions WHERE owner = 'site'", schema));
    } else {
      database.command(
          {"HDEL", fmt::format("perdure:{{{}}}:versions", Driver::server_name), "site"});
    }
  }

  Claim other{Driver::server_name};
};
INSTANTIATE_TEST_SUITE_P(Databases, TwoSites, ::testing::Values(Kind::postgres, Kind::redis),
                         name_of);

TEST_P(TwoSites, AnotherSiteIsRefusedAndFencesNobody) {
  other.look_up = [] { return names::Entry(); };

  EXPECT_THAT(complaint(database.open(other)), HasSubstr("belongs to another site"));
  make_it_as_the_first_release_left_it();
  EXPECT_THAT(complaint(database.open(other)), HasSubstr("belongs to another site"));

  must(server.call(handle, subject.write(1)));
  EXPECT_EQ(count(), 2);
}

TEST_P(TwoSites, ASiteThatHasTheVolumeBoundIsAskedOnceAndThenKnown) {
  make_it_as_the_first_release_left_it();
  int questions = 0;
  other.look_up = [&] {
    ++questions;
    names::Entry entry;
    entry.set_volume(claim.volume);
    *entry.mutable_position() = claim.reached;
    return entry;
  };

  must(database.open(other));
  must(database.open(other));

  EXPECT_EQ(questions, 1);
}

TEST_P(TwoSites, ADatabaseThatIsRefusedAsEmptyIsLeftEmpty) {
  if (kind == Kind::postgres) {
    database.sql("DROP SCHEMA subject CASCADE");
  } else {
    database.command({"FLUSHALL"});
  }
  other.look_up = [] {
    names::Entry entry;
    entry.set_binding(1);
    return entry;
  };

  EXPECT_THAT(complaint(server.restart()), HasSubstr("no longer holds the data"));
  EXPECT_THAT(complaint(database.open(other)), HasSubstr("which has served before"));

  EXPECT_TRUE(kind == Kind::postgres
                  ? database.sql("SELECT FROM pg_namespace WHERE nspname = 'subject'").empty()
                  : database.command({"KEYS", "*"}).empty());
}

struct LaterPostgres : Serving {
  LaterPostgres() : Serving(Kind::postgres) {}

  void set(const std::string& setting, const std::string& value) {
    must(lab::run_command(
        {{"psql", database.url(), "-c", fmt::format("ALTER SYSTEM SET {} = {}", setting, value),
          "-c", "SELECT pg_reload_conf()"}}));
    // The server's session has had its signal before a new one can start with the new value.
    while (database.sql(fmt::format("SELECT current_setting('{}')", setting))[0].text(0) != value) {
    }
  }
};

TEST_F(LaterPostgres, NoWriteIsConfirmedOnceASettingHasBecomeUnsafe) {
  for (const char* setting : {"fsync", "full_page_writes"}) {
    const calls::Call call = handle.call(subject.write(1));
    set(setting, "off");

    const auto sent = server.send({call});
    EXPECT_THAT(complaint(sent), HasSubstr(fmt::format("set {} = on", setting)));
    EXPECT_EQ(server.restart().error().code, refusal);

    set(setting, "on");
    must(server.restart());
    must(server.send({call}));
  }
  EXPECT_EQ(count(), 3);
}

TEST_F(LaterPostgres, ALedgerGoesOnOnceItsTablesArePublished) {
  // As release 0.1.0 left it.
  database.sql("ALTER TABLE subject.kit_owner REPLICA IDENTITY DEFAULT");
  must(server.restart());

  // Without wal_level = logical, this gives a warning.
  must(lab::run_command({{"psql", database.url(), "-c", "CREATE PUBLICATION p FOR ALL TABLES"}}));

  must(server.call(handle, subject.write(1)));
  EXPECT_EQ(count(), 2);
}

TEST_F(LaterPostgres, AnIdleSessionOfAnEarlierServerIsEnded) {
  const auto earlier = must(kit::postgres::Connection::open(
      database.url(), fmt::format("perdure {}", Driver::server_name)));

  must(server.restart());

  EXPECT_FALSE(earlier->run({"SELECT 1"}));
}

struct LaterRedis : Serving {
  LaterRedis() : Serving(Kind::redis) {}

  void await_rewrite() {
    while (!database.command({"INFO", "persistence"})[0]->contains("aof_rewrite_in_progress:0")) {
    }
  }
};

TEST_F(LaterRedis, NoWriteIsConfirmedOnceASettingHasBecomeUnsafe) {
  for (const auto& [setting, unsafe, safe] :
       {std::tuple("appendfsync", "everysec", "always"),
        std::tuple("no-appendfsync-on-rewrite", "yes", "no"),
        std::tuple("maxmemory-policy", "allkeys-lru", "noeviction"),
        std::tuple("appendonly", "no", "yes")}) {
    const calls::Call call = handle.call(subject.write(1));
    database.command({"CONFIG", "SET", setting, unsafe});

    EXPECT_THAT(complaint(server.send({call})), HasSubstr(fmt::format("set {} {}", setting, safe)));
    EXPECT_EQ(server.restart().error().code, refusal);

    database.command({"CONFIG", "SET", setting, safe});
    await_rewrite();
    must(server.restart());
    must(server.send({call}));
  }
  EXPECT_EQ(count(), 5);
}

TEST_F(LaterRedis, ALogThatWasSwitchedOffAndOnBetweenTwoCommitsIsWaitedFor) {
  database.command({"CONFIG", "SET", "rdb-key-save-delay", "100000000"});
  database.command({"CONFIG", "SET", "appendonly", "no"});
  database.command({"CONFIG", "SET", "appendonly", "yes"});

  EXPECT_THAT(complaint(server.call(handle, subject.write(1))),
              HasSubstr("its first append-only file"));
}

TEST_F(LaterRedis, ALogThatWasSwitchedOnAgainIsWaitedForThoughTheStatisticsWereReset) {
  database.command({"CONFIG", "SET", "rdb-key-save-delay", "100000000"});
  database.command({"CONFIG", "SET", "appendonly", "no"});
  database.command({"CONFIG", "SET", "appendonly", "yes"});
  database.command({"CONFIG", "RESETSTAT"});

  EXPECT_THAT(complaint(server.call(handle, subject.write(1))),
              HasSubstr("its first append-only file"));
  EXPECT_THAT(complaint(server.restart()), HasSubstr("its first append-only file"));
}

TEST_F(LaterRedis, NoWriteIsConfirmedByAReplicaThatTakesWrites) {
  database.command({"CONFIG", "SET", "replica-read-only", "no"});
  database.command({"REPLICAOF", "127.0.0.1", "0"});

  EXPECT_THAT(complaint(server.call(handle, subject.write(1))), HasSubstr("is a replica"));
  EXPECT_THAT(complaint(server.restart()), HasSubstr("is a replica"));
}

TEST_F(LaterRedis, AnOrdinaryRewriteOfTheLogHoldsNothingUp) {
  database.command({"CONFIG", "SET", "rdb-key-save-delay", "100000000"});
  must(server.call(handle, subject.write(1)));
  database.command({"BGREWRITEAOF"});

  must(server.call(handle, subject.write(2)));
  EXPECT_EQ(count(), 3);
}

// A replica that has copied its primary starts its log afresh, with no change of settings.
TEST(PromotedRedis, ARewriteThatBeganBeforeTheConnectionIsWaitedFor) {
  ScratchDatabase database(Kind::redis, {"--rdb-key-save-delay", "100000000"});
  database.command({"SET", "key", "value"});
  database.command({"BGREWRITEAOF"});

  const auto opened = kit::redis::Database::open(database.url(), Driver::server_name);

  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, HasSubstr("its first append-only file"));
}

void fail_the_rewrite(const ScratchDatabase& database) {
  const auto info = [&] { return *database.command({"INFO", "server", "persistence"})[0]; };
  const std::string text = info();
  const int redis = std::stoi(text.substr(text.find("process_id:") + std::strlen("process_id:")));
  const std::string child = must(read_file(fmt::format("/proc/{0}/task/{0}/children", redis)));
  ASSERT_EQ(::kill(std::stoi(child), SIGKILL), 0);
  while (!info().contains("aof_last_bgrewrite_status:err")) {
  }
}

TEST(PromotedRedis, ButNotAnOrdinaryOneThatHasFailed) {
  ScratchDatabase database(Kind::redis, {"--rdb-key-save-delay", "100000000"});
  database.command({"SET", "key", "value"});
  database.command({"BGREWRITEAOF"});
  fail_the_rewrite(database);

  EXPECT_TRUE(kit::redis::Database::open(database.url(), Driver::server_name));
  database.command({"CONFIG", "SET", "maxclients", "500"});
  EXPECT_TRUE(kit::redis::Database::open(database.url(), Driver::server_name));
}

TEST(PromotedRedis, ThoughAFirstOneThatHasFailedIs) {
  ScratchDatabase database(Kind::redis,
                           {"--rdb-key-save-delay", "100000000", "--appendonly", "no"});
  database.command({"SET", "key", "value"});
  database.command({"CONFIG", "SET", "appendonly", "yes"});
  fail_the_rewrite(database);

  EXPECT_THAT(complaint(kit::redis::Database::open(database.url(), Driver::server_name)),
              HasSubstr("its first append-only file"));
}

TEST_F(LaterRedis, SoIsOneAfterATimeAsAReplica) {
  database.command({"CONFIG", "SET", "rdb-key-save-delay", "100000000"});
  must(server.call(handle, subject.write(1)));
  database.command({"REPLICAOF", "127.0.0.1", "0"});
  database.command({"REPLICAOF", "NO", "ONE"});
  database.command({"BGREWRITEAOF"});

  EXPECT_THAT(complaint(server.call(handle, subject.write(2))),
              HasSubstr("its first append-only file"));
}

/// A database that speaks TLS, with a certificate for 127.0.0.2 alone.
class Tls : public ::testing::TestWithParam<Kind> {
 protected:
  ~Tls() override { std::ignore = database_.stop(); }

  void start(const std::vector<std::string>& options = {}) {
    lab::Command command = database_.start(is_postgres() ? "ledger-0" : "queue-0", "127.0.0.2");
    command.words.insert(command.words.end(), options.begin(), options.end());
    must(lab::run_command(command));
    url = must(database_.url());
  }
  static bool is_postgres() { return GetParam() == Kind::postgres; }
  Result<kit::Program> open(const std::string& at) {
    return (is_postgres() ? servers::open_postgres_ledger : servers::open_redis_queue)(
        at, claims_.emplace_back(Driver::server_name));
  }
  /// The same address, but not one that is known for loopback or is in the certificate.
  static std::string by_another_name(std::string at) {
    return at.replace(at.find("127.0.0.2"), 9, "127.2");
  }
  [[nodiscard]] std::string without_options() const { return url.substr(0, url.find('?')); }
  [[nodiscard]] std::string file(std::string_view name) const {
    return (folder_.path() / "database" / name).string();
  }

  std::string url;

 private:
  ScratchFolder folder_;
  lab::Database database_{PROGRAMS, folder_.path()};
  std::list<Claim> claims_;
};
INSTANTIATE_TEST_SUITE_P(Databases, Tls, ::testing::Values(Kind::postgres, Kind::redis), name_of);

TEST_P(Tls, AVerifiedPeerIsServedFromWithLargeValuesToo) {
  start();
  Driver server([&] { return open(url); });
  const conformance::Subject subject = is_postgres() ? ledger_subject({}) : queue_subject({});
  must(server.restart());
  Handle handle = must(server.attach());
  for (const calls::Operation& operation : subject.preparation) {
    const kit::Outcome outcome = must(server.call(handle, operation));
    if (outcome.has_opened()) handle = server.adopt(handle, outcome);
  }
  const std::string large(is_postgres() ? 60'000 : 1'000'000, 'x');

  must(server.call(handle, is_postgres() ? transfer(1, "a", "b", large)
                                         : make_operation(PERDURE_OP_ENQUEUE, {}, {large})));
  must(server.restart());

  EXPECT_EQ(must(server.call(handle, subject.count)).numbers(0), 1);
}

TEST_P(Tls, APeerThatNoTrustedAuthorityVouchesForIsRefused) {
  start();

  EXPECT_THAT(complaint(open(by_another_name(without_options()))), HasSubstr("certificate"));
}

TEST_P(Tls, ATrustedCertificateForAnotherHostIsRefused) {
  start();

  const std::string other =
      is_postgres() ? url + "&host=other&hostaddr=127.0.0.2" : by_another_name(url);

  EXPECT_THAT(complaint(open(other)),
              HasSubstr(is_postgres() ? "does not match host name" : "hostname mismatch"));
}

TEST_P(Tls, AnAuthorityThatCannotBeReadIsNamed) {
  start();

  EXPECT_THAT(complaint(open(url + "-absent")), HasSubstr("certificate-absent"));
}

struct PostgresTls : Tls {};
INSTANTIATE_TEST_SUITE_P(Databases, PostgresTls, ::testing::Values(Kind::postgres), name_of);

TEST_P(PostgresTls, IsNotDemandedWhereNoPasswordIsAtStake) {
  start();
  const std::string at = by_another_name(without_options());
  const std::string anonymous = "postgresql://perdure" + at.substr(at.find('@'));
  ::setenv("HOME", file("").c_str(), 1);

  EXPECT_THAT(complaint(open(anonymous)), HasSubstr("no password supplied"));

  std::ofstream(file(".pgpass")) << "*:*:*:*:secret\n";
  EXPECT_THAT(complaint(open(anonymous)), HasSubstr("certificate"));
}

struct ClientTls : Tls {};
INSTANTIATE_TEST_SUITE_P(Databases, ClientTls, ::testing::Values(Kind::redis), name_of);

TEST_P(ClientTls, ARedisThatAsksForACertificateIsGivenOne) {
  start({"--tls-auth-clients", "yes"});

  EXPECT_FALSE(open(url));
  must(open(fmt::format("{}&cert={}&key={}", url, file("certificate"), file("key"))));
}

TEST(RedisPlace, APasswordLeavesLoopbackOnlyUnderTls) {
  using kit::redis::Place;
  for (const char* url : {"redis://:secret@localhost", "redis://:secret@[::1]", "redis://cache",
                          "redis://:secret@127.8.9.1/2", "valkeys://:secret@cache?cacert=/a"}) {
    EXPECT_EQ(complaint(Place::parse(url)), "(no error)") << url;
  }
  for (const char* url : {"redis://:secret@cache", "valkey://me:secret@192.0.2.1",
                          "redis://:secret@localhost.example", "redis://:secret@0.0.0.0"}) {
    EXPECT_THAT(complaint(Place::parse(url)), HasSubstr("use rediss://")) << url;
  }
  for (const char* url : {"redis://cache?cacert=/a", "rediss://:secret@cache?verify=no",
                          "rediss://:secret@cache?key=/a", "rediss://:a?secret@cache"}) {
    EXPECT_EQ(Place::parse(url).error().code, EINVAL) << url;
    EXPECT_THAT(complaint(Place::parse(url)), Not(HasSubstr("secret")));
  }
}

TEST(PostgresParameters, APasswordLeavesLoopbackOnlyToAVerifiedPeer) {
  const auto read = [](const char* url) {
    return complaint(
        kit::postgres::Parameters::read(*must(kit::postgres::Library::load()), url, "test"));
  };
  for (const char* url :
       {"postgresql://u:secret@localhost,127.0.0.1/d?sslmode=disable", "postgresql://u:secret@db/d",
        "host=/run/postgresql password=secret sslmode=allow", "postgresql://u@db/d?sslmode=disable",
        "postgresql://u:secret@db/d?sslmode=verify-ca"}) {
    EXPECT_EQ(read(url), "(no error)") << url;
  }
  for (const char* url : {"postgresql://u:secret@db/d?sslmode=require",
                          "postgresql://u:secret@localhost,db/d?sslmode=prefer",
                          "host=localhost hostaddr=192.0.2.1 password=secret sslmode=disable",
                          "service=books sslmode=allow"}) {
    EXPECT_THAT(read(url), HasSubstr("could learn its password")) << url;
  }
}

}  // namespace
}  // namespace perdure::testing
