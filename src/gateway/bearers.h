#pragma once

#include <functional>
#include <memory>
#include <unordered_map>
#include <vector>

#include "gateway/tokens.h"
#include "io/timer.h"
#include "outside/grants.h"

namespace perdure::gateway {

/// A token, and what its requests are using of this gateway.
struct Bearer {
  explicit Bearer(Token made);

  /// False if that would pass its rate. A second's worth may come at once.
  bool take_turn(Instant now);

  const Token token;
  const outside::Grants grants;
  bool is_revoked = false;
  std::size_t requests = 0;
  std::size_t bytes = 0;

 private:
  /// When it will have had its rate's worth of time for all its requests so far.
  Instant paid_until_;
};

/// Keeps the site's tokens in memory, and reads them again twice a second.
class Bearers {
 public:
  /// EACCES for a secret that is no good, and EAGAIN if the gateway cannot tell.
  using Found = std::move_only_function<void(Result<std::shared_ptr<Bearer>>)>;

  Bearers(io::Loop& loop, control::Store& store);

  /// It answers at once for a token that it knows. Any other waits for a fresh read, so that a new
  /// token works as soon as it is made.
  void find(std::string_view secret, Found found);
  /// Whether it is still good.
  [[nodiscard]] Result<> check(const Bearer& bearer) const;
  [[nodiscard]] Duration age() const { return loop_.now() - read_at_; }

 private:
  struct Question {
    std::string hash;
    Found found;
  };

  void read();
  Result<> adopt(const Result<std::optional<control::Item>>& item);
  [[nodiscard]] Result<std::shared_ptr<Bearer>> look_up(const std::string& hash) const;

  io::Loop& loop_;
  control::Store& store_;
  std::unordered_map<std::string, std::shared_ptr<Bearer>> by_hash_;
  /// When the last read that succeeded began.
  Instant read_at_;
  std::string value_;
  bool is_reading_ = false;
  bool has_warned_ = false;
  /// For the next read.
  std::vector<Question> questions_;
  io::Timer timer_;
  Lifetime lifetime_;
};

}  // namespace perdure::gateway
