#include "servers/storage/shared/inventory.h"

#include <fcntl.h>

#include <cstdlib>
#include <deque>

#include "base/time.h"

namespace perdure::servers::storage {
namespace {

constexpr int format_version = 1;
constexpr const char* schema = R"(
  CREATE TABLE inventory (
    path TEXT PRIMARY KEY, modified INTEGER NOT NULL, names INTEGER NOT NULL,
    bytes INTEGER NOT NULL) WITHOUT ROWID)";

// A stop must be quick, and take little room.
constexpr Duration time_max = 2s;
constexpr std::size_t folders_max = 20'000;

struct Contents {
  std::int64_t names = 0;
  std::int64_t bytes = 0;
  /// Those that have been written here, and not given an older time.
  std::int64_t fresh_files = 0;
  std::vector<std::string> folders;

  void add(const std::string& name, const Status& status) {
    // Copiers leave out sockets and the like.
    if (!S_ISREG(status.stx_mode) && !S_ISDIR(status.stx_mode) && !S_ISLNK(status.stx_mode)) return;
    ++names;
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return;
    if (S_ISDIR(status.stx_mode)) folders.push_back(name);
    if (!S_ISREG(status.stx_mode)) return;
    bytes += Stamp::of(status).size;
    if (status.stx_btime.tv_sec != 0 && to_ns(status.stx_mtime) >= to_ns(status.stx_btime))
      ++fresh_files;
  }
};

Result<Contents> contents_of(const Inode& folder, Instant deadline = Instant::max()) {
  constexpr int flags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
  Contents contents;
  const Fd descriptor = TRY(open_file(folder.alias(), O_RDONLY | O_DIRECTORY));
  TRY(read_folder(descriptor, [&](std::string_view entry, std::uint64_t, unsigned char) {
    const std::string name(entry);
    Status status{};
    // Neither of these need be in both the original and its copy.
    if (name != kept_links_folder && name != "lost+found" &&
        ::statx(folder.anchor(), name.c_str(), flags, STATX_BASIC_STATS | STATX_BTIME, &status) ==
            0) {
      contents.add(name, status);
    }
    return Instant::clock::now() < deadline;
  }));
  if (Instant::clock::now() >= deadline) return fail(ETIMEDOUT);
  return contents;
}

}  // namespace

bool is_same_time(std::int64_t original_ns, std::int64_t copy_ns) {
  return std::abs(original_ns - copy_ns) <= 1000 ||
         copy_ns == original_ns - original_ns % Duration(1s).count();
}

Result<> Inventory::start() {
  TRY(database_.declare("inventory", format_version, schema));
  database_.run("DELETE FROM inventory");
  return database_.status();
}

void Inventory::take(const Tree& tree) {
  const Instant deadline = Instant::clock::now() + time_max;
  std::deque<std::string> paths(1);
  for (std::size_t count = 0; !paths.empty() && count < folders_max; ++count, paths.pop_front()) {
    if (Instant::clock::now() >= deadline) return;
    const std::string& path = paths.front();
    const Result<Inode> folder = Inode::at(Path(tree.root().alias()) / path);
    if (!folder || !tree.path_of(*folder)) continue;
    const Result<Contents> contents = contents_of(*folder, deadline);
    if (!contents || contents->names == 0) continue;
    database_.run("REPLACE INTO inventory VALUES (?, ?, ?, ?)", path,
                  to_ns(folder->first_status().stx_mtime), contents->names, contents->bytes);
    for (const std::string& name : contents->folders) paths.push_back(join_path(path, name));
  }
}

Result<> Inventory::check(const Inode& root, bool may_be_unrelated) {
  TRY(database_.declare("inventory", format_version, schema));
  for (const auto& [path, modified_ns, names, bytes] :
       database_.rows<std::string, std::int64_t, std::int64_t, std::int64_t>(
           "SELECT path, modified, names, bytes FROM inventory")) {
    // One that is missing counts against the folder above it.
    const Result<Inode> folder = Inode::at(Path(root.alias()) / path);
    if (!folder || !folder->is_folder()) continue;
    const bool may_be_unfinished = !may_be_unrelated && was_modified_since_birth(*folder);
    if (!may_be_unfinished && !is_same_time(modified_ns, folder->stamp().modified_ns)) continue;
    const Contents found = TRY(contents_of(*folder));
    // Only the file that the copier was writing has yet to get its time.
    const bool has_cut_file = found.fresh_files == 1 && found.bytes < bytes;
    if (found.names >= names && !has_cut_file) continue;
    return fail(ENODEV,
                "{} is an unfinished copy: it has {} names and {} bytes, and had {} and {} when "
                "this server stopped. Finish the copy. If the rest was removed on purpose, say so "
                "with `touch -d yesterday` on that folder",
                folder->real_path().value_or(path), found.names, found.bytes, names, bytes);
  }
  return database_.status();
}

}  // namespace perdure::servers::storage
