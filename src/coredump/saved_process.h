#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "guest/memory/memory_map.h"
#include "image/pages.pb.h"
#include "kernel/memory/range_set.h"
#include "kernel/saved.pb.h"
#include "process/history/record.pb.h"

namespace perdure::coredump {

using guest::Address;
using guest::Range;
using guest::Region;

/// Gives blobs as the store has them, in the order asked for.
using Fetch = std::function<Result<std::vector<std::string>>(std::span<const BlobId>)>;

/// One of an image's processes.
struct Member {
  int id = 0;
  std::string program;
};

/// What a checkpoint's small state says of one process.
struct SavedProcess {
  kernel::SavedProcess record;
  /// By ID, so its first thread leads unless that has ended.
  std::vector<kernel::SavedThread> threads;
  std::vector<Region> regions;
  Range stack;
  /// What the program has asked to be left out of cores, and what only shows a file.
  kernel::RangeSet withheld;
  image::SavedPages pages;
  /// The image's, by their place in what its shared regions map.
  image::SavedPages shared_pages;
  std::vector<Member> others;
};

/// `pid` is 0 for the first process.
Result<SavedProcess> read_process(const process::Checkpoint& checkpoint, const Fetch& fetch,
                                  int pid);

/// Reads an image's pinned files, and keeps the latest pieces.
class PinnedReader {
 public:
  explicit PinnedReader(const Fetch& fetch) : fetch_(fetch) {}

  /// From `offset` in the view's file. Gives fewer bytes only at its end.
  Result<std::string> read(const guest::FileView& view, std::uint64_t offset, std::uint64_t size);
  /// How far the ELF file at the view's offset reaches, which a bundle's archive does not say. 0 if
  /// there is none.
  Result<std::uint64_t> measure_elf(const guest::FileView& view);

 private:
  const Fetch& fetch_;
  std::map<BlobId, std::string> chunks_;
};

}  // namespace perdure::coredump
