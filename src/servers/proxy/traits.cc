#include "servers/proxy/traits.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <charconv>

namespace perdure::servers::proxy {
namespace {

using Type = Token::Type;

/// Strings within strings are looked into this far.
constexpr int nesting_max = 2;

/// `at` is the word SET or RESET.
void read_set(Tokens tokens, std::size_t at, Traits& traits) {
  const int scope = tokens[++at].is("local") ? local_scope : session_scope;
  while (tokens[at].is_any({"local", "session"}) && !tokens[at + 1].is(".")) ++at;
  if (tokens[at].type != Type::word) return;
  std::string name = tokens[at].value();
  for (; tokens[at + 1].is("."); at += 2) name += "." + tokens[at + 2].value();
  static const std::map<std::string, std::string> other_spellings{
      {"all", any_setting},
      {"authorization", "session_authorization"},
      {"characteristics", any_setting},
      {"names", "client_encoding"},
      {"schema", "search_path"},
      {"time", "timezone"},
      {"xml", "xmloption"}};
  if (name == "seed") traits.refusal = "SET seed";
  if (name == "transaction" || name == "constraints") return;
  if (name.ends_with('.')) {
    if (scope != local_scope) traits.refusal = "SET with a computed name";
    name = any_setting;
  }
  const auto other = other_spellings.find(name);
  traits.settings[other == other_spellings.end() ? boost::to_lower_copy(name) : other->second] |=
      scope;
}

/// The arguments of the call whose name is at `at`.
std::vector<Tokens> arguments_of(Tokens tokens, std::size_t at) {
  std::vector<Tokens> arguments;
  std::size_t first = at + 2;
  for (std::size_t depth = 1, next = first; depth > 0 && next < tokens.all.size(); ++next) {
    if (tokens[next].is_any({"(", "["})) ++depth;
    if (tokens[next].is_any({")", "]"})) --depth;
    if (depth > 1 || (depth == 1 && !tokens[next].is(","))) continue;
    arguments.push_back({tokens.all.subspan(first, next - first)});
    first = next + 1;
  }
  return arguments;
}

/// Its one token, if it has no other but a cast.
Token plain(Tokens argument) {
  const bool is_cast = argument.all.size() == 3 && argument[1].is("::");
  return argument.all.size() == 1 || is_cast ? argument[0] : Token{};
}

void read_set_config(Tokens tokens, std::size_t at, bool has_parameters, Traits& traits) {
  const std::vector<Tokens> arguments = arguments_of(tokens, at);
  if (arguments.size() != 3) return;
  const Token name = plain(arguments[0]);
  const Token is_local = plain(arguments[2]);
  const int scope = is_local.is_any({"true", "'t'", "'true'"})     ? local_scope
                    : is_local.is_any({"false", "'f'", "'false'"}) ? session_scope
                                                                   : local_scope | session_scope;
  if (name.type == Type::string) {
    traits.settings[boost::to_lower_copy(name.value())] |= scope;
  } else if (int number = 0; has_parameters && name.text.starts_with('$')) {
    std::from_chars(name.text.begin() + 1, name.text.end(), number);
    traits.setting_parameters[number - 1] |= scope;
  } else {
    traits.settings[any_setting] |= scope;
    // Nothing lists a custom setting, so its name must be seen.
    const auto is_listing = [](const Token& token) { return token.is("pg_settings"); };
    if (scope != local_scope && std::ranges::none_of(tokens.all, is_listing)) {
      traits.refusal = "set_config with a computed name, unless it is local";
    }
  }
}

void read_calls(Tokens tokens, bool has_parameters, Traits& traits) {
  for (std::size_t at = 0; at < tokens.all.size(); ++at) {
    if (tokens[at].type != Type::word || !tokens[at + 1].is("(")) continue;
    const std::string& name = *traits.calls.insert(tokens[at].value()).first;
    traits.notifies |= name == "pg_notify";
    // A seed cannot be read back.
    if (name == "setseed") traits.refusal = name;
    if (name == "set_config") read_set_config(tokens, at, has_parameters, traits);
  }
}

/// `at` is the first word of a statement.
void read_command(Tokens tokens, std::size_t at, Traits& traits) {
  if (tokens[at].is_any({"set", "reset"})) read_set(tokens, at, traits);
  traits.notifies |= tokens[at].is("notify");
}

/// A COPY to a file, or to or from a program.
bool copies_outside(Tokens tokens) {
  bool is_in_copy = false;
  for (std::size_t at = 0; at < tokens.all.size(); ++at) {
    if (tokens[at].is_any({"copy", ";"})) is_in_copy = tokens[at].is("copy");
    if (is_in_copy && ((tokens[at].is("to") && !tokens[at + 1].is_any({"stdout", "stdin"})) ||
                       (tokens[at].is("from") && tokens[at + 1].is("program")))) {
      return true;
    }
  }
  return false;
}

void read_words(Tokens tokens, Traits& traits) {
  for (const Token& token : tokens.all) {
    if (token.type == Type::word) traits.words.insert(token.value());
    // Its escapes could spell any name.
    traits.makes_sql |= token.type == Type::unicode_escaped;
  }
}

/// Token::value knows neither escapes nor a string that goes on after a line break.
bool is_read_exactly(const Token& string) {
  if (string.text.starts_with('$')) return true;
  const std::string single_quotes = boost::erase_all_copy(std::string(string.text), "''");
  return !string.text.contains('\\') && std::ranges::count(single_quotes, '\'') <= 2;
}

/// A function or a DO block that PostgreSQL does not confine to the database.
bool has_untrusted_language(Tokens tokens) {
  for (std::size_t at = 0; at < tokens.all.size(); ++at) {
    if (!tokens[at].is("language")) continue;
    const std::string name = tokens[at + 1].value();
    if (name != "sql" && name != "plpgsql") return true;
  }
  return false;
}

/// The string at `at` begins a SET, and the name is filled in or appended later.
bool begins_computed_set(Tokens tokens, std::size_t at) {
  if (!tokens[at - 1].is_any({"execute", ":=", "="}) &&
      (!tokens[at - 2].is_any({"format", "concat"}) || tokens[at - 3].is("||"))) {
    return false;
  }
  const std::string text = tokens[at].value();
  const std::vector<Token> all = scan(text).value_or(std::vector<Token>());
  const Tokens inner{all};
  const Token name = inner[inner[1].is("session") ? 2 : 1];
  return inner[0].is("set") && text.contains(' ') && (name.text.empty() || name.is("%"));
}

void read_body(const std::string& body, int nesting, Traits& traits) {
  // A body in another language may be no SQL at all.
  const Result<std::vector<Token>> scanned = scan(body);
  const std::vector<Token> all = scanned.value_or(std::vector<Token>());
  const Tokens tokens{all};
  read_calls(tokens, false, traits);
  if (nesting == 0) {
    read_words(tokens, traits);
    traits.acts_outside |= copies_outside(tokens);
    traits.makes_sql |= !scanned || tokens.has_any({"execute"}) ||
                        (tokens.has_any({"create", "alter"}) &&
                         tokens.has_any({"function", "procedure", "extension"}));
  }
  for (std::size_t at = 0; at < all.size(); ++at) {
    if (all[at].type == Type::string && nesting < nesting_max) {
      read_body(all[at].value(), nesting + 1, traits);
      if (begins_computed_set(tokens, at)) traits.refusal = "SET with a computed name";
    }
    if (at > 0 && !all[at - 1].is_any({";", "begin", "atomic", "then", "else", "loop"})) continue;
    read_command(tokens, at, traits);
    traits.makes_sql |= nesting == 0 && all[at].is("do");
    if (nesting == 0 && all[at].is("listen") && (tokens[at + 2].is(";") || at + 2 == all.size())) {
      traits.refusal = "LISTEN";
    }
  }
}

/// Of a statement whose strings are code.
Traits traits_of_bodies(Tokens tokens) {
  Traits traits{.acts_outside = has_untrusted_language(tokens)};
  for (const Token& token : tokens.all) {
    if (token.type != Type::string) continue;
    read_body(token.value(), 0, traits);
    traits.makes_sql |= !is_read_exactly(token);
  }
  return traits;
}

std::string refusal_of(Tokens tokens) {
  if (tokens[0].is("listen")) return "LISTEN";
  if (tokens[0].is("load")) return "LOAD";
  if (tokens[0].is("declare") && tokens.has_pair("with", "hold")) return "a cursor WITH HOLD";
  if ((tokens[0].is_any({"commit", "rollback"}) && tokens[1].is("prepared")) ||
      (tokens[0].is("prepare") && tokens[1].is("transaction") && !tokens[2].is_any({"as", "("}))) {
    return "two-phase commit (PREPARE TRANSACTION)";
  }
  std::size_t at = 1;
  while (tokens[at].is_any({"or", "replace", "global", "local"})) ++at;
  return tokens[0].is("create") && tokens[at].is_any({"temp", "temporary"})
             ? "a temporary table or other temporary object"
             : "";
}

}  // namespace

void Traits::add(const Traits& other) {
  if (refusal.empty()) refusal = other.refusal;
  notifies |= other.notifies;
  makes_sql |= other.makes_sql;
  acts_outside |= other.acts_outside;
  defines_code |= other.defines_code;
  for (const auto& [name, scope] : other.settings) settings[name] |= scope;
  calls.insert(other.calls.begin(), other.calls.end());
  words.insert(other.words.begin(), other.words.end());
}

bool Traits::is_plain() const {
  return refusal.empty() && !notifies && !makes_sql && !acts_outside && settings.empty();
}

bool Tokens::has_any(std::initializer_list<std::string_view> words) const {
  return std::ranges::any_of(all, [&](const Token& token) { return token.is_any(words); });
}

bool Tokens::has_pair(std::string_view first, std::string_view second) const {
  return std::ranges::adjacent_find(all, [&](const Token& one, const Token& next) {
           return one.is(first) && next.is(second);
         }) != all.end();
}

Traits traits_of_statement(Tokens tokens) {
  Traits traits{.refusal = refusal_of(tokens)};
  read_words(tokens, traits);
  // These name functions, and do not run them, but for CREATE TABLE AS and its like.
  const bool fills_table =
      tokens[0].is("create") &&
      tokens[tokens[1].is("unlogged") ? 2 : 1].is_any({"table", "materialized"}) &&
      tokens.has_any({"as"});
  if (!fills_table && tokens[0].is_any({"create", "alter", "drop", "grant", "revoke", "comment"})) {
    traits.defines_code = true;
    // The same transaction may go on to call what it has made.
    traits.acts_outside = tokens[1].is("extension");
    if (!tokens[0].is("create")) return traits;
    if (!tokens[tokens[1].is("or") ? 3 : 1].is_any({"function", "procedure"})) return traits;
    Traits made = traits_of_bodies(tokens);
    traits.acts_outside = made.acts_outside;
    traits.makes_sql |= made.makes_sql;
    traits.words.merge(made.words);
    return traits;
  }
  traits.acts_outside = copies_outside(tokens);
  // As in EXPLAIN ANALYZE EXECUTE.
  traits.makes_sql |= tokens[0].is_any({"explain", "create"}) && tokens.has_any({"execute"});
  read_command(tokens, 0, traits);
  read_calls(tokens, !tokens[0].is("prepare"), traits);
  for (const char* name : {"pg_advisory_lock", "pg_advisory_lock_shared", "pg_try_advisory_lock",
                           "pg_try_advisory_lock_shared"}) {
    if (traits.calls.contains(name)) traits.refusal = fmt::format("a session lock ({})", name);
  }
  if (tokens[0].is("do")) traits.add(traits_of_bodies(tokens));
  return traits;
}

Traits traits_of_body(const std::string& body) {
  Traits traits;
  read_body(body, 0, traits);
  return traits;
}

}  // namespace perdure::servers::proxy
