#include "lab/workload/request.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <utility>

#include "base/hash.h"
#include "lab/workload/chance.h"
#include "perdure/ops.h"

namespace perdure::lab {
namespace {

using trace::Op;

constexpr std::array<std::string_view, 3> server_prefixes = {"storage-", "queue-", "ledger-"};
constexpr std::int64_t file_mode = 0644;

std::string payload(const CallLabel& tag, std::uint32_t size) {
  std::string bytes(std::max(size, payload_bytes_min), '\0');
  std::memcpy(bytes.data(), &tag, sizeof tag);
  Chance(hash64(tag.call, tag.state)).fill(std::span(bytes).subspan(sizeof tag));
  return bytes;
}

std::string shared_file(std::uint32_t number) { return fmt::format("shared-{}", number); }
std::string account(std::uint32_t number) { return fmt::format("account-{}", number); }

std::string created_file(std::uint32_t process, std::uint32_t call) {
  return fmt::format("plan-{}-{}", process, call);
}

std::string queue(std::uint32_t process, const trace::Issue& issue) {
  if (issue.object == own_queue) return fmt::format("plan-{}-{}", process, issue.other);
  return fmt::format("shared-{}", issue.object);
}

/// Reads a number that ends at `separator` or at the end of `text`, and moves past both.
template <typename Number>
bool take_number(std::string_view& text, char separator, int base, Number& number) {
  const std::string_view digits = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), digits.size() + 1));
  const auto [end, problem] = std::from_chars(digits.begin(), digits.end(), number, base);
  return problem == std::errc{} && end == digits.end();
}

}  // namespace

std::string CallLabel::text() const { return fmt::format("{}:{}:{:x}", process, call, state); }

std::optional<CallLabel> CallLabel::parse(std::string_view text) {
  CallLabel tag;
  const bool whole = take_number(text, ':', 10, tag.process) &&
                     take_number(text, ':', 10, tag.call) && take_number(text, '\0', 16, tag.state);
  return whole ? std::optional(tag) : std::nullopt;
}

Request make_request(const CallLabel& tag, const trace::Issue& issue) {
  const auto token = static_cast<std::int64_t>(issue.token);
  switch (issue.op) {
    case Op::read:
      return {PERDURE_OP_READ, {issue.number, issue.size}};
    case Op::append:
      return {PERDURE_OP_APPEND, {}, {payload(tag, issue.size)}};
    case Op::overwrite:
      return {PERDURE_OP_WRITE, {issue.number}, {payload(tag, issue.size)}};
    case Op::create:
      return {PERDURE_OP_OPEN,
              {O_RDWR | O_CREAT | O_EXCL, file_mode},
              {created_file(tag.process, tag.call)}};
    case Op::remove:
      return {PERDURE_OP_REMOVE, {0}, {created_file(tag.process, issue.object)}};
    case Op::open_file:
      return {PERDURE_OP_OPEN, {O_RDWR | O_CREAT, file_mode}, {shared_file(issue.object)}};
    case Op::rotate:
      return {
          PERDURE_OP_RENAME, {0}, {shared_file(issue.object), shared_file(issue.object) + ".old"}};
    case Op::open_queue:
      return {PERDURE_OP_OPEN_QUEUE, {}, {queue(tag.process, issue)}};
    case Op::enqueue:
      return {PERDURE_OP_ENQUEUE, {}, {payload(tag, issue.size)}};
    case Op::dequeue:
      return {PERDURE_OP_DEQUEUE};
    case Op::dequeue_wait:
      return {PERDURE_OP_DEQUEUE_WAIT};
    case Op::open_account:
      return {PERDURE_OP_OPEN_ACCOUNT, {opening_balance}, {account(issue.object)}};
    case Op::transfer:
      return {PERDURE_OP_TRANSFER,
              {issue.number},
              {account(issue.object), account(issue.other), tag.text()}};
    case Op::lease_acquire:
      return {PERDURE_OP_LEASE_ACQUIRE, {issue.number}, {fmt::format("lease-{}", issue.object)}};
    case Op::lease_renew:
      return {PERDURE_OP_LEASE_RENEW, {token}};
    case Op::lease_release:
      return {PERDURE_OP_LEASE_RELEASE, {token}};
    case Op::probe:
      return {PERDURE_OP_PROBE};
    case Op::journal:
      return {0, {}, {payload(tag, issue.size)}};
  }
  std::unreachable();
}

std::string name_of(trace::ServerId server) {
  return fmt::format("{}{}", server_prefixes.at(std::to_underlying(server.kind)), server.number);
}

std::optional<trace::ServerId> parse_server(std::string_view name) {
  for (std::size_t kind = 0; kind < server_prefixes.size(); ++kind) {
    if (!name.starts_with(server_prefixes[kind])) continue;
    name.remove_prefix(server_prefixes[kind].size());
    trace::ServerId server{.kind = static_cast<trace::ServerKind>(kind)};
    if (take_number(name, '\0', 10, server.number)) return server;
  }
  return std::nullopt;
}

}  // namespace perdure::lab
