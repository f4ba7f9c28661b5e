#include "files/tree/named_file.h"

#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "files/tree/status.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

/// Within these, the limit on memory decides. With full pipes and sockets, a checkpoint could hold
/// little more.
constexpr std::uint64_t buffered_bytes_assured = 64 << 20;
constexpr std::uint64_t buffered_bytes_max = 1 << 30;

RecentNames* recent_names_of(const Services& services) {
  return services.has(quirk::counted_places) ? nullptr : services.recent_names;
}

}  // namespace

NamedFile::NamedFile(Opening opening)
    : File(opening.flags),
      services_(opening.services),
      path_(services_.paths, std::move(opening.path), opening.removed),
      status_(opening.status) {
  // Linux does not count the descriptor that memfd_create(2) gives, so that it can be run.
  if (writable() && !path_.text().starts_with(memfd_prefix)) services_.writers.insert(this);
}

NamedFile::~NamedFile() {
  services_.writers.erase(this);
  services_.programs.erase(this);
  services_.buffered_bytes -= buffered_bytes_;
}

void NamedFile::note_text(std::size_t bytes) {
  text_bytes_ = bytes;
  recount_buffers();
}

void NamedFile::recount_buffers() {
  services_.buffered_bytes -= buffered_bytes_;
  buffered_bytes_ = text_bytes_ + (listing_ ? listing_->bytes() : 0);
  services_.buffered_bytes += buffered_bytes_;
}

Result<> NamedFile::check_room_to_buffer() const {
  const std::uint64_t most =
      std::clamp(services_.memory_bytes_max(), buffered_bytes_assured, buffered_bytes_max);
  const bool is_full = services_.buffered_bytes - buffered_bytes_ >= most;
  return is_full && !services_.has(quirk::unbounded_buffers) ? fail(ENOMEM) : Result<>{};
}

bool NamedFile::is(const Status& status) const {
  return status_.device == status.device && status_.inode == status.inode;
}

void NamedFile::note_running() {
  if (anchors_paths() || status_.device == private_device) services_.programs.insert(this);
}

bool NamedFile::is_being_written() const {
  return std::ranges::any_of(services_.writers,
                             [&](const NamedFile* writer) { return writer->is(status_); });
}

Result<> NamedFile::check_not_left_behind() const {
  return could_not_move_ && path_.removed() ? fail(ESTALE) : Result<>{};
}

bool NamedFile::is_folder() const { return S_ISDIR(status_.mode); }

bool NamedFile::is_uploaded() const {
  return status_.device == bundle_device || status_.device == executable_device;
}

Result<const host::Entry*> NamedFile::peek_entry(Memo& memo) {
  if (!is_folder()) return fail(ENOTDIR);
  // Another may have moved it, and what was removed at its path was then something else.
  const bool knows_better = anchors_paths() && status_.device != private_device;
  if (path_.removed() && (!knows_better || services_.has(quirk::paths_by_name)))
    return fail(ENOENT);
  if (!listing_) listing_ = std::make_unique<Listing>();
  const auto fetch = [&](const std::string& after) -> Result<Page> {
    TRY(check_room_to_buffer());
    return list(memo, after);
  };
  const auto entry = listing_->peek(
      fetch, status_.inode, [&] { return services_.mounts.entries_in(path_.text()); },
      !services_.has(quirk::unreserved_temporaries));
  recount_buffers();
  return entry;
}

std::uint64_t NamedFile::skip_entry() {
  cursor_ = listing_->advance(cursor_, recent_names_of(services_));
  recount_buffers();
  return cursor_;
}

Result<FileRef> NamedFile::reopen(int) { return fail(ENOENT); }

Result<std::string> NamedFile::read(Memo& memo, std::size_t size, Offset at) {
  if (is_folder()) return fail(EISDIR);
  if (at) return read_at(memo, *at, size);
  TRY(settle_cursor(memo));
  std::string bytes = TRY(read_at(memo, cursor_, size));
  cursor_ += bytes.size();
  return bytes;
}

