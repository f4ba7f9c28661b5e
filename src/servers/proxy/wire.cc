#include "servers/proxy/wire.h"

namespace perdure::servers::proxy {

std::optional<std::size_t> claimed_size(std::string_view bytes) {
  if (bytes.size() < header_bytes) return std::nullopt;
  return std::size_t{Fields(bytes.substr(1)).int32()} + 1;
}

std::string_view Fields::bytes(std::size_t count) {
  const std::string_view taken = rest_.substr(0, count);
  rest_.remove_prefix(taken.size());
  return taken;
}

std::string_view Fields::text() {
  const std::string_view taken = bytes(rest_.find('\0'));
  bytes(1);
  return taken;
}

std::uint32_t Fields::number(std::size_t size) {
  std::uint32_t value = 0;
  for (const unsigned char byte : bytes(size)) value = value << 8 | byte;
  return value;
}

std::optional<std::string_view> Fields::value() {
  const std::uint32_t size = int32();
  return size == UINT32_MAX ? std::nullopt : std::optional(bytes(size));
}

std::string int16(std::uint16_t number) {
  return {static_cast<char>(number >> 8), static_cast<char>(number)};
}

std::string int32(std::uint32_t number) { return int16(number >> 16) + int16(number); }

std::string text(std::string_view value) { return std::string(value) + '\0'; }

std::string frame(char type, std::string_view body) {
  return (type + int32(body.size() + 4)).append(body);
}

std::string_view field_of(std::string_view error, Field field) {
  for (Fields fields(Message{error}.body()); !fields.rest().empty();) {
    const std::string_view entry = fields.text();
    if (entry.starts_with(std::to_underlying(field))) return entry.substr(1);
  }
  return {};
}

std::string with_field(std::string_view error, Field field, std::string_view value) {
  const char letter = std::to_underlying(field);
  std::string body;
  for (Fields fields(Message{error}.body()); !fields.rest().empty();) {
    const std::string_view entry = fields.text();
    if (!entry.empty() && !entry.starts_with(letter)) body += text(entry);
  }
  if (!value.empty()) body += letter + text(value);
  return frame(Message{error}.type(), text(body));
}

std::string make_error(std::string_view code, std::string_view message, std::string_view hint) {
  std::string error = frame(reply::error);
  for (const auto& [field, value] :
       {std::pair<Field, std::string_view>{Field::shown_severity, "ERROR"},
        {Field::severity, "ERROR"},
        {Field::code, code},
        {Field::message, message},
        {Field::hint, hint}}) {
    error = with_field(error, field, value);
  }
  return error;
}

std::string make_refusal(std::string_view what) {
  return make_error(sqlstate::not_supported,
                    fmt::format("Perdure refuses {}, which could not survive a crash", what),
                    "Use a direct connection to PostgreSQL for this.");
}

std::unexpected<Error> end_with(std::string_view error) {
  const std::string shown = with_field(error, Field::shown_severity, "FATAL");
  return std::unexpected(Error{fatal, with_field(shown, Field::severity, "FATAL")});
}

}  // namespace perdure::servers::proxy
