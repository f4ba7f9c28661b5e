#pragma once

#include <cstdint>
#include <string_view>

#include "base/file.h"

namespace perdure::cli {

/// A private copy of a stream, which is only ever added to. Each function fails with EEXIST, having
/// changed nothing, if what is at the path is not the start of the bytes that it is given.
class GrowingCopy {
 public:
  /// Makes its folder too, but not that one's parent. `start` is the stream's first offset.
  static Result<GrowingCopy> open(const Path& path, std::uint64_t start);

  /// The stream's next bytes, from its start.
  Result<> add(std::string_view bytes);
  Result<> finish();

 private:
  GrowingCopy(Path path, Fd file, std::uint64_t size)
      : path_(std::move(path)), file_(std::move(file)), old_size_(size) {}

  Path path_;
  Fd file_;
  std::uint64_t old_size_;
  std::uint64_t offset_ = 0;
};

/// Renames it to NAME.~1~, or to the first such name that is free, and gives that.
Result<Path> move_aside(const Path& path);

}  // namespace perdure::cli
