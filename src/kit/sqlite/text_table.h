#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "kit/sqlite/database.h"

namespace perdure::kit::sqlite {

/// The table `kit_texts` of a replicated volume, which numbers the texts of its deferred
/// statements. A record has a text in full only until a logged statement has put it there. So every
/// copy, however it was made, knows the numbers of the records that it has yet to apply.
class TextTable {
 public:
  explicit TextTable(Database& database) : db_(database) {}

  /// For a server, in a batch. Until then it numbers nothing.
  void open();
  /// Defers the statements that number those of the queue's texts which have no number.
  void number_new_texts();
  /// Changes::text_numbers for the queue's statements from `first` on, if all their texts have one.
  [[nodiscard]] std::optional<std::string> encode_numbers(std::size_t first) const;
  /// The batch is a record now, so later ones may use its numbers.
  void on_logged();

  /// For a standby: appends the texts that those stand for. They last as long as this.
  void decode_numbers(std::string_view numbers, std::vector<std::string_view>& texts);

 private:
  /// Empty after a failure.
  [[nodiscard]] std::string_view text_of(std::uint64_t number);

  Database& db_;
  std::map<std::uint64_t, std::string> texts_;
  bool is_open_ = false;
  /// Of the queue's first texts, and of those that follow them.
  std::vector<std::uint64_t> numbers_;
  std::vector<std::uint64_t> unlogged_;
};

}  // namespace perdure::kit::sqlite
