#include "tests/call_sim/sqlite_disk.h"

#include <sqlite3.h>

#include <cstring>
#include <deque>
#include <map>

namespace perdure::call_sim {
namespace {

std::map<Path, io::Disk*> disks;

/// The index of a write-ahead log. It lasts while any connection has it.
using Regions = std::deque<std::string>;
std::map<std::pair<io::Disk*, std::string>, std::weak_ptr<Regions>> indexes;

struct OpenFile : sqlite3_file {
  io::Disk* disk = nullptr;
  std::string name;
  std::shared_ptr<io::File> file;
  /// As on Linux, a journal's first sync also syncs its folder.
  bool syncs_folder = false;
  std::shared_ptr<Regions> regions;
};

OpenFile& self(sqlite3_file* file) { return *static_cast<OpenFile*>(file); }

int code_of(const Result<>& result, int failure) {
  if (result) return SQLITE_OK;
  return result.error().code == ENOSPC ? SQLITE_FULL : failure;
}

int read(sqlite3_file* file, void* into, int size, sqlite3_int64 offset) {
  std::string bytes = self(file).file->read(offset, size).value();
  const bool is_short = std::ssize(bytes) < size;
  bytes.resize(size);
  std::memcpy(into, bytes.data(), size);
  return is_short ? SQLITE_IOERR_SHORT_READ : SQLITE_OK;
}

int write(sqlite3_file* file, const void* from, int size, sqlite3_int64 offset) {
  const std::string_view bytes(static_cast<const char*>(from), size);
  return code_of(self(file).file->write(offset, bytes), SQLITE_IOERR_WRITE);
}

/// Only undoing a database's creation shortens a file here, and that is to nothing.
Result<> truncate(OpenFile& open, std::uint64_t size) {
  if (size > 0) return open.file->reserve(size);
  TRY(open.disk->remove(open.name));
  open.file = TRY(open.disk->create(open.name));
  return open.disk->sync();
}

Result<> sync(OpenFile& open) {
  TRY(open.file->sync());
  return std::exchange(open.syncs_folder, false) ? open.disk->sync() : Result<>();
}

int map_region(sqlite3_file* file, int number, int size, int extend, void volatile** address) {
  OpenFile& open = self(file);
  std::weak_ptr<Regions>& shared = indexes[{open.disk, open.name}];
  open.regions = shared.expired() ? std::make_shared<Regions>() : shared.lock();
  shared = open.regions;
  Regions& regions = *open.regions;
  while (extend != 0 && std::ssize(regions) <= number) regions.emplace_back(size, '\0');
  *address = number < std::ssize(regions) ? regions[number].data() : nullptr;
  return SQLITE_OK;
}

constexpr sqlite3_io_methods methods{
    .iVersion = 2,
    .xClose =
        [](sqlite3_file* file) {
          std::destroy_at(&self(file));
          return SQLITE_OK;
        },
    .xRead = read,
    .xWrite = write,
    .xTruncate =
        [](sqlite3_file* file, sqlite3_int64 size) {
          return code_of(truncate(self(file), size), SQLITE_IOERR_TRUNCATE);
        },
    .xSync = [](sqlite3_file* file, int) { return code_of(sync(self(file)), SQLITE_IOERR_FSYNC); },
    .xFileSize =
        [](sqlite3_file* file, sqlite3_int64* size) {
          *size = static_cast<sqlite3_int64>(self(file).file->size().value());
          return SQLITE_OK;
        },
    .xLock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xUnlock = [](sqlite3_file*, int) { return SQLITE_OK; },
    .xCheckReservedLock = [](sqlite3_file*, int* held) { return *held = 0; },
    .xFileControl = [](sqlite3_file*, int, void*) { return SQLITE_NOTFOUND; },
    .xSectorSize = [](sqlite3_file*) { return 512; },
    .xDeviceCharacteristics = [](sqlite3_file*) { return SQLITE_IOCAP_POWERSAFE_OVERWRITE; },
    .xShmMap = map_region,
    .xShmLock = [](sqlite3_file*, int, int, int) { return SQLITE_OK; },
    .xShmBarrier = [](sqlite3_file*) {},
    .xShmUnmap =
        [](sqlite3_file* file, int) {
          self(file).regions.reset();
          return SQLITE_OK;
        },
};

io::Disk& disk_of(const Path& path) { return *disks.at(path.parent_path()); }

int open(sqlite3_vfs*, const char* path, sqlite3_file* file, int flags, int* flags_used) {
  io::Disk& disk = disk_of(path);
  const std::string name = Path(path).filename();
  auto opened = disk.open(name);
  if (!opened && (flags & SQLITE_OPEN_CREATE) != 0) opened = disk.create(name);
  file->pMethods = nullptr;
  if (!opened) return SQLITE_CANTOPEN;
  new (file) OpenFile{{&methods}, &disk, name, *opened, (flags & SQLITE_OPEN_MAIN_DB) == 0};
  if (flags_used != nullptr) *flags_used = flags;
  return SQLITE_OK;
}

int remove(sqlite3_vfs*, const char* path, int syncs_folder) {
  Result<> removed = disk_of(path).remove(Path(path).filename());
  if (!removed && removed.error().code == ENOENT) return SQLITE_IOERR_DELETE_NOENT;
  if (removed && syncs_folder != 0) removed = disk_of(path).sync();
  return code_of(removed, SQLITE_IOERR_DELETE);
}

int exists(sqlite3_vfs*, const char* path, int, int* answer) {
  const auto file = disk_of(path).open(Path(path).filename());
  *answer = file && (*file)->size().value() > 0 ? 1 : 0;
  return SQLITE_OK;
}

sqlite3_vfs make_vfs() {
  sqlite3_vfs vfs = *sqlite3_vfs_find(nullptr);
  vfs.zName = "simulated";
  vfs.szOsFile = sizeof(OpenFile);
  vfs.xOpen = open;
  vfs.xDelete = remove;
  vfs.xAccess = exists;
  vfs.xFullPathname = [](sqlite3_vfs*, const char* path, int size, char* into) {
    sqlite3_snprintf(size, into, "%s", path);
    return SQLITE_OK;
  };
  vfs.xRandomness = [](sqlite3_vfs*, int size, char* into) {
    std::memset(into, 1, size);
    return size;
  };
  return vfs;
}

}  // namespace

Hold serve_sqlite_from(io::Disk& disk, const Path& folder) {
  static sqlite3_vfs vfs = make_vfs();
  sqlite3_vfs_register(&vfs, 1);
  // The log's salts decide which torn sectors pass, so they too must repeat with the seed.
  sqlite3_randomness(0, nullptr);
  disks[folder] = &disk;
  return Hold([folder] { disks.erase(folder); });
}

}  // namespace perdure::call_sim
