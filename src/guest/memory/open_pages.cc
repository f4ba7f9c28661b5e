#include "guest/memory/open_pages.h"

#include <algorithm>
#include <utility>

namespace perdure::guest {
namespace {

constexpr std::uint64_t chunk_bytes = 64 * image::page_bytes;
/// A fault costs the program about twice as much as a copy.
constexpr std::uint64_t dense_bytes = chunk_bytes / 2;
constexpr std::uint32_t checkpoints_per_check = 12;

image::Ranges dense_chunks(std::span<const image::Range> dirty) {
  image::Ranges dense;
  image::Address chunk = 0;
  std::uint64_t bytes = 0;
  for (const image::Range& range : dirty) {
    for (image::Address next = range.start; next < range.end;) {
      if (next >= chunk + chunk_bytes) {
        chunk = next - next % chunk_bytes;
        bytes = 0;
      }
      const image::Address end = std::min(range.end, chunk + chunk_bytes);
      bytes += end - std::exchange(next, end);
      if (bytes >= dense_bytes) image::extend(dense, {chunk, chunk + chunk_bytes});
    }
  }
  return dense;
}

}  // namespace

image::Ranges OpenPages::for_last_scan() const {
  return streak_ % checkpoints_per_check == 0 ? image::Ranges{} : open_;
}

void OpenPages::on_checkpoint(std::span<const image::Range> dirty) {
  image::Ranges dense = dense_chunks(dirty);
  open_ = image::intersect(dense, dense_before_);
  dense_before_ = std::move(dense);
  streak_ = open_.empty() ? 0 : streak_ + 1;
}

}  // namespace perdure::guest
