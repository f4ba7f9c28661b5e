#include <fcntl.h>

#include <list>
#include <ranges>

#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "servers/storage/storage.h"
#include "tests/copies/writer.h"

namespace perdure::testing {
namespace {

using volumes::RecordLog;

/// A volume's shard, as far as its server can tell. It takes a millisecond to answer.
class ModelShard {
 public:
  explicit ModelShard(io::Loop& loop) : loop_(loop) { tick(); }

  std::unique_ptr<RecordLog> open(const RecordLog::Start& start, RecordLog::Events events) {
    EXPECT_EQ(start.base, log.empty() ? Stamp{} : log.back().stamp);
    server = std::move(events);
    return std::make_unique<End>(*this);
  }

  std::vector<kit::Replication::Record> log;
  std::uint64_t committed = 0;
  std::uint64_t flushed = 0;
  bool commits = true;
  bool renews_lease = true;
  std::optional<RecordLog::Events> server;

 private:
  struct End final : RecordLog {
    explicit End(ModelShard& shard) : shard(shard) {}
    ~End() override { shard.server.reset(); }

    void append(Stamp stamp, std::string record) override {
      shard.log.push_back({stamp, std::move(record)});
    }
    std::uint64_t committed() const override { return shard.committed; }
    void note_flushed(std::uint64_t index) override { shard.flushed = index; }
    Instant prepare_reply(std::uint64_t) override { return shard.loop_.now(); }
    bool allows(std::uint64_t index, Instant made_at) const override {
      return index <= shard.committed && made_at < shard.leased_until_;
    }
    std::string trouble() const override { return ""; }

    ModelShard& shard;
  };

  void tick() {
    tick_ = loop_.after(1ms, [this] { tick(); });
    if (commits) committed = log.size();
    if (renews_lease) leased_until_ = loop_.now() + volumes::lease;
    if (server) server->on_progress();
  }

  io::Loop& loop_;
  Instant leased_until_;
  Hold tick_;
};

/// A real server on one of two copies.
struct Failover : WorldTest {
  explicit Failover(TestServer::Open open) : open(std::move(open)) { fail_over(); }

  /// The log keeps what it has, committed or not.
  void fail_over() {
    server.reset();
    shard.commits = shard.renews_lease = true;
    shard.committed = shard.log.size();
    std::swap(folder, other_folder);
    auto copy = Copy::open(folder, volume).value();
    for (const auto& record : shard.log) ASSERT_THAT(copy->apply(record.bytes), IsOk());
    ASSERT_THAT(copy->flush(), IsOk());
    copy.reset();
    port = world.network().listen({"host", 0}).value();
    server = kit::serve(world.loop(), *port, open(folder).value(),
                        {.name = "server-0",
                         .register_server = world.names.registrar(),
                         .open_record_log = std::bind_front(&ModelShard::open, &shard),
                         .on_fatal = [this](const Error& error) { fatal = error.message; }})
                 .value();
  }

  void lose_uncommitted() { shard.log.resize(shard.committed); }

  TestServer::Open open;
  ScratchFolder scratch;
  Path folder = scratch.path() / "a";
  Path other_folder = scratch.path() / "b";
  ModelShard shard{world.loop()};
  std::unique_ptr<io::Port> port;
  std::unique_ptr<kit::Server> server;
  std::string fatal;
};

struct LedgerFailover : Failover {
  LedgerFailover() : Failover(servers::open_ledger) {
    life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {100}, {"a"}));
    life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {0}, {"b"}));
  }

  static constexpr auto transfer = LedgerTest::transfer;
  static constexpr auto balance = LedgerTest::balance;
  Handle root = life.attach("server-0");
  Life reader{node};
  Handle readers_root = reader.attach("server-0");
};

TEST_F(LedgerFailover, AWriteSyncsNothingAndIsThereAfterEachFailover) {
  fake_disk().syncs = 0;
  EXPECT_THAT(life.call(root, transfer(30)), Succeeds());
  EXPECT_EQ(fake_disk().syncs, 0);

  for (int times = 0; times < 3; ++times) {
    fail_over();
    EXPECT_THAT(life.call(root, balance("b")), HasNumbers(30));
  }
  EXPECT_EQ(world.names.entry("server-0").volume(), volume.bytes());
}

