#include "node/heir.h"

namespace perdure::node {
namespace {

constexpr std::size_t step_bytes = 4 * store::adoption_step_bytes;
constexpr Duration review_every = 50ms;

}  // namespace

Heir::Heir(process::Facilities& facilities, process::ShardLog& log, Rehearsal& rehearsal)
    : facilities_(facilities), log_(log), rehearsal_(rehearsal) {
  rehearsal_.follow(lifetime_.guard([this] { look_.schedule(); }));
}

void Heir::decline(store::Store& store, ShardId shard, const store::HeirQuestion& question,
                   std::string reason) {
  HeirsAnswer refusal;
  refusal.set_error(std::move(reason));
  store.answer_owner(shard, question, refusal.SerializeAsString());
}

void Heir::on_asked(const store::HeirQuestion& question) {
  if (question.ballot != question_.ballot) {
    reader_ = {};
    read_ = {};
  }
  if (std::exchange(question_, question) != question) {
    asked_at_ = facilities_.loop.now();
    stage_ = Stage::reading;
  }
  if (stage_ == Stage::reading) look();
}

void Heir::look() {
  if (stage_ == Stage::reading) {
    if (!read_some()) return;
    auto histories = reader_.copy_changed(log_);
    if (!histories) {
      stage_ = Stage::answered;
      return decline(facilities_.store, log_.shard(), question_, histories.error().message);
    }
    for (auto& history : *histories) rehearsal_.add(std::move(history));
    stage_ = Stage::replaying;
  }
  if (stage_ != Stage::replaying) return;
  if (std::optional<HeirsAnswer> ready = rehearsal_.answer()) return answer(std::move(*ready));
  if (!review_.is_set()) review_.set_after(review_every);
}

// It reads on to the log's end, since a record is forgotten once a later one replaces it.
bool Heir::read_some() {
  read_ = facilities_.store.peek_after(log_.shard(), read_, step_bytes,
                                       std::bind_front(&process::HistoryReader::read, &reader_));
  const bool has_more =
      facilities_.store.peek_after(log_.shard(), read_, 1, [](auto...) {}) > read_;
  if (has_more) look_.schedule();
  return !has_more && read_ >= question_.through;
}

void Heir::answer(HeirsAnswer answer) {
  stage_ = Stage::answered;
  review_.cancel();
  answer.set_lag_ns((facilities_.loop.now() - asked_at_).count());
  facilities_.store.answer_owner(log_.shard(), question_, answer.SerializeAsString());
}

}  // namespace perdure::node
