#include "site/diagnosis/watchdog.h"

#include <pthread.h>
#include <semaphore.h>
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <utility>

#include "base/threads.h"
#include "net/signals.h"
#include "site/diagnosis/last_words.h"
#include "site/diagnosis/raw_log.h"
#include "site/diagnosis/thread_dump.h"

namespace perdure::site {
namespace {

/// 0 for no limit.
std::atomic<int> looks_left_to_stop = 0;
std::atomic<int> status_of_late_stop = 0;

/// Wakes the watchdog. A signal's handler may post it.
sem_t& bell() {
  static sem_t semaphore;
  [[maybe_unused]] static const int made = ::sem_init(&semaphore, 0, 0);
  return semaphore;
}

bool is_rung_within(Duration limit) {
  const Duration end = (Instant::clock::now() + limit).time_since_epoch();
  const timespec deadline{.tv_sec = end / 1s, .tv_nsec = (end % 1s).count()};
  return TEMP_FAILURE_RETRY(::sem_clockwait(&bell(), CLOCK_MONOTONIC, &deadline)) == 0;
}

}  // namespace

std::unique_ptr<Watchdog> Watchdog::for_part(net::Loop& loop) {
  // A service's children inherit its variables, and nothing restarts those.
  const char* pid = std::getenv("SYSTEMD_EXEC_PID");
  const bool is_supervised = pid != nullptr && pid == std::to_string(::getpid());
  return std::make_unique<Watchdog>(loop, Options{.is_supervised = is_supervised});
}

void Watchdog::ask_for_stacks() { ::sem_post(&bell()); }

void Watchdog::limit_stop(int looks, int status) {
  status_of_late_stop = status;
  looks_left_to_stop = looks;
}

Watchdog::Watchdog(net::Loop& loop, Options options)
    : loop_(loop), options_(options), beat_(loop, [this] {
        has_beaten_ = true;
        beat_.set_after(options_.look_every);
      }) {
  std::ignore = bell();
  std::ignore = std::signal(SIGUSR1, [](int) { ask_for_stacks(); });
  beat_.set_after({});
  thread_ = std::thread([this] { watch(); });
}

Watchdog::~Watchdog() {
  is_closing_ = true;
  ::sem_post(&bell());
  thread_.join();
}

void Watchdog::watch() {
  block_signals();
  ::pthread_setname_np(::pthread_self(), "hang-watch");
  for (;;) {
    if (!is_rung_within(options_.look_every)) {
      look_at_stop();
      look();
    } else if (is_closing_) {
      return;
    } else {
      log_line("{} info: the stacks of all threads:", LogTime().text());
      log_all_stacks();
    }
  }
}

void Watchdog::look_at_stop() {
  if (!net::has_arrived(SIGTERM) && !net::has_arrived(SIGINT)) return;
  if (looks_left_to_stop == 0 || is_held_from_outside()) return;
  if (--looks_left_to_stop > 0) return;
  log_line("{} warning: this part was told to stop, and no longer waits for the calls in progress",
           LogTime().text());
  const int status = status_of_late_stop;
  record_ending(status == 0 ? Ending::stopped : Ending::failed);
  ::_exit(status);
}

void Watchdog::look() {
  const auto still_s = still_looks_ * options_.look_every / 1s;
  if (has_beaten_.exchange(false)) {
    if (std::exchange(has_logged_, false)) {
      log_line("{} info: this part runs again, after {} s", LogTime().text(), still_s);
    }
    still_looks_ = hung_looks_ = 0;
    return;
  }
  const bool is_in_loop = loop_.is_running();
  const int patience = is_in_loop ? options_.looks_to_log : options_.looks_to_log_outside_loop;
  if (still_looks_++ >= patience && !std::exchange(has_logged_, true)) {
    log_line("{} warning: this part {} for {} s. The stacks of all threads:", LogTime().text(),
             is_in_loop ? "has hung" : "has been starting or stopping", still_s);
    log_all_stacks();
  }
  hung_looks_ = is_in_loop && !is_held_from_outside() ? hung_looks_ + 1 : 0;
  if (hung_looks_ < options_.looks_to_abort) return;
  log_line(
      "{} critical: this part has hung for {} s, and not on a disk, so it {}. "
      "The stacks of all threads:",
      LogTime().text(), still_s,
      options_.is_supervised ? "aborts for systemd to start it again" : "starts over");
  log_all_stacks();
  if (has_beaten_) return;
  if (!options_.is_supervised) command_.run_again();
  std::abort();
}

}  // namespace perdure::site
