#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace perdure::cli {

using Row = std::vector<std::string>;

/// Prints aligned columns to standard output. The first row is the heading. Control characters
/// become escapes, since programs choose names.
void print_table(const std::vector<Row>& rows);

/// The same for any number of rows, which it prints a page at a time. A later page may widen a
/// column.
class Table {
 public:
  void add(Row row);
  /// Prints the rest.
  void flush();

 private:
  std::vector<Row> rows_;
  std::vector<std::size_t> widths_;
};

/// Bytes that are not UTF-8 become U+FFFD.
std::string json_text(const nlohmann::ordered_json& value);

/// Prints that as one line to standard output.
void print_json(const nlohmann::ordered_json& value);

/// Prints "perdure: MESSAGE" to standard error. Control characters but line ends become escapes.
void complain(std::string_view message);

/// Waits until what was written is on the disk, unless it went to the like of a pipe.
Result<> sync_output(int fd);

/// Runs a command and gives its exit status, which is not 0 if any of its output was lost.
int with_output_checked(const std::function<int()>& command);

/// A command that has got no further for this long says what it waits for.
inline constexpr Duration long_wait = 5s;

/// One line on standard error that is rewritten as work goes on, and erased at the end. Without a
/// terminal, a text is printed only if it is still being shown after a long wait.
class Progress {
 public:
  Progress() = default;
  Progress(const Progress&) = delete;
  Progress& operator=(const Progress&) = delete;
  ~Progress() { show(""); }

  void show(std::string_view text);

 private:
  std::string shown_;
  /// Empty once it has been printed.
  std::optional<Instant> shown_since_;
};

}  // namespace perdure::cli
