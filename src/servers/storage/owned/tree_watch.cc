#include "servers/storage/owned/tree_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/file_times.h"
#include "base/hash.h"
#include "base/time.h"
#include "servers/storage/files/tree.h"

namespace perdure::servers::storage::owned {
namespace {

constexpr std::int64_t piece_bytes = 256 << 10;

/// Whether a store through a shared mapping moves the file's times, once `TreeWatch::open` has
/// begun to write it back. That does nothing on an overlay.
bool times_show_stores(const Inode& file) {
  struct statfs system{};
  return times_show_every_change(file.anchor()) && ::fstatfs(file.anchor(), &system) == 0 &&
         system.f_type != OVERLAYFS_SUPER_MAGIC;
}

/// 0 where the times are enough, or where reading it would move them.
Result<std::uint64_t> hash_of_bytes(const Inode& file) {
  std::uint64_t hash = 0;
  if (!file.is_file() || (file.first_status().stx_mode & S_IRUSR) == 0 || times_show_stores(file))
    return hash;
  const int reader = TRY(file.reader());
  const std::int64_t size = Stamp::of(file.first_status()).size;
  for (std::int64_t offset = 0; offset < size; offset += piece_bytes) {
    const std::int64_t data = ::lseek(reader, offset, SEEK_DATA);
    if (data < 0 && errno == ENXIO) break;
    TRY(checked(data));
    offset = data / piece_bytes * piece_bytes;
    const std::string piece = TRY(file.peek(offset, piece_bytes));
    // A mere load through a mapping can fill a hole.
    if (piece.find_first_not_of('\0') != std::string::npos) hash = hash64(piece, hash + offset);
  }
  return hash;
}

}  // namespace

Result<std::vector<FolderEntry>> entries_to_copy(const Inode& folder, const Inode& root) {
  std::vector<FolderEntry> entries =
      TRY(about(folder, with_lent_rights(folder, S_IRUSR, [&] { return folder.entries(); })));
  std::erase_if(entries, [&](const FolderEntry& entry) {
    return entry.name == kept_links_folder && (folder.is(root) || !folder.shares_mount_with(root));
  });
  std::ranges::sort(entries, {}, &FolderEntry::name);
  return entries;
}

Result<> TreeWatch::start() {
  path_ = root_.real_path().value_or("the files");
  hash_ = TRY(hash_of(root_));
  // Files' times move in ticks of up to 10 ms, so a change within this one might not show.
  std::this_thread::sleep_for(20ms);
  return {};
}

Result<int> TreeWatch::open(const Inode& file) {
  const int reader = TRY(file.reader());
  if ((file.first_status().stx_mode & S_IRUSR) == 0) {
    const std::int64_t before_ns = changed_ns(file);
    loans_[{file.device(), file.number(), to_ns(TRY(file.status()).stx_ctime)}] = before_ns;
  }
  // A store through a shared mapping moves the file's times only if its page is clean.
  TRY(checked(
      ::sync_file_range(reader, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE)));
  return reader;
}

Result<> TreeWatch::check() const {
  if (TRY(hash_of(root_)) == hash_) return {};
  return fail(EBUSY, "another program has changed {} meanwhile; stop it, and try again", path_);
}

std::int64_t TreeWatch::changed_ns(const Inode& file) const {
  const std::int64_t found_ns = to_ns(file.first_status().stx_ctime);
  const auto loan = loans_.find({file.device(), file.number(), found_ns});
  return loan == loans_.end() ? found_ns : loan->second;
}

Result<std::uint64_t> TreeWatch::hash_of(const Inode& folder) const {
  std::uint64_t hash = 0;
  for (const auto& [name, number] : TRY(entries_to_copy(folder, root_))) {
    const Inode entry = TRY(about(folder, folder.child_despite_mode(name)));
    const Stamp stamp = Stamp::of(entry.first_status());
    // A folder's time of change moves with this walk's own loans, and its entries say as much.
    const std::uint64_t contents =
        entry.is_folder() ? TRY(hash_of(entry))
                          : changed_ns(entry) + TRY(about(entry, hash_of_bytes(entry)));
    hash = hash64(fmt::format("{}/{}/{}/{}/{}/{}", name, number, entry.first_status().stx_mode,
                              stamp.size, stamp.modified_ns, contents),
                  hash);
  }
  return hash;
}

}  // namespace perdure::servers::storage::owned
