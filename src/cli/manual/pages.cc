#include "cli/manual/pages.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <span>

namespace perdure::cli {
namespace {

/// What no command's definition says.
struct Topic {
  std::string title;
  std::string heading;
  std::vector<OptionOutline> rows;
};

std::vector<Topic> general_topics(const Outline& outline) {
  return {
      {"Naming a site", "SITE", outline.site_options},
      {"Environment",
       "Variable",
       {{"PERDURE_DIR", "The site's folder, if no option names one"},
        {"XDG_STATE_HOME",
         "Your personal site is kept in the folder perdure below this one. Default: "
         "~/.local/state"},
        {"PERDURE_INDEX", "Set for each process of `run --count`, from 0"}}},
      {"Exit status",
       "Status",
       {{"0", "Success"},
        {"1", "Failure. Standard error names the cause"},
        {"2", "The command line was wrong"},
        {"any", "From `run`, `resume` and `wait`: the program's own status"},
        {"74",
         "From the same commands: the program exited with 0, but some of its files or sent bytes "
         "were lost"},
        {"125", "From the same commands: the process is parked"},
        {"128+N", "From the same commands: signal N ended the program"}}},
  };
}

/// Nothing in `text` is taken for a request, and what is shown can be pasted into a shell.
std::string roff(std::string_view text) {
  std::string escaped;
  for (const char letter : text) {
    if (letter == '.' && (escaped.empty() || escaped.ends_with('\n'))) escaped += "\\&";
    switch (letter) {
      case '\\':
        escaped += "\\e";
        break;
      case '-':
        escaped += "\\-";
        break;
      case '\'':
        escaped += "\\(aq";
        break;
      case '`':
        escaped += "\\(ga";
        break;
      default:
        escaped += letter;
    }
  }
  return escaped;
}

std::string roff_list(const std::vector<OptionOutline>& rows) {
  std::string list;
  for (const auto& [form, meaning] : rows) {
    list += fmt::format(".TP\n\\fB{}\\fR\n{}\n", roff(form), roff(meaning));
  }
  return list;
}

std::string roff_example(const CommandOutline& command) {
  return fmt::format(".PP\nExample:\n.RS\n.EX\n{}.EE\n.RE\n", roff(command.example));
}

/// Text for a table's cell. What it already has in backquotes stays code.
std::string markdown(std::string_view text) {
  std::string escaped;
  bool in_code = false;
  for (const char letter : text) {
    if (letter == '`') in_code = !in_code;
    if (letter == '|' || (!in_code && std::string_view("*<$~").contains(letter))) escaped += '\\';
    escaped += letter;
  }
  return escaped;
}

std::string markdown_table(std::string_view heading, const std::vector<OptionOutline>& rows) {
  if (rows.empty()) return "";
  std::string table = fmt::format("\n| {} | Meaning |\n|---|---|\n", heading);
  for (const auto& [form, meaning] : rows) {
    table += fmt::format("| {} | {} |\n", markdown("`" + form + "`"), markdown(meaning));
  }
  return table;
}

}  // namespace

std::string man_page(const Outline& outline, const std::string& version) {
  const CommandOutline& top = outline.commands.front();
  std::string page = fmt::format(
      ".TH PERDURE 1 \"\" \"{}\"\n.nh\n.ad l\n.SH NAME\nperdure \\- run programs so that they "
      "survive crashes\n.SH SYNOPSIS\n{}\n.SH DESCRIPTION\n{}\n{}{}.SH COMMANDS\n",
      version, roff(top.usage), roff(top.summary), roff_list(top.options), roff_example(top));
  for (const CommandOutline& command : std::span(outline.commands).subspan(1)) {
    page += fmt::format(".SS {}\n{}.\n{}{}", roff(command.usage), roff(command.summary),
                        roff_list(command.options), roff_example(command));
  }
  for (const Topic& topic : general_topics(outline)) {
    page += fmt::format(".SH {}\n{}", boost::to_upper_copy(topic.title), roff_list(topic.rows));
  }
  return page + ".SH SEE ALSO\nThe tutorial and the runbook, in /usr/share/doc/perdure/docs.\n";
}

std::string reference_page(const Outline& outline) {
  const auto commands = std::span(outline.commands).subspan(1);
  std::string page =
      "# Reference\n\n"
      "<!-- Made by `build/bin/perdure manual --markdown > docs/reference.md`. -->\n\n"
      "Every command and option, as `--help` and `man perdure` give them. "
      "[Sites](design/restart.md#sitetoml) has the keys of `site.toml`.\n\n";
  std::vector<std::string> links;
  for (const CommandOutline& command : commands) {
    const std::string word = command.name.substr(command.name.find(' ') + 1);
    if (!word.contains(' ')) links.push_back(fmt::format("[{0}](#perdure-{0})", word));
  }
  page += boost::join(links, ",\n") + "\n";
  for (const Topic& topic : general_topics(outline)) {
    page += fmt::format("\n## {}\n{}", topic.title, markdown_table(topic.heading, topic.rows));
  }
  for (const CommandOutline& command : commands) {
    page += fmt::format("\n## {}\n\n`{}`\n\n{}.\n{}\n```sh\n{}```\n", command.name, command.usage,
                        markdown(command.summary), markdown_table("Option", command.options),
                        command.example);
  }
  return page;
}

}  // namespace perdure::cli
