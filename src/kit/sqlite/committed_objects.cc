#include "kit/sqlite/committed_objects.h"

#include "base/invariant.h"
#include "io/disk.h"
#include "kit/sqlite/object_checksums.h"

namespace perdure::kit::sqlite {
namespace {

std::string saved_backlog(Database& database) {
  return database.value<std::string>("SELECT edits FROM kit_edits WHERE id = 2").value_or("");
}

}  // namespace

Result<> CommittedObjects::load() {
  if (!db_.has_table("kit_edits")) return db_.status();
  losses_ = copies::Losses::of(folder_);
  TRY(for_each_edit(saved_backlog(db_), [this](const Edit& edit) {
    put_off(edit);
    return Result<>();
  }));
  return db_.status();
}

Result<std::string> CommittedObjects::read(std::uint64_t object, std::uint64_t offset,
                                           std::size_t size) {
  std::string bytes = TRY(files_.read(object, offset, size));
  if (const auto edits = backlog_.find(object); edits != backlog_.end()) {
    TRY(for_each_edit(edits->second, [&](const Edit& edit) {
      edit.lay_over(bytes, offset);
      return Result<>();
    }));
  }
  return bytes;
}

Result<> CommittedObjects::apply(const Edit& edit) {
  if (edit.is_truncation() && edit.offset == 0) {
    if (const auto moot = backlog_.extract(edit.object)) backlog_bytes_ -= moot.mapped().size();
  }
  // Zeros free space, so they are made now as well as in their turn.
  const bool is_behind = backlog_.contains(edit.object);
  if (!is_behind || (edit.bytes.empty() && !edit.is_allocation)) {
    Result<> done = write_to_file(edit);
    if (done ? !is_behind : done.error().code != ENOSPC) return done;
  }
  if (backlog_bytes_ >= backlog_bytes_max) {
    return fail(ENOSPC, "{} MiB of edits wait for room or for inodes", backlog_bytes_ >> 20);
  }
  put_off(edit);
  return {};
}

void CommittedObjects::put_off(const Edit& edit) {
  std::string& fields = backlog_[edit.object];
  backlog_bytes_ -= fields.size();
  edit.append_to(fields);
  backlog_bytes_ += fields.size();
  has_had_backlog_ = true;
}

// Later rot in such a block can be mended from the other copies.
void CommittedObjects::forget_losses_under(const Edit& edit) {
  constexpr std::uint64_t block_bytes = ObjectChecksums::block_bytes;
  const copies::Block first{edit.object, io::round_up(edit.offset, block_bytes) / block_bytes};
  if (!edit.is_allocation && losses_.remove(first, edit.end() / block_bytes)) {
    // Failing that, the next inspection does it.
    std::ignore = losses_.save(folder_);
  }
}

Result<> CommittedObjects::write_to_file(const Edit& edit) {
  Result<> done = files_.apply(edit);
  if (done) forget_losses_under(edit);
  if (done || !ObjectFiles::is_damage(done.error())) return done;
  // A disk that fails a write may take it later. But it must read a block to change a part of it.
  if (done.error().code != EIO || !files_.read(edit.object, edit.offset, 1) ||
      !files_.read(edit.object, edit.end() - 1, 1) ||
      !files_.read(edit.object, std::max<std::uint64_t>(TRY(files_.size_of(edit.object)), 1) - 1,
                   1)) {
    db_.fail_as_damaged("it is damaged: " + done.error().message, copies::Verdict::damaged_object);
  }
  return done;
}

Result<> CommittedObjects::sync() {
  for (auto entry = backlog_.begin(); entry != backlog_.end();) {
    bool lacks_file = false;
    Result<> done = for_each_edit(entry->second, [&](const Edit& edit) {
      Result<> written = write_to_file(edit);
      lacks_file = !written && written.error().code == ENOSPC && !files_.has_file_for(edit);
      return written;
    });
    if (!done && !lacks_file) return done;
    if (done) backlog_bytes_ -= entry->second.size();
    entry = done ? backlog_.erase(entry) : std::next(entry);
  }
  return files_.sync();
}

void CommittedObjects::save(std::string unsynced) {
  INVARIANT(unsynced.empty() || backlog_.empty());
  has_had_backlog_ |= !unsynced.empty();
  if (!has_had_backlog_) return;
  std::string all = std::move(unsynced);
  for (const auto& [object, fields] : backlog_) all += fields;
  if (all.empty()) {
    db_.run("DELETE FROM kit_edits WHERE id = 2");
  } else if (all != saved_backlog(db_)) {
    db_.run("REPLACE INTO kit_edits VALUES (2, ?)", Blob{all});
  }
}

}  // namespace perdure::kit::sqlite
