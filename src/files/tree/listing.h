#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "calls/call.pb.h"
#include "files/state.pb.h"
#include "files/tree/places.h"
#include "host/entries.h"

namespace perdure::files {

/// A run of a folder's entries, in name order.
struct Page {
  std::vector<host::Entry> entries;
  bool more = false;
};

/// Reads the outcome of a listing, whose last string holds the entries.
[[nodiscard]] Result<Page> parse_page(const calls::Outcome& outcome);

/// An open folder's place among its entries. It goes by name, so that entries which stay are each
/// given once, whatever is added or removed meanwhile.
class Listing {
 public:
  /// Gives the page that follows a name, and may block.
  using Fetch = std::function<Result<Page>(const std::string& after)>;

  /// The next entry, or null at the end. `extra` are listed whether or not `fetch` gives them.
  /// With `hides_links`, each replaces a link of its name, which may be its reservation.
  Result<const host::Entry*> peek(const Fetch& fetch, std::uint64_t own_inode,
                                  const std::function<std::vector<host::Entry>()>& extra,
                                  bool hides_links);
  /// The next entry if it has been fetched, or else null.
  [[nodiscard]] const host::Entry* at_hand() const {
    return entries_.empty() ? nullptr : &entries_.front();
  }
  /// After a `peek` that gave an entry: moves on from `place`, and gives the place behind that
  /// entry. With no `recent`, that is one of quirk::counted_places.
  std::uint64_t advance(std::uint64_t place, RecentNames* recent);
  /// Goes on behind the name that the place stands for. If that is neither remembered nor in the
  /// folder, `peek` fails with EOVERFLOW until the next seek.
  void seek(std::uint64_t place, const RecentNames* recent);

  /// No less than `save` gives, and the same after a `restore`.
  [[nodiscard]] std::size_t bytes() const { return entry_bytes_ + passed_bytes_; }
  [[nodiscard]] SavedListing save() const;
  Result<> restore(const SavedListing& saved);

 private:
  void take(Page page, std::vector<host::Entry> extra, bool hides_links);
  void set_entries(std::deque<host::Entry> entries);
  /// Gives the name of the next entry, and drops that.
  std::string pop();
  void remember(std::string name);
  /// Places as counts: they count the entries for as long as the folder does not change.
  std::uint64_t advance_count(std::uint64_t place);
  /// For a named place that this has given, and remembers.
  [[nodiscard]] std::optional<std::uint64_t> count_of(std::uint64_t place) const;

  std::deque<host::Entry> entries_;
  std::size_t entry_bytes_ = 0;
  std::string after_;
  bool started_ = false;
  bool finished_ = false;
  std::uint64_t to_skip_ = 0;
  /// A named place, up to which entries are skipped, or 0.
  std::uint64_t sought_ = 0;
  /// The names that the latest places stand for, and how many places come before them.
  std::deque<std::string> passed_;
  std::uint64_t forgotten_ = 0;
  std::size_t passed_bytes_ = 0;
  /// It gave those earlier places itself.
  bool has_dropped_ = false;
  bool is_lost_ = false;
};

}  // namespace perdure::files
