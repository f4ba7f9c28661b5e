// backup and restore.

#include <fmt/chrono.h>

#include <nlohmann/json.hpp>

#include "backup/coverage.h"
#include "backup/rebuilding.h"
#include "backup/restoring.h"
#include "backup/taking.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "site/config/ports.h"
#include "site/config/sibling.h"
#include "site/identity/part_folder.h"
#include "site/identity/recorded_id.h"

namespace perdure::cli {
namespace {

using backup::Archive;
using backup::Manifest;

constexpr double mib = 1 << 20;

struct Options {
  site::Location location;
  Path folder;
  std::string machine;
  bool verifies = false;
  bool json = false;
};

std::string time_of(const Manifest& manifest) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(Duration(manifest.cut_wall_ns()) / 1s));
}

/// Prints the sentence and the omissions, or else those and `figures` as JSON.
void report(const Options& options, const Manifest& manifest, const std::string& sentence,
            nlohmann::ordered_json figures = {}) {
  figures["cut_ns"] = manifest.cut_wall_ns();
  figures["not_covered"] = nlohmann::ordered_json::object();
  std::string text = sentence;
  for (const backup::Omission& omission : manifest.omissions()) {
    figures["not_covered"][omission.server()] = omission.reason();
    text += fmt::format("\nIt does not cover {}: {}.", omission.server(), omission.reason());
  }
  for (const auto& [server, losses] : backup::losses_in(manifest)) {
    figures["damaged"][server] = losses;
    text += fmt::format("\nIt lacks what {} had lost: {}.", server, losses);
  }
  options.json ? print_json(figures) : fmt::print("{}\n", text);
}

Result<> check_is_running(const site::Site& site) {
  site::LocalHosts local;
  for (const site::Part& node : site.parts_of(site::Kind::node)) {
    const auto holder = site::find_holder(node);
    if (!local.contains(node.machine->host) || !holder || *holder) return {};
  }
  return fail(ENOTCONN, "the site is not running; start it with `perdure up`, or copy its folder");
}

Result<int> back_up(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  TRY(check_is_running(context.site));
  Archive archive = TRY(Archive::open_to_write(options.folder));
  Progress progress;
  const backup::Taken taken =
      TRY(backup::take_backup(context, archive, std::bind_front(&Progress::show, &progress)));
  progress.show("");
  const auto pause_ms = std::chrono::ceil<std::chrono::milliseconds>(taken.pause).count();
  report(options, taken.manifest,
         fmt::format("Backed up the site as of {} to {}.\n"
                     "Of its {:.1f} MiB, {:.1f} were new. Calls paused for at most {} ms.",
                     time_of(taken.manifest), options.folder.string(), archive.kept_bytes() / mib,
                     archive.written_bytes() / mib, pause_ms),
         {{"bytes", archive.kept_bytes()},
          {"new_bytes", archive.written_bytes()},
          {"pause_ms", pause_ms}});
  return 0;
}

Result<int> verify(const Options& options) {
  const Archive archive = TRY(Archive::open_to_read(options.folder));
  const Manifest manifest = TRY(archive.read_manifest());
  std::error_code error;
  const Path temporary = std::filesystem::temp_directory_path(error);
  if (error) return fail(error.value(), "TMPDIR names no folder: {}", error.message());
  TRY(backup::verify(archive, manifest, temporary / ("perdure-" + to_hex(random_bytes(8)))));
  report(
      options, manifest,
      fmt::format("The backup of {} in {} is whole.", time_of(manifest), options.folder.string()));
  return 0;
}

/// A rebind needs the rest of the site.
void print_how_to_start(const Manifest& manifest, const site::Site& site) {
  if (manifest.omissions().empty()) return fmt::print("`perdure up` starts the site.\n");
  std::string excepted;
  for (const backup::Omission& omission : manifest.omissions()) {
    if (site.find(omission.server()) != nullptr) excepted += " --except " + omission.server();
  }
  fmt::print(
      "To start the site, put back any data of the servers that the backup does not cover, and "
      "run:\n  perdure up{}\n",
      excepted);
  for (const backup::Omission& omission : manifest.omissions())
    fmt::print("  perdure server rebind {}\n", omission.server());
  fmt::print("  perdure up\n");
}

