#include "store/blobs/write_depth.h"

#include <algorithm>
#include <span>

#include "io/parallel_writer.h"

namespace perdure::store {
namespace {

/// A quicker disk takes hundreds of MB a second, one write at a time.
constexpr Duration far_delay = 500us;

}  // namespace

void WriteDepth::on_page_written(Duration took) {
  page_times_[pages_++ % page_times_.size()] = took;
}

void WriteDepth::on_round_written(std::size_t writes, Duration took) {
  if (pages_ == 0) return;
  const Duration delay =
      std::ranges::min(std::span(page_times_).first(std::min(pages_, page_times_.size())));
  if (delay < far_delay || took > delay * 5 / 2) {
    writes_ = std::max(writes_ - 1, 1UZ);
  } else if (writes == writes_ && took < delay * 7 / 4) {
    writes_ = std::min(writes_ + 1, io::ParallelWriter::writes_max);
  }
}

}  // namespace perdure::store
