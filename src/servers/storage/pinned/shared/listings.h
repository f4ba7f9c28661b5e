#pragma once

#include <array>
#include <map>

#include "kit/service.h"
#include "servers/storage/files/job.h"
#include "servers/storage/files/objects.h"
#include "servers/storage/operations/listing_page.h"

namespace perdure::servers::storage {

/// Lists folders in pages, in the order of their names. A folder is read and sorted once for all
/// the pages of a listing, and a large one on another thread.
class Listings {
 public:
  /// One call's reading of its folder.
  struct Reading;

  Listings(const Tree& tree, Objects& objects, const Waker& wake)
      : tree_(tree), objects_(objects), jobs_{Job(wake), Job(wake)} {}

  /// Starts on what the call needs, unless `reading`, which is the call's own, has that in hand.
  bool must_wait(const kit::Call& call, const Inode& folder, std::shared_ptr<Reading>& reading);
  /// Once the call need not wait.
  Result<kit::Outcome> next_page(const kit::Call& call, const Inode& folder,
                                 const std::shared_ptr<Reading>& reading);

  [[nodiscard]] bool has_chores() const { return !cursors_.empty(); }
  /// Forgets the listings that nobody has gone on with.
  void do_chores();

 private:
  /// A folder's entries at one time.
  struct Snapshot {
    ObjectId folder;
    /// A snapshot with a higher one was begun later.
    std::uint64_t serial = 0;
    /// Each as in a page, but with the host's inode number.
    std::string entries;
    /// Where each starts, in the order of their names.
    std::vector<std::size_t> starts;

    /// False if it has more entries than that.
    Result<bool> fill(const Fd& descriptor, std::size_t count_max);
    [[nodiscard]] std::string_view name_at(std::size_t start) const;
  };
  /// A listing that has more pages to come.
  struct Cursor {
    std::shared_ptr<const Snapshot> snapshot;
    std::string last_name;
    unsigned idle_chores = 0;
  };

  [[nodiscard]] const Cursor* cursor_of(const kit::Call& call) const;
  void keep(const kit::Holder& holder, Cursor cursor);
  [[nodiscard]] ListingPage::Details details_of(const Inode& folder, std::string_view name) const;

  const Tree& tree_;
  Objects& objects_;
  std::map<kit::Holder, Cursor> cursors_;
  std::uint64_t serial_ = 0;
  std::array<Job, 2> jobs_;
};

}  // namespace perdure::servers::storage