TEST_F(LedgerFailover, NeitherAWriteNorAReadOfItIsAnsweredBeforeTheCommit) {
  shard.commits = false;
  const CallId write = life.start(root, transfer(30));
  world.run_for(100ms);
  const CallId read = reader.start(readers_root, balance("b"));
  world.run_for(100ms);
  EXPECT_FALSE(life.answered(write));
  EXPECT_FALSE(reader.answered(read));

  shard.commits = true;

  EXPECT_THAT(life.wait(write), Succeeds());
  EXPECT_THAT(reader.wait(read), HasNumbers(30));
}

TEST_F(LedgerFailover, AReadWaitsOnlyForTheRecordsThatItMayHaveSeen) {
  for (const char* account : {"c", "d", "e"}) {
    life.call(root, make_operation(PERDURE_OP_OPEN_ACCOUNT, {7}, {account}));
  }
  shard.commits = false;
  life.start(root, transfer(30));
  world.run_for(10ms);
  life.start(root, make_operation(PERDURE_OP_TRANSFER, {1}, {"d", "e"}));
  world.run_for(10ms);

  EXPECT_THAT(reader.call(readers_root, balance("c")), HasNumbers(7));
  const CallId of_a_writer = life.start(root, balance("c"));
  const CallId of_the_first_record = reader.start(readers_root, balance("b"));
  world.run_for(10ms);
  const CallId behind_that = reader.start(readers_root, balance("c"));
  world.run_for(100ms);
  EXPECT_FALSE(life.answered(of_a_writer));
  EXPECT_FALSE(reader.answered(of_the_first_record));
  EXPECT_FALSE(reader.answered(behind_that));

  shard.commits = true;
  EXPECT_THAT(reader.wait(of_the_first_record), HasNumbers(30));
  EXPECT_THAT(reader.wait(behind_that), HasNumbers(7));
}

TEST_F(LedgerFailover, AReadThatPassesRecordsStillNeedsALease) {
  shard.commits = shard.renews_lease = false;
  life.start(root, transfer(30));
  world.run_for(volumes::lease);

  const CallId read = reader.start(readers_root, balance("c"));
  world.run_for(1s);

  EXPECT_FALSE(reader.answered(read));
}

TEST_F(LedgerFailover, BatchesGoOnWhileAFlushWaitsForTheRecordsInFlight) {
  shard.commits = false;
  life.start(root, transfer(1));
  world.run_for(10ms);
  shard.server->on_flush();
  const std::size_t records = shard.log.size();

  life.start(root, transfer(1));
  world.run_for(10ms);
  EXPECT_EQ(shard.log.size(), records + 1);

  shard.commits = true;
  world.run_for(10ms);
  EXPECT_EQ(shard.flushed, shard.log.size());
}

// If that record were lost, the next start would take the same incarnation.
TEST_F(LedgerFailover, NothingIsAnsweredBeforeTheStartIsCommittedEvenUnderALease) {
  fail_over();
  shard.commits = false;
  const CallId read = reader.start(readers_root, balance("a"));
  world.run_for(1s);
  EXPECT_FALSE(reader.answered(read));

  shard.commits = true;

  EXPECT_THAT(reader.wait(read), HasNumbers(100));
}

TEST_F(LedgerFailover, AStartDoesNotReadTheWholeDatabase) {
  fail_over();
  fail_over();
  const Path file = other_folder / "server.db";
  const auto page = Database::open(file, Database::Mode::read_write)
                        .value()
                        ->value<std::uint64_t>(
                            "SELECT rootpage FROM sqlite_schema WHERE name = 'entries_by_key'");
  rot(file, (page.value() - 1) * 1024);

  fail_over();

  EXPECT_THAT(life.call(root, balance("a")), HasNumbers(100));
}

TEST_F(LedgerFailover, AWriteWithNoReplyRunsOnceWhetherOrNotItsRecordSurvives) {
  for (const bool survives : {true, false}) {
    shard.commits = false;
    const CallId write = life.start(root, transfer(30));
    world.run_for(100ms);
    ASSERT_GT(shard.log.size(), shard.committed);
    if (!survives) lose_uncommitted();
    fail_over();
    EXPECT_THAT(life.wait(write), Succeeds());
  }
  EXPECT_THAT(life.call(root, balance("b")), HasNumbers(60));
}

