#include "cli/processes/bundles.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>
#include <utility>

#include "base/time.h"
#include "host/private_links.h"
#include "outside/uploads.h"
#include "process/pins/pins.h"

namespace perdure::cli {
namespace {

namespace fs = std::filesystem;
using outside::BundleEntry;

constexpr std::uint64_t entries_max = 200'000;
/// Each look-up in a folder reads its whole list.
constexpr std::size_t folder_entries_max = 20'000;
/// A smaller file is packed tightly, and copied if it is mapped.
constexpr off_t mappable_bytes_min = 16 << 10;
constexpr std::size_t piece_bytes = 1 << 20;

std::unexpected<Error> cannot_bundle(const Path& path, int code) {
  return fail(code, "cannot bundle {}: {}", path.string(), std::generic_category().message(code));
}

std::unexpected<Error> too_large(std::string_view limit) {
  return fail(EFBIG, "a process's bundles hold at most {}; use --mount for more", limit);
}

class Packer {
 public:
  Packer(int archive, const std::vector<Path>& hidden) : archive_(archive) {
    for (const Path& path : host::follow_private_links(hidden)) {
      struct stat status{};
      if (::stat(path.c_str(), &status) == 0) hidden_.emplace(status.st_dev, status.st_ino);
    }
  }

  Result<BundleEntry> add_root(const Path& folder, bool may_be_file) {
    struct stat status{};
    if (::stat(folder.c_str(), &status) != 0) return cannot_bundle(folder, errno);
    if (!S_ISDIR(status.st_mode) && !may_be_file) return cannot_bundle(folder, ENOTDIR);
    if (!is_wanted(status))
      return fail(EACCES, "{} is one of the site's own folders", folder.string());
    BundleEntry root = TRY(add(folder, status));
    root.set_name(folder.string());
    return root;
  }

 private:
  [[nodiscard]] bool is_wanted(const struct stat& status) const {
    return (S_ISREG(status.st_mode) || S_ISDIR(status.st_mode) || S_ISLNK(status.st_mode)) &&
           !hidden_.contains({status.st_dev, status.st_ino});
  }

  Result<BundleEntry> add(const Path& path, const struct stat& status) {
    if (++count_ > entries_max) return too_large(fmt::format("{} files", entries_max));
    BundleEntry entry;
    entry.set_name(path.filename().string());
    entry.set_inode(count_);
    entry.set_mode(status.st_mode & (S_IFMT | ACCESSPERMS));
    entry.set_modified_ns(Duration(status.st_mtim.tv_sec * 1s).count() + status.st_mtim.tv_nsec);
    if (S_ISREG(status.st_mode)) {
      TRY(add_file(path, status.st_size >= mappable_bytes_min, entry));
      return entry;
    }
    const std::string content = TRY(S_ISDIR(status.st_mode) ? add_children(path) : target_of(path));
    entry.set_offset(end_);
    entry.set_size(content.size());
    TRY(append(content));
    return entry;
  }

  Result<> add_file(const Path& path, bool is_mappable, BundleEntry& entry) {
    const Fd file = TRY(open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
    if (is_mappable) TRY(fill_page());
    entry.set_offset(end_);
    for (bool is_last = false; !is_last;) {
      const std::string piece = TRY(read_at(file.get(), entry.size(), piece_bytes));
      TRY(append(piece));
      entry.set_size(entry.size() + piece.size());
      is_last = piece.size() < piece_bytes;
    }
    return entry.offset() % outside::bundle_page_bytes == 0 ? fill_page() : Result<>{};
  }

  static Result<std::string> target_of(const Path& link) {
    std::error_code error;
    const Path target = fs::read_symlink(link, error);
    if (error) return cannot_bundle(link, error.value());
    return target.string();
  }

  /// Returns the folder's own content.
  Result<std::string> add_children(const Path& path) {
    std::set<std::string> names;
    std::error_code error;
    for (fs::directory_iterator next(path, error), end; next != end; next.increment(error)) {
      names.insert(next->path().filename().string());
      if (names.size() > folder_entries_max) {
        return too_large(fmt::format("{} names in one folder, and {} has more", folder_entries_max,
                                     path.string()));
      }
    }
    if (error) return cannot_bundle(path, error.value());
    outside::BundleFolder folder;
    for (const std::string& name : names) {
      struct stat status{};
      if (::lstat((path / name).c_str(), &status) != 0) return cannot_bundle(path / name, errno);
      if (is_wanted(status)) *folder.add_entries() = TRY(add(path / name, status));
    }
    return folder.SerializeAsString();
  }

  Result<> append(std::string_view bytes) {
    end_ += bytes.size();
    if (end_ > process::pinned_bytes_max) {
      return too_large(fmt::format("{} GiB", process::pinned_bytes_max >> 30));
    }
    return write_all(archive_, bytes);
  }

  Result<> fill_page() { return append(std::string(-end_ % outside::bundle_page_bytes, '\0')); }

  int archive_;
  std::set<std::pair<dev_t, ino_t>> hidden_;
  std::uint64_t end_ = 0;
  std::uint64_t count_ = 0;
};

}  // namespace

Result<PackedBundles> pack_bundles(const std::vector<Path>& folders, const std::vector<Path>& files,
                                   const std::vector<Path>& hidden) {
  PackedBundles packed{Fd(::memfd_create("bundles", MFD_CLOEXEC))};
  if (!packed.archive) return fail_errno("cannot make room for the bundles");
  Packer packer(packed.archive.get(), hidden);
  outside::Bundles& description = packed.description;
  for (const Path& folder : folders) *description.add_roots() = TRY(packer.add_root(folder, false));
  for (const Path& file : files) *description.add_roots() = TRY(packer.add_root(file, true));
  description.set_version(outside::bundles_version);
  description.set_archive(TRY(process::identify(packed.archive.get())).bytes());
  description.set_archive_size(::lseek(packed.archive.get(), 0, SEEK_END));
  return packed;
}

}  // namespace perdure::cli
