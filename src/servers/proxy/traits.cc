#include "servers/proxy/traits.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/erase.hpp>
#include <charconv>
#include <functional>

#include "servers/proxy/data_flow.h"

namespace perdure::servers::proxy {
namespace {

using Type = Token::Type;

/// Strings within strings are looked into this far.
constexpr int nesting_max = 2;
constexpr const char* computed_set = "SET with a computed name";

constexpr std::array session_lockers{"pg_advisory_lock", "pg_advisory_lock_shared",
                                     "pg_try_advisory_lock", "pg_try_advisory_lock_shared"};

/// It leaves `at` on the name's last part.
std::string dotted_name(Tokens tokens, std::size_t& at) {
  std::string name = tokens[at].value();
  for (; tokens[at + 1].is("."); at += 2) name += "." + tokens[at + 2].value();
  return name;
}

/// `at` is the word SET or RESET.
void read_set(Tokens tokens, std::size_t at, Traits& traits) {
  ++at;
  const int scope = tokens[at].is("local") && !tokens[at + 1].is(".") ? local_scope : session_scope;
  while (tokens[at].is_any({"local", "session"}) && !tokens[at + 1].is(".")) ++at;
  if (tokens[at].type != Type::word) return;
  std::string name = dotted_name(tokens, at);
  static const std::map<std::string, std::string> other_spellings{
      {"all", any_setting},
      {"authorization", "session_authorization"},
      {"characteristics", any_setting},
      {"names", "client_encoding"},
      {"schema", "search_path"},
      {"time", "timezone"},
      {"xml", "xmloption"}};
  traits.note(Deed::sets_modes, name.starts_with("transaction"));
  traits.note(Deed::imports_snapshot, name == "transaction" && tokens[at + 1].is("snapshot"));
  if (name == "transaction" || name == "constraints") return;
  if (name.ends_with('.')) {
    if (scope != local_scope) traits.refusal = computed_set;
    name = any_setting;
  }
  const auto other = other_spellings.find(name);
  traits.note_change(other == other_spellings.end() ? boost::to_lower_copy(name) : other->second,
                     scope);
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
    const std::string key = boost::to_lower_copy(name.value());
    traits.note_change(key, scope);
    traits.note(Deed::sets_modes, key.starts_with("transaction"));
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

void read_current_setting(Tokens tokens, std::size_t at, bool has_parameters, Traits& traits) {
  const std::vector<Tokens> arguments = arguments_of(tokens, at);
  const Token name = arguments.empty() ? Token{} : plain(arguments[0]);
  if (int number = 0; has_parameters && name.type != Type::string && name.text.starts_with('$')) {
    std::from_chars(name.text.begin() + 1, name.text.end(), number);
    traits.setting_parameters.try_emplace(number - 1);
  } else if (name.type != Type::string) {
    traits.settings_read.insert(any_setting);
  } else if (name.text.contains('.')) {
    traits.settings_read.insert(boost::to_lower_copy(name.value()));
  }
}

void read_calls(Tokens tokens, bool has_parameters, Traits& traits) {
  for (std::size_t at = 0; at < tokens.all.size(); ++at) {
    if (tokens[at].type != Type::word || !tokens[at + 1].is("(")) continue;
    const std::string& name = *traits.calls.insert(tokens[at].value()).first;
    traits.note(Deed::notifies, name == "pg_notify");
    // Any role may call it, so it counts in a string too.
    traits.note(Deed::acts_outside, name == "setval");
    traits.note(Deed::locks_session, std::ranges::count(session_lockers, name) > 0);
    traits.note(Deed::unlocks_session, name.starts_with("pg_advisory_unlock"));
    if (name == "current_setting") read_current_setting(tokens, at, has_parameters, traits);
    if (name == "set_limit") traits.settings["pg_trgm.similarity_threshold"] |= session_scope;
    // A seed cannot be read back.
    if (name == "setseed") traits.refusal = name;
    if (name == "set_config") read_set_config(tokens, at, has_parameters, traits);
  }
}

bool creates_temporary(Tokens tokens, std::size_t at) {
  if (!tokens[at++].is("create")) return false;
  while (tokens[at].is_any({"or", "replace", "global", "local"})) ++at;
  return tokens[at].is_any({"temp", "temporary"});
}

/// `at` is the first word of a statement.
void read_command(Tokens tokens, std::size_t at, Traits& traits) {
  if (tokens[at].is_any({"set", "reset"})) read_set(tokens, at, traits);
  traits.note(Deed::notifies, tokens[at].is("notify"));
  traits.note(Deed::asks_for_lock, tokens[at].is("lock"));
  traits.note(Deed::copies, tokens[at].is("refresh"));
  traits.note(Deed::writes, tokens[at].is("create"));
  traits.note(Deed::leaves_state,
              creates_temporary(tokens, at) ||
                  (tokens[at].is("prepare") && tokens[at + 2].is_any({"as", "("})));
  if (!tokens[at++].is("show")) return;
  const std::string name = boost::to_lower_copy(dotted_name(tokens, at));
  if (name.contains('.')) traits.settings_read.insert(name);
}

/// A COPY to or from a file or a program.
bool copies_outside(Tokens tokens) {
  bool is_in_copy = false;
  for (std::size_t at = 0; at < tokens.all.size(); ++at) {
    if (tokens[at].is_any({"copy", ";"})) is_in_copy = tokens[at].is("copy");
    if (is_in_copy && ((tokens[at].is("to") && !tokens[at + 1].is_any({"stdout", "stdin"})) ||
                       (tokens[at].is("from") &&
                        (tokens[at + 1].is("program") || tokens[at + 1].type == Type::string)))) {
      return true;
    }
  }
  return false;
}

void read_words(Tokens tokens, Traits& traits) {
  for (const Token& token : tokens.all) {
    if (token.type == Type::word) traits.words.insert(token.value());
    // Its escapes could spell any name.
    traits.note(Deed::makes_sql, token.type == Type::unicode_escaped);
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

/// A piece of SQL that is put together at run time may end inside a quote.
std::vector<Token> scan_piece(std::string& text) {
  for (const std::string_view closing : {"", "'", "x\"", "$$"}) {
    if (Result<std::vector<Token>> tokens = scan(text += closing)) return *std::move(tokens);
    text.resize(text.size() - closing.size());
  }
  return {};
}

bool starts_statement(Tokens tokens, std::size_t at) {
  return at == 0 || tokens[at - 1].is_any({";", "begin", "atomic", "then", "else", "loop"});
}

/// The string at `at` starts what an EXECUTE runs, directly or through a variable.
bool starts_executed_text(Tokens tokens, std::size_t at) {
  if (tokens[at - 2].is_any({"format", "concat"})) at -= 2;
  if (!tokens[at - 1].is_any({":=", "=", "default"})) return tokens[at - 1].is("execute");
  while (!starts_statement(tokens, at) && !tokens[at - 1].is("declare")) --at;
  return tokens.has_pair("execute", tokens[at].text);
}

/// The string at `at` begins a SET, and the name is filled in or appended later.
bool begins_computed_set(Tokens tokens, std::size_t at) {
  std::string text = tokens[at].value();
  const std::vector<Token> all = scan_piece(text);
  const Tokens inner{all};
  const Token name = inner[inner[1].is("session") ? 2 : 1];
  return inner[0].is("set") && text.contains(' ') && (name.text.empty() || name.is("%"));
}

/// `at` is the word EXECUTE.
bool executes_data(Tokens tokens, std::size_t at) {
  const Token first = tokens[at + (tokens[at + 1].is("format") ? 3 : 1)];
  return first.type != Type::string || first.value().starts_with('%');
}

void read_body(std::string body, int nesting, Traits& traits);

/// In code that runs no SQL of its own making, a string is most likely plain text. A callee may run
/// it, so what it names is noted, but nothing is refused for it.
void read_string(std::string text, int nesting, Traits& traits) {
  if (traits.has(Deed::makes_sql)) return read_body(std::move(text), nesting, traits);
  Traits inner;
  read_body(std::move(text), nesting, inner);
  inner.settings.erase(any_setting);
  traits.note(Deed::acts_outside, inner.has(Deed::acts_outside));
  traits.add(
      {.settings = inner.settings, .settings_read = inner.settings_read, .calls = inner.calls});
}

void read_body(std::string body, int nesting, Traits& traits) {
  const std::size_t size = body.size();
  const std::vector<Token> all = scan_piece(body);
  const Tokens tokens{all};
  read_calls(tokens, false, traits);
  if (nesting == 0) {
    read_words(tokens, traits);
    traits.note(Deed::acts_outside, copies_outside(tokens));
    // A body in another language may be no SQL at all.
    const bool is_sql = body.size() == size && (!all.empty() || scan(body));
    traits.note(Deed::makes_sql, !is_sql || tokens.has_any({"execute"}) ||
                                     (tokens.has_any({"create", "alter"}) &&
                                      tokens.has_any({"function", "procedure", "extension"})));
  }
  if (nesting == 0 || traits.has(Deed::makes_sql)) read_data_flow(tokens, traits);
  traits.note(Deed::leaves_state,
              tokens.has_pair("cursor", "with") && tokens.has_pair("with", "hold"));
  for (std::size_t at = 0; at < all.size(); ++at) {
    const bool is_message = tokens[at - 1].is("raise") || tokens[at - 2].is("raise");
    if (all[at].type == Type::string && nesting < nesting_max && !is_message) {
      const std::string refusal_before = traits.refusal;
      read_string(all[at].value(), nesting + 1, traits);
      if (traits.has(Deed::makes_sql) && begins_computed_set(tokens, at))
        traits.refusal = computed_set;
      // 'Set manually.' is a message. If it is run after all, it is like any SQL from data.
      if (traits.refusal == computed_set && !starts_executed_text(tokens, at))
        traits.refusal = refusal_before;
    }
    traits.note(Deed::runs_data,
                nesting == 0 && all[at].is("execute") && executes_data(tokens, at));
    if (!starts_statement(tokens, at)) continue;
    read_command(tokens, at, traits);
    traits.note(Deed::makes_sql, nesting == 0 && all[at].is("do"));
    if (nesting == 0 && all[at].is("listen") && (tokens[at + 2].is(";") || at + 2 == all.size())) {
      traits.refusal = "LISTEN";
    }
  }
  traits.note(Deed::copies, traits.has(Deed::reads) && traits.has(Deed::writes));
}

/// Of a statement whose strings are code.
Traits traits_of_bodies(Tokens tokens) {
  Traits traits;
  traits.note(Deed::acts_outside, has_untrusted_language(tokens));
  for (const Token& token : tokens.all) {
    if (token.type != Type::string) continue;
    read_body(token.value(), 0, traits);
    traits.note(Deed::makes_sql, !is_read_exactly(token));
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
  return creates_temporary(tokens, 0) ? "a temporary table or other temporary object" : "";
}

}  // namespace

void Traits::add(const Traits& other) {
  if (refusal.empty()) refusal = other.refusal;
  note(Deed::sets_modes_after_query, has(Deed::takes_snapshot) && other.has(Deed::sets_modes));
  deeds |= other.deeds;
  settings_read.insert(other.settings_read.begin(), other.settings_read.end());
  tables_read.insert(other.tables_read.begin(), other.tables_read.end());
  tables_written.insert(other.tables_written.begin(), other.tables_written.end());
  for (const auto& [name, scope] : other.settings) settings[name] |= scope;
  calls.insert(other.calls.begin(), other.calls.end());
  words.insert(other.words.begin(), other.words.end());
}

void Traits::note_change(const std::string& name, int scope) {
  settings[name] |= scope;
  // It cannot be read back.
  if (name == "seed") refusal = "SET seed";
}

bool Traits::is_plain() const {
  return refusal.empty() && deeds == 0 && settings.empty() && settings_read.empty();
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
  traits.note(Deed::takes_snapshot,
              !tokens[0].is_any({"begin", "start", "commit", "end", "rollback", "abort",
                                 "savepoint", "release", "set", "reset", "show", "lock", "fetch",
                                 "move", "notify", "unlisten", "checkpoint"}));
  traits.note(Deed::sets_modes, tokens[0].is_any({"begin", "start"}) &&
                                    tokens.has_any({"isolation", "read", "deferrable"}));
  // These name functions, and do not run them, but for CREATE TABLE AS and its like.
  const bool fills_table =
      tokens[0].is("create") &&
      tokens[tokens[1].is("unlogged") ? 2 : 1].is_any({"table", "materialized"}) &&
      tokens.has_any({"as"});
  if (!fills_table && tokens[0].is_any({"create", "alter", "drop", "grant", "revoke", "comment"})) {
    traits.note(Deed::defines_code);
    // The same transaction may go on to call what it has made.
    traits.note(Deed::acts_outside, tokens[1].is_any({"extension", "foreign"}));
    if (!tokens[0].is("create")) return traits;
    if (!tokens[tokens[1].is("or") ? 3 : 1].is_any({"function", "procedure"})) return traits;
    Traits made = traits_of_bodies(tokens);
    for (const Deed deed : {Deed::acts_outside, Deed::makes_sql}) traits.note(deed, made.has(deed));
    traits.words.merge(made.words);
    return traits;
  }
  traits.note(Deed::acts_outside, copies_outside(tokens) || tokens[0].is("import"));
  // As in EXPLAIN ANALYZE EXECUTE.
  traits.note(Deed::makes_sql,
              tokens[0].is_any({"explain", "create"}) && tokens.has_any({"execute"}));
  read_command(tokens, 0, traits);
  read_calls(tokens, !tokens[0].is("prepare"), traits);
  traits.note(Deed::writes, tokens.has_any({"into"}));
  read_data_flow(tokens, traits);
  for (const char* name : session_lockers) {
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

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

std::string outline_of(std::string_view name) {
  constexpr char others = '\x80';
  std::string outline;
  for (const char byte : name) {
    if ((byte & others) == 0) {
      outline += byte;
    } else if (!outline.ends_with(others)) {
      outline += others;
    }
  }
  return outline;
}

void refuse_unspellable_settings(Traits& traits) {
  if (std::erase_if(traits.settings, [](const auto& one) { return !is_ascii(one.first); }) > 0) {
    traits.refusal = "a setting whose name is not in ASCII, under this client_encoding";
  }
  if (std::erase_if(traits.settings_read, std::not_fn(is_ascii)) > 0) {
    traits.settings_read.insert(any_setting);
  }
}

}  // namespace perdure::servers::proxy
