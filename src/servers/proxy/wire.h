#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

/// A server before a PostgreSQL, whose sessions survive crashes: docs/design/databases.md.
namespace perdure::servers::proxy {

/// The codes of the Errors here. ECANCELED means that the session has been told to stop, and any
/// other is as `fatal`, with a plain message.
///
/// The session is to be rebuilt.
inline constexpr int broken = ENOTCONN;
/// PostgreSQL, or the proxy, has failed a statement. The message is a whole ErrorResponse.
inline constexpr int rejected = EBADE;
/// The connection ends for good. The message is a whole ErrorResponse, or empty.
inline constexpr int fatal = EPROTO;

/// PostgreSQL's protocol, version 3.0: the types of its messages.
namespace request {
inline constexpr char bind = 'B', close = 'C', copy_data = 'd', copy_done = 'c', copy_fail = 'f',
                      describe = 'D', execute = 'E', flush = 'H', function_call = 'F', parse = 'P',
                      password = 'p', query = 'Q', sync = 'S', terminate = 'X';
}
namespace reply {
inline constexpr char authentication = 'R', bind_complete = '2', close_complete = '3',
                      command_complete = 'C', copy_data = 'd', copy_in = 'G', data_row = 'D',
                      empty_query = 'I', error = 'E', key_data = 'K', negotiate_version = 'v',
                      no_data = 'n', notice = 'N', parameter_description = 't',
                      parameter_status = 'S', parse_complete = '1', ready = 'Z',
                      row_description = 'T', suspended = 's';
}
/// As ReadyForQuery gives it.
enum class Status : char { idle = 'I', in_block = 'T', failed = 'E' };

namespace sqlstate {
inline constexpr std::string_view connection_failure = "08006", connection_rejected = "08004",
                                  insufficient_privilege = "42501", invalid_password = "28P01",
                                  limit_exceeded = "54000", no_transaction = "25P01",
                                  not_supported = "0A000", protocol_violation = "08P01",
                                  query_canceled = "57014", serialization_failure = "40001",
                                  syntax_error = "42601", invalid_authorization = "28000",
                                  too_many_connections = "53300", unknown_database = "3D000",
                                  in_failed_transaction = "25P02", reserved_name = "42939",
                                  division_by_zero = "22012", io_error = "58030";
}

inline constexpr std::size_t header_bytes = 5;
/// PostgreSQL ignores the rest of a longer name.
inline constexpr std::size_t name_bytes_max = 63;

struct Message {
  [[nodiscard]] char type() const { return whole[0]; }
  [[nodiscard]] std::string_view body() const { return whole.substr(header_bytes); }

  std::string_view whole;
};

/// The whole size that the first message of `bytes` claims, once its header is there.
[[nodiscard]] std::optional<std::size_t> claimed_size(std::string_view bytes);

/// Reads a message's body. Past its end, everything is 0 or empty.
class Fields {
 public:
  explicit Fields(std::string_view body) : rest_(body) {}

  std::string_view bytes(std::size_t count);
  std::string_view text();
  /// Of a statement or a portal.
  std::string_view name() { return text().substr(0, name_bytes_max); }
  std::uint16_t int16() { return number(2); }
  std::uint32_t int32() { return number(4); }
  /// A column or a parameter. Empty for NULL.
  std::optional<std::string_view> value();
  [[nodiscard]] std::string_view rest() const { return rest_; }

 private:
  std::uint32_t number(std::size_t size);

  std::string_view rest_;
};

[[nodiscard]] std::string int16(std::uint16_t number);
[[nodiscard]] std::string int32(std::uint32_t number);
[[nodiscard]] std::string text(std::string_view value);
[[nodiscard]] std::string frame(char type, std::string_view body = {});

/// The fields of an ErrorResponse or a NoticeResponse.
enum class Field : char {
  shown_severity = 'S',
  severity = 'V',
  code = 'C',
  message = 'M',
  hint = 'H',
  position = 'P',
  routine = 'R'
};

[[nodiscard]] std::string_view field_of(std::string_view error, Field field);
[[nodiscard]] std::string with_field(std::string_view error, Field field, std::string_view value);
[[nodiscard]] std::string make_error(std::string_view code, std::string_view message,
                                     std::string_view hint = {});
/// The ErrorResponse for something that could not be rebuilt after a crash.
[[nodiscard]] std::string make_refusal(std::string_view what);
[[nodiscard]] std::unexpected<Error> end_with(std::string_view error);

}  // namespace perdure::servers::proxy
