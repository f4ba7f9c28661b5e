#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "kit/copies/folder.h"
#include "kit/copies/losses.h"
#include "kit/copies/seeding.pb.h"
#include "kit/sqlite/object_files.h"

/// The work on the disks at both ends of a fetch. Every call blocks.
namespace perdure::kit::copies {

/// Its blocks of zeros take no space, if it is an object's. Nothing is synced.
Result<> write_chunk(const Folder& folder, const Chunk& chunk, std::string_view bytes);

/// It fails if it cannot tell what the folder has.
Result<SeedReply> make_offer(const Folder& folder, VolumeId volume);

/// A whole copy's rows as of one flush, and its objects as they are when each is read, which is no
/// earlier. The records after that flush make the two agree.
class SeedSource {
 public:
  static Result<std::unique_ptr<SeedSource>> open(const Folder& folder, VolumeId volume,
                                                  std::uint64_t index_min, bool salvages = false);
  explicit SeedSource(Folder folder) : folder_(std::move(folder)) {}

  /// This and `open` fail with EBADMSG if the database fails a check.
  Result<SeedReply> serve(const SeedRequest& request);

 private:
  Result<> freeze(std::uint64_t index_min);
  Result<SeedReply> answer(const SeedRequest& request);
  [[nodiscard]] std::unexpected<Error> classify(Error error) const;
  /// Sets its data, and the blocks that this lacks.
  Result<> fill(Chunk& chunk, bool skips_bad_pages, const Losses& losses);
  Result<> check_folder() const;
  Result<std::string> read(const Chunk& chunk, bool skips_bad_pages);
  /// With zeros for those that fail.
  Result<std::string> salvage_pages(std::uint64_t offset, std::size_t size) const;
  /// With no hash. Empty after the last.
  Result<std::optional<Chunk>> next_chunk();

  Folder folder_;
  Hold lock_;
  bool salvages_ = false;
  std::unique_ptr<sqlite::Database> database_;
  std::uint64_t database_bytes_ = 0;
  /// What is left to list: the database from `offset_` on, or else the first of `objects_`.
  bool is_database_listed_ = false;
  std::deque<std::uint64_t> objects_;
  std::uint64_t offset_ = 0;
  /// That object's size at its first chunk. The records have what is added later, and it may grow
  /// faster than it is fetched.
  std::uint64_t object_bytes_ = 0;
};

/// Makes a copy's files the same as a source's.
class SeedSink {
 public:
  static Result<std::unique_ptr<SeedSink>> open(const Folder& folder);
  explicit SeedSink(Folder folder) : folder_(std::move(folder)) {}

  /// The first reply has a listing. Returns the next request, or nothing once all is durable.
  Result<std::optional<SeedRequest>> take(const SeedReply& reply);

 private:
  /// Where the source lacks a block, this copy's own may be the last sound one.
  Result<> write(const Chunk& chunk);
  /// Whether the file has it already.
  Result<bool> compare(const Chunk& chunk);
  Result<> begin_file(const Chunk& chunk);
  /// Of the present file.
  Result<> truncate(std::uint64_t size);
  /// On a disk that is nearly full, gives up old data that the listing has yet to reach. The source
  /// may have none of it, and it may be just what keeps the rest from fitting.
  Result<> make_room();
  /// Makes zeros of what the listing has passed over in the present file.
  Result<> skip_to(std::uint64_t offset);
  /// And with it all before it, which the source lacks.
  Result<> pass_object(std::optional<std::uint64_t> object);
  Result<> finish();

  Folder folder_;
  Hold lock_;
  Fd directory_;
  /// Those that it had at first, and that the listing has not reached.
  std::deque<std::uint64_t> old_objects_;
  /// The file that the listing is in, and how far.
  std::optional<Chunk> listed_;
  Fd database_;
  std::uint64_t offset_ = 0;
};

}  // namespace perdure::kit::copies
