#include "tests/joined_sim/host_files.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <vector>

#include "base/hash.h"
#include "base/invariant.h"
#include "base/strong_hash.h"

namespace perdure::joined_sim {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t sector_bytes = 512;

thread_local std::optional<sim::Chance> random_source;
thread_local std::vector<Folder*> folders;

struct stat status_of(int fd) {
  struct stat status{};
  INVARIANT(::fstat(fd, &status) == 0);
  return status;
}

Folder::Content read_whole(const Fd& file) {
  const auto size = static_cast<std::size_t>(status_of(file.get()).st_size);
  if (::lseek(file.get(), 0, SEEK_DATA) < 0 && errno == ENXIO) return {"", size};
  std::string bytes = read_at(file.get(), 0, size).value();
  // Not every file system shows its holes.
  if (bytes.find_first_not_of('\0') == std::string::npos) bytes.clear();
  return {std::move(bytes), size};
}

bool lose_unsynced(Folder::File& file, sim::Chance chance) {
  if (file.cached == file.synced) return false;
  std::string cached = file.cached.bytes;
  cached.resize(file.cached.size);
  std::string kept = file.synced.bytes;
  kept.resize(chance.percent(50) ? file.cached.size : file.synced.size);
  const std::size_t end = std::min(kept.size(), cached.size());
  for (std::size_t at = 0; at < end; at += sector_bytes) {
    if (chance.percent(50)) cached.copy(&kept[at], std::min(sector_bytes, end - at), at);
  }
  file.cached = file.synced = {kept, kept.size()};
  return kept != cached;
}

}  // namespace

Hold seed_random_bytes(std::uint64_t seed) {
  // This draws a key once in each program, which must not depend on the seed that comes first.
  random_source.emplace(0);
  std::ignore = private_hash128("");
  random_source.emplace(seed);
  return Hold([] { random_source.reset(); });
}

Folder::Folder(const Path& path) {
  fs::create_directories(path);
  path_ = fs::canonical(path);
  folders.push_back(this);
}

Folder::~Folder() { std::erase(folders, this); }

Folder::Image Folder::image() const {
  if (frozen_) return *frozen_;
  Image image;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(path_)) {
    std::optional<File>& file = image[entry.path().lexically_relative(path_)];
    if (entry.is_directory()) continue;
    const Fd opened = open_file(entry.path(), O_RDONLY).value();
    const auto synced = synced_.find(status_of(opened.get()).st_ino);
    file = {read_whole(opened), synced == synced_.end() ? Content{} : synced->second.content};
  }
  return image;
}

void Folder::restore(const Image& image) {
  syncs_left_.reset();
  frozen_.reset();
  synced_.clear();
  const std::vector<Path> present(fs::recursive_directory_iterator(path_), {});
  for (const Path& path : present) {
    if (!image.contains(path.lexically_relative(path_))) fs::remove_all(path);
  }
  for (const auto& [name, file] : image) {
    if (!file) {
      fs::create_directory(path_ / name);
      continue;
    }
    const Fd opened = open_file(path_ / name, O_RDWR | O_CREAT).value();
    if (const auto& [bytes, size] = file->cached; read_whole(opened) != file->cached) {
      INVARIANT(write_at(opened.get(), 0, bytes).has_value());
      fs::resize_file(path_ / name, bytes.size());
      fs::resize_file(path_ / name, size);
    }
    remember(path_ / name, file->synced);
  }
}

bool Folder::lose_power(Image& image, std::uint64_t seed) {
  bool has_lost = false;
  for (auto& [name, file] : image) {
    if (file && lose_unsynced(*file, sim::Chance(hash64(name.native(), seed)))) has_lost = true;
  }
  return has_lost;
}

void Folder::remember(const Path& file, Content content) {
  Fd inode = open_file(file, O_PATH).value();
  const ino_t number = status_of(inode.get()).st_ino;
  synced_[number] = {std::move(inode), std::move(content)};
}

bool Folder::sync(int fd, bool is_of_file_system) {
  const Path link = "/proc/self/fd/" + std::to_string(fd);
  const Path target = fs::read_symlink(link) / "";
  const auto found = std::ranges::find_if(folders, [&](const Folder* folder) {
    return target.native().starts_with((folder->path_ / "").native());
  });
  if (found == folders.end()) return false;
  Folder& folder = **found;
  ++folder.syncs_;
  if (folder.syncs_left_ && (*folder.syncs_left_)-- == 0) folder.frozen_ = folder.image();
  std::erase_if(folder.synced_,
                [](const auto& file) { return status_of(file.second.inode.get()).st_nlink == 0; });
  const auto save = [&](const Path& file) {
    if (!fs::is_regular_file(file)) return;
    folder.remember(file, read_whole(open_file(file, O_RDONLY).value()));
  };
  if (is_of_file_system) {
    for (const Path& file : fs::recursive_directory_iterator(folder.path_)) save(file);
  } else {
    save(link);
  }
  return true;
}

}  // namespace perdure::joined_sim

using perdure::joined_sim::Folder;

int fsync(int fd) { return Folder::sync(fd, false) ? 0 : ::syscall(SYS_fsync, fd); }
int fdatasync(int fd) { return Folder::sync(fd, false) ? 0 : ::syscall(SYS_fdatasync, fd); }
int syncfs(int fd) noexcept { return Folder::sync(fd, true) ? 0 : ::syscall(SYS_syncfs, fd); }

int statvfs(const char* /*path*/, struct statvfs* disk) noexcept {
  *disk = {};
  disk->f_bsize = disk->f_frsize = 4096;
  disk->f_blocks = disk->f_bfree = disk->f_bavail = 1 << 24;
  return 0;
}

ssize_t getrandom(void* into, std::size_t count, unsigned flags) {
  auto& source = perdure::joined_sim::random_source;
  if (!source) return ::syscall(SYS_getrandom, into, count, flags);
  std::generate_n(static_cast<unsigned char*>(into), count, [&] { return source->next(); });
  return static_cast<ssize_t>(count);
}
