#include "kit/sqlite/statement_queue.h"

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <protozero/pbf_builder.hpp>
#include <span>

namespace perdure::kit::sqlite {
namespace {

using Writer = protozero::pbf_builder<StatementField>;

/// However short, a statement changes a row and its indexes.
constexpr std::size_t statement_weight = 96;
/// One large batch does not keep its memory for good.
constexpr std::size_t idle_bytes_max = 1 << 20;

}  // namespace

void StatementQueue::add_argument(std::int64_t number) {
  Writer(bytes_).add_sint64(StatementField::number, number);
}

void StatementQueue::add_argument(std::string_view text) {
  Writer(bytes_).add_bytes(StatementField::text, text.data(), text.size());
}

void StatementQueue::add_argument(Blob blob) {
  Writer(bytes_).add_bytes(StatementField::blob, blob.bytes.data(), blob.bytes.size());
}

Ticket StatementQueue::add(const char* sql, std::uint16_t arguments) {
  const std::size_t number =
      std::ranges::find(texts_, sql, &std::string_view::data) - texts_.begin();
  if (number == texts_.size()) texts_.emplace_back(sql);
  Writer(bytes_).add_uint64(StatementField::run, number);
  statements_.push_back(
      {.end = bytes_.size(), .text = static_cast<std::uint32_t>(number), .arguments = arguments});
  return Ticket{first_ticket_ + size() - 1};
}

void StatementQueue::add_text(std::string_view sql) {
  Writer(bytes_).add_bytes(StatementField::run_text, sql.data(), sql.size());
  statements_.push_back({.end = bytes_.size()});
  deferred_from_ = size();
}

std::optional<std::uint32_t> StatementQueue::text_of(std::size_t index) const {
  const std::uint32_t text = statements_[index].text;
  return text == never ? std::nullopt : std::optional(text);
}

void StatementQueue::supersede(Ticket earlier) {
  // One that is committed already wraps round.
  const std::uint64_t index = earlier.value() - first_ticket_;
  if (index < deferred_from_ || index >= size() || statements_[index].moot_from != never) return;
  statements_[index].moot_from = size();
  moot_.push_back(index);
  moot_weight_ += weight_of(index, index + 1);
}

std::string_view StatementQueue::bytes(std::size_t first, std::size_t end) const {
  const auto start_of = [&](std::size_t index) {
    return index == 0 ? 0 : statements_[index - 1].end;
  };
  return std::string_view(bytes_).substr(start_of(first), start_of(end) - start_of(first));
}

std::size_t StatementQueue::weight_of(std::size_t first, std::size_t end) const {
  return bytes(first, end).size() + (end - first) * statement_weight;
}

std::string StatementQueue::encode_texts(std::size_t first) const {
  std::string fields;
  for (std::size_t number = first; number < texts_.size(); ++number) {
    Writer(fields).add_bytes(StatementField::sql, texts_[number].data(), texts_[number].size());
  }
  return fields;
}

std::string StatementQueue::encode_texts_used(std::size_t first) const {
  boost::container::small_vector<std::string_view, 64> used;
  for (const Statement& statement : std::span(statements_).subspan(first)) {
    if (statement.text == never) continue;
    if (statement.text >= used.size()) used.resize(statement.text + 1, "");
    used[statement.text] = texts_[statement.text];
  }
  std::string fields;
  for (const std::string_view text : used) {
    Writer(fields).add_bytes(StatementField::sql, text.data(), text.size());
  }
  return fields;
}

std::string StatementQueue::encode_live() const {
  std::string fields = encode_texts(0);
  for (std::size_t index = 0; index < size(); ++index) {
    if (!is_moot(index, size())) fields += bytes(index, index + 1);
  }
  return fields;
}

std::vector<std::uint64_t> StatementQueue::superseded_since(std::size_t first) const {
  std::vector<std::uint64_t> distances;
  for (auto index = moot_.rbegin(); index != moot_.rend() && !is_moot(*index, first); ++index) {
    distances.push_back(size() - 1 - *index);
  }
  return distances;
}

void StatementQueue::truncate(std::size_t size) {
  for (; !moot_.empty() && !is_moot(moot_.back(), size); moot_.pop_back()) {
    moot_weight_ -= weight_of(moot_.back(), moot_.back() + 1);
    statements_[moot_.back()].moot_from = never;
  }
  bytes_.resize(bytes(0, size).size());
  statements_.resize(size);
  deferred_from_ = std::min(deferred_from_, size);
}

void StatementQueue::drop(std::size_t count) {
  std::erase_if(moot_, [&](std::size_t index) {
    if (index < count) moot_weight_ -= weight_of(index, index + 1);
    return index < count;
  });
  for (std::uint32_t& index : moot_) index -= count;
  const std::size_t dropped_bytes = bytes(0, count).size();
  bytes_.erase(0, dropped_bytes);
  statements_.erase(statements_.begin(), statements_.begin() + static_cast<std::ptrdiff_t>(count));
  for (Statement& statement : statements_) {
    statement.end -= dropped_bytes;
    if (statement.moot_from != never) statement.moot_from -= count;
  }
  first_ticket_ += count;
  deferred_from_ -= std::min(deferred_from_, count);
  if (bytes_.empty() && bytes_.capacity() > idle_bytes_max) bytes_.shrink_to_fit();
}

}  // namespace perdure::kit::sqlite