TEST_F(LedgerFailover, ACopyTakesNothingUncommittedHoweverLongItWaitsOrIfItStops) {
  shard.commits = false;
  life.start(root, transfer(30));
  world.run_for(100ms);

  shard.server->on_flush();
  world.run_for(20s);
  EXPECT_THAT(server->finish(), IsOk());

  EXPECT_LE(Copy::inspect(folder)->flushed.index, shard.committed);
}

TEST_F(LedgerFailover, AServerFlushesWhenItsShardAsksAndUnaskedWithinFiveSeconds) {
  life.call(root, transfer(1));
  shard.server->on_flush();
  world.run_for(10ms);
  EXPECT_EQ(shard.flushed, shard.log.size());

  life.call(root, transfer(1));
  EXPECT_LT(shard.flushed, shard.log.size());
  world.run_for(5100ms);
  EXPECT_EQ(shard.flushed, shard.log.size());
  EXPECT_EQ(count_rows(folder, "entries"), 2);
}

TEST_F(LedgerFailover, AFewBatchesAreInFlightAndLaterCallsShareOne) {
  shard.commits = false;
  const std::size_t before = shard.log.size();
  CallId last;
  for (int calls = 0; calls < 20; ++calls) {
    last = life.start(root, transfer(1));
    world.run_for(5ms);
  }
  EXPECT_EQ(shard.log.size(), before + 8);

  shard.commits = true;

  EXPECT_THAT(life.wait(last), Succeeds());
  EXPECT_EQ(shard.log.size(), before + 9);
}

TEST_F(LedgerFailover, ADeposedServerAnswersNothing) {
  shard.renews_lease = false;
  world.run_for(volumes::lease);
  const CallId read = reader.start(readers_root, balance("b"));
  world.run_for(1s);
  EXPECT_FALSE(reader.answered(read));

  shard.server->on_refused({ESTALE, "another has taken over"});
  shard.renews_lease = true;
  world.run_for(1s);

  EXPECT_EQ(fatal, "another has taken over");
  EXPECT_FALSE(reader.answered(read));
}

TEST_F(LedgerFailover, ALeaseCrossesWithWhatWasLeftOfItsTerm) {
  const auto acquire = make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(10s).count()}, {"dock"});
  ASSERT_THAT(life.call(root, acquire), Succeeds());
  world.run_for(6s);
  server.reset();
  world.run_for(20s);

  fail_over();

  world.run_for(3500ms);
  EXPECT_THAT(reader.call(readers_root, acquire), FailsWith(EAGAIN));
  world.run_for(1s);
  EXPECT_THAT(reader.call(readers_root, acquire), Succeeds());
}

TEST_F(LedgerFailover, NoWaitForTheShardLengthensALease) {
  for (const auto& [wait, has_quorum] :
       {std::pair(1500ms, false), {5000ms, false}, {6000ms, true}}) {
    const auto acquire = make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(10s).count()},
                                        {std::to_string(wait.count())});
    ASSERT_THAT(life.call(root, acquire), Succeeds());
    shard.commits = false;
    shard.renews_lease = has_quorum;
    const CallId held = life.start(root, transfer(1));
    world.run_for(wait);
    shard.commits = shard.renews_lease = true;
    EXPECT_THAT(life.wait(held), Succeeds());

    world.run_for(10s - wait + 20ms);

    EXPECT_THAT(reader.call(readers_root, acquire), Succeeds());
  }
}

TEST_F(LedgerFailover, ARenewedTermBeginsWhenItsReplyLeaves) {
  for (const Duration wait : {2s, 25s}) {
    const auto acquire = make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(10s).count()},
                                        {std::to_string(wait.count())});
    const std::int64_t token = life.call(root, acquire).numbers(0);
    shard.commits = false;
    const CallId held = life.start(root, make_operation(PERDURE_OP_LEASE_RENEW, {token}));
    world.run_for(wait);
    shard.commits = true;
    EXPECT_THAT(life.wait(held), Succeeds());

    world.run_for(9900ms);
    EXPECT_THAT(reader.call(readers_root, acquire), FailsWith(EAGAIN));
    world.run_for(120ms);
    EXPECT_THAT(reader.call(readers_root, acquire), Succeeds());
  }
}

