#include "store/backup/backup_service.h"
#include "store/backup/store_writer.h"
#include "tests/store/scenario.h"

namespace perdure::store::testing {
namespace {

/// One link to a node.
struct Command {
  Command(sim::Machine& machine, const io::Address& node)
      : link(machine.network().dial(node, backup_service_name)) {
    const auto on_message = [this](std::string_view bytes) {
      reply.emplace().ParseFromString(std::string(bytes));
    };
    link->start({.on_message = on_message, .on_close = [](const Error&) {}});
  }

  std::unique_ptr<io::Link> link;
  std::optional<BackupReply> reply;
};

/// A backup of the shard's first owner, node 0.
class Backup : public Scenario {
 protected:
  std::optional<BackupReply> ask(BackupRequest::Kind kind, std::optional<BlobId> blob = {}) {
    BackupRequest request;
    request.set_kind(kind);
    if (blob) request.add_blobs(blob->bytes());
    command.link->send(request.SerializeAsString());
    std::ignore = site.run_until([&] { return command.reply.has_value(); }, 10s);
    return std::exchange(command.reply, std::nullopt);
  }

  sim::Machine console{site.world, "console"};
  Command& command = console.start<Command>(site.options_of(0).nodes.at(NodeId{0}));
};

TEST_F(Backup, NoCommitIsAnnouncedBetweenTheHoldAndItsRelease) {
  owner().append(shard);
  const LogSpan span = ask(BackupRequest::HOLD).value().spans(0);
  owner().append(shard);

  EXPECT_FALSE(all_commits(500ms));
  EXPECT_EQ(span.last_index(), status(0).committed());
  EXPECT_EQ(ask(BackupRequest::RELEASE).value().error(), "");
  EXPECT_TRUE(all_commits(10ms));
}

TEST_F(Backup, AHoldThatRunsOutLetsCommitsGoOnAndSpoilsTheCut) {
  ask(BackupRequest::HOLD);
  owner().append(shard);

  EXPECT_TRUE(all_commits(backup_hold_max + 10ms));
  EXPECT_NE(ask(BackupRequest::RELEASE).value().error(), "");
}

TEST_F(Backup, AHoldEndsWithItsCommand) {
  ask(BackupRequest::HOLD);
  owner().append(shard);
  site.run_for(100ms);

  console.kill();

  EXPECT_TRUE(all_commits(50ms));
}

TEST_F(Backup, AHoldDoesNoWorkForEachBlob) {
  constexpr BlobId blob{7, 7};
  owner().append_blob(shard, blob);
  site.run_for(1s);
  for (int record = 0; record < 100; ++record) {
    owner().append(shard, 20, std::vector(4096, blob));
    ASSERT_TRUE(all_commits(1s));
  }
  const auto cpu_time_of = [&](BackupRequest::Kind kind) {
    const std::clock_t began = std::clock();
    while (ask(kind).value().slices_size() > 0) {
    }
    return std::clock() - began;
  };
  std::clock_t hold = std::numeric_limits<std::clock_t>::max();
  for (int turn = 0; turn < 5; ++turn) {
    hold = std::min(hold, cpu_time_of(BackupRequest::HOLD));
    ask(BackupRequest::RELEASE);
  }

  const std::clock_t reading = cpu_time_of(BackupRequest::READ_LOGS);
  EXPECT_LT(20 * hold, reading);
}

TEST_F(Backup, AnOwnerThatIsCutOffVouchesForNoCut) {
  for (const std::size_t other : {1, 2, 3}) cut(0, other);
  ASSERT_EQ(ask(BackupRequest::HOLD).value().spans_size(), 1);

  EXPECT_FALSE(ask(BackupRequest::RELEASE));
}

TEST_F(Backup, WhatIsTrimmedAfterTheCutIsStillReadAndMakesNewStores) {
  ASSERT_TRUE(commits());
  const std::size_t records = committed();
  const LogSpan span = ask(BackupRequest::HOLD).value().spans(0);
  ask(BackupRequest::RELEASE);
  const History at_cut = site.history(shard);
  ASSERT_TRUE(commits());
  owner().trim(shard, 1);
  site.run_for(90s);

  const LogSlice slice = ask(BackupRequest::READ_LOGS).value().slices(0);
  const BlobId blob = blobs_of(slice).at(0);
  const std::string bytes = ask(BackupRequest::READ_BLOBS, blob).value().blobs().at(0);
  EXPECT_EQ(ask(BackupRequest::READ_LOGS).value().slices_size(), 0);
  site.run_for(90s);
  EXPECT_EQ(owner().store().size_of(blob), 0) << "it is kept only until it has been read";

  SimulatedSite restored(2, {});
  for (const std::size_t node : {0, 1, 2, 3}) {
    restored.machine(node).cut_power();
    sim::Disk& empty = restored.machine(node).disk();
    empty.restore({});
    const auto writer = StoreWriter::create(console.loop(), empty, NodeId{node}, SiteId{7},
                                            [&](BlobId) -> Result<std::string> { return bytes; });
    ASSERT_TRUE(writer.value()->add(span, slice));
    empty.lose_power();
  }
  std::destroy_at(&restored.history(shard));
  std::construct_at(&restored.history(shard), at_cut);
  restored.start_stopped_nodes();
  ASSERT_TRUE(restored.run_until([&] { return restored.is_settled(); }));
  EXPECT_EQ(restored.node(restored.owner_of(shard).value()).records_handed, records);
  EXPECT_THAT(restored.violations, ::testing::IsEmpty());
}

}  // namespace
}  // namespace perdure::store::testing
