#include "files/tree/listing.h"

#include <dirent.h>

#include <algorithm>

namespace perdure::files {

using host::Entry;

Result<Page> parse_page(const calls::Outcome& outcome) {
  if (outcome.numbers().empty() || outcome.strings().empty()) {
    return fail(EIO, "a folder's listing is cut short");
  }
  return Page{TRY(host::parse_entries(*outcome.strings().rbegin())), outcome.numbers(0) != 0};
}

Result<const Entry*> Listing::peek(const Fetch& fetch, std::uint64_t own_inode,
                                   const std::function<std::vector<Entry>()>& extra) {
  if (!started_) {
    entries_ = {{".", DT_DIR, own_inode}, {"..", DT_DIR, own_inode}};
    started_ = true;
  }
  for (;;) {
    for (; to_skip_ > 0 && !entries_.empty(); --to_skip_) entries_.pop_front();
    if (!entries_.empty()) return &entries_.front();
    if (finished_) return nullptr;
    take(TRY(fetch(after_)), extra());
  }
}

void Listing::take(Page page, std::vector<Entry> extra) {
  finished_ = !page.more || page.entries.empty();
  const std::string last = page.entries.empty() ? after_ : page.entries.back().name;
  for (Entry& entry : extra) {
    const bool belongs_here = entry.name > after_ && (finished_ || entry.name <= last);
    if (belongs_here) page.entries.push_back(std::move(entry));
  }
  // The folder's own entry comes first, and so is the one that is kept.
  std::ranges::stable_sort(page.entries, {}, &Entry::name);
  const auto repeats = std::ranges::unique(page.entries, {}, &Entry::name);
  entries_.assign(std::move_iterator(page.entries.begin()), std::move_iterator(repeats.begin()));
  after_ = last;
}

void Listing::rewind(std::uint64_t count) {
  *this = Listing{};
  to_skip_ = count;
}

SavedListing Listing::save() const {
  SavedListing saved;
  for (const Entry& entry : entries_) host::append_entry(*saved.mutable_entries(), entry);
  saved.set_after(after_);
  saved.set_started(started_);
  saved.set_finished(finished_);
  saved.set_to_skip(to_skip_);
  return saved;
}

Result<> Listing::restore(const SavedListing& saved) {
  const std::vector<Entry> entries = TRY(host::parse_entries(saved.entries()));
  entries_.assign(entries.begin(), entries.end());
  after_ = saved.after();
  started_ = saved.started();
  finished_ = saved.finished();
  to_skip_ = saved.to_skip();
  return {};
}

}  // namespace perdure::files
