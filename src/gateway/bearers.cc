#include "gateway/bearers.h"

#include <spdlog/spdlog.h>

namespace perdure::gateway {
namespace {

constexpr Duration read_period = 500ms;
/// Unknown tokens cause no more reads than this allows.
constexpr Duration read_gap_min = 20ms;
/// A gateway that is cut off from the control store would not hear of a revocation.
constexpr Duration age_max = 60s;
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

Bearers::Bearers(io::Loop& loop, control::Store& store)
    : loop_(loop), store_(store), read_at_(loop.now()), timer_(loop, [this] { read(); }) {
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
  auto on_item = [this, began = loop_.now(), questions = std::exchange(questions_, {})](
                     const Result<std::optional<control::Item>>& item) mutable {
    const Result<> adopted = adopt(item);
    if (adopted) read_at_ = began;
    if (!std::exchange(has_warned_, !adopted) && !adopted) {
      spdlog::warn("cannot read the site's tokens: {}", adopted.error().message);
    }
    is_reading_ = false;
    timer_.set_after(questions_.empty() ? read_period : read_gap_min);
    for (auto& [hash, found] : questions) found(adopted ? look_up(hash) : cannot_tell());
  };
  store_.get(tokens_key, lifetime_.guard(std::move(on_item)));
}

Result<> Bearers::adopt(const Result<std::optional<control::Item>>& item) {
  const std::string value = TRY(item).value_or(control::Item{}).value;
  if (value == value_) return {};
  const Tokens tokens = TRY(decode_tokens(*item));
  auto earlier = std::exchange(by_hash_, {});
  for (const Token& token : tokens.tokens()) {
    auto known = earlier.extract(token.hash());
    by_hash_[token.hash()] = known ? known.mapped() : std::make_shared<Bearer>(token);
  }
  for (const auto& [hash, bearer] : earlier) bearer->is_revoked = true;
  value_ = value;
  return {};
}

}  // namespace perdure::gateway
