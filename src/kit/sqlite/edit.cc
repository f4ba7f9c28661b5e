#include "kit/sqlite/edit.h"

#include <algorithm>
#include <protozero/pbf_writer.hpp>
#include <utility>

#include "base/fields.h"
#include "kit/sqlite/statement_queue.h"

namespace perdure::kit::sqlite {
namespace {

constexpr int edit_field = std::to_underlying(StatementField::edit);
enum : std::uint8_t { object_field = 1, offset_field, size_field, data_field, allocation_field };

Result<Edit> decode(std::string_view message) {
  Edit edit;
  TRY(read_fields(message, [&](protozero::pbf_reader& reader) -> Result<> {
    switch (reader.tag_and_type()) {
      case number_field(object_field):
        edit.object = reader.get_uint64();
        break;
      case number_field(offset_field):
        edit.offset = reader.get_uint64();
        break;
      case number_field(size_field):
        edit.size = reader.get_uint64();
        break;
      case bytes_field(data_field):
        edit.bytes = read_bytes(reader);
        break;
      case number_field(allocation_field):
        edit.is_allocation = reader.get_bool();
        break;
      default:
        return fail(EPROTO, "an edit has the unknown field {}", reader.tag());
    }
    return {};
  }));
  return edit;
}

}  // namespace

void Edit::lay_over(std::string& target, std::uint64_t at) const {
  const std::uint64_t from = std::max(at, offset);
  const std::uint64_t to = std::min(at + target.size(), end());
  if (from >= to || is_allocation) return;
  if (bytes.empty()) {
    std::fill_n(&target[from - at], to - from, '\0');
  } else {
    bytes.copy(&target[from - at], to - from, from - offset);
  }
}

void Edit::append_to(std::string& fields) const {
  protozero::pbf_writer outer(fields);
  protozero::pbf_writer writer(outer, edit_field);
  writer.add_uint64(object_field, object);
  writer.add_uint64(offset_field, offset);
  writer.add_uint64(size_field, size);
  if (!bytes.empty()) writer.add_bytes(data_field, bytes.data(), bytes.size());
  if (is_allocation) writer.add_bool(allocation_field, true);
}

Result<> for_each_edit(std::string_view fields, const std::function<Result<>(const Edit&)>& visit) {
  return read_fields(fields, [&](protozero::pbf_reader& reader) -> Result<> {
    if (reader.tag_and_type() == bytes_field(edit_field)) {
      return visit(TRY(decode(read_bytes(reader))));
    }
    reader.skip();
    return {};
  });
}

}  // namespace perdure::kit::sqlite
