#pragma once

#include <list>
#include <memory>
#include <mutex>
#include <string>

#include "base/fd.h"
#include "image/snapshot.h"

namespace perdure::process {

[[nodiscard]] Result<Fd> make_memfd();

/// Bytes that never change, in a memfd. A node may hold more of these than it has descriptors: one
/// that has not been used lately is only mapped, and is copied to a new memfd when it is next
/// wanted. Safe on any thread.
class SealedFile {
 public:
  /// What the files of one node share.
  class Pool {
   public:
    /// The default is half of the mappings that Linux allows a process.
    explicit Pool(std::size_t open_max, std::size_t mapped_max = 32'000)
        : open_max_(open_max), mapped_max_(mapped_max) {}

    [[nodiscard]] std::size_t open_max() const { return open_max_; }
    /// How many more files it can take without going over that.
    [[nodiscard]] std::size_t files_left();

   private:
    friend SealedFile;

    std::size_t open_max_;
    std::size_t mapped_max_;
    std::mutex mutex_;
    /// The least recently used is first.
    std::list<SealedFile*> open_;
    std::size_t mapped_count_ = 0;
  };

  /// Takes a filled memfd. ENFILE if the pool has gone over its `open_max` by a quarter.
  static Result<std::unique_ptr<SealedFile>> seal(std::shared_ptr<Pool> pool, Fd fd,
                                                  std::uint64_t size);
  SealedFile(const SealedFile&) = delete;
  SealedFile& operator=(const SealedFile&) = delete;
  ~SealedFile();

  Result<image::PinnedFile> open();
  /// Gives fewer bytes only at its end.
  [[nodiscard]] std::string read(std::uint64_t offset, std::size_t size);

 private:
  SealedFile(std::shared_ptr<Pool> pool, std::uint64_t size)
      : pool_(std::move(pool)), size_(size) {}

  // These two need the pool's lock.

  Result<> adopt(Fd fd);
  bool close();

  std::shared_ptr<Pool> pool_;
  std::uint64_t size_;
  /// It has one of these two.
  std::shared_ptr<const Fd> fd_;
  std::shared_ptr<const char> mapping_;
  /// Among the pool's, while it has a descriptor.
  std::list<SealedFile*>::iterator place_;
};

}  // namespace perdure::process
