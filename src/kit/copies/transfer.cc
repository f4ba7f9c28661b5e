#include "kit/copies/transfer.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/anchor.h"
#include "base/presence.h"
#include "base/strong_hash.h"
#include "io/disk.h"
#include "kit/copies/losses.h"
#include "kit/sqlite/seal_vfs.h"

namespace perdure::kit::copies {
namespace {

using sqlite::ObjectFiles;

constexpr std::uint64_t block_bytes = io::block_bytes_max;
constexpr std::uint64_t chunk_bytes = 1 << 20;
/// A listing ends at either of these, and so bounds the reply that has its bytes.
constexpr std::uint64_t listing_bytes_max = 4 << 20;
constexpr int listing_chunks_max = 256;

std::size_t size_of(const Chunk& chunk) {
  return std::min(chunk_bytes, chunk.file_size() - chunk.offset());
}

Result<> remove_file(const Path& file) {
  if (::unlink(anchored(file).c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("cannot remove {}", file.string());
}

}  // namespace

Result<> write_chunk(const Folder& folder, const Chunk& chunk, std::string_view bytes) {
  if (chunk.has_object()) {
    return ObjectFiles(folder.path()).write_sparsely(chunk.object(), chunk.offset(), bytes);
  }
  const Fd file = TRY(open_file(folder.database(), O_WRONLY | O_CREAT));
  if (const Result<> written = write_at(file.get(), chunk.offset(), bytes); !written) {
    return fail(written.error().code, "{}: {}", folder.database().string(),
                written.error().message);
  }
  // Gigabytes that were left to one sync would hold up the node's log.
  ::sync_file_range(file.get(), static_cast<off_t>(chunk.offset()), chunk_bytes,
                    SYNC_FILE_RANGE_WRITE);
  return {};
}

Result<SeedReply> make_offer(const Folder& folder, VolumeId volume) {
  SeedReply reply;
  const Result<VolumeId> found = folder.volume();
  if (found ? *found != volume : found.error().code == ENOENT) return reply;
  TRY(found);
  Offer& offer = *reply.mutable_offer();
  const Marks marks = TRY(folder.marks());
  if (marks.verdict == Verdict::unknown) return fail(EIO, "{}", marks.reason);
  offer.set_is_whole(marks.phase() == Copy::Phase::whole);
  offer.set_may_recover(marks.phase() == Copy::Phase::replaying || marks.is_suspect());
  if (!marks.may_be_salvaged() || !TRY(is_present(folder.database()))) return reply;
  const Hold lock = TRY(folder.lock_to_read());
  const auto database = TRY(folder.open_database(sqlite::Database::Mode::read_only));
  const Result<Progress> progress = Progress::read(*database);
  if (!progress && progress.error().code == ENODATA) return reply;
  offer.set_index(TRY(progress).stamp.index);
  offer.set_hash(progress->stamp.hash);
  return reply;
}

Result<std::unique_ptr<SeedSource>> SeedSource::open(const Folder& folder, VolumeId volume,
                                                     std::uint64_t index_min, bool salvages) {
  const Result<VolumeId> found = folder.volume();
  if (!found && found.error().code != ENOENT) return std::unexpected(found.error());
  if (found != volume) return fail(ENOENT, "it has no copy of the volume");
  auto source = std::make_unique<SeedSource>(folder);
  source->salvages_ = salvages;
  if (Result<> frozen = source->freeze(index_min); !frozen) return source->classify(frozen.error());
  return source;
}

Result<> SeedSource::freeze(std::uint64_t index_min) {
  TRY(check_folder());
  lock_ = TRY(folder_.lock_to_read());
  TRY(check_folder());
  database_ = TRY(folder_.open_database(sqlite::Database::Mode::read_only));
  database_bytes_ = TRY(database_->freeze_main_file());
  if (const std::uint64_t index = TRY(Progress::read(*database_)).stamp.index; index < index_min) {
    return fail(EAGAIN, "its copy has flushed record {}, and {} is needed", index, index_min);
  }
  const auto objects = TRY(ObjectFiles::list(folder_.path()));
  objects_.assign(objects.begin(), objects.end());
  return {};
}

std::unexpected<Error> SeedSource::classify(Error error) const {
  if (database_ && database_->has_failed_a_check()) error.code = EBADMSG;
  return std::unexpected(std::move(error));
}

Result<> SeedSource::check_folder() const {
  return salvages_ && TRY(folder_.marks()).may_be_salvaged() ? Result<>() : folder_.check_whole();
}

Result<> SeedSource::fill(Chunk& chunk, bool skips_bad_pages, const Losses& losses) {
  if (!chunk.has_object()) {
    chunk.set_data(TRY(read(chunk, skips_bad_pages)));
    return {};
  }
  auto [bytes, unread] = TRY(ObjectFiles(folder_.path(), O_RDONLY)
                                 .salvage(chunk.object(), chunk.offset(), size_of(chunk)));
  for (std::uint32_t block = 0; block * block_bytes < bytes.size(); ++block) {
    if (std::ranges::binary_search(unread, block) ||
        losses.has({chunk.object(), (chunk.offset() / block_bytes) + block})) {
      chunk.add_lacking(block);
    }
  }
  chunk.set_data(std::move(bytes));
  return {};
}

Result<std::string> SeedSource::read(const Chunk& chunk, bool skips_bad_pages) {
  if (chunk.has_object()) {
    return TRY(ObjectFiles(folder_.path(), O_RDONLY)
                   .salvage(chunk.object(), chunk.offset(), size_of(chunk)))
        .bytes;
  }
  if (!database_ || chunk.offset() % chunk_bytes != 0 || chunk.offset() >= database_bytes_) {
    return fail(EPROTO, "that chunk was not in the last listing");
  }
  const std::size_t size = std::min(chunk_bytes, database_bytes_ - chunk.offset());
  if (skips_bad_pages) return salvage_pages(chunk.offset(), size);
  return database_->read_main_file(chunk.offset(), size);
}

// Clearing a failure ends a connection's transaction, and the first must keep the file frozen.
Result<std::string> SeedSource::salvage_pages(std::uint64_t offset, std::size_t size) const {
  const auto reader = TRY(folder_.open_database(sqlite::Database::Mode::read_only));
  TRY(reader->freeze_main_file());
  std::string pages(size, '\0');
  for (std::size_t at = 0; at < size; at += sqlite::sealed_page_bytes) {
    if (const auto page = reader->read_main_file(offset + at, sqlite::sealed_page_bytes)) {
      page->copy(&pages[at], page->size());
    } else {
      reader->roll_back();
    }
  }
  return pages;
}

Result<std::optional<Chunk>> SeedSource::next_chunk() {
  Chunk chunk;
  if (!is_database_listed_) {
    chunk.set_offset(offset_);
    chunk.set_file_size(database_bytes_);
    is_database_listed_ = offset_ + chunk_bytes >= database_bytes_;
    offset_ = is_database_listed_ ? 0 : offset_ + chunk_bytes;
    return chunk;
  }
  for (; !objects_.empty(); objects_.pop_front(), offset_ = 0) {
    ObjectFiles files(folder_.path(), O_RDONLY);
    if (offset_ == 0) object_bytes_ = TRY(files.size_of(objects_.front()));
    if (offset_ >= object_bytes_) continue;
    const auto data = TRY(files.find_data(objects_.front(), offset_));
    if (!data || *data >= object_bytes_) continue;
    chunk.set_object(objects_.front());
    chunk.set_offset(*data - *data % chunk_bytes);
    chunk.set_file_size(object_bytes_);
    offset_ = chunk.offset() + chunk_bytes;
    return chunk;
  }
  return std::nullopt;
}

Result<SeedReply> SeedSource::serve(const SeedRequest& request) {
  Result<SeedReply> reply = answer(request);
  return reply ? std::move(reply) : classify(reply.error());
}

Result<SeedReply> SeedSource::answer(const SeedRequest& request) {
  const Losses losses = TRY(Losses::read(folder_));
  SeedReply reply;
  std::uint64_t bytes = 0;
  for (const Chunk& wanted : request.reads()) {
    Chunk& chunk = *reply.add_reads() = wanted;
    TRY(fill(chunk, request.skips_bad_pages(), losses));
    bytes += chunk.data().size();
    if (bytes > listing_bytes_max + chunk_bytes) return fail(EPROTO, "that is over one listing");
  }
  // Its log cannot start over meanwhile.
  if (is_database_listed_) database_.reset();
  for (bytes = 0; bytes < listing_bytes_max && reply.listing_size() < listing_chunks_max;) {
    const auto next = TRY(next_chunk());
    if (!next) break;
    const std::string data = TRY(read(*next, request.skips_bad_pages()));
    const auto [high, low] = public_hash128(data);
    Chunk& chunk = *reply.add_listing() = *next;
    chunk.set_hash_high(high);
    chunk.set_hash_low(low);
    bytes += size_of(chunk);
  }
  if (reply.listing().empty()) reply.set_losses(losses.text());
  TRY(check_folder());
  return reply;
}

Result<std::unique_ptr<SeedSink>> SeedSink::open(const Folder& folder) {
  auto sink = std::make_unique<SeedSink>(folder);
  sink->lock_ = TRY(folder.lock_to_fetch());
  if (!TRY(folder.marks()).verdict) {
    return fail(EINVAL, "the copy in {} needs no fetch", folder.path().string());
  }
  // `syncfs` reports the failures since its descriptor was opened.
  sink->directory_ = TRY(open_file(folder.path(), O_RDONLY | O_DIRECTORY));
  TRY(folder.mark_partial());
  for (const char* suffix : {"-wal", "-shm", "-redo", "-seals"})
    TRY(remove_file(folder.database() += suffix));
  TRY(ObjectFiles(folder.path()).drop_unreadable());
  TRY(make_folders(ObjectFiles::folder_in(folder.path())));
  const auto objects = TRY(ObjectFiles::list(folder.path()));
  sink->old_objects_.assign(objects.begin(), objects.end());
  return sink;
}

Result<std::optional<SeedRequest>> SeedSink::take(const SeedReply& reply) {
  if (!reply.reads().empty()) TRY(make_room());
  for (const Chunk& chunk : reply.reads()) TRY(write(chunk));
  if (reply.listing().empty()) {
    TRY(Losses::parse(reply.losses()).save(folder_));
    TRY(finish());
    return std::nullopt;
  }
  SeedRequest request;
  for (const Chunk& chunk : reply.listing()) {
    if (!TRY(compare(chunk))) *request.add_reads() = chunk;
  }
  return request;
}

Result<> SeedSink::write(const Chunk& chunk) {
  if (chunk.lacking().empty()) return write_chunk(folder_, chunk, chunk.data());
  std::string bytes = chunk.data();
  const std::string own =
      TRY(ObjectFiles(folder_.path()).salvage(chunk.object(), chunk.offset(), bytes.size())).bytes;
  for (const std::uint64_t block : chunk.lacking()) {
    const std::uint64_t at = std::min(block * block_bytes, bytes.size());
    own.copy(&bytes[at], block_bytes, at);
  }
  return write_chunk(folder_, chunk, bytes);
}

Result<bool> SeedSink::compare(const Chunk& chunk) {
  if (!listed_ || listed_->has_object() != chunk.has_object() ||
      listed_->object() != chunk.object()) {
    TRY(begin_file(chunk));
  }
  TRY(skip_to(chunk.offset()));
  offset_ = chunk.offset() + chunk_bytes;
  // What cannot be read is written afresh.
  const auto data =
      chunk.has_object()
          ? ObjectFiles(folder_.path()).read(chunk.object(), chunk.offset(), size_of(chunk))
          : read_at(database_.get(), chunk.offset(), chunk_bytes);
  // A write to part of a block would have to read it, as one at the end of the file is.
  const bool is_last = offset_ >= chunk.file_size() ||
                       (!data && chunk.has_object() &&
                        offset_ >= TRY(ObjectFiles(folder_.path()).size_of(chunk.object())));
  if (!data && is_last) TRY(truncate(chunk.offset()));
  return data && public_hash128(*data) == std::pair(chunk.hash_high(), chunk.hash_low());
}

Result<> SeedSink::begin_file(const Chunk& chunk) {
  TRY(skip_to(sqlite::Objects::size_max));
  listed_ = chunk;
  offset_ = 0;
  // The cache may hide what the disk has lost, so it is dropped.
  if (chunk.has_object()) {
    TRY(pass_object(chunk.object()));
    TRY(ObjectFiles(folder_.path()).forget_cache(chunk.object()));
  } else {
    database_ = TRY(open_file(folder_.database(), O_RDWR | O_CREAT));
    posix_fadvise(database_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }
  // A file cannot be cut within a block that is unreadable.
  const std::uint64_t size = chunk.file_size();
  return truncate(size) ? Result<>() : truncate(size - size % chunk_bytes);
}

Result<> SeedSink::truncate(std::uint64_t size) {
  if (const Chunk& file = listed_.value(); file.has_object()) {
    return ObjectFiles(folder_.path())
        .apply({file.object(), size, sqlite::Objects::size_max - size});
  }
  if (::ftruncate(database_.get(), static_cast<off_t>(size)) == 0) return {};
  return fail_errno("cannot set the size of {}", folder_.database().string());
}

Result<> SeedSink::make_room() {
  for (;; old_objects_.pop_back()) {
    const io::DiskSpace disk = TRY(io::space_of(folder_.path()));
    if (disk.free_bytes >= volumes::kept_bytes(disk.size_bytes) / 2 + listing_bytes_max) return {};
    ObjectFiles(folder_.path()).remove_dropped();
    if (old_objects_.empty()) break;
    TRY(ObjectFiles(folder_.path()).apply({old_objects_.back(), 0, sqlite::Objects::size_max}));
  }
  const bool has_rest = listed_ && listed_->has_object() && offset_ < listed_->file_size();
  return has_rest ? truncate(offset_) : Result<>();
}

Result<> SeedSink::skip_to(std::uint64_t offset) {
  if (!listed_ || !listed_->has_object() || offset <= offset_ || offset_ >= listed_->file_size())
    return {};
  return ObjectFiles(folder_.path()).apply({listed_->object(), offset_, offset - offset_});
}

Result<> SeedSink::pass_object(std::optional<std::uint64_t> object) {
  for (; !old_objects_.empty() && old_objects_.front() <= object.value_or(UINT64_MAX);
       old_objects_.pop_front()) {
    if (old_objects_.front() == object) continue;
    TRY(ObjectFiles(folder_.path()).apply({old_objects_.front(), 0, sqlite::Objects::size_max}));
  }
  return {};
}

Result<> SeedSink::finish() {
  TRY(skip_to(sqlite::Objects::size_max));
  TRY(pass_object(std::nullopt));
  ObjectFiles(folder_.path()).remove_dropped();
  if (::syncfs(directory_.get()) != 0) return fail_errno("cannot sync {}", folder_.path().string());
  // Its first opening reads every page, to make the table of seals. The Copy would spool nothing
  // meanwhile. It will meet any failure again.
  database_ = {};
  std::ignore = folder_.open_database();
  return {};
}

}  // namespace perdure::kit::copies
