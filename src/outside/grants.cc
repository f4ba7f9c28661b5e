#include "outside/grants.h"

#include <fnmatch.h>

#include <algorithm>
#include <array>
#include <utility>

#include "perdure/ops.h"

namespace perdure::outside {
namespace {

using Right = Grant::Right;

/// In the order of Right.
constexpr std::array<std::string_view, 5> right_names{"", "account", "payee", "open", "queue"};

/// No real one is below 0.
constexpr std::int64_t hidden_balance = -1;

bool matches(const std::string& pattern, const std::string& name) {
  // fnmatch would stop at a zero.
  return !name.contains('\0') && ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
}

/// The first colon that is no part of a class such as [[:digit:]], or the end.
std::size_t end_of_servers(std::string_view text) {
  int depth = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] == ':' && depth <= 0) return at;
    depth += text[at] == '[' ? 1 : text[at] == ']' ? -1 : 0;
  }
  return text.size();
}

bool covers(const std::vector<Grant>& grants, const std::string& server) {
  return std::ranges::any_of(grants,
                             [&](const Grant& one) { return matches(one.servers, server); });
}

}  // namespace

Result<Grant> Grant::parse(std::string_view text) {
  Grant grant{.servers = std::string(text.substr(0, end_of_servers(text)))};
  if (grant.servers.size() == text.size()) return grant;
  const std::string_view rest = text.substr(grant.servers.size() + 1);
  const std::string_view word = rest.substr(0, rest.find('='));
  const auto* const right = std::ranges::find(right_names, word);
  if (grant.servers.empty() || word.empty() || right == right_names.end() ||
      rest.size() <= word.size() + 1) {
    return fail(
        EINVAL,
        "--grant {} is not SERVER or SERVER:RIGHT=NAME, where RIGHT is account, payee, open "
        "or queue",
        text);
  }
  grant.right = static_cast<Right>(right - right_names.begin());
  grant.names = rest.substr(word.size() + 1);
  return grant;
}

Grants::Grants(const Spec& spec) : mounts_(spec.mounts().begin(), spec.mounts().end()) {
  for (const std::string& text : spec.grants()) {
    const Result<Grant> grant = Grant::parse(text);
    if (grant) (grant->right == Right::all ? whole_ : partial_).push_back(*grant);
  }
}

bool Grants::has_all_of(const std::string& server) const { return covers(whole_, server); }

// One that is mounted is a storage server, which has no accounts or queues.
bool Grants::has_part_of(const std::string& server) const {
  return covers(partial_, server) && std::ranges::count(mounts_, server, &Mount::server) == 0;
}

bool Grants::has(const std::string& server, Right right, const std::string& name) const {
  return std::ranges::any_of(partial_, [&](const Grant& one) {
    return one.right == right && matches(one.servers, server) && matches(one.names, name);
  });
}

Result<> Grants::check_attach(const std::string& server) const {
  const auto gives_all = [&](const Mount& mount) {
    return mount.server() == server && mount.folder().empty() && !mount.is_read_only();
  };
  // The name goes into text fields.
  const bool is_plain = std::ranges::all_of(server, [](char c) { return c > ' ' && c <= '~'; });
  if (is_plain &&
      (has_all_of(server) || has_part_of(server) || std::ranges::any_of(mounts_, gives_all))) {
    return {};
  }
  return fail(EACCES, "{0} was not granted; run with --grant {0}", server);
}

Result<> Grants::check_call(const std::string& server, const calls::Operation& operation) const {
  if (!has_part_of(server) || has_all_of(server)) return {};
  const auto name = [&](int index) {
    return index < operation.strings_size() ? operation.strings(index) : std::string();
  };
  const auto need = [&](Right right, int index) -> Result<> {
    if (has(server, right, name(index))) return {};
    return fail(EACCES, "that was not granted; run with --grant {}:{}={}", server,
                right_names[std::to_underlying(right)],
                name(index).empty() ? "*" : name(index).substr(0, 255));
  };
  switch (operation.code() & ~PERDURE_OP_WAIT_BIT) {
    case PERDURE_OP_PROBE:
      return {};
    case PERDURE_OP_OPEN_QUEUE:
      return need(Right::queue, 0);
    case PERDURE_OP_OPEN_ACCOUNT:
      return need(Right::open, 0);
    case PERDURE_OP_BALANCE:
    case PERDURE_OP_ENTRIES:
      return need(Right::account, 0);
    case PERDURE_OP_OPENINGS:
      return need(Right::account, 1);
    case PERDURE_OP_TRANSFER:
    case PERDURE_OP_TRANSFER_ONCE:
      TRY(need(Right::account, 0));
      return has(server, Right::account, name(1)) ? Result<>() : need(Right::payee, 1);
    default:
      return fail(EACCES, "only some of {0} was granted, and that needs --grant {0}", server);
  }
}

void Grants::hide_payees_balance(const std::string& server, const calls::Operation& transfer,
                                 calls::Outcome& outcome) const {
  if (has_part_of(server) && !has_all_of(server) && outcome.numbers_size() > 2 &&
      transfer.strings_size() > 1 && !has(server, Right::account, transfer.strings(1))) {
    outcome.set_numbers(2, hidden_balance);
  }
}

}  // namespace perdure::outside
