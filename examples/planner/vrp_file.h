#pragma once

#include <fmt/core.h>

#include <filesystem>
#include <map>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace planner {

/// The instance cannot be planned, now or later. The text names the cause, and the line if any.
struct Rejection : std::runtime_error {
  using std::runtime_error::runtime_error;
};

std::string_view trim(std::string_view text);

/// Some text, and the line that it stands on.
struct Text {
  std::string_view bytes;
  int line = 0;

  [[nodiscard]] std::vector<Text> words() const;
  [[nodiscard]] std::string upper() const;
  /// Fit to show in a message.
  [[nodiscard]] std::string quoted() const;
  [[nodiscard]] double number() const;
  [[nodiscard]] double non_negative() const;
  [[nodiscard]] int integer(std::string_view what, int least, int most) const;

  template <typename... Args>
  [[noreturn]] void reject(fmt::format_string<Args...> cause, Args&&... args) const {
    throw Rejection(
        fmt::format("line {}: {}", line, fmt::format(cause, std::forward<Args>(args)...)));
  }
};

/// A `KEY : value` line, or a section's heading and its rows.
struct Field {
  std::string key;
  Text value;
  std::vector<Text> rows;
};

/// The layout of a TSPLIB file, without its meaning. Keys may come in any order and letter case.
class VrpFile {
 public:
  explicit VrpFile(const std::filesystem::path& path);
  VrpFile(const VrpFile&) = delete;
  VrpFile& operator=(const VrpFile&) = delete;

  /// Null if the file does not have it.
  [[nodiscard]] const Field* find(const std::string& key) const;
  [[nodiscard]] const Field& require(const std::string& key) const;

 private:
  Field& add_field(Text line);

  std::string bytes_;
  std::map<std::string, Field> fields_;
  int lines_ = 0;
};

}  // namespace planner
