#include "gateway/bearers.h"

#include <spdlog/spdlog.h>

#include "remote/value_relay.h"

namespace perdure::gateway {
namespace {

constexpr Duration read_period = copy_life / 2;
/// Unknown tokens and failures cause no more reads than this allows.
constexpr Duration read_gap_min = 20ms;
/// One node's silence need not let the copy run out.
constexpr Duration silence_max = read_period / 2;
/// A question outlasts a failover of the tokens' shard.
constexpr Duration patience = 10s;
constexpr std::size_t questions_max = 16'000;

outside::Spec spec_of(const Token& token) {
  outside::Spec spec;
  for (const std::string& grant : token.grants()) spec.add_grants(grant);
  return spec;
}

std::unexpected<Error> cannot_tell() {
  return fail(EAGAIN, "this gateway cannot read the site's tokens just now");
}

}  // namespace

Bearer::Bearer(Token made) : token(std::move(made)), grants(spec_of(token)) {}

bool Bearer::take_turn(Instant now) {
  const Instant next = std::max(paid_until_, now) + Duration(1s) / std::max(token.rate(), 1U);
  if (next > now + 1s) return false;
  paid_until_ = next;
  return true;
}

Bearers::Source::Source(io::Loop& loop, io::Network& network, const io::Address& address)
    : peer(loop, network, address, remote::value_relay_service) {}

Bearers::Bearers(io::Loop& loop, Nodes nodes)
    : loop_(loop), nodes_(nodes), read_{loop.now()}, timer_(loop, [this] { read(); }) {
  read();
}

void Bearers::find_hash(std::string hash, Found found) {
  const auto known = by_hash_.find(hash);
  if (known != by_hash_.end() && is_fresh() && !is_in_doubt(known->second->token, era_)) {
    return found(look_up(hash));
  }
  if (questions_.size() == questions_max) return found(cannot_tell());
  questions_.push_back({++questions_asked_, loop_.now(), std::move(hash), std::move(found)});
  if (attempts_ == 0) timer_.set_by(read_.time + read_gap_min);
}

// The monotonic clock stands still while a machine is suspended.
bool Bearers::is_fresh() const {
  return age() < copy_life && abs(loop_.wall_time() - read_.wall_time) < copy_life;
}

Result<std::shared_ptr<Bearer>> Bearers::look_up(const std::string& hash) const {
  const auto found = by_hash_.find(hash);
  if (found == by_hash_.end()) return fail(EACCES, "this token is unknown, or has been revoked");
  if (has_expired(found->second->token, loop_.wall_time())) {
    return fail(EACCES, "this token has expired");
  }
  if (is_in_doubt(found->second->token, era_)) {
    return fail(EAGAIN,
                "the site has been restored, so this token waits for `perdure token confirm`");
  }
  return found->second;
}

void Bearers::read() {
  const bool is_first = ++attempts_ == 1;
  timer_.set_after(std::min(attempts_ * silence_max, copy_life));
  // A slower read may have seen older tokens than the copy, so it must not be answered.
  if (is_first)
    std::erase_if(sources_, [&](const auto& one) { return one.first != answered_last_; });
  std::vector<io::Address> idle = nodes_.addresses;
  std::erase_if(idle, [&](const io::Address& node) {
    return sources_.contains(node) && sources_.at(node).is_reading;
  });
  if (is_first && answered_last_) {
    ask(*answered_last_);
  } else if (!idle.empty()) {
    ask(idle[loop_.random() % idle.size()]);
  }
  while (!questions_.empty() && loop_.now() - questions_.front().asked_at > patience) {
    questions_.front().found(cannot_tell());
    questions_.pop_front();
  }
}

void Bearers::ask(const io::Address& node) {
  Source& source = sources_.try_emplace(node, loop_, nodes_.network, node).first->second;
  source.is_reading = true;
  const Start start{loop_.now(), loop_.wall_time(), questions_asked_};
  source.peer.ask(request_for_tokens(version_),
                  std::bind_front(&Bearers::on_reply, this, node, start));
}

void Bearers::on_reply(const io::Address& node, const Start& start,
                       const Result<remote::Reply>& reply) {
  sources_.at(node).is_reading = false;
  if (attempts_ == 0) return;
  if (const Result<> adopted = adopt(reply); !adopted) {
    if (!is_fresh() && !std::exchange(has_warned_, true)) {
      spdlog::warn("cannot read the site's tokens: {}", adopted.error().message);
    }
    return timer_.set_by(loop_.now() + std::min(attempts_ * read_gap_min, read_period));
  }
  read_ = start;
  answered_last_ = node;
  attempts_ = 0;
  has_warned_ = false;
  timer_.set(start.time + (questions_asked_ > start.questions ? read_gap_min : read_period));
  while (!questions_.empty() && questions_.front().number <= start.questions) {
    questions_.front().found(look_up(questions_.front().hash));
    questions_.pop_front();
  }
}

Result<> Bearers::adopt(const Result<remote::Reply>& reply) {
  if (!reply) return std::unexpected(reply.error());
  if (reply->error() != 0) return fail(reply->error(), "{}", reply->message());
  era_ = reply->value_era();
  if (reply->value_version() == version_) return {};
  const Tokens tokens = TRY(decode_tokens(reply->bytes()));
  auto earlier = std::exchange(by_hash_, {});
  for (const Token& token : tokens.tokens()) {
    auto known = earlier.extract(token.hash());
    if (known) known.mapped()->token.set_era(token.era());
    by_hash_[token.hash()] = known ? known.mapped() : std::make_shared<Bearer>(token);
  }
  version_ = reply->value_version();
  return {};
}

}  // namespace perdure::gateway
