#include "cli/output.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace perdure::cli {

namespace {

void print_rows(const std::vector<Row>& rows, std::vector<std::size_t>& widths) {
  for (const Row& row : rows) {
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

void Table::flush() {
  print_rows(rows_, widths_);
  rows_.clear();
}

std::string json_text(const nlohmann::ordered_json& value) {
  return value.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

void print_json(const nlohmann::ordered_json& value) { fmt::print("{}\n", json_text(value)); }

void Progress::show(std::string_view text) {
  const Instant now = Instant::clock::now();
  const bool is_terminal = ::isatty(STDERR_FILENO) != 0;
  if (text != shown_) {
    shown_ = text;
    shown_since_ = now;
    // A line that wraps could not be erased.
    constexpr std::size_t columns_max = 79;
    if (is_terminal) fmt::print(stderr, "\r\033[K{}", text.substr(0, columns_max));
  } else if (!is_terminal && !text.empty() && now - shown_since_.value_or(now) >= long_wait) {
    shown_since_.reset();
    fmt::print(stderr, "perdure: {}\n", text);
  }
}

}  // namespace perdure::cli
