#include "cli/option_checks.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "site/config/local_path.h"

namespace perdure::cli {
namespace {

/// So that any fits in nanoseconds.
constexpr double seconds_max = 1e8;
/// Hides a word's last bracket from the parser. No word that is typed can hold it.
constexpr char bracket_guard = '\0';

// Each gives its complaint, or nothing.

std::string check_present(const std::string& text) { return text.empty() ? "it is empty" : ""; }

/// Leaves it without leading zeros.
std::string check_digits(std::string& text, bool has_unit) {
  std::int64_t number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  const std::string unit = rest;
  // Whether that word is allowed is for the option's own check.
  if (has_unit && CLI::detail::to_lower(text) == "all") return "";
  if (error == std::errc::result_out_of_range) return fmt::format("'{}' is too large", text);
  if (error != std::errc{} || text.starts_with('-') ||
      unit.find_first_not_of(has_unit ? " bBdDeEgGhHiIkKmMpPsStT" : "") != std::string::npos) {
    return fmt::format("'{}' is not a whole number of 0 or more{}", text,
                       has_unit ? ", with its unit" : "");
  }
  text = std::to_string(number) + unit;
  return "";
}

std::string check_real(const std::string& text, bool is_wait) {
  double number = 0;
  const auto [rest, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || *rest != '\0' || !std::isfinite(number)) {
    return fmt::format("'{}' is not a number", text);
  }
  if (!is_wait || (number > 0 && number <= seconds_max)) return "";
  return fmt::format("'{}' is not above 0 and at most {:.0f}", text, seconds_max);
}

std::string check_local(const std::string& text) {
  const Result<> local = site::check_is_local_path(text);
  return local ? "" : local.error().message;
}

/// Text that is handed on as it is.
bool may_be_empty(const CLI::App& command, const std::string& name) {
  return name == "body" || name == "memo" || name == "program" ||
         (name == "names" && command.get_name() == "upgrade");
}

void add_checks(const CLI::App& command, CLI::Option& option, std::span<char*> typed) {
  const std::string name = option.get_single_name();
  const std::string full_type = option.get_type_name();
  const std::string type = full_type.substr(0, full_type.find(':'));
  // Each goes ahead of those that the option has.
  const auto add = [&](const auto& check) { option.transform(CLI::Validator(check, "")); };
  if (full_type.contains("SIZE") || type == "AGE") {
    add([](std::string& text) { return check_digits(text, true); });
  } else if (type == "INT" || type == "UINT" || type == "PORT" || type == "ID") {
    add([](std::string& text) { return check_digits(text, false); });
  } else if (type == "FLOAT" || type == "SECONDS") {
    add([is_wait = type == "SECONDS"](const std::string& text) {
      return check_real(text, is_wait);
    });
  } else if (type == "DIR" || type == "FOLDER" || type == "FILE" ||
             (name == "local" && command.get_name() == "get")) {
    add(check_local);
  }
  if (!may_be_empty(command, name)) add(check_present);
  add([typed, bare = fmt::format("--{}=", name)](const std::string& text) {
    const auto is_taken_for_value = [&](const char* word, const char* next) {
      return word == bare && next == text;
    };
    return std::ranges::adjacent_find(typed, is_taken_for_value) == typed.end()
               ? ""
               : "nothing follows its =";
  });
  add([](std::string& text) {
    std::erase(text, bracket_guard);
    return "";
  });
}

}  // namespace

CLI::Validator at_least(std::uint64_t bytes, const std::string& in_words) {
  const auto check = [=](const std::string& text) {
    return std::strtoull(text.c_str(), nullptr, 10) >= bytes ? ""
                                                             : "it must be at least " + in_words;
  };
  return {check, ""};
}

std::vector<std::string> words_to_parse(std::span<char*> typed) {
  std::vector<std::string> words(typed.rbegin(), typed.rend());
  if (!words.empty()) words.pop_back();
  for (std::string& word : words) {
    if (word.ends_with(']')) word += bracket_guard;
  }
  return words;
}

void add_option_checks(CLI::App& command, std::span<char*> typed) {
  for (CLI::Option* option : command.get_options()) {
    if (option->get_expected_max() > 0) add_checks(command, *option, typed);
  }
  if (CLI::Option* site = command.get_option_no_throw("--site")) {
    site->check([&command](const std::string&) {
      return command.count("--dir") > 0 ? "give it or --dir, but not both" : "";
    });
  }
  for (CLI::App* inner : command.get_subcommands({})) add_option_checks(*inner, typed);
}

}  // namespace perdure::cli
