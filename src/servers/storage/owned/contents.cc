#include "servers/storage/owned/contents.h"

#include <algorithm>

namespace perdure::servers::storage::owned {
namespace {

bool is_small(std::int64_t size) { return size <= Contents::small_bytes_max; }

/// Of the row that has this byte. A row may be short or missing, and the rest is zeros.
std::int64_t key_of(const Attributes& file, std::int64_t offset) {
  return static_cast<std::int64_t>(file.object) * Contents::pieces_max +
         offset / Contents::piece_bytes;
}

}  // namespace

Result<std::string> Contents::read(const Attributes& file, std::int64_t offset,
                                   std::int64_t count_max) {
  const std::int64_t count = std::clamp<std::int64_t>(file.size - offset, 0, count_max);
  if (count == 0) return "";
  if (is_small(file.size)) return read_pieces(file, offset, count);
  return objects_.read(file.object, offset, count);
}

Result<> Contents::write(const Attributes& file, std::int64_t offset, std::string_view bytes) {
  const std::int64_t size = std::max(file.size, offset + std::ssize(bytes));
  if (is_small(size)) {
    write_pieces(file, offset, bytes);
    return {};
  }
  TRY(resize(file, size));
  return objects_.write(file.object, offset, bytes);
}

Result<> Contents::resize(const Attributes& file, std::int64_t size) {
  const bool stays = is_small(file.size) == is_small(size);
  if (stays && size >= file.size) return {};
  if (stays && !is_small(size)) return objects_.truncate(file.object, size);
  std::string kept = TRY(read(file, 0, size));
  kept.erase(kept.find_last_not_of('\0') + 1);
  remove(file);
  if (kept.empty()) return {};
  return write({.object = file.object, .size = is_small(size) ? 0 : size}, 0, kept);
}

Result<> Contents::allocate(const Attributes& file, std::int64_t offset, std::int64_t count) {
  const std::int64_t size = std::max(file.size, offset + count);
  TRY(resize(file, size));
  return is_small(size) ? Result<>() : objects_.allocate(file.object, offset, count);
}

Result<> Contents::clear(const Attributes& file, std::int64_t offset, std::int64_t count) {
  if (!is_small(file.size)) return objects_.clear(file.object, offset, count);
  return write(file, offset, std::string(count, '\0'));
}

void Contents::remove(const Attributes& file) {
  if (!is_small(file.size)) {
    objects_.remove(file.object);
  } else if (file.size > 0) {
    database_.defer("DELETE FROM pieces WHERE key BETWEEN ? AND ?", key_of(file, 0),
                    key_of(file, file.size - 1));
  }
}

std::string Contents::read_pieces(const Attributes& file, std::int64_t offset, std::int64_t count) {
  const std::int64_t first = key_of(file, offset);
  const std::int64_t last = key_of(file, offset + count - 1);
  std::string bytes((last - first + 1) * piece_bytes, '\0');
  if (offset < file.size) {
    database_.each<std::int64_t, std::string_view>(
        "SELECT key, bytes FROM pieces WHERE key BETWEEN ? AND ?",
        [&](std::int64_t key, std::string_view piece) {
          piece.copy(&bytes[(key - first) * piece_bytes], piece_bytes);
        },
        first, last);
  }
  return bytes.substr(offset % piece_bytes, count);
}

void Contents::write_pieces(const Attributes& file, std::int64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const std::int64_t within = offset % piece_bytes;
    const kit::sqlite::Blob part{bytes.substr(0, piece_bytes - within)};
    const std::int64_t end = offset + std::ssize(part.bytes);
    if (within == 0 && (end % piece_bytes == 0 || end >= file.size)) {
      database_.defer("REPLACE INTO pieces VALUES (?, ?)", key_of(file, offset), part);
    } else {
      database_.defer(
          "INSERT INTO pieces VALUES (?1, kit_lay_over(NULL, ?2, ?3)) "
          "ON CONFLICT DO UPDATE SET bytes = kit_lay_over(bytes, ?2, ?3)",
          key_of(file, offset), within, part);
    }
    offset = end;
    bytes.remove_prefix(part.bytes.size());
  }
}

}  // namespace perdure::servers::storage::owned
