#include "servers/proxy/statement.h"

#include <algorithm>

namespace perdure::servers::proxy {
namespace {

using Kind = Statement::Kind;

Kind kind_of(Tokens tokens) {
  const Token first = tokens[0];
  if (first.is_any({"begin", "start"})) return Kind::begin;
  if (first.is_any({"savepoint", "release"})) return Kind::savepoint;
  if (first.is_any({"commit", "end"})) return Kind::commit;
  if (first.is_any({"rollback", "abort"})) {
    return tokens[1].is("to") || tokens[2].is("to") ? Kind::savepoint : Kind::rollback;
  }
  if (first.is("discard") && tokens[1].is("all")) return Kind::discard_all;
  if (first.is_any({"lock", "declare"})) return Kind::needs_block;
  if (first.is("prepare")) return Kind::prepare;
  if (first.is("execute")) return Kind::execute;
  if (first.is("deallocate")) return Kind::deallocate;
  // PostgreSQL takes either word for the client.
  const bool is_copy_in =
      first.is("copy") && (tokens.has_pair("from", "stdin") || tokens.has_pair("from", "stdout"));
  return is_copy_in ? Kind::copy_in : Kind::ordinary;
}

/// The tokens point into `scanned`, which is `text` as `for_scanner` gives it.
Statement classify(Tokens tokens, std::string_view scanned, std::string_view text) {
  const auto name_in = [&](Token token) {
    token.text = text.substr(token.text.data() - scanned.data(), token.text.size());
    return token.value();
  };
  Statement statement{.kind = kind_of(tokens), .traits = traits_of_statement(tokens)};
  statement.chains = statement.ends_transaction() && tokens.has_pair("and", "chain");
  if (tokens.all.size() < 2) return statement;
  if (statement.kind == Kind::prepare || statement.kind == Kind::execute) {
    statement.name = name_in(tokens[1]);
    const auto as = std::ranges::find_if(tokens.all, [](const Token& one) { return one.is("as"); });
    if (as != tokens.all.end()) statement.body = as->text.end() - scanned.data();
  } else if (statement.kind == Kind::deallocate && !tokens.all.back().is("all")) {
    statement.name = name_in(tokens.all.back());
  }
  return statement;
}

/// The database's functions are known by their names in its own encoding, and by their outlines.
void add_outlines(std::set<std::string>& names) {
  std::set<std::string> outlines;
  for (const std::string& name : names) outlines.insert(outline_of(name));
  names.merge(outlines);
}

/// The tokens before the semicolon that ends the first statement. A rule has others in brackets,
/// and a function between BEGIN ATOMIC and END.
Tokens first_statement(Tokens tokens) {
  const std::size_t noun = tokens[1].is("or") ? 3 : 1;
  const bool is_function = tokens[0].is("create") && tokens[noun].is_any({"function", "procedure"});
  int depth = 0;
  bool is_in_body = false;
  for (std::size_t at = 0; at < tokens.all.size(); ++at) {
    const Token token = tokens[at];
    if (token.is("(")) ++depth;
    if (token.is(")")) --depth;
    if (depth > 0) continue;
    if (token.is(";") && !is_in_body) return {tokens.all.first(at)};
    if (is_function && token.is("atomic") && tokens[at - 1].is("begin")) is_in_body = true;
    if (token.is("end") && tokens[at - 1].is_any({";", "atomic"})) is_in_body = false;
  }
  return tokens;
}

/// The scanner knows only standard strings, so what would end one too soon is blanked out.
std::string as_standard(std::string sql) {
  for (std::size_t at = 0; (at = sql.find('\\', at)) != std::string::npos; ++at) {
    if (sql[at + 1] == '\\' || sql[at + 1] == '\'') sql.replace(at, 2, "  ");
  }
  return sql;
}

/// In these encodings, a character's second byte may be that of a backslash or a letter.
bool has_pairs(std::string_view encoding) {
  constexpr std::array all{"SJIS", "SHIFT_JIS_2004", "BIG5", "GBK", "UHC", "GB18030", "JOHAB"};
  return std::ranges::count(all, encoding) > 0;
}

/// Shift JIS has half-width letters of one byte.
bool starts_pair(std::string_view encoding, unsigned char byte) {
  return byte >= 0x80 && (byte < 0xa1 || byte > 0xdf || !encoding.contains("JIS"));
}

/// Of the same length, with the same tokens.
std::string for_scanner(std::string_view text, const Dialect& dialect) {
  std::string sql(text);
  if (has_pairs(dialect.encoding)) {
    for (std::size_t at = 0; at + 1 < sql.size(); ++at) {
      if (starts_pair(dialect.encoding, sql[at])) sql[++at] |= '\x80';
    }
  }
  return dialect.has_standard_strings ? sql : as_standard(std::move(sql));
}

}  // namespace

bool Dialect::reads_as(const Dialect& other, std::string_view text) const {
  return (has_standard_strings == other.has_standard_strings || !text.contains('\\')) &&
         (encoding == other.encoding || is_ascii(text));
}

std::size_t Dialect::count_characters(std::string_view text) const {
  if (encoding == "UTF8") {
    return std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
  }
  if (!has_pairs(encoding) && !encoding.starts_with("EUC")) return text.size();
  std::size_t count = 0;
  for (std::size_t at = 0; at < text.size(); ++count) at += starts_pair(encoding, text[at]) ? 2 : 1;
  return count;
}

Result<> check_syntax(std::string_view text, const Dialect& dialect) {
  return check_syntax(for_scanner(text, dialect));
}

Result<std::vector<Statement>> split(std::string_view text, const Dialect& dialect) {
  const std::string sql = for_scanner(text, dialect);
  Result<std::vector<Token>> tokens = scan(sql);
  // PostgreSQL says best what is wrong with a single statement, and a later one may accept it.
  if (!tokens && sql.find(';') > sql.find_last_not_of("; \t\r\n")) tokens.emplace();
  if (!tokens) return std::unexpected(std::move(tokens).error());

  std::vector<Statement> parts;
  for (std::span<const Token> rest = *tokens; !rest.empty();) {
    const Tokens one = first_statement({rest});
    const std::size_t count = one.all.size();
    const std::size_t end = count < rest.size() ? rest[count].text.end() - sql.data() : sql.size();
    rest = rest.subspan(std::min(count + 1, rest.size()));
    if (count == 0) continue;
    Statement next = classify(one, sql, text);
    if (dialect.is_converted) {
      add_outlines(next.traits.calls);
      add_outlines(next.traits.words);
    }
    if (has_pairs(dialect.encoding)) refuse_unspellable_settings(next.traits);
    if (!parts.empty() && parts.back().kind == Kind::ordinary && next.kind == Kind::ordinary) {
      parts.back().traits.add(next.traits);
    } else {
      next.begin = parts.empty() ? 0 : parts.back().end;
      parts.push_back(std::move(next));
    }
    parts.back().end = end;
  }
  if (parts.empty()) parts.emplace_back();
  parts.back().end = sql.size();
  return parts;
}

}  // namespace perdure::servers::proxy
