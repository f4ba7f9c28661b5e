#include "kit/sqlite/text_table.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <protozero/varint.hpp>

namespace perdure::kit::sqlite {

void TextTable::open() {
  if (!db_.has_table("kit_texts")) {
    db_.run("CREATE TABLE kit_texts (id INTEGER PRIMARY KEY, sql TEXT)");
  }
  db_.each<std::uint64_t, std::string>(
      "SELECT id, sql FROM kit_texts",
      [&](std::uint64_t number, std::string sql) { texts_.emplace(number, std::move(sql)); });
  is_open_ = true;
}

void TextTable::number_new_texts() {
  const std::vector<std::string_view>& queued = db_.deferred().texts();
  std::uint64_t last = texts_.empty() ? 0 : texts_.rbegin()->first;
  unlogged_.clear();
  // The statement below has a text too, which may add to `queued`.
  for (std::size_t index = numbers_.size(); is_open_ && index < queued.size(); ++index) {
    const auto known =
        std::ranges::find_if(texts_, [&](const auto& one) { return one.second == queued[index]; });
    unlogged_.push_back(known == texts_.end() ? ++last : known->first);
    if (known == texts_.end())
      db_.defer("INSERT INTO kit_texts VALUES (?, ?)", last, queued[index]);
  }
}

std::optional<std::string> TextTable::encode_numbers(std::size_t first) const {
  const StatementQueue& queue = db_.deferred();
  boost::container::small_vector<std::uint64_t, 64> used;
  for (std::size_t index = first; index < queue.size(); ++index) {
    const auto text = queue.text_of(index);
    if (!text) continue;
    if (*text >= numbers_.size()) return std::nullopt;
    if (*text >= used.size()) used.resize(*text + 1);
    used[*text] = numbers_[*text];
  }
  std::string bytes;
  for (const std::uint64_t number : used)
    protozero::write_varint(std::back_inserter(bytes), number);
  return bytes;
}

void TextTable::decode_numbers(std::string_view numbers, std::vector<std::string_view>& texts) {
  const char* const end = numbers.data() + numbers.size();
  for (const char* next = numbers.data(); next != end;) {
    const std::uint64_t number = protozero::decode_varint(&next, end);
    texts.push_back(number == 0 ? "" : text_of(number));
  }
}

void TextTable::on_logged() {
  for (const std::uint64_t number : std::exchange(unlogged_, {})) {
    texts_.try_emplace(number, db_.deferred().texts()[numbers_.size()]);
    numbers_.push_back(number);
  }
}

std::string_view TextTable::text_of(std::uint64_t number) {
  if (const auto known = texts_.find(number); known != texts_.end()) return known->second;
  auto text = db_.value<std::string>("SELECT sql FROM kit_texts WHERE id = ?", number);
  if (text) return texts_.emplace(number, *std::move(text)).first->second;
  db_.report_damage();
  return {};
}

}  // namespace perdure::kit::sqlite
