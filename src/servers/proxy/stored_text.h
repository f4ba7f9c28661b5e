#pragma once

#include <string>
#include <string_view>

namespace perdure::servers::proxy {

/// An expression in SQL for the text of a parse tree in the catalog, under Backend::read_catalog.
///
/// `deparsed` is PostgreSQL's own, which locks the relation `owner` and each in the tree. If that
/// would wait, perhaps for the client itself, this gives SQL that calls, reads and writes the same.
[[nodiscard]] std::string stored_text(std::string_view tree, std::string_view deparsed,
                                      std::string_view owner = "0");

/// The same for the body of the function in the row `p` of pg_proc.
[[nodiscard]] std::string function_text();

}  // namespace perdure::servers::proxy
