#include "kernel/exec/script_line.h"

#include <algorithm>

namespace perdure::kernel {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view blanks = " \t";

std::string_view trim(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(blanks), text.size()));
  return text.substr(0, text.find_last_not_of(blanks) + 1);
}

}  // namespace

Result<std::vector<std::string>> parse_script_line(std::string_view start) {
  if (start.starts_with("\xEF\xBB\xBF#!")) {
    return fail(ENOEXEC, "a byte-order mark stands before its #! line: save it without one");
  }
  if (!start.starts_with("#!")) return {};

  const std::size_t end = start.find_first_of("\n\0"sv);
  const std::string_view line = trim(start.substr(0, end).substr(2));
  if (line.empty()) return fail(ENOEXEC, "its #! line names no interpreter");
  const std::size_t name_end = line.find_first_of(blanks);
  // A name that is cut short could be another program's.
  if (end == std::string_view::npos && name_end == std::string_view::npos &&
      start.size() >= script_line_bytes_max && !blanks.contains(start.back())) {
    return fail(ENOEXEC, "its #! line is longer than {} bytes", script_line_bytes_max);
  }
  std::vector words{std::string(line.substr(0, name_end))};
  if (name_end != std::string_view::npos) words.emplace_back(trim(line.substr(name_end)));
  return words;
}

}  // namespace perdure::kernel
