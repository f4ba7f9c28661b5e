#pragma once

#include <optional>
#include <string>

#include "calls/protocol.h"
#include "servers/proxy/mailbox.h"

namespace perdure::servers::proxy {

/// The server's end of calls::conversation_turn, from one start to the next: it knows repeats,
/// joins the pieces of each Prompt, and cuts each Update into pieces.
class Turns {
 public:
  struct Ask {
    std::int64_t token = 0;
    bool has_more = false;
    std::string_view piece;
  };

  /// Tokens count up from a random number, so that no other start has the same.
  Turns(Mailbox& mailbox, std::int64_t first_token) : mailbox_(mailbox), token_(first_token) {}

  [[nodiscard]] bool is_repeat(const Ask& ask) const;
  /// The first must have a token of 0. EAGAIN until the session has answered.
  Result<calls::Outcome> take(const Ask& ask);

 private:
  Mailbox& mailbox_;
  /// Of the latest answer.
  std::int64_t token_;
  /// The latest call's fingerprint, and its answer once it has one.
  std::optional<std::uint64_t> asked_;
  std::optional<calls::Outcome> answer_;
  std::string prompt_;
  std::string update_;
  std::size_t update_sent_ = 0;
};

}  // namespace perdure::servers::proxy
