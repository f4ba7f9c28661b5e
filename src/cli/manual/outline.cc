#include "cli/manual/outline.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <sstream>

#include "cli/command.h"

namespace perdure::cli {
namespace {

bool is_list(const CLI::Option& option) { return option.get_expected_max() > 1; }

/// The parser describes a checked value as in "UINT:INT in [1 - 64]".
std::string range_of(const CLI::Option& option) {
  constexpr std::string_view opening = " in [";
  const std::string type = option.get_type_name();
  const std::size_t at = type.find(opening);
  if (at == std::string::npos) return "";
  std::istringstream bounds(type.substr(at + opening.size()));
  double least = 0;
  double most = 0;
  char dash = 0;
  bounds >> least >> dash >> most;
  return fmt::format("{} to {}", least, most);
}

std::string form_of(const CLI::Option& option) {
  const std::string value = value_name(option);
  if (!option.nonpositional()) return value + (is_list(option) ? "..." : "");
  std::vector<std::string> names;
  for (const std::string& name : option.get_snames()) names.push_back("-" + name);
  for (const std::string& name : option.get_lnames()) names.push_back("--" + name);
  const std::string form = boost::join(names, ", ");
  if (!value.empty()) return form + " " + value;
  return range_of(option).empty() ? form : form + "[=N]";
}

std::string meaning_of(const CLI::Option& option) {
  std::vector<std::string> sentences{option.get_description()};
  if (const std::string range = range_of(option); !range.empty()) {
    sentences.push_back("From " + range);
  }
  if (!value_name(option).empty() && !option.get_default_str().empty()) {
    sentences.push_back("Default: " + option.get_default_str());
  }
  if (option.nonpositional() && is_list(option)) sentences.emplace_back("May be repeated");
  if (option.nonpositional() && option.get_required()) sentences.emplace_back("Required");
  // The parser keeps these in the order of their addresses.
  const auto add_sorted = [&](const char* lead, const std::set<CLI::Option*>& others) {
    std::set<std::string> names;
    for (const CLI::Option* other : others) names.insert(other->get_name());
    if (!names.empty()) sentences.push_back(lead + boost::join(names, ", "));
  };
  add_sorted("Needs ", option.get_needs());
  add_sorted("Not with ", option.get_excludes());
  std::erase(sentences, "");
  return boost::join(sentences, ". ");
}

std::string positional_usage(const CLI::Option& option) {
  if (option.get_single_name() == "program") return "-- PROGRAM [ARGUMENT...]";
  return option.get_required() ? form_of(option) : fmt::format("[{}]", form_of(option));
}

/// Positional arguments come first.
std::vector<OptionOutline> options_of(const CLI::App& command) {
  std::vector<const CLI::Option*> options = command.get_options([&](const CLI::Option* option) {
    return option != command.get_help_ptr() && !option->get_group().empty();
  });
  std::ranges::stable_sort(options, {}, &CLI::Option::nonpositional);
  std::vector<OptionOutline> outlines;
  for (const CLI::Option* option : options) {
    const std::string& group = option->get_group();
    const std::string lead = group == "Options" ? "" : group + ". ";
    outlines.push_back({form_of(*option), lead + meaning_of(*option)});
  }
  return outlines;
}

/// A footer is a heading, and then the indented example.
std::string example_of(const CLI::App& command) {
  std::istringstream footer(command.get_footer());
  std::string example;
  for (std::string line; std::getline(footer, line);) {
    if (line.starts_with("  ")) example += line.substr(2) + "\n";
  }
  return example;
}

void add_outlines(const CLI::App& command, const std::string& name, Outline& outline) {
  CommandOutline own{.name = name,
                     .usage = name,
                     .summary = command.get_description(),
                     .example = example_of(command),
                     .options = options_of(command)};
  if (const auto site = std::ranges::search(own.options, outline.site_options); !site.empty()) {
    own.options.erase(site.begin(), site.end());
    own.usage += " [SITE]";
  }
  const auto is_named = [](const OptionOutline& option) { return option.form.starts_with('-'); };
  if (std::ranges::any_of(own.options, is_named)) own.usage += " [OPTIONS]";
  for (const CLI::Option* option : command.get_options()) {
    if (!option->nonpositional()) own.usage += " " + positional_usage(*option);
  }
  const std::vector<const CLI::App*> inner = listed_commands(command);
  if (!inner.empty()) {
    own.usage += command.get_require_subcommand_min() > 0 ? " COMMAND" : " [COMMAND]";
  }
  outline.commands.push_back(std::move(own));
  for (const CLI::App* one : inner) add_outlines(*one, name + " " + one->get_name(), outline);
}

class HelpFormatter : public CLI::Formatter {
 public:
  HelpFormatter() {
    label("Positionals", "Arguments");
    label("SUBCOMMAND", "COMMAND");
  }

  std::string make_option_name(const CLI::Option* option, bool) const override {
    return form_of(*option);
  }
  std::string make_option_opts(const CLI::Option*) const override { return ""; }
  std::string make_option_desc(const CLI::Option* option) const override {
    return meaning_of(*option);
  }
  std::string make_option_usage(const CLI::Option* option) const override {
    return positional_usage(*option);
  }
};

}  // namespace

Outline outline_of(const CLI::App& app) {
  CLI::App bare;
  site::Location unused;
  add_site_options(bare, unused);
  Outline outline{.site_options = options_of(bare)};
  add_outlines(app, app.get_name(), outline);
  return outline;
}

std::string value_name(const CLI::Option& option) {
  if (!option.nonpositional()) return boost::to_upper_copy(option.get_single_name());
  if (option.get_expected_max() == 0) return "";
  const std::string type = option.get_type_name();
  if (type.contains(":SIZE")) return "SIZE";
  const std::string parsed = type.substr(0, type.find(':'));
  if (parsed == "INT" || parsed == "UINT" || parsed == "FLOAT") return "N";
  if (parsed.empty() || parsed == "TEXT") return "TEXT";
  // A name of our own may hold a colon too.
  return type.contains('=') || type.starts_with('[') || type.contains(":/") ? type : parsed;
}

std::vector<const CLI::App*> listed_commands(const CLI::App& parent) {
  return parent.get_subcommands([](const CLI::App* one) { return !one->get_group().empty(); });
}

std::shared_ptr<CLI::FormatterBase> make_help_formatter() {
  return std::make_shared<HelpFormatter>();
}

}  // namespace perdure::cli
