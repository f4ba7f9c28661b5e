#include "gateway/bearers.h"

#include <spdlog/spdlog.h>

namespace perdure::gateway {
namespace {

constexpr Duration read_period = 500ms;
/// Unknown tokens cause no more reads than this allows.
constexpr Duration read_gap_min = 20ms;
/// A gateway that is cut off from the tokens' shard would not hear of a revocation.
constexpr Duration age_max = 60s;
/// A read waits so long for that shard to have an owner.
constexpr Duration outage_max = 5s;
constexpr std::size_t questions_max = 16'000;

outside::Spec spec_of(const Token& token) {
  outside::Spec spec;
  for (const std::string& grant : token.grants()) spec.add_grants(grant);
  return spec;
}

std::unexpected<Error> cannot_tell() {
  return fail(EAGAIN, "this gateway cannot read the site's tokens just now");
}

Result<> keep_waiting(const remote::Census& census, Duration waited) {
  if (waited < outage_max) return {};
  return fail(ETIMEDOUT, "their shard has no owner ({})", census.trouble);
}

}  // namespace

Bearer::Bearer(Token made) : token(std::move(made)), grants(spec_of(token)) {}

bool Bearer::take_turn(Instant now) {
  const Instant next = std::max(paid_until_, now) + Duration(1s) / std::max(token.rate(), 1U);
  if (next > now + 1s) return false;
  paid_until_ = next;
  return true;
}

Bearers::Bearers(io::Loop& loop, Shards shards)
    : loop_(loop),
      shards_(std::move(shards)),
      read_at_(loop.now()),
      timer_(loop, [this] { read(); }) {
  read();
}

void Bearers::find(std::string_view secret, Found found) {
  std::string hash = hash_of(secret);
  if (by_hash_.contains(hash)) return found(look_up(hash));
  if (questions_.size() == questions_max) return found(cannot_tell());
  questions_.push_back({std::move(hash), std::move(found)});
  if (!is_reading_) timer_.set_by(loop_.now() + read_gap_min);
}

Result<> Bearers::check(const Bearer& bearer) const {
  if (bearer.is_revoked) return fail(EACCES, "this token has been revoked");
  if (has_expired(bearer.token, loop_.wall_time())) return fail(EACCES, "this token has expired");
  if (age() > age_max) return cannot_tell();
  return {};
}

Result<std::shared_ptr<Bearer>> Bearers::look_up(const std::string& hash) const {
  const auto found = by_hash_.find(hash);
  if (found == by_hash_.end()) return fail(EACCES, "this token is unknown, or has been revoked");
  TRY(check(*found->second));
  return found->second;
}

void Bearers::read() {
  is_reading_ = true;
  asked_ = std::exchange(questions_, {});
  if (auto nodes = shards_.nodes(); !client_ || nodes != nodes_) {
    nodes_ = std::move(nodes);
    client_.emplace(loop_, shards_.network, nodes_, shards_.count, keep_waiting);
  }
  auto on_reply = [this, began = loop_.now()](const Result<remote::Reply>& reply) {
    const Result<> adopted = adopt(reply);
    if (adopted) read_at_ = began;
    if (!std::exchange(has_warned_, !adopted) && !adopted) {
      spdlog::warn("cannot read the site's tokens: {}", adopted.error().message);
    }
    is_reading_ = false;
    timer_.set_after(questions_.empty() ? read_period : read_gap_min);
    for (auto& [hash, found] : std::exchange(asked_, {})) {
      found(adopted ? look_up(hash) : cannot_tell());
    }
  };
  client_->ask(request_for_tokens(version_), on_reply);
}

Result<> Bearers::adopt(const Result<remote::Reply>& reply) {
  if (!reply) return std::unexpected(reply.error());
  if (reply->value_version() == version_) return {};
  const Tokens tokens = TRY(decode_tokens(reply->bytes()));
  auto earlier = std::exchange(by_hash_, {});
  for (const Token& token : tokens.tokens()) {
    auto known = earlier.extract(token.hash());
    by_hash_[token.hash()] = known ? known.mapped() : std::make_shared<Bearer>(token);
  }
  for (const auto& [hash, bearer] : earlier) bearer->is_revoked = true;
  version_ = reply->value_version();
  return {};
}

}  // namespace perdure::gateway
