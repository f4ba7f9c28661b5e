#include "cli/manual/completion.h"

#include <algorithm>
#include <set>

#include "cli/command.h"
#include "cli/manual/outline.h"
#include "cli/processes/fleet.h"

namespace perdure::cli {
namespace {

/// Where the words so far have led.
struct Position {
  const CLI::App* command;
  /// The option whose value comes next, if any.
  const CLI::Option* awaiting = nullptr;
  std::size_t positionals = 0;
  bool options_ended = false;
  bool in_program = false;
  site::Location location;

  void pass(const std::string& word) {
    // Bash gives "--dir=demo" as three words.
    if (awaiting != nullptr && word == "=") return;
    if (const CLI::Option* option = std::exchange(awaiting, nullptr)) return take(*option, word);
    if (word == "--") {
      options_ended = true;
      in_program = command->get_option_no_throw("program") != nullptr;
    } else if (word.starts_with('-') && !options_ended) {
      pass_option(word);
    } else if (const CLI::App* inner = command_named(word)) {
      command = inner;
    } else {
      ++positionals;
      in_program |= command->get_positionals_at_end();
    }
  }

  [[nodiscard]] const CLI::Option* next_positional() const {
    const auto all =
        command->get_options([](const CLI::Option* option) { return !option->nonpositional(); });
    if (positionals < all.size()) return all[positionals];
    return !all.empty() && all.back()->get_expected_max() > 1 ? all.back() : nullptr;
  }

 private:
  void pass_option(const std::string& word) {
    const std::size_t equals = word.find('=');
    const CLI::Option* option = command->get_option_no_throw(word.substr(0, equals));
    if (option == nullptr || value_name(*option).empty()) return;
    if (equals != std::string::npos) return take(*option, word.substr(equals + 1));
    awaiting = option;
  }

  void take(const CLI::Option& option, const std::string& value) {
    if (option.check_lname("dir")) location.dir = value;
    if (option.check_lname("site")) location.file = value;
  }

  [[nodiscard]] const CLI::App* command_named(const std::string& word) const {
    const auto all = listed_commands(*command);
    const auto found = std::ranges::find(all, word, &CLI::App::get_name);
    return found == all.end() ? nullptr : *found;
  }
};

/// An option's name, or that of its value, says what kind of thing it takes.
Result<> add_values(const CLI::Option& option, const site::Location& location,
                    const std::string& start, std::set<std::string>& found) {
  const std::string& name = option.get_single_name();
  const std::string value = value_name(option);
  if (std::set<std::string>{"NAME", "NAMES", "PATTERN", "SUBJECTS"}.contains(value) &&
      !option.nonpositional()) {
    Fleet fleet(TRY(open_site_to_look(location)));
    for (const auto& process : fleet.survey(start + "*").processes) found.insert(process.name());
  }
  const site::Site site = TRY(site::find_site(location));
  for (const site::Part& part : site.parts) {
    const bool is_server_wanted = name == "server" || value.starts_with("SERVER");
    if (value == "PART" || value == "SUBJECTS" || (is_server_wanted && is_server(part.kind)) ||
        (value.contains("NODE") && part.kind == site::Kind::node)) {
      found.insert(part.name);
    }
    if (name == "machine") found.insert(part.machine->name);
    if (value.contains("RACK")) found.insert(part.machine->rack);
  }
  return {};
}

}  // namespace

std::vector<std::string> complete(const CLI::App& app, std::vector<std::string> words) {
  if (words.empty()) return {};
  const std::string start = words.back() == "=" ? "" : words.back();
  words.pop_back();
  Position at{.command = &app};
  for (const std::string& word : words) at.pass(word);
  if (at.in_program) return {};

  std::set<std::string> found;
  if (at.awaiting == nullptr && start.starts_with('-') && !at.options_ended) {
    for (const CLI::Option* option : at.command->get_options()) {
      if (option->get_group().empty()) continue;
      for (const std::string& name : option->get_lnames()) found.insert("--" + name);
    }
  } else if (const CLI::Option* option = at.awaiting ? at.awaiting : at.next_positional()) {
    // With no site, there is only less to offer.
    std::ignore = add_values(*option, at.location, start, found);
  } else {
    for (const CLI::App* inner : listed_commands(*at.command)) found.insert(inner->get_name());
  }
  std::erase_if(found, [&](const std::string& word) { return !word.starts_with(start); });
  return {found.begin(), found.end()};
}

}  // namespace perdure::cli
