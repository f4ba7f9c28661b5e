#include "servers/storage/intents.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <set>

#include "base/time.h"
#include "servers/storage/rules.h"

namespace perdure::servers::storage {
namespace {

/// A fault stops the server, and its next start tries again. Anything else means that another
/// program got in between the check and the change, and no retry would help.
Result<> tolerate_conflict(const Result<>& applied, const Intent& intent) {
  if (applied) return {};
  const int code = applied.error().code;
  const std::string subject =
      is_edit(intent) ? fmt::format("object {}", intent.object()) : intent.path();
  const std::string reason = std::generic_category().message(code);
  if (is_fault(applied.error())) {
    return fail(code, "cannot change {}: {}; nothing is lost, so mend the disk and start again",
                subject, reason);
  }
  spdlog::error("a change to {} was overtaken by another program: {}", subject, reason);
  return {};
}

Result<> sync_all(std::map<std::string, Fd>&& round) {
  const auto files = std::move(round);
  // With every write under way first, one commit of the file system's journal serves them all.
  for (const auto& [id, file] : files) ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  for (const auto& [id, file] : files) TRY(sync_descriptor(file));
  return {};
}

}  // namespace

Result<> Intents::redo() {
  applied_ = TRY(open_file(applied_file_, O_RDWR | O_CREAT));
  std::int64_t applied = 0;
  const std::string bytes = TRY(read_at(applied_.get(), 0, sizeof applied));
  if (bytes.size() == sizeof applied) std::memcpy(&applied, bytes.data(), sizeof applied);

  std::vector<std::int64_t> numbers;
  database_.each<std::int64_t>("SELECT number FROM intents ORDER BY number",
                               [&](std::int64_t number) { numbers.push_back(number); });
  if (!numbers.empty()) {
    TRY(redo_edits(numbers, applied));
    const Intent last = TRY(load(numbers.back()));
    if (!is_edit(last) && numbers.back() > applied) {
      // The change may need a mode that an edit set, and an edit may need the name that it gives.
      TRY(redo_name_change(last));
      TRY(redo_edits(numbers, applied));
    }
    newest_ = numbers.back();
  }
  // The mark must not outlive the intents, in case the database came from a backup.
  if (applied > newest_) TRY(checked(::ftruncate(applied_.get(), 0)));
  return {};
}

Result<Intent> Intents::load(std::int64_t number) {
  const auto bytes =
      database_.value<std::string>("SELECT intent FROM intents WHERE number = ?", number);
  TRY(database_.status());
  Intent intent;
  if (bytes && intent.ParseFromString(*bytes)) return intent;
  return fail(EBADMSG, "intent {} is damaged; restore this server's folder from a backup", number);
}

Result<> Intents::redo_edits(const std::vector<std::int64_t>& numbers, std::int64_t applied) {
  std::set<ObjectId> redone;
  for (const std::int64_t number : numbers) {
    const Intent intent = TRY(load(number));
    if (!is_edit(intent)) continue;
    const ObjectId id{intent.object()};
    const auto inode = objects_.open(id);
    if (!inode) {
      if (is_fault(inode.error())) return std::unexpected(inode.error());
      continue;  // The file has been removed.
    }
    // An edit that is still in the host's cache is not made again, since that would undo whatever
    // other programs have done since.
    const bool intact = number <= applied && intent.cache_epoch() == inode->cache_epoch();
    if (!intact) redone.insert(id);
    if (redone.contains(id)) TRY(tolerate_conflict(apply_edit(intent, *inode), intent));
    TRY(mark_dirty(*inode));
  }
  return database_.status();
}

Result<> Intents::redo_name_change(const Intent& intent) {
  const Result<> applied = apply_name_change(intent, tree_, std::nullopt);
  if (applied && intent.kind() == Intent::CREATE) {
    const Place place = TRY(tree_.find(intent.path()));
    if (place.entry) objects_.replace(ObjectId{intent.object()}, *place.entry);
  }
  return tolerate_conflict(applied, intent);
}

void Intents::add_edit(Intent intent, ObjectId id, const Inode& inode) {
  intent.set_object(id.value());
  intent.set_cache_epoch(inode.cache_epoch());
  if (!unapplied_ends_.contains(id)) objects_.follow(inode);
  std::int64_t& end = unapplied_ends_[id];
  if (intent.kind() == Intent::WRITE)
    end = std::max(end, intent.offset() + std::ssize(intent.data()));
  add(std::move(intent), inode);
}

void Intents::add_name_change(Intent intent, std::optional<Inode> draft) {
  add(std::move(intent), std::move(draft));
}

void Intents::add(Intent intent, std::optional<Inode> inode) {
  database_.run("INSERT INTO intents (object, intent) VALUES (?, ?)", ObjectId{intent.object()},
                kit::sqlite::Blob{intent.SerializeAsString()});
  unapplied_.push_back({database_.last_row_id(), std::move(intent), std::move(inode)});
}

Result<std::int64_t> Intents::size_of(ObjectId id, const Inode& file) const {
  const auto size = static_cast<std::int64_t>(TRY(file.status()).stx_size);
  const auto found = unapplied_ends_.find(id);
  return found == unapplied_ends_.end() ? size : std::max(size, found->second);
}

Result<std::string> Intents::read(ObjectId id, const Inode& file, std::int64_t offset,
                                  std::int64_t count) const {
  if (count == 0) return "";
  std::string bytes = TRY(read_at(TRY(file.reader()), offset, count));
  if (!unapplied_ends_.contains(id)) return bytes;
  // Any other edit ends its batch, so only writes can be waiting.
  bytes.resize(count);
  for (const auto& [number, write, inode] : unapplied_) {
    const std::int64_t from = std::max(offset, write.offset());
    const std::int64_t to = std::min(offset + count, write.offset() + std::ssize(write.data()));
    if (write.object() != id.value() || from >= to) continue;
    bytes.replace(from - offset, to - from, write.data(), from - write.offset(), to - from);
  }
  return bytes;
}

Result<> Intents::after_commit() {
  dropped_ = dropping_;
  unapplied_ends_.clear();
  if (unapplied_.empty()) return {};
  for (const auto& [number, intent, inode] : std::exchange(unapplied_, {})) {
    if (is_edit(intent)) {
      TRY(tolerate_conflict(apply_edit(intent, *inode), intent));
      TRY(mark_dirty(*inode));
    } else {
      TRY(tolerate_conflict(apply_name_change(intent, tree_, inode), intent));
    }
    newest_ = number;
  }
  // If this fails, on a full disk, the next start only redoes more.
  std::ignore = ::pwrite(applied_.get(), &newest_, sizeof newest_, 0);
  return {};
}

void Intents::after_rollback() {
  for (const auto& [number, intent, inode] : std::exchange(unapplied_, {})) {
    if (intent.kind() != Intent::CREATE || intent.source().empty()) continue;
    if (const auto draft = inode->real_path()) ::unlink(draft->c_str());
  }
  unapplied_ends_.clear();
  dropping_ = dropped_;
}

Result<> Intents::tidy() {
  if (!round_.valid() || round_.wait_for(0s) == std::future_status::ready) TRY(start_sync());
  const auto objects = database_.rows<ObjectId>(
      "SELECT DISTINCT object FROM intents WHERE number <= ? AND object != 0", synced_);
  database_.run("DELETE FROM intents WHERE number <= ?", synced_);
  for (const auto& [id] : objects) objects_.forget_if_unused(id);
  dropping_ = synced_;
  return {};
}

Result<> Intents::mark_dirty(const Inode& inode) {
  if (dirty_.contains(inode.identity())) return {};
  if (dirty_.size() >= files_max) TRY(start_sync());
  dirty_.emplace(inode.identity(), inode.open_for_sync());
  return {};
}

Result<> Intents::start_sync() {
  TRY(finish_sync());
  round_covers_ = newest_;
  if (dirty_.empty()) {
    synced_ = round_covers_;
  } else {
    round_ = std::async(std::launch::async, sync_all, std::exchange(dirty_, {}));
  }
  return {};
}

Result<> Intents::finish_sync() {
  if (!round_.valid()) return {};
  if (auto synced = round_.get(); !synced) {
    // The cache may have dropped what it could not write, so the next start must redo it all.
    std::ignore = ::ftruncate(applied_.get(), 0);
    return synced;
  }
  synced_ = round_covers_;
  return {};
}

}  // namespace perdure::servers::storage
