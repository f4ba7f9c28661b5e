#include "calls/protocol.h"

#include <fmt/core.h>

#include <cerrno>

namespace perdure::calls {
namespace {

template <typename Message>
Message with_values(std::initializer_list<std::int64_t> numbers,
                    std::initializer_list<std::string_view> strings) {
  Message message;
  message.mutable_numbers()->Add(numbers.begin(), numbers.end());
  for (const auto text : strings) message.add_strings()->assign(text);
  return message;
}

}  // namespace

std::string encode(const google::protobuf::MessageLite& message) {
  const std::size_t size = message.ByteSizeLong();
  std::string bytes;
  bytes.resize_and_overwrite(size, [&](char* data, std::size_t) {
    message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(data));
    return size;
  });
  return bytes;
}

void decode_outcome(const std::string& bytes, Outcome& outcome) {
  if (outcome.ParseFromString(bytes)) return;
  outcome = refusal(EPROTO, "the server's answer is malformed");
  outcome.set_effect_unknown(true);
}

Operation make_operation(std::uint32_t code, std::initializer_list<std::int64_t> numbers,
                         std::initializer_list<std::string_view> strings) {
  auto operation = with_values<Operation>(numbers, strings);
  operation.set_code(code);
  return operation;
}

Outcome success(std::initializer_list<std::int64_t> numbers,
                std::initializer_list<std::string_view> strings) {
  return with_values<Outcome>(numbers, strings);
}

Outcome refusal(int error, std::string_view message) {
  Outcome outcome;
  outcome.set_error(error);
  outcome.mutable_message()->assign(message);
  return outcome;
}

Outcome stale(std::string_view server, bool is_write) {
  Outcome outcome = refusal(
      ESTALE, fmt::format("{} has been rebound or retired, so its handles are void", server));
  // Even a write that this life has not sent may have been sent by an earlier one.
  outcome.set_effect_unknown(is_write);
  return outcome;
}

}  // namespace perdure::calls
