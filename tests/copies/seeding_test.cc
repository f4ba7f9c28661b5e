#include "kit/copies/seeding.h"

#include <fcntl.h>

#include <deque>

#include "kit/copies/mending.h"
#include "kit/copies/transfer.h"
#include "kit/core/identity.h"
#include "kit/sqlite/object_checksums.h"
#include "tests/copies/writer.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using enum Copy::Phase;

/// A node's part: its copy, and both ends of a fetch.
struct Member {
  Member(World& world, Path place) : world(world), folder(std::move(place)) { restart(); }

  void restart() {
    fetching = {};
    serving = {};
    copy.reset();
    copy = Copy::open(folder, volume).value();
    serving = kit::copies::serve_seeds(world.loop(), *port, [this](VolumeId) { return folder; });
  }

  void start_fetch(const std::vector<io::Address>& sources) {
    has_fetched = false;
    trouble.clear();
    fetching =
        kit::copies::fetch(world.loop(), network,
                           {.folder = folder,
                            .volume = volume,
                            .index_min = copy->fetch_index_min(),
                            .checks_source_first = copy->state().may_appeal,
                            .sources = [=] { return sources; },
                            .on_trouble = [this](const Error& why) { trouble = why.message; },
                            .on_done = [this] { has_fetched = true; }});
  }

  [[nodiscard]] Copy::Phase phase() const { return copy->state().phase; }

  World& world;
  Path folder;
  sim::Network network{world.fabric(), world.loop(), folder.filename()};
  std::unique_ptr<io::Port> port = network.listen({"", 0}).value();
  std::unique_ptr<Copy> copy;
  Hold serving;
  Hold fetching;
  bool has_fetched = false;
  std::string trouble;
};

struct Seeding : ::testing::Test {
  Seeding() {
    primary.copy.reset();
    writer.emplace(primary.folder, 1);
    write(20);
  }

  void write(int batches) {
    while (batches-- > 0) writer->run_random_batch();
    writer->send(log);
    writer->replication().set_committed(log.size());
  }

  void write_large_object() {
    std::string bytes;
    for (int number = 0; bytes.size() < 20 << 20; ++number) bytes += fmt::format("{:1024}", number);
    ASSERT_THAT(writer->run([&](Database& db) { return db.objects().write(9, 0, bytes); }), IsOk());
    write(0);
  }

  void trim() {
    ASSERT_THAT(writer->backend().flush(), IsOk());
    trimmed = log.back().stamp;
  }

  void deliver(const Member& to, std::size_t end = SIZE_MAX) const {
    ASSERT_THAT(to.copy->require(trimmed), IsOk());
    for (auto next = to.copy->state().applied.index; next < std::min(end, log.size()); ++next) {
      ASSERT_THAT(to.copy->apply(log[next].bytes), IsOk());
    }
    if (const Copy::Job job = to.copy->take_job()) job();
    ASSERT_THAT(to.copy->flush(), IsOk());
  }

  /// One try.
  bool fetch(Member& to, const Member& from) {
    to.start_fetch({from.port->address()});
    EXPECT_TRUE(world.run_until([&] { return to.has_fetched || !to.trouble.empty(); }));
    to.fetching = {};
    world.run_for(10ms);
    return to.has_fetched;
  }

  void finish_seeding(const Member& member) const {
    ASSERT_THAT(member.copy->on_fetched(), IsOk());
    member.copy->set_mark(log.size());
    deliver(member);
  }

  void expect_reseeding(Member& member) {
    deliver(member);
    ASSERT_EQ(member.phase(), needs_fetch);
    ASSERT_TRUE(fetch(member, primary)) << member.trouble;
    finish_seeding(member);
    expect_current(member);
  }

  void expect_current(const Member& member) const {
    ASSERT_EQ(member.phase(), whole) << member.copy->state().trouble;
    EXPECT_EQ(member.copy->state().flushed, log.back().stamp);
    EXPECT_TRUE(Data::in(member.folder) == writer->data);
  }

  World world;
  ScratchFolder scratch;
  Member primary{world, scratch.path() / "primary"};
  Member standby{world, scratch.path() / "standby"};
  Member newcomer{world, scratch.path() / "newcomer"};
  std::optional<Writer> writer;
  std::vector<kit::Replication::Record> log;
  Stamp trimmed;
};

TEST_F(Seeding, ANewcomerIsSeededFromARunningServerWhileTheLogIsTrimmed) {
  write_large_object();
  trim();
  deliver(newcomer);
  EXPECT_THAT(newcomer.copy->state().trouble, HasSubstr("it ends at record 0"));

  newcomer.start_fetch({primary.port->address()});
  for (int rounds = 0; !newcomer.has_fetched; ++rounds) {
    ASSERT_LT(rounds, 1000) << newcomer.trouble;
    write(2);
    deliver(newcomer);
    EXPECT_EQ(newcomer.copy->state().spooled, log.size());
    trim();
    world.run_for(500us);
  }
  finish_seeding(newcomer);

  expect_current(newcomer);
  EXPECT_EQ(newcomer.trouble, "");
}

