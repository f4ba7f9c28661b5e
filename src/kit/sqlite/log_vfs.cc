#include "kit/sqlite/log_vfs.h"

#include <fcntl.h>
#include <sqlite3.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <memory>
#include <string>
#include <utility>

#include "base/anchor.h"
#include "base/invariant.h"

namespace perdure::kit::sqlite {
namespace {

using Offset = sqlite3_int64;

constexpr Offset page_bytes = 4096;
constexpr Offset growth_bytes = 64 << 10;
constexpr std::size_t frame_header_bytes = 24;
/// SQLite's own VFS takes less than 128 KiB in one write.
constexpr std::size_t write_bytes_max = 96 << 10;
/// Of the buffer, between commits. A node has dozens of copies, which seldom commit.
constexpr std::size_t kept_bytes_max = 16 << 10;

Offset round_up(Offset offset, Offset step) { return (offset + step - 1) / step * step; }

/// A write-ahead log. The default VFS's file follows it in memory.
class Log : public sqlite3_file {
 public:
  explicit Log(sqlite3_file* main) : main_(main) {}

  static Log& of(sqlite3_file* file) { return *static_cast<Log*>(file); }
  sqlite3_file* inner() { return reinterpret_cast<sqlite3_file*>(this + 1); }

  int write(std::string_view bytes, Offset offset) {
    if (offset == 0) main_size_ = 0;
    // A frame is a header and then a page. That of a commit gives the pages of the whole database.
    if (bytes.size() == frame_header_bytes) {
      commit_pages_ =
          boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(bytes.data()) + 4);
    } else if (!grow_main(std::exchange(commit_pages_, 0) * std::ssize(bytes))) {
      gathered_.clear();
      return SQLITE_FULL;
    }
    if (offset != end() || gathered_.size() >= write_bytes_max) {
      if (const int code = flush(); code != SQLITE_OK) return code;
      start_ = offset;
    }
    gathered_ += bytes;
    // A new header starts the log over.
    tail_ = offset == 0 ? end() : std::max(tail_, end());
    return SQLITE_OK;
  }

  int sync(int flags) {
    // What follows a header is the old log, of which recovery must find all or nothing.
    const bool is_at_tail = !gathered_.empty() && start_ > 0 && end() == tail_;
    const Offset page_end = round_up(end(), page_bytes);
    if (is_at_tail) gathered_.resize(page_end - start_);
    if (const int code = flush(); code != SQLITE_OK) return code;
    if (gathered_.capacity() > kept_bytes_max) gathered_.shrink_to_fit();
    if (is_at_tail && page_end > size_) grow(page_end);
    return flags == only_write ? SQLITE_OK : inner()->pMethods->xSync(inner(), flags);
  }

  int truncate(Offset size) {
    size_ = std::min(size_, size);
    return inner()->pMethods->xTruncate(inner(), size);
  }

  int flush() {
    int code = SQLITE_OK;
    for (std::size_t done = 0; done < gathered_.size() && code == SQLITE_OK;
         done += write_bytes_max) {
      code = put(std::string_view(gathered_).substr(done, write_bytes_max),
                 start_ + static_cast<Offset>(done));
    }
    gathered_.clear();
    return code;
  }

 private:
  [[nodiscard]] Offset end() const { return start_ + std::ssize(gathered_); }

  int put(std::string_view bytes, Offset offset) {
    return inner()->pMethods->xWrite(inner(), bytes.data(), static_cast<int>(bytes.size()), offset);
  }

  /// It is no failure if the disk has no room for this.
  void grow(Offset from) {
    if (inner()->pMethods->xFileSize(inner(), &size_) != SQLITE_OK || size_ > from) return;
    if (put(std::string(growth_bytes, '\0'), from) == SQLITE_OK) size_ = from + growth_bytes;
  }

  bool grow_main(Offset size) {
    if (size <= main_size_) return true;
    int step = growth_bytes;
    main_->pMethods->xFileControl(main_, SQLITE_FCNTL_CHUNK_SIZE, &step);
    const int code = main_->pMethods->xFileControl(main_, SQLITE_FCNTL_SIZE_HINT, &size);
    if (code != SQLITE_OK && code != SQLITE_NOTFOUND) return false;
    main_size_ = round_up(size, growth_bytes);
    return true;
  }

