#pragma once

#include <linux/limits.h>
#include <sys/xattr.h>

#include <charconv>
#include <ranges>
#include <set>

#include "servers/storage/files/inode.h"
#include "servers/storage/files/sound_reads.h"

namespace perdure::servers::storage {

/// A set of numbers on a folder, each in the name of an empty extended attribute. `cp -a from/. to`
/// overwrites the values of a folder's attributes, but can only add to their names.
class NumberedAttributes {
 public:
  NumberedAttributes(Inode folder, std::string prefix)
      : folder_(std::move(folder)), prefix_(std::move(prefix)) {}

  [[nodiscard]] Result<std::set<std::uint64_t>> list() const {
    std::string names(XATTR_LIST_MAX, '\0');
    const ssize_t size = ::listxattr(folder_.alias().c_str(), names.data(), names.size());
    TRY(noted(checked(size)));
    names.resize(size);
    std::set<std::uint64_t> numbers;
    for (const auto part : std::views::split(names, '\0')) {
      const std::string_view name(part.begin(), part.end());
      if (!name.starts_with(prefix_)) continue;
      std::uint64_t number = 0;
      if (std::from_chars(name.begin() + prefix_.size(), name.end(), number).ec == std::errc{})
        numbers.insert(number);
    }
    return numbers;
  }

  [[nodiscard]] bool add(std::uint64_t number) const {
    return ::setxattr(folder_.alias().c_str(), name_of(number).c_str(), "", 0, 0) == 0;
  }
  void try_remove(std::uint64_t number) const {
    ::removexattr(folder_.alias().c_str(), name_of(number).c_str());
  }

 private:
  [[nodiscard]] std::string name_of(std::uint64_t number) const {
    return prefix_ + std::to_string(number);
  }

  Inode folder_;
  std::string prefix_;
};

}  // namespace perdure::servers::storage