TEST_F(Seeding, OverASlowLinkAFetchTakesItsSizeOverTheRate) {
  write_large_object();
  trim();
  deliver(newcomer);
  world.fabric().limit("newcomer", 100 << 10, 100 << 10);

  newcomer.start_fetch({primary.port->address()});
  world.run_for(240s);

  EXPECT_TRUE(newcomer.has_fetched);
  EXPECT_EQ(newcomer.trouble, "");
}

TEST_F(Seeding, OverASlowLinkASourceThatIsCutOffIsGivenUpAsSoonAsEver) {
  write_large_object();
  trim();
  deliver(newcomer);
  world.fabric().limit("newcomer", 100 << 10, 100 << 10);
  newcomer.start_fetch({primary.port->address()});
  world.run_for(20s);
  ASSERT_EQ(newcomer.trouble, "");

  world.fabric().isolate("primary");
  world.run_for(kit::copies::peer_patience + 10ms);

  EXPECT_THAT(newcomer.trouble, HasSubstr("it does not answer"));
}

TEST_F(Seeding, OverASlowLinkDamagedBlocksAreStillFound) {
  using kit::sqlite::ObjectChecksums;
  constexpr std::size_t block_bytes = ObjectChecksums::block_bytes;
  write_large_object();
  trim();
  kit::copies::Mending what{.folder = newcomer.folder, .volume = volume, .only_looks = true};
  for (std::uint64_t block = 0; block < (2 << 20) / block_bytes; ++block) {
    const auto bytes = writer->database().objects().read(9, block * block_bytes, block_bytes);
    what.flaws.push_back({{9, block}, ObjectChecksums::sum_of(bytes.value())});
  }
  what.peers = [&] { return kit::copies::Peers{.addresses = {primary.port->address()}}; };
  std::optional<std::size_t> left;
  what.on_done = [&](const auto& flaws) { left = flaws.value().size(); };
  world.fabric().limit("newcomer", 100 << 10, 100 << 10);

  const Hold mending = kit::copies::mend(world.loop(), newcomer.network, std::move(what));
  world.run_for(25s);

  EXPECT_EQ(left, 0);
}

TEST_F(Seeding, ALongSpoolIsReplayedInSlicesWhileNewRecordsAreSaved) {
  trim();
  deliver(newcomer);
  ASSERT_TRUE(fetch(newcomer, primary));
  for (int times = 0; times < 5; ++times) write_large_object();
  deliver(newcomer);

  ASSERT_THAT(newcomer.copy->on_fetched(), IsOk());
  int slices = 0;
  for (; fs::exists(newcomer.folder / "copy-spool"); ++slices) {
    ASSERT_LT(slices, 10);
    EXPECT_TRUE(newcomer.copy->state().wants_flush);
    write(5);
    deliver(newcomer);
    EXPECT_EQ(newcomer.copy->state().spooled, log.size());
    trim();
  }

  EXPECT_GE(slices, 2);
  finish_seeding(newcomer);
  expect_current(newcomer);
}

// A process loses its POSIX locks on a file when it closes any descriptor of that file.
TEST_F(Seeding, ASourceKeepsTheLocksOfItsOpenDatabase) {
  write_large_object();
  deliver(standby);
  trim();
  deliver(newcomer);
  const Fd file = open_file(kit::copies::Folder(standby.folder).database(), O_RDWR).value();
  const auto is_locked = [&] {
    struct flock lock{.l_type = F_WRLCK};
    return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
  };
  ASSERT_TRUE(is_locked());

  ASSERT_TRUE(fetch(newcomer, standby)) << newcomer.trouble;

  EXPECT_TRUE(is_locked());
}

TEST_F(Seeding, NothingIsFetchedIntoACopyWhoseDatabaseIsBeingRead) {
  deliver(standby);
  trim();
  const kit::copies::Folder folder(standby.folder);
  auto reader = kit::copies::SeedSource::open(folder, volume, 0).value();
  ASSERT_THAT(standby.copy->condemn("a test says so"), IsOk());

  EXPECT_FALSE(fetch(standby, primary));
  EXPECT_THAT(standby.trouble, HasSubstr("is in use"));

  reader.reset();
  expect_reseeding(standby);
}

