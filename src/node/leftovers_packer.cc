#include "node/leftovers_packer.h"

#include "outside/leftovers.h"

namespace perdure::node {
namespace {

using process::Life;

constexpr Duration check_every = 20ms;
constexpr Duration reread_pause = 2s;
/// So much is packed in one turn of the loop.
constexpr std::uint64_t step_bytes = 64 << 20;

/// It is as old as its resume would have been.
MemoryRoom::Claim::Holder holder_for(const process::Checkpoint& checkpoint) {
  const Duration born =
      checkpoint.count() == 0 ? Duration::max() : Duration(checkpoint.first_wall_ns());
  return {.born = [born] { return born; }};
}

}  // namespace

LeftoversPacker::LeftoversPacker(process::Facilities& facilities, process::Uploads& uploads,
                                 MemoryRoom& memory, const process::History& ended,
                                 std::function<void(Leftovers)> done)
    : facilities_(facilities),
      uploads_(uploads),
      ended_(ended),
      done_(std::move(done)),
      history_(ended.before_its_end(true)),
      memory_(memory, holder_for(history_->checkpoint())) {
  std::ignore = memory_.request(history_->checkpoint().resident_bytes());
  next_step_.set_after(0ns);
}

void LeftoversPacker::step() {
  if (!life_) return begin_life();
  // How it has stopped is on its way.
  if (life_->has_stopped() && !has_diverged_) return;
  life_->has_rehearsed() ? pack() : next_step_.set_after(check_every);
}

void LeftoversPacker::begin_life() {
  next_step_.set_after(check_every);
  if (!memory_.is_granted()) return;
  restarts_.on_life_began(facilities_.loop.now());
  life_ = std::make_unique<Life>(
      facilities_, uploads_, *history_,
      Life::Events{.on_end = std::bind_front(&LeftoversPacker::on_life_ended, this),
                   .on_wake = [] {},
                   .on_report = [](const std::string&) {},
                   .on_first_change = [] {}},
      true);
}

void LeftoversPacker::on_life_ended(Life::End end, std::string reason) {
  next_step_.cancel();
  archive_.clear();
  if (end == Life::End::stuck && life_->has_kernel()) {
    // It has diverged, and every replay would at that step.
    has_diverged_ = true;
    shortfall_ = std::move(reason);
    return next_step_.set_after(0ns);
  }
  life_.reset();
  if (end != Life::End::stuck) {
    const bool awaits_repair = end == Life::End::starved ||
                               (end == Life::End::unread && ended_.log().has_other_replicas());
    if (const auto delay = restarts_.on_lost(facilities_.loop.now(), reason, awaits_repair)) {
      return next_step_.set_after(*delay);
    }
  }
  const bool has_files = history_->checkpoint().has_private_files();
  if (end == Life::End::unread && (has_files || !history_->batches().empty())) {
    // The disk may yet read what it has failed to, so the image and the log stay.
    failure_ = std::move(reason);
    return next_step_.set_after(reread_pause);
  }
  if (!has_files)
    return finish("it could not be restored, so any files in its private folders are gone");
  if (history_->batches().empty()) {
    failure_ = std::move(reason);
    memory_.on_weighed(0);
    return;
  }
  // It may be the replay that loses each life.
  shortfall_ = std::move(reason);
  history_ = ended_.before_its_end(false);
  next_step_.set_after(0ns);
}

void LeftoversPacker::pack() {
  failure_.reset();
  const kernel::Kernel* kernel = life_->kernel();
  if (kernel == nullptr) {
    // The log goes past the program's own end, so it has whatever that packed.
    const bool has_archive = ended_.streams().find(outside::leftovers) != nullptr;
    return finish(has_archive ? outside::describe_leftovers("see the archive", true) : "");
  }
  const std::uint64_t size = kernel->weigh_leftovers();
  if (size > 0) {
    archive_.reserve(size);
    kernel->pack_leftovers(archive_, archive_.size() + step_bytes);
    if (archive_.size() < size) return next_step_.set_after(1ms);
  }
  const std::string names = kernel->name_leftovers();
  std::string description = names.empty() ? "" : outside::describe_leftovers(names, size > 0);
  if (!shortfall_.empty()) {
    description = fmt::format("its replay failed ({}), so its latest private files may be lost{}{}",
                              shortfall_, description.empty() ? "" : "; ", description);
  }
  finish(std::move(description));
}

void LeftoversPacker::finish(std::string description) {
  failure_.reset();
  life_.reset();
  memory_.on_weighed(archive_.size());
  done_({std::move(archive_), std::move(description)});
}

}  // namespace perdure::node
