#include "store/log/entry.h"

#include <cstring>
#include <protozero/pbf_writer.hpp>

#include "base/fields.h"
#include "base/invariant.h"
#include "store/log/change.pb.h"
#include "store/log/config.h"

namespace perdure::store {
namespace {

using protozero::pbf_wire_type;

constexpr int entries_field = wire::Slice::kEntriesFieldNumber;
static_assert(entries_field == static_cast<int>(disk::Change::kEntriesFieldNumber));

/// Of a field's tag, which is one byte for all of these, and its number or length.
std::size_t prefix_bytes(std::uint64_t value) { return 1 + protozero::length_of_varint(value); }

char* write_prefix(char* out, int field, pbf_wire_type type, std::uint64_t value) {
  *out++ = static_cast<char>(protozero::tag_and_type(field, type));
  return out + protozero::add_varint_to_buffer(out, value);
}

char* write_bytes(char* out, int field, std::string_view bytes) {
  out = write_prefix(out, field, pbf_wire_type::length_delimited, bytes.size());
  return std::ranges::copy(bytes, out).out;
}

}  // namespace

Entry::Entry(Ballot ballot, std::string_view payload, std::span<const BlobId> blobs)
    : Entry(ballot, false, payload,
            {reinterpret_cast<const char*>(blobs.data()), blobs.size_bytes()}) {}

Entry::Entry(Ballot ballot, bool is_config, std::string_view payload, std::string_view blob_ids)
    : ballot_(ballot),
      payload_bytes_(payload.size()),
      blob_id_bytes_(blob_ids.size()),
      is_config_(is_config) {
  if (payload.empty() && blob_ids.empty()) return;
  const std::size_t fields =
      prefix_bytes(ballot.value()) + (is_config ? prefix_bytes(1) : 0) +
      prefix_bytes(payload.size()) + payload.size() +
      (blob_ids.empty() ? 0 : prefix_bytes(blob_ids.size()) + blob_ids.size());
  encoded_bytes_ = prefix_bytes(fields) + fields;
  auto encoded = std::make_shared_for_overwrite<char[]>(encoded_bytes_);
  char* out = write_prefix(encoded.get(), entries_field, pbf_wire_type::length_delimited, fields);
  out = write_prefix(out, wire::Entry::kBallotFieldNumber, pbf_wire_type::varint, ballot.value());
  if (is_config) {
    out = write_prefix(out, wire::Entry::kIsConfigFieldNumber, pbf_wire_type::varint, 1);
  }
  out = write_bytes(out, wire::Entry::kPayloadFieldNumber, payload);
  payload_offset_ = out - payload.size() - encoded.get();
  if (!blob_ids.empty()) out = write_bytes(out, wire::Entry::kBlobIdsFieldNumber, blob_ids);
  INVARIANT(out == encoded.get() + encoded_bytes_);
  encoded_ = std::move(encoded);
}

Entry Entry::of_config(Ballot ballot, const ShardConfig& config) {
  return {ballot, true, config.SerializeAsString(), {}};
}

Result<Entry> Entry::from_fields(Ballot ballot, bool is_config, std::string_view payload,
                                 std::string_view blob_ids) {
  if (blob_ids.size() % sizeof(BlobId) != 0) return fail(EIO, "a log entry names part of a blob");
  if (is_config) {
    ShardConfig config;
    if (!config.ParseFromString(std::string(payload)) || !check_shape(config)) {
      return fail(EIO, "a log entry names members that make no sense");
    }
  }
  return Entry(ballot, is_config, payload, blob_ids);
}

Result<Entry> Entry::read(protozero::pbf_reader reader) {
  Ballot ballot;
  bool is_config = false;
  std::string_view payload;
  std::string_view blob_ids;
  while (reader.next()) {
    switch (reader.tag_and_type()) {
      case number_field(wire::Entry::kBallotFieldNumber):
        ballot = Ballot{reader.get_uint64()};
        break;
      case number_field(wire::Entry::kIsConfigFieldNumber):
        is_config = reader.get_uint64() != 0;
        break;
      case bytes_field(wire::Entry::kPayloadFieldNumber):
        payload = read_bytes(reader);
        break;
      case bytes_field(wire::Entry::kBlobIdsFieldNumber):
        blob_ids = read_bytes(reader);
        break;
      default:
        reader.skip();
    }
  }
  return from_fields(ballot, is_config, payload, blob_ids);
}

ShardConfig Entry::config() const {
  ShardConfig config;
  INVARIANT(is_config_ && config.ParseFromString(std::string(payload())));
  return config;
}

std::vector<BlobId> Entry::blobs() const {
  std::vector<BlobId> blobs(blob_id_bytes_ / sizeof(BlobId));
  if (names_blobs()) std::memcpy(blobs.data(), blob_ids().data(), blob_id_bytes_);
  return blobs;
}

void Entry::append_to(std::string& message) const {
  if (encoded_) {
    message.append(encoded_.get(), encoded_bytes_);
    return;
  }
  protozero::pbf_writer outer(message);
  protozero::pbf_writer(outer, entries_field)
      .add_uint64(wire::Entry::kBallotFieldNumber, ballot_.value());
}

}  // namespace perdure::store