  sqlite3_file* main_;
  /// The main file is at least this long.
  Offset main_size_ = 0;
  Offset commit_pages_ = 0;
  std::string gathered_;
  Offset start_ = 0;
  /// The end of the furthest frame. A large transaction writes some before it again.
  Offset tail_ = 0;
  /// The file is at least this long.
  Offset size_ = 0;
};

/// Passes a method on to the inner file, once that has all that was written.
template <auto method, typename... Args>
int forward(sqlite3_file* file, Args... args) {
  Log& log = Log::of(file);
  const int code = log.flush();
  return code != SQLITE_OK ? code : (log.inner()->pMethods->*method)(log.inner(), args...);
}

/// The same for a method that says nothing of the file's bytes.
template <auto method, typename... Args>
int pass(sqlite3_file* file, Args... args) {
  sqlite3_file* inner = Log::of(file).inner();
  return (inner->pMethods->*method)(inner, args...);
}

using Methods = sqlite3_io_methods;

constexpr Methods log_methods{
    .iVersion = 1,
    .xClose =
        [](sqlite3_file* file) {
          // Whatever is still gathered belongs to no commit.
          const int code = pass<&Methods::xClose>(file);
          std::destroy_at(&Log::of(file));
          return code;
        },
    .xRead = forward<&Methods::xRead>,
    .xWrite =
        [](sqlite3_file* file, const void* bytes, int size, Offset offset) {
          return Log::of(file).write(std::string_view(static_cast<const char*>(bytes), size),
                                     offset);
        },
    .xTruncate =
        [](sqlite3_file* file, Offset size) {
          const int code = Log::of(file).flush();
          return code != SQLITE_OK ? code : Log::of(file).truncate(size);
        },
    .xSync = [](sqlite3_file* file, int flags) { return Log::of(file).sync(flags); },
    .xFileSize = forward<&Methods::xFileSize>,
    .xLock = pass<&Methods::xLock>,
    .xUnlock = pass<&Methods::xUnlock>,
    .xCheckReservedLock = pass<&Methods::xCheckReservedLock>,
    .xFileControl = pass<&Methods::xFileControl>,
    .xSectorSize = pass<&Methods::xSectorSize>,
    .xDeviceCharacteristics = pass<&Methods::xDeviceCharacteristics>,
};

sqlite3_vfs* default_vfs = nullptr;

int open(sqlite3_vfs* /*vfs*/, const char* path, sqlite3_file* file, int flags, int* flags_used) {
  if ((flags & SQLITE_OPEN_WAL) == 0) {
    return default_vfs->xOpen(default_vfs, path, file, flags, flags_used);
  }
  file->pMethods = nullptr;
  const int code = default_vfs->xOpen(default_vfs, path, Log::of(file).inner(), flags, flags_used);
  if (code != SQLITE_OK) return code;
  sqlite3_file* main = sqlite3_database_file_object(path);
  (new (file) Log(main))->pMethods = &log_methods;
  int persists = 1;
  main->pMethods->xFileControl(main, SQLITE_FCNTL_PERSIST_WAL, &persists);
  return SQLITE_OK;
}

int open_anchored(const char* path, int flags, int mode) {
  return ::open(anchored(path).c_str(), flags, mode);
}

int unlink_anchored(const char* path) { return ::unlink(anchored(path).c_str()); }

/// SQLite's count of memory in use costs a mutex at each allocation. It can be turned off only
/// before any other call of SQLite, so this runs before `main` and other static initialisers.
[[gnu::constructor(101)]] void configure_sqlite() { sqlite3_config(SQLITE_CONFIG_MEMSTATUS, 0); }

}  // namespace

const char* log_vfs() {
  static sqlite3_vfs vfs;
  [[maybe_unused]] static const int registered = [] {
    default_vfs = sqlite3_vfs_find(nullptr);
    for (const auto& [name, call] :
         {std::pair("open", reinterpret_cast<sqlite3_syscall_ptr>(open_anchored)),
          std::pair("unlink", reinterpret_cast<sqlite3_syscall_ptr>(unlink_anchored))}) {
      INVARIANT(default_vfs->xSetSystemCall(default_vfs, name, call) == SQLITE_OK);
    }
    vfs = *default_vfs;
    vfs.zName = "perdure-log";
    vfs.szOsFile += sizeof(Log);
    vfs.xOpen = open;
    return sqlite3_vfs_register(&vfs, 0);
  }();
  return vfs.zName;
}

}  // namespace perdure::kit::sqlite
