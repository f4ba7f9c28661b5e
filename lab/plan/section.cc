#include "lab/plan/section.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

namespace perdure::lab {

Error problem_at(const toml::source_region& place, std::string_view text) {
  return {EINVAL, fmt::format("{}:{}: {}", place.path ? *place.path : "", place.begin.line, text)};
}

std::vector<std::string> Section::keys() const {
  std::vector<std::string> names;
  for (const auto& [key, value] : table_) names.emplace_back(key.str());
  return names;
}

void Section::number(std::string_view key, Range range, double& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  const std::optional<double> given = node->value<double>();
  if (given && *given >= range.least && *given <= range.most) {
    value = *given;
  } else {
    complain(key, fmt::format("must be a number from {} to {}", range.least, range.most));
  }
}

void Section::number(std::string_view key, Range range, int& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  const std::optional<int> given = node->is_number() ? node->value<int>() : std::nullopt;
  if (given && *given >= range.least && *given <= range.most) {
    value = *given;
  } else {
    complain(key, fmt::format("must be a whole number from {} to {}", range.least, range.most));
  }
}

void Section::number(std::string_view key, std::uint64_t& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  const std::optional<std::int64_t> given = node->value_exact<std::int64_t>();
  if (given && *given >= 0) {
    value = *given;
  } else {
    complain(key, "must be a whole number, 0 or more");
  }
}

std::optional<std::size_t> Section::word(std::string_view key,
                                         std::span<const std::string_view> words) {
  const toml::node* node = find(key);
  if (node == nullptr) return std::nullopt;
  const std::string_view given = node->value_or(std::string_view());
  const auto match = std::ranges::find_if(
      words, [&](std::string_view word) { return boost::iequals(word, given); });
  if (match != words.end()) return match - words.begin();
  complain(key, fmt::format("must be one of \"{}\"", fmt::join(words, "\", \"")));
  return std::nullopt;
}

void Section::flag(std::string_view key, bool& value) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  if (!node->is_boolean()) return complain(key, "must be true or false");
  value = node->value_or(false);
}

void Section::strings(std::string_view key, std::vector<std::string>& values) {
  const toml::node* node = find(key);
  if (node == nullptr) return;
  if (!node->is_array() || !node->is_homogeneous(toml::node_type::string)) {
    return complain(key, R"(must be a list of one or more names, such as ["a", "b"])");
  }
  values.clear();
  for (const toml::node& item : *node->as_array()) values.emplace_back(item.value_or(""));
}

void Section::complain(std::string_view key, std::string_view text) {
  if (problem_) return;
  const toml::node* node = table_.get(key);
  problem_ = problem_at(node != nullptr ? node->source() : table_.source(),
                        fmt::format("{} {}", full_name(key), text));
}

void Section::refuse_other_keys() {
  for (const std::string& key : keys()) {
    if (std::ranges::find(known_, key) != known_.end()) continue;
    complain(key, fmt::format("is not a key that the lab implements; the keys here are {}",
                              fmt::join(known_, ", ")));
  }
}

const toml::node* Section::find(std::string_view key) {
  known_.emplace_back(key);
  return table_.get(key);
}

std::string Section::full_name(std::string_view key) const {
  return name_.empty() ? std::string(key) : fmt::format("{}.{}", name_, key);
}

}  // namespace perdure::lab
