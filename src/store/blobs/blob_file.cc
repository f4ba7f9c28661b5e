#include "store/blobs/blob_file.h"

#include <charconv>

#include "base/hash.h"

namespace perdure::store {
namespace {

constexpr std::string_view name_prefix = "blob-";
constexpr std::string_view format_mark = "PDBLOB/1";
constexpr std::size_t trailer_bytes = format_mark.size() + sizeof(std::uint64_t);

std::string trailer_of(BlobId id, std::string_view bytes) {
  const std::uint64_t checksum = hash64(bytes, hash64(id.bytes()));
  return std::string(format_mark).append(reinterpret_cast<const char*>(&checksum), sizeof checksum);
}

}  // namespace

std::string blob_file_name(BlobId id) { return std::string(name_prefix) + id.hex(); }

std::optional<BlobId> blob_of_file(std::string_view name) {
  if (!name.starts_with(name_prefix)) return std::nullopt;
  std::string bytes;
  for (std::size_t at = name_prefix.size(); at + 2 <= name.size(); at += 2) {
    unsigned char byte = 0;
    std::from_chars(&name[at], &name[at] + 2, byte, 16);
    bytes.push_back(static_cast<char>(byte));
  }
  const auto id = BlobId::parse(bytes);
  return id && blob_file_name(*id) == name ? id : std::nullopt;
}

Result<std::shared_ptr<io::File>> write_blob_file(io::Disk& disk, BlobId id,
                                                  std::string_view bytes) {
  const std::string name = blob_file_name(id);
  auto created = disk.create(name);
  if (!created && created.error().code == EEXIST) {
    TRY(disk.remove(name));
    created = disk.create(name);
  }
  auto file = TRY(std::move(created));
  TRY(file->write(0, bytes));
  TRY(file->write(bytes.size(), trailer_of(id, bytes)));
  return file;
}

Result<std::string> read_blob_file(io::Disk& disk, BlobId id) {
  const auto file = TRY(disk.open(blob_file_name(id)));
  std::string bytes = TRY(file->read(0, TRY(file->size())));
  if (bytes.size() >= trailer_bytes) {
    const std::string trailer = bytes.substr(bytes.size() - trailer_bytes);
    bytes.resize(bytes.size() - trailer_bytes);
    if (trailer == trailer_of(id, bytes)) return bytes;
  }
  return fail(EIO, "blob {} fails its checksum", id.hex());
}

}  // namespace perdure::store
