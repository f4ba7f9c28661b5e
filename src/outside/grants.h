#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "calls/call.pb.h"
#include "outside/spec.pb.h"

namespace perdure::outside {

/// One of a Spec's grants: SERVER, or SERVER:RIGHT=NAME.
struct Grant {
  enum class Right : std::uint8_t {
    all,
    /// Read an account's balance and entries, and pay from it and into it.
    account,
    /// Pay into an account.
    payee,
    /// Open an account, with any balance.
    open,
    /// Do anything with a queue.
    queue,
  };

  static Result<Grant> parse(std::string_view text);

  /// A shell pattern, as `names` is.
  std::string servers;
  Right right = Right::all;
  std::string names;
};

/// What a process may ask of which server. Its node checks this, so servers need know nothing of
/// it.
class Grants {
 public:
  /// A malformed grant gives nothing.
  explicit Grants(const Spec& spec);

  [[nodiscard]] bool has_all_of(const std::string& server) const;
  /// Fails unless the program itself may have a handle to the server's root.
  [[nodiscard]] Result<> check_attach(const std::string& server) const;
  /// For a call on such a handle. One that it opens needs no check.
  [[nodiscard]] Result<> check_call(const std::string& server,
                                    const calls::Operation& operation) const;
  /// Takes out of a transfer's outcome the balance of an account that may only be paid into.
  void hide_payees_balance(const std::string& server, const calls::Operation& transfer,
                           calls::Outcome& outcome) const;

 private:
  [[nodiscard]] bool has(const std::string& server, Grant::Right right,
                         const std::string& name) const;
  [[nodiscard]] bool has_part_of(const std::string& server) const;

  std::vector<Grant> whole_;
  std::vector<Grant> partial_;
  std::vector<Mount> mounts_;
};

}  // namespace perdure::outside
