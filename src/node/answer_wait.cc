#include "node/answer_wait.h"

#include <algorithm>

namespace perdure::node {
namespace {

/// An older request is a subscription, or needed no answer.
constexpr Duration request_age_max = 60s;
constexpr Duration slow_request = 100ms;
constexpr Duration answer_time = 100ms;

}  // namespace

void AnswerWait::look(Instant now, std::span<const Instant> unanswered) {
  const auto is_awaited = [&](Instant sent) {
    return now - sent < request_age_max && (sent <= began_ || now - sent >= slow_request);
  };
  if (std::ranges::any_of(unanswered, is_awaited)) settled_at_ = now + answer_time;
  is_over_ = is_over_ || now >= settled_at_ || now - began_ >= wait_max;
}

}  // namespace perdure::node
