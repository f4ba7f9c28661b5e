#include "kit/copies/transfer.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/bulk_hash.h"
#include "kit/sqlite/object_files.h"

namespace perdure::kit::copies {
namespace {

using sqlite::ObjectFiles;

constexpr std::uint64_t chunk_bytes = 1 << 20;
/// A listing ends at either of these, and so bounds the reply that has its bytes.
constexpr std::uint64_t listing_bytes_max = 4 << 20;
constexpr int listing_chunks_max = 256;

Result<> remove_file(const Path& file) {
  if (::unlink(file.c_str()) == 0 || errno == ENOENT) return {};
  return fail_errno("cannot remove {}", file.string());
}

}  // namespace

Path file_of(const Folder& folder, const Chunk& chunk) {
  if (!chunk.has_object()) return folder.database();
  return ObjectFiles::folder_in(folder.path()) / std::to_string(chunk.object());
}

Result<std::unique_ptr<SeedSource>> SeedSource::open(const Folder& folder, VolumeId volume,
                                                     std::uint64_t index_min) {
  if (folder.volume() != volume) return fail(ENOENT, "it has no copy of the volume");
  auto source = std::make_unique<SeedSource>(folder);
  TRY(folder.check_whole());
  source->lock_ = TRY(folder.lock_to_read());
  TRY(folder.check_whole());
  source->database_ =
      TRY(sqlite::Database::open(folder.database(), sqlite::Database::Mode::read_only));
  source->database_bytes_ = TRY(source->database_->freeze_main_file());
  if (const std::uint64_t index = TRY(Progress::read(*source->database_)).stamp.index;
      index < index_min) {
    return fail(EAGAIN, "its copy has flushed record {}, and {} is needed", index, index_min);
  }
  const auto objects = TRY(ObjectFiles::list(folder.path()));
  source->objects_.assign(objects.begin(), objects.end());
  return source;
}

Result<std::string> SeedSource::read(const Chunk& chunk) {
  if (chunk.has_object()) {
    const auto file = open_file(file_of(folder_, chunk), O_RDONLY);
    if (file) return read_at(file->get(), chunk.offset(), chunk_bytes);
    return file.error().code == ENOENT ? Result<std::string>() : std::unexpected(file.error());
  }
  if (!database_ || chunk.offset() % chunk_bytes != 0 || chunk.offset() >= database_bytes_) {
    return fail(EPROTO, "that chunk was not in the last listing");
  }
  return database_->read_main_file(chunk.offset(),
                                   std::min(chunk_bytes, database_bytes_ - chunk.offset()));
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
    chunk.set_object(objects_.front());
    const auto file = open_file(file_of(folder_, chunk), O_RDONLY);
    if (!file && file.error().code == ENOENT) continue;
    if (!file) return std::unexpected(file.error());
    const off_t data = ::lseek(file->get(), static_cast<off_t>(offset_), SEEK_DATA);
    if (data < 0 && errno == ENXIO) continue;
    if (data < 0) return fail_errno("cannot read {}", file_of(folder_, chunk).string());
    chunk.set_offset(data - (data % chunk_bytes));
    chunk.set_file_size(::lseek(file->get(), 0, SEEK_END));
    offset_ = chunk.offset() + chunk_bytes;
    // The records have what is added from now on, and a file may grow faster than it is fetched.
    if (offset_ >= chunk.file_size()) offset_ = sqlite::Objects::size_max;
    return chunk;
  }
  return std::nullopt;
}

Result<SeedReply> SeedSource::serve(const SeedRequest& request) {
  SeedReply reply;
  std::uint64_t bytes = 0;
  for (const Chunk& wanted : request.reads()) {
    Chunk& chunk = *reply.add_reads() = wanted;
    chunk.set_data(TRY(read(wanted)));
    // The records have what has been added since the listing.
    if (chunk.data().size() > wanted.file_size() - wanted.offset()) {
      chunk.mutable_data()->resize(wanted.file_size() - wanted.offset());
    }
    bytes += chunk.data().size();
    if (bytes > listing_bytes_max + chunk_bytes) return fail(EPROTO, "that is over one listing");
  }
  // Its log cannot start over meanwhile.
  if (is_database_listed_) database_.reset();
  for (bytes = 0; bytes < listing_bytes_max && reply.listing_size() < listing_chunks_max;) {
    const auto next = TRY(next_chunk());
    if (!next) break;
    const std::string data = TRY(read(*next));
    const auto [high, low] = bulk_hash128(data);
    Chunk& chunk = *reply.add_listing() = *next;
    chunk.set_hash_high(high);
    chunk.set_hash_low(low);
    bytes += std::min(chunk_bytes, chunk.file_size() - chunk.offset());
  }
  TRY(folder_.check_whole());
  return reply;
}

