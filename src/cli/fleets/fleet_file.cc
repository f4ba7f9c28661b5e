#include "cli/fleets/fleet_file.h"

#include <fmt/ranges.h>
#include <toml++/toml.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <charconv>
#include <regex>

#include "base/seconds.h"
#include "base/text.h"
#include "cli/option_checks.h"
#include "cli/processes/run_options.h"
#include "fleet/names.h"
#include "site/config/key_depth.h"

namespace perdure::cli {
namespace {

constexpr std::size_t file_bytes_max = 1 << 20;

std::unexpected<Error> wrong(const Path& file, std::uint32_t line, std::string message) {
  return mistake_at(file, line, {EINVAL, std::move(message)});
}

std::string as_key(std::string option) {
  std::ranges::replace(option, '-', '_');
  return option;
}

std::string option_of(std::string_view key) {
  std::string option = boost::to_lower_copy(std::string(key));
  std::ranges::replace(option, '_', '-');
  return option;
}

void add_share(CLI::App& parser, const char* name, fleet::Share& share, std::uint32_t least) {
  parser.add_option_function<std::string>(name, [&share, name, least](const std::string& text) {
    std::uint32_t number = 0;
    const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
    const std::string_view unit = end;
    if (error != std::errc{} || number < least || (!unit.empty() && unit != "%") ||
        number > (unit.empty() ? fleet::count_max : 100)) {
      throw CLI::ValidationError(
          name, fmt::format("'{}' is not a number of processes from {}, or a share such as \"10%\"",
                            text, least));
    }
    share.set_number(number);
    share.set_is_percent(!unit.empty());
  });
}

void add_rollout_options(CLI::App& parser, fleet::Policy& policy) {
  policy.set_first(1);
  policy.mutable_batch()->set_number(25);
  policy.mutable_batch()->set_is_percent(true);
  policy.set_watch_ns(Duration(2s).count());
  parser
      .add_option_function<std::uint32_t>("--rollout.first",
                                          [&](std::uint32_t count) { policy.set_first(count); })
      ->check(CLI::Range(1U, fleet::count_max));
  parser.add_option_function<std::uint64_t>("--rollout.jobs",
                                            [&](std::uint64_t jobs) { policy.set_jobs(jobs); });
  add_share(parser, "--rollout.batch", *policy.mutable_batch(), 1);
  parser
      .add_option_function<double>("--rollout.watch",
                                   [&](double s) { policy.set_watch_ns(from_seconds(s).count()); })
      ->check(CLI::Range(0.0, 3600.0));
  add_share(parser, "--rollout.failures", *policy.mutable_failures(), 0);
  parser
      .add_option_function<double>(
          "--rollout.kill-after",
          [&](double s) { policy.set_kill_after_ns(from_seconds(s).count()); })
      ->check(CLI::Range(0.001, 1e8));
  parser.add_option_function<bool>("--rollout.auto-undo",
                                   [&](bool undoes) { policy.set_auto_undo(undoes); });
}

std::string complaint_about_key(const CLI::App& parser, const std::string& key) {
  const bool is_rollout = key.starts_with("rollout.");
  const std::string inner = is_rollout ? key.substr(key.find('.') + 1) : key;
  if (is_rollout && (inner == "command" || parser.get_option_no_throw("--" + inner) != nullptr))
    return fmt::format("{} belongs above [rollout]", as_key(inner));
  if (parser.get_option_no_throw("--rollout." + key) != nullptr)
    return fmt::format("{} belongs under [rollout]", as_key(key));
  std::vector<std::string> keys;
  if (!is_rollout) keys.emplace_back("command");
  for (const CLI::Option* option : parser.get_options()) {
    const std::string name = option->get_lnames().front();
    if (name.starts_with("rollout.") == is_rollout)
      keys.push_back(as_key(name.substr(name.find('.') + 1)));
  }
  return fmt::format("{} is unknown; the keys{} are {}", as_key(inner),
                     is_rollout ? " under [rollout]" : "", fmt::join(keys, ", "));
}

/// The command line that says the same. Empty if it says what holds anyway.
std::vector<std::string> words_for(const CLI::Option& option, const FileEntry& entry) {
  if (entry.words.empty()) return {};
  const std::string& value = entry.words.front();
  const std::string name = "--" + entry.key;
  if (entry.key == "restart" && value == "always") return {};
  if (option.get_expected_max() > 0) return {name, value};
  if (value == "false") return {};
  return {value == "true" ? name : name + "=" + value};
}

/// Nothing but its complaint, if the parser has any.
std::optional<std::string> parse_words(CLI::App& parser, std::vector<std::string> words) {
  std::vector<char*> typed{const_cast<char*>("")};  // NOLINT(cppcoreguidelines-pro-type-const-cast)
  for (std::string& word : words) typed.push_back(word.data());
  try {
    parser.parse(words_to_parse(typed));
  } catch (const CLI::Error& error) {
    return error.what();
  }
  return std::nullopt;
}

void add_file_options(CLI::App& parser, FleetOptions& options) {
  parser.set_help_flag();
  parser.add_option("--name", options.name);
  parser.add_option("--count", options.count)->check(CLI::Range(0U, fleet::count_max));
  add_process_options(parser, options.spec, {});
  add_rollout_options(parser, options.policy);
  add_option_checks(parser, {});
}

/// Where this key of [env] belongs, if it is one of the file's own. One in capitals is a variable.
std::optional<std::string> place_of_setting(const std::string& key) {
  if (key == boost::to_upper_copy(key)) return std::nullopt;
  FleetOptions unused;
  CLI::App parser;
  add_file_options(parser, unused);
  const std::string option = option_of(key);
  if (option == "command" || parser.get_option_no_throw("--" + option) != nullptr)
    return "above [env]";
  if (parser.get_option_no_throw("--rollout." + option) != nullptr) return "under [rollout]";
  return std::nullopt;
}

/// Turns the file's tables into entries.
class Flattener {
 public:
  Flattener(const Path& file, const std::string& text) : file_(file) {
    boost::split(lines_, text, boost::is_any_of("\n"));
    boost::erase_first(lines_.front(), "\uFEFF");
  }

