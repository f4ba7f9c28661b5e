#pragma once

#include <sys/types.h>

#include "site/site.h"

namespace perdure::site {

/// The argument list for exec, which points into `words`.
std::vector<char*> as_arguments(std::vector<std::string>& words);

/// A part's process, started by this one and detached from its terminal and descriptors.
class Launched {
 public:
  /// Runs this same executable's foreground command for the part, with its output in its log.
  static Result<Launched> start(const Site& site, const Part& part);

  /// Once it has ended: how, and the last that it said. Never waits.
  [[nodiscard]] std::optional<std::string> ending() const;
  /// Whether `ending` has found that it exited with status 0.
  [[nodiscard]] bool has_succeeded() const { return status_ == 0; }

 private:
  Launched(pid_t pid, Path log, std::uint64_t log_start)
      : pid_(pid), log_(std::move(log)), log_start_(log_start) {}

  [[nodiscard]] std::string last_words() const;

  pid_t pid_;
  Path log_;
  std::uint64_t log_start_;
  /// As `waitpid` gave it, which it does only once.
  mutable std::optional<int> status_;
};

/// Tells commands that the part is about to run, for as long as the descriptor is open. A launch
/// does so by itself, until the new process calls `end_announcement` or ends.
[[nodiscard]] Fd announce_start(const Part& part);
/// For a part's own process, once it holds its folder.
void end_announcement();
/// Whether the part is about to run, though no process may hold its folder yet.
[[nodiscard]] bool is_announced(const Part& part);

/// This executable. If an upgrade has replaced it, its successor is there.
Result<Path> own_path();

enum class Input : std::uint8_t {
  empty,
  inherited,
  /// The same, from a pipeline. The child then stays in this job, and shares its signals.
  piped
};

/// Starts a program in a session of its own, with no other descriptor of ours.
Result<pid_t> spawn_detached(std::vector<std::string> words, const Fd& output,
                             Input input = Input::empty);
/// The same for this very executable, even if an upgrade has replaced its file. If a `folder` is
/// given, the child has that descriptor as `inherited_folder_fd`. With it may go a `socket`.
Result<pid_t> spawn_self(std::vector<std::string> arguments, const Fd& input, const Fd& output,
                         int folder = -1, int socket = -1);
inline constexpr int inherited_folder_fd = 3;
inline constexpr int inherited_socket_fd = 4;

/// For appending. A long log is first set aside, in place of the one before.
Result<Fd> open_log(const Path& log);

}  // namespace perdure::site
