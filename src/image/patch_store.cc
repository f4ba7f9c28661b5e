#include "image/patch_store.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "image/page_index.h"
#include "image/pages.pb.h"

namespace perdure::image {
namespace {

/// It follows one in so many of the unlikely pages, to learn whether they have become likely.
constexpr std::uint32_t candidates_per_trial = 16;
constexpr std::uint32_t often_written_per_trial = 3;
constexpr std::size_t followed_max = 1 << 17;
/// A page is no longer followed once it has gone unwritten for this many saves, or twice that.
constexpr std::uint32_t idle_saves = 32;
/// A restore reads all patches before the program runs.
constexpr std::size_t live_lines_max = (32 << 20) / line_bytes;
constexpr std::size_t blob_lines_max = blob_pages_max * lines_per_page;
/// A blob of its own costs about as much as this many more lines in another.
constexpr std::size_t lines_per_read = 32;

// A seed that no program knows keeps its input from being chosen to collide.
std::uint64_t hash_of_line(const char* line) {
  static const std::uint64_t seed = BlobId::random().low;
  constexpr std::size_t half = line_bytes / 2;
  return hash64({line + half, half}, hash64({line, half}, seed));
}

}  // namespace

PatchStore::Hashes PatchStore::hashes_of(const char* bytes) {
  Hashes hashes;
  for (std::size_t line = 0; line < lines_per_page; ++line)
    hashes[line] = hash_of_line(bytes + line * line_bytes);
  return hashes;
}

PatchStore::Reason PatchStore::reason_to_follow(Address page, bool is_written_often) const {
  const std::uint64_t chance = hash64(page, saves_);
  if (has_paid(page) || (is_written_often && chance % often_written_per_trial == 0))
    return Reason::its_own_record;
  const bool tries = successes_ > failures_ + 1 || chance % candidates_per_trial == 0;
  return tries ? Reason::that_of_others : Reason::none;
}

void PatchStore::follow(Address address, const char* bytes, Reason reason) {
  if (reason == Reason::none || (pages_.size() >= followed_max && !pages_.contains(address)))
    return;
  Page& page = pages_[address];
  page.hashes = std::make_unique<Hashes>(hashes_of(bytes));
  page.is_on_trial = reason == Reason::that_of_others;
}

bool PatchStore::follows(Address page) const {
  const auto found = pages_.find(page);
  return found != pages_.end() && found->second.hashes;
}

bool PatchStore::has_paid(Address page) const {
  const auto found = pages_.find(page);
  return found != pages_.end() && found->second.has_paid;
}

Ranges PatchStore::followed_in(std::span<const Range> pages) const {
  Ranges followed;
  for (const Range& range : pages) {
    for (auto next = pages_.lower_bound(range.start);
         next != pages_.end() && next->first < range.end; ++next) {
      if (next->second.hashes) extend(followed, page_at(next->first));
    }
  }
  return followed;
}

bool PatchStore::patch(Address address, const char* bytes) {
  static const std::uint64_t zeros = hash_of_line(std::array<char, line_bytes>{}.data());
  Page& page = pages_.at(address);
  page.is_written_lately = true;
  const Hashes hashes = hashes_of(bytes);
  const std::uint64_t digest = hash64({reinterpret_cast<const char*>(&hashes), sizeof hashes});
  if (digest == page.digest) return true;

  LineMask mask = 0;
  for (std::size_t line = 0; line < lines_per_page; ++line) {
    if (hashes[line] != (*page.hashes)[line]) mask |= 1U << line;
  }
  // Zeros cost a whole copy next to nothing.
  const std::size_t filled = lines_per_page - std::ranges::count(hashes, zeros);
  const std::size_t changed = std::popcount(mask);
  const bool is_small = 2 * changed <= filled;
  if (std::exchange(page.is_on_trial, false)) ++(is_small ? successes_ : failures_);
  if (!is_small || live_lines_ + changed > live_lines_max + std::popcount(page.mask)) return false;
  replace_patch(address, page, mask, bytes);
  page.digest = digest;
  page.has_paid = true;
  return true;
}

void PatchStore::replace_patch(Address address, Page& page, LineMask mask, const char* bytes) {
  const std::size_t old_lines = std::popcount(std::exchange(page.mask, mask));
  INVARIANT(live_lines_ >= old_lines);
  live_lines_ = live_lines_ + std::popcount(mask) - old_lines;
  page.digest = 0;
  if (old_lines > 0 && fresh_.erase(address) == 0) {
    Blob& blob = blobs_.at(page.blob);
    mark_dead(blob.dead, page.index);
    blob.live -= old_lines;
    if (--blob.live_patches == 0) blobs_.erase(page.blob);
  }
  if (mask != 0) fresh_.emplace(address, Patch::cut(address, mask, bytes));
}

void PatchStore::forget(Address page) {
  if (auto gone = pages_.extract(page)) replace_patch(page, gone.mapped(), 0, nullptr);
}

void PatchStore::unfollow(Address page) {
  if (const auto found = pages_.find(page); found != pages_.end()) found->second.hashes.reset();
}

void PatchStore::keep_lines_of(std::span<const Range> pages) {
  for (const Range& range : followed_in(pages)) {
    for (Address address = range.start; address < range.end; address += page_bytes) {
      Page& page = pages_.at(address);
      for (unsigned rest = page.mask; rest != 0; rest &= rest - 1)
        (*page.hashes)[std::countr_zero(rest)] = 0;
    }
  }
}

std::uint32_t PatchStore::lines_of(Address page) const {
  const auto found = pages_.find(page);
  return found == pages_.end() ? 0 : std::popcount(found->second.mask);
}

Ranges PatchStore::plan_moves(std::size_t moves_max) const {
  const auto waste_of = [](const Blob* blob) { return blob->stored - blob->live + lines_per_read; };
  std::vector<const Blob*> order;
  std::size_t waste = 0;
  for (const Blob& blob : std::views::values(blobs_)) waste += waste_of(order.emplace_back(&blob));
  std::ranges::sort(order, {}, [&](const Blob* blob) { return 1.0 * blob->live / waste_of(blob); });
  std::set<BlobId> emptied;
  for (const Blob* blob : order) {
    if (waste <= live_lines_ / 2 + lines_per_read || blob->live_patches > moves_max) break;
    moves_max -= blob->live_patches;
    waste -= waste_of(blob);
    emptied.insert(blob->id);
  }
  return pages_in(emptied);
}

void PatchStore::move(Address address, const char* bytes) {
  Page& page = pages_.at(address);
  replace_patch(address, page, page.mask, bytes);
}

Ranges PatchStore::pages_in(const std::set<BlobId>& ids) const {
  Ranges found;
  if (ids.empty()) return found;
  for (const auto& [address, page] : pages_) {
    if (page.mask != 0 && !fresh_.contains(address) && ids.contains(blobs_.at(page.blob).id))
      extend(found, page_at(address));
  }
  return found;
}

void PatchStore::add_blob(BlobId id, const std::vector<Patch>& patches) {
  Blob& blob = blobs_[++last_blob_] = {id};
  for (std::uint32_t index = 0; index < patches.size(); ++index) {
    if (patches[index].mask == 0) continue;
    Page& page = pages_[patches[index].page];
    page.blob = last_blob_;
    page.index = index;
    page.mask = patches[index].mask;
    blob.stored = blob.live += std::popcount(page.mask);
    ++blob.live_patches;
  }
}

void PatchStore::hand_over(SavedPages& saved, Snapshot& snapshot) {
  for (const Blob& blob : std::views::values(blobs_)) snapshot.keep_blob(blob.id);
  while (!fresh_.empty()) {
    std::vector<Patch> patches;
    for (std::size_t lines = 0; lines < blob_lines_max && !fresh_.empty();) {
      patches.push_back(std::move(fresh_.extract(fresh_.begin()).mapped()));
      lines += std::popcount(patches.back().mask);
    }
    add_blob(snapshot.add_blob(encode_patches(patches)), patches);
  }
  for (const Blob& blob : std::views::values(blobs_)) {
    snapshot.first.insert(blob.id);
    // A patched page takes the room of its whole copy, and the rest comes and goes.
    snapshot.live_parts[blob.id] = 0;
    SavedPatches& entry = *saved.add_patches();
    entry.set_id(blob.id.bytes());
    entry.set_dead(blob.dead);
  }
  successes_ -= successes_ / 4;
  failures_ -= failures_ / 4;
  if (++saves_ % idle_saves == 0) unfollow_idle_pages();
}

void PatchStore::unfollow_idle_pages() {
  for (Page& page : std::views::values(pages_)) {
    if (!std::exchange(page.is_written_lately, false)) page.hashes.reset();
  }
  std::erase_if(pages_,
                [](const auto& page) { return !page.second.hashes && page.second.mask == 0; });
}

Result<std::vector<Patch>> PatchStore::restore(const SavedPages& saved, Source& source) {
  std::vector<Patch> live;
  for (const SavedPatches& entry : saved.patches()) {
    const std::optional<BlobId> id = BlobId::parse(entry.id());
    if (!id) return fail(EBADMSG, "the image's page index is damaged");
    const std::string bytes = TRY(source.blob(*id));
    std::vector<Patch> patches = TRY(decode_patches(bytes, entry.dead()));
    add_blob(*id, patches);
    blobs_.at(last_blob_).dead = entry.dead();
    blobs_.at(last_blob_).stored = bytes.size() / line_bytes;
    live_lines_ += blobs_.at(last_blob_).live;
    for (Patch& patch : patches) {
      if (patch.mask == 0) continue;
      pages_.at(patch.page).has_paid = true;
      live.push_back(std::move(patch));
    }
  }
  std::ranges::sort(live, {}, &Patch::page);
  return live;
}

std::size_t PatchStore::stored_lines() const {
  std::size_t lines = 0;
  for (const Blob& blob : std::views::values(blobs_)) lines += blob.stored;
  return lines;
}

}  // namespace perdure::image
