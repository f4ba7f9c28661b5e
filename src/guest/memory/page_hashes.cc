#include "guest/memory/page_hashes.h"

#include <algorithm>

#include "base/hash.h"

namespace perdure::guest {

using image::page_bytes;

Result<image::Ranges> PageHashes::take_changed(std::span<const image::Range> own,
                                               image::PageAccess& memory) {
  // So that no program can choose a collision.
  static const std::uint64_t seed = BlobId::random().low;
  std::vector<Page> pages;
  pages.reserve(image::count_pages(own));
  std::string buffer(64 * page_bytes, '\0');
  for (image::Range rest : own) {
    while (rest.size() > 0) {
      const image::Range part{rest.start, std::min(rest.end, rest.start + buffer.size())};
      TRY(memory.read({&part, 1}, buffer.data()));
      for (; rest.start < part.end; rest.start += page_bytes) {
        const std::string_view bytes(&buffer[rest.start - part.start], page_bytes);
        pages.push_back({rest.start, std::max<std::uint64_t>(hash64(bytes, seed), 1)});
      }
    }
  }

  image::Ranges changed;
  auto old = pages_.begin();
  for (const Page& page : pages) {
    while (old != pages_.end() && old->address < page.address) ++old;
    if (old == pages_.end() || *old != page) image::extend(changed, image::page_at(page.address));
  }
  pages_ = std::move(pages);
  return changed;
}

void PageHashes::forget(image::Range range) {
  auto next = std::ranges::lower_bound(pages_, range.start, {}, &Page::address);
  for (; next != pages_.end() && next->address < range.end; ++next) next->hash = 0;
}

}  // namespace perdure::guest
