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
  const std::int64_t end = offset + std::ssize(bytes);
  const std::int64_t from = offset - offset % piece_bytes;
  const std::int64_t to =
      std::clamp(file.size, end, (end + piece_bytes - 1) / piece_bytes * piece_bytes);
  std::string whole = read_pieces(file, from, to - from);
  whole.replace(offset - from, bytes.size(), bytes);
  for (std::int64_t at = from; at < to; at += piece_bytes) {
    database_.defer("REPLACE INTO pieces VALUES (?, ?)", key_of(file, at),
                    kit::sqlite::Blob{std::string_view(whole).substr(at - from, piece_bytes)});
  }
}

}  // namespace perdure::servers::storage::owned
