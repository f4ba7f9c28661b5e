#pragma once

#include <gtest/gtest.h>

#include <map>
#include <string>

#include "image/snapshot.h"

namespace perdure::testing {

/// Holds exactly what the last snapshot reaches, as the store may.
class FakeShelf : public image::Source {
 public:
  void commit(image::Snapshot snapshot) {
    std::erase_if(blobs, [&](const auto& entry) { return !snapshot.kept.contains(entry.first); });
    EXPECT_EQ(blobs.size(), snapshot.kept.size()) << "it keeps a blob that is gone";
    for (auto& [id, bytes] : snapshot.added) blobs.emplace(id, std::move(bytes));
    kept_files_ = std::move(snapshot.files);
  }

  Result<std::string> blob(BlobId id) override {
    if (!blobs.contains(id)) return fail(ENOENT, "no such blob");
    return blobs.at(id);
  }

  Result<image::PinnedFile> file(FileId id) override {
    if (!kept_files_.contains(id)) return fail(ENOENT, "no such file");
    return files.at(id);
  }

  [[nodiscard]] std::size_t blob_bytes() const {
    std::size_t size = 0;
    for (const auto& [id, bytes] : blobs) size += bytes.size();
    return size;
  }

  std::map<BlobId, std::string> blobs;
  std::map<FileId, image::PinnedFile> files;

 private:
  std::set<FileId> kept_files_;
};

}  // namespace perdure::testing