TEST_F(LedgerFailover, ALeaseThatIsGrantedDuringASlowCommitHasItsWholeTerm) {
  const auto acquire = make_operation(PERDURE_OP_LEASE_ACQUIRE, {Duration(1s).count()}, {"late"});
  shard.commits = false;
  const CallId held = life.start(root, transfer(1));
  world.run_for(1500ms);
  const CallId granted = life.start(root, acquire);
  world.run_for(10ms);
  shard.commits = true;
  EXPECT_THAT(life.wait(held), Succeeds());
  EXPECT_THAT(life.wait(granted), Succeeds());

  world.run_for(800ms);

  EXPECT_EQ(reader.call(readers_root, acquire).error(), EAGAIN);
}

TEST_F(LedgerFailover, ACallerIsToldOfAWaitForTheShardOnlyIfThatIsLong) {
  const auto is_excused = [&] {
    return node.client->state_of("server-0").rebuilt_at == world.loop().now();
  };
  shard.commits = false;
  const CallId call = life.start(root, transfer(1));

  world.run_for(400ms);
  EXPECT_FALSE(is_excused());
  world.run_for(200ms);
  EXPECT_TRUE(is_excused());

  shard.commits = true;
  EXPECT_THAT(life.wait(call), Succeeds());
}

TEST_F(LedgerFailover, ASlowFlushHoldsTimeoutsBackButNotOneThatHangs) {
  const auto counted = [&] {
    return world.loop().now() - node.client->state_of("server-0").rebuilt_at;
  };
  world.set_job_latency({30s, 30s});
  shard.server->on_flush();
  world.run_for(10ms);
  world.set_job_latency({1ms, 1ms});
  const CallId call = life.start(root, transfer(1));

  world.run_for(10s);
  EXPECT_LT(counted(), 100ms);
  world.run_for(10s);
  EXPECT_GT(counted(), 4s);

  EXPECT_THAT(life.wait(call), Succeeds());
}

TEST_F(LedgerFailover, AnIdleServerHasTheCopiesComparedOnDemand) {
  shard.server->on_compare();
  world.run_for(10s);
  const auto standby = Copy::open(other_folder, volume).value();
  for (const auto& record : shard.log) ASSERT_THAT(standby->apply(record.bytes), IsOk());
  standby->take_job()();
  ASSERT_THAT(standby->flush(), IsOk());

  EXPECT_EQ(standby->state().digest.index, shard.log.size());
  EXPECT_EQ(Copy::inspect(folder)->digest, standby->state().digest);
}

TEST_F(LedgerFailover, ACopyCannotBeServedWithoutItsLog) {
  server.reset();
  EXPECT_THAT(kit::serve(world.loop(), *port, open(folder).value(), {.name = "server-0"}),
              IsError(EINVAL, "only its node may serve"));
  EXPECT_THAT(kit::sqlite::renew_volume(folder), IsError(EINVAL, "changes only by its log"));
}

struct StorageFailover : Failover {
  StorageFailover() : Failover(servers::open_owned_storage) {}

  static calls::Operation opening(const char* name, int flags = 0) {
    return make_operation(PERDURE_OP_OPEN, {O_RDWR | O_CREAT | flags, 0600}, {name});
  }
};

