#include "image/page_store.h"

#include <algorithm>
#include <cstring>

#include "image/pages.pb.h"

namespace perdure::image {
namespace {

constexpr std::size_t bytes_per_stored_page = page_bytes + sizeof(Address);
static_assert(PageStore::blob_pages_max * bytes_per_stored_page <= blob_bytes_max);

constexpr std::uint64_t saves_per_gathering = 4;
/// A blob with fewer live pages than this is small.
constexpr std::size_t small_pages = PageStore::blob_pages_max / 2;
/// Not counting recent ones.
constexpr std::size_t small_blobs_max = 4;
/// Blobs may hold half as many dead pages as live ones, and this many more.
constexpr std::size_t dead_pages_slack = 16;

bool is_zeros(const char* page) {
  static constexpr std::array<char, page_bytes> zeros{};
  return std::memcmp(page, zeros.data(), page_bytes) == 0;
}

void extend(std::vector<Range>& ranges, Address page) {
  if (ranges.empty() || ranges.back().end != page) ranges.push_back({page, page});
  ranges.back().end += page_bytes;
}

/// Moves page `from` of `bytes` down to place `to`, to close the gaps left by pages not wanted.
void close_gap(std::string& bytes, std::size_t from, std::size_t to) {
  if (from != to) std::memcpy(&bytes[to * page_bytes], &bytes[from * page_bytes], page_bytes);
}

struct PackedBlob {
  std::string bytes;
  std::vector<Address> pages;
};

/// Reads `pages`, and leaves out those that a restore would get right by doing nothing.
Result<PackedBlob> pack(std::span<const Address> pages, PageAccess& memory) {
  std::vector<Range> ranges;
  for (const Address page : pages) extend(ranges, page);

  PackedBlob blob;
  const std::size_t size_max = pages.size() * bytes_per_stored_page;
  blob.bytes.resize_and_overwrite(size_max, [&](char*, std::size_t) { return size_max; });
  TRY(memory.read(ranges, blob.bytes.data()));

  for (std::size_t i = 0; i < pages.size(); ++i) {
    if (is_zeros(&blob.bytes[i * page_bytes]) && memory.starts_as_zeros(pages[i])) continue;
    close_gap(blob.bytes, i, blob.pages.size());
    blob.pages.push_back(pages[i]);
  }
  blob.bytes.resize(blob.pages.size() * page_bytes);
  blob.bytes.append(reinterpret_cast<const char*>(blob.pages.data()),
                    blob.pages.size() * sizeof(Address));
  return blob;
}

bool is_dead(const SavedBlob& blob, std::size_t index) {
  return index / 8 < blob.dead().size() && (blob.dead()[index / 8] >> (index % 8) & 1) != 0;
}

}  // namespace

Result<> PageStore::save(std::span<const Range> dirty, PageAccess& memory, SavedPages& saved,
                         Snapshot& snapshot) {
  std::vector<Address> hot;
  for (const Range& range : dirty) {
    forget(range);
    for (Address page = range.start; page < range.end; page += page_bytes) hot.push_back(page);
  }
  const std::size_t dirty_count = hot.size();

  // The first save holds all that start-up wrote, most of which is never written again.
  Age age = ++save_count_ == 1 ? Age::cold : Age::recent;
  if (save_count_ % saves_per_gathering == 0) {
    age = Age::working_set;
    std::ranges::copy(take_pages_of(pick_recent()), std::back_inserter(hot));
    std::inplace_merge(hot.begin(), hot.begin() + dirty_count, hot.end());
    for (Blob& blob : blobs_) blob.age = Age::cold;
  }
  const std::vector<Address> cold = take_pages_of(pick_wasteful(dirty_count));

  for (const Blob& blob : blobs_) {
    if (blob.live_count > 0) snapshot.keep_blob(blob.id);
  }
  TRY(store(hot, age, memory, snapshot));
  TRY(store(cold, Age::cold, memory, snapshot));
  describe(saved);
  return {};
}

Result<> PageStore::restore(const SavedPages& saved, Source& source, PageAccess& memory) {
  save_count_ = saved.save_count();
  for (const SavedBlob& blob : saved.blobs()) {
    const std::optional<BlobId> id = BlobId::parse(blob.id());
    const std::size_t count = blob.page_count();
    if (!id || count > blob_pages_max) return fail(EBADMSG, "the image's page index is damaged");
    std::string bytes = TRY(source.blob(*id));
    if (bytes.size() != count * bytes_per_stored_page) {
      return fail(EBADMSG, "blob {} does not hold the {} pages that the image expects", id->hex(),
                  count);
    }

    const std::uint32_t number = add_blob(*id, static_cast<Age>(blob.age()), count);
    std::vector<Range> ranges;
    for (std::size_t i = 0; i < count; ++i) {
      if (is_dead(blob, i)) continue;
      Address page = 0;
      std::memcpy(&page, &bytes[count * page_bytes + i * sizeof page], sizeof page);
      close_gap(bytes, i, blobs_[number].live_count);
      extend(ranges, page);
      record(page, number, i);
    }
    TRY(memory.write(ranges, bytes.data()));
  }
  return {};
}

void PageStore::forget(Range range) {
  auto entry = index_.lower_bound(range.start - range.start % chunk_bytes);
  while (entry != index_.end() && entry->first < range.end) {
    auto& [base, chunk] = *entry;
    const Address end = std::min(range.end, base + chunk_bytes);
    for (Address page = std::max(range.start, base); page < end; page += page_bytes) {
      vacate(chunk[(page - base) / page_bytes]);
    }
    const bool in_use = std::ranges::any_of(chunk, [](Slot slot) { return slot.used != 0; });
    entry = in_use ? std::next(entry) : index_.erase(entry);
  }
}

bool PageStore::holds_any(Range range) const {
  auto entry = index_.lower_bound(range.start - range.start % chunk_bytes);
  for (; entry != index_.end() && entry->first < range.end; ++entry) {
    const auto& [base, chunk] = *entry;
    const Address end = std::min(range.end, base + chunk_bytes);
    for (Address page = std::max(range.start, base); page < end; page += page_bytes) {
      if (chunk[(page - base) / page_bytes].used != 0) return true;
    }
  }
  return false;
}

PageStore::BlobNumbers PageStore::pick_recent() const {
  BlobNumbers picked;
  for (std::uint32_t number = 0; number < blobs_.size(); ++number) {
    const Blob& blob = blobs_[number];
    if (blob.age == Age::recent && blob.live_count > 0 && blob.live_count < small_pages) {
      picked.push_back(number);
    }
  }
  return picked;
}

/// Picks the emptiest blobs while there are too many dead pages, then the smallest while there are
/// too many small blobs. The copying is kept in proportion to the program's own writes. That is
/// enough to keep up, since a third or more of a blob picked for its dead pages is dead.
PageStore::BlobNumbers PageStore::pick_wasteful(std::size_t dirty_count) const {
  BlobNumbers rest;
  std::size_t live = dirty_count;
  std::size_t dead = 0;
  for (std::uint32_t number = 0; number < blobs_.size(); ++number) {
    const Blob& blob = blobs_[number];
    if (blob.live_count == 0) continue;
    rest.push_back(number);
    live += blob.live_count;
    dead += blob.page_count - blob.live_count;
  }

  BlobNumbers picked;
  const std::size_t copied_max = std::max(blob_pages_max, 2 * dirty_count);
  std::size_t copied = 0;
  const auto pick_least = [&](auto measure) -> const Blob& {
    const auto least =
        std::ranges::min_element(rest, {}, [&](std::uint32_t n) { return measure(blobs_[n]); });
    picked.push_back(*least);
    copied += blobs_[*least].live_count;
    rest.erase(least);
    return blobs_[picked.back()];
  };

  while (dead > live / 2 + dead_pages_slack && copied < copied_max) {
    const Blob& blob = pick_least([](const Blob& each) {
      return static_cast<double>(each.live_count) / static_cast<double>(each.page_count);
    });
    dead -= blob.page_count - blob.live_count;
  }

  std::erase_if(rest, [&](std::uint32_t number) {
    return blobs_[number].age == Age::recent || blobs_[number].live_count >= small_pages;
  });
  // What is picked becomes one more blob.
  while (rest.size() + (picked.empty() ? 0 : 1) > small_blobs_max && copied < copied_max) {
    pick_least([](const Blob& each) { return each.live_count; });
  }
  return picked;
}

/// Empties these blobs, and returns the pages that were live in them, in rising order.
std::vector<Address> PageStore::take_pages_of(const BlobNumbers& numbers) {
  std::vector<Address> pages;
  if (numbers.empty()) return pages;
  std::vector<bool> taken(blobs_.size());
  for (const std::uint32_t number : numbers) taken[number] = true;
  for (auto& [base, chunk] : index_) {
    for (std::size_t i = 0; i < chunk.size(); ++i) {
      if (chunk[i].used == 0 || !taken[chunk[i].blob]) continue;
      pages.push_back(base + i * page_bytes);
      vacate(chunk[i]);
    }
  }
  return pages;
}

Result<> PageStore::store(std::span<const Address> pages, Age age, PageAccess& memory,
                          Snapshot& snapshot) {
  while (!pages.empty()) {
    const std::size_t count = std::min(pages.size(), blob_pages_max);
    PackedBlob blob = TRY(pack(pages.first(count), memory));
    pages = pages.subspan(count);
    if (blob.pages.empty()) continue;

    const BlobId id = snapshot.add_blob(std::move(blob.bytes));
    const std::uint32_t number = add_blob(id, age, blob.pages.size());
    for (std::size_t i = 0; i < blob.pages.size(); ++i) record(blob.pages[i], number, i);
  }
  return {};
}

std::uint32_t PageStore::add_blob(BlobId id, Age age, std::size_t page_count) {
  auto place = std::ranges::find(blobs_, 0, &Blob::live_count);
  if (place == blobs_.end()) place = blobs_.emplace(blobs_.end());
  *place = Blob{.id = id, .age = age, .page_count = page_count};
  return static_cast<std::uint32_t>(place - blobs_.begin());
}

void PageStore::record(Address page, std::uint32_t blob, std::size_t index) {
  Slot& slot = index_[page - page % chunk_bytes][page % chunk_bytes / page_bytes];
  vacate(slot);
  slot = Slot{.used = 1, .blob = blob, .index = static_cast<std::uint32_t>(index)};
  blobs_[blob].live.set(index);
  ++blobs_[blob].live_count;
}

void PageStore::vacate(Slot& slot) {
  if (slot.used == 0) return;
  blobs_[slot.blob].live.reset(slot.index);
  --blobs_[slot.blob].live_count;
  slot = Slot{};
}

void PageStore::describe(SavedPages& saved) const {
  saved.set_save_count(save_count_);
  for (const Blob& blob : blobs_) {
    if (blob.live_count == 0) continue;
    SavedBlob& entry = *saved.add_blobs();
    entry.set_id(blob.id.bytes());
    entry.set_age(static_cast<SavedBlob::Age>(blob.age));
    entry.set_page_count(blob.page_count);
    if (blob.live_count == blob.page_count) continue;

    std::string& dead = *entry.mutable_dead();
    for (std::size_t i = 0; i < blob.page_count; ++i) {
      if (blob.live[i]) continue;
      dead.resize(i / 8 + 1);
      dead.back() = static_cast<char>(dead.back() | 1 << (i % 8));
    }
  }
}

}  // namespace perdure::image
