#include "base/file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "base/anchor.h"
#include "base/id.h"

namespace perdure {
namespace {

Path folder_of(const Path& path) { return path.has_parent_path() ? path.parent_path() : "."; }

}  // namespace

Result<Fd> open_file(const Path& path, int flags, mode_t mode) {
  const AnchoredPath held = anchored(path);
  Fd fd(::open(held.c_str(), flags | O_CLOEXEC, mode));
  if (!fd) return fail_errno("cannot open {}", path.string());
  if ((flags & O_DIRECTORY) != 0) held.check_mounts();
  return fd;
}

Result<std::string> read_all(int fd) {
  std::string bytes;
  std::array<char, 65536> buffer;
  for (;;) {
    const ssize_t got = TEMP_FAILURE_RETRY(::read(fd, buffer.data(), buffer.size()));
    if (got < 0) return fail_errno("cannot read");
    if (got == 0) return bytes;
    bytes.append(buffer.data(), got);
  }
}

Result<std::string> read_file(const Path& path) {
  const Fd fd = TRY(open_file(path, O_RDONLY));
  auto bytes = read_all(fd.get());
  if (!bytes) return fail(bytes.error().code, "{}: {}", path.string(), bytes.error().message);
  return bytes;
}

Result<std::string> read_at(int fd, std::uint64_t offset, std::size_t size) {
  std::string bytes(size, '\0');
  std::size_t filled = 0;
  while (filled < size) {
    const ssize_t got =
        TEMP_FAILURE_RETRY(::pread(fd, bytes.data() + filled, size - filled, offset + filled));
    if (got < 0) return fail_errno("cannot read");
    if (got == 0) break;
    filled += got;
  }
  bytes.resize(filled);
  return bytes;
}

Result<> write_all(int fd, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t put = TEMP_FAILURE_RETRY(::write(fd, bytes.data(), bytes.size()));
    if (put < 0) return fail_errno("cannot write");
    bytes.remove_prefix(put);
  }
  return {};
}

Result<> write_at(int fd, std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t put = TEMP_FAILURE_RETRY(::pwrite(fd, bytes.data(), bytes.size(), offset));
    if (put < 0) return fail_errno("cannot write");
    bytes.remove_prefix(put);
    offset += put;
  }
  return {};
}

Result<> sync_folder(const Path& folder) {
  const Fd fd = TRY(open_file(folder, O_RDONLY | O_DIRECTORY));
  if (::fsync(fd.get()) != 0) return fail_errno("cannot sync {}", folder.string());
  return {};
}

Result<> make_folders(const Path& folder) {
  std::error_code ignored;
  if (std::filesystem::is_directory(anchored(folder).path(), ignored)) return {};
  TRY(make_folders(folder_of(folder)));
  if (::mkdir(anchored(folder).c_str(), 0700) != 0 &&
      (errno != EEXIST || !std::filesystem::is_directory(anchored(folder).path(), ignored))) {
    return fail_errno("cannot make the folder {}", folder.string());
  }
  return sync_folder(folder_of(folder));
}

Result<> replace_file(const Path& path, std::string_view bytes, mode_t mode) {
  const Path draft = path.string() + ".new-" + to_hex(random_bytes(4));
  const Fd fd = TRY(open_file(draft, O_WRONLY | O_CREAT | O_EXCL, mode));
  if (!write_all(fd.get(), bytes) || ::fsync(fd.get()) != 0 ||
      ::rename(anchored(draft).c_str(), anchored(path).c_str()) != 0) {
    auto error = fail_errno("cannot save {}", path.string());
    ::unlink(anchored(draft).c_str());
    return error;
  }
  return sync_folder(folder_of(path));
}

}  // namespace perdure
