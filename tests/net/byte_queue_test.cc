#include "net/byte_queue.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

namespace perdure::net {
namespace {

TEST(ByteQueue, QueuesThatPassBuffersRoundKeepTheirOwnBytes) {
  std::mt19937 random(1);
  std::array<ByteQueue, 4> queues;
  std::array<std::string, 4> expected;
  for (int step = 0; step < 2000; ++step) {
    const std::size_t which = random() % queues.size();
    const std::size_t count = random() % (1 << (random() % 20));
    if (random() % 2 == 0) {
      const std::string bytes(count, static_cast<char>(step));
      queues[which].push(bytes);
      expected[which] += bytes;
    } else if (random() % 4 == 0) {
      queues[which].reserve(count);
    } else {
      const std::size_t taken = std::min(4 * count, expected[which].size());
      queues[which].pop(taken);
      expected[which].erase(0, taken);
    }
    ASSERT_TRUE(queues[which].view() == expected[which]) << "at step " << step;
  }
}

TEST(ByteQueue, AStreamOfLongMessagesUsesOneBuffer) {
  const std::string message(58 << 10, 'x');
  ByteQueue first;
  first.push(message);
  const void* buffer = first.view().data();
  first.push(message);
  EXPECT_EQ(first.view().data(), buffer);
  first.clear();

  ByteQueue second;
  second.push(message);

  EXPECT_EQ(second.view().data(), buffer);
}

}  // namespace
}  // namespace perdure::net
