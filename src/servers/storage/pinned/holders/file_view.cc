#include "servers/storage/pinned/holders/file_view.h"

#include <algorithm>
#include <ranges>

#include "base/hash.h"
#include "base/id.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/pinned/log/apply.h"

namespace perdure::servers::storage {

std::int64_t hash_of_block(std::string_view bytes) {
  return static_cast<std::int64_t>(hash64(bytes.substr(0, bytes.find_last_not_of('\0') + 1)));
}

Blocks Blocks::holding(std::int64_t offset, std::int64_t count) {
  if (count <= 0) return {};
  return {offset / block_bytes, (offset + count - 1) / block_bytes + 1};
}

Blocks Blocks::of(const Intent& edit) {
  if (edit.kind() == Intent::TRUNCATE) return {edit.offset() / block_bytes, INT64_MAX};
  return holding(edit.offset(), std::ssize(edit.data()));
}

FileView::FileView(Inode file, std::vector<Edit> unfinished)
    : file_(std::move(file)),
      status_(file_.status().value_or(Status{})),
      unfinished_(std::move(unfinished)) {
  std::erase_if(unfinished_, [](const Edit& edit) {
    return !is_edit(edit.intent) || edit.intent.kind() == Intent::SET_MODE;
  });
}

std::int64_t FileView::size() const {
  std::int64_t size = Stamp::of(status_).size;
  for (const Edit& edit : unfinished_) size = size_after(edit.intent, size);
  return size;
}

// Some of the edits may have been made already. Making them again gives the same.
std::string FileView::block(std::int64_t index) const {
  const bool has_bytes = index * block_bytes < Stamp::of(status_).size;
  const auto peek = [&] { return has_bytes ? file_.peek(index * block_bytes, block_bytes) : ""; };
  Result<std::string> found = peek();
  if (!found && is_fault(found.error())) found = peek();
  // A block that the disk fails to read must equal no other, or it could hide a change.
  if (!found && is_fault(found.error())) return random_bytes(block_bytes);
  std::string bytes = std::move(found).value_or("");
  for (const Edit& edit : unfinished_) edit_block(edit.intent, index, bytes);
  return bytes;
}

std::int64_t FileView::last_edit() const {
  return unfinished_.empty() ? 0 : unfinished_.back().number;
}

std::int64_t FileView::last_edit_of(std::int64_t index) const {
  for (const Edit& edit : std::views::reverse(unfinished_)) {
    const Blocks changed = Blocks::of(edit.intent);
    if (changed.first <= index && index < changed.end) return edit.number;
  }
  return 0;
}

bool FileView::has_begun_write_in(std::int64_t index) const {
  constexpr std::int64_t sector_bytes = 512;
  for (const Edit& edit : unfinished_) {
    const std::int64_t start = edit.intent.offset();
    const std::string_view data = edit.intent.data();
    for (std::int64_t at = index * block_bytes; at < (index + 1) * block_bytes;
         at += sector_bytes) {
      const std::int64_t from = std::max(at, start);
      const std::int64_t count = std::min(at + sector_bytes, start + std::ssize(data)) - from;
      if (count > 0 && file_.peek(from, count) == data.substr(from - start, count)) return true;
    }
  }
  return false;
}

std::int64_t size_after(const Intent& edit, std::int64_t size) {
  return edit.kind() == Intent::TRUNCATE ? edit.offset() : std::max(size, end_of(edit));
}

void edit_block(const Intent& edit, std::int64_t index, std::string& bytes) {
  const std::int64_t start = edit.offset() - index * block_bytes;
  if (edit.kind() == Intent::TRUNCATE) {
    bytes.resize(std::clamp<std::int64_t>(start, 0, std::ssize(bytes)));
    return;
  }
  const std::int64_t from = std::max<std::int64_t>(start, 0);
  const std::int64_t to = std::min(start + std::ssize(edit.data()), block_bytes);
  if (from >= to) return;
  bytes.resize(std::max(std::ssize(bytes), to));
  bytes.replace(from, to - from, edit.data(), from - start, to - from);
}

}  // namespace perdure::servers::storage
