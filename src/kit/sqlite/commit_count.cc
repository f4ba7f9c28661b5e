#include "kit/sqlite/commit_count.h"

#include <sqlite3.h>

#include <array>
#include <boost/endian/conversion.hpp>
#include <optional>

#include "kit/kit.pb.h"

namespace perdure::kit::sqlite {
namespace {

// These are from SQLite's file format.
constexpr int count_at = 60;
constexpr int log_header_bytes = 32;
constexpr int page_size_at = 8;
constexpr int frame_header_bytes = 24;
constexpr int old_page_bytes = 1024;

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

/// Where the log first has that page. It must have it in a commit.
Result<sqlite3_int64> find_first(sqlite3_file* log, std::uint32_t page) {
  const std::uint32_t page_bytes = TRY(number_at(log, page_size_at));
  sqlite3_int64 frame = log_header_bytes;
  while (TRY(number_at(log, frame)) != page) frame += frame_header_bytes + page_bytes;
  return frame + frame_header_bytes;
}

std::optional<std::uint64_t> incarnation_of(std::string_view bytes) {
  Identity identity;
  if (!identity.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  return identity.incarnation();
}

/// Of the identity in the page at that offset. Empty if the page has no such row.
Result<std::optional<std::uint64_t>> incarnation_at(sqlite3_file* file, sqlite3_int64 offset) {
  constexpr std::string_view leaf_with_one_cell("\x0d\0\0\0\x01", 5);
  constexpr int first_cell_at = 8;
  std::string page(old_page_bytes, '\0');
  const int code = file->pMethods->xRead(file, page.data(), old_page_bytes, offset);
  if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ && code != SQLITE_IOERR_DATA) {
    return fail(EIO, "cannot read a database: {}", sqlite3_errstr(code));
  }
  if (code != SQLITE_OK || !page.starts_with(leaf_with_one_cell)) return std::nullopt;
  const auto byte = [&](std::size_t at) -> std::size_t {
    return static_cast<unsigned char>(page[std::min(at, page.size() - 1)]);
  };
  // The cell has its record's size in one or two bytes, its row's number, and then the record.
  std::size_t at = (byte(first_cell_at) << 8) | byte(first_cell_at + 1);
  std::size_t size = byte(at++);
  if (size >= 0x80) size = ((size - 0x80) << 7) | byte(at++);
  const std::size_t header = byte(++at);
  if (at + size > page.size() || header > size) return std::nullopt;
  return incarnation_of(std::string_view(page).substr(at + header, size - header));
}

std::unexpected<Error> is_from_another_time(const Path& path) {
  return fail(EIO,
              "{}-wal is from another time than {}. If a backup was put back, move the folder "
              "away, and put the backup into an empty one",
              path.string(), path.filename().string());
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
  const std::uint32_t first = TRY(number_at(log, TRY(find_first(log, 1)) + count_at));
  return is_before(stored, first - 1) ? is_from_another_time(path) : Result<>();
}

Result<> MainFileWatch::look(const Path& path, sqlite3_file* main) {
  const std::scoped_lock lock(mutex_);
  // A read beside a checkpoint's write may be torn.
  std::uint32_t stored = TRY(number_at(main, count_at));
  for (auto before = count_; stored != before; stored = TRY(number_at(main, count_at)))
    before = stored;
  if (count_ && is_before(stored, *count_)) {
    return fail(EIO, "{} is damaged: an older copy has been written over it", path.string());
  }
  count_ = stored;
  return {};
}

// A log that has no start leaves the main file's incarnation, which the site then refuses as old.
Result<> check_old_log_fits(const Path& path, sqlite3_file* main, sqlite3_file* log,
                            std::uint32_t page, const std::string& latest) {
  const auto stored = TRY(incarnation_at(main, (page - sqlite3_int64{1}) * old_page_bytes));
  if (!stored || incarnation_of(latest) <= *stored + 1) return {};
  const sqlite3_int64 offset = TRY(find_first(log, page));
  const auto first = TRY(incarnation_at(log, offset));
  return first > *stored + 1 ? is_from_another_time(path) : Result<>();
}

}  // namespace perdure::kit::sqlite
