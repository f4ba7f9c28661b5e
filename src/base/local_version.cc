#include "base/local_version.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdlib>

#include "base/file.h"

namespace perdure {

LocalVersion LocalVersion::at(const std::string& path) {
  static const Result<std::string> boot = read_file("/proc/sys/kernel/random/boot_id");
  struct statx status{};
  if (!boot || ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT,
                       STATX_BASIC_STATS, &status) != 0) {
    return {};
  }
  return {
      fmt::format("{} {}:{} {}", *boot, status.stx_dev_major, status.stx_dev_minor, status.stx_ino),
      fmt::format("{} {}.{}", status.stx_size, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec)};
}

bool LocalVersion::is_rewrite_of(const LocalVersion& earlier) const {
  const auto size_in = [](const std::string& text) {
    return std::strtoull(text.c_str(), nullptr, 10);
  };
  return file == earlier.file && state != earlier.state && size_in(state) <= size_in(earlier.state);
}

}  // namespace perdure
