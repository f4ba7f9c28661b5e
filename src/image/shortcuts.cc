#include "image/shortcuts.h"

#include <utility>

#include "base/local_blob_id.h"
#include "image/pages.pb.h"

namespace perdure::image {
namespace {

std::unexpected<Error> damaged() { return fail(EBADMSG, "the image's shortcuts are damaged"); }

}  // namespace

Tidying Shortcuts::plan(std::span<const Tally> tallies, std::size_t written,
                        std::size_t moves_max) const {
  // What a restore reads: the blobs that are not bypassed, and after their places the shortcuts.
  std::vector<Tally> read(tallies.begin(), tallies.end());
  for (const Shortcut& shortcut : shortcuts_) {
    read.push_back(
        {.is_hot = true, .stored = shortcut.stored, .is_fresh = !shortcut.bytes.empty()});
  }
  const auto place_of = [&](Number number) { return tallies.size() + number - 1; };
  for (const auto& [blob, number] : by_blob_) {
    Tally& sum = read[place_of(number)];
    sum.live += std::exchange(read[blob].live, 0);
    sum.wanted += read[blob].wanted;
    sum.patch_bytes += read[blob].patch_bytes;
  }

  Tidying plan = plan_shortcut(read, written, moves_max);
  for (const auto& [blob, number] : by_blob_) {
    if (std::ranges::count(plan.emptied, place_of(number)) > 0) plan.emptied.push_back(blob);
  }
  std::erase_if(plan.emptied, [&](std::uint32_t place) { return place >= tallies.size(); });
  return plan;
}

void Shortcuts::add(std::span<const std::uint32_t> blobs, std::span<const Range> pages,
                    std::string bytes) {
  shortcuts_.push_back({make_local_blob_id(), encode(pages),
                        static_cast<std::uint32_t>(count_pages(pages)), std::move(bytes)});
  for (const std::uint32_t blob : blobs) by_blob_[blob] = static_cast<Number>(shortcuts_.size());
}

Shortcuts::Number Shortcuts::bypassing(std::uint32_t blob) const {
  const auto found = by_blob_.find(blob);
  return found == by_blob_.end() ? none : found->second;
}

bool Shortcuts::is_freshly_bypassed(std::uint32_t blob) const {
  const Number number = bypassing(blob);
  return number != none && !shortcuts_[number - 1].bytes.empty();
}

void Shortcuts::hand_over(SavedPages& saved, Snapshot& snapshot) {
  std::vector<Shortcut> before = std::exchange(shortcuts_, {});
  std::vector<Number> numbers(before.size(), none);
  for (auto& [blob, number] : by_blob_) {
    if (numbers[number - 1] == none) {
      shortcuts_.push_back(std::move(before[number - 1]));
      numbers[number - 1] = static_cast<Number>(shortcuts_.size());
    }
    number = numbers[number - 1];
  }
  for (Shortcut& shortcut : shortcuts_) {
    snapshot.shortcuts[shortcut.id] = std::exchange(shortcut.bytes, {});
    SavedShortcut& entry = *saved.add_shortcuts();
    entry.set_id(shortcut.id.bytes());
    entry.set_pages(shortcut.pages);
  }
}

Result<> Shortcuts::restore(const SavedPages& saved) {
  for (const SavedShortcut& entry : saved.shortcuts()) {
    const std::optional<BlobId> id = BlobId::parse(entry.id());
    const std::size_t count = count_pages(decode(entry.pages()));
    if (!id || count > pages_max) return damaged();
    shortcuts_.push_back({*id, entry.pages(), static_cast<std::uint32_t>(count)});
  }
  return {};
}

Result<> Shortcuts::note_bypassed(std::uint32_t blob, Number number) {
  if (number > shortcuts_.size()) return damaged();
  if (number != none) by_blob_[blob] = number;
  return {};
}

Result<Shortcuts::Content> Shortcuts::read(Number number, std::span<const Range> pages,
                                           Source& source) const {
  const Shortcut& shortcut = shortcuts_[number - 1];
  Content content{.bytes = TRY(source.blob(shortcut.id))};
  if (content.bytes.size() != shortcut.stored * page_bytes) return damaged();
  const std::vector<Run> held = live_runs(shortcut.pages, {});
  auto next = held.begin();
  for (const Range& range : pages) {
    while (next != held.end() && next->range.end < range.end) ++next;
    if (next == held.end() || next->range.start > range.start) return damaged();
    const auto skipped = static_cast<std::uint32_t>((range.start - next->range.start) / page_bytes);
    content.runs.push_back({range, next->index + skipped});
  }
  return content;
}

}  // namespace perdure::image
