#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "servers/storage/files/inode.h"
#include "servers/storage/operations/place.h"
#include "servers/storage/storage.h"

namespace perdure::servers::storage {

/// At the top of the root and of each disk below it, for KeptLinks. No caller sees it.
inline constexpr const char* kept_links_folder = ".perdure-kept";

using Place = PlaceOf<Inode>;

/// The part of the host's files that a server serves. No walk leaves it.
class Tree {
 public:
  static Result<Tree> open(const Path& root, const std::vector<Path>& hidden, Secrets secrets = {});

  /// `watch` sees each step of a walk, and may refuse it.
  using Watch = std::function<Result<>(const Inode& folder, const Inode& entry)>;
  void watch_steps(Watch watch) { watch_ = std::move(watch); }

  [[nodiscard]] const Inode& root() const { return root_; }
  /// Walks down from `start` with a caller's rights, and stops at the first link.
  [[nodiscard]] Result<Place> walk(const Inode& start, std::string_view path) const;
  /// From the root, to what a caller has reached before, whatever the folders' modes are now. ELOOP
  /// if a link is on the way.
  [[nodiscard]] Result<Place> find(std::string_view path) const;
  /// One step of that.
  [[nodiscard]] Result<Inode> step_despite_mode(const Inode& folder, const std::string& name) const;

  /// The deepest folder that exists on the way to `path`.
  [[nodiscard]] Inode nearest_folder(Path path) const;

  /// The present path from the root. ENOENT for what has been removed, or moved out of the tree.
  [[nodiscard]] Result<std::string> path_of(const Inode& inode) const;
  [[nodiscard]] Result<std::string> path_of(const Place& place) const;
  /// It is so long that Linux would not tell where an open file is. A folder's can be worked out.
  [[nodiscard]] bool is_only_for_folders(std::string_view path) const;
  /// Whether moving this path would move something hidden.
  [[nodiscard]] bool shelters_hidden(std::string_view path) const;

 private:
  /// `is_start` if the folder was not opened by this walk.
  using Step = Result<Inode> (*)(const Inode& folder, const std::string& name, bool is_start);

  /// A device and an inode's number, or zeros.
  using Target = std::pair<dev_t, ino_t>;

  /// Whatever has once been hidden stays so.
  struct Hidden {
    Secrets secrets;
    std::mutex mutex;
    /// Where each path led when it was last looked at.
    std::map<std::string, Target> given;
    /// By inode, for when one is mounted elsewhere too, and by path, for when one is replaced.
    std::vector<Inode> inodes;
    std::vector<std::string> paths;
  };

  Tree(Inode root, std::string root_path)
      : root_(std::move(root)), root_path_(std::move(root_path)) {}

  [[nodiscard]] Result<Place> walk(const Inode& start, std::string_view path, Step step) const;
  [[nodiscard]] std::optional<std::string> from_root(std::string_view real_path) const;
  /// Hides what the path leads to now.
  void hide(const Path& path) const;
  void hide_newcomers() const;
  [[nodiscard]] bool hides(const Inode& inode) const;
  [[nodiscard]] bool is_hidden(std::string_view path) const;
  /// Refuses what is hidden, and the kernel's own file systems.
  Result<> admit(const Inode& folder, const std::string& name, const Inode& entry) const;

  Inode root_;
  std::string root_path_;
  Watch watch_;
  std::shared_ptr<Hidden> hidden_ = std::make_shared<Hidden>();
};

}  // namespace perdure::servers::storage
