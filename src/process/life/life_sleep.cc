// The part of Life that lets an idle program give up its pages. See docs/design/checkpoints.md.

#include <algorithm>

#include "guest/memory/page_keeper.h"
#include "io/loop_lock.h"
#include "process/history/packing.h"
#include "process/life/life.h"

namespace perdure::process {
namespace {

/// One that has been awake for so long gets back all its pages, at leisure.
constexpr Duration refill_after = 30s;

class StoredBlobs final : public image::Source {
 public:
  explicit StoredBlobs(Facilities& facilities) : facilities_(facilities) {}

  Result<std::string> blob(BlobId id) override { return read_packed_blob(facilities_.store, id); }
  Result<image::PinnedFile> file(FileId /*id*/) override { return fail(ENOTSUP); }
  image::Pager* pager() override { return facilities_.pager; }

 private:
  Facilities& facilities_;
};

}  // namespace

bool Life::could_sleep() const {
  return facilities_.pager != nullptr && sleep_ != Sleep::deep && has_kernel() && is_settled_ &&
         settled_state_ == State::blocked && !is_held_ && !point_.is_held() &&
         weight_.whole_bytes() >= guest::PageKeeper::sleeping_bytes_min;
}

void Life::nap() {
  if (sleep_ != Sleep::awake || !woke_at_ || wish_ != Wish::none) return;
  wish_ = Wish::nap;
  run();
}

void Life::sleep() {
  if (wish_ > Wish::nap) return;
  wish_ = Wish::sleep;
  run();
}

void Life::on_admitted() {
  sleep_ = Sleep::awake;
  woke_at_ = facilities_.loop.now();
  run();
}

bool Life::may_run() {
  if (sleep_ != Sleep::awake && is_live() && !events_.may_wake()) return false;
  ran_at_ = facilities_.loop.turn_time();
  if (std::exchange(sleep_, Sleep::awake) != Sleep::awake) woke_at_ = ran_at_;
  wish_ = Wish::none;
  return true;
}

void Life::refill_if_long_awake() {
  if (sleep_ != Sleep::awake || !woke_at_ || facilities_.loop.now() - *woke_at_ < refill_after)
    return;
  woke_at_.reset();
  for (guest::PageKeeper* keeper : kernel_->page_keepers()) keeper->refill();
}

void Life::describe_sleep(Checkpoint& checkpoint) const {
  if (!kernel_ || weight_.absent_bytes() == 0) return;
  if (is_asleep()) return checkpoint.set_asleep_bytes(held_bytes());
  checkpoint.set_is_mostly_absent(woke_at_ && weight_.absent_bytes() > weight_.whole_bytes() / 2);
}

void Life::follow_sleep() {
  // It has been restored asleep.
  if (sleep_ != Sleep::awake && is_unweighed_) weigh();
  // One that was restored awake may never run, and must be weighed to fall asleep.
  is_unweighed_ |= weight_.whole_bytes() == 0 &&
                   history_.bytes_to_resume() >= guest::PageKeeper::sleeping_bytes_min;
  if (wish_ != Wish::none && wish_ != Wish::awaits_checkpoint && !has_stopped_) {
    const Wish wish = std::exchange(wish_, Wish::none);
    if (kernel_->state() != State::blocked) return;
    if (wish != Wish::nap) return give_up_pages(wish == Wish::sleep_after_checkpoint);
    sleep_ = Sleep::light;
    weigh();
    if (!has_stopped_) events_.on_asleep();
  }
}

void Life::give_up_pages(bool has_fresh_checkpoint) {
  // The blobs of its last save must be in the store, and the next must not be under way.
  if (checkpointer_.is_writing() || checkpointer_.has_run_since_last()) return;
  const std::vector<guest::PageKeeper*> keepers = kernel_->page_keepers();
  const bool lacks_blobs = std::ranges::any_of(
      history_.checkpoint().blobs(),
      [&](const std::string& name) { return facilities_.store.lacks(stored_id<BlobId>(name)); });
  if (!has_fresh_checkpoint &&
      (lacks_blobs || !history_.log().has_other_replicas() ||
       std::ranges::any_of(keepers, &guest::PageKeeper::needs_save_before_sleep))) {
    wish_ = Wish::awaits_checkpoint;
    return checkpointer_.request_sound(lifetime_.guard([this] {
      if (wish_ != Wish::awaits_checkpoint) return;
      wish_ = Wish::sleep_after_checkpoint;
      run();
    }));
  }

  StoredBlobs source(facilities_);
  const bool has_given_up = !lacks_blobs && io::off_loop([&] {
    return std::ranges::all_of(
        keepers, [&](guest::PageKeeper* keeper) { return keeper->sleep(source).has_value(); });
  });
  if (has_stopped_ || io::is_job_cancelled() || kernel_->state() == State::lost) return;
  // After a failure, its patience starts over.
  ran_at_ = facilities_.loop.now();
  sleep_ = has_given_up ? Sleep::deep : Sleep::light;
  weigh();
  if (!has_stopped_) events_.on_asleep();
}

}  // namespace perdure::process
