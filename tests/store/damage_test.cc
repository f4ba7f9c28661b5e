// Damage that looks like a write that never happened, and errors that look like damage.

#include <ranges>

#include "store/wal/frame.h"
#include "store/wal/recovery.h"
#include "tests/store/blobs_on_disk.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

class Damage : public Scenario {
 protected:
  using Harm = std::function<void(sim::Disk::Image&, const std::string& newest, std::size_t at)>;

  explicit Damage(std::size_t nodes = 4)
      : Scenario({.nodes = nodes, .log_file_bytes = 256 << 10}) {}

  /// So that an earlier file looks like a whole log.
  void restart() {
    for (std::size_t node = 0; node < site.shape().nodes; ++node) cut_power({node});
    site.start_stopped_nodes();
    ASSERT_TRUE(settles());
  }

  /// Each has a sync of its own.
  void commit_three_records(std::size_t bytes = 100) {
    for (int count = 0; count < 3; ++count) {
      owner().append(shard, bytes);
      ASSERT_TRUE(all_commits());
      site.run_for(20ms);
    }
  }

  /// Stops the node. `harm` is given the file, and the sector, where the first of those begins.
  void strike(std::size_t node, const Harm& harm) {
    cut_power({node});
    const std::string& record = std::next(site.history(shard).committed().rbegin(), 2)->second;
    sim::Disk::Image image = disk(node).image();
    const auto file =
        std::ranges::find_if(image, [&](auto& each) { return each.second.contains(record); });
    ASSERT_NE(file, image.end());
    harm(image, std::string(file->first), file->second.find(record) / sector_bytes * sector_bytes);
    disk(node).restore(image);
  }

  static void overwrite(std::string& bytes, std::size_t from, std::size_t size, char with) {
    size = std::min(size, bytes.size() - from);
    bytes.replace(from, size, size, with);
  }

  static std::map<std::string, Harm> harms() {
    return {
        {"zeroed head", [](auto& files, auto& name, auto) { overwrite(files[name], 0, 1024, 0); }},
        {"zeroed head and no record",
         [](auto& files, auto& name, auto) {
           overwrite(files[name], 0, 1024, 0);
           files.erase("last-log-0");
         }},
        {"all zeros",
         [](auto& files, auto& name, auto) { overwrite(files[name], 0, SIZE_MAX, 0); }},
        {"zeros behind the head",
         [](auto& files, auto& name, auto) { overwrite(files[name], sector_bytes, SIZE_MAX, 0); }},
        {"missing", [](auto& files, auto& name, auto) { files.erase(name); }},
        {"missing and no record",
         [](auto& files, auto& name, auto) {
           files.erase(name);
           files.erase("last-log-0");
         }},
        {"missing and a zeroed record",
         [](auto& files, auto& name, auto) {
           files.erase(name);
           overwrite(files["last-log-0"], 0, SIZE_MAX, 0);
         }},
        {"missing and an emptied record",
         [](auto& files, auto& name, auto) {
           files.erase(name);
           files["last-log-0"].clear();
         }},
        {"one batch left and a rotten record",
         [](auto& files, auto& name, auto) {
           overwrite(files[name], 2 * sector_bytes, SIZE_MAX, 0);
           overwrite(files["last-log-0"], 0, SIZE_MAX, 'x');
         }},
        {"all missing and a zeroed record",
         [](auto& files, auto&, auto) {
           std::erase_if(files, [](auto& file) { return file.first.starts_with("log-"); });
           overwrite(files["last-log-0"], 0, SIZE_MAX, 0);
         }},
        {"all missing",
         [](auto& files, auto&, auto) {
           std::erase_if(files, [](auto& file) { return file.first.starts_with("log-"); });
         }},
        {"emptied", [](auto& files, auto& name, auto) { files[name].clear(); }},
        {"cut short", [](auto& files, auto& name, auto at) { files[name].resize(at); }},
        {"zeroed end",
         [](auto& files, auto& name, auto at) { overwrite(files[name], at, SIZE_MAX, 0); }},
        {"zeroed end and no record",
         [](auto& files, auto& name, auto at) {
           overwrite(files[name], at, SIZE_MAX, 0);
           files.erase("last-log-0");
         }},
        {"noise from within a frame",
         [](auto& files, auto& name, auto at) { overwrite(files[name], at + 40, SIZE_MAX, 'x'); }},
    };
  }

