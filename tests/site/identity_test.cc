#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include <regex>

#include "site/config/site_file.h"
#include "site/identity/id_poll.h"
#include "site/identity/manifest.h"
#include "site/identity/recorded_id.h"
#include "tests/base/scratch_folder.h"

namespace perdure::site {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr SiteId first{0xa1};
constexpr SiteId second{0xb1};
constexpr const char* example = R"(# Written by hand.
version = 1  # id = "not this one"
shards = 8

[[machine]]
name = "a"
rack = "r"
host = "127.0.0.1"
port = 11000
parts = ["node-0", "names-0", "coordinator-0", "etcd-0", "ledger-0", "ledger-1"])";

class Identity : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(replace_file(file, example, 0640));
    ASSERT_TRUE(record_id(site(), first));
  }

  [[nodiscard]] Site site() const { return read_site(file).value(); }

  Result<> check(const std::string& name, const Manifest& manifest) const {
    const Part part = *site().find(name);
    TRY(make_folders(part.dir()));
    TRY(write_manifest(part.dir(), manifest));
    return check_folder(site(), part);
  }

  testing::ScratchFolder folder;
  Path file = folder.path() / "site.toml";
};

TEST_F(Identity, AFolderOfAnotherSiteOrPartIsRefusedWithTheWayOut) {
  EXPECT_TRUE(check("ledger-0", {first, "ledger-0"}));
  EXPECT_THAT(check("ledger-0", {second, "ledger-0"}).error().message,
              AllOf(HasSubstr("is another site's"), HasSubstr("server rebind ledger-0")));
  EXPECT_THAT(check("ledger-0", {first, "ledger-1"}).error().message,
              HasSubstr("holds the data of ledger-1"));
  EXPECT_THAT(check("etcd-0", {second, "etcd-0"}).error().message, HasSubstr("an empty one"));
}

TEST_F(Identity, ANodeGoesByItsStore) {
  EXPECT_TRUE(check("node-0", {second, "node-0"}));

  ASSERT_TRUE(make_folders(folder.path() / "node-0/store"));
  ASSERT_TRUE(replace_file(folder.path() / "node-0/store" / ("site-" + hex_of(second)), ""));

  EXPECT_THAT(check("node-0", {first, "node-0"}).error().message, HasSubstr("is another site's"));
}

TEST_F(Identity, AFolderFromBeforeANewFoundingIsNotRefused) {
  ASSERT_TRUE(record_id(site(), second));

  EXPECT_TRUE(check("ledger-0", {first, "ledger-0"}));
}

TEST_F(Identity, NoFlippedBitOfAManifestRefusesItsOwnPart) {
  ASSERT_TRUE(check("ledger-0", {first, "ledger-0"}));
  const Site whole = site();
  const Path manifest = folder.path() / "ledger-0/manifest";
  const std::string sound = read_file(manifest).value();
  const Fd open = open_file(manifest, O_WRONLY).value();

  for (std::size_t bit = 0; bit < sound.size() * 8; ++bit) {
    std::string damaged = sound;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    ASSERT_TRUE(write_at(open.get(), 0, damaged));
    EXPECT_TRUE(check_folder(whole, *whole.find("ledger-0"))) << bit;
  }
}

TEST_F(Identity, RecordingAnIdKeepsTheFilesOtherLinesItsModeAndItsLink) {
  const Path link = folder.path() / "link.toml";
  std::filesystem::create_symlink(file, link);

  ASSERT_TRUE(record_id(read_site(link).value(), second));

  EXPECT_EQ(site().id, second);
  EXPECT_THAT(site().former_ids, ElementsAre(first));
  EXPECT_EQ(std::regex_replace(read_file(file).value(), std::regex("\n(id|former_ids) = .*"), ""),
            example);
  EXPECT_EQ(std::filesystem::status(file).permissions(), std::filesystem::perms{0640});
  EXPECT_TRUE(is_symlink(link));
}

TEST_F(Identity, AFileThatIsReadOnlyStaysAsItIs) {
  ASSERT_EQ(::chmod(file.c_str(), 0444), 0);

  EXPECT_FALSE(record_id(site(), second));

  EXPECT_EQ(site().id, first);
}

TEST_F(Identity, AnIdGoesIntoAFileAsPeopleSaveIt) {
  const std::string ids = "'id' = '00000000000000A1'\nformer_ids = [\n  '00000000000000b1',\n]\n";
  const std::string typed =
      "\xEF\xBB\xBF" + std::regex_replace(example, std::regex("shards"), ids + "shards");

  const std::string edited =
      with_id(std::regex_replace(typed, std::regex("\n"), "\r\n"), file, second).value();

  EXPECT_EQ(parse_site(edited, file)->id, second);
  EXPECT_THAT(parse_site(edited, file)->former_ids, ElementsAre(first));
  EXPECT_FALSE(std::regex_search(edited, std::regex("[^\r]\n")));
}

/// One letter for each node: `a` or `b` for its sealed ID, `A` for an unsealed one, `0` for a store
/// of release 0.1.0, `-` for an empty one, and `?` for silence. `o` is an `a` that owns one of the
/// three shards.
std::optional<SiteId> count(SiteId recorded, std::string_view nodes) {
  coordinator::NodeAdmin::Replies replies;
  for (const char node : nodes) {
    Result<store::AdminReply>& reply = replies[NodeId{replies.size()}];
    if (node == '?') reply = fail(ETIMEDOUT, "no answer");
    if (node == '?' || node == '-') continue;
    reply->mutable_site()->set_id(node == '0' ? 0 : (node == 'b' ? second : first).value());
    reply->mutable_site()->set_is_sealed(node == 'a' || node == 'b' || node == 'o');
    store::ShardStatus& shard = *reply->add_shards();
    shard.mutable_config()->set_shard(replies.size() % 3);
    shard.mutable_config()->set_shard_count(3);
    shard.set_owned(node == 'o');
  }
  return count_ids(recorded, replies);
}

TEST(IdPoll, TheRecordedIdStandsWhileAnyNodeMayHaveIt) {
  EXPECT_EQ(count(first, "abbb"), first);
  EXPECT_EQ(count(first, "?bbb"), std::nullopt);
  EXPECT_EQ(count(first, "----"), std::nullopt);
  EXPECT_EQ(count(first, "-bbb"), second);
}

TEST(IdPoll, WithNoneRecordedAnIdNeedsMostOfTheNodesThatAreNotEmpty) {
  EXPECT_EQ(count({}, "a---"), first);
  EXPECT_EQ(count({}, "aa-?"), first);
  EXPECT_EQ(count({}, "aaab"), first);
  EXPECT_EQ(count({}, "?b-?"), std::nullopt);
  EXPECT_EQ(count({}, "aabb"), std::nullopt);
}

TEST(IdPoll, FewerNodesSufficeIfTheyRunMostShardsAndNoNodeContradictsThem) {
  EXPECT_EQ(count({}, "ooa????"), first);
  EXPECT_EQ(count({}, "oaa????"), std::nullopt);
  EXPECT_EQ(count({}, "ooab???"), std::nullopt);
  EXPECT_EQ(count(second, "ooa????"), std::nullopt);
}

TEST(IdPoll, ASiteOfTheFirstReleaseHasNoIdUntilSomeNodeHasSealedIt) {
  EXPECT_EQ(count({}, "00A?"), SiteId{});
  EXPECT_EQ(count({}, "aAA?"), first);
}

}  // namespace
}  // namespace perdure::site
