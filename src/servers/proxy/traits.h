#pragma once

#include <map>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "servers/proxy/tokens.h"

namespace perdure::servers::proxy {

/// How long a change of a setting holds. Both bits together mean that it is not known.
enum Scope : std::uint8_t { local_scope = 1, session_scope = 2 };
/// By the setting's name in lower case, or `any_setting`.
using Scopes = std::map<std::string, int>;
inline constexpr const char* any_setting = "*";

/// What some SQL may do.
enum class Deed : std::uint8_t {
  /// That is a change, though PostgreSQL gives it no transaction ID until the commit.
  notifies,
  /// It runs SQL that its text does not show, which may do anything.
  makes_sql,
  /// Not even that SQL's first word is shown.
  runs_data,
  /// It does what no rollback undoes, such as run a program.
  acts_outside,
  /// It changes what runs unseen: a function, a trigger, a view or their like.
  defines_code,
  /// It reads a table, other than the rows that it changes.
  reads,
  writes,
  /// What it writes depends on what it reads, and the client is not shown that.
  copies,
  truncates,
  /// With LOCK, or with FOR UPDATE and its like. Such a lock may guard anything.
  asks_for_lock,
  locks_session,
  unlocks_session,
  /// It makes a temporary object, a held cursor or a prepared statement.
  leaves_state,
  /// It uses what an extension keeps in the backend's memory, which nothing can read back.
  uses_private_state,
  takes_snapshot,
  imports_snapshot,
  /// The transaction's modes are its isolation level, READ ONLY and DEFERRABLE.
  sets_modes,
  sets_modes_after_query,
};

/// What a text of SQL shows of its effects on the session.
struct Traits {
  /// `other` runs after this, or inside it.
  void add(const Traits& other);
  void note(Deed deed, bool holds = true) {
    deeds |= (holds ? 1U : 0U) << std::to_underlying(deed);
  }
  /// `name` is in lower case.
  void note_change(const std::string& name, int scope);
  void forget(Deed deed) { deeds &= ~(1U << std::to_underlying(deed)); }
  [[nodiscard]] bool has(Deed deed) const { return (deeds >> std::to_underlying(deed) & 1) != 0; }
  /// It has none but its calls.
  [[nodiscard]] bool is_plain() const;

  /// Empty, or the name of something in it that cannot be rebuilt.
  std::string refusal;
  /// A bit for each Deed.
  std::uint32_t deeds = 0;
  Scopes settings;
  /// For each set_config whose name is a parameter, by its number from 0. One that is only read, by
  /// current_setting, has no scope.
  std::map<int, int> setting_parameters;
  /// The custom settings that it reads, or `any_setting`.
  std::set<std::string> settings_read;
  /// The functions that it may call, without their schemas.
  std::set<std::string> calls;
  /// Without their schemas.
  std::set<std::string> tables_read;
  /// Each is a name and its schema, which is empty if none is given.
  std::set<std::pair<std::string, std::string>> tables_written;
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

[[nodiscard]] bool is_ascii(std::string_view text);
/// What a name has in common with itself in any other encoding.
[[nodiscard]] std::string outline_of(std::string_view name);
/// For SQL that was not read in the client's encoding, so that such a name could not be sent back.
void refuse_unspellable_settings(Traits& traits);

}  // namespace perdure::servers::proxy
