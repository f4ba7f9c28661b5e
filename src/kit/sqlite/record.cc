#include "kit/sqlite/record.h"

#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <protozero/pbf_writer.hpp>

#include "base/bulk_hash.h"
#include "base/fields.h"

namespace perdure::kit::sqlite {
namespace {

enum : std::uint8_t {
  fields_field = 1,
  statements_field,
  superseded_field,
  digest_field,
  edits_field,
  text_numbers_field
};
enum : std::uint8_t { first_part_flag = 1, last_part_flag = 2 };

struct Header {
  boost::endian::little_uint64_t hash;
  boost::endian::little_uint64_t index;
  boost::endian::little_uint64_t previous_hash;
  std::uint8_t flags;
};
static_assert(sizeof(Header) + Record::part_bytes_max <= volumes::record_bytes_max);

std::uint64_t hash_of(std::string_view record) {
  return bulk_hash64(record.substr(sizeof Header::hash));
}

}  // namespace

Result<Changes> Changes::decode(std::string_view bytes) {
  Changes changes;
  TRY(read_fields(bytes, [&](protozero::pbf_reader& reader) -> Result<> {
    switch (reader.tag_and_type()) {
      case bytes_field(fields_field):
        changes.fields = read_bytes(reader);
        break;
      case number_field(statements_field):
        changes.statements = reader.get_uint64();
        break;
      case bytes_field(superseded_field):
        for (const std::uint64_t back : reader.get_packed_uint64()) {
          changes.superseded.push_back(back);
        }
        break;
      case number_field(digest_field):
        changes.asks_for_digest = reader.get_bool();
        break;
      case bytes_field(edits_field):
        changes.edits = read_bytes(reader);
        break;
      case bytes_field(text_numbers_field):
        changes.text_numbers = read_bytes(reader);
        break;
      default:
        return fail(EPROTO, "a volume's record has the unknown field {}", reader.tag());
    }
    return {};
  }));
  return changes;
}

std::string Changes::encode(std::string_view texts) const {
  std::string bytes;
  bytes.reserve(texts.size() + fields.size() + edits.size() + text_numbers.size() +
                3 * superseded.size() + 32);
  protozero::pbf_writer writer(bytes);
  writer.add_bytes_vectored(fields_field, texts, fields);
  writer.add_uint64(statements_field, statements);
  writer.add_packed_uint64(superseded_field, superseded.begin(), superseded.end());
  if (asks_for_digest) writer.add_bool(digest_field, true);
  if (!edits.empty()) writer.add_bytes(edits_field, edits.data(), edits.size());
  if (!text_numbers.empty()) {
    writer.add_bytes(text_numbers_field, text_numbers.data(), text_numbers.size());
  }
  return bytes;
}

Result<Record> Record::decode(std::string_view bytes) {
  Header header{};
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  if (header.index == 0 || header.hash != hash_of(bytes)) {
    return fail(EBADMSG, "a volume's record fails its check");
  }
  return Record{.stamp = {header.index, header.hash},
                .previous = {header.index - 1, header.previous_hash},
                .is_first_part = (header.flags & first_part_flag) != 0,
                .is_last_part = (header.flags & last_part_flag) != 0,
                .part = bytes.substr(sizeof header)};
}

bool Record::may_begin_with(std::string_view bytes) {
  static_assert(sizeof(Header) == header_bytes);
  constexpr std::uint64_t index_max = std::uint64_t{1} << 48;
  Header header{};
  if (bytes.size() >= sizeof header) std::memcpy(&header, bytes.data(), sizeof header);
  return header.index != 0 && header.index < index_max &&
         header.flags <= (first_part_flag | last_part_flag);
}

std::string Record::encode() {
  Header header{.hash = 0,
                .index = previous.index + 1,
                .previous_hash = previous.hash,
                .flags = static_cast<std::uint8_t>((is_first_part ? first_part_flag : 0) |
                                                   (is_last_part ? last_part_flag : 0))};
  std::string bytes;
  bytes.reserve(sizeof header + part.size());
  bytes.append(reinterpret_cast<const char*>(&header), sizeof header).append(part);
  header.hash = hash_of(bytes);
  std::memcpy(bytes.data(), &header, sizeof header);
  stamp = {header.index, header.hash};
  return bytes;
}

}  // namespace perdure::kit::sqlite
