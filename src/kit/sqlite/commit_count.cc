#include "kit/sqlite/commit_count.h"

#include <sqlite3.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace perdure::kit::sqlite {
namespace {

// These are from SQLite's file format.
constexpr int count_at = 60;
constexpr int log_header_bytes = 32;
constexpr int page_size_at = 8;
constexpr int frame_header_bytes = 24;

Result<std::uint32_t> number_at(sqlite3_file* file, sqlite3_int64 offset) {
  std::array<unsigned char, 4> bytes{};
  const int code = file->pMethods->xRead(file, bytes.data(), bytes.size(), offset);
  if (code != SQLITE_OK) return fail(EIO, "cannot read a database: {}", sqlite3_errstr(code));
  return boost::endian::load_big_u32(bytes.data());
}

/// Counts wrap around.
bool is_before(std::uint32_t one, std::uint32_t other) {
  return static_cast<std::int32_t>(one - other) < 0;
}

/// The log must have a commit with a first page.
Result<std::uint32_t> first_count_in(sqlite3_file* log) {
  const std::uint32_t page_bytes = TRY(number_at(log, page_size_at));
  sqlite3_int64 frame = log_header_bytes;
  while (TRY(number_at(log, frame)) != 1) frame += frame_header_bytes + page_bytes;
  return number_at(log, frame + frame_header_bytes + count_at);
}

}  // namespace

Result<> check_log_fits(const Path& path, sqlite3_file* main, sqlite3_file* log,
                        std::int32_t latest) {
  const std::uint32_t stored = TRY(number_at(main, count_at));
  if (stored == static_cast<std::uint32_t>(latest)) return {};
  if (!is_before(stored, latest)) {
    // If the log has rotted during a checkpoint, the main file alone is not whole either.
    return fail(EIO,
                "{0}-wal is older than {0}, or damaged. If it is left from an earlier copy of the "
                "folder, move it and {1}-redo away",
                path.string(), path.filename().string());
  }
  // A log starts over only once the main file has all that came before.
  if (!is_before(stored, TRY(first_count_in(log)) - 1)) return {};
  return fail(EIO,
              "{}-wal is from another time than {}. If a backup was put back, move the folder "
              "away, and put the backup into an empty one",
              path.string(), path.filename().string());
}

}  // namespace perdure::kit::sqlite
