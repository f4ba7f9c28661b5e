#pragma once

#include <map>
#include <optional>
#include <set>

#include "kit/sqlite/database.h"
#include "servers/storage/files/inode.h"

namespace perdure::servers::storage {

/// The inode numbers that callers see. They take the whole tree for one device, so no two files may
/// share one, and a file's must not change while it is open.
class InodeNumbers {
 public:
  explicit InodeNumbers(kit::sqlite::Database& database) : database_(database) {}

  /// The files of `own_device` show the host's numbers.
  void start(std::optional<std::uint64_t> own_device);

  /// For any other file. It is the same each time, as long as its file system is mounted at the
  /// same place, and differs in a clone of that file system.
  [[nodiscard]] std::uint64_t made_up(const Inode& inode);
  /// Empty for a file that shows a made-up number.
  [[nodiscard]] std::optional<std::uint64_t> fixed(const Inode& inode) const;
  /// Whether `fixed` gives the host's number to this entry of this folder.
  [[nodiscard]] bool is_hosts(const Inode& folder, std::uint64_t number) const {
    return folder.device() == own_device_ && !disturbed_.contains(number);
  }

  /// A copy of an open file shows the original's number, and the file whose number that is gives
  /// way.
  void pin(const Inode& inode, std::uint64_t number);
  void unpin_all();

 private:
  void remember(const std::string& identity, std::uint64_t number);

  kit::sqlite::Database& database_;
  std::optional<std::uint64_t> own_device_;
  /// By device and cache epoch, a hash of where that file system is mounted.
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::uint64_t> salts_;
  /// By identity.
  std::map<std::string, std::uint64_t> pinned_;
  std::set<std::uint64_t> taken_;
  /// Those, and the host's numbers of the pinned files.
  std::set<std::uint64_t> disturbed_;
};

/// The inode number that an identity starts with.
std::uint64_t number_in(const std::string& identity);
/// A number made from an identity, which is never 0 or negative.
std::uint64_t number_from(std::string_view identity, std::uint64_t salt = 0);

}  // namespace perdure::servers::storage
