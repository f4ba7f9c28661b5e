#pragma once

#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "base/id.h"
#include "calls/wire.pb.h"
#include "perdure/ops.h"

/// What both ends of a call agree on, beside the messages.
namespace perdure::calls {

inline constexpr std::string_view service_name = "calls/4";

/// The calls that a client may send before the server's first word, and the least it ever grants.
inline constexpr std::uint32_t credit_min = 32;

/// The shard of a caller that has no log and one life, such as a command-line tool. No fence is
/// kept for it.
inline constexpr ShardId no_shard{UINT64_MAX};

[[nodiscard]] inline bool is_read(const Operation& operation) {
  return (operation.code() & PERDURE_OP_READ_BIT) != 0;
}

[[nodiscard]] inline bool may_wait(const Operation& operation) {
  return (operation.code() & PERDURE_OP_WAIT_BIT) != 0;
}

/// The token of the lease that it renews, if any. It is 0 for its process's standing lease.
[[nodiscard]] inline std::optional<std::uint64_t> renewed_token(const Operation& operation) {
  if (operation.code() == PERDURE_OP_STAND_BY) return 0;
  if (operation.code() != PERDURE_OP_LEASE_RENEW || operation.numbers().empty() ||
      operation.numbers(0) == 0) {
    return std::nullopt;
  }
  return operation.numbers(0);
}

[[nodiscard]] inline bool is_ping(const ToServer& message) {
  return message.cancels().empty() && message.calls().empty() && message.settles().empty();
}

/// The size of an Operation's or an Outcome's strings together.
template <typename Message>
[[nodiscard]] std::size_t string_bytes(const Message& message) {
  std::size_t total = 0;
  for (const auto& text : message.strings()) total += text.size();
  return total;
}

/// SerializeAsString, without first filling the string with zeros.
[[nodiscard]] std::string encode(const google::protobuf::MessageLite& message);

/// Bytes that are no Outcome give EPROTO, with the effect unknown.
void decode_outcome(const std::string& bytes, Outcome& outcome);

[[nodiscard]] Operation make_operation(std::uint32_t code,
                                       std::initializer_list<std::int64_t> numbers = {},
                                       std::initializer_list<std::string_view> strings = {});

[[nodiscard]] Outcome success(std::initializer_list<std::int64_t> numbers = {},
                              std::initializer_list<std::string_view> strings = {});

[[nodiscard]] Outcome refusal(int error, std::string_view message = {});

/// The outcome of an operation on a volume that is no longer the server's.
[[nodiscard]] Outcome stale(std::string_view server, bool is_write);

}  // namespace perdure::calls
