#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace perdure::outside {

/// Who took the messages that an image holds at an upgrade point. `only_thread` says that it has
/// never had another, and so also covers those whose takers release 0.1.0 did not note.
enum class Takers : std::uint8_t { only_thread, this_thread, ended_processes, ended_threads };

/// A report that starts with this is only an event. Most programs do without what it names, so
/// `perdure run` does not mix it with their output.
inline constexpr std::string_view refusal_prefix = "refused ";

/// What passes between a process and its operator: upgrades and reports.
class Control {
 public:
  /// A thread is at an upgrade point, which does not count if there are no `takers`. True if it
  /// must wait there. A serial image is simply not run on, unless it `has_backlog` that its other
  /// threads or its kernel must first pass on. That costs a log entry.
  virtual bool pass_upgrade_point(std::optional<Takers> takers, bool has_backlog) = 0;
  /// Costs a log entry.
  virtual bool read_upgrade_wanted() = 0;
  /// The same for the kernel's own use. The program is not told, and so prepares for nothing.
  virtual bool read_upgrade_asked() = 0;
  /// An upgrade has started the program, and can be undone until that first asks for a change. It
  /// costs such a program a log entry.
  virtual bool read_is_on_trial() = 0;

  /// Tells the operator, not the program: "unsupported system call io_uring_setup", say.
  virtual void report(std::string event) = 0;

 protected:
  ~Control() = default;
};

}  // namespace perdure::outside
