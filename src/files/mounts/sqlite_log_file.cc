#include "files/mounts/sqlite_log_file.h"

#include <bit>

#include "outside/quirks.h"

namespace perdure::files {
namespace {

constexpr std::string_view log_kind = "mounted sqlite log";

// A journal's record is a page's number, the page and a checksum. A WAL's is a header and the page.
constexpr std::size_t page_number_bytes = 4;
constexpr std::size_t frame_header_bytes = 24;
/// A journal's headers begin at multiples of this, and its pages never do.
constexpr std::size_t sector_bytes_min = 512;

bool is_page(std::size_t size) { return std::has_single_bit(size) && size >= 512 && size <= 65536; }

}  // namespace

void SqliteLogFile::add_kind(Restorer& restorer, Services& services, const Mounts& mounts) {
  NamedFile::add_kind(
      restorer, services, log_kind,
      [&](Opening opening, const SavedNamedFile& saved) -> Result<std::shared_ptr<NamedFile>> {
        auto file = TRY(restore<SqliteLogFile>(std::move(opening), saved.mounted(), mounts));
        file->end_ = saved.mounted().written_end();
        file->held_ = saved.mounted().held_pieces();
        return file;
      });
}

bool SqliteLogFile::leaves_record_open(std::size_t size, std::uint64_t offset) const {
  if (!services().has(quirk::held_sqlite_records)) return false;
  if (!held_.empty()) return offset == end_ && held_.size() == page_number_bytes && is_page(size);
  // A frame's header is also written alone, to mend its checksum, but not where a record has ended.
  return offset != 0 && offset == end_ &&
         size == (is_wal() ? frame_header_bytes : page_number_bytes) &&
         (flags() & (O_APPEND | O_DSYNC)) == 0 && locks().holds_any_of_sqlites();
}

// A record's last piece may have the size of a first one: a journal's checksum always does, and so
// may the rest of a page that SQLite has split around a sync.
void SqliteLogFile::note_sent(std::size_t size, std::uint64_t offset) {
  const bool ends_record =
      is_wal() ? offset == 0 || is_page(size) : !is_page(size) || offset % sector_bytes_min == 0;
  end_ = ends_record ? offset + size : 0;
}

Result<std::size_t> SqliteLogFile::write(Memo& memo, std::string_view bytes, Offset at) {
  if (at && unfinished_write(memo) == 0 && leaves_record_open(bytes.size(), *at)) {
    held_ += bytes;
    end_ += bytes.size();
  } else if (!held_.empty() && at == end_ && held_.size() + bytes.size() <= piece_bytes_max) {
    TRY(send_held(memo, bytes));
    note_sent(bytes.size(), *at);
  } else {
    TRY(send_held(memo));
    // The system call may take the outcome by `finish_write`.
    note_sent(bytes.size(), at.value_or(cursor()));
    return MountedFile::write(memo, bytes, at);
  }
  return bytes.size();
}

Result<> SqliteLogFile::send_held(Memo& memo, std::string_view rest) {
  if (held_.empty()) return {};
  TRY(MountedFile::wait_for_turn(memo));
  const auto write = TRY(make_write(held_ + std::string(rest), end_ - held_.size()));
  const auto sent = noting_loss(mount().ask_file(memo, handle(), write));
  if (sent || !must_run_again(sent.error())) held_.clear();
  TRY(sent);
  return {};
}

Result<> SqliteLogFile::wait_for_turn(Memo& memo) {
  TRY(send_held(memo));
  return MountedFile::wait_for_turn(memo);
}

Result<> SqliteLogFile::flush(Memo& memo, Closing how) {
  TRY(send_held(memo));
  return MountedFile::flush(memo, how);
}

std::string_view SqliteLogFile::kind() const { return log_kind; }

void SqliteLogFile::save_own(SavedNamedFile& saved, Saver& saver) const {
  MountedFile::save_own(saved, saver);
  saved.mutable_mounted()->set_written_end(end_);
  saved.mutable_mounted()->set_held_pieces(held_);
}

}  // namespace perdure::files
