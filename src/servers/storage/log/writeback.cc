#include "servers/storage/log/writeback.h"

#include <fcntl.h>

#include "servers/storage/operations/rules.h"

namespace perdure::servers::storage {
namespace {

/// After a round the disk gets so many times as long to itself.
constexpr int rest_factor = 8;
constexpr Duration rest_max = 8s;
constexpr Duration slow_round = 100ms;

template <typename Item>
void drop_front(std::vector<Item>& items, std::size_t& count) {
  items.erase(items.begin(), items.begin() + static_cast<std::ptrdiff_t>(std::exchange(count, 0)));
}

}  // namespace

Writeback::Syncer::Syncer(Inode inode)
    : inode_(std::move(inode)), descriptor_(inode_.reader().value_or(-1)) {}

void Writeback::Syncer::begin_writing() const {
  ::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WRITE);
}

Result<> Writeback::Syncer::end_writing() {
  const std::scoped_lock lock(mutex_);
  if (::sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE) == 0) return failure_;
  if (const Error error = fail_errno("cannot write a file").error(); is_fault(error)) {
    failure_ = fail(EIO, "{}", error.message);
  }
  return failure_;
}

Result<> Writeback::Syncer::sync() {
  const std::scoped_lock lock(mutex_);
  if (failure_) failure_ = sync_descriptor(descriptor_);
  return failure_;
}

void Writeback::mark_dirty(ObjectId id, const Inode& inode, std::size_t bytes) {
  dirty_bytes_ += bytes;
  File& file = files_[id];
  if (!file.syncer || !file.syncer->inode().is(inode)) {
    file.syncer = std::make_shared<Syncer>(inode);
    file.is_dirty = false;
  }
  if (!std::exchange(file.is_dirty, true)) dirty_.emplace_back(id, file.syncer);
}

Result<TimesLeft> Writeback::note_left(ObjectId id, std::int64_t number) {
  File& file = files_.at(id);
  const Status status = TRY(file.syncer->inode().status());
  file.stamp = Stamp::of(status);
  file.times = {number, file.stamp.modified_ns, to_ns(status.stx_ctime)};
  return new_times_.emplace_back(file.times);
}

void Writeback::note_touched(ObjectId id, const Status& status) {
  const auto file = files_.find(id);
  if (file == files_.end() || file->second.stamp != Stamp::of(status)) return;
  file->second.times.changed_ns = to_ns(status.stx_ctime);
  new_times_.push_back(file->second.times);
}

void Writeback::note_applied(std::int64_t number) {
  applied_ = number;
  // Only a start, or very many writers at once, can get past `must_wait` so far as to block here.
  if (is_heavy(round_.is_running() ? 3 : 1)) start_round();
}

const Stamp* Writeback::stamp_left(ObjectId id) const {
  const auto file = files_.find(id);
  return file == files_.end() ? nullptr : &file->second.stamp;
}

void Writeback::settle(ObjectId id) {
  const auto file = files_.find(id);
  if (file == files_.end() || !failure_) return;
  failure_ = file->second.syncer->sync();
  if (failure_) note_settled(id);
}

void Writeback::settle_if_named(ObjectId id) {
  drop_if_gone(id);
  settle(id);
}

Job::Work Writeback::sync_of(ObjectId id) const {
  const auto file = files_.find(id);
  if (file == files_.end()) return {};
  return [syncer = file->second.syncer] { return syncer->sync(); };
}

void Writeback::note_settled(ObjectId id) {
  const auto file = files_.find(id);
  if (file == files_.end()) return;
  newly_synced_.emplace_back(id, file->second.times.changed_ns);
  drop(id, file->second.times.number);
}

void Writeback::drop(ObjectId id, std::int64_t last) {
  drops_.emplace_back(id, last);
  if (const auto file = files_.find(id);
      file != files_.end() && file->second.times.number <= last) {
    std::erase_if(dirty_, [&](const auto& dirty) { return dirty.first == id; });
    files_.erase(file);
  }
}

void Writeback::drop_if_gone(ObjectId id) {
  const auto file = files_.find(id);
  if (file == files_.end()) return;
  const auto status = file->second.syncer->inode().status();
  if (status && status->stx_nlink == 0) drop(id, file->second.times.number);
}

void Writeback::note_stamp(ObjectId id) {
  const auto inode = objects_.open(id);
  if (!inode || !inode->is_file() || !objects_.has_changed(id, *inode)) return;
  // While it has edits in the log, a start goes by those.
  if (const Stamp* left = stamp_left(id); left != nullptr && *left != inode->stamp()) settle(id);
  objects_.note_stamp(id);
}

