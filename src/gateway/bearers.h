#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <unordered_map>
#include <vector>

#include "gateway/tokens.h"
#include "io/timer.h"
#include "outside/grants.h"
#include "remote/peer.h"

namespace perdure::gateway {

/// A token, and what its requests are using of this gateway.
struct Bearer {
  explicit Bearer(Token made);

  /// False if that would pass its rate. A second's worth may come at once.
  bool take_turn(Instant now);

  Token token;
  const outside::Grants grants;
  std::size_t requests = 0;
  std::size_t bytes = 0;

 private:
  /// When it will have had its rate's worth of time for all its requests so far.
  Instant paid_until_;
};

/// Any of them passes a read on to the shard that keeps the tokens.
struct Nodes {
  io::Network& network;
  /// As site.toml lists them now.
  const std::vector<io::Address>& addresses;
};

/// Keeps a copy of the site's tokens, and reads them again twice a second.
///
/// It accepts a token only by a read that began less than `copy_life` before the question, or after
/// it. So whatever befalls this gateway, it accepts none whose revocation has been confirmed.
class Bearers {
 public:
  /// EACCES for a secret that is no good, and EAGAIN if the gateway cannot tell.
  using Found = std::move_only_function<void(Result<std::shared_ptr<Bearer>>)>;

  Bearers(io::Loop& loop, Nodes nodes);

  /// It answers at once if a fresh copy has the token. Otherwise it waits for the next read, so a
  /// new token works as soon as it is made.
  void find(std::string_view secret, Found found) { find_hash(hash_of(secret), std::move(found)); }
  /// The same, for a request that has been under way for a while.
  void find_again(const Bearer& bearer, Found found) {
    find_hash(bearer.token.hash(), std::move(found));
  }
  [[nodiscard]] Duration age() const { return loop_.now() - read_.time; }

 private:
  /// When a read began.
  struct Start {
    Instant time;
    Duration wall_time{};
    /// So many questions had come.
    std::uint64_t questions = 0;
  };
  struct Question {
    std::uint64_t number = 0;
    Instant asked_at;
    std::string hash;
    Found found;
  };
  struct Source {
    Source(io::Loop& loop, io::Network& network, const io::Address& address);

    remote::Peer peer;
    bool is_reading = false;
  };

  void find_hash(std::string hash, Found found);
  [[nodiscard]] bool is_fresh() const;
  /// Asks the node that answered last, and then one more each time, until one of them answers.
  void read();
  void ask(const io::Address& node);
  void on_reply(const io::Address& node, const Start& start, const Result<remote::Reply>& reply);
  Result<> adopt(const Result<remote::Reply>& reply);
  [[nodiscard]] Result<std::shared_ptr<Bearer>> look_up(const std::string& hash) const;

  io::Loop& loop_;
  Nodes nodes_;
  std::map<io::Address, Source> sources_;
  std::optional<io::Address> answered_last_;
  /// Since the last read that succeeded.
  int attempts_ = 0;
  std::unordered_map<std::string, std::shared_ptr<Bearer>> by_hash_;
  /// Of the read that gave the copy.
  Start read_;
  std::uint64_t version_ = 0;
  std::uint64_t era_ = 0;
  bool has_warned_ = false;
  std::uint64_t questions_asked_ = 0;
  std::deque<Question> questions_;
  io::Timer timer_;
};

}  // namespace perdure::gateway
