#include "process/history/notes.h"

#include <gmock/gmock.h>

#include "process/history/file_chunks.h"
#include "tests/process/memory_shard.h"
#include "tests/process/read_histories.h"

namespace perdure::process {
namespace {

using ::testing::ElementsAre;

class ShardNotes : public ::testing::Test {
 protected:
  /// What the next owner would find.
  Notes recovered() {
    Notes found(log);
    found.load(reader_of(store.records).take_notes());
    return found;
  }
  void reclaim(LogIndex urgent_before = {}) {
    log.trim(notes.make_way(log.appended().next(), urgent_before));
  }

  testing::MemoryShard store;
  ShardLog log{store, ShardId{0}, Ballot{1}, {}};
  Notes notes{log};
};

TEST_F(ShardNotes, TheNextOwnerFindsTheLatestOfEachAndNoneThatWasErased) {
  notes.put("a/1", "old");
  notes.put("a/2", "");
  notes.put("a/3", "gone");
  notes.put("b/1", "other");
  notes.put("a/1", "new");
  notes.erase("a/3");

  EXPECT_THAT(recovered().keys("a/"), ElementsAre("a/1", "a/2"));
  EXPECT_EQ(*recovered().find("a/1"), "new");
}

TEST_F(ShardNotes, OnABusyShardTheyHoldNoTrimBackAndKeepTheirFiles) {
  FileRef file;
  file.set_id(FileId::random().bytes());
  file.set_size(2 * file_chunk_bytes);
  notes.put("release", "spec", {file});
  const LogIndex first = log.appended();

  log.room().on_garbage(1000);
  reclaim();

  ASSERT_EQ(store.records.size(), 1);
  EXPECT_GT(store.records.front().index, first);
  EXPECT_EQ(store.last_blobs, chunks_of(file));
  EXPECT_EQ(*recovered().find("release"), "spec");
}

TEST_F(ShardNotes, OnAnIdleShardTheyAreCopiedOnlyForASweep) {
  notes.put("a", "value");
  const LogIndex first = log.appended();

  reclaim();
  EXPECT_EQ(log.appended(), first);
  reclaim(first.next());
  reclaim(first.next());

  EXPECT_EQ(log.appended(), first.next());
  EXPECT_EQ(*recovered().find("a"), "value");
}

}  // namespace
}  // namespace perdure::process
