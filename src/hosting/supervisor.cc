#include "hosting/supervisor.h"

#include <spdlog/spdlog.h>

namespace perdure::hosting {
namespace {

/// A server that has run this long is started again at once.
constexpr Duration calm_time = 5s;
constexpr Duration pause_min = 20ms;
constexpr Duration pause_max = 5s;

constexpr Duration tick_period = 1s;
constexpr int hung_after_ticks = 5;
constexpr int start_ticks_max = 30;
constexpr int patience_max = 64;
/// By then the call that took too long has been sent again, and has ended.
constexpr int lively_ticks_min = 8;

}  // namespace

bool Supervisor::is_in_service() const {
  const volumes::Replication& replication = volume_.replication();
  return !volume_.is_retired() && replication.source().empty() &&
         replication.era() == shared_.copies.shard().era();
}

bool Supervisor::is_to_run() const {
  return is_in_service() && !volume_.replication().settings().is_stopped();
}

bool Supervisor::is_at_first_start() const {
  if (!is_to_run() || has_been_greeted_ || !last_ending_.empty()) return false;
  const Standby* standby = shared_.copies.standby_of(id_);
  return standby != nullptr && !standby->is_unfit() && !standby->is_ahead_of(last());
}

bool Supervisor::keeps_crashing() const { return pause_ == pause_max && restart_.is_set(); }

std::optional<Outlook> Supervisor::outlook() const {
  // Its name may have passed to another volume.
  if (volume_.is_retired()) return std::nullopt;
  if (!is_to_run() || keeps_crashing()) return Outlook::stays_down;
  if (link_ && link_->has_served()) return std::nullopt;
  const Standby* standby = shared_.copies.standby_of(id_);
  if (standby != nullptr && standby->is_unfit()) return std::nullopt;
  return Outlook::starts;
}

Instant Supervisor::leases_from() const {
  return std::max(shared_.leases_from, shared_.log.pinned_leases_end(volume_.id()));
}

void Supervisor::tend() {
  Standby* standby = shared_.copies.standby_of(id_);
  if (!is_to_run() || standby == nullptr || standby->is_condemned()) {
    restart_.cancel();
    return kill();
  }
  on_committed();
  if (has_process_ || restart_.is_set()) return;
  // That is the last record that was appended, so an earlier server's must be committed first.
  if (Hold loan = standby->lend(last())) launch(std::move(loan));
}

void Supervisor::on_committed() {
  if (link_) link_->advance();
}

void Supervisor::ask_for_digests() {
  if (link_) link_->ask_for_digests();
}

void Supervisor::launch(Hold loan) {
  has_process_ = true;
  // The command line takes only signed numbers.
  ticket_ = loop_.random() >> 1;
  launched_at_ = loop_.now();
  quiet_ticks_ = lively_ticks_ = 0;
  tick_.set_after(tick_period);
  process_ = shared_.facilities.launcher->launch(
      {volume_.replication().settings(), shared_.facilities.folder_of(id_), *ticket_},
      {.on_started = lifetime_.guard([this](std::uint32_t pid) { pid_ = pid; }),
       // The loan may outlast the ballot.
       .on_ended = [loan = std::move(loan),
                    then = lifetime_.guard(std::bind_front(&Supervisor::on_ended, this))](
                       const std::string& how) mutable {
         then(how);
         loan = {};
       }});
}

void Supervisor::admit(const volumes::Greeting& greeting, std::unique_ptr<io::Link> link) {
  ticket_.reset();
  has_been_greeted_ = true;
  if (from_message(greeting.base()) != last()) {
    return spdlog::error("{} has opened a copy at record {}, but its log ends at {}", name(),
                         greeting.base().index(), last().index);
  }
  spdlog::info("{} runs here as incarnation {}", name(), greeting.position().incarnation());
  address_ = greeting.address();
  const auto on_flushed = [this](std::uint64_t index) {
    if (Standby* standby = shared_.copies.standby_of(id_)) standby->on_flushed(index);
    shared_.on_change();
  };
  link_.emplace(
      shared_.facilities, shared_.copies.shard().id(), shared_.log, shared_.trimmer,
      shared_.hand_over, volume_, leases_from(), std::move(link),
      ServerLink::Events{.on_flushed = on_flushed, .on_close = [this] { link_.reset(); }});
}

void Supervisor::kill() {
  process_ = {};
  link_.reset();
  ticket_.reset();
  tick_.cancel();
}

void Supervisor::on_ended(const std::string& how) {
  if (process_) {
    last_ending_ = how;
    if (loop_.now() - launched_at_ >= calm_time) pause_ = {};
    spdlog::warn("{} {}; it starts again in {} ms. See {}", name(), how, pause_ / 1ms,
                 shared_.facilities.launcher->log_of(name()).string());
    restart_.set_after(pause_);
    pause_ = std::clamp(2 * pause_, pause_min, pause_max);
  }
  kill();
  has_process_ = false;
  pid_ = 0;
  address_.clear();
  shared_.on_change();
}

void Supervisor::watch() {
  tick_.set_after(tick_period, tick_period / 10);
  // Nothing else says that the disks have room again.
  on_committed();
  quiet_ticks_ = link_ && link_->take_sign_of_life() ? 0 : quiet_ticks_ + 1;
  if (quiet_ticks_ == 0 && link_->has_served() && ++lively_ticks_ == lively_ticks_min)
    patience_ = 1;
  if (quiet_ticks_ < patience_ * (ticket_ ? start_ticks_max : hung_after_ticks)) return;
  last_ending_ = fmt::format("was killed after {} s without a word", quiet_ticks_);
  spdlog::warn("{} {}", name(), last_ending_);
  patience_ = std::min(2 * patience_, patience_max);
  kill();
}

std::string Supervisor::trouble() const {
  const Standby* standby = shared_.copies.standby_of(id_);
  if (volume_.is_retired()) return "it has been retired";
  if (volume_.replication().era() != shared_.copies.shard().era() ||
      (standby != nullptr && standby->is_ahead_of(last()))) {
    return fmt::format(
        "the loss of shard {} was accepted, so its copies may lack confirmed writes; let it serve "
        "afresh with `perdure server rebind {}`",
        shared_.copies.shard().id().value(), name());
  }
  if (!is_in_service()) {
    return fmt::format("it is being converted from {}; if that command has ended, run it again",
                       volume_.replication().source());
  }
  if (!is_to_run() || (link_ && link_->has_served())) return "";
  const volumes::CopyState copy = standby != nullptr ? standby->state() : volumes::CopyState();
  if (copy.phase() != volumes::CopyState::WHOLE && !copy.trouble().empty()) {
    return "the owner's copy cannot serve: " + copy.trouble();
  }
  return last_ending_.empty() ? "it is starting" : "it is starting again, since it " + last_ending_;
}

volumes::VolumeStatus Supervisor::describe() const {
  volumes::VolumeStatus status = shared_.copies.describe(volume_);
  status.set_is_owner(true);
  status.set_pid(pid_);
  status.set_address(address_);
  status.set_log(shared_.facilities.launcher->log_of(name()));
  status.set_last_ending(last_ending_);
  status.set_trouble(trouble());
  return status;
}

}  // namespace perdure::hosting
