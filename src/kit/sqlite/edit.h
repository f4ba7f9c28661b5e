#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "kit/sqlite/objects.h"

namespace perdure::kit::sqlite {

/// Sets a range of an object's bytes, whatever they were. So the edits since any point may be made
/// again on files that have some of them already.
///
/// It is stored as a StatementField::edit: a message of these five fields, numbered from 1.
struct Edit {
  std::uint64_t object = 0;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  /// Empty for zeros.
  std::string_view bytes;
  /// It leaves the bytes as they are, and only takes their space.
  bool is_allocation = false;

  [[nodiscard]] std::uint64_t end() const { return offset + size; }
  [[nodiscard]] bool is_truncation() const { return bytes.empty() && end() == Objects::size_max; }
  /// `target` has its object's bytes from `at` on.
  void lay_over(std::string& target, std::uint64_t at) const;
  void append_to(std::string& fields) const;
};

/// The edits among these StatementFields, in order.
Result<> for_each_edit(std::string_view fields, const std::function<Result<>(const Edit&)>& visit);

}  // namespace perdure::kit::sqlite
