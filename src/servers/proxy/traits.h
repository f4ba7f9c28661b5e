#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "servers/proxy/tokens.h"

namespace perdure::servers::proxy {

/// How long a change of a setting holds. Both bits together mean that it is not known.
enum Scope : std::uint8_t { local_scope = 1, session_scope = 2 };
/// By the setting's name in lower case, or `any_setting`.
using Scopes = std::map<std::string, int>;
inline constexpr const char* any_setting = "*";

/// What a text of SQL shows of its effects on the session.
struct Traits {
  void add(const Traits& other);
  /// It has none but its calls.
  [[nodiscard]] bool is_plain() const;

  /// Empty, or the name of something in it that cannot be rebuilt.
  std::string refusal;
  /// That is a change, though PostgreSQL gives it no transaction ID until the commit.
  bool notifies = false;
  /// It runs SQL that its text does not show, which may do anything.
  bool makes_sql = false;
  /// It may do what no rollback undoes, such as run a program.
  bool acts_outside = false;
  /// It may change what runs unseen: a function, a trigger, a view or their like.
  bool defines_code = false;
  Scopes settings;
  /// For each set_config whose name is a parameter, by its number from 0.
  std::map<int, int> setting_parameters;
  /// The functions that it may call, without their schemas.
  std::set<std::string> calls;
  /// Every name in it. SQL can use a function with no brackets after it.
  std::set<std::string> words;
};

/// One statement's tokens. Past their ends, there are empty ones.
struct Tokens {
  [[nodiscard]] Token operator[](std::size_t index) const {
    return index < all.size() ? all[index] : Token{};
  }
  [[nodiscard]] bool has_any(std::initializer_list<std::string_view> words) const;
  [[nodiscard]] bool has_pair(std::string_view first, std::string_view second) const;

  std::span<const Token> all;
};

[[nodiscard]] Traits traits_of_statement(Tokens tokens);
/// For a function or a DO block. It looks into strings too, which EXECUTE may run.
[[nodiscard]] Traits traits_of_body(const std::string& body);

}  // namespace perdure::servers::proxy
