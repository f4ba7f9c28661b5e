#pragma once

#include <optional>
#include <string>

#include "cli/processes/fleet.h"
#include "cli/processes/input_feed.h"

namespace perdure::cli {

/// What a command exits with if its process is parked, and so has no status yet.
inline constexpr int parked_status = 125;

/// Shows a process's output from its first byte, each byte once, across any failovers.
class Follower {
 public:
  enum class Mode : std::uint8_t {
    so_far,      ///< What there is now.
    to_the_end,  ///< Until it exits or is parked.
    /// The same, as if the program ran here: it gets standard input and Ctrl-C. If this command
    /// has started it, it gets a closed pipe too.
    foreground,
    /// Only feeds it, until it or its input ends. It waits out a site that has stopped.
    input_only,
  };

  Follower(Fleet& fleet, std::string name, Mode mode, InputFeed input = InputFeed())
      : fleet_(fleet), name_(std::move(name)), mode_(mode), input_(std::move(input)) {}

  /// Fails if the name has passed to a process of another origin.
  void expect(std::string origin) { origin_ = std::move(origin); }

  /// Returns how the process stood at the last.
  Result<remote::ProcessInfo> run();

 private:
  [[nodiscard]] remote::Request new_request() const;
  void ask();
  Result<bool> take(const remote::Reply& reply);
  Result<> show(std::string_view bytes);
  void ask_later();
  void watch_site();
  void feed();
  void interrupt();
  void signal(int number);
  [[nodiscard]] bool may_feed_again() const { return want_ && want_->may_be_fed_again(); }
  void finish(Result<remote::ProcessInfo> result);

  Fleet& fleet_;
  std::string name_;
  Mode mode_;
  std::optional<Result<remote::ProcessInfo>> result_;

  std::string origin_;
  remote::ProcessInfo process_;
  std::uint64_t output_offset_ = 0;
  /// The start of a frame whose rest has not arrived.
  std::string partial_;
  /// When the first Ctrl-C came that the node has yet to answer.
  std::optional<Instant> interrupted_at_;
  bool is_output_closed_ = false;
  std::uint64_t reports_ = 0;

  InputFeed input_;
  /// The latest reply that asked for input.
  std::optional<remote::Reply> want_;
  /// Once it or its input has ended.
  std::optional<remote::InputSoFar> had_;
  bool is_feeding_ = false;
  Duration pause_ = 10ms;
  Hold pause_timer_;
  Hold site_timer_;
  Hold closed_pipe_timer_;
  Hold input_watch_;
  Lifetime lifetime_;
  /// Only the latest question's answer counts.
  Lifetime question_;
};

/// Says on standard error why a process was parked or died, or that it outlives this command's
/// output, and gives the status to exit with.
int exit_status_of(const remote::ProcessInfo& process);

}  // namespace perdure::cli
