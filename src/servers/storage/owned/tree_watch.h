#pragma once

#include <map>

#include "servers/storage/files/inode.h"

namespace perdure::servers::storage::owned {

/// Tells whether another program has changed anything below a folder, wherever that has moved.
class TreeWatch {
 public:
  explicit TreeWatch(Inode root) : root_(std::move(root)) {}

  Result<> start();
  /// Opens the file to be copied. That may take a loan of rights, which is no change.
  Result<int> open(const Inode& file);
  /// EBUSY after a change.
  [[nodiscard]] Result<> check() const;

 private:
  /// Of every name and status below the folder, and of bytes whose changes need not show there.
  [[nodiscard]] Result<std::uint64_t> hash_of(const Inode& folder) const;
  [[nodiscard]] std::int64_t changed_ns(const Inode& file) const;

  Inode root_;
  std::string path_;
  std::uint64_t hash_ = 0;
  /// By device, inode number and time of change after a loan: that time before it.
  std::map<std::tuple<std::uint64_t, std::uint64_t, std::int64_t>, std::int64_t> loans_;
};

/// Those that a conversion copies, in the order of their names.
Result<std::vector<FolderEntry>> entries_to_copy(const Inode& folder, const Inode& root);

/// Names the file in an error that has no message.
template <typename T>
Result<T> about(const Inode& inode, Result<T> result) {
  if (result || !result.error().message.empty()) return result;
  return fail(result.error().code, "cannot copy {}: {}", inode.real_path().value_or("a file"),
              std::generic_category().message(result.error().code));
}

}  // namespace perdure::servers::storage::owned
