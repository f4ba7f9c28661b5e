#include "servers/proxy/data_flow.h"

#include <vector>

namespace perdure::servers::proxy {
namespace {

/// Where a token lies within its brackets. A FROM outside a query is as in `extract(day FROM due)`.
enum class Clause : std::uint8_t { none, query, sources };

/// The last part of the qualified name that starts at `at`.
std::size_t end_of_name(Tokens tokens, std::size_t at) {
  while (tokens[at].is_any({"only", "table", "lateral"})) ++at;
  while (tokens[at + 1].is(".")) at += 2;
  return at;
}

bool precedes_target(Tokens tokens, std::size_t at) {
  const Token before = tokens[at - 1];
  return (tokens[at].is("into") && before.is_any({"insert", "merge"})) ||
         (tokens[at].is("from") && before.is("delete")) || tokens[at].is("truncate") ||
         (tokens[at].is("update") && !before.is_any({"for", "key", "do"}));
}

bool precedes_source(Tokens tokens, std::size_t at, Clause clause) {
  const Token before = tokens[at - 1];
  if (tokens[at].is("table")) {
    return !before.is_any({"create", "alter", "drop", "lock", "truncate", "unlogged"});
  }
  if (tokens[at].is_any({"from", "using", "join"})) {
    return clause != Clause::none && !before.is_any({"delete", "distinct"});
  }
  return tokens[at].is(",") && clause == Clause::sources;
}

}  // namespace

void read_data_flow(Tokens tokens, Traits& traits) {
  std::vector<Clause> clauses{Clause::none};
  bool is_source_next = false;
  for (std::size_t at = 0; at < tokens.all.size(); ++at) {
    const Token token = tokens[at];
    if (token.is("(")) clauses.push_back(is_source_next ? Clause::query : Clause::none);
    if (token.is(")") && clauses.size() > 1) clauses.pop_back();
    if (token.is(";")) clauses.back() = Clause::none;
    if (token.is_any(
            {"select", "perform", "update", "delete", "merge", "group", "order", "returning"})) {
      clauses.back() = Clause::query;
    }
    traits.note(Deed::asks_for_lock, token.is("for") &&
                                         tokens[at + 1].is_any({"update", "no", "share", "key"}) &&
                                         clauses.back() != Clause::none);
    is_source_next = precedes_source(tokens, at, clauses.back());
    if (is_source_next) {
      clauses.back() = Clause::sources;
      const std::size_t name = end_of_name(tokens, at + 1);
      if (tokens[name].is("(") || tokens[name + 1].is("(")) continue;
      traits.note(Deed::reads);
      traits.tables_read.insert(tokens[name].value());
    } else if (precedes_target(tokens, at)) {
      traits.note(Deed::writes);
      traits.note(Deed::truncates, token.is("truncate"));
      const std::size_t name = end_of_name(tokens, at + 1);
      // An UPDATE of it is a SET.
      if (tokens[name].value() == "pg_settings") traits.note_change(any_setting, session_scope);
      traits.tables_written.emplace(tokens[name].value(),
                                    tokens[name - 1].is(".") ? tokens[name - 2].value() : "");
    }
  }
  traits.note(Deed::copies,
              traits.has(Deed::reads) && (traits.has(Deed::writes) || traits.has(Deed::notifies)));
}

}  // namespace perdure::servers::proxy
