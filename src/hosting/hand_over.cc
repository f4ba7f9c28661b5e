#include "hosting/hand_over.h"

#include "base/invariant.h"

namespace perdure::hosting {
namespace {

constexpr Duration patience_max = 10min;

}  // namespace

bool HandOver::allows_leases() const {
  return stage_ <= Stage::heir_opens && log_.committed() >= resumed_at_;
}

void HandOver::begin(Task done) {
  INVARIANT(stage_ == Stage::none);
  stage_ = Stage::heir_opens;
  done_ = std::move(done);
  timeout_.set_after(patience_);
  after_answer(&HandOver::end_leases);
}

void HandOver::after_answer(void (HandOver::*next)()) {
  facilities_.store.ask_heir(shard_, [this, next](std::string_view) {
    if (accepts_heir_()) return (this->*next)();
    facilities_.store.give_up_hand_over(shard_, "a copy of the heir cannot serve");
  });
}

void HandOver::end_leases() {
  stage_ = Stage::leases_end;
  lease_wait_.set(leases_end_);
}

void HandOver::rest() {
  if (facilities_.loop.now() < leases_end_) return lease_wait_.set(leases_end_);
  stage_ = Stage::heir_flushes;
  log_.set_rested(ballot_);
  // The heir answers only for what is committed.
  after_answer(&HandOver::finish);
}

void HandOver::finish() {
  stage_ = Stage::over;
  timeout_.cancel();
  std::exchange(done_, nullptr)();
}

void HandOver::on_timeout() {
  facilities_.store.give_up_hand_over(
      shard_, fmt::format("the heir's copies were not ready within {} s", patience_ / 1s));
  patience_ = std::min(2 * patience_, patience_max);
}

void HandOver::on_given_up() {
  INVARIANT(may_be_given_up());
  if (stage_ == Stage::heir_flushes) resumed_at_ = log_.set_rested({});
  stage_ = Stage::none;
  done_ = nullptr;
  timeout_.cancel();
  lease_wait_.cancel();
}

}  // namespace perdure::hosting
