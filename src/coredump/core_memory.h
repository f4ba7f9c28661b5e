#pragma once

#include <elf.h>

#include <cstring>

#include "coredump/saved_process.h"

namespace perdure::coredump {

/// The memory in a core file: where each address lies in it, and its bytes. Pages of zeros are
/// holes, and a long run of them has no place in the file at all.
class CoreMemory {
 public:
  /// Writes it all to `fd`, leaving room for the ELF header, its segments' headers and one more.
  static Result<CoreMemory> write(int fd, const SavedProcess& process, const Fetch& fetch,
                                  PinnedReader& files);

  /// In order of address.
  [[nodiscard]] const std::vector<Elf64_Phdr>& segments() const { return segments_; }
  /// Of the last segment in the file.
  [[nodiscard]] std::uint64_t end() const { return end_; }

  /// As many of the bytes as one segment has.
  [[nodiscard]] std::string read(Address address, std::size_t size) const;
  template <typename T>
  [[nodiscard]] std::optional<T> read(Address address) const {
    const std::string bytes = read(address, sizeof(T));
    if (bytes.size() != sizeof(T)) return std::nullopt;
    T value;
    std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }

 private:
  explicit CoreMemory(int fd) : fd_(fd) {}

  Result<> lay_out(std::vector<Region> regions, std::span<const Range> filled);
  void cut_segments(const std::vector<Region>& regions, std::span<const Range> filled,
                    std::uint64_t gap_max);
  /// Null unless the file has a place for the address.
  [[nodiscard]] const Elf64_Phdr* find(Address address) const;
  Result<> store(Address address, std::string_view bytes);

  int fd_;
  std::vector<Elf64_Phdr> segments_;
  std::uint64_t end_ = 0;
};

}  // namespace perdure::coredump
