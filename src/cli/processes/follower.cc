#include "cli/processes/follower.h"

#include <unistd.h>

#include <csignal>

#include "process/history/output_frames.h"

namespace perdure::cli {
namespace {

using remote::ProcessInfo;

constexpr Duration pause_max = 2s;
/// Its writes never fail, so a program that ignores SIGPIPE may run on for good.
constexpr Duration closed_pipe_patience = 3s;

}  // namespace

int exit_status_of(const ProcessInfo& process) {
  if (process.state() == ProcessInfo::parked) {
    fmt::print(stderr,
               "perdure: {0} is parked: {1}\nIts state is kept. `perdure resume {0}` tries again, "
               "and `perdure kill {0}` ends it.\n",
               process.name(), process.reason());
    return parked_status;
  }
  if (process.state() < ProcessInfo::exited) {
    // Standard error may be the pipe that has closed.
    std::ignore = write_all(
        STDERR_FILENO,
        fmt::format(
            "perdure: {0} runs on, though nothing reads its output here. `perdure logs {0}` "
            "shows that, and `perdure kill {0}` ends it\n",
            process.name()));
    return 128 + SIGPIPE;
  }
  // As in a shell, these two need no words.
  const int signal = process.exit_status() - 128;
  if (!process.reason().empty() && signal != SIGINT && signal != SIGPIPE) {
    fmt::print(stderr, "perdure: {}: {}\n", process.name(), process.reason());
  }
  return process.exit_status();
}

Result<ProcessInfo> Follower::run() {
  Hold interrupts;
  if (mode_ == Mode::foreground) {
    interrupts = fleet_.loop().on_signal(SIGINT, [this] { interrupt(); });
  }
  if (mode_ != Mode::so_far) fleet_.be_patient();
  if (mode_ == Mode::input_only) watch_site();
  std::signal(SIGPIPE, SIG_IGN);
  const Hold watching = fleet_.watch(name_);
  ask();
  while (!result_) fleet_.loop().run();
  interrupts = {};
  if (*result_ && had_) TRY(input_.check_at_exit(name_, *had_));
  return *result_;
}

remote::Request Follower::new_request() const {
  remote::Request request = request_for(name_);
  request.set_origin(origin_);
  return request;
}

void Follower::ask() {
  remote::Request request = new_request();
  remote::Request::Follow& follow = *request.mutable_follow();
  const bool is_only_input = mode_ == Mode::input_only;
  // A question that waits costs the node at each of the process's steps, and most never read.
  // Nor does one wait before it can say which process it means.
  follow.set_wait(!origin_.empty() && (is_only_input ? want_.has_value() : mode_ != Mode::so_far));
  if (!is_only_input) follow.set_output_offset(output_offset_);
  follow.set_known_reports(is_only_input ? UINT64_MAX : reports_);
  follow.set_feeds(is_only_input || mode_ == Mode::foreground);
  if (is_feeding_) follow.set_known_input_offset(want_->wanted_input_offset());
  question_.renew();
  pause_timer_ = {};
  fleet_.client().ask(
      std::move(request),
      question_.guard([this, is_only_input](const Result<remote::Reply>& reply) {
        if (is_only_input && !reply && reply.error().code == ECONNREFUSED) return ask_later();
        const Result<bool> is_over = reply ? take(*reply) : std::unexpected(reply.error());
        if (!is_over) return finish(std::unexpected(is_over.error()));
        if (*is_over) return finish(reply->process());
        const bool is_idle = !want_ || reply->process().state() == ProcessInfo::parked;
        is_only_input&& is_idle ? ask_later() : ask();
      }));
}

void Follower::ask_later() {
  pause_ = std::min(pause_ * 2, pause_max);
  pause_timer_ = fleet_.loop().after(pause_, [this] { ask(); });
}

void Follower::watch_site() {
  if (::access(fleet_.site().file.c_str(), F_OK) != 0 && errno == ENOENT) {
    return finish(fail(ENOENT, "the site has been deleted"));
  }
  site_timer_ = fleet_.loop().after(pause_max, [this] { watch_site(); });
}

Result<bool> Follower::take(const remote::Reply& reply) {
  const std::string& origin = reply.process().origin();
  if (origin_.empty()) origin_ = origin;
  if (origin != origin_) return fail(ESTALE, "{} has been replaced", name_);
  // After an upgrade, the reports are another process's.
  const bool is_another = std::exchange(process_, reply.process()).id() != reply.process().id();
  if (is_another && reports_ > 0) {
    reports_ = 0;
    return false;
  }
  if (reply.offset() > output_offset_) {
    fmt::print(stderr, "perdure: {}: {} output is gone; `perdure retain {}` shows its limits\n",
               name_, output_offset_ == 0 ? "its earlier" : "some of its", name_);
    output_offset_ = reply.offset();
    partial_.clear();
  }
  TRY(show(reply.bytes()));
  for (const std::string& report : reply.reports()) {
    ++reports_;
    fmt::print(stderr, "perdure: {}: {}\n", name_, report);
  }
  if (reply.has_input()) had_ = reply.input();
  if (reply.has_wanted_input_offset()) {
    want_ = reply;
    is_feeding_ = true;
    feed();
  }
  if (mode_ == Mode::input_only) {
    return reply.process().state() == ProcessInfo::exited ||
           (reply.input().has_ended() && !may_feed_again());
  }
  if (is_output_closed_ && input_.role() != InputFeed::Role::starter) return true;
  const ProcessInfo::State state = reply.process().state();
  // A new program that is parked while it is watched may yet give way to the old one.
  const bool is_parked = state == ProcessInfo::parked &&
                         reply.process().upgrade().stage() != remote::UpgradeInfo::watched;
  return output_offset_ >= reply.extent().end() &&
         (mode_ == Mode::so_far || state == ProcessInfo::exited || is_parked);
}

Result<> Follower::show(std::string_view bytes) {
  output_offset_ += bytes.size();
  partial_.append(bytes);
  std::string_view rest = partial_;
  auto frame = process::OutputFrame::take(rest);
  while (frame) {
    const bool is_error = frame->is_error;
    std::string run;
    for (; frame && frame->is_error == is_error; frame = process::OutputFrame::take(rest)) {
      run.append(frame->bytes);
    }
    const Result<> written = write_all(is_error ? STDERR_FILENO : STDOUT_FILENO, run);
    if (written) continue;
    if (written.error().code != EPIPE) {
      return fail(written.error().code, "{}; `perdure logs {}` still has the output",
                  written.error().message, name_);
    }
    // Any other command only looks at the output, and to stop looking must end nothing.
    const bool is_starter = input_.role() == InputFeed::Role::starter;
    if (!std::exchange(is_output_closed_, true) && is_starter) signal(SIGPIPE);
  }
  partial_.erase(0, partial_.size() - rest.size());
  return {};
}

void Follower::feed() {
  input_watch_ = {};
  auto piece = input_.piece_for(*want_);
  if (!piece) return finish(std::unexpected(std::move(piece).error()));
  if (!*piece) {
    input_watch_ = fleet_.loop().watch(STDIN_FILENO, [this] { feed(); });
    return;
  }
  remote::Request request = new_request();
  *request.mutable_feed() = std::move(**piece);
  const std::uint64_t offset = request.feed().offset();
  fleet_.client().ask(
      std::move(request), lifetime_.guard([this, offset](const Result<remote::Reply>& reply) {
        if (want_->wanted_input_offset() != offset || result_) return;
        if (mode_ == Mode::input_only && reply && reply->has_extent() && !may_feed_again()) {
          return finish(want_->process());
        }
        // Should the process want this offset again, that is news.
        is_feeding_ = false;
        ask();
      }));
}

void Follower::interrupt() {
  // Two quick presses are both meant for the program.
  constexpr Duration answer_patience = 1s;
  const Instant now = fleet_.loop().now();
  if (!interrupted_at_) interrupted_at_ = now;
  if (now - *interrupted_at_ < answer_patience) return signal(SIGINT);
  finish(fail(ETIMEDOUT,
              "Ctrl-C has ended only this command: the node of {} does not answer, so it may or "
              "may not get the signal",
              name_));
}

void Follower::signal(int number) {
  remote::Request request = new_request();
  request.set_signal(number);
  fleet_.client().ask(
      std::move(request), lifetime_.guard([this, number](const Result<remote::Reply>& reply) {
        if (number == SIGINT) interrupted_at_.reset();
        if (reply && number == SIGPIPE) {
          closed_pipe_timer_ =
              fleet_.loop().after(closed_pipe_patience, [this] { finish(process_); });
        }
        if (reply) return;
        // Its next output tries again.
        if (number == SIGPIPE) return static_cast<void>(is_output_closed_ = false);
        finish(fail(reply.error().code, "Ctrl-C has ended only this command: {}",
                    reply.error().message));
      }));
}

void Follower::finish(Result<ProcessInfo> result) {
  if (!result_) result_ = std::move(result);
  fleet_.loop().stop();
}

}  // namespace perdure::cli
