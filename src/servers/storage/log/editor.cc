#include "servers/storage/log/editor.h"

#include <fcntl.h>

#include <algorithm>

#include "servers/storage/operations/rules.h"
#include "servers/storage/shared/authorship.h"

namespace perdure::servers::storage {
namespace {

constexpr std::size_t shared_max = 65536;
constexpr std::int64_t preceding_bytes_max = 32;
constexpr std::int64_t cut_sample_bytes = 4096;

/// Gives the intent its `replaced` and `preceding`. It lacks them if the file cannot be read.
void record_old_bytes(Intent& intent, const Inode& file, std::int64_t size) {
  const auto read = [&](std::int64_t from, std::int64_t to) {
    return from >= to ? "" : file.peek(from, to - from).value_or("");
  };
  const std::int64_t start = intent.offset();
  const std::int64_t count = is_write(intent) ? std::ssize(intent.data()) : cut_sample_bytes;
  if (start < size) intent.set_replaced(read(start, start + std::min(count, size - start)));
  if (is_write(intent) && end_of(intent) > size) {
    intent.set_preceding(read(std::max<std::int64_t>(size - preceding_bytes_max, 0), size));
  }
}

/// Whether every block that a write touches is known to exist, by a byte in it that is not zero.
bool has_room(const Intent& write, const Status& found) {
  const std::int64_t block = std::clamp<std::int64_t>(found.stx_blksize, 1, 4096);
  const auto has_data = [&](std::string_view bytes, std::int64_t offset, std::int64_t start) {
    const std::int64_t from = std::max(start, offset) - offset;
    const std::int64_t to = std::min(start + block - offset, std::ssize(bytes));
    return from < to && bytes.substr(from, to - from).find_first_not_of('\0') != bytes.npos;
  };
  const std::int64_t preceding_at = Stamp::of(found).size - std::ssize(write.preceding());
  for (std::int64_t start = write.offset() / block * block; start < end_of(write); start += block) {
    if (!has_data(write.replaced(), write.offset(), start) &&
        !has_data(write.preceding(), preceding_at, start)) {
      return false;
    }
  }
  return true;
}

void record_status(Intent::Found& record, const Status& status) {
  record.set_size(Stamp::of(status).size);
  record.set_modified_ns(to_ns(status.stx_mtime));
  record.set_changed_ns(to_ns(status.stx_ctime));
  record.set_mode(status.stx_mode);
  record.set_owner(status.stx_uid);
  record.set_group(status.stx_gid);
  record.set_links(status.stx_nlink);
}

}  // namespace

Result<> Editor::add(Intent intent, ObjectId id, const Inode& inode, Status found) {
  const Stamp stamp = Stamp::of(found);
  // Only if another program has just moved a busy file into this call's way.
  if (!jobs_.is_idle()) jobs_.wait(id);
  if (!edits(id)) note_other_writers(intent, id, inode, stamp);
  if (changes_bytes(intent)) record_old_bytes(intent, inode, stamp.size);
  // Once the intent has committed, the write must not fail for want of room.
  if (is_write(intent) && !has_room(intent, found)) {
    // After a crash, the new time could cost a holder its lock.
    const bool is_traced = is_under_lock(intent);
    if (is_traced) {
      // If this never commits, a start goes by the call before it, which came before that time.
      if (const Stamp* left = writeback_.stamp_left(id)) {
        traces_.put_off(std::min(left->modified_ns, kernel_time_ns()) + commit_ns / 2);
      }
      traces_.begin_changing();
      const Duration now = std::chrono::system_clock::now().time_since_epoch();
      const std::optional<std::uint64_t> digest = digest_if_small(inode, stamp.size);
      traces_.begin_reserving(
          {id.value(), stamp, now.count(), inode.cache_epoch(), digest.value_or(0)}, !digest);
    }
    const auto reserved = reserve(id, inode, found, intent.offset(), std::ssize(intent.data()));
    if (is_traced) {
      traces_.end_reserving();
      traces_.end_changing();
    }
    if (reserved || reserved.error().code != EOPNOTSUPP) found.stx_ctime = TRY(reserved).stx_ctime;
  }
  record_status(*intent.mutable_found(), found);
  if (!edits(id) && writeback_.stamp_left(id) == nullptr) {
    objects_.follow(id, inode);
    if (const auto digest = digest_if_small(inode, stamp.size)) {
      intent.mutable_found()->set_digest(*digest);
    }
  }
  intent.set_object(id.value());
  const bool is_long =
      cuts(intent) && stamp.size - intent.offset() >= FileJobs::bytes_min && !jobs_.is_full();
  if (!is_long) intent.set_cache_epoch(inode.cache_epoch());

  auto file = std::ranges::find(edited_, id, &Edited::id);
  if (file == edited_.end()) file = edited_.insert(file, {id});
  if (is_write(intent)) file->end = std::max(file->end, end_of(intent));
  const std::int64_t number = log_.add(intent);
  if (!is_long) file->number = number;
  unapplied_.push_back({number, std::move(intent), inode});
  return {};
}

// This edit's time will hide from a start that another program came before it. In a log that both
// append to, a redo finds that out by itself.
void Editor::note_other_writers(const Intent& first, ObjectId id, const Inode& inode,
                                const Stamp& found) {
  const Stamp* left = writeback_.stamp_left(id);
  if (left == nullptr || !inode.is_file() || found == *left) return;
  if (first.kind() != Intent::APPEND || found.size <= left->size) writeback_.settle(id);
}

Result<Status> Editor::reserve(ObjectId id, const Inode& file, const Status& found,
                               std::int64_t offset, std::int64_t size) {
  const Result<> reserved = reserve_room(file, TRY(file.writer()), Stamp::of(found), offset, size);
  const Status status = TRY(file.status());
  writeback_.note_touched(id, status);
  TRY(reserved);
  return status;
}

const Editor::Edited* Editor::find(ObjectId id) const {
  const auto file = std::ranges::find(edited_, id, &Edited::id);
  return file == edited_.end() ? nullptr : &*file;
}

std::int64_t Editor::last_edit(std::optional<ObjectId> id) const {
  std::int64_t last = 0;
  for (const Edited& file : edited_) {
    if (!id || file.id == *id) last = std::max(last, file.number);
  }
  return last;
}

std::int64_t Editor::size_of(ObjectId id, std::int64_t size_now) const {
  const Edited* file = find(id);
  return file == nullptr ? size_now : std::max(size_now, file->end);
}

Result<std::string> Editor::read(ObjectId id, const Inode& file, std::int64_t offset,
                                 std::int64_t count) const {
  if (count == 0) return "";
  std::string bytes = TRY(read_at(TRY(file.reader()), offset, count));
  if (!edits(id)) return bytes;
  // Any other edit ends its batch, so only writes can be waiting.
  bytes.resize(count);
  for (const auto& [number, write, inode] : unapplied_) {
    const std::int64_t from = std::max(offset, write.offset());
    const std::int64_t to = std::min(offset + count, end_of(write));
    if (write.object() != id.value() || from >= to) continue;
    bytes.replace(from - offset, to - from, write.data(), from - write.offset(), to - from);
  }
  return bytes;
}

Result<> Editor::after_commit() {
  failed_.clear();
  moved_.clear();
  voids_replies_ = false;
  if (unapplied_.empty()) return {};
  std::int64_t applied = unapplied_.front().number - 1;
  // It has ended its batch.
  std::optional<Unapplied> long_cut;
  if (unapplied_.back().intent.cache_epoch() == 0) {
    long_cut = std::move(unapplied_.back());
    unapplied_.pop_back();
  }
  const auto needs_trace = [](const Unapplied& edit) {
    return edit.intent.kind() == Intent::APPEND || is_under_lock(edit.intent);
  };
  if (std::ranges::any_of(unapplied_, needs_trace)) traces_.note_begun(unapplied_.back().number);
  bool has_holder = false;
  for (const Unapplied& edit : unapplied_) {
    if (!is_under_lock(edit.intent)) continue;
    traces_.put_off(edit.intent.caller().locked_at_ns() + commit_ns);
    has_holder = true;
  }
  if (has_holder) traces_.begin_changing();
  for (auto& [number, intent, inode] : unapplied_) {
    writeback_.mark_dirty(ObjectId{intent.object()}, inode, intent.data().size());
    const Result<std::int64_t> offset = apply_edit(intent, inode);
    if (offset) {
      if (*offset != intent.offset()) traces_.note_landing(number, *offset);
      note_landing(number, intent, *offset);
      // No mark could show a start that this disk's journal had seen the cut end.
      if (cuts(intent) && !is_on_own_disk(inode.first_status(), progress_.found()))
        TRY(inode.sync());
      if (intent.data().size() >= Writeback::large_write_bytes) {
        ::sync_file_range(TRY(inode.writer()), *offset, std::ssize(intent.data()),
                          SYNC_FILE_RANGE_WRITE);
      }
    } else if ((is_fault(offset.error()) && !lacks_room(offset.error())) || is_write(intent)) {
      // A write's reply is on its way, so only stopping keeps it from leaving.
      return cannot_change(intent, offset.error());
    } else {
      failed_.push_back({number, std::move(intent), offset.error()});
    }
    // A start must look for an append whose new offset was not recorded.
    if (failed_.empty() && moved_.empty()) applied = number;
  }
  times_.clear();
  for (const Edited& file : edited_) {
    if (file.number != 0) times_.push_back(TRY(writeback_.note_left(file.id, file.number)));
  }
  progress_.note_applied(applied, times_);
  if (has_holder) traces_.end_changing();
  if (!unapplied_.empty()) writeback_.note_applied(unapplied_.back().number);
  for (const Edited& file : edited_) {
    // It may have another name, under which no start would find it.
    if (!objects_.has_any_path(file.id)) writeback_.settle_if_named(file.id);
  }
  after_rollback();
  if (long_cut) start_cut(*long_cut);
  return {};
}

void Editor::start_cut(const Unapplied& truncate) {
  const ObjectId id{truncate.intent.object()};
  const auto on_done = [this, id, truncate](const Result<>& made, kit::Context& context) {
    if (made) return writeback_.drop(id, truncate.number);
    if (is_fault(made.error()))
      return context.halt(cannot_change(truncate.intent, made.error()).error());
    give_up({truncate.number, truncate.intent, made.error()}, context);
  };
  jobs_.start({id, truncate.inode, holder_of(truncate.intent.caller()), on_done},
              [this, file = truncate.inode.reopen(O_WRONLY), size = truncate.intent.offset(),
               sync_earlier = writeback_.sync_of(id)]() mutable -> Result<> {
                const Fd writer = TRY(std::move(file));
                TRY(checked(::ftruncate(writer.get(), size)));
                progress_.touch();
                if (sync_earlier) TRY(sync_earlier());
                return sync_descriptor(writer.get());
              });
}

void Editor::note_landing(std::int64_t number, const Intent& intent, std::int64_t offset) {
  if (offset == intent.offset()) return;
  (moved_[number] = intent).set_offset(offset);
  if (shared_.size() == shared_max) shared_.clear();
  // An append to a file that was known to be shared ended its batch, and its reply is held back.
  voids_replies_ |= shared_.insert(ObjectId{intent.object()}).second;
}

void Editor::note_doubt(std::int64_t number, const Intent& intent) {
  failed_.push_back({number, intent, std::nullopt});
}

void Editor::confirm(kit::Context& context) {
  for (const auto& [number, append] : moved_) {
    log_.save(number, append);
    context.overrule(holder_of(append.caller()), append.caller().sequence(),
                     kit::success({append.offset()}));
  }
  for (const Failed& edit : failed_) give_up(edit, context);
}

void Editor::give_up(const Failed& edit, kit::Context& context) {
  log_.drop(edit.number);
  if (const Intent::Caller& caller = edit.intent.caller(); caller.opens()) {
    objects_.release(holder_of(caller).process, ObjectId{edit.intent.object()});
  }
  edit.cause ? refuse(context, edit.intent, *edit.cause)
             : give_unknown_effect(context, edit.intent);
}

void Editor::after_rollback() {
  unapplied_.clear();
  edited_.clear();
}

}  // namespace perdure::servers::storage
