#include "cli/processes/archive_ids.h"

#include <fcntl.h>

#include "base/bulk_hash.h"
#include "base/random.h"
#include "base/strong_hash.h"

namespace perdure::cli {
namespace {

constexpr std::uint64_t slots = 1024;
constexpr std::size_t slot_bytes = 2 * sizeof(FileId);
constexpr std::uint64_t key_place = slots * slot_bytes;

std::uint64_t place_of(FileId quick_hash) { return quick_hash.low % slots * slot_bytes; }

/// The ID, and a hash of both.
std::string slot_for(FileId quick_hash, FileId id) {
  const auto [high, low] = bulk_hash128(id.bytes() + quick_hash.bytes());
  return id.bytes() + FileId{high, low}.bytes();
}

}  // namespace

ArchiveIds::ArchiveIds() {
  const char* cache = std::getenv("XDG_CACHE_HOME");
  const char* home = std::getenv("HOME");
  const Path root = cache != nullptr && *cache != '\0'
                        ? Path(cache)
                        : Path(home != nullptr ? home : "") / ".cache";
  if (root.is_absolute()) file_ = root / "perdure" / "archive-ids-1";
  if (const Result<Fd> file = open_file(file_, O_RDONLY))
    key_ = read_at(file->get(), key_place, hash_key_bytes).value_or("");
  if (key_.size() != hash_key_bytes) key_ = random_bytes(hash_key_bytes);
}

FileId ArchiveIds::quick_hash(std::string_view bytes) const {
  return std::make_from_tuple<FileId>(keyed_hash128(key_, bytes));
}

std::optional<FileId> ArchiveIds::find(FileId quick_hash) const {
  const Result<Fd> file = open_file(file_, O_RDONLY);
  if (!file) return std::nullopt;
  const std::string slot = read_at(file->get(), place_of(quick_hash), slot_bytes).value_or("");
  const std::optional<FileId> id = FileId::parse(slot.substr(0, sizeof(FileId)));
  return id && slot == slot_for(quick_hash, *id) ? id : std::nullopt;
}

void ArchiveIds::add(FileId quick_hash, FileId id) const {
  if (file_.empty() || !make_folders(folder())) return;
  if (const Result<Fd> file = open_file(file_, O_WRONLY | O_CREAT)) {
    std::ignore = write_at(file->get(), key_place, key_);
    std::ignore = write_at(file->get(), place_of(quick_hash), slot_for(quick_hash, id));
  }
}

}  // namespace perdure::cli
