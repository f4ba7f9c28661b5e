// The hand-written messages agree with wire.proto.

#include "store/log/messages.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace perdure::store {
namespace {

using ::testing::ElementsAre;

constexpr Ballot ballot{300'001};
constexpr BlobId blob{7, 9};

TEST(Messages, ASliceIsWrittenAsItsSchemaSays) {
  ShardConfig members;
  members.set_shard_count(8);
  members.add_members(1);
  const std::string encoded_members = members.SerializeAsString();
  const std::string long_payload(70'000, 'x');
  std::string bytes;
  Entry(ballot, "").append_to(bytes);
  Entry(ballot, long_payload, std::array{blob}).append_to(bytes);
  Entry(ballot, long_payload, std::array{blob}).without_payload().append_to(bytes);
  Entry::of_config(ballot, members).append_to(bytes);
  SliceHeader{ShardId{5}, 2,  ballot, {ballot, 14},    {Ballot{1}, 10},
              9,          13, true,   encoded_members, {Ballot{1}, 4},
              3}
      .append_to(bytes);

  wire::Slice slice;
  ASSERT_TRUE(slice.ParseFromString(bytes));
  EXPECT_THAT((std::array{slice.shard(), slice.ticket(), slice.ballot(), slice.head().index(),
                          slice.previous().index(), slice.committed(), slice.awaited(),
                          slice.base().index(), slice.erasure()}),
              ElementsAre(5, 2, ballot.value(), 14, 10, 9, 13, 4, 3));
  EXPECT_TRUE(slice.last());
  EXPECT_EQ(slice.base_config().shard_count(), 8);
  ASSERT_EQ(slice.entries_size(), 4);
  EXPECT_EQ(slice.entries(0).ballot(), ballot.value());
  EXPECT_EQ(slice.entries(1).payload(), long_payload);
  EXPECT_EQ(slice.entries(2).payload(), "");
  EXPECT_EQ(slice.entries(2).blob_ids(), blob.bytes());
  EXPECT_TRUE(slice.entries(3).is_config());

  const std::string again = slice.SerializeAsString();
  Slice read;
  ASSERT_TRUE(read.parse(again));
  std::string rewritten;
  for (const Entry& entry : read.entries) entry.append_to(rewritten);
  read.append_to(rewritten);
  EXPECT_EQ(rewritten, bytes);
}

TEST(Messages, AnAdvanceIsWrittenAsItsSchemaSays) {
  std::string bytes;
  Advance{ShardId{5}, {ballot, 14}}.append_to(bytes);
  wire::Advance advance;
  ASSERT_TRUE(advance.ParseFromString(bytes));
  EXPECT_THAT((std::array{advance.shard(), advance.ballot(), advance.index()}),
              ElementsAre(5, ballot.value(), 14));
  EXPECT_EQ(Advance::parse(advance.SerializeAsString())->head, (Position{ballot, 14}));
}

TEST(Messages, ASliceThatALogCouldNotTakeIsRefused) {
  const auto parses = [](auto spoil) {
    wire::Slice slice;
    Position{ballot, 2}.copy_to(slice.mutable_head());
    for (int each = 0; each < 2; ++each) slice.add_entries()->set_ballot(ballot.value());
    spoil(*slice.mutable_entries(1));
    return Slice().parse(slice.SerializeAsString()).has_value();
  };
  EXPECT_TRUE(parses([](wire::Entry&) {}));
  EXPECT_FALSE(parses([](wire::Entry& entry) { entry.set_ballot(1); }));
  EXPECT_FALSE(parses([](wire::Entry& entry) { entry.set_ballot(ballot.value() + 1); }));
  EXPECT_FALSE(parses([](wire::Entry& entry) { entry.set_blob_ids("short"); }));
  EXPECT_FALSE(parses([](wire::Entry& entry) { entry.set_is_config(true); }));
  EXPECT_FALSE(Slice().parse("\x6a\x7f"));
}

}  // namespace
}  // namespace perdure::store