Result<std::uint64_t> NamedFile::seek_origin(Memo& memo, int whence) {
  if (whence == SEEK_SET) return 0;
  if (whence == SEEK_CUR) return cursor_;
  if (is_folder() || whence < 0 || whence > SEEK_HOLE) return fail(EINVAL);
  return TRY(stat(memo)).size;
}

Result<std::uint64_t> NamedFile::seek(Memo& memo, std::int64_t offset, int whence) {
  TRY(settle_cursor(memo));
  const auto origin = static_cast<std::int64_t>(TRY(seek_origin(memo, whence)));
  std::int64_t target = 0;
  if (whence == SEEK_DATA || whence == SEEK_HOLE) {
    // Like any file system that keeps no record of holes, we show only the one at the end.
    if (offset < 0 || offset >= origin) return fail(ENXIO);
    target = whence == SEEK_DATA ? offset : origin;
  } else if (__builtin_add_overflow(origin, offset, &target) || target < 0) {
    return fail(EINVAL);
  }

  if (is_folder() && (static_cast<std::uint64_t>(target) != cursor_ || target == 0)) {
    if (!listing_ || services_.has(quirk::restarted_listings))
      listing_ = std::make_unique<Listing>();
    listing_->seek(target, recent_names_of(services_));
    recount_buffers();
  }
  cursor_ = target;
  if (whence == SEEK_SET || offset != 0) on_aimed();
  return cursor_;
}

Result<std::uint64_t> NamedFile::bytes_ready(Memo& memo) {
  if (is_folder()) return fail(ENOTTY);
  TRY(settle_cursor(memo));
  const std::uint64_t size = TRY(stat(memo)).size;
  return size - std::min(size, cursor_);
}

std::string NamedFile::name() const {
  return path_.removed() ? path_.text() + " (deleted)" : path_.text();
}

Result<std::string> current_name(File& file, Memo& memo) {
  if (auto* named = dynamic_cast<NamedFile*>(&file)) {
    const Result<> found = named->refresh_path(memo);
    if (!found && found.error().code != EXDEV) return std::unexpected(found.error());
  }
  return file.name();
}

Result<std::string> NamedFile::read_in_pieces(std::uint64_t offset, std::size_t size,
                                              const AskPiece& ask) {
  std::vector<Result<const outside::Answer*>> answers;
  for (std::size_t done = 0; done < size; done += piece_bytes_max) {
    answers.push_back(ask(offset + done, std::min(piece_bytes_max, size - done)));
  }
  for (const auto& answer : answers) TRY(answer);

  std::string bytes;
  for (const auto& answer : answers) {
    const calls::Outcome& outcome = *TRY(outcome_of(**answer));
    if (outcome.strings().empty()) break;
    bytes.append(outcome.strings(0), 0, size - bytes.size());
    if (outcome.strings(0).size() < piece_bytes_max) break;
  }
  return bytes;
}

std::string NamedFile::save(Saver& saver) const {
  SavedNamedFile saved;
  *saved.mutable_path() = path_.save();
  *saved.mutable_status() = save_status(status_);
  saved.set_cursor(cursor_);
  saved.set_could_not_move(could_not_move_);
  if (listing_) *saved.mutable_listing() = listing_->save();
  if (record_locks_) saved.set_record_locks(saver.add(*record_locks_));
  save_own(saved, saver);
  return saved.SerializeAsString();
}

void NamedFile::add_kind(Restorer& restorer, Services& services, std::string_view kind,
                         Maker maker) {
  restorer.add_kind(kind, [&, maker = std::move(maker)](const SavedFile& outer) -> Result<FileRef> {
    const auto saved = TRY(parse_saved<SavedNamedFile>(outer.state()));
    std::shared_ptr<NamedFile> file =
        TRY(maker({services, outer.flags(), saved.path().text(), restore_status(saved.status()),
                   saved.path().removed()},
                  saved));
    file->cursor_ = saved.cursor();
    file->could_not_move_ = saved.could_not_move();
    if (saved.has_record_locks()) file->record_locks_ = TRY(restorer.file(saved.record_locks()));
    if (saved.has_listing()) {
      file->listing_ = std::make_unique<Listing>();
      TRY(file->listing_->restore(saved.listing()));
      file->recount_buffers();
    }
    return file;
  });
}

}  // namespace perdure::files
