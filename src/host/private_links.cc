#include "host/private_links.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <map>
#include <mutex>
#include <set>

#include "base/hash.h"
#include "base/presence.h"
#include "base/time.h"

namespace perdure::host {
namespace {

/// A folder may change again within one tick of its file system's clock, and keep its times.
constexpr Duration clock_tick_max = 2s;

/// All zeros for a folder that does not exist.
struct Stamp {
  dev_t device = 0;
  ino_t inode = 0;
  Duration changed_at{};

  bool operator==(const Stamp&) const = default;
};

Stamp stamp_of(const Path& folder) {
  struct stat status{};
  if (::stat(folder.c_str(), &status) != 0) return {};
  return {status.st_dev, status.st_ino, status.st_ctim.tv_sec * 1s + status.st_ctim.tv_nsec * 1ns};
}

bool is_folder_of_links(const Path& path) { return path.filename() == private_links_in({}); }

std::string link_name(const Path& target) {
  return fmt::format("{:016x}", hash64(target.native()));
}

}  // namespace

std::vector<Path> with_real_paths(std::vector<Path> paths) {
  for (const Path& path : std::vector(paths)) {
    std::error_code error;
    Path real = std::filesystem::weakly_canonical(path, error);
    if (!error && real != path) paths.push_back(std::move(real));
  }
  return paths;
}

Result<> make_private(const Path& folder, const Path& target) {
  const Path links = private_links_in(folder);
  TRY(make_folders(links));
  for (const Path& path : with_real_paths({target})) {
    if (::symlink(path.c_str(), (links / link_name(path)).c_str()) != 0 && errno != EEXIST) {
      return fail_errno("cannot hide {} from programs", target.string());
    }
  }
  return {};
}

Result<std::vector<Path>> follow_private_links(std::vector<Path> hidden) {
  std::set<Path> folders;
  std::set<std::string> known;
  for (const Path& path : hidden) {
    if (is_folder_of_links(path)) folders.insert(path);
    known.insert(link_name(path));
  }
  for (const Path& folder : folders) {
    const auto names = list_folder(folder);
    // It may be another user's.
    if (!names && (names.error().code == EACCES || names.error().code == ENOTDIR)) continue;
    for (const std::string& name : TRY(names)) {
      if (!known.contains(name)) hidden.push_back(folder / name);
    }
  }
  return hidden;
}

struct HiddenPaths::State {
  std::vector<Path> given;
  std::set<Path> folders;
  std::mutex mutex;
  std::shared_ptr<const std::vector<Path>> listed;
  /// False if the folders may have changed since without a change to their stamps.
  bool is_settled = false;
  std::vector<Stamp> stamps;
  /// What each path led to when it last led anywhere.
  std::map<std::string, FileId> last_found;
};

HiddenPaths::HiddenPaths(std::vector<Path> hidden) : state_(std::make_shared<State>()) {
  std::ranges::copy_if(hidden, std::inserter(state_->folders, state_->folders.end()),
                       is_folder_of_links);
  state_->listed = std::make_shared<const std::vector<Path>>(hidden);
  state_->given = std::move(hidden);
  std::ignore = files();
}

std::vector<FileId> HiddenPaths::files() const {
  std::vector<FileId> files;
  const auto paths = current();
  for (const Path& path : *paths) {
    const Result<FileId> found = FileId::at(AT_FDCWD, path.c_str());
    const std::scoped_lock lock(state_->mutex);
    if (found) state_->last_found[path.native()] = *found;
    const auto last = state_->last_found.find(path.native());
    if (last == state_->last_found.end()) continue;
    // Without a time of birth, one that is gone cannot be told from the next with its inode.
    if (found || found.error().code != ENOENT || last->second.born != 0) {
      files.push_back(last->second);
    }
  }
  return files;
}

std::shared_ptr<const std::vector<Path>> HiddenPaths::current() const {
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  std::vector<Stamp> stamps;
  std::ranges::transform(state_->folders, std::back_inserter(stamps), stamp_of);
  if (const std::scoped_lock lock(state_->mutex); state_->is_settled && state_->stamps == stamps) {
    return state_->listed;
  }
  Result<std::vector<Path>> found = follow_private_links(state_->given);
  const bool has_settled = std::ranges::all_of(
      stamps, [&](const Stamp& stamp) { return stamp.changed_at < now - clock_tick_max; });
  const std::scoped_lock lock(state_->mutex);
  // After a failed listing, what was hidden stays so, and the next call tries again.
  state_->is_settled = has_settled && found;
  if (found) state_->listed = std::make_shared<const std::vector<Path>>(*std::move(found));
  state_->stamps = std::move(stamps);
  return state_->listed;
}

}  // namespace perdure::host
