#include "cli/processes/bundles.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>
#include <utility>

#include "base/time.h"
#include "cli/processes/archive_ids.h"
#include "host/private_links.h"
#include "host/site_data.h"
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

Fd anchor_of(const Path& folder) { return Fd(::open(folder.c_str(), O_PATH | O_CLOEXEC)); }

class Packer {
 public:
  /// Takes the archive's bytes, in order.
  using Sink = std::function<Result<>(std::string_view)>;

  explicit Packer(Sink sink) : sink_(std::move(sink)) {}

  Result<> hide(const std::vector<Path>& hidden) {
    for (const Path& path : TRY(host::follow_private_links(hidden))) {
      struct stat status{};
      if (::stat(path.c_str(), &status) == 0) {
        hidden_.emplace(status.st_dev, status.st_ino);
      } else if (errno == EIO) {
        return fail_errno("cannot examine {}", path.string());
      }
    }
    return {};
  }

  Result<BundleEntry> add_root(const Path& folder, bool may_be_file) {
    struct stat status{};
    if (::stat(folder.c_str(), &status) != 0) return cannot_bundle(folder, errno);
    if (!S_ISDIR(status.st_mode) && !may_be_file) return cannot_bundle(folder, ENOTDIR);
    std::error_code error;
    for (Path step = fs::canonical(folder, error); step.has_relative_path();
         step = step.parent_path()) {
      struct stat found{};
      if (::stat(step.c_str(), &found) != 0) return cannot_bundle(folder, errno);
      if (!TRY(is_wanted(anchor_of(step.parent_path()), step, found)))
        return fail(EACCES, "{} is one of the site's own folders", folder.string());
    }
    if (error) return cannot_bundle(folder, error.value());
    BundleEntry root = TRY(add(folder, status));
    root.set_name(folder.string());
    return root;
  }

  [[nodiscard]] std::uint64_t size() const { return end_; }

 private:
  Result<bool> is_wanted(const Fd& folder, const Path& path, const struct stat& status) const {
    if (hidden_.contains({status.st_dev, status.st_ino}) ||
        TRY(host::is_site_data(folder.get(), path.filename())))
      return false;
    if (S_ISDIR(status.st_mode)) return !TRY(host::holds_site_data(anchor_of(path).get()));
    return S_ISREG(status.st_mode) || S_ISLNK(status.st_mode);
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
    const Fd anchor = anchor_of(path);
    for (const std::string& name : names) {
      struct stat status{};
      if (::lstat((path / name).c_str(), &status) != 0) return cannot_bundle(path / name, errno);
      if (TRY(is_wanted(anchor, path / name, status)))
        *folder.add_entries() = TRY(add(path / name, status));
    }
    return folder.SerializeAsString();
  }

  Result<> append(std::string_view bytes) {
    end_ += bytes.size();
    if (end_ > process::uploaded_bytes_max) {
      return too_large(fmt::format("{} GiB", process::uploaded_bytes_max >> 30));
    }
    return sink_(bytes);
  }

  Result<> fill_page() { return append(std::string(-end_ % outside::bundle_page_bytes, '\0')); }

  Sink sink_;
  std::set<std::pair<dev_t, ino_t>> hidden_;
  std::uint64_t end_ = 0;
  std::uint64_t count_ = 0;
};

struct Trees {
  std::vector<Path> folders;
  std::vector<Path> files;
  std::vector<Path> hidden;
  ArchiveIds ids;

  /// The description lacks the archive's ID.
  [[nodiscard]] Result<outside::Bundles> pack(Packer::Sink sink) const {
    Packer packer(std::move(sink));
    TRY(packer.hide(hidden));
    outside::Bundles description;
    for (const Path& folder : folders)
      *description.add_roots() = TRY(packer.add_root(folder, false));
    for (const Path& file : files) *description.add_roots() = TRY(packer.add_root(file, true));
    description.set_version(outside::bundles_version);
    description.set_archive_size(packer.size());
    return description;
  }
};

struct Pass {
  outside::Bundles description;
  FileId quick_hash;
};

/// Reads the trees, and writes their archive unless that is empty.
Result<Pass> read_trees(const Trees& trees, const Fd& archive) {
  std::string hashes;
  outside::Bundles description = TRY(trees.pack([&](std::string_view bytes) {
    hashes += trees.ids.quick_hash(bytes).bytes();
    return archive ? write_all(archive.get(), bytes) : Result<>();
  }));
  return Pass{std::move(description), trees.ids.quick_hash(hashes)};
}

/// One of many gigabytes might not fit in memory.
Result<Fd> make_archive(std::uint64_t size) {
  if (size > process::pinned_bytes_max) {
    const char* folder = std::getenv("TMPDIR");
    return open_file(folder != nullptr ? folder : "/var/tmp", O_TMPFILE | O_RDWR);
  }
  Fd archive(::memfd_create("bundles", MFD_CLOEXEC));
  if (!archive) return fail_errno("cannot make room for the bundles");
  return archive;
}

}  // namespace

Result<PackedBundles> pack_bundles(const std::vector<Path>& folders, const std::vector<Path>& files,
                                   const std::vector<Path>& hidden) {
  Trees trees{folders, files, hidden, {}};
  const ArchiveIds& ids = trees.ids;
  trees.hidden.push_back(ids.folder());
  Pass pass = TRY(read_trees(trees, Fd()));
  const std::uint64_t size = pass.description.archive_size();
  const auto archive = std::make_shared<Fd>();
  std::optional<FileId> id = ids.find(pass.quick_hash);
  if (!id) {
    *archive = TRY(make_archive(size));
    pass = TRY(read_trees(trees, *archive));
    id = TRY(process::identify(archive->get(), process::uploaded_bytes_max));
    if (size >= process::lazy_bytes_min) ids.add(pass.quick_hash, *id);
  }
  pass.description.set_archive(id->bytes());
  const auto open = [trees, archive, size, hash = pass.quick_hash]() -> Result<int> {
    if (*archive) return archive->get();
    Fd made = TRY(make_archive(size));
    if (TRY(read_trees(trees, made)).quick_hash != hash)
      return fail(EAGAIN, "the bundles changed while they were read; try again");
    *archive = std::move(made);
    return archive->get();
  };
  return PackedBundles{open, std::move(pass.description)};
}

}  // namespace perdure::cli
