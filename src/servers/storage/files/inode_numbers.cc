#include "servers/storage/files/inode_numbers.h"

#include <sys/sysmacros.h>

#include <cstdlib>
#include <sstream>

#include "base/hash.h"

namespace perdure::servers::storage {
namespace {

constexpr std::size_t salts_max = 4096;

/// Where the device was first mounted, whichever mount leads to it. Its number changes at a reboot,
/// and so stands in only if it is not listed.
std::string name_of_device(std::uint64_t device) {
  std::string wanted = fmt::format("{}:{}", major(device), minor(device));
  std::istringstream mounts(read_file("/proc/self/mountinfo").value_or(""));
  for (std::string id, parent, number, root, point, rest;
       mounts >> id >> parent >> number >> root >> point && std::getline(mounts, rest);) {
    if (number == wanted) return point;
  }
  return wanted;
}

}  // namespace

std::uint64_t number_in(const std::string& identity) {
  return std::strtoull(identity.c_str(), nullptr, 10);
}

std::uint64_t number_from(std::string_view identity, std::uint64_t salt) {
  return (hash64(identity, salt) >> 2) + 1;
}

void InodeNumbers::start(std::optional<std::uint64_t> own_device) {
  own_device_ = own_device;
  database_.each<std::string, std::uint64_t>(
      "SELECT identity, number FROM pinned_numbers",
      [&](const std::string& identity, std::uint64_t number) { remember(identity, number); });
}

std::uint64_t InodeNumbers::made_up(const Inode& inode) {
  if (inode.device() == own_device_) return number_from(inode.identity());
  if (salts_.size() == salts_max) salts_.clear();
  const auto [salt, is_new] = salts_.try_emplace({inode.device(), inode.cache_epoch()});
  if (is_new) salt->second = hash64(name_of_device(inode.device()));
  return number_from(inode.identity(), salt->second);
}

std::optional<std::uint64_t> InodeNumbers::fixed(const Inode& inode) const {
  if (inode.device() != own_device_) return std::nullopt;
  if (!disturbed_.contains(inode.number())) return inode.number();
  if (const auto pin = pinned_.find(inode.identity()); pin != pinned_.end()) return pin->second;
  return taken_.contains(inode.number()) ? number_from(inode.identity()) : inode.number();
}

void InodeNumbers::pin(const Inode& inode, std::uint64_t number) {
  database_.run("INSERT OR REPLACE INTO pinned_numbers VALUES (?, ?)", inode.identity(), number);
  remember(inode.identity(), number);
}

void InodeNumbers::unpin_all() {
  database_.run("DELETE FROM pinned_numbers");
  pinned_.clear();
  taken_.clear();
  disturbed_.clear();
}

void InodeNumbers::remember(const std::string& identity, std::uint64_t number) {
  pinned_[identity] = number;
  taken_.insert(number);
  disturbed_.insert({number, number_in(identity)});
}

}  // namespace perdure::servers::storage