TEST_F(StorageFailover, AReadWaitsOnlyForChangesToItsOwnFileHoweverTheyAreMade) {
  const auto append = make_operation(PERDURE_OP_APPEND, {}, {"more"});
  const auto read = make_operation(PERDURE_OP_READ, {0, 100});
  Handle root = life.attach("server-0");
  Handle appended = life.open(root, opening("appended"));
  for (const char* name : {"emptied", "untouched"}) {
    Handle file = life.open(root, opening(name));
    life.call(file, append);
  }
  std::list<std::pair<Life, Handle>> readers;
  for (const char* name : {"appended", "emptied", "untouched"}) {
    auto& [reader, file] = readers.emplace_back(node, Handle());
    Handle readers_root = reader.attach("server-0");
    file = reader.open(readers_root, opening(name));
  }
  shard.commits = false;
  life.start(appended, append);
  world.run_for(10ms);
  life.start(root, opening("emptied", O_TRUNC));
  world.run_for(10ms);

  std::vector<bool> answered;
  for (auto& [reader, file] : readers) {
    const CallId call = reader.start(file, read);
    world.run_for(10ms);
    answered.push_back(reader.answered(call));
  }

  EXPECT_THAT(answered, ::testing::ElementsAre(false, false, true));
}

TEST_F(StorageFailover, NoReadShowsAChangeThatIsNotCommitted) {
  const std::vector<std::pair<const char*, calls::Operation>> changes{
      {"file", make_operation(PERDURE_OP_WRITE, {5}, {"small"})},
      {"file", make_operation(PERDURE_OP_WRITE, {6}, {"within"})},
      {"file", make_operation(PERDURE_OP_PUNCH_HOLE, {6, 2})},
      {"file", make_operation(PERDURE_OP_ALLOCATE, {0, 100'000})},
      {"file", make_operation(PERDURE_OP_WRITE, {0}, {"large"})},
      {"file", make_operation(PERDURE_OP_SNAPSHOT)},
      {"file", make_operation(PERDURE_OP_PUNCH_HOLE, {0, 2})},
      {"file", make_operation(PERDURE_OP_LOCK, {1, 0, F_WRLCK, 0, -1, Duration(1h).count(), 1})},
      {"", make_operation(PERDURE_OP_TRUNCATE, {4}, {"file"})},
      {"", make_operation(PERDURE_OP_SET_MODE, {0700}, {"file"})},
      {"", make_operation(PERDURE_OP_SYMLINK, {}, {"name", "file"})},
      {"", make_operation(PERDURE_OP_REMOVE, {0}, {"name"})},
      {"", make_operation(PERDURE_OP_LINK, {}, {"file", "name"})},
      {"", make_operation(PERDURE_OP_REMOVE, {0}, {"name"})},
      {"", make_operation(PERDURE_OP_RENAME, {0}, {"file", "name"})},
      {"", make_operation(PERDURE_OP_MAKE_FOLDER, {0700}, {"file"})},
      {"", make_operation(PERDURE_OP_REMOVE, {0}, {"name"})}};
  const std::vector<std::pair<const char*, calls::Operation>> reads{
      {"file", make_operation(PERDURE_OP_READ, {0, 100})},
      {"file", make_operation(PERDURE_OP_STAT, {0}, {""})},
      {"file", make_operation(PERDURE_OP_TEST_LOCK, {2, 0, F_WRLCK, 0, -1})},
      {"", make_operation(PERDURE_OP_STAT, {0}, {"name"})},
      {"", make_operation(PERDURE_OP_LOCATE, {}, {"file"})},
      {"", make_operation(PERDURE_OP_READ_LINK, {}, {"name"})},
      {"", make_operation(PERDURE_OP_LIST, {1}, {""})}};
  const auto open_at = [](Life& who, const char* name) {
    Handle root = who.attach("server-0");
    return *name == '\0' ? root : who.open(root, opening(name));
  };
  std::map<std::string, Handle> handles{{"", open_at(life, "")}, {"file", open_at(life, "file")}};
  // Each read has a process for the change's own batch, and one for a later batch.
  struct Reader {
    Reader(Node& node, calls::Operation read) : life(node), read(std::move(read)) {}
    Life life;
    calls::Operation read;
    Handle handle;
    std::string before;
    CallId call;
  };
  std::array<std::list<Reader>, 2> readers;
  for (auto& group : readers) {
    for (const auto& [name, read] : reads) {
      Reader& reader = group.emplace_back(node, read);
      reader.handle = open_at(reader.life, name);
    }
  }
  auto all = std::views::join(readers);

  for (const auto& [name, change] : changes) {
    SCOPED_TRACE(change.code());
    // The first round moves the access times.
    for (int round = 0; round < 2; ++round) {
      for (Reader& one : all) one.before = one.life.call(one.handle, one.read).SerializeAsString();
    }
    shard.commits = false;
    const CallId changing = life.start(handles.at(name), change);
    for (auto& group : readers) {
      for (Reader& one : group) one.call = one.life.start(one.handle, one.read);
      world.run_for(10ms);
    }

    for (Reader& one : all) {
      EXPECT_TRUE(!one.life.answered(one.call) ||
                  one.life.wait(one.call).SerializeAsString() == one.before)
          << one.read.code();
    }
    shard.commits = true;
    EXPECT_THAT(life.wait(changing), Succeeds());
    for (Reader& one : all) one.life.wait(one.call);
  }
}

struct QueueFailover : Failover {
  QueueFailover() : Failover(servers::open_queue) {}

  static Handle open_jobs(Life& who) {
    Handle root = who.attach("server-0");
    return who.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"}));
  }
};

TEST_F(QueueFailover, AStalledCommitUsesUpOnlyAPartOfAStandingLease) {
  const auto enqueue = make_operation(PERDURE_OP_ENQUEUE, {}, {"job"});
  const auto term = Duration(30s).count();
  Handle root = life.attach("server-0");
  Handle queue = life.open(root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"stalled"}));
  life.call(queue, enqueue);
  ASSERT_THAT(life.call(queue, make_operation(PERDURE_OP_TAKE_FOR, {term})), Succeeds());
  const auto stall = [&](Duration length) {
    shard.commits = false;
    const CallId held = life.start(queue, enqueue);
    world.run_for(length);
    shard.commits = true;
    life.wait(held);
  };

  stall(42s);
  EXPECT_THAT(life.call(queue, make_operation(PERDURE_OP_KEEP_TAKEN, {term})), Succeeds());

  for (int commits = 0; commits < 5; ++commits) stall(10s);
  EXPECT_THAT(life.call(queue, make_operation(PERDURE_OP_KEEP_TAKEN, {term})), FailsWith(ENOLCK));
}

TEST_F(QueueFailover, AKeyIsNotShownAsGoneBeforeItsExpiryIsCommitted) {
  Handle jobs = open_jobs(life);
  life.call(jobs, make_operation(PERDURE_OP_KEEP_KEYS, {1, 0}));
  life.call(jobs, make_operation(PERDURE_OP_ENQUEUE_ONCE, {}, {"job", "key", ""}));
  ASSERT_THAT(life.call(jobs, make_operation(PERDURE_OP_DEQUEUE)), Succeeds());
  shard.commits = false;

  // A large batch leaves the loop. From then on all are so slow that each has some of these reads.
  world.set_job_latency({5ms, 5ms});
  const auto ask = make_operation(PERDURE_OP_JOB, {0}, {"key", ""});
  std::vector<CallId> reads;
  while (shard.log.size() == shard.committed) {
    reads.push_back(life.start(jobs, ask));
    if (reads.size() > 500) world.run_for(2ms);
  }
  world.run_for(100ms);

  for (const CallId read : reads) {
    EXPECT_TRUE(!life.answered(read) || life.wait(read).error() == 0);
  }
  shard.commits = true;
  EXPECT_THAT(life.call(jobs, ask), FailsWith(ENOENT));
}

TEST_F(QueueFailover, OrderTakenMessagesAndWaitingCallsCross) {
  Life other(node);
  Handle jobs = open_jobs(life);
  Handle others_jobs = open_jobs(other);
  for (const char* body : {"first", "second"}) life.call(jobs, QueueTest::enqueue(body));
  EXPECT_THAT(life.call(jobs, make_operation(PERDURE_OP_TAKE)), HasString("first"));

  fail_over();
  const auto dequeue = make_operation(PERDURE_OP_DEQUEUE_WAIT);
  EXPECT_THAT(other.call(others_jobs, dequeue), HasString("second"));
  const CallId waiting = other.start(others_jobs, dequeue);
  world.run_for(1s);
  fail_over();
  world.run_for(1s);
  EXPECT_FALSE(other.answered(waiting));
  life.end("server-0");

  EXPECT_THAT(other.wait(waiting), HasString("first"));
}

}  // namespace
}  // namespace perdure::testing
