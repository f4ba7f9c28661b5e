#pragma once

#include <functional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "cli/processes/fleet.h"

namespace perdure::cli {

/// The processes that a command is about.
struct Selection {
  site::Location location;
  std::vector<std::string> patterns;
};

/// Adds the site options and the names, and returns the latter.
CLI::Option* add_selection(CLI::App& command, Selection& selection);

/// For a command that puts a new program in the place of a process's present one.
CLI::Option& add_drop_leftovers_flag(CLI::App& command, bool& is_given);

/// Refuses to do a destructive `deed` to more than one process, unless --yes was given.
Result<> check_consent(bool yes, std::string_view deed, const std::vector<std::string>& names);

/// Makes the same request of each process, and prints what fails. Returns the exit status.
int ask_each(Fleet& fleet, const std::vector<std::string>& names,
             const std::function<void(remote::Request&)>& fill,
             const std::function<void(const remote::ProcessInfo&)>& on_done = {});
/// The same for a command that only a running or paused process heeds. It says which did not.
int steer_each(Fleet& fleet, const std::vector<std::string>& names,
               remote::Request::Command command);

}  // namespace perdure::cli
