#include "io/parallel_writer.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "tests/base/scratch_folder.h"

namespace perdure::io {
namespace {

class ParallelWriterTest : public ::testing::Test {
 protected:
  ParallelWriterTest() {
    file->bypass_cache();
    random_bytes(room.size()).copy(room.data(), room.size());
  }

  std::string_view block(std::size_t number) const {
    return {&room[number * block_bytes_max], block_bytes_max};
  }

  testing::ScratchFolder folder;
  std::shared_ptr<File> file = open_disk(folder.path()).value()->create("data").value();
  std::string buffer;
  std::span<char> room = aligned_within(buffer, ParallelWriter::writes_max* block_bytes_max);
  ParallelWriter writer;
};

TEST_F(ParallelWriterTest, PutsEachWriteWhereItBelongsAndLeavesTheRest) {
  std::string expected(2 * room.size(), '\0');
  // The first round lengthens the file, and the second lies within it.
  for (const std::size_t shift : {1, 0}) {
    std::vector<ParallelWriter::Write> writes;
    for (std::size_t i = 0; i < ParallelWriter::writes_max; ++i) {
      const std::size_t offset =
          (2 * (ParallelWriter::writes_max - 1 - i) + shift) * block_bytes_max;
      writes.push_back({offset, block(i)});
      expected.replace(offset, block_bytes_max, block(i));
    }
    ASSERT_TRUE(writer.write(*file, writes));
    EXPECT_TRUE(read_file(folder.path() / "data").value() == expected);
  }
}

TEST_F(ParallelWriterTest, OneWriteThatFailsFailsThemAll) {
  constexpr std::uint64_t past_any_file = 1ULL << 63;
  const std::vector<ParallelWriter::Write> writes{{0, block(0)}, {past_any_file, block(1)}};
  EXPECT_FALSE(writer.write(*file, writes));
}

}  // namespace
}  // namespace perdure::io