  Result<std::vector<FileEntry>> flatten(const toml::table& top) && {
    for (const auto& [key, node] : by_line(top)) TRY(add(option_of(key), *node));
    std::ranges::stable_sort(entries_, {}, [](const FileEntry& entry) {
      return std::tuple(entry.key != "name", entry.key != "command", entry.line);
    });
    return std::move(entries_);
  }

 private:
  using Item = std::pair<std::string, const toml::node*>;

  static std::uint32_t line_of(const toml::node& node) { return node.source().begin.line; }

  /// So that a complaint is about the first mistake.
  static std::vector<Item> by_line(const toml::table& table) {
    std::vector<Item> items;
    for (const auto& [key, node] : table) items.emplace_back(key.str(), &node);
    std::ranges::stable_sort(items, {}, [](const Item& item) { return line_of(*item.second); });
    return items;
  }

  Result<std::string> word_of(const std::string& key, const toml::node& node) const {
    if (const auto* text = node.as_string()) {
      if (!text->get().contains('\0')) return text->get();
      return wrong(file_, line_of(node), fmt::format("{} holds a zero byte", as_key(key)));
    }
    if (const auto* number = node.as_integer()) return std::to_string(number->get());
    if (const auto* number = node.as_floating_point()) return fmt::format("{}", number->get());
    if (const auto* flag = node.as_boolean()) return flag->get() ? "true" : "false";
    return wrong(file_, line_of(node),
                 fmt::format("{} takes text in quotes or a number here", as_key(key)));
  }

  /// A number as it stands in the file, which the parser does not keep.
  std::string typed(const toml::node& number) const {
    const toml::source_region& place = number.source();
    // Columns count characters.
    const std::u32string line =
        boost::locale::conv::utf_to_utf<char32_t>(lines_.at(place.begin.line - 1));
    return boost::locale::conv::utf_to_utf<char>(
        line.substr(place.begin.column - 1, place.end.column - place.begin.column));
  }

  /// For what is used as text, to which 1.10 is not 1.1, nor 1e2 100.
  Result<std::string> exact_word_of(const std::string& key, const toml::node& node) const {
    std::string word = TRY(word_of(key, node));
    if (!node.is_number() || word == typed(node)) return word;
    return wrong(file_, line_of(node),
                 fmt::format("{} would be read as {}; put it in quotes", key, word));
  }

  Result<std::string> value_of(const std::string& key, const toml::node& node) const {
    const bool is_text = key == "name" || key == "workdir" || key == "bundle";
    return is_text ? exact_word_of(key, node) : word_of(key, node);
  }

  Result<> add_table(const std::string& key, const toml::table& table) {
    if (key != "env" && key != "rollout") {
      return wrong(file_, line_of(table),
                   fmt::format("[{}] is unknown; the only tables are [env] and [rollout]", key));
    }
    for (const auto& [name, value] : by_line(table)) {
      const toml::node& node = *value;
      const std::string word = TRY(key == "env" ? exact_word_of(name, node) : word_of(name, node));
      if (key == "rollout") {
        entries_.push_back({"rollout." + option_of(name), {word}, line_of(node)});
      } else if (name.contains('=') || name.contains('\0') || name.empty()) {
        return wrong(file_, line_of(node), "that cannot be the name of a variable");
      } else if (const auto place = place_of_setting(name)) {
        return wrong(file_, line_of(node),
                     fmt::format(R"({0} belongs {1}; for a variable, write env = ["{0}=..."])",
                                 name, *place));
      } else {
        entries_.push_back({key, {fmt::format("{}={}", name, word)}, line_of(node)});
      }
    }
    return {};
  }

