#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "servers/proxy/traits.h"

namespace perdure::servers::proxy {

/// One statement of a client's, or a run of ordinary ones.
struct Statement {
  enum class Kind : std::uint8_t {
    // Outside a transaction block, the proxy begins one for these.
    ordinary,
    copy_in,
    prepare,
    execute,
    deallocate,
    // For these it does not. LOCK and DECLARE are to fail there.
    needs_block,
    savepoint,
    discard_all,
    begin,
    commit,
    rollback,
  };

  [[nodiscard]] bool needs_wrapper() const { return kind < Kind::needs_block; }
  [[nodiscard]] bool ends_transaction() const { return kind >= Kind::commit; }

  Kind kind = Kind::ordinary;
  /// Where it lies in the text.
  std::size_t begin = 0;
  std::size_t end = 0;
  /// The prepared statement that it names. Empty for DEALLOCATE ALL.
  std::string name;
  /// Of a PREPARE: where the prepared statement starts.
  std::size_t body = 0;
  /// AND CHAIN.
  bool chains = false;
  Traits traits;
};

/// How PostgreSQL reads a client's text.
struct Dialect {
  [[nodiscard]] bool reads_as(const Dialect& other, std::string_view text) const;
  [[nodiscard]] std::size_t count_characters(std::string_view text) const;

  bool has_standard_strings = true;
  std::string encoding = "UTF8";
  /// The database has another encoding.
  bool is_converted = false;
};

/// At least one, and together they cover the text. It fails if their ends cannot be found.
Result<std::vector<Statement>> split(std::string_view text, const Dialect& dialect = {});
/// By the parser of PostgreSQL 15.
Result<> check_syntax(std::string_view text, const Dialect& dialect);

}  // namespace perdure::servers::proxy
