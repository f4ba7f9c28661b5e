#pragma once

#include <functional>
#include <set>
#include <unordered_map>
#include <vector>

#include "store/blobs/format.h"

namespace perdure::store {

/// Where each blob is, and which page of the index file says so. It does no I/O.
///
/// Only pages that no blob relies on are written. New entries go into one, along with those of the
/// emptiest pages, which are then free. So the file needs no compaction, and a batch costs one
/// small write. Nothing is written when a blob goes: its entry lingers until the page is reused.
class Index {
 public:
  struct Page {
    std::size_t number = 0;
    std::vector<Placement> entries;
  };

  Index() = default;
  /// Each blob's latest entry is put to `accept`, the latest first.
  Index(std::size_t page_bytes, std::string_view file,
        const std::function<bool(const Placement&)>& accept);

  [[nodiscard]] const Placement* find(BlobId id) const;
  [[nodiscard]] std::vector<Placement> list() const;
  /// Of a blob that it has.
  [[nodiscard]] std::size_t page_of(BlobId id) const { return homes_.at(id).page; }
  /// Of any entry that it has read.
  [[nodiscard]] std::uint64_t last_serial() const { return last_serial_; }

  /// The pages to write so that the file has `fresh`, none of which is `barred`. They change
  /// nothing here until `adopt`.
  [[nodiscard]] std::vector<Page> draft(std::span<const Placement> fresh,
                                        const std::set<std::size_t>& barred = {}) const;
  /// Once they are synced. Nothing else may have changed since `draft`.
  void adopt(const std::vector<Page>& pages);
  void erase(BlobId id);
  /// That page has this entry, durably. It replaces any other of the blob's.
  void settle(const Placement& placement, std::size_t page);

 private:
  struct Home {
    Placement placement;
    std::size_t page = 0;
  };

  std::size_t page_entries_ = 0;
  std::uint64_t last_serial_ = 0;
  std::unordered_map<BlobId, Home> homes_;
  std::vector<std::vector<BlobId>> pages_;
};

}  // namespace perdure::store
