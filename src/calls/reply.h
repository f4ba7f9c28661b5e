#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <string_view>

#include "calls/rpc.h"

namespace perdure::calls {

/// A ToClient that is read in place, so its views last as long as the message's bytes.
struct Reply {
  struct AnswerView {
    Ticket ticket;
    Answer::Kind kind = Answer::OUTCOME;
    /// Still encoded.
    std::string_view outcome;
  };

  /// False if it is malformed.
  [[nodiscard]] bool parse(std::string_view bytes);

  std::string_view refusal;
  std::optional<std::string_view> held_because;
  std::optional<std::string_view> kept_waiting;
  /// These three are its position.
  std::uint64_t incarnation = 0;
  std::uint64_t nonce = 0;
  std::uint64_t commit = 0;
  std::uint32_t finished = 0;
  std::uint32_t credit = 0;
  std::uint64_t worked = 0;
  Instant clock;
  boost::container::small_vector<AnswerView, 8> answers;
};

}  // namespace perdure::calls
