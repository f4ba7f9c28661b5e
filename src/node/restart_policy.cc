#include "node/restart_policy.h"

#include <algorithm>
#include <csignal>

#include "kernel/kernel.h"
#include "process/history/leftovers.h"

namespace perdure::node {
namespace {

using process::History;
using process::Standing;

constexpr Duration first_delay = 1s;
constexpr std::uint32_t doublings_max = 6;
/// A pause is longer or shorter by up to this part of it, so that processes which have failed
/// together do not keep coming back together.
constexpr int jitter_divisor = 4;
/// A failure after so much running time is the first of a new series.
constexpr Duration healthy_time = 1min;

/// To run it again would repeat whatever made its upgrade fail.
bool has_failed_its_watch(const History& history) {
  const process::Upgrade& upgrade = history.upgrade();
  return history.is_at(process::Upgrade::WATCHED) ||
         (upgrade.has_ended_program() && upgrade.successor() == history.id().bytes());
}

/// The limit of the next program in its place.
std::uint64_t disk_for(const History& history, const outside::Spec& next) {
  return history.retention().has_disk_bytes_max() ? history.retention().disk_bytes_max()
                                                  : next.disk_bytes_max();
}

bool may_leave_more(const History& history) {
  return history.standing().state() < Standing::ENDED ? !awaits_restart(history)
                                                      : history.is_unpacked();
}

Result<> refuse_to_drop_leftovers(const History& history) {
  return fail(EBUSY,
              "the temporary files that earlier programs of {0} left have filled their room; save "
              "them with `perdure leftovers {0}`, and give --drop-leftovers to let the oldest go",
              history.spec().name());
}

bool would_drop_leftovers(const History& history, const outside::Spec& next) {
  return process::would_drop_leftovers(history.checkpoint().streams(), may_leave_more(history),
                                       disk_for(history, next));
}

/// But for its leftovers.
bool wants_restart(const History& history) {
  if (history.standing().state() != Standing::ENDED) return false;
  const outside::Spec& spec = history.spec();
  const bool is_file = spec.input_source() == outside::Spec::REGULAR_FILE ||
                       (spec.input_source() == outside::Spec::OTHER && spec.has_stored_input());
  const bool has_used_up_input = !is_file && history.checkpoint().input_bytes() > 0;
  // After an exit with 0 its fleet decides, which may have another program for it.
  return ending_of(history) == Ending::failed && history.standing().exit_status() != 0 &&
         count_earlier_failures(history) < spec.restarts_max() && !has_failed_its_watch(history) &&
         !has_used_up_input && check_can_restart(history);
}

}  // namespace

std::uint32_t count_earlier_failures(const History& history) {
  const bool counts_outages = history.spec().clock() == outside::Spec::WALL;
  const Duration away(counts_outages ? history.checkpoint().away_ns() : 0);
  const Duration ran_for = history.ticked() - process::first_running_time - away;
  return ran_for >= healthy_time ? 0 : history.failures_in_a_row();
}

int signal_of(const Standing& ending) {
  return ending.has_signal() ? ending.signal() : kernel::signal_named_by(ending.exit_status());
}

Ending ending_of(const History& history) {
  const Standing& standing = history.standing();
  if (standing.state() < Standing::ENDED) return Ending::none;
  if (history.is_killed()) return Ending::interrupted;
  if (standing.exit_status() == 0 || standing.has_succeeded()) {
    const bool was_stopped = history.upgrade().is_stop() && history.is_at(process::Upgrade::DONE);
    const bool must_run = history.spec().membership().restarts_always() && !was_stopped;
    return must_run ? Ending::failed : Ending::finished;
  }
  // As for systemd, the signals that ask a program to stop make no failure.
  const int signal = signal_of(standing);
  return signal == SIGHUP || signal == SIGINT || signal == SIGTERM || signal == SIGPIPE
             ? Ending::interrupted
             : Ending::failed;
}

Result<> check_can_restart(const History& history) {
  const std::string& name = history.spec().name();
  if (history.standing().state() != Standing::ENDED) {
    return fail(EBUSY, "{0} has not exited; end it with `perdure kill {0}`", name);
  }
  if (history.is_unpacked()) {
    return fail(EBUSY, "the private files of {0} are not packed yet; `perdure ps {0}` says why",
                name);
  }
  if (!history.batches().empty()) {
    return fail(ENOSPC, "{} was killed on full disks; free some space, and repeat this", name);
  }
  if (history.has_its_program()) return {};
  return fail(ENOENT, "the site no longer has the program of {}; use `perdure run --replace`",
              name);
}

bool has_finished(const History& history) {
  return history.standing().state() >= Standing::ENDED && !history.is_killed() &&
         history.standing().exit_status() == 0;
}

process::StreamList streams_for_replacement(const History& history) {
  process::StreamList streams;
  for (const process::Stream& stream : history.checkpoint().streams()) {
    if (has_finished(history) && stream.name() == outside::leftovers) continue;
    if (outside::is_journal(stream.name()) || process::holds_leftovers(stream.name()))
      *streams.Add() = stream;
  }
  return streams;
}

Result<> check_room_for_leftovers(const History& history) {
  return would_drop_leftovers(history, history.spec()) ? refuse_to_drop_leftovers(history)
                                                       : Result<>();
}

Result<> check_room_for_leftovers(const History& history, const outside::Spec& next) {
  const bool would_drop = process::would_drop_leftovers(
      streams_for_replacement(history), may_leave_more(history), next.disk_bytes_max());
  return would_drop ? refuse_to_drop_leftovers(history) : Result<>();
}

bool lacks_room_for_leftovers(const History& history, const outside::Spec& next) {
  return !next.may_drop_leftovers() && would_drop_leftovers(history, next);
}

bool is_near_disk_limit(const History& history) {
  const std::uint64_t most = disk_for(history, history.spec());
  return history.standing().state() < Standing::ENDED && most > 0 &&
         history.streams().charged_bytes() > most - most / 10;
}

bool may_be_fed_again(const outside::Spec& spec) {
  return spec.restarts_max() > 0 && spec.has_input() && !spec.has_stored_input() &&
         spec.input_source() == outside::Spec::REGULAR_FILE;
}

bool is_restart_due(const History& history) {
  return wants_restart(history) && !lacks_room_for_leftovers(history, history.spec());
}

bool is_restart_held_up(const History& history) {
  return wants_restart(history) && lacks_room_for_leftovers(history, history.spec());
}

bool awaits_restart(const History& history) { return history.standing().resume_after_ns() > 0; }

Duration with_jitter(Duration pause, std::uint64_t chance) {
  const Duration most = pause / jitter_divisor;
  return pause - most + Duration(chance % static_cast<std::uint64_t>(2 * most.count() + 1));
}

process::Base base_after_failure(const History& failed, std::uint64_t chance) {
  const std::uint32_t earlier = count_earlier_failures(failed);
  const Duration delay = first_delay * (1 << std::min(earlier, doublings_max));
  process::Base base = failed.restarted();
  failed.pass_size_to(base);
  base.set_failures_in_a_row(earlier + 1);
  Standing& standing = *base.mutable_standing();
  standing.set_state(Standing::PAUSED);
  standing.set_resume_after_ns(with_jitter(delay, chance).count());
  const std::uint32_t most = failed.spec().restarts_max();
  standing.set_reason(fmt::format("for {} s after status {}, before restart {}{}", delay / 1s,
                                  failed.standing().exit_status(), earlier + 1,
                                  most == UINT32_MAX ? "" : fmt::format(" of {}", most)));
  return base;
}

}  // namespace perdure::node
