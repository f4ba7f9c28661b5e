#include "cli/command.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "cli/output.h"

namespace perdure::cli {
namespace {

CLI::App& add_described(CLI::App& parent, const Help& help) {
  std::string footer = "Example:\n  ";
  for (const char letter : help.example) footer += letter == '\n' ? "\n  " : std::string{letter};
  return *parent.add_subcommand(help.name, help.summary)->footer(footer);
}

int exit_status(const Result<int>& result) {
  if (result) return *result;
  const Error& error = result.error();
  complain(error.message.empty() ? std::strerror(error.code) : error.message);
  return EXIT_FAILURE;
}

}  // namespace

CLI::App& add_command(CLI::App& parent, const Help& help, Action action) {
  CLI::App& command = add_described(parent, help);
  command.callback([&command, action = std::move(action)] {
    // A command may also hold others, as `node` does, and then gives way to them.
    if (!command.get_subcommands().empty()) return;
    if (const int status = exit_status(action()); status != 0) throw CLI::RuntimeError(status);
  });
  return command;
}

CLI::App& add_group(CLI::App& parent, const Help& help) {
  const auto found =
      parent.get_subcommands([&](CLI::App* command) { return command->get_name() == help.name; });
  return found.empty() ? *add_described(parent, help).require_subcommand(1) : *found.front();
}

void add_site_options(CLI::App& command, site::Location& location) {
  command
      .add_option_function<std::string>(
          "--dir", [&location](const std::string& path) { location.dir = path; },
          "The site's folder. Default: $PERDURE_DIR, or else your personal site")
      ->type_name("DIR");
  command
      .add_option_function<std::string>(
          "--site", [&location](const std::string& path) { location.file = path; },
          "The site's site.toml, in place of --dir")
      ->type_name("FILE");
}

Result<site::Context> open_site(const site::Location& location) {
  site::Site site = TRY(site::find_site(location));
  TRY(site::check_takes_commands(site));
  return site::Context::open(std::move(site));
}

Result<site::Context> open_site_to_look(const site::Location& location) {
  site::Site site = TRY(site::find_site(location));
  TRY(site::check_takes_commands(site));
  return site::Context::open_to_look(std::move(site));
}

void add_part_options(CLI::App& command, PartChoice& choice) {
  add_site_options(command, choice.location);
  command.add_option("--name", choice.name, "Which part to run, if the site has several")
      ->type_name("PART");
  command
      .add_option("--machine", choice.machine,
                  "Run the part of this kind that site.toml lists for this machine")
      ->type_name("NAME");
}

Result<site::Part> choose_part(const site::Site& site, const PartChoice& choice, site::Kind kind) {
  std::vector<site::Part> parts = site.parts_of(kind);
  std::erase_if(parts, [&](const site::Part& part) {
    return (!choice.name.empty() && part.name != choice.name) ||
           (!choice.machine.empty() && part.machine->name != choice.machine);
  });
  if (parts.size() == 1) return parts.front();
  if (parts.empty()) {
    return fail(ENOENT, "{} has no such {} part; `perdure status` lists the parts",
                site.file.string(), name_of(kind));
  }
  return fail(EINVAL, "the site has {} {} parts; choose one, as in --name {}", parts.size(),
              name_of(kind), parts.front().name);
}

Result<site::PartContext> open_part(const PartChoice& choice, site::Kind kind) {
  spdlog::set_level(spdlog::level::info);
  site::Site site = TRY(site::find_site(choice.location));
  site::Part part = TRY(choose_part(site, choice, kind));
  return site::PartContext::open(std::move(site), std::move(part));
}

void add_part_command(CLI::App& parent, site::Kind kind, std::string summary,
                      std::function<Result<int>(const site::PartContext&)> run) {
  const auto choice = std::make_shared<PartChoice>();
  const Help help{
      .name = std::string(name_of(kind)),
      .summary = std::move(summary),
      .example = fmt::format("perdure {0} --site site.toml --name {0}-0", name_of(kind))};
  CLI::App& command =
      add_command(parent, help, [choice, kind, run = std::move(run)]() -> Result<int> {
        return run(TRY(open_part(*choice, kind)));
      });
  add_part_options(command, *choice);
}

}  // namespace perdure::cli
