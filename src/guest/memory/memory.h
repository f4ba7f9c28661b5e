#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/result.h"
#include "guest/code/loaded_code.h"
#include "guest/memory/memory_map.h"
#include "guest/memory/page_keeper.h"
#include "image/snapshot.h"

namespace perdure::guest {

class HostProcess;
class SavedMemory;

/// Half of the host's usual limit, which also counts splits that only the host makes.
inline constexpr std::size_t regions_max = 32'000;

/// A pinned file to map. Its descriptor need only be open during the call that takes it.
struct MappableFile {
  FileId id;
  image::PinnedFile content;
};

/// Gives the content of a file that an address space maps.
using FileFinder = std::function<Result<image::PinnedFile>(FileId)>;

enum class Placement {
  anywhere,       ///< At the address if that is free, else in the highest gap that fits.
  low,            ///< The same, below 2 GiB: MAP_32BIT.
  fixed,          ///< MAP_FIXED.
  fixed_if_free,  ///< MAP_FIXED_NOREPLACE.
};

struct Mapping {
  Address address = 0;
  std::uint64_t size = 0;
  int protection = 0;
  Placement placement = Placement::anywhere;
  /// Empty for anonymous memory.
  std::optional<MappableFile> file;
  std::uint64_t offset = 0;
};

/// The memory of one address space. Use it only while the program is stopped.
///
/// Calls take a program's raw arguments, and fail with the errno value that Linux would give. Those
/// answers come from the map alone, never from the host, so replay repeats them. When the host
/// fails instead, the address space is lost, and a read or write fails with ESRCH.
///
/// Changes to the map reach the host with the next resume, or before a read or write.
class Memory {
 public:
  explicit Memory(HostProcess& host) : host_(host) {}

  /// All or nothing: EFAULT unless the program could itself read, or write, every byte.
  Result<> read(Address address, void* into, std::size_t size);
  Result<> write(Address address, std::string_view bytes);
  Result<std::string> read_bytes(Address address, std::size_t size);
  /// Up to a zero byte, which is left out. ENAMETOOLONG if it is longer than `size_max`.
  Result<std::string> read_string(Address address, std::size_t size_max);
  /// How many of `size` bytes from `address` allow `access`: PROT_READ or PROT_WRITE.
  [[nodiscard]] std::uint64_t accessible(Address address, std::uint64_t size, int access) const;

  template <typename T>
    requires std::is_trivially_copyable_v<T>
  Result<T> read_value(Address address) {
    T value;
    TRY(read(address, &value, sizeof value));
    return value;
  }
  template <typename T>
    requires std::is_trivially_copyable_v<T>
  Result<> write_value(Address address, const T& value) {
    return write(address, {reinterpret_cast<const char*>(&value), sizeof value});
  }

  /// mmap(2), private unless the file is the image's SharedPages. Pages cost nothing until they are
  /// touched.
  Result<Address> map(const Mapping& mapping);
  Result<> unmap(Address address, std::uint64_t size);
  Result<> protect(Address address, std::uint64_t size, int protection);
  /// mremap(2), with MREMAP_MAYMOVE and MREMAP_FIXED.
  Result<Address> remap(Address address, std::uint64_t old_size, std::uint64_t new_size, int flags,
                        Address new_address);
  /// MADV_DONTNEED: the pages read as zeros again, or as their file.
  Result<> discard(Address address, std::uint64_t size);
  /// MADV_HUGEPAGE or its opposite, of mapped pages. It is only a hint, which a restore forgets.
  void prefer_huge_pages(Range range, bool prefers);
  /// mincore(2): a byte for each page. The answer is the host's, so a replay would not repeat it.
  [[nodiscard]] std::string find_resident(Range range);

  /// As guest::patch_loaded_code.
  Result<> patch_code(const Region& code, std::uint64_t offset, const image::PinnedFile* file,
                      CodeRole role) {
    return patch_loaded_code(host_, *this, code, offset, file, role);
  }

  [[nodiscard]] const MemoryMap& layout() const { return map_; }
  [[nodiscard]] std::set<Address> take_dropped_windows() { return map_.take_dropped_windows(); }
  [[nodiscard]] PageKeeper& pages() { return pages_; }
  [[nodiscard]] const PageKeeper& pages() const { return pages_; }

  /// Stores the pages written since the last save. Keeps the blobs and files still in use.
  Result<> save(SavedMemory& saved, image::Snapshot& snapshot);
  /// Into a new address space.
  Result<> restore(const SavedMemory& saved, image::Source& source);
  /// Into a new address space. The original's next save is as it would have been.
  Result<> copy_from(Memory& original, const FileFinder& find_file);

 private:
  [[nodiscard]] bool is_private(Range range) const;
  [[nodiscard]] Result<Address> place(const Mapping& mapping, std::uint64_t size) const;
  Result<Address> clear_remap_target(Range old, Address address, std::uint64_t size);
  [[nodiscard]] Result<Address> find_remap_target(Range old, std::uint64_t size,
                                                  bool may_move) const;
  [[nodiscard]] Result<> check_room() const;
  void release(Range range);
  void move(Range from, Address to);
  void grow(Address end, std::uint64_t size);

  HostProcess& host_;
  MemoryMap map_;
  PageKeeper pages_{host_, map_};
};

}  // namespace perdure::guest
