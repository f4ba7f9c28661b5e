#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>

#include "site/config/locate.h"
#include "site/context.h"

namespace perdure::cli {

struct Help {
  std::string name;
  std::string summary;
  /// One or more command lines.
  std::string example;
};

/// Gives the exit status. An error is printed to standard error, and exits with 1.
using Action = std::function<Result<int>()>;

/// Adds a command. Its options live in a shared_ptr that `action` captures.
CLI::App& add_command(CLI::App& parent, const Help& help, Action action);

/// Adds a command that only holds others, or returns it if it is there already.
CLI::App& add_group(CLI::App& parent, const Help& help);

/// --dir, PERDURE_DIR and --site.
void add_site_options(CLI::App& command, site::Location& location);

/// Finds the site and gets ready to talk to it.
Result<site::Context> open_site(const site::Location& location);
/// The same for a command that a viewer key may give.
Result<site::Context> open_site_to_look(const site::Location& location);

/// Runs the loop until `ask` has had its answer.
template <typename T>
Result<T> ask_control_store(const site::Context& context, auto ask) {
  Result<T> answer = context.wait_for<T>(ask);
  if (answer || answer.error().code == EPERM) return answer;
  return fail(answer.error().code, "{}; once the site's etcd is running, repeat this command",
              answer.error().message);
}

/// Which part a foreground command runs.
struct PartChoice {
  site::Location location;
  std::string name;
  std::string machine;
};

/// The site options, --name and --machine.
void add_part_options(CLI::App& command, PartChoice& choice);

/// The one part of this kind that fits `choice`.
Result<site::Part> choose_part(const site::Site& site, const PartChoice& choice, site::Kind kind);

/// Takes that part's folder and port.
Result<site::PartContext> open_part(const PartChoice& choice, site::Kind kind);

/// Adds the whole foreground command for a kind of part, given what it does once it is open.
void add_part_command(CLI::App& parent, site::Kind kind, std::string summary,
                      std::function<Result<int>(const site::PartContext&)> run);

}  // namespace perdure::cli
