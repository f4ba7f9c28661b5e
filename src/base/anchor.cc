#include "base/anchor.h"

#include <fcntl.h>

#include <array>
#include <atomic>
#include <optional>
#include <vector>

namespace perdure {
namespace {

class Folder {
 public:
  explicit Folder(const Path& path) : spellings_{path, path} {
    std::error_code error;
    const Path real = std::filesystem::weakly_canonical(path, error);
    if (!error) spellings_[1] = real;
  }

  /// What follows this folder in `path`, which is empty or starts with a slash.
  [[nodiscard]] std::optional<std::string> rest_of(const Path& path) const {
    for (const std::string& folder : spellings_) {
      if (!path.native().starts_with(folder)) continue;
      std::string rest = path.native().substr(folder.size());
      if (rest.empty() || rest.starts_with('/')) return rest;
    }
    return std::nullopt;
  }

 private:
  /// As it was given, and without links, which is how SQLite spells it.
  std::array<std::string, 2> spellings_;
};

std::string alias_of(const Fd& folder) { return fmt::format("/proc/self/fd/{}/.", folder.get()); }

struct Anchor {
  Folder folder;
  Fd opened;
  std::string alias = alias_of(opened);
};

struct Guard {
  Folder other;
  std::function<void()> check;
};

/// Never freed, since threads may save while the process exits.
std::atomic<const Anchor*> the_anchor;
std::atomic<const Guard*> the_guard;

AnchoredPath through_its_folder(const Path& given, const Guard& guard) {
  const Path path = given.has_filename() ? given : given.parent_path();
  Fd folder(::open(path.parent_path().c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  const bool is_missing = !folder && errno == ENOENT;
  guard.check();
  // A mount could still bring that folder. An empty path gives ENOENT whatever is mounted.
  if (!folder) return AnchoredPath(is_missing ? Path() : given, true);
  Path held = alias_of(folder) / path.filename();
  return AnchoredPath(std::move(held), true, std::move(folder));
}

}  // namespace

void anchor_folder(const Path& folder, Fd opened) {
  the_anchor = new Anchor{Folder(folder), std::move(opened)};
}

int anchor_fd() {
  const Anchor* anchor = the_anchor.load();
  return anchor == nullptr ? -1 : anchor->opened.get();
}

void guard_mounts(const Path& other, std::function<void()> guard) {
  the_guard = new Guard{Folder(other), std::move(guard)};
}

void AnchoredPath::check_mounts() const {
  if (is_guarded_) the_guard.load()->check();
}

AnchoredPath anchored(const Path& path) {
  const Anchor* anchor = the_anchor.load();
  const Guard* guard = the_guard.load();
  if (const auto rest = anchor == nullptr ? std::nullopt : anchor->folder.rest_of(path)) {
    const Path below = anchor->alias + *rest;
    const bool is_in_top = rest->find('/', 1) == std::string::npos;
    if (guard == nullptr || is_in_top) return AnchoredPath(below, guard != nullptr);
    return through_its_folder(below, *guard);
  }
  if (guard != nullptr && guard->other.rest_of(path)) return through_its_folder(path, *guard);
  return AnchoredPath(path);
}

// std::filesystem::remove_all would go on into a disk that is mounted meanwhile.
Result<> remove_tree(const Path& path) {
  if (::unlink(anchored(path).c_str()) == 0 || errno == ENOENT) return {};
  if (errno != EISDIR) return fail_errno("cannot remove {}", path.string());
  std::vector<Path> names;
  std::error_code error;
  const AnchoredPath folder = anchored(path);
  for (std::filesystem::directory_iterator entry(folder.path(), error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return fail(error.value(), "cannot list {}: {}", path.string(), error.message());
  for (const Path& name : names) TRY(remove_tree(path / name));
  if (::rmdir(folder.c_str()) != 0) return fail_errno("cannot remove {}", path.string());
  return {};
}

}  // namespace perdure
