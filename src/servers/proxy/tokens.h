#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace perdure::servers::proxy {

struct Token {
  enum class Type : std::uint8_t { other, word, unicode_escaped, string };

  /// It is this key word or sign, which is given in lower case.
  [[nodiscard]] bool is(std::string_view word) const;
  [[nodiscard]] bool is_any(std::initializer_list<std::string_view> words) const;
  /// A word as PostgreSQL folds it, or a string's content. Backslashes stay as they are.
  [[nodiscard]] std::string value() const;

  std::string_view text;
  Type type = Type::other;
};

/// By PostgreSQL's own scanner, without the comments. They point into `sql`.
Result<std::vector<Token>> scan(const std::string& sql);
/// By PostgreSQL's own parser.
Result<> check_syntax(const std::string& sql);

}  // namespace perdure::servers::proxy