TEST_F(Seeding, OnlyTheChunksThatDifferAreFetched) {
  write_large_object();
  ASSERT_THAT(writer->run([](Database& db) { return db.objects().write(8, 1ULL << 40, "far"); }),
              IsOk());
  write(0);
  deliver(standby);
  trim();
  rot(standby.folder / "objects/9", 5 << 20);
  ASSERT_THAT(replace_file(standby.folder / "objects/77", "removed long ago"), IsOk());
  ASSERT_THAT(standby.copy->condemn("a test says so"), IsOk());

  using namespace kit::copies;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> fetched;
  {
    const auto source = SeedSource::open(Folder(primary.folder), volume, 0).value();
    const auto sink = SeedSink::open(Folder(standby.folder)).value();
    for (std::optional request = SeedRequest(); request;) {
      for (const Chunk& chunk : request->reads()) {
        if (chunk.has_object()) fetched.emplace_back(chunk.object(), chunk.offset());
      }
      request = sink->take(source->serve(*request).value()).value();
    }
  }
  finish_seeding(standby);

  EXPECT_THAT(fetched, ElementsAre(std::pair(9, 5 << 20)));
  EXPECT_FALSE(fs::exists(standby.folder / "objects/77"));
  expect_current(standby);
}

TEST_F(Seeding, ACopyIsWholeOnlyOnceItHasFlushedTheMarkEvenAfterARestart) {
  trim();
  deliver(newcomer);
  ASSERT_TRUE(fetch(newcomer, primary));
  ASSERT_THAT(newcomer.copy->on_fetched(), IsOk());
  write(10);

  deliver(newcomer, log.size() - 1);
  EXPECT_EQ(newcomer.phase(), replaying);
  newcomer.restart();
  newcomer.copy->set_mark(log.size());
  for (int times = 0; times < 2; ++times) deliver(newcomer, log.size() - 1);
  EXPECT_EQ(newcomer.phase(), replaying);

  deliver(newcomer);
  expect_current(newcomer);
}

TEST_F(Seeding, ASourceThatIsLateOrNotWholeIsRefused) {
  deliver(standby);
  write(10);
  trim();
  deliver(newcomer);

  EXPECT_FALSE(fetch(newcomer, standby));
  EXPECT_THAT(newcomer.trouble, HasSubstr(fmt::format("and {} is needed", log.size())));

  deliver(standby);
  ASSERT_TRUE(fetch(standby, primary));
  ASSERT_THAT(standby.copy->on_fetched(), IsOk());
  EXPECT_FALSE(fetch(newcomer, standby));
  EXPECT_THAT(newcomer.trouble, HasSubstr("is not whole"));
}

TEST_F(Seeding, WhatWasFetchedMustMeetTheSpool) {
  trim();
  deliver(newcomer);
  ASSERT_TRUE(fetch(newcomer, primary));
  write(10);
  trim();
  deliver(newcomer);

  ASSERT_THAT(newcomer.copy->on_fetched(), IsOk());

  EXPECT_THAT(newcomer.copy->state().trouble, HasSubstr("trimmed past"));
  expect_reseeding(newcomer);
}

TEST_F(Seeding, AFetchThatFindsTheDiskFullSaysSoAndGoesOnLater) {
  trim();
  deliver(newcomer);
  // The source then has nothing left to write.
  expect_reseeding(standby);
  fake_disk().full = true;
  newcomer.start_fetch({primary.port->address()});
  world.run_for(1s);
  fake_disk().full = false;
  EXPECT_THAT(newcomer.trouble, HasSubstr("No space left on device"));

  ASSERT_TRUE(world.run_until([&] { return newcomer.has_fetched; }));
  finish_seeding(newcomer);
  expect_current(newcomer);
}

TEST_F(Seeding, ARottenSourceMakesNoWholeCopy) {
  write_large_object();
  deliver(standby);
  trim();
  deliver(newcomer);
  rot(standby.folder / "objects/9", 12345);

  ASSERT_TRUE(fetch(newcomer, standby));
  finish_seeding(newcomer);
  EXPECT_THAT(newcomer.copy->state().trouble, HasSubstr("objects/9 is damaged"));

  rot(standby.folder / "server.db", 5000);
  EXPECT_FALSE(fetch(newcomer, standby));
  expect_reseeding(newcomer);
  expect_reseeding(standby);
}

TEST_F(Seeding, ADamagedCopyIsNotGivenUpForASourceWhoseDatabaseIsDamagedToo) {
  ASSERT_TRUE(writer->run([](Database& db) {
    db.script("CREATE TABLE bulk (bytes); INSERT INTO bulk VALUES (zeroblob(10000000))");
    return db.status();
  }));
  write(0);
  for (Member* member : {&standby, &newcomer}) {
    deliver(*member);
    member->restart();
  }
  rot(standby.folder / "server.db", 9'000'000);
  const kit::copies::Folder folder(newcomer.folder);
  ASSERT_TRUE(folder.mark_unsound(kit::copies::Verdict::damaged_rows, "a test says so") &&
              newcomer.copy->flush());

  EXPECT_FALSE(fetch(newcomer, standby));

  EXPECT_TRUE(folder.marks()->may_be_salvaged());
}

