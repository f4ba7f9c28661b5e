#pragma once

#include <span>

#include "base/time.h"

namespace perdure::node {

/// How long a planned move of one shard waits for its programs' requests to outside servers. The
/// move resets their connections, and a server may have acted already. The shard runs on meanwhile.
///
/// It waits for the requests that were out when it began, and for later ones that prove slow. So a
/// program that keeps making quick ones does not hold it up.
class AnswerWait {
 public:
  static constexpr Duration wait_max = 15s;

  explicit AnswerWait(Instant now) : began_(now) {}

  /// `unanswered` has when each request that is out now was sent. Once it is over, it stays so.
  void look(Instant now, std::span<const Instant> unanswered);
  [[nodiscard]] bool is_over() const { return is_over_; }

 private:
  Instant began_;
  /// Until then the rest of an answer may be on its way.
  Instant settled_at_;
  bool is_over_ = false;
};

}  // namespace perdure::node
