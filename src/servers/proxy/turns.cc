#include "servers/proxy/turns.h"

#include "base/hash.h"

namespace perdure::servers::proxy {
namespace {

/// More than a session lets a program keep.
constexpr std::size_t prompt_bytes_max = 1 << 30;

std::uint64_t fingerprint_of(const Turns::Ask& ask) {
  return hash64(ask.piece, hash64(ask.token, ask.has_more ? 1 : 0));
}

}  // namespace

bool Turns::is_repeat(const Ask& ask) const { return asked_ == fingerprint_of(ask); }

Result<calls::Outcome> Turns::take(const Ask& ask) {
  if (!is_repeat(ask)) {
    if (asked_ && (ask.token != token_ || !answer_)) return fail(ESRCH);
    if (prompt_.size() > prompt_bytes_max) return fail(EMSGSIZE, "its requests are too large");
    asked_ = fingerprint_of(ask);
    answer_.reset();
    if (update_.empty()) {
      prompt_ += ask.piece;
      if (!ask.has_more) mailbox_.put_prompt(std::exchange(prompt_, {}));
    }
  }
  if (answer_) return *answer_;
  if (update_.empty() && !ask.has_more) update_ = TRY(mailbox_.take_update());
  const auto piece =
      std::string_view(update_).substr(update_sent_, calls::conversation_piece_bytes);
  update_sent_ += piece.size();
  const bool has_more = update_sent_ < update_.size();
  answer_ = calls::success({++token_, has_more ? 1 : 0}, {piece});
  if (!has_more) {
    std::string().swap(update_);
    update_sent_ = 0;
  }
  return *answer_;
}

}  // namespace perdure::servers::proxy
