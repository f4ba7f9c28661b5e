#pragma once

#include <optional>
#include <protozero/pbf_reader.hpp>
#include <string_view>

#include "base/result.h"

// Reading a protobuf message field by field, in place.
namespace perdure {

/// For a switch on pbf_reader::tag_and_type.
constexpr std::uint32_t number_field(int number) {
  return protozero::tag_and_type(number, protozero::pbf_wire_type::varint);
}
constexpr std::uint32_t fixed64_field(int number) {
  return protozero::tag_and_type(number, protozero::pbf_wire_type::fixed64);
}
constexpr std::uint32_t bytes_field(int number) {
  return protozero::tag_and_type(number, protozero::pbf_wire_type::length_delimited);
}

[[nodiscard]] inline std::string_view read_bytes(protozero::pbf_reader& reader) {
  const protozero::data_view view = reader.get_view();
  return {view.data(), view.size()};
}

/// `read` must get or skip the field that the reader is at. It stops at the first failure.
Result<> read_fields(std::string_view message, auto read) {
  try {
    for (protozero::pbf_reader reader(message.data(), message.size()); reader.next();) {
      TRY(read(reader));
    }
  } catch (const protozero::exception& error) {
    return fail(EPROTO, "a message makes no sense: {}", error.what());
  }
  return {};
}

/// A field of bytes or a message that occurs once, found without reading the others. Empty if it
/// is missing, or if `message` makes no sense.
[[nodiscard]] inline std::optional<std::string_view> find_bytes(std::string_view message,
                                                                int number) {
  std::optional<std::string_view> found;
  const Result<> read = read_fields(message, [&](protozero::pbf_reader& reader) -> Result<> {
    if (reader.tag_and_type() == bytes_field(number)) {
      found = read_bytes(reader);
    } else {
      reader.skip();
    }
    return {};
  });
  return read ? found : std::nullopt;
}

}  // namespace perdure
