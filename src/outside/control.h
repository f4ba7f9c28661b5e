#pragma once

#include <cstdint>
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
  /// The program is at an upgrade point. True if the thread must wait there, which only that of a
  /// parallel process can be asked to: any other is simply not run on.
  virtual bool pass_upgrade_point(Takers takers) = 0;
  /// Costs a log entry.
  virtual bool read_upgrade_wanted() = 0;
  /// An upgrade has started the program, and can be undone until that first asks for a change. It
  /// costs such a program a log entry.
  virtual bool read_is_on_trial() = 0;

  /// Tells the operator, not the program: "unsupported system call io_uring_setup", say.
  virtual void report(std::string event) = 0;

 protected:
  ~Control() = default;
};

}  // namespace perdure::outside
