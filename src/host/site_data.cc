#include "host/site_data.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>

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

/// Of the call that has just failed: nothing if it has shown that there is nothing to hide.
Result<> check_is_out_of_reach(const char* name) {
  constexpr std::array codes{ENOENT, ENOTDIR, EACCES, EPERM, ENAMETOOLONG, ELOOP, EWOULDBLOCK};
  if (std::ranges::count(codes, errno) > 0) return {};
  return fail_errno("cannot examine {}", name);
}

/// Its mode is 0 if it is out of reach.
Result<struct stat> status_of(int folder, const char* name) {
  struct stat status{};
  if (::fstatat(folder, name, &status, AT_SYMLINK_NOFOLLOW) != 0) TRY(check_is_out_of_reach(name));
  return status;
}

Result<bool> has(int folder, const char* name) { return TRY(status_of(folder, name)).st_mode != 0; }

/// 0 for anything but a regular file.
Result<std::uint64_t> size_of(int folder, const char* name) {
  const struct stat status = TRY(status_of(folder, name));
  return S_ISREG(status.st_mode) ? status.st_size : 0;
}

/// Empty if it is out of reach.
Result<std::string> bytes_of(int folder, const char* name, std::uint64_t offset, std::size_t size) {
  const Fd file(::openat(folder, name, O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  if (file) return read_at(file.get(), offset, size);
  TRY(check_is_out_of_reach(name));
  return "";
}

bool is_hex(std::string_view text, std::size_t size) {
  return text.size() == size &&
         text.find_first_not_of("0123456789abcdef") == std::string_view::npos;
}

Result<bool> is_part_of_backup(int folder, const std::string& name) {
  // A new manifest is written under a longer name.
  const std::string_view own_name = std::string_view(name).substr(0, name.find('.'));
  if (own_name != "manifest" && !is_hex(name, piece_name_bytes)) return false;
  const std::uint64_t size = TRY(size_of(folder, name.c_str()));
  if (size < backup_checksum_bytes) return false;
  const std::uint64_t end = size - backup_checksum_bytes;
  const std::string sum = TRY(bytes_of(folder, name.c_str(), end, backup_checksum_bytes));
  return is_hex(sum, backup_checksum_bytes) &&
         (end > checked_bytes_max ||
          backup_checksum(own_name, TRY(bytes_of(folder, name.c_str(), 0, end))) == sum);
}

Result<bool> is_process_data(int folder, const std::string& name) {
  const mode_t mode = TRY(status_of(folder, name.c_str())).st_mode;
  if (!S_ISREG(mode) || (mode & (S_IRGRP | S_IROTH)) != 0) return false;
  // It is not opened, since closing it would end this process's locks on it.
  const std::string path = fmt::format("/proc/self/fd/{}/{}", folder, name);
  if (::lgetxattr(path.c_str(), process_data_attribute, nullptr, 0) >= 0) return true;
  if (errno != ENODATA && errno != EOPNOTSUPP && errno != ENOSYS && errno != EINVAL)
    TRY(check_is_out_of_reach(name.c_str()));
  return has(folder, fmt::format("{}{}/{}", name, core_folder_ending, core_folder_marker).c_str());
}

}  // namespace

void mark_as_process_data(int file) { ::fsetxattr(file, process_data_attribute, "", 0, 0); }

Result<bool> holds_site_data(int folder) {
  // A node that has been restored, and not yet started, has no part.json.
  if (TRY(has(folder, "lock")) && TRY(has(folder, "format-1")) &&
      (TRY(has(folder, "part.json")) || TRY(has(folder, "store"))))
    return true;
  return TRY(size_of(folder, "server.db")) > 0 &&
         TRY(bytes_of(folder, "server.db", 0, schema_bytes)).contains("CREATE TABLE kit_lineage");
}

Result<bool> is_site_data(int folder, const std::string& name) {
  if (name == "key" || name == "site.toml" || name == "control")
    return TRY(has(folder, "site.toml")) && TRY(has(folder, ".private"));
  return TRY(is_part_of_backup(folder, name)) || TRY(is_process_data(folder, name));
}

}  // namespace perdure::host
