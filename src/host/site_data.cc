#include "host/site_data.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include "base/backup_checksum.h"
#include "base/file.h"

namespace perdure::host {
namespace {

/// The kit makes its tables first, so SQLite describes them near the start of the file.
constexpr std::size_t schema_bytes = 64 << 10;
constexpr std::size_t piece_name_bytes = 32;
/// A larger file is judged by its name and its last bytes, and is not read.
constexpr std::uint64_t checked_bytes_max = 64 << 20;
constexpr const char* process_data_attribute = "user.perdure.private";

bool has(int folder, const char* name) {
  struct stat status{};
  return ::fstatat(folder, name, &status, AT_SYMLINK_NOFOLLOW) == 0;
}

/// 0 for anything but a regular file.
std::uint64_t size_of(int folder, const char* name) {
  struct stat status{};
  const bool is_file =
      ::fstatat(folder, name, &status, AT_SYMLINK_NOFOLLOW) == 0 && S_ISREG(status.st_mode);
  return is_file ? status.st_size : 0;
}

/// A failure to read counts as a match, so that no passing error opens anything.
template <typename Test>
bool has_bytes(int folder, const char* name, std::uint64_t offset, std::size_t size, Test test) {
  const Fd file(::openat(folder, name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (!file) return errno != EACCES && errno != ENOENT && errno != EWOULDBLOCK;
  const Result<std::string> bytes = read_at(file.get(), offset, size);
  return !bytes || test(*bytes);
}

bool is_hex(std::string_view text, std::size_t size) {
  return text.size() == size &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

bool is_part_of_backup(int folder, const std::string& name) {
  // A new manifest is written under a longer name.
  const std::string_view own_name = std::string_view(name).substr(0, name.find('.'));
  if (own_name != "manifest" && !is_hex(name, piece_name_bytes)) return false;
  const std::uint64_t size = size_of(folder, name.c_str());
  if (size < backup_checksum_bytes) return false;
  const std::uint64_t end = size - backup_checksum_bytes;
  return has_bytes(folder, name.c_str(), end, backup_checksum_bytes, [&](std::string_view sum) {
    const auto fits = [&](std::string_view bytes) {
      return backup_checksum(own_name, bytes) == sum;
    };
    return is_hex(sum, backup_checksum_bytes) &&
           (end > checked_bytes_max || has_bytes(folder, name.c_str(), 0, end, fits));
  });
}

bool is_process_data(int folder, const std::string& name) {
  struct stat status{};
  if (::fstatat(folder, name.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0 ||
      !S_ISREG(status.st_mode) || (status.st_mode & (S_IRGRP | S_IROTH)) != 0)
    return false;
  // It is not opened, since closing it would end this process's locks on it.
  const std::string path = fmt::format("/proc/self/fd/{}/{}", folder, name);
  return ::lgetxattr(path.c_str(), process_data_attribute, nullptr, 0) >= 0 ||
         has(folder, fmt::format("{}{}/{}", name, core_folder_ending, core_folder_marker).c_str());
}

}  // namespace

void mark_as_process_data(int file) { ::fsetxattr(file, process_data_attribute, "", 0, 0); }

bool holds_site_data(int folder) {
  // A node that has been restored, and not yet started, has no part.json.
  if (has(folder, "lock") && has(folder, "format-1") &&
      (has(folder, "part.json") || has(folder, "store")))
    return true;
  return size_of(folder, "server.db") > 0 &&
         has_bytes(folder, "server.db", 0, schema_bytes, [](std::string_view start) {
           return start.contains("CREATE TABLE kit_lineage");
         });
}

bool is_site_data(int folder, const std::string& name) {
  if (name == "key" || name == "site.toml" || name == "control")
    return has(folder, "site.toml") && has(folder, ".private");
  return is_part_of_backup(folder, name) || is_process_data(folder, name);
}

}  // namespace perdure::host