  Result<> add(const std::string& key, const toml::node& node) {
    if (const toml::table* table = node.as_table()) return add_table(key, *table);
    const toml::array* list = node.as_array();
    if (key == "command") {
      if (list == nullptr || list->empty()) {
        return wrong(file_, line_of(node),
                     R"(command is a list of words, as in ["./worker", "--fast"])");
      }
      FileEntry& entry = entries_.emplace_back(FileEntry{key, {}, line_of(node)});
      for (const toml::node& word : *list) entry.words.push_back(TRY(exact_word_of(key, word)));
    } else if (list != nullptr) {
      if (list->empty()) entries_.push_back({key, {}, line_of(node)});
      for (const toml::node& one : *list)
        entries_.push_back({key, {TRY(value_of(key, one))}, line_of(one)});
    } else {
      entries_.push_back({key, {TRY(value_of(key, node))}, line_of(node)});
    }
    return {};
  }

  const Path& file_;
  std::vector<std::string> lines_;
  std::vector<FileEntry> entries_;
};

}  // namespace

std::unexpected<Error> mistake_at(const Path& file, std::uint32_t line, const Error& error) {
  static const std::regex option("(^| )--([a-z][-.a-z]{0,30})");
  std::string message;
  std::string rest = error.message;
  for (std::smatch found; std::regex_search(rest, found, option); rest = found.suffix())
    message += found.prefix().str() + found.str(1) + as_key(found.str(2));
  return fail(error.code, "{}:{}: {}{}", file.string(), line, message, rest);
}

Result<std::vector<FileEntry>> read_fleet_file(const Path& file) {
  const std::string text = TRY(read_settings(file));
  if (text.size() > file_bytes_max)
    return fail(EMSGSIZE, "{} is over {} MiB", file.string(), file_bytes_max >> 20);
  if (text.contains('\0'))
    return fail(EINVAL, "{} is UTF-16 or not text; save it as UTF-8", file.string());
  if (const auto line = site::line_of_deep_key(text))
    return wrong(file, *line, std::string(site::deep_key_complaint));
  const toml::parse_result parsed = toml::parse(text);
  if (!parsed)
    return wrong(file, parsed.error().source().begin.line,
                 std::string(parsed.error().description()));
  return Flattener(file, text).flatten(parsed.table());
}

Result<FleetOptions> parse_entries(const Path& file, std::span<const FileEntry> entries) {
  FleetOptions options;
  CLI::App parser;
  add_file_options(parser, options);
  // Each entry is first parsed alone, so that a complaint has a line.
  FleetOptions unused;
  CLI::App checker;
  add_file_options(checker, unused);
  checker.get_option("--restart-limit")->remove_needs(checker.get_option("--restart"));

  std::vector<std::string> line;
  std::set<std::string> given;
  for (const FileEntry& entry : entries) {
    const CLI::Option* option = parser.get_option_no_throw("--" + entry.key);
    const bool is_list = option != nullptr && option->get_expected_max() > 1;
    if (!given.insert(entry.key).second && !is_list)
      return wrong(file, entry.line, fmt::format("{} takes one value", as_key(entry.key)));
    if (entry.key == "command") {
      options.spec.command = entry.words;
      continue;
    }
    if (option == nullptr) return wrong(file, entry.line, complaint_about_key(parser, entry.key));
    const std::vector<std::string> words = words_for(*option, entry);
    if (const auto complaint = parse_words(checker, words)) {
      return wrong(
          file, entry.line,
          entry.key == "restart" ? R"(restart is "always", "on-failure" or "no")" : *complaint);
    }
    if (entry.key == "restart" && !words.empty()) options.restarts_always = false;
    line.insert(line.end(), words.begin(), words.end());
  }
  const auto limit = std::ranges::find(entries, "restart-limit", &FileEntry::key);
  if (limit != entries.end() && options.restarts_always)
    return wrong(file, limit->line, R"(restart_limit needs restart = "on-failure")");
  if (const auto complaint = parse_words(parser, std::move(line)))
    return fail(EINVAL, "{}: {}", file.string(), *complaint);

  if (!given.contains("name"))
    return wrong(file, 1, R"(the fleet has no name; begin with a line such as name = "worker")");
  if (const Result<> named = fleet::check_fleet_name(options.name); !named)
    return mistake_at(file, entries.front().line, named.error());
  if (!given.contains("command")) {
    return wrong(file, entries.front().line,
                 R"(the fleet has no program; add a line such as command = ["./worker"])");
  }
  if (options.restarts_always) {
    options.spec.restart = "on-failure";
    options.spec.restarts_max = UINT32_MAX;
  }
  return options;
}

}  // namespace perdure::cli
