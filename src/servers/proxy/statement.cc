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

Statement classify(Tokens tokens) {
  Statement statement{.kind = kind_of(tokens), .traits = traits_of_statement(tokens)};
  statement.chains = statement.ends_transaction() && tokens.has_pair("and", "chain");
  if (statement.kind == Kind::prepare || statement.kind == Kind::execute) {
    statement.name = tokens[1].value();
  } else if (statement.kind == Kind::deallocate && !tokens.all.back().is("all")) {
    statement.name = tokens.all.back().value();
  }
  return statement;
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

}  // namespace

Result<std::vector<Statement>> split(std::string_view text, bool has_standard_strings) {
  const std::string sql = has_standard_strings ? std::string(text) : as_standard(std::string(text));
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
    Statement next = classify(one);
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

  // PostgreSQL never sees a COMMIT's own text, and runs nothing of a text with any syntax error.
  const auto ending = std::ranges::find_if(parts, &Statement::ends_transaction);
  if (ending != parts.end()) TRY(check_syntax(sql.substr(ending->begin)));
  return parts;
}

}  // namespace perdure::servers::proxy