std::int64_t Writeback::last_edit(std::optional<ObjectId> id) const {
  if (!id) return applied_;
  const auto file = files_.find(*id);
  return file == files_.end() ? 0 : file->second.times.number;
}

bool Writeback::waits_for_sync(std::int64_t number) {
  if (!round_.is_running()) finish_round();
  if (number > synced_) sync_soon();
  if (number <= synced_) return false;
  round_.wake_when_done();
  return true;
}

void Writeback::sync_soon() {
  if (!round_.is_running()) start_round();
}

void Writeback::do_chores() {
  if (round_.is_running()) return;
  finish_round();
  if (++idle_chores_ > std::min(round_time_ * rest_factor, rest_max) / 1s) start_round();
  trim();
}

void Writeback::confirm() {
  if (is_heavy()) sync_soon();
  // The ring needs its room back.
  if (!log_.is_trimmed(synced_)) trim();
}

bool Writeback::must_wait(ObjectId id, std::size_t bytes) {
  if (!is_heavy() || !round_.is_running()) return false;
  const auto file = files_.find(id);
  const bool adds_file = file == files_.end() || !file->second.is_dirty;
  const bool has_enough_bytes =
      dirty_bytes_ >= round_bytes_max * (bytes >= large_write_bytes ? 1 : 2);
  if (!has_enough_bytes && (!adds_file || dirty_.size() < files_max)) return false;
  round_.wake_when_done();
  return true;
}

Result<> Writeback::sync_all() {
  start_round();
  finish_round();
  return failure_;
}

Result<> Writeback::sync_files(const Syncers& files, std::size_t per_thread) {
  // With every write done first, one commit of the file system's journal serves them all.
  for (const auto& file : files) file->begin_writing();
  for (const auto& file : files) TRY(file->end_writing());
  return run_side_by_side(0, files.size(), per_thread,
                          [&](std::size_t index) { return files[index]->sync(); });
}

void Writeback::start_round() {
  finish_round();
  if (!failure_) return;
  round_covers_ = applied_;
  dirty_bytes_ = 0;
  idle_chores_ = 0;
  Syncers syncers;
  for (auto& [id, syncer] : dirty_) {
    File& file = files_.at(id);
    file.is_dirty = false;
    in_round_.emplace_back(id, file.times.changed_ns);
    syncers.push_back(std::move(syncer));
  }
  dirty_.clear();
  if (syncers.empty()) {
    if (round_covers_ != 0) progress_.note_synced(round_covers_);
    return note_covered();
  }
  round_.start([this, syncers = std::move(syncers), last = round_covers_]() -> Result<> {
    const auto began = std::chrono::steady_clock::now();
    // On a slow disk more of the syncs go together, and so share its flushes.
    TRY(sync_files(syncers, round_time_ > slow_round ? syncers.size() / 32 + 1 : 32));
    round_time_ = std::chrono::steady_clock::now() - began;
    progress_.note_synced(last);
    return {};
  });
}

void Writeback::finish_round() {
  if (!round_.is_started()) return;
  if (Result<> synced = round_.take(); !synced) failure_ = std::move(synced);
  if (failure_) note_covered();
}

void Writeback::note_covered() {
  // A round in the middle of a redo covers no edit, and the next one answers for its files.
  if (round_covers_ == 0) return;
  synced_ = round_covers_;
  newly_synced_.insert(newly_synced_.end(), in_round_.begin(), in_round_.end());
  in_round_.clear();
}

void Writeback::trim() {
  for (; drops_said_ < drops_.size(); ++drops_said_) {
    const auto [id, last] = drops_[drops_said_];
    log_.drop(id, last);
    objects_.note_stamp(id);
    objects_.forget_if_unused(id);
  }
  log_.trim(synced_);
  for (; synced_said_ < newly_synced_.size(); ++synced_said_) {
    const auto [id, changed_ns] = newly_synced_[synced_said_];
    objects_.note_stamp(id, changed_ns);
    const auto file = files_.find(id);
    if (file != files_.end() && !file->second.is_dirty && file->second.times.number <= synced_) {
      files_.erase(file);
    }
    objects_.forget_if_unused(id);
  }
}

Result<> Writeback::before_commit() {
  // Whatever the cause, a failed sync is not to be tried again.
  if (!failure_) return fail(EIO, "{}", failure_.error().message);
  trim();
  for (; times_said_ < new_times_.size(); ++times_said_) log_.add_times(new_times_[times_said_]);
  return {};
}

void Writeback::after_commit() {
  drop_front(new_times_, times_said_);
  drop_front(newly_synced_, synced_said_);
  drop_front(drops_, drops_said_);
}

void Writeback::after_rollback() { times_said_ = synced_said_ = drops_said_ = 0; }

}  // namespace perdure::servers::storage
