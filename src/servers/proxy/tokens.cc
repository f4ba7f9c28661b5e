#include "servers/proxy/tokens.h"

#include <pg_query.h>
#include <strings.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <protozero/pbf_reader.hpp>

#include "servers/proxy/wire.h"

namespace perdure::servers::proxy {
namespace {

// From pg_query.proto.
enum : protozero::pbf_tag_type { tokens_field = 2 };
enum : protozero::pbf_tag_type { start_field = 1, end_field, kind_field = 4, key_word_field };
enum : int { identifier = 258, string_constant = 261, line_comment = 275, block_comment = 276 };
enum : int { unicode_identifier = 259, unicode_string = 262 };

void add_token(std::string_view sql, protozero::pbf_reader found, std::vector<Token>& tokens) {
  std::array<int, key_word_field + 1> fields{};
  while (found.next()) {
    int& field = fields.at(found.tag());
    field = found.get_int32();
  }
  const int kind = fields[kind_field];
  if (kind == line_comment || kind == block_comment) return;
  const bool is_word = kind == identifier || fields[key_word_field] != 0;
  const bool is_unicode = kind == unicode_identifier || kind == unicode_string;
  tokens.push_back({sql.substr(fields[start_field], fields[end_field] - fields[start_field]),
                    is_word                   ? Token::Type::word
                    : kind == string_constant ? Token::Type::string
                    : is_unicode              ? Token::Type::unicode_escaped
                                              : Token::Type::other});
}

std::string unquoted(std::string_view text) {
  const std::string quote(text.substr(0, 1));
  return boost::replace_all_copy(std::string(text.substr(1, text.size() - 2)), quote + quote,
                                 quote);
}

}  // namespace

bool Token::is(std::string_view word) const {
  return text.size() == word.size() && ::strncasecmp(text.data(), word.data(), word.size()) == 0;
}

bool Token::is_any(std::initializer_list<std::string_view> words) const {
  return std::ranges::any_of(words, [this](std::string_view word) { return is(word); });
}

std::string Token::value() const {
  if (type == Type::word) {
    return (text.starts_with('"') ? unquoted(text) : boost::to_lower_copy(std::string(text)))
        .substr(0, name_bytes_max);
  }
  if (type != Type::string) return {};
  if (!text.starts_with('$')) return unquoted(text.substr(text.find('\'')));
  const std::size_t tag = text.find('$', 1) + 1;
  return std::string(text.substr(tag, text.size() - 2 * tag));
}

Result<std::vector<Token>> scan(const std::string& sql) {
  const PgQueryScanResult scanned = ::pg_query_scan(sql.c_str());
  Result<std::vector<Token>> tokens;
  if (scanned.error != nullptr) {
    tokens = fail(EINVAL, "{}", scanned.error->message);
  } else {
    for (protozero::pbf_reader all(scanned.pbuf.data, scanned.pbuf.len); all.next(tokens_field);) {
      add_token(sql, all.get_message(), *tokens);
    }
  }
  ::pg_query_free_scan_result(scanned);
  return tokens;
}

Result<> check_syntax(const std::string& sql) {
  const PgQuerySplitResult split = ::pg_query_split_with_parser(sql.c_str());
  Result<> checked;
  if (split.error != nullptr) checked = fail(EINVAL, "{}", split.error->message);
  ::pg_query_free_split_result(split);
  return checked;
}

}  // namespace perdure::servers::proxy
