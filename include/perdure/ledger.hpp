// Ledgers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <utility>

#include "perdure/call.hpp"
#include "perdure/lease.hpp"

namespace perdure {
inline namespace v1 {

/// Accounts of whole cents, which never go below zero.
class Ledger {
 public:
  struct Transfer {
    std::int64_t entry;
    std::int64_t from_balance;
    std::int64_t to_balance;
  };
  struct KeyedTransfer : Transfer {
    /// It had been made before, so nothing has moved. The balances are the present ones.
    bool repeated;
  };

  static Expected<Ledger> open(const std::string& server) {
    Expected<Handle> root = Handle::attach(server);
    if (!root) return std::unexpected(root.error());
    return Ledger(*std::move(root));
  }

  /// EEXIST if it is open.
  Expected<> open_account(std::string_view account, std::int64_t cents = 0) const {
    return handle_.call<void>({PERDURE_OP_OPEN_ACCOUNT, {cents}, {account}}, detail::nothing);
  }

  /// ENOENT for an unknown account, and EDQUOT for an overdraft.
  Expected<Transfer> transfer(std::string_view from, std::string_view to, std::int64_t cents,
                              std::string_view memo = {}) const {
    return handle_.call<Transfer>({PERDURE_OP_TRANSFER, {cents}, {from, to, memo}}, transfer_of);
  }
  Call<Transfer> start_transfer(std::string_view from, std::string_view to, std::int64_t cents,
                                std::string_view memo = {}) const {
    return handle_.start<Transfer>({PERDURE_OP_TRANSFER, {cents}, {from, to, memo}}, transfer_of);
  }

  /// A transfer that happens once for its key, whichever process or command sends it. EEXIST if
  /// the key was used with other accounts or another amount. A refusal does not use it up.
  Expected<KeyedTransfer> transfer_once(std::string_view key, std::string_view from,
                                        std::string_view to, std::int64_t cents,
                                        std::string_view memo = {}) const {
    return handle_.call<KeyedTransfer>({PERDURE_OP_TRANSFER_ONCE, {cents}, {from, to, memo, key}},
                                       keyed_transfer_of);
  }
  Call<KeyedTransfer> start_transfer_once(std::string_view key, std::string_view from,
                                          std::string_view to, std::int64_t cents,
                                          std::string_view memo = {}) const {
    return handle_.start<KeyedTransfer>({PERDURE_OP_TRANSFER_ONCE, {cents}, {from, to, memo, key}},
                                        keyed_transfer_of);
  }

  [[nodiscard]] Expected<std::int64_t> balance(std::string_view account) const {
    return handle_.call<std::int64_t>({PERDURE_OP_BALANCE, {}, {account}}, detail::first_number);
  }

  [[nodiscard]] Ledger under(const Lease& lease) const { return Ledger(lease.guard(handle_)); }
  [[nodiscard]] const Handle& handle() const { return handle_; }

 private:
  explicit Ledger(Handle handle) : handle_(std::move(handle)) {}

  static Transfer transfer_of(const Reply& reply) {
    return {reply.numbers.at(0), reply.numbers.at(1), reply.numbers.at(2)};
  }
  static KeyedTransfer keyed_transfer_of(const Reply& reply) {
    return {transfer_of(reply), reply.numbers.at(3) != 0};
  }

  Handle handle_;
};

}  // namespace v1
}  // namespace perdure
