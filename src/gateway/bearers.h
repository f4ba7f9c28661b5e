#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "gateway/tokens.h"
#include "io/timer.h"
#include "outside/grants.h"
#include "remote/client.h"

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

/// How to reach the shard that keeps the tokens.
struct Shards {
  io::Network& network;
  std::uint64_t count = 0;
  /// As site.toml lists them now, since the shard may move to a node that is added later.
  std::function<std::map<NodeId, io::Address>()> nodes;
};

/// Keeps the site's tokens in memory, and reads them again twice a second.
class Bearers {
 public:
  /// EACCES for a secret that is no good, and EAGAIN if the gateway cannot tell.
  using Found = std::move_only_function<void(Result<std::shared_ptr<Bearer>>)>;

  Bearers(io::Loop& loop, Shards shards);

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
  Result<> adopt(const Result<remote::Reply>& reply);
  [[nodiscard]] Result<std::shared_ptr<Bearer>> look_up(const std::string& hash) const;

  io::Loop& loop_;
  Shards shards_;
  /// Those that `client_` knows.
  std::map<NodeId, io::Address> nodes_;
  std::optional<remote::Client> client_;
  std::unordered_map<std::string, std::shared_ptr<Bearer>> by_hash_;
  /// When the last read that succeeded began.
  Instant read_at_;
  std::uint64_t version_ = 0;
  bool is_reading_ = false;
  bool has_warned_ = false;
  /// For the read that is under way, and for the next.
  std::vector<Question> asked_;
  std::vector<Question> questions_;
  io::Timer timer_;
};

}  // namespace perdure::gateway
