#include "lab/rig/devices.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <sstream>

namespace perdure::lab {
namespace {

/// In /sys, whatever the device's own size is.
constexpr std::uint64_t sector_bytes = 512;

/// `device` is a folder in /sys.
DiskCounts count_device(const Path& device) {
  std::istringstream line(read_file(device / "stat").value_or(""));
  // Requests, merges, sectors and time: of reads, and then of writes.
  std::array<std::uint64_t, 8> figures{};
  for (std::uint64_t& figure : figures) line >> figure;
  if (!line) return {};
  return {.device = device.filename(),
          .read_bytes = figures[2] * sector_bytes,
          .writes = figures[4],
          .written_bytes = figures[6] * sector_bytes};
}

std::vector<Path> find_host_disks() {
  std::vector<Path> disks;
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block", absent)) {
    if (std::filesystem::exists(entry.path() / "device", absent)) disks.push_back(entry.path());
  }
  return disks;
}

}  // namespace

Result<std::string> interface_with(const std::string& host) {
  ifaddrs* first = nullptr;
  if (::getifaddrs(&first) != 0) return fail_errno("cannot list the network's interfaces");
  const std::unique_ptr<ifaddrs, decltype(&::freeifaddrs)> list(first, ::freeifaddrs);
  for (const ifaddrs* one = first; one != nullptr; one = one->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in*>(one->ifa_addr);
    if (address != nullptr && address->sin_family == AF_INET &&
        address->sin_addr.s_addr == ::inet_addr(host.c_str())) {
      return one->ifa_name;
    }
  }
  return "lo";
}

DiskCounts count_disk(const Path& folder) {
  struct stat status{};
  if (::stat(folder.c_str(), &status) != 0) return {};
  return count_device(
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev)));
}

DiskCounts count_host_disks() {
  static const std::vector<Path> disks = find_host_disks();
  DiskCounts total;
  for (const Path& disk : disks) {
    const DiskCounts counts = count_device(disk);
    total.read_bytes += counts.read_bytes;
    total.writes += counts.writes;
    total.written_bytes += counts.written_bytes;
  }
  return total;
}

std::map<std::string, LinkCounts> count_links() {
  std::error_code error;
  const Path network = std::filesystem::read_symlink("/proc/thread-self/ns/net", error);
  std::map<std::string, LinkCounts> links;
  std::istringstream lines(read_file("/proc/thread-self/net/dev").value_or(""));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream words(line);
    std::string name;
    std::getline(words >> std::ws, name, ':');
    // Eight figures of what came in, and then the bytes and packets that went out.
    std::array<std::uint64_t, 10> figures{};
    for (std::uint64_t& figure : figures) words >> figure;
    if (words)
      links[name] = {.device = network / name, .sent_bytes = figures[8], .packets = figures[9]};
  }
  return links;
}

Result<LinkCounts> count_link(const std::string& host) {
  const std::string interface = TRY(interface_with(host));
  if (auto link = count_links().extract(interface)) return std::move(link.mapped());
  return fail(ENODEV, "the interface {} has no counters", interface);
}

}  // namespace perdure::lab
