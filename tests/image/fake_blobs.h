#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "image/pager.h"
#include "image/snapshot.h"

namespace perdure::testing {

/// Holds exactly what the last snapshot reaches, as the store may.
class FakeBlobs : public image::Source {
 public:
  void commit(image::Snapshot snapshot) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [id, bytes] : snapshot.added) {
      if (!snapshot.origins.contains(id)) continue;
      std::string built;
      for (const auto& [from, offset, size] : snapshot.origins.at(id)) {
        built += blobs.contains(from) ? blobs.at(from).substr(offset, size)
                                      : bytes.substr(built.size(), size);
      }
      (built == bytes ? built_bytes : misbuilt_bytes) += bytes.size();
    }
    std::erase_if(blobs, [&](const auto& entry) { return !snapshot.kept.contains(entry.first); });
    EXPECT_EQ(blobs.size(), snapshot.kept.size()) << "it keeps a blob that is gone";
    for (auto& [id, bytes] : snapshot.added) blobs.emplace(id, std::move(bytes));
    std::erase_if(shortcuts,
                  [&](const auto& entry) { return !snapshot.shortcuts.contains(entry.first); });
    for (auto& [id, bytes] : snapshot.shortcuts) {
      shortcut_bytes += bytes.size();
      if (!bytes.empty()) shortcuts.emplace(id, std::move(bytes));
    }
    kept_files_ = std::move(snapshot.files);
  }

  Result<std::string> blob(BlobId id) override {
    const auto& held = shortcuts.contains(id) ? shortcuts : blobs;
    if (!held.contains(id)) return fail(ENOENT, "no such blob");
    ++reads;
    read_bytes += held.at(id).size();
    return held.at(id);
  }

  Result<image::PinnedFile> file(FileId id) override {
    if (!kept_files_.contains(id)) return fail(ENOENT, "no such file");
    return files.at(id);
  }

  /// Later restores leave pages out. No address space may be using an earlier pager.
  void start_pager(Duration quiet_time) {
    pager_ = image::Pager::create(std::make_unique<Parts>(*this), quiet_time).value();
  }
  image::Pager* pager() override { return pager_.get(); }

  [[nodiscard]] std::size_t blob_bytes() const {
    std::size_t size = 0;
    for (const auto& [id, bytes] : blobs) size += bytes.size();
    return size;
  }

  std::map<BlobId, std::string> blobs;
  std::map<BlobId, std::string> shortcuts;
  std::map<FileId, image::PinnedFile> files;
  /// Of all that it has been given.
  std::size_t shortcut_bytes = 0;
  /// Of whole blobs.
  std::atomic<std::size_t> reads = 0;
  std::atomic<std::size_t> read_bytes = 0;
  /// Of the blobs with origins: those that are equal to them, and the rest.
  std::size_t built_bytes = 0;
  std::size_t misbuilt_bytes = 0;
  /// These two count the pager's reads.
  std::atomic<int> part_reads = 0;
  std::atomic<int> failures_left = 0;

 private:
  class Parts final : public image::PartSource {
   public:
    explicit Parts(FakeBlobs& blob_store) : blob_store_(blob_store) {}

    Result<std::string> read(BlobId id, std::size_t offset, std::size_t size, bool) override {
      const std::scoped_lock lock(blob_store_.mutex_);
      ++blob_store_.part_reads;
      if (!blob_store_.blobs.contains(id)) return fail(ENOENT, "no such blob");
      if (blob_store_.failures_left == 0) return blob_store_.blobs.at(id).substr(offset, size);
      --blob_store_.failures_left;
      failed_.insert(id);
      return fail(EIO, "the blob is rotten");
    }

    bool has_failed_on(BlobId id) override {
      const std::scoped_lock lock(blob_store_.mutex_);
      return failed_.contains(id);
    }

   private:
    FakeBlobs& blob_store_;
    std::set<BlobId> failed_;
  };

  std::mutex mutex_;
  std::set<FileId> kept_files_;
  std::unique_ptr<image::Pager> pager_;
};

}  // namespace perdure::testing
