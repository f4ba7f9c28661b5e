#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <string_view>

#include "base/fields.h"

/// For writing protobuf fields straight into a buffer.
namespace perdure::calls {

/// Starts a field of bytes or a message, whose `size` bytes must follow.
inline void begin_field(std::string& out, int field, std::size_t size) {
  protozero::add_varint_to_buffer(
      &out, protozero::tag_and_type(field, protozero::pbf_wire_type::length_delimited));
  protozero::add_varint_to_buffer(&out, size);
}

inline void append_field(std::string& out, int field, std::string_view bytes) {
  begin_field(out, field, bytes.size());
  out.append(bytes);
}

/// Zero is left out, as proto3 has it.
inline void append_field(std::string& out, int field, std::uint64_t number) {
  if (number == 0) return;
  protozero::add_varint_to_buffer(&out,
                                  protozero::tag_and_type(field, protozero::pbf_wire_type::varint));
  protozero::add_varint_to_buffer(&out, number);
}

inline void append_field(std::string& out, int field,
                         const google::protobuf::MessageLite& message) {
  const std::size_t size = message.ByteSizeLong();
  begin_field(out, field, size);
  const std::size_t start = out.size();
  out.resize_and_overwrite(start + size, [&](char* data, std::size_t) {
    message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(data + start));
    return start + size;
  });
}

/// What `append_field` adds for a number, and for so many bytes, in a field below 16.
[[nodiscard]] inline std::size_t field_size(std::uint64_t number) {
  return number == 0 ? 0 : 1 + protozero::length_of_varint(number);
}
[[nodiscard]] inline std::size_t bytes_field_size(std::size_t size) {
  return 1 + protozero::length_of_varint(size) + size;
}

/// An object's own bytes, such as a Uid's.
template <typename Object>
[[nodiscard]] std::string_view bytes_of(const Object& object) {
  return {reinterpret_cast<const char*>(&object), sizeof object};
}

}  // namespace perdure::calls
