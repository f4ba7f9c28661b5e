#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

namespace perdure::cli {

using Row = std::vector<std::string>;

/// Prints aligned columns to standard output. The first row is the heading.
void print_table(const std::vector<Row>& rows);

/// Prints one line to standard output. Bytes that are not UTF-8 become U+FFFD.
void print_json(const nlohmann::ordered_json& value);

/// One line on standard error that is rewritten as work goes on, and erased at the end. It shows
/// only on a terminal.
class Progress {
 public:
  Progress() = default;
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress() { show(""); }

  void show(std::string_view text);

 private:
  std::string shown_;
};

}  // namespace perdure::cli
