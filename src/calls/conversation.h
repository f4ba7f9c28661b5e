#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "calls/conversation.pb.h"
#include "perdure/ops.h"

namespace perdure::calls {

/// The calls that carry conversation.proto, in the notation of perdure/ops.h.
enum ConversationCode : std::uint32_t {
  /// On the root. () -> (), and opens a conversation. Its close ends that for good.
  conversation_open = 0x400,
  /// (token, 1 if more follows; a piece of a Prompt) -> (token, the same; a piece of an Update).
  /// While one end sends pieces, the other's are empty.
  ///
  /// A token of 0 starts the conversation over. Any other must be that of the server's latest
  /// answer, unless the call is the one that got that answer. Otherwise, or if the server wants to
  /// start over, it fails with ESRCH.
  conversation_turn = 0x401 | PERDURE_OP_READ_BIT | PERDURE_OP_WAIT_BIT,
};

inline constexpr std::size_t conversation_piece_bytes = 512 << 10;

void add_note(auto& message, const std::string& key, const std::string& value) {
  Note& note = *message.add_notes();
  note.set_key(key);
  note.set_value(value);
}

}  // namespace perdure::calls
