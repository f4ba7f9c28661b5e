#include "cli/output.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <csignal>
#include <cstring>
#include <nlohmann/json.hpp>
#include <ranges>
#include <system_error>

#include "remote/words.h"

namespace perdure::cli {

namespace {

void print_rows(std::vector<Row> rows, std::vector<std::size_t>& widths) {
  for (Row& row : rows) {
    for (std::string& cell : row) cell = remote::as_one_line(cell);
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  for (const Row& row : rows) {
    std::string line;
    for (std::size_t i = 0; i < row.size(); ++i) line += fmt::format("{:<{}}  ", row[i], widths[i]);
    line.erase(line.find_last_not_of(' ') + 1);
    fmt::print("{}\n", line);
  }
}

int report_lost_output(int error, std::string_view outcome) {
  if (error == EPIPE) return 128 + SIGPIPE;
  complain(fmt::format("cannot write the output: {}{}", std::strerror(error), outcome));
  return EXIT_FAILURE;
}

}  // namespace

void print_table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths;
  print_rows(rows, widths);
}

void Table::add(Row row) {
  constexpr std::size_t page_rows = 1000;
  rows_.push_back(std::move(row));
  if (rows_.size() == page_rows) flush();
}

void Table::flush() { print_rows(std::exchange(rows_, {}), widths_); }

std::string json_text(const nlohmann::ordered_json& value) {
  std::string text = value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  // That leaves DEL, which `as_one_line` would spell as JSON cannot, and U+0080 to U+009F.
  boost::algorithm::replace_all(text, "\x7f", R"(\u007f)");
  return remote::as_one_line(text);
}

void print_json(const nlohmann::ordered_json& value) { fmt::print("{}\n", json_text(value)); }

void complain(std::string_view message) {
  std::string text = "perdure: ";
  for (const auto line : std::views::split(message, '\n')) {
    text += remote::as_one_line(std::string_view(line)) + '\n';
  }
  std::ignore = std::fputs(text.c_str(), stderr);
}

Result<> sync_output(int fd) {
  if (::fdatasync(fd) == 0 || errno == EINVAL || errno == EROFS) return {};
  return fail_errno("cannot sync the output");
}

int with_output_checked(const std::function<int()>& command) {
  int status = 0;
  try {
    status = command();
  } catch (const std::system_error& error) {
    // That is how fmt::print reports a failed write.
    if (std::ferror(stdout) == 0 && std::ferror(stderr) == 0) throw;
    return report_lost_output(error.code().value(), "");
  }
  if (status != 0) return status;
  errno = EIO;
  if (std::fflush(stdout) == 0 && std::ferror(stdout) == 0) return 0;
  return report_lost_output(errno, ". The command itself was carried out");
}

void Progress::show(std::string_view text) {
  const Instant now = Instant::clock::now();
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  if (text != shown_) {
    shown_ = text;
    shown_since_ = now;
    // A line that wraps could not be erased.
    constexpr std::size_t columns_max = 79;
    const std::string line = "\r\033[K" + remote::as_one_line(text).substr(0, columns_max);
    if (is_terminal) std::ignore = std::fputs(line.c_str(), stderr);
  } else if (!is_terminal && !text.empty() && now - shown_since_.value_or(now) >= long_wait) {
    shown_since_.reset();
    complain(text);
  }
}

}  // namespace perdure::cli