  void fail_reads(std::size_t node, std::string_view prefix) {
    for (const auto& [name, bytes] : disk(node).image()) {
      if (name.starts_with(prefix)) disk(node).fail_reads(name);
    }
  }

  /// Starts those nodes while they cannot read their logs, and then mends their disks.
  void start_unable_to_read(std::initializer_list<std::size_t> nodes) {
    for (const std::size_t node : nodes) {
      fail_reads(node, "log-");
      start({node});
      disk(node).mend_reads();
    }
    site.run_for(2s);
  }
};

class LoneDamage : public Damage {
 protected:
  LoneDamage() : Damage(1) {}

  void start_and_expect_refusal() {
    start({0});
    EXPECT_TRUE(site.node(0).refusal());
    cut_power({0});
  }
};

TEST_F(LoneDamage, ToTheNewestFileIsRefused) {
  for (const std::size_t record_bytes : {100, 70'000}) {
    restart();
    commit_three_records(record_bytes);
    cut_power({0});
    const sim::Disk::Image sound = disk(0).image();
    for (const auto& [what, harm] : harms()) {
      SCOPED_TRACE(what);
      strike(0, harm);
      start_and_expect_refusal();
      disk(0).restore(sound);
    }
  }
}

TEST_F(LoneDamage, ToOneRecordOfTheNewestFileIsOutlivedButNotToBoth) {
  for (const char* record : {"last-log-0", "newest-log-0", "last-log-0"}) {
    commit_three_records();
    strike(0, [&](auto& files, auto&, auto) { ASSERT_EQ(files.erase(record), 1); });
    start({0});
    ASSERT_TRUE(settles());
    EXPECT_EQ(owner().records_handed, committed());
  }

  strike(0, [](auto& files, auto&, auto) {
    files.erase("last-log-0");
    files.erase("newest-log-0");
  });

  start_and_expect_refusal();
}

TEST_F(LoneDamage, AnywhereInTheLastFrameIsRefused) {
  for (const std::size_t record_bytes : {100, 3000, 70'000}) {
    restart();
    commit_three_records(record_bytes);
    cut_power({0});
    const sim::Disk::Image sound = disk(0).image();
    const std::string& record = site.history(shard).committed().rbegin()->second;
    const auto file =
        std::ranges::find_if(sound, [&](auto& each) { return each.second.contains(record); });
    ASSERT_NE(file, sound.end());
    const std::size_t start = file->second.find(record);

    for (const std::size_t at : {start, start + record_bytes / 2, start + record_bytes - 1}) {
      for (const std::size_t zeros : {0UZ, sector_bytes}) {
        SCOPED_TRACE(fmt::format("byte {} of {}, {} zeros", at - start, record_bytes, zeros));
        sim::Disk::Image image = sound;
        image[file->first][at] ^= 1;
        overwrite(image[file->first], at - at % sector_bytes, zeros, 0);
        disk(0).restore(image);
        start_and_expect_refusal();
      }
    }
    disk(0).restore(sound);
  }
}

TEST_F(LoneDamage, IsNotFoundInFramesOfAnySizeThatAPowerCutHasTorn) {
  for (std::uint64_t round = 0; round < 150; ++round) {
    site.machine(0).crash_during_io(round % 30, true);
    while (site.machine(0).running()) {
      owner().append(shard, site.world.chance.below(round % 2 == 0 ? 5000 : 100'000));
      owner().trim(shard, 2);
      site.run_for(10ms);
    }
    start({0});
    ASSERT_FALSE(site.node(0).refusal()) << site.node(0).refusal()->message;
    ASSERT_TRUE(settles());
  }
}

/// Its log has reused each of its files, so stale sectors stand for blanks.
class ReusedLog : public LoneDamage {
 protected:
  void SetUp() override {
    LoneDamage::SetUp();
    site.has_noisy_records = true;
    write_mib(3);
  }

  void write_mib(std::size_t count) {
    for (std::size_t record = 0; record < 64 * count; ++record) {
      owner().append(shard, 16 << 10);
      owner().trim(shard, 2);
      site.run_for(20ms);
    }
  }
};

TEST_F(ReusedLog, WritesEachByteAboutOnce) {
  const std::uint64_t before = disk(0).bytes_written();
  write_mib(4);
  EXPECT_LT(disk(0).bytes_written() - before, 6 << 20);
}

TEST_F(ReusedLog, IsRefusedIfItsEndIsDamaged) {
  commit_three_records(3000);
  cut_power({0});
  const sim::Disk::Image sound = disk(0).image();
  std::map<std::string, Harm> all = harms();
  all["a flipped bit in the last frame"] = [&](auto& files, auto&, auto) {
    const std::string& record = site.history(shard).committed().rbegin()->second;
    for (auto& [name, bytes] : files) {
      if (bytes.contains(record)) bytes[bytes.find(record) + 1500] ^= 1;
    }
  };
  for (const auto& [what, harm] : all) {
    SCOPED_TRACE(what);
    strike(0, harm);
    start_and_expect_refusal();
    disk(0).restore(sound);
  }
}

TEST_F(ReusedLog, StartsAfterAnyTear) {
  for (std::uint64_t round = 0; round < 40; ++round) {
    site.machine(0).crash_during_io(round, true);
    while (site.machine(0).running()) {
      owner().append(shard, site.world.chance.below(round % 2 == 0 ? 5000 : 100'000));
      owner().trim(shard, 2);
      site.run_for(10ms);
    }
    start({0});
    ASSERT_FALSE(site.node(0).refusal()) << site.node(0).refusal()->message;
    ASSERT_TRUE(settles());
    site.has_noisy_records = round % 4 != 0;
    write_mib(2);
  }
}

TEST(StaleSectors, ThatAFrameRepeatsDoNotMakeItsRotLookLikeATear) {
  const std::string payload(3000, 'x');
  const std::string old = make_frame(payload, 1, 0) + std::string(sector_bytes, 'y');
  std::vector<std::uint32_t> stale;
  for (std::size_t at = 0; at < old.size(); at += sector_bytes) {
    stale.push_back(sum_of_sector(old.substr(at, sector_bytes)));
  }
  EXPECT_FALSE(repeats_stale_sector(std::string(3000, 'z'), 0, stale));
  ASSERT_TRUE(repeats_stale_sector(payload, 0, stale));

  std::string file = make_frame(payload, 2, 0) + std::string(sector_bytes, 'y');
  file[100] ^= 1;
  EXPECT_FALSE(is_unfinished(file, 2, 0, stale));
}

sim::Disk::Image in_earlier_format(sim::Disk::Image image) {
  for (auto& [name, bytes] : image) {
    const auto frame = series_of(name) ? read_frame(bytes, 0, 0) : std::nullopt;
    disk::FileHeader header;
    if (!frame || !header.ParseFromString(std::string(*frame))) continue;
    header.set_format(3);
    bytes.replace(0, sector_bytes, make_frame(header.SerializeAsString(), 0, 0));
  }
  return image;
}

TEST_F(LoneDamage, InASmallLastFrameOfAnEarlierFormatIsRefused) {
  commit_three_records(3000);
  cut_power({0});
  sim::Disk::Image image = in_earlier_format(disk(0).image());
  const std::string& record = site.history(shard).committed().rbegin()->second;
  for (auto& [name, bytes] : image) {
    if (const std::size_t at = bytes.find(record); at != std::string::npos) bytes[at] ^= 1;
  }
  disk(0).restore(image);

  start_and_expect_refusal();
}

TEST_F(LoneDamage, IsNotFoundInALargeFrameThatWasTornUnderAnEarlierFormat) {
  commit_three_records(70'000);
  cut_power({0});
  sim::Disk::Image image = in_earlier_format(disk(0).image());
  const std::string& record = site.history(shard).committed().rbegin()->second;
  for (auto& [name, bytes] : image) {
    // That format wrote such a frame over whatever the file had.
    if (const std::size_t at = bytes.find(record); at != std::string::npos) {
      overwrite(bytes, io::round_up(at + 50'000, sector_bytes), sector_bytes, 0);
    }
  }
  disk(0).restore(image);

  std::vector<std::string> names;
  for (const auto& [name, bytes] : image) names.push_back(name);
  EXPECT_TRUE(recover(disk(0), names, site.options_of(0)));
}

TEST_F(Damage, InALargeLastFrameOfAnEarlierFormatKeepsItsNodesFromFormingAQuorum) {
  commit_three_records(70'000);
  cut_power({0, 1, 2, 3});
  const std::string record = site.history(shard).committed().rbegin()->second;
  for (const std::size_t node : {0, 1, 2}) {
    sim::Disk::Image image = in_earlier_format(disk(node).image());
    for (auto& [name, bytes] : image) {
      if (const std::size_t at = bytes.find(record); at != std::string::npos) bytes[at] ^= 1;
    }
    disk(node).restore(image);
  }

  start({0, 1, 2});

  EXPECT_FALSE(is_owned_within(10s));
  EXPECT_TRUE(status(0).is_hot_copy());
}

TEST(FirstStart, IsNotTakenForDamageWhereverItsPowerIsCut) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedSite site(seed, {.nodes = 1});
    site.machine(0).cut_power();
    site.machine(0).disk().restore({});
    for (int round = 0; round < 4; ++round) {
      site.start(0);
      ASSERT_FALSE(site.node(0).refusal()) << site.node(0).refusal()->message;
      site.machine(0).crash_during_io(site.world.chance.below(16), true);
      site.run_for(500ms);
      if (site.machine(0).running()) break;
    }
  }
}

TEST_F(Damage, ToTwoNewestFilesDoesNotOutvoteTheSoundCopy) {
  for (const auto& [what, harm] : harms()) {
    SCOPED_TRACE(what);
    restart();
    cut_power({3});
    commit_three_records();
    cut_power({0});
    for (const std::size_t node : {1, 2}) strike(node, harm);
    start({1, 2, 3});
    ASSERT_FALSE(is_owned_within(3s));
    start({0});
    ASSERT_TRUE(settles());
  }
}

TEST_F(Damage, LogsThatCouldNotBeReadAreReadAtTheNextStart) {
  ASSERT_TRUE(commits());
  for (int round = 0; round < 2; ++round) {
    cut_power({0, 1, 2, 3});
    start_unable_to_read({0, 1, 2, 3});
  }
  restart();
  ASSERT_TRUE(commits());
  site.run_for(11min);
  restart();
}

TEST_F(Damage, SoIsOneWhoseReplicaWasLearnedOfMeanwhile) {
  ASSERT_TRUE(commits());
  cut_power({0, 1, 2, 3});
  start({0});
  start_unable_to_read({1, 2, 3});
  ASSERT_FALSE(status(1).whole());
  restart();
}

TEST_F(Damage, AShardThatNeedsThemWaitsForNoRestart) {
  for (const std::size_t sound : {0, 1, 2}) {
    ASSERT_TRUE(commits());
    owner().trim(shard, 1);
    ASSERT_TRUE(commits());
    cut_power({0, 1, 2, 3});
    for (std::size_t node = sound; node < 4; ++node) fail_reads(node, "log-");
    site.start_stopped_nodes();
    if (sound == 2) cut_power({1});
    ASSERT_FALSE(is_owned_within(10s));

    for (std::size_t node = sound; node < 4; ++node) disk(node).mend_reads();

    ASSERT_TRUE(is_owned_within(20s));
    site.start_stopped_nodes();
    ASSERT_TRUE(settles() && commits());
    restart();
  }
}

TEST_F(Damage, ALogIsNotTakenBackFromBehindALaterOneThatIsDamaged) {
  cut_power({1});
  start_unable_to_read({1});
  ASSERT_TRUE(settles());
  commit_three_records();
  strike(1, harms().at("zeroed end"));
  cut_power({0, 2, 3});
  for (int round = 0; round < 2; ++round) {
    start({1});
    site.run_for(1s);
    EXPECT_TRUE(site.node(1).store().status().empty());
    cut_power({1});
  }
}

TEST_F(LoneDamage, BlobsOutlastAStartThatCannotReadTheIndex) {
  const BlobId id{1, 3000};
  owner().append_blob(shard, id);
  ASSERT_TRUE(all_commits());
  cut_power({0});
  fail_reads(0, "blobs-1.index");
  site.rotten.emplace(0, id);
  start({0});
  disk(0).mend_reads();
  ASSERT_TRUE(settles());
  for (int round = 0; round < 30; ++round) {
    ASSERT_TRUE(commits());
    site.run_for(1s);
  }
  site.rotten.clear();
  restart();
  EXPECT_EQ(owner().store().read_blob(id).value_or(""), content_of(id));
}

TEST_F(Damage, AnIndexThatNoNodeCouldReadAtItsStartIsReadLater) {
  const BlobId id{1, 3000};
  owner().append_blob(shard, id);
  site.run_for(1s);
  site.owners_read_blobs = false;
  cut_power({0, 1, 2, 3});
  for (std::size_t node = 0; node < 4; ++node) fail_reads(node, "blobs-");
  site.start_stopped_nodes();
  site.run_for(1min);
  ASSERT_FALSE(owner().store().read_blob(id));

  for (std::size_t node = 0; node < 4; ++node) disk(node).mend_reads();
  site.run_for(20s);

  for (std::size_t node = 0; node < 4; ++node) {
    EXPECT_EQ(site.node(node).store().read_blob(id).value_or(""), content_of(id));
    EXPECT_EQ(site.node(node).store().count_lost_blobs(), 0);
  }
  site.owners_read_blobs = true;
  ASSERT_TRUE(commits());
  restart();
}

TEST(UnreadIndex, LosesNoBlobWhateverIsWrittenBeforeAndAfterItsPagesAreReadAgain) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    sim::Chance chance(seed);
    sim::Disk disk(chance);
    auto pack = pack_on(disk);
    std::set<BlobId> live;
    const auto churn = [&](bool removes) {
      for (std::uint64_t steps = chance.below(30) + 1; steps > 0; --steps) {
        std::map<BlobId, Blob> blobs;
        for (std::uint64_t count = chance.below(12) + 1; count > 0; --count) {
          const std::uint64_t number = chance.below(80);
          const BlobId id{number, number * 200};
          blobs[id] = {id, std::make_shared<const std::string>(content_of(id))};
        }
        const auto values = std::views::values(blobs);
        ASSERT_TRUE(pack->write(std::vector(values.begin(), values.end()), Urgency::urgent));
        for (const auto& [id, blob] : blobs) live.insert(id);
        std::erase_if(live, [&](BlobId id) {
          const bool goes = removes && pack->find(id) && chance.below(8) == 0;
          if (goes) pack->remove({&id, 1});
          return goes;
        });
      }
    };
    const auto expect_all = [&] {
      for (const BlobId id : live) ASSERT_EQ(read_part(*pack, {id}).value_or("?"), content_of(id));
    };
    churn(true);
    const std::string index(blob_index_file);
    const std::uint64_t size = disk.image().at(index).size();
    const std::uint64_t from = chance.below(size);
    disk.fail_reads(index, from, from + 1 + chance.below(size));
    pack = pack_on(disk);
    ASSERT_TRUE(pack->has_unread_pages());
    churn(true);
    disk.fail_reads(index, from, from + 1);
    ASSERT_TRUE(pack->reread_pages());
    churn(false);
    disk.mend_reads();
    ASSERT_TRUE(pack->reread_pages());
    ASSERT_FALSE(pack->has_unread_pages());
    expect_all();
    churn(true);
    expect_all();
    disk.lose_power();
    pack = pack_on(disk);
    expect_all();
  }
}

TEST_F(Damage, SpaceBehindAnUnreadIndexIsReusedOnceItsBlobsAreFetchedAgain) {
  owner().append_blob(shard, {1, 1 << 20});
  site.run_for(1s);
  cut_power({2});
  fail_reads(2, "blobs-1.index");
  start({2});
  site.run_for(5s);
  const std::size_t before = disk(2).image().at("blobs-1.data").size();
  owner().append_blob(shard, {2, 1 << 19});
  site.run_for(1s);
  EXPECT_EQ(disk(2).image().at("blobs-1.data").size(), before);
}

TEST_F(LoneDamage, ABlobThatCouldNotBeReadForAWhileCountsAgain) {
  const BlobId id{1, 3000};
  owner().append_blob(shard, id);
  ASSERT_TRUE(all_commits());
  fail_reads(0, "blobs-1.data");
  EXPECT_FALSE(owner().store().read_blob(id));
  site.run_for(1s);
  ASSERT_EQ(owner().store().size_of(id), 0);
  disk(0).mend_reads();
  site.run_for(5s);
  EXPECT_EQ(owner().store().size_of(id), id.low);
}

/// All of node 0's blobs have rotted, and each job of its disk takes 50 ms.
class RottenBlobs : public Damage {
 protected:
  static constexpr std::uint64_t count = 300;
  static BlobId blob(std::uint64_t number) { return {number, 60'000}; }

  void SetUp() override {
    Damage::SetUp();
    for (std::uint64_t at = 0; at < count; ++at) owner().append_blob(shard, blob(at));
    site.run_for(5s);
    for (std::uint64_t at = 0; at < count; ++at) {
      site.rotten.emplace(0, blob(at));
      rot_blob_on(disk(0), blob(at), 0);
    }
    site.machine(0).set_job_latency({50ms, 50ms});
    for (const std::size_t source : {1, 2, 3}) site.machine(source).set_job_latency({300ms, 300ms});
    site.machine(0).set_disk_speed(1 << 20);
    for (std::uint64_t at = 0; at < count; ++at) ASSERT_FALSE(store().read_blob(blob(at)));
    ASSERT_TRUE(site.run_until([&] { return store().lacks(blob(count - 1)); }));
  }

  Store& store() { return site.node(0).store(); }
};

TEST_F(RottenBlobs, AreMendedAsFastAsTheDiskTakesThem) {
  const auto are_mended = [&] {
    return std::ranges::none_of(std::views::iota(0UL, count),
                                [&](std::uint64_t at) { return store().lacks(blob(at)); });
  };
  const Instant began = site.world.clock.now();

  ASSERT_TRUE(site.run_until(are_mended, 10min, 100ms));

  EXPECT_LT((site.world.clock.now() - began) / 1s, 25);
}

TEST_F(RottenBlobs, OneThatAReaderWaitsForGoesFirst) {
  const auto is_read = [&] { return store().read_blob(blob(count - 1)).has_value(); };

  EXPECT_TRUE(site.run_until(is_read, 6s, 250ms));
}

class LostBlob : public Damage {
 protected:
  static constexpr BlobId id{1, 3000};

  void rot_on(std::initializer_list<std::size_t> nodes) {
    owner().append_blob(shard, id);
    site.run_for(3s);
    for (std::size_t node = 0; node < 4; ++node) site.rotten.emplace(node, id);
    for (const std::size_t node : nodes) {
      rot_blob_on(disk(node), id, 0);
      EXPECT_FALSE(site.node(node).store().read_blob(id));
    }
  }

  void wipe_node_3() {
    cut_power({3});
    disk(3).restore({});
    start({3});
  }
};

TEST_F(Damage, ANodeThatCannotReadWhatItWritesGivesUpItsShardUntilItCan) {
  const BlobId id{1, 64 << 10};
  owner().append_blob(shard, id);
  site.run_for(3s);
  const std::uint64_t sent_before = site.world.fabric.bytes_sent();

  disk(0).fail_reads(std::string(blob_data_file));
  EXPECT_FALSE(site.node(0).store().read_blob(id));
  site.run_for(30s);

  EXPECT_NE(site.owner_of(shard).value_or(0), 0);
  EXPECT_THAT(status(0).trouble(), ::testing::HasSubstr("cannot read"));
  EXPECT_LT(site.world.fabric.bytes_sent() - sent_before, 3 << 20);

  disk(0).mend_reads();
  site.run_for(15s);
  EXPECT_EQ(status(0).trouble(), "");
  EXPECT_TRUE(site.node(0).store().read_blob(id));
}

TEST_F(Damage, AnOwnerKeepsItsShardIfNoMemberCanReadEither) {
  // As the checkpoints of a process that runs on do, it names one blob again and again.
  const BlobId id{1, 3000};
  const auto work_for = [&](Duration time) {
    for (Duration done{}; done < time; done += 500ms) {
      ASSERT_EQ(site.owner_of(shard), 0);
      owner().append_blob(shard, id);
      owner().append_blob(shard, {site.world.chance.next(), 100});
      site.run_for(500ms);
    }
  };
  work_for(1s);
  site.owners_read_blobs = false;

  for (std::size_t node = 0; node < 4; ++node) fail_reads(node, blob_data_file);
  work_for(30s);
  EXPECT_THAT(status(0).trouble(), ::testing::HasSubstr("cannot read"));
  for (std::size_t node = 0; node < 4; ++node) disk(node).mend_reads();
  work_for(30s);

  EXPECT_EQ(site.node(0).losses, 0);
  EXPECT_EQ(status(0).trouble(), "");
}

TEST_F(Damage, ReadErrorsThatAreFarApartDoNotAddUp) {
  const BlobId id{1, 3000};
  owner().append_blob(shard, id);
  site.run_for(1s);
  for (int round = 0; round < 5; ++round) {
    rot_blob_on(disk(0), id, 0);
    ASSERT_FALSE(site.node(0).store().read_blob(id));
    site.run_for(5s);
    ASSERT_EQ(status(0).trouble(), "");
  }
}

/// Six logs, of which a batch takes two.
class LargeLogs : public Scenario {
 protected:
  static constexpr std::uint64_t log_bytes = 200'000;

  LargeLogs()
      : Scenario({.shards = 6, .log_scrub_every = 100ms, .rewrite_bytes_max = 5 * log_bytes / 2}) {}

  void SetUp() override {
    Scenario::SetUp();
    for (int record = 0; record < 20; ++record) {
      for (ShardId each; each.value() < 6; each = each.next()) {
        site.node(site.owner_of(each).value()).append(each, log_bytes / 20);
        site.run_for(20ms);
      }
    }
    ASSERT_TRUE(settles());
  }

  /// A large batch gets a file of its own.
  void expect_no_large_batch_for(Duration time) {
    for (Duration done{}; done < time; done += 200ms) {
      site.run_for(200ms);
      for (const auto& [name, bytes] : disk(0).image()) {
        ASSERT_TRUE(!name.starts_with("log-") || bytes.size() < 4 * log_bytes) << bytes.size();
      }
    }
  }
};

TEST_F(LargeLogs, AreWrittenAfreshInSeveralBatchesWhenAFileRots) {
  const std::string& record = site.history(shard).committed().rbegin()->second;
  std::string rotten;
  for (const auto& [name, bytes] : disk(0).image()) {
    if (bytes.contains(record)) disk(0).flip_bit(rotten = name, bytes.find(record));
  }
  ASSERT_NE(rotten, "");

  expect_no_large_batch_for(30s);

  EXPECT_FALSE(disk(0).image().contains(rotten));
  cut_power({0});
  start({0});
  EXPECT_TRUE(status(0).whole());
}

TEST_F(LargeLogs, AreTakenBackInSeveralBatchesOnceTheyCanBeRead) {
  cut_power({0, 1, 2, 3});
  for (std::size_t node = 0; node < 4; ++node) {
    for (const auto& [name, bytes] : disk(node).image()) {
      if (name.starts_with("log-")) disk(node).fail_reads(name);
    }
  }
  site.start_stopped_nodes();
  site.run_for(2s);
  cut_power({0, 1, 2, 3});
  for (std::size_t node = 0; node < 4; ++node) disk(node).mend_reads();
  site.start_stopped_nodes();

  expect_no_large_batch_for(1min);

  EXPECT_TRUE(settles());
}

TEST_F(LostBlob, HoldsUpNoRecordThatNamesItAgain) {
  rot_on({0, 1, 2, 3});
  site.run_for(1s);
  owner().append(shard, 20, {id});
  EXPECT_TRUE(commits());
}

TEST_F(LostBlob, IsStillKnownAfterARestart) {
  // The scrub takes its time over so many.
  for (std::uint64_t other = 2; other < 100; ++other) owner().append_blob(shard, {other, 100});
  rot_on({0, 1, 2, 3});
  site.run_for(2s);
  ASSERT_EQ(site.node(3).store().count_lost_blobs(), 1);

  site.owners_read_blobs = false;
  restart();
  site.run_for(1s);

  EXPECT_EQ(site.node(3).store().count_lost_blobs(), 1);
  ASSERT_TRUE(commits());
  owner().trim(shard, 0);
  site.run_for(5s);
  EXPECT_EQ(site.node(3).store().count_lost_blobs(), 0);
  for (const auto& [name, bytes] : disk(0).image()) EXPECT_FALSE(name.starts_with("lost-blob"));
}

TEST_F(LostBlob, HoldsUpNoRefill) {
  rot_on({0, 1, 2, 3});
  wipe_node_3();
  ASSERT_TRUE(settles());
  cut_power({2});
  owner().append(shard, 20, {id});
  EXPECT_TRUE(commits());
}

TEST_F(LostBlob, HoldsUpNoMemberThatHasADamagedCopyButNotItsRecord) {
  rot_on({0, 1, 2, 3});
  cut_power({3});

  start_unable_to_read({3});

  EXPECT_TRUE(settles());
}

TEST_F(LostBlob, ManyOfThemDoNotSlowARefill) {
  constexpr std::uint64_t count = 200;
  for (std::uint64_t other = 2; other < count; ++other) owner().append_blob(shard, {other, 100});
  site.run_for(2s);
  site.owners_read_blobs = false;
  for (std::size_t node = 0; node < 3; ++node) {
    for (std::uint64_t other = 2; other < count; ++other) rot_blob_on(disk(node), {other, 100}, 0);
  }

  wipe_node_3();
  EXPECT_TRUE(site.run_until([&] { return site.is_proven(3); }, 5s, 50ms));
}

TEST_F(LostBlob, IsWaitedForWhileAMemberThatIsAwayMayHaveIt) {
  rot_on({0, 1, 3});
  cut_power({2});
  wipe_node_3();
  site.run_for(20s);
  EXPECT_FALSE(status(3).proven());
  start({2});
  ASSERT_TRUE(settles());
  EXPECT_EQ(read_blob_on(disk(3), id).value_or(""), content_of(id));
}

}  // namespace
}  // namespace perdure::store::testing
