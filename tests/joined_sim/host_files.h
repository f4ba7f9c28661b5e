#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "base/file.h"
#include "base/lifetime.h"
#include "sim/chance.h"

/// A volume's copies are real files, which SQLite and the kit reach without an io::Disk. So this
/// program has its own `fsync`, `fdatasync`, `syncfs`, `statvfs` and `getrandom`, in place of the C
/// library's. Every file system then has the same ample room.
namespace perdure::joined_sim {

/// While the Hold lasts, this thread's random bytes follow from the seed.
Hold seed_random_bytes(std::uint64_t seed);

/// A real folder that remembers what has been synced in it, and so can lose the rest. Its names are
/// durable at once. Use it on one thread.
class Folder {
 public:
  struct Content {
    /// Empty if it is all a hole, as a reserve of space is.
    std::string bytes;
    std::size_t size = 0;
    bool operator==(const Content&) const = default;
  };
  struct File {
    Content cached;
    Content synced;
  };
  /// By relative path. An empty value is a folder.
  using Image = std::map<Path, std::optional<File>>;

  explicit Folder(const Path& path);
  Folder(const Folder&) = delete;
  Folder& operator=(const Folder&) = delete;
  ~Folder();

  [[nodiscard]] const Path& path() const { return path_; }
  /// As it is now, or else as it was when it froze.
  [[nodiscard]] Image image() const;
  /// Replaces everything, and thaws it. No file may be open.
  void restore(const Image& image);
  /// Keeps or loses, at random, each unsynced sector and length. Returns whether it lost any.
  static bool lose_power(Image& image, std::uint64_t seed);

  /// It freezes just before the sync that follows so many more.
  void freeze_after(std::uint64_t syncs) { syncs_left_ = syncs; }
  [[nodiscard]] bool is_frozen() const { return frozen_.has_value(); }
  /// Of files and of folders, so far.
  [[nodiscard]] std::uint64_t syncs() const { return syncs_; }

  /// False if the descriptor is in no Folder.
  static bool sync(int fd, bool is_of_file_system);

 private:
  struct Synced {
    /// So that no other file gets its number.
    Fd inode;
    Content content;
  };

  void remember(const Path& file, Content content);

  Path path_;
  std::map<ino_t, Synced> synced_;
  std::uint64_t syncs_ = 0;
  std::optional<std::uint64_t> syncs_left_;
  std::optional<Image> frozen_;
};

}  // namespace perdure::joined_sim
