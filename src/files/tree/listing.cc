#include "files/tree/listing.h"

#include <dirent.h>

#include <algorithm>

namespace perdure::files {

using host::Entry;

constexpr std::size_t passed_bytes_max = 32 << 20;
/// Besides its name.
constexpr std::size_t place_bytes = 32;
static_assert(passed_bytes_max / place_bytes <= place_index_mask);

Result<Page> parse_page(const calls::Outcome& outcome) {
  if (outcome.numbers().empty() || outcome.strings().empty()) {
    return fail(EIO, "a folder's listing is cut short");
  }
  return Page{TRY(host::parse_entries(*outcome.strings().rbegin())), outcome.numbers(0) != 0};
}

Result<const Entry*> Listing::peek(const Fetch& fetch, std::uint64_t own_inode,
                                   const std::function<std::vector<Entry>()>& extra,
                                   bool hides_links) {
  if (is_lost_) return fail(EOVERFLOW);
  if (!started_) {
    set_entries({{".", DT_DIR, own_inode}, {"..", DT_DIR, own_inode}});
    started_ = true;
  }
  for (;;) {
    for (; to_skip_ > 0 && !entries_.empty(); --to_skip_) pop();
    for (; sought_ != 0 && !entries_.empty(); pop()) {
      if (lies_behind(sought_, entries_.front().name)) sought_ = 0;
    }
    if (!entries_.empty()) return &entries_.front();
    if (finished_ && sought_ != 0) return fail(EOVERFLOW);
    if (finished_) return nullptr;
    take(TRY(fetch(after_)), extra(), hides_links);
  }
}

void Listing::take(Page page, std::vector<Entry> extra, bool hides_links) {
  finished_ = !page.more || page.entries.empty();
  const std::string last = page.entries.empty() ? after_ : page.entries.back().name;
  // A folder that is made up gives all of its entries at once.
  std::erase_if(page.entries, [&](const Entry& entry) { return entry.name <= after_; });
  for (Entry& entry : extra) {
    const bool belongs_here = entry.name > after_ && (finished_ || entry.name <= last);
    if (belongs_here) page.entries.push_back(std::move(entry));
  }
  // The folder's own entry comes first, and so is the one that is kept, unless it is hidden.
  std::ranges::stable_sort(page.entries, {}, [&](const Entry& entry) {
    return std::pair(std::string_view(entry.name), hides_links && entry.type == DT_LNK);
  });
  const auto repeats = std::ranges::unique(page.entries, {}, &Entry::name);
  set_entries({std::move_iterator(page.entries.begin()), std::move_iterator(repeats.begin())});
  after_ = last;
}

void Listing::set_entries(std::deque<Entry> entries) {
  entries_ = std::move(entries);
  entry_bytes_ = 0;
  for (const Entry& entry : entries_) entry_bytes_ += place_bytes + entry.name.size();
}

std::string Listing::pop() {
  std::string name = std::move(entries_.front().name);
  entries_.pop_front();
  entry_bytes_ -= place_bytes + name.size();
  return name;
}

std::optional<std::uint64_t> Listing::count_of(std::uint64_t place) const {
  const std::uint64_t index = (place - forgotten_ - 1) & place_index_mask;
  if (index >= passed_.size() || !lies_behind(place, passed_[index])) return std::nullopt;
  return forgotten_ + index + 1;
}

std::uint64_t Listing::advance(std::uint64_t place, RecentNames* recent) {
  if (recent == nullptr) return advance_count(place);
  const std::string name = entries_.front().name;
  const std::uint64_t end = forgotten_ + passed_.size();
  const std::uint64_t count =
      advance_count((place & named_place_bit) != 0 ? count_of(place).value_or(end) : place);
  if (forgotten_ + passed_.size() != end) recent->add(name);
  return place_behind(name, count);
}

std::uint64_t Listing::advance_count(std::uint64_t place) {
  std::string name = pop();
  if (place < forgotten_ || place - forgotten_ > passed_.size()) {
    passed_.clear();
    passed_bytes_ = 0;
    has_dropped_ = false;
    forgotten_ = place;
  }
  if (place - forgotten_ < passed_.size() && passed_[place - forgotten_] == name) return place + 1;
  remember(std::move(name));
  return forgotten_ + passed_.size();
}

void Listing::remember(std::string name) {
  passed_bytes_ += place_bytes + name.size();
  passed_.push_back(std::move(name));
  for (; passed_bytes_ > passed_bytes_max; passed_.pop_front()) {
    passed_bytes_ -= place_bytes + passed_.front().size();
    has_dropped_ = true;
    ++forgotten_;
  }
}

void Listing::seek(std::uint64_t place, const RecentNames* recent) {
  if (recent != nullptr) place = count_of(place).value_or(place);
  const bool is_anothers = recent != nullptr && (place & named_place_bit) != 0;
  std::string name;
  if (is_anothers) {
    name = recent->find(place).value_or("");
  } else if (place > forgotten_ && place - forgotten_ <= passed_.size()) {
    name = passed_[place - forgotten_ - 1];
  }
  const bool is_known = !name.empty();
  sought_ = is_anothers && !is_known ? place : 0;
  // These two come first, whatever the order of names.
  const std::uint64_t dots = name == "." || name == ".." ? name.size() : 0;
  // seekdir(3) gives no error, so the next read must.
  is_lost_ = has_dropped_ && place > 0 && place <= forgotten_;
  set_entries({});
  finished_ = false;
  started_ = is_known && dots == 0;
  after_ = started_ ? name : "";
  to_skip_ = is_known || is_anothers ? dots : place;
}

SavedListing Listing::save() const {
  SavedListing saved;
  for (const Entry& entry : entries_) host::append_entry(*saved.mutable_entries(), entry);
  saved.set_after(after_);
  saved.set_started(started_);
  saved.set_finished(finished_);
  saved.set_to_skip(to_skip_);
  saved.mutable_passed()->Assign(passed_.begin(), passed_.end());
  saved.set_forgotten(forgotten_);
  saved.set_has_dropped(has_dropped_);
  saved.set_sought(sought_);
  saved.set_is_lost(is_lost_);
  return saved;
}

Result<> Listing::restore(const SavedListing& saved) {
  const std::vector<Entry> entries = TRY(host::parse_entries(saved.entries()));
  set_entries({entries.begin(), entries.end()});
  after_ = saved.after();
  started_ = saved.started();
  finished_ = saved.finished();
  to_skip_ = saved.to_skip();
  forgotten_ = saved.forgotten();
  has_dropped_ = saved.has_dropped();
  sought_ = saved.sought();
  is_lost_ = saved.is_lost();
  for (const std::string& name : saved.passed()) remember(name);
  return {};
}

}  // namespace perdure::files
