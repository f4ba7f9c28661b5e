#include "kit/sqlite/object_store.h"

#include <sys/resource.h>

#include <algorithm>

#include "base/invariant.h"
#include "io/disk.h"
#include "kit/copies/losses.h"
#include "kit/sqlite/object_room.h"

namespace perdure::kit::sqlite {
namespace {

constexpr std::uint64_t block_bytes = ObjectChecksums::block_bytes;
/// Writes leave so much free, for the database and its logs.
constexpr std::uint64_t margin_bytes = 1 << 20;
constexpr std::uint64_t room_bytes_max = 1 << 20;
/// To write more than this a second time takes as long as a sync.
constexpr std::size_t straggler_bytes_max = 256 << 10;

std::uint64_t disk_bytes_of(const Edit& edit) {
  return io::round_up(edit.is_allocation ? edit.size : edit.bytes.size(), block_bytes);
}

std::uint64_t find_end_max() {
  rlimit limit{};
  const bool is_low =
      ::getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < ObjectFiles::part_bytes;
  return is_low ? limit.rlim_cur : Objects::size_max;
}

}  // namespace

ObjectStore::ObjectStore(Database& database, Path parent)
    : db_(database),
      parent_(std::move(parent)),
      files_(database, parent_),
      checksums_(database),
      end_max_(find_end_max()) {}

Result<std::string> ObjectStore::read(std::uint64_t object, std::uint64_t offset,
                                      std::size_t size) {
  std::string bytes;
  if (size > 0 && offset < size_max) {
    bytes = TRY(read_blocks(object, offset / block_bytes, (offset + size - 1) / block_bytes + 1));
    bytes.erase(0, offset % block_bytes);
  }
  bytes.resize(size);
  return bytes;
}

Result<std::string> ObjectStore::read_blocks(std::uint64_t object, std::uint64_t first,
                                             std::uint64_t end) {
  const std::size_t size = (end - first) * block_bytes;
  std::vector<ObjectChecksums::Sum> sums;
  for (std::uint64_t block = first; block < end; ++block) {
    sums.push_back(checksums_.get(object, block));
  }
  TRY(db_.status());
  if (std::ranges::max(sums) == 0) return std::string(size, '\0');

  auto found = files_.read(object, first * block_bytes, size);
  if (!found && !ObjectFiles::is_damage(found.error())) {
    // The server stops, since the call may well succeed on another copy or after a restart.
    db_.fail_with(found.error());
    return found;
  }
  const std::string how = found ? "fails its check" : "cannot be read: " + found.error().message;
  std::string bytes = std::move(found).value_or("");
  bytes.resize(size);
  if (const auto edits = waiting_for_.find(object); edits != waiting_for_.end()) {
    for (const Edit* edit : edits->second) edit->lay_over(bytes, first * block_bytes);
  }
  std::vector<std::uint64_t> failed = ObjectChecksums::check(bytes, sums);
  if (failed.empty()) return bytes;
  for (std::uint64_t& block : failed) block += first;
  return damage(object, failed, how);
}

std::unexpected<Error> ObjectStore::damage(std::uint64_t object,
                                           const std::vector<std::uint64_t>& blocks,
                                           std::string_view how) {
  std::string message = fmt::format("{}/{} is damaged: the block at byte {} {}",
                                    ObjectFiles::folder_in(parent_).string(), object,
                                    blocks.front() * block_bytes, how);
  if (const copies::Folder folder(parent_); folder.is_copy()) {
    const auto losses = copies::Losses::of(folder);
    if (std::ranges::all_of(blocks, [&](auto block) { return losses.has({object, block}); })) {
      message += ", and no other copy has it";
    } else {
      db_.fail_as_damaged(message, copies::Verdict::damaged_object);
    }
  }
  return std::unexpected(Error{EIO, std::move(message)});
}

Result<> ObjectStore::write(std::uint64_t object, std::uint64_t offset, std::string_view bytes) {
  if (bytes.empty()) return {};
  const Edit edit{object, offset, bytes.size(), bytes};
  TRY(take_room(edit));
  return make(edit);
}

Result<> ObjectStore::allocate(std::uint64_t object, std::uint64_t offset, std::uint64_t size) {
  if (size == 0) return {};
  const Edit edit{.object = object, .offset = offset, .size = size, .is_allocation = true};
  TRY(take_room(edit));
  add(edit);
  return {};
}

Result<> ObjectStore::clear(std::uint64_t object, std::uint64_t offset, std::uint64_t size) {
  if (size == 0 || offset >= size_max) return {};
  return make({object, offset, std::min(size, size_max - offset)});
}

Result<> ObjectStore::take_room(const Edit& edit) {
  if (edit.size > size_max || edit.offset > size_max - edit.size) {
    return fail(EFBIG, "a file holds at most {} TiB", size_max >> 40);
  }
  if (edit.end() > end_max_) return fail(EFBIG, "`ulimit -f` allows {} bytes", end_max_);
  if (!may_add_files() && !files_.files().has_file_for(edit)) {
    return fail(ENOSPC, "the disks have too few inodes for another large file");
  }
  if (shard_room_ && shard_room_().allows_only_reuse && !files_.files().has_space_for(edit)) {
    return fail(ENOSPC, "the nodes' disks are full");
  }
  const std::uint64_t bytes = edit.is_allocation ? block_bytes : disk_bytes_of(edit);
  if (bytes > room_bytes_) {
    const std::uint64_t free_bytes = TRY(io::space_of(parent_)).free_bytes;
    const std::uint64_t needed = waiting_bytes_ + files_.backlog_bytes() + margin_bytes + bytes;
    if (free_bytes < needed) {
      if (files_.files().has_space_for(edit)) return {};
      Error full{ENOSPC, fmt::format("the disk of {} is full", parent_.string())};
      // The batch is undone, and its calls wait for the member that will take over.
      if (shard_room_ && !shard_room_().is_full) db_.fail_with(full);
      return std::unexpected(std::move(full));
    }
    room_bytes_ = bytes + std::min(free_bytes - needed, room_bytes_max);
  }
  room_bytes_ -= bytes;
  return edit.is_allocation ? take_room_to_allocate(edit) : Result<>();
}

Result<> ObjectStore::take_room_to_allocate(const Edit& edit) {
  bool fits = waiting_bytes_ + edit.size <= TRY(allocatable_bytes(parent_));
  if (shard_room_) {
    // This disk shows the latest allocations at once.
    const std::uint64_t unseen = fits ? 0 : allocated_bytes_[0] + allocated_bytes_[1];
    fits = unseen + edit.size <= shard_room_().bytes;
  }
  if (fits) allocated_bytes_[0] += edit.size;
  if (fits || files_.files().has_space_for(edit)) return {};
  return fail(ENOSPC, "the disks have no room to allocate {} bytes", edit.size);
}

// A copy whose own disk lacks inodes goes on with its backlog, until its node has handed it on.
bool ObjectStore::may_add_files() const {
  if (!shard_room_) return files_.backlog_bytes() == 0 || !lacks_inodes(parent_);
  return !shard_room_().lacks_inodes &&
         files_.backlog_bytes() < CommittedObjects::backlog_bytes_max / 2;
}

Result<> ObjectStore::make(const Edit& edit) {
  // The blocks that it covers whole, and those that it covers in part.
  const std::uint64_t first = io::round_up(edit.offset, block_bytes) / block_bytes;
  const std::uint64_t end = edit.end() / block_bytes;
  std::string head;
  std::string tail;
  if (edit.offset % block_bytes != 0) head = TRY(read_blocks(edit.object, first - 1, first));
  if (edit.end() % block_bytes != 0 && end >= first) {
    tail = TRY(read_blocks(edit.object, end, end + 1));
  }
  for (const auto& [bytes, block] : {std::pair(&head, first - 1), std::pair(&tail, end)}) {
    if (bytes->empty()) continue;
    // No check has looked at what the files have there.
    if (!edit.bytes.empty() && checksums_.get(edit.object, block) == 0) {
      add({edit.object, block * block_bytes, block_bytes});
    }
    edit.lay_over(*bytes, block * block_bytes);
    checksums_.set(edit.object, block, *bytes);
  }
  if (first < end && edit.bytes.empty()) {
    checksums_.clear(edit.object, first, end);
  } else if (first < end) {
    checksums_.set(
        edit.object, first,
        edit.bytes.substr(first * block_bytes - edit.offset, (end - first) * block_bytes));
  }
  add(edit);
  return {};
}

void ObjectStore::add(const Edit& edit) {
  Waiting& added = waiting_.emplace_back(edit, std::string(edit.bytes));
  added.edit.bytes = added.bytes;
  waiting_for_[edit.object].push_back(&added.edit);
  waiting_bytes_ += disk_bytes_of(edit);
}

void ObjectStore::forget(const Edit& edit) {
  waiting_bytes_ -= disk_bytes_of(edit);
  const auto entry = waiting_for_.find(edit.object);
  std::vector<const Edit*>& edits = entry->second;
  INVARIANT(edits.front() == &edit || edits.back() == &edit);
  edits.erase(edits.back() == &edit ? edits.end() - 1 : edits.begin());
  if (edits.empty()) waiting_for_.erase(entry);
}

Result<> ObjectStore::restore(std::string_view fields) {
  return for_each_edit(fields, [this](const Edit& edit) {
    add(edit);
    return Result<>();
  });
}

std::string ObjectStore::encode(std::uint64_t first) const {
  INVARIANT(first >= first_);
  std::string fields;
  for (; first < end(); ++first) waiting_[first - first_].edit.append_to(fields);
  return fields;
}

void ObjectStore::undo(std::uint64_t first) {
  INVARIANT(first >= first_);
  for (; end() > first; waiting_.pop_back()) forget(waiting_.back().edit);
}

std::shared_future<Result<>> ObjectStore::sync_ahead() {
  if (!ahead_.valid() && std::exchange(synced_ahead_, first_) < first_) {
    ahead_ = std::async(
        std::launch::deferred,
        [files = files_.files().split_off_unsynced()]() mutable { return files.sync(); });
    stragglers_.emplace();
  }
  return ahead_;
}

bool ObjectStore::has_synced_ahead() const {
  return ahead_.valid() && ahead_.wait_for(0s) == std::future_status::ready;
}

bool ObjectStore::may_skip_sync() const {
  return waiting_.empty() && files_.backlog_bytes() == 0 &&
         (ahead_.valid() ? has_synced_ahead() && stragglers_ : synced_ahead_ == first_);
}

Result<std::string> ObjectStore::skip_sync() {
  allocated_bytes_ = {0, allocated_bytes_[0]};
  // One that has failed is kept, and so fails every later sync.
  if (ahead_.valid()) TRY(Result<>(ahead_.get()));
  ahead_ = {};
  return std::exchange(stragglers_, std::nullopt).value_or("");
}

Result<> ObjectStore::sync() {
  TRY(skip_sync());
  synced_ahead_ = first_;
  return files_.sync();
}

Result<> ObjectStore::settle(std::uint64_t end) {
  for (; first_ < end; ++first_, waiting_.pop_front()) {
    const Edit& edit = waiting_.front().edit;
    if (Result<> done = files_.apply(edit); !done) {
      room_bytes_ = 0;
      return done;
    }
    if (stragglers_ && stragglers_->size() + edit.bytes.size() > straggler_bytes_max) {
      stragglers_.reset();
    }
    if (stragglers_) edit.append_to(*stragglers_);
    forget(edit);
  }
  if (files_.backlog_bytes() > 0) room_bytes_ = 0;
  return {};
}

}  // namespace perdure::kit::sqlite
