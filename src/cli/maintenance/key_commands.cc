// key add, key use, key retire, key list and key viewer.

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "site/lifecycle/rotation.h"
#include "site/viewers.h"

namespace perdure::cli {
namespace {

using site::Rotation;

struct Options {
  site::Location location;
  std::set<std::string> without;
  Path folder;
  bool undo = false;
  bool json = false;
};

using Step = Result<Rotation::Outcome> (Rotation::*)();

Result<> check_names(const std::set<std::string>& names, const site::Context& context) {
  std::set<std::string> unknown = names;
  for (const site::Machine& machine : context.site.machines) {
    unknown.erase(machine.name);
    unknown.erase(machine.rack);
  }
  if (unknown.empty()) return {};
  for (const site::Attendee& one : site::find_attendees(context)) unknown.erase(one.part.name);
  if (unknown.empty()) return {};
  return fail(ENOENT, "'{}' is no machine, rack or part; `perdure status` lists them",
              *unknown.begin());
}

Result<int> take_step(const Options& options, Step step, std::string_view sequel) {
  const site::Context context = TRY(open_site(options.location));
  TRY(check_names(options.without, context));
  Progress progress;
  Rotation rotation(context, {.without = options.without,
                              .on_progress = std::bind_front(&Progress::show, &progress)});
  const Rotation::Outcome outcome = TRY((rotation.*step)());
  progress.show("");
  fmt::print("{} running parts hold key {}. {}\n", outcome.parts, outcome.keys.text(), sequel);
  if (outcome.left_behind.empty()) return 0;
  fmt::print(stderr,
             "perdure: these do not hold that yet:\n  {}\nCopy {} over the key file on each.\n",
             fmt::join(outcome.left_behind, "\n  "), context.site.key_file.string());
  return 0;
}

Result<int> list(const Options& options) {
  using Json = nlohmann::ordered_json;
  const site::Context context = TRY(open_site_to_look(options.location));
  std::vector<site::Attendee> attendees = site::find_attendees(context);
  site::call_roll(context, attendees, {}, 2s);
  std::ranges::stable_sort(attendees, {}, [](const site::Attendee& one) {
    return std::pair(one.part.kind, one.part.number);
  });

  Json parts = Json::array();
  std::vector<Row> rows{{"PART", "IN USE", "NEW", "OLD", ""}};
  const auto add = [&](const std::string& name, const net::KeyIds& ids,
                       const std::string& trouble) {
    const auto shown = [](const std::string& id) { return id.empty() ? "-" : id; };
    const auto or_null = [](const std::string& text) { return text.empty() ? Json() : Json(text); };
    rows.push_back({name, shown(ids.in_use), shown(ids.next), shown(ids.previous), trouble});
    return Json{{"name", name},
                {"in_use", or_null(ids.in_use)},
                {"new", or_null(ids.next)},
                {"old", or_null(ids.previous)},
                {"trouble", or_null(trouble)}};
  };
  const Json file = add(context.site.key_file, context.keys.held().ids(), "");
  rows.back().front() = "(this file)";
  for (const site::Attendee& one : attendees) {
    parts.push_back(one.reply ? add(one.part.name, one.keys(), "")
                              : add(one.part.name, {},
                                    one.is_stopped() ? "stopped" : one.reply.error().message));
  }
  options.json ? print_json({{"file", file}, {"parts", parts}}) : print_table(rows);
  return 0;
}

Result<int> make_viewer(const Options& options) {
  const site::Context context = TRY(open_site(options.location));
  std::error_code ignored;
  const Path folder = absolute(options.folder, ignored);
  TRY(site::make_viewer_folder(context.site, context.keys.keys().front(), folder));
  fmt::print(
      "Whoever has a copy of {0} can look at the site, as with `perdure ps --dir {0}`, until "
      "key {1} is retired.\n",
      folder.string(), context.keys.held().ids().in_use);
  return 0;
}

}  // namespace

void add_key_commands(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& group = add_group(
      app, {"key", "Rotate the site's key without stopping the site, or create a read-only key",
            "perdure key add && perdure key use && perdure key retire"});
  const auto add = [&](const std::string& name, const std::string& summary, Action action) {
    CLI::App* command =
        &add_command(group, {name, summary, "perdure key " + name}, std::move(action));
    add_site_options(*command, options->location);
    if (name == "list") return command;
    command
        ->add_option("--without", options->without,
                     "Go ahead without this machine, rack or part, which may then be locked out "
                     "until it gets the new key file")
        ->type_name("NAME");
    return command;
  };
  add("add", "Add a new key to this machine's key file, for you to copy to the others", [options] {
    return options->undo ? take_step(*options, &Rotation::undo_add, "The new key is gone.")
                         : take_step(*options, &Rotation::add, "Next: `perdure key use`.");
  })->add_flag("--undo", options->undo, "Drop a new key that is not yet in use");
  add("use", "Have every part use the new key",
      [options] { return take_step(*options, &Rotation::use, "Next: `perdure key retire`."); });
  add("retire", "Have every part refuse the old key, and close the connections that rely on it",
      [options] { return take_step(*options, &Rotation::retire, "They accept no other."); });
  CLI::App& viewer = add_command(group,
                                 {"viewer",
                                  "Create a folder with a read-only key, which can view the site, "
                                  "its processes, their output and their journals",
                                  "perdure key viewer ~/viewer && perdure ps --dir ~/viewer"},
                                 [options] { return make_viewer(*options); });
  viewer
      .add_option("folder", options->folder,
                  "A new or empty folder, or one that holds an earlier viewer key")
      ->type_name("DIR")
      ->required();
  add_site_options(viewer, options->location);
  add("list", "List the keys that each part holds, by their IDs", [options] {
    return list(*options);
  })->add_flag("--json", options->json, "Print one JSON object");
}

}  // namespace perdure::cli
