#include "servers/storage/pinned/shared/file_hashes.h"

#include <algorithm>

#include "base/hash.h"
#include "servers/storage/pinned/shared/death.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE file_hashes (
    object INTEGER PRIMARY KEY, version INTEGER NOT NULL, hash INTEGER NOT NULL))";

/// Of one job, and of a clean stop.
constexpr std::int64_t bytes_max = 256 << 20;
/// Each takes two descriptors.
constexpr std::size_t files_at_once = 16;
/// A file that has changed within this time is likely to change again.
constexpr Duration rest = 500ms;
/// The job takes one part in this many of a core.
constexpr int idle_ratio = 50;

Result<std::uint64_t> hash_of_bytes(const Inode& file, std::int64_t size) {
  constexpr std::int64_t piece_bytes = 1 << 20;
  std::uint64_t hash = 0;
  for (std::int64_t offset = 0; offset < size; offset += piece_bytes)
    hash = hash64(TRY(file.peek(offset, std::min(piece_bytes, size - offset))), hash);
  return hash;
}

/// It changes with each of the server's edits, even if the file is then given its old time.
std::uint64_t version_of(const ObjectState& state) {
  const Stamp stamp = state.stamp.value_or(Stamp{});
  return hash64(stamp.size, hash64(stamp.modified_ns, state.synced_ns));
}

}  // namespace

Result<> FileHashes::start() {
  TRY(database_.declare("file_hashes", format_version, schema));
  // An object gets the same ID when its file is opened again.
  objects_.on_forgotten(
      [this](ObjectId id) { database_.defer("DELETE FROM file_hashes WHERE object = ?", id); });
  return {};
}

std::optional<bool> FileHashes::fits(ObjectId id, const Inode& file) const {
  const auto hash = database_.value<std::uint64_t>(
      "SELECT hash FROM file_hashes WHERE object = ? AND version = ?", id,
      version_of(objects_.state_of(id)));
  if (!hash) return std::nullopt;
  return hash_of_bytes(file, file.stamp().size) == *hash;
}

void FileHashes::for_each_unhashed(std::int64_t changed_ns_max,
                                   const std::function<bool(Task)>& visit) {
  std::map<ObjectId, std::uint64_t> hashed;
  database_.each<ObjectId, std::uint64_t>(
      "SELECT object, version FROM file_hashes",
      [&](ObjectId id, std::uint64_t version) { hashed[id] = version; });
  std::multimap<std::int64_t, ObjectId> by_size;
  for (const ObjectId id : objects_.ids()) {
    const ObjectState state = objects_.state_of(id);
    const std::int64_t size = state.stamp.value_or(Stamp{}).size;
    if (!state.is_folder && !state.is_kept && size > 0 && hashed[id] != version_of(state))
      by_size.emplace(size, id);
  }
  std::int64_t bytes_left = bytes_max;
  for (const auto& [size, id] : by_size) {
    if (size > bytes_left) return;
    const Result<Inode> shared = objects_.open(id);
    const Result<Inode> file = shared ? Inode::at(shared->alias()) : shared;
    const ObjectState state = objects_.state_of(id);
    // To lend it rights would change its times.
    if (!file || file->stamp() != state.stamp || !may_access(*file, R_OK) ||
        to_ns(file->first_status().stx_ctime) > changed_ns_max) {
      continue;
    }
    bytes_left -= size;
    if (!visit({id, version_of(state), *state.stamp, *file})) return;
  }
}

void FileHashes::Task::run() {
  const Result<std::uint64_t> found = hash_of_bytes(file, stamp.size);
  if (found && file.stamp() == stamp) hash = *found;
}

void FileHashes::save(const Task& task) {
  if (task.hash && version_of(objects_.state_of(task.id)) == task.version)
    database_.defer("REPLACE INTO file_hashes VALUES (?, ?, ?)", task.id, task.version, *task.hash);
}

void FileHashes::do_chores() {
  if (job_.is_running()) return;
  if (job_.is_done() && job_.take()) {
    for (const Task& task : std::exchange(tasks_, {})) save(task);
  }
  const Instant began = Instant::clock::now();
  if (began < rests_until_) return;
  const auto take_rest = [this, began] {
    rests_until_ = began + idle_ratio * (Instant::clock::now() - began);
  };
  for_each_unhashed(kernel_time_ns() - rest.count(), [this](Task task) {
    tasks_.push_back(std::move(task));
    return tasks_.size() < files_at_once;
  });
  if (tasks_.empty()) return take_rest();
  job_.start([this, take_rest]() -> Result<> {
    for (Task& task : tasks_) task.run();
    take_rest();
    return {};
  });
}

void FileHashes::note_clean_stop() {
  // A store through a mapping may have left the file's time as it was.
  database_.run("DELETE FROM file_hashes");
  for_each_unhashed(INT64_MAX, [this](Task task) {
    task.run();
    save(task);
    return true;
  });
}

}  // namespace perdure::servers::storage
