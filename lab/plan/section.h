#pragma once

#include <toml++/toml.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace perdure::lab {

/// The values that a number may take, both ends included.
struct Range {
  double least = 0;
  double most = 0;
};

/// Reads one table of a TOML file. A key that is absent leaves its variable as it was. The file's
/// first problem is kept, with its line, and reading carries on harmlessly after it.
class Section {
 public:
  /// `problem` is shared by all the sections of a file, and must outlive them.
  Section(const toml::table& table, std::string name, std::optional<Error>& problem)
      : table_(table), name_(std::move(name)), problem_(problem) {}

  [[nodiscard]] bool has(std::string_view key) const { return table_.contains(key); }
  [[nodiscard]] std::vector<std::string> keys() const;

  void number(std::string_view key, Range range, double& value);
  void number(std::string_view key, Range range, int& value);
  void number(std::string_view key, std::uint64_t& value);
  /// The index of the key's value among `words`, in any letter case.
  std::optional<std::size_t> word(std::string_view key, std::span<const std::string_view> words);

  void flag(std::string_view key, bool& value);
  void strings(std::string_view key, std::vector<std::string>& values);

  /// Calls `read` with the table under `key`, if there is one.
  template <typename Read>
  void table(std::string_view key, Read read) {
    if (const toml::node* node = find(key)) descend(*node, key, read);
  }

  /// Calls `read` with each table of the array under `key`.
  template <typename Read>
  void tables(std::string_view key, Read read) {
    const toml::node* node = find(key);
    if (node == nullptr) return;
    if (!node->is_array()) return complain(key, "must be a list, such as [{ ... }, { ... }]");
    for (const toml::node& item : *node->as_array()) descend(item, key, read);
  }

  /// Reports "NAME.KEY TEXT" at the key's line, or at the table's if the key is absent.
  void complain(std::string_view key, std::string_view text);
  /// Call last: complains of any key that nobody asked for.
  void refuse_other_keys();

 private:
  template <typename Read>
  void descend(const toml::node& node, std::string_view key, Read& read) {
    if (!node.is_table()) return complain(key, "must be a table, such as { key = value }");
    Section inner(*node.as_table(), full_name(key), problem_);
    read(inner);
    inner.refuse_other_keys();
  }

  const toml::node* find(std::string_view key);
  [[nodiscard]] std::string full_name(std::string_view key) const;

  const toml::table& table_;
  std::string name_;
  std::optional<Error>& problem_;
  std::vector<std::string> known_;
};

/// "SOURCE:LINE: TEXT"
Error problem_at(const toml::source_region& place, std::string_view text);

}  // namespace perdure::lab
