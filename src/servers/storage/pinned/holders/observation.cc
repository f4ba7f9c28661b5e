#include "servers/storage/pinned/holders/observation.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "base/time.h"

namespace perdure::servers::storage {
namespace {

constexpr std::int64_t extent_bytes = Observation::extent_blocks * block_bytes;

std::uint64_t bit_of(std::int64_t block) {
  return std::uint64_t{1} << (block % Observation::extent_blocks);
}

}  // namespace

bool Observation::has_unfinished_edits() const { return is_changing(seen.size()); }

// What unfinished edits replace was never seen, so until they finish a crash may leave anything.
bool Observation::observe(Fact& fact, std::int64_t value, std::int64_t last_edit) {
  if (is_changing(fact) || (last_edit == 0 && is_just(fact, value))) return false;
  has_differed |= is_seen(fact);
  set_value(fact, last_edit == 0 ? value : any_value);
  if (last_edit != 0) add_version(fact, value, last_edit);
  return true;
}

void Observation::see_entry(std::int64_t entry) {
  if (seen.entry() == entry) return;
  has_differed |= looked_ns != 0;
  seen.set_entry(entry);
  seen.clear_listing();
  forget_file();
}

void Observation::see_listing(std::uint64_t listing) {
  has_differed |= seen.has_listing() && seen.listing() != listing;
  seen.set_listing(listing);
}

void Observation::see_file(const FileView& view) {
  if (seen.identity() == view.file().identity()) {
    observe(*seen.mutable_size(), view.size(), view.last_edit());
    return;
  }
  has_differed |= has_file();
  seen.set_identity(view.file().identity());
  seen.clear_size();
  if (is_seen(seen.modified_ns())) set_value(*seen.mutable_modified_ns(), any_value);
  for (const std::int64_t index : std::exchange(changing_blocks, {}))
    set_value(blocks[index], any_value);
  see_again(view);
}

void Observation::see_time(const FileView& view) {
  const std::int64_t edit = view.last_edit();
  const std::int64_t modified_ns = edit == 0 ? to_ns(view.status().stx_mtime) : any_value;
  if (observe(*seen.mutable_modified_ns(), modified_ns, edit))
    seen.set_changed_ns(to_ns(view.status().stx_ctime));
}

void Observation::see_block(const FileView& view, std::int64_t index) {
  Fact& block = blocks[index];
  if (observe(block, hash_of_block(view.block(index)), view.last_edit_of(index)))
    unsaved_blocks.insert(index);
  if (is_changing(block)) changing_blocks.insert(index);
}

bool Observation::is_in_extent(std::int64_t block) const {
  const auto extent = extents.find(block / extent_blocks);
  return extent != extents.end() && (extent->second.seen & bit_of(block)) != 0;
}

std::uint64_t Observation::hash_of_extent(const FileView& view, std::int64_t index) const {
  std::uint64_t hash = 0;
  for (std::int64_t block = index * extent_blocks; block < (index + 1) * extent_blocks; ++block) {
    if (is_in_extent(block) && !blocks.contains(block))
      hash = hash64("", hash + hash_of_block(view.block(block)));
  }
  return hash;
}

void Observation::rehash_extent(const FileView& view, std::int64_t index) {
  const std::uint64_t hash = hash_of_extent(view, index);
  if (std::exchange(extents.at(index).hash, hash) != hash) unsaved_extents.insert(index);
}

void Observation::see_in_extents(const FileView& view, Blocks range) {
  std::set<std::int64_t> touched;
  for (std::int64_t block = range.first; block < range.end; ++block) {
    if (blocks.contains(block)) continue;
    const std::int64_t index = *touched.insert(block / extent_blocks).first;
    if (!is_in_extent(block)) unsaved_extents.insert(index);
    extents[index].seen |= bit_of(block);
    if (view.last_edit_of(block) != 0) see_block(view, block);
  }
  for (const std::int64_t index : touched) rehash_extent(view, index);
  if (!touched.empty()) see_time(view);
}

void Observation::forget_extents_from(std::int64_t index) {
  for (auto next = extents.lower_bound(index); next != extents.end(); next = extents.erase(next))
    unsaved_extents.insert(next->first);
}

void Observation::open_extents(const FileView& view, const Intent& edit) {
  Blocks changed = Blocks::of(edit);
  // The extents after that one are cut off whole, or not at all.
  if (edit.kind() == Intent::TRUNCATE)
    changed.end = (changed.first / extent_blocks + 1) * extent_blocks;
  std::set<std::int64_t> opened;
  for (std::int64_t block = changed.first; block < changed.end; ++block) {
    if (!is_in_extent(block) || blocks.contains(block)) continue;
    see_block(view, block);
    opened.insert(block / extent_blocks);
  }
  for (const std::int64_t index : opened) rehash_extent(view, index);
}

void Observation::see_again(const FileView& view) {
  see_file(view);
  if (is_seen(seen.modified_ns())) see_time(view);
  for (const std::int64_t index : std::views::keys(blocks)) see_block(view, index);
}

void Observation::forget_file() {
  seen.clear_size();
  seen.clear_modified_ns();
  seen.clear_identity();
  seen.clear_may_grow();
  seen.clear_has_told_size();
  for (const std::int64_t index : std::views::keys(blocks)) unsaved_blocks.insert(index);
  blocks.clear();
  changing_blocks.clear();
  forget_extents_from(0);
}

void Observation::take_over(const Observation& source) {
  if (source.seen.has_listing()) seen.set_listing(source.seen.listing());
  if (source.seen.is_whole_folder()) seen.set_is_whole_folder(true);
  if (!source.has_file()) return;
  if (seen.identity() != source.seen.identity()) forget_file();
  seen.set_may_grow(source.seen.may_grow() && (!has_file() || seen.may_grow()));
  seen.set_identity(source.seen.identity());
  *seen.mutable_size() = source.seen.size();
  if (is_seen(source.seen.modified_ns())) {
    *seen.mutable_modified_ns() = source.seen.modified_ns();
    seen.set_changed_ns(source.seen.changed_ns());
  }
  for (const auto& [index, block] : source.blocks) {
    blocks[index] = block;
    unsaved_blocks.insert(index);
    if (is_changing(block)) changing_blocks.insert(index);
  }
  for (const auto& [index, extent] : source.extents) {
    extents[index] = extent;
    unsaved_extents.insert(index);
  }
}

// The size gets a version for every edit, so it alone tells which are unfinished.
void Observation::expect(const FileView& view, const Intent& edit, std::int64_t number) {
  add_version(*seen.mutable_size(), size_after(edit, view.size()), number);
  add_version(*seen.mutable_modified_ns(), any_value, number);
  open_extents(view, edit);
  const Blocks changed = Blocks::of(edit);
  for (auto& [index, block] :
       std::ranges::subrange(blocks.lower_bound(changed.first), blocks.lower_bound(changed.end))) {
    std::string bytes = view.block(index);
    const std::size_t old_size = bytes.size();
    edit_block(edit, index, bytes);
    // A power cut may keep a write's bytes, and lose the size that it gave the file.
    if (old_size > 0 && bytes.size() > old_size)
      add_version(block, hash_of_block(std::string_view(bytes).substr(0, old_size)), number);
    add_version(block, hash_of_block(bytes), number);
    unsaved_blocks.insert(index);
    changing_blocks.insert(index);
  }
}

bool Observation::has_finished_edit(const EditTest& is_unfinished) const {
  return has_unfinished_edits() && !is_unfinished(seen.size().versions(1).edit());
}

// An edit may have failed, or have landed elsewhere, so the file itself has the last word.
void Observation::finish_edits(const FileView& view, const EditTest& is_unfinished) {
  drop_replaced(*seen.mutable_size(), is_unfinished);
  const bool has_new_time = drop_replaced(*seen.mutable_modified_ns(), is_unfinished);
  std::vector<std::int64_t> finished;
  for (const std::int64_t index : std::exchange(changing_blocks, {})) {
    if (drop_replaced(blocks[index], is_unfinished)) unsaved_blocks.insert(index);
    if (is_changing(blocks[index])) {
      changing_blocks.insert(index);
    } else {
      // Even one that has been cut off, since a later edit may fill it again.
      finished.push_back(index);
    }
  }
  see_file(view);
  if (has_new_time) see_time(view);
  std::set<std::int64_t> closed;
  for (const std::int64_t index : finished) {
    if (is_in_extent(index)) {
      blocks.erase(index);
      closed.insert(index / extent_blocks);
    } else {
      see_block(view, index);
    }
  }
  for (const std::int64_t index : closed) rehash_extent(view, index);
  const std::int64_t size = std::max(view.size(), Stamp::of(view.status()).size);
  forget_extents_from(size / extent_bytes + 1);
}

bool Observation::fits_time(const Inode& file, const EditTest& may_be_made, bool is_copy) const {
  const Status status = file.status().value_or(Status{});
  const std::int64_t modified_ns = to_ns(status.stx_mtime);
  if (allows(seen.modified_ns(), modified_ns, may_be_made)) return true;
  // A power cut can take back a time, where any program's change would have made a later one.
  if (file.identity() == seen.identity()) return to_ns(status.stx_ctime) <= seen.changed_ns();
  // `cp -r` keeps no time, and an archive may keep whole seconds.
  return is_copy && (was_modified_since_birth(file) ||
                     Duration(std::abs(modified_ns - seen.modified_ns().versions(0).value())) < 1s);
}

bool Observation::fits_bytes(const Inode& file, const EditTest& may_be_made,
                             const std::optional<FileView>& redone) const {
  const FileView view(file, {});
  return spans(seen.size(), view.size(), may_be_made) &&
         std::ranges::all_of(blocks, [&](const auto& block) {
           const auto& [index, fact] = block;
           const auto fits = [&](const FileView& one) {
             return allows(fact, hash_of_block(one.block(index)), may_be_made);
           };
           return fits(view) || (redone && redone->has_begun_write_in(index) && fits(*redone));
         });
}

bool Observation::fits_extents(const Inode& file, const EditTest& may_be_made) const {
  const FileView view(file, {});
  const bool has_known_size = allows(seen.size(), view.size(), may_be_made);
  return std::ranges::all_of(extents, [&](const auto& extent) {
    return (has_known_size && extent.first * extent_bytes >= view.size()) ||
           hash_of_extent(view, extent.first) == extent.second.hash;
  });
}

}  // namespace perdure::servers::storage