Result<std::unique_ptr<SeedSink>> SeedSink::open(const Folder& folder) {
  auto sink = std::make_unique<SeedSink>(folder);
  sink->lock_ = TRY(folder.lock_to_fetch());
  if (folder.phase() != Copy::Phase::needs_fetch) {
    return fail(EINVAL, "the copy in {} needs no fetch", folder.path().string());
  }
  // `syncfs` reports the failures since its descriptor was opened.
  sink->directory_ = TRY(open_file(folder.path(), O_RDONLY | O_DIRECTORY));
  TRY(folder.mark_partial());
  for (const char* suffix : {"-wal", "-shm", "-redo"})
    TRY(remove_file(folder.database() += suffix));
  TRY(make_folders(ObjectFiles::folder_in(folder.path())));
  const auto objects = TRY(ObjectFiles::list(folder.path()));
  sink->old_objects_.assign(objects.begin(), objects.end());
  return sink;
}

Result<std::optional<SeedRequest>> SeedSink::take(const SeedReply& reply) {
  for (const Chunk& chunk : reply.reads()) TRY(write(chunk));
  if (reply.listing().empty()) {
    TRY(finish());
    return std::nullopt;
  }
  SeedRequest request;
  for (const Chunk& chunk : reply.listing()) {
    if (!TRY(compare(chunk))) *request.add_reads() = chunk;
  }
  return request;
}

Result<bool> SeedSink::compare(const Chunk& chunk) {
  if (!listed_ || listed_->has_object() != chunk.has_object() ||
      listed_->object() != chunk.object()) {
    TRY(begin_file(chunk));
  }
  TRY(skip_to(chunk.offset()));
  offset_ = chunk.offset() + chunk_bytes;
  // What cannot be read is written afresh.
  const auto data = read_at(file_.get(), chunk.offset(), chunk_bytes);
  return data && bulk_hash128(*data) == std::pair(chunk.hash_high(), chunk.hash_low());
}

Result<> SeedSink::begin_file(const Chunk& chunk) {
  TRY(skip_to(sqlite::Objects::size_max));
  if (chunk.has_object()) TRY(pass_object(chunk.object()));
  listed_ = chunk;
  offset_ = 0;
  const Path path = file_of(folder_, chunk);
  file_ = TRY(open_file(path, O_RDWR | O_CREAT));
  // The cache may hide what the disk has lost.
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  if (::ftruncate(file_.get(), static_cast<off_t>(chunk.file_size())) == 0) return {};
  return fail_errno("cannot set the size of {}", path.string());
}

Result<> SeedSink::skip_to(std::uint64_t offset) {
  if (!listed_ || !listed_->has_object() || offset <= offset_ || offset_ >= listed_->file_size())
    return {};
  if (::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                  static_cast<off_t>(offset_),
                  static_cast<off_t>(std::min(offset, listed_->file_size()) - offset_)) == 0) {
    return {};
  }
  return ObjectFiles(folder_.path()).apply({listed_->object(), offset_, offset - offset_});
}

Result<> SeedSink::pass_object(std::optional<std::uint64_t> object) {
  for (; !old_objects_.empty() && old_objects_.front() <= object.value_or(UINT64_MAX);
       old_objects_.pop_front()) {
    if (old_objects_.front() == object) continue;
    TRY(remove_file(ObjectFiles::folder_in(folder_.path()) / std::to_string(old_objects_.front())));
  }
  return {};
}

Result<> SeedSink::write(const Chunk& chunk) {
  const Path path = file_of(folder_, chunk);
  const Fd file = TRY(open_file(path, O_WRONLY));
  if (const Result<> written = write_at(file.get(), chunk.offset(), chunk.data()); !written) {
    return fail(written.error().code, "{}: {}", path.string(), written.error().message);
  }
  // Gigabytes that were left to one sync would hold up the node's log.
  ::sync_file_range(file.get(), static_cast<off_t>(chunk.offset()), chunk_bytes,
                    SYNC_FILE_RANGE_WRITE);
  return {};
}

Result<> SeedSink::finish() {
  TRY(skip_to(sqlite::Objects::size_max));
  TRY(pass_object(std::nullopt));
  if (::syncfs(directory_.get()) != 0) return fail_errno("cannot sync {}", folder_.path().string());
  return {};
}

}  // namespace perdure::kit::copies