Result<int> restore(const Options& options) {
  const Archive archive = TRY(Archive::open_to_read(options.folder));
  const Manifest manifest = TRY(archive.read_manifest());
  const backup::NewSite target =
      TRY(backup::plan_site(archive, manifest, TRY(options.location.site_file()), options.machine));
  Progress progress;
  TRY(backup::restore(archive, manifest, target, std::bind_front(&Progress::show, &progress)));
  progress.show("");
  report(
      options, manifest,
      fmt::format("Restored {} of the {} parts in {}, from the backup of {}.", target.parts.size(),
                  target.site.parts.size(), target.site.file.string(), time_of(manifest)));
  for (const site::Part& part : target.parts) {
    if (const Result<> named = site::check_is_named(target.site, part); !named) {
      fmt::print("{}.\n", named.error().message);
    } else if (const std::string_view table = site::outside_table_of(part); !table.empty()) {
      fmt::print(
          "{} will write to what [{}] names. If the original site has that too, first name a "
          "copy there.\n",
          part.name, table);
    }
  }
  if (site::recorded_id(target.site) != target.site.id) {
    fmt::print("{} is read-only, so add this line to it, below `version`: id = \"{}\"\n",
               target.site.file.string(), hex_of(target.site.id));
  }
  if (!target.site.withheld_ports.empty()) {
    fmt::print(
        "Its processes get free ports in place of {}, so that they answer none of the original's "
        "callers. If that site will never run again, take withheld_ports out of {}.\n",
        fmt::join(target.site.withheld_ports, ", "), target.site.file.string());
  }
  if (!target.site.parts_of(site::Kind::gateway).empty()) {
    fmt::print(
        "A token may have been revoked since the backup, so each waits for `perdure token "
        "confirm`.\n");
  }
  const bool is_whole = target.parts.size() == target.site.parts.size();
  if (!is_whole) fmt::print("Restore the other machines from the same backup. ");
  print_how_to_start(manifest, target.site);
  return 0;
}

}  // namespace

void add_backup_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  const auto with_full_path = [options](auto command) {
    return [options, command] {
      std::error_code ignored;
      options->folder = absolute(options->folder, ignored);
      return command(*options);
    };
  };
  CLI::App& backup =
      add_command(app,
                  {"backup",
                   "Back up a running site's processes, journals and replicated servers, all as of "
                   "one instant. If the folder holds an earlier backup, only the changes are "
                   "copied, and that backup is replaced at the end",
                   "perdure backup /backups/site\nperdure backup --verify /backups/site"},
                  with_full_path([](const Options& given) {
                    return given.verifies ? verify(given) : back_up(given);
                  }));
  backup.add_option("dest", options->folder, "A new or empty folder, or an earlier backup")
      ->type_name("DIR")
      ->required();
  backup.add_flag("--verify", options->verifies,
                  "Only verify the backup in DEST. This needs no site");
  backup.add_flag("--json", options->json, "Print JSON");
  add_site_options(backup, options->location);

  CLI::App& restoring = add_command(
      app,
      {"restore",
       "Create a site from a backup, in an empty folder. Its processes resume from the moment of "
       "the backup. For a site of several machines, run this on every machine before you start any",
       "perdure restore /backups/site --dir ~/restored && perdure up --dir ~/restored"},
      with_full_path(restore));
  restoring.add_option("source", options->folder, "The backup")->type_name("DIR")->required();
  restoring.add_option("--machine", options->machine, "Only this machine's parts")
      ->type_name("NAME");
  add_site_options(restoring, options->location);
}

}  // namespace perdure::cli
