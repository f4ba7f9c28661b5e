#include "kit/sqlite/commit_count.h"

#include <fcntl.h>
#include <sqlite3.h>

#include <array>
#include <boost/endian/conversion.hpp>

namespace perdure::kit::sqlite {
namespace {

// These are from SQLite's file format.
constexpr std::size_t count_at = 60;
constexpr std::size_t log_header_bytes = 32;
constexpr std::size_t page_size_at = 8;
constexpr std::size_t frame_header_bytes = 24;

std::uint32_t number_at(std::string_view bytes, std::size_t offset) {
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(&bytes[offset]));
}

/// Counts wrap around.
bool is_before(std::uint32_t one, std::uint32_t other) {
  return static_cast<std::int32_t>(one - other) < 0;
}

/// The log must have a commit with a first page.
Result<std::uint32_t> first_count_in(const Path& path) {
  const Fd log = TRY(open_file(path, O_RDONLY));
  const std::string header = TRY(read_at(log.get(), 0, log_header_bytes));
  if (header.size() < log_header_bytes) return fail(EIO, "{} is cut short", path.string());
  const std::size_t wanted = frame_header_bytes + count_at + sizeof(std::uint32_t);
  for (std::uint64_t at = log_header_bytes;;
       at += frame_header_bytes + number_at(header, page_size_at)) {
    const std::string frame = TRY(read_at(log.get(), at, wanted));
    if (frame.size() < wanted) return fail(EIO, "{} is cut short", path.string());
    if (number_at(frame, 0) == 1) return number_at(frame, frame_header_bytes + count_at);
  }
}

/// In the main file alone.
Result<std::int32_t> count_in(sqlite3_file* main) {
  std::array<char, 4> bytes{};
  const int code = main->pMethods->xRead(main, bytes.data(), bytes.size(), count_at);
  if (code != SQLITE_OK && code != SQLITE_IOERR_SHORT_READ) {
    return fail(EIO, "cannot read a database's header: {}", sqlite3_errstr(code));
  }
  return static_cast<std::int32_t>(number_at({bytes.data(), bytes.size()}, 0));
}

}  // namespace

Result<> check_log_fits(const Path& file, sqlite3_file* main, std::int32_t latest) {
  const std::int32_t stored = TRY(count_in(main));
  if (stored == latest) return {};
  // A log starts over only once the main file has all that came before.
  const Path log = Path(file) += "-wal";
  if (is_before(stored, latest) && !is_before(stored, TRY(first_count_in(log)) - 1)) return {};
  return fail(EIO,
              "{} is damaged, or is from another time than {}. If a backup was put back, empty the "
              "folder and put it back again",
              log.string(), file.filename().string());
}

}  // namespace perdure::kit::sqlite
