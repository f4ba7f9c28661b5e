// Damage in every copy at once costs only what no copy has.

#include <fcntl.h>
#include <gmock/gmock.h>

#include "kit/copies/folder.h"
#include "tests/hosting/site.h"

namespace perdure::hosting::testing {
namespace {

using kit::copies::Folder;
using kit::copies::Verdict;
using kit::sqlite::Database;

constexpr std::size_t block_bytes = 4096;
constexpr std::array members{1, 2, 3, 4};

struct DamagedCopies : ::testing::Test {
  DamagedCopies() {
    site.clients[0].next_object = std::string(8 * block_bytes, 'x');
    site.crash_server(1, 0);
    site.run_for(3s);
    for (sim::Machine& node : site.nodes) node.cut_power();
  }
  void TearDown() override { EXPECT_EQ(site.wrong_replies(), 0); }

  [[nodiscard]] Folder folder(int node) const { return Folder(site.folder_of(node, 0)); }

  void rot(int node, int block) const {
    const Fd file = open_file(folder(node).path() / "objects/1", O_WRONLY).value();
    ASSERT_TRUE(write_at(file.get(), block * block_bytes, "rotten"));
  }

  void mark_all() const {
    for (const int node : members)
      ASSERT_TRUE(folder(node).mark_unsound(Verdict::damaged_rows, "server.db is damaged"));
  }

  /// A letter for each block: its bytes, or '-' if it cannot be read.
  [[nodiscard]] std::string blocks_of(int node) const {
    const auto database = folder(node).open_database(Database::Mode::read_only).value();
    std::string letters;
    for (int block = 0; block < 8; ++block) {
      letters += database->objects().read(1, block * block_bytes, 1).value_or("-");
    }
    return letters;
  }

  void expect_recovery(std::string_view blocks) {
    site.mend();
    ASSERT_TRUE(site.await_replies() && site.await_copies());
    for (const int node : members) {
      EXPECT_EQ(blocks_of(node), blocks);
      EXPECT_TRUE(folder(node).check_whole());
    }
  }

  Site site{1};
};

TEST_F(DamagedCopies, AFalseVerdictOnAllIsTakenBack) {
  mark_all();

  expect_recovery("xxxxxxxx");
}

TEST_F(DamagedCopies, ThatAreHalfFetchedOrOutvotedNeverServe) {
  ASSERT_TRUE(
      folder(1).mark_unsound(Verdict::condemned, "it differs from the other copies at record 9"));
  mark_all();
  for (const int node : {2, 3, 4}) ASSERT_TRUE(folder(node).mark_partial());

  site.mend();

  EXPECT_FALSE(site.await_replies());
}

TEST_F(DamagedCopies, MendEachOther) {
  for (const int node : members) rot(node, node);
  mark_all();

  expect_recovery("xxxxxxxx");
}

TEST_F(DamagedCopies, MakeAWholeNewcomerThoughEachSourceHasUnnoticedRot) {
  for (const int node : members) rot(node, node);
  ASSERT_TRUE(folder(4).mark_unsound(Verdict::condemned, "a test says so"));

  site.mend();

  ASSERT_TRUE(site.await_replies() && site.await_copies());
  EXPECT_EQ(blocks_of(4), "xxxxxxxx");
}

TEST_F(DamagedCopies, ServeTheRestIfAllLackOneBlock) {
  for (const int node : members) {
    rot(node, node);
    rot(node, 6);
  }
  mark_all();

  expect_recovery("xxxxxx-x");
  EXPECT_THAT(site.describe(0).copies().at(3).trouble(), ::testing::HasSubstr("4 KiB"));
}

TEST_F(DamagedCopies, GetALostBlockBackOnceAnyOfThemCanReadIt) {
  for (const int node : members) rot(node, 6);
  mark_all();
  expect_recovery("xxxxxx-x");

  const Fd file = open_file(folder(3).path() / "objects/1", O_WRONLY).value();
  ASSERT_TRUE(write_at(file.get(), 6 * block_bytes, "xxxxxx"));
  site.run_for(30s);

  expect_recovery("xxxxxxxx");
  for (const int node : members) EXPECT_EQ(site.describe(0).copies().at(node).trouble(), "");
}

TEST_F(DamagedCopies, GiveUpNoBlockForReadErrorsThatPass) {
  // A folder cannot be read as a file.
  const auto object_of = [&](int node) { return folder(node).path() / "objects/1"; };
  for (const int node : members) {
    rename(object_of(node), folder(node).path() / "away");
    create_directory(object_of(node));
  }
  mark_all();
  site.mend();
  site.run_for(10s);

  for (const int node : members) {
    EXPECT_FALSE(exists(folder(node).path() / "copy-losses"));
    remove(object_of(node));
    rename(folder(node).path() / "away", object_of(node));
  }

  expect_recovery("xxxxxxxx");
}

TEST_F(DamagedCopies, ThatAnEarlierReleaseHasMarkedAreCheckedAgain) {
  for (const int node : members)
    ASSERT_TRUE(replace_file(folder(node).path() / "copy-unsound", "server.db is damaged"));

  expect_recovery("xxxxxxxx");
}

TEST_F(DamagedCopies, DoNotTakeOnTheUnnoticedRotOfTheLastWholeOne) {
  const auto mark = [&](int node) {
    ASSERT_TRUE(folder(node).mark_unsound(Verdict::damaged_object, "a test says so"));
  };
  for (const int node : members) rot(node, 6);
  rot(1, 2);
  for (const int node : {2, 3, 4}) mark(node);

  site.mend();
  site.run_for(10s);
  site.nodes[1].cut_power();
  mark(1);

  expect_recovery("xxxxxx-x");
}

TEST_F(DamagedCopies, GiveUpNoBlockWhileAMemberIsAway) {
  for (const int node : {1, 2, 3}) rot(node, 6);
  mark_all();

  for (const int node : {1, 2, 3}) site.start_node(node);
  site.run_for(30s);

  expect_recovery("xxxxxxxx");
}

}  // namespace
}  // namespace perdure::hosting::testing
