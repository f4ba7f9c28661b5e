#include "node/answer_wait.h"

#include <gtest/gtest.h>

#include <functional>
#include <vector>

namespace perdure::node {
namespace {

constexpr Instant start = Instant{} + 1h;

/// `unanswered` is given the time since the move was asked for.
Duration wait_with(const std::function<std::vector<Instant>(Duration)>& unanswered) {
  AnswerWait wait(start);
  for (Duration waited{};; waited += 10ms) {
    wait.look(start + waited, unanswered(waited));
    if (wait.is_over()) return waited;
  }
}

/// Of a program that sends the next request as soon as one is answered.
auto one_after_another(Duration length) {
  return [=](Duration waited) { return std::vector{start + waited / length * length}; };
}

TEST(AnswerWait, IsNoneWithoutARequestOrForOneThatIsVeryOld) {
  EXPECT_EQ(wait_with([](Duration) { return std::vector<Instant>(); }), 0s);
  EXPECT_EQ(wait_with([](Duration) { return std::vector{start - 2min}; }), 0s);
}

TEST(AnswerWait, LastsUntilJustAfterTheAnswer) {
  const auto one = [](Duration waited) {
    return std::vector<Instant>(waited <= 8s ? 1 : 0, start - 1s);
  };

  EXPECT_EQ(wait_with(one), 8100ms);
}

TEST(AnswerWait, EndsAtItsLimit) {
  EXPECT_EQ(wait_with([](Duration) { return std::vector{start}; }), AnswerWait::wait_max);
}

TEST(AnswerWait, IsNotProlongedByQuickRequests) {
  EXPECT_LT(wait_with(one_after_another(20ms)), 200ms);
}

}  // namespace
}  // namespace perdure::node
