#include "base/fifo.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace perdure {
namespace {

TEST(Fifo, BehavesAsADequeDoes) {
  Fifo<int, 2> fifo;
  std::deque<int> model;
  std::minstd_rand random(1);
  for (int step = 0; step < 10'000; ++step) {
    const unsigned push_percent = step / 200 % 2 == 0 ? 70 : 25;
    if (random() % 100 < push_percent) {
      fifo.push(step);
      model.push_back(step);
    } else if (!model.empty()) {
      ASSERT_EQ(fifo.pop(), model.front());
      model.pop_front();
    }
    ASSERT_EQ(fifo.empty(), model.empty());
    ASSERT_TRUE(std::ranges::equal(fifo, model));
  }
}

}  // namespace
}  // namespace perdure
