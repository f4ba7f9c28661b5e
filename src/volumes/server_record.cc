#include "volumes/server_record.h"

#include "base/fields.h"
#include "volumes/volume_log.h"

namespace perdure::volumes {
namespace {

Result<> read_stamp(std::string_view message, Stamp& stamp) {
  return read_fields(message, [&](protozero::pbf_reader& reader) -> Result<> {
    switch (reader.tag_and_type()) {
      case number_field(RecordStamp::kIndexFieldNumber):
        stamp.index = reader.get_uint64();
        return {};
      case fixed64_field(RecordStamp::kHashFieldNumber):
        stamp.hash = reader.get_fixed64();
        return {};
      default:
        reader.skip();
        return {};
    }
  });
}

Result<> read_body(std::string_view message, ServerRecordView& view) {
  return read_fields(message, [&](protozero::pbf_reader& reader) -> Result<> {
    switch (reader.tag_and_type()) {
      case bytes_field(ServerRecord::kVolumeFieldNumber):
        view.volume = VolumeId::parse(read_bytes(reader)).value_or(VolumeId{});
        return {};
      case bytes_field(ServerRecord::kStampFieldNumber):
        return read_stamp(read_bytes(reader), view.stamp);
      case bytes_field(ServerRecord::kBytesFieldNumber):
        view.bytes = read_bytes(reader);
        return {};
      case bytes_field(ServerRecord::kBlobFieldNumber):
        view.blob = BlobId::parse(read_bytes(reader));
        return {};
      case number_field(ServerRecord::kBlobBytesFieldNumber):
        view.blob_bytes = reader.get_uint32();
        return {};
      default:
        reader.skip();
        return {};
    }
  });
}

}  // namespace

std::optional<ServerRecordView> ServerRecordView::of(std::string_view payload) {
  std::uint32_t version = 0;
  std::optional<ServerRecordView> view;
  const Result<> read = read_fields(payload, [&](protozero::pbf_reader& reader) -> Result<> {
    switch (reader.tag_and_type()) {
      case number_field(Record::kVersionFieldNumber):
        version = reader.get_uint32();
        return {};
      case bytes_field(Record::kServerRecordFieldNumber):
        return read_body(read_bytes(reader), view.emplace());
      default:
        reader.skip();
        return {};
    }
  });
  static const std::uint32_t own_version = empty_record().version();
  return read && version == own_version ? view : std::nullopt;
}

}  // namespace perdure::volumes
