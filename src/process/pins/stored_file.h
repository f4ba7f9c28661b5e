#pragma once

#include <atomic>

#include "image/lazy_file.h"
#include "store/store.h"

namespace perdure::process {

/// Reads a large pinned file from the node's blobs. One that has just been uploaded is read from
/// its **spool**, an unnamed file, until it is stored.
class StoredFile final : public image::LazyFile::Source,
                         public std::enable_shared_from_this<StoredFile> {
 public:
  StoredFile(store::Store& store, FileId id, std::shared_ptr<const Fd> spool)
      : store_(store), id_(id), spool_(std::move(spool)) {}

  [[nodiscard]] bool has_spool() const { return spool_.load() != nullptr; }
  /// Gives the last one, which may take long to close.
  std::shared_ptr<const Fd> exchange_spool(std::shared_ptr<const Fd> spool) {
    return spool_.exchange(std::move(spool));
  }

  /// Of bytes within one blob. Blocks.
  [[nodiscard]] Result<std::string> read_part(std::uint64_t offset, std::size_t size) const;
  /// It waits a while for the store to repair a rotten blob.
  void read(std::uint64_t offset, std::size_t size, Done done) override;
  [[nodiscard]] bool is_local() const override { return true; }

 private:
  store::Store& store_;
  FileId id_;
  std::atomic<std::shared_ptr<const Fd>> spool_;
};

}  // namespace perdure::process
