// Whatever takes long is done on another thread, and holds up only the calls that depend on it.

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;
using ::testing::IsEmpty;

constexpr std::int64_t large_bytes = 8 << 20;

class LongWork : public StorageTest {
 protected:
  void SetUp() override { start(); }
  void start(const Path& root = {}) {
    serve(root);
    put("large", std::string(large_bytes, 'x'));
    large_ = open("large");
    other_ = open("other");
    append(other_, "neighbour");
  }
  bool neighbours_go_on() {
    return !would_wait(other_, PERDURE_OP_APPEND, {}, {"x"}) &&
           !would_wait(other_, PERDURE_OP_READ, {0, 1}, {}) &&
           !would_wait(root_, PERDURE_OP_OPEN, {O_RDONLY}, {"other"});
  }
  /// Gives the names of one page.
  std::vector<std::string> list(const Handle& folder, std::string_view after) {
    const std::string page = call(folder, PERDURE_OP_LIST, {}, {after}).strings(0);
    std::vector<std::string> names;
    for (std::size_t at = 0; at < page.size(); at += 10 + names.back().size()) {
      names.emplace_back(page.c_str() + at + 9);
    }
    return names;
  }

  Handle large_;
  Handle other_;
};

TEST_F(LongWork, CuttingALargeFile) {
  append(large_, "end");
  leave_unanswered(large_, PERDURE_OP_TRUNCATE, {2}, {""});
  EXPECT_TRUE(would_wait(large_, PERDURE_OP_READ, {0, 1}, {}));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_STAT, {1}, {"large"}));
  EXPECT_TRUE(neighbours_go_on());
  append(large_, "!");
  restart_forgetting_what_was_applied();
  EXPECT_EQ(read(large_), "xx!");
}

TEST_F(LongWork, ACutThatACrashPreventedIsMadeAtTheStartAndOnlyThen) {
  append(large_, "end");
  perform(large_, PERDURE_OP_TRUNCATE, {2}, {""});
  commit();
  restart();
  EXPECT_EQ(get("large"), "xx");
  append(large_, "!");
  settle();
  restart_forgetting_what_was_applied();
  EXPECT_EQ(get("large"), "xx!");
}

TEST_F(LongWork, AllocatingMuch) {
  leave_unanswered(large_, PERDURE_OP_ALLOCATE, {large_bytes, large_bytes}, {});
  EXPECT_TRUE(would_wait(large_, PERDURE_OP_READ, {0, 1}, {}));
  EXPECT_TRUE(neighbours_go_on());
  answer();
  EXPECT_EQ(fs::file_size(files() / "large"), 2 * large_bytes);
}

TEST_F(LongWork, SyncingNames) {
  call(root_, PERDURE_OP_RENAME, {0}, {"large", "renamed"});
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_STAT, {1}, {"renamed"}));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_REMOVE, {0}, {"other"}));
  EXPECT_TRUE(neighbours_go_on());
}

TEST_F(LongWork, SyncingAFile) {
  leave_unanswered(large_, PERDURE_OP_APPEND, {}, {"end"});
  EXPECT_TRUE(would_wait(large_, PERDURE_OP_APPEND, {}, {"end"}, HandleId{1}));
  EXPECT_TRUE(would_wait(large_, PERDURE_OP_SYNC, {}, {}));
  EXPECT_TRUE(neighbours_go_on());
}

TEST_F(LongWork, CopyingAnOpenFileThatLosesItsNameOnAnotherFileSystem) {
  const Path elsewhere = "/dev/shm" / scratch_.path().filename();
  ASSERT_TRUE(fs::create_directory(elsewhere));
  const Hold clean_up([&] { fs::remove_all(elsewhere); });
  start(elsewhere);
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_REMOVE, {0}, {"large"}));
  EXPECT_TRUE(neighbours_go_on());
  append(large_, "end");
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"large"}), 0);
  restart();
  EXPECT_EQ(call(large_, PERDURE_OP_READ, {large_bytes - 1, 10}, {}).strings(0), "xend");
  close(large_);
  settle();
  EXPECT_THAT(describe_tree(folder() / "kept"), IsEmpty());
}

TEST_F(LongWork, ReadingALargeFolderWhichIsDoneOnceForAllItsPages) {
  for (int index = 0; index < 2500; ++index) put(fmt::format("many/{:0250}", index), "");
  const Handle many = open("many", O_RDONLY);
  EXPECT_TRUE(would_wait(many, PERDURE_OP_LIST, {}, {""}));
  EXPECT_TRUE(neighbours_go_on());

  const std::vector<std::string> first = list(many, "");
  put("many/later", "");
  EXPECT_EQ(first.size() + list(many, first.back()).size(), 2500);
  EXPECT_EQ(list(many, list(many, "").back()).back(), "later") << "a new listing reads it again";
}

}  // namespace
}  // namespace perdure::testing