TEST_F(Seeding, ARottenDatabaseIsReseeded) {
  for (const std::uint64_t offset : {0, 200, 1500}) {
    deliver(standby);
    standby.copy.reset();
    rot(standby.folder / "server.db", offset);
    standby.restart();
    write(5);
    ASSERT_THAT(writer->backend().flush(), IsOk());
    expect_reseeding(standby);
  }
}

TEST_F(Seeding, ACopyOfAnotherHistoryIsReseeded) {
  standby.copy.reset();
  {
    Writer other(standby.folder, 2);
    for (int batches = 0; batches < 5; ++batches) other.run_random_batch();
    other.replication().set_committed(UINT64_MAX);
    ASSERT_THAT(other.backend().flush(), IsOk());
  }
  standby.restart();
  deliver(standby);

  EXPECT_THAT(standby.copy->state().trouble, HasSubstr("is not the log's"));
  trim();
  expect_reseeding(standby);
}

TEST_F(Seeding, AnotherVolumesFolderIsMovedAsideAndKept) {
  deliver(standby);
  standby.copy.reset();

  EXPECT_EQ(Copy::open(standby.folder, VolumeId{1, 1}).value()->state().applied, Stamp{});

  const auto aside = std::find_if(fs::directory_iterator(scratch.path()), {}, [](auto& entry) {
    return entry.path().filename().string().starts_with("standby.foreign-");
  });
  ASSERT_NE(aside, fs::directory_iterator());
  EXPECT_TRUE(Data::in(aside->path()) == writer->data);
}

TEST_F(Seeding, AWholeCopyIsAlwaysRightAmidRestartsWipesAndTrims) {
  std::minstd_rand random(1);
  int seedings = 0;
  const auto drive = [&](Member& member, const Member& other) {
    deliver(member);
    if (member.phase() == needs_fetch && !member.fetching) {
      member.start_fetch({other.port->address(), primary.port->address()});
    } else if (member.phase() == needs_fetch && member.has_fetched) {
      member.fetching = {};
      ++seedings;
      ASSERT_THAT(member.copy->on_fetched(), IsOk());
    }
    member.copy->set_mark(log.size());
    if (member.phase() == whole) expect_current(member);
  };
  for (int step = 0; step < 1000 && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    const bool is_standby = random() % 2 == 0;
    Member& member = is_standby ? standby : newcomer;
    write(1);
    if (random() % 4 == 0) {
      ASSERT_THAT(writer->backend().flush(), IsOk());
    }
    if (random() % 25 == 0) trim();
    if (random() % 30 == 0) {
      member.fetching = {};
      member.serving = {};
      member.copy.reset();
      if (random() % 4 == 0) fs::remove_all(member.folder);
      member.restart();
    }
    drive(member, is_standby ? newcomer : standby);
    world.run_for(random() % 2000 * 1us);
  }
  for (int step = 0; standby.phase() != whole || newcomer.phase() != whole; ++step) {
    ASSERT_LT(step, 100);
    trim();
    drive(standby, newcomer);
    drive(newcomer, standby);
    world.run_for(1s);
  }
  EXPECT_GT(seedings, 20);
}

TEST(Conversion, ACrashedPinnedVolumeBecomesAWholeCopyAndIsLeftAsItWas) {
  fake_disk() = {};
  const ScratchFolder scratch;
  const Path pinned = scratch.path() / "pinned";
  const Path first = scratch.path() / "first";
  std::optional<Writer> writer(std::in_place, pinned, 1);
  EXPECT_THAT(kit::copies::make_first_copy(pinned, first), IsError(ENOENT, "no server's data"));
  const VolumeId id = kit::renew_volume(writer->backend()).value();
  for (int batches = 0; batches < 30; ++batches) writer->run_random_batch();
  const Data confirmed = writer->data;
  writer.reset();
  const auto redo_log = read_file(pinned / "server.db-redo").value();

  fake_disk().full = true;
  EXPECT_THAT(kit::copies::make_first_copy(pinned, first), IsError(ENOSPC, "cannot make a copy"));
  fake_disk().full = false;
  EXPECT_FALSE(fs::exists(first));
  const Stamp stamp = kit::copies::make_first_copy(pinned, first).value();

  EXPECT_EQ(Copy::open(first, id).value()->state().flushed, stamp);
  EXPECT_TRUE(writer.emplace(first, 2).data == confirmed);
  EXPECT_TRUE(read_file(pinned / "server.db-redo") == redo_log);
  EXPECT_TRUE(Data::in(pinned) == confirmed);
}

}  // namespace
}  // namespace perdure::testing
