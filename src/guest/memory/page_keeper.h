#pragma once

#include <memory>
#include <optional>

#include "base/lifetime.h"
#include "base/time.h"
#include "guest/memory/memory_map.h"
#include "guest/memory/open_pages.h"
#include "guest/memory/page_hashes.h"
#include "guest/memory/use_survey.h"
#include "guest/memory/written_pages.h"
#include "image/page_store.h"

namespace perdure::image {
class AbsentPages;
}

namespace perdure::guest {

struct CopyRound;
class HostPages;

/// Keeps the pages of one address space in step with its checkpoints: it saves those that are
/// written, and after a restore or a sleep sees that each comes back by the time it is needed.
///
/// Use it only while the program is stopped.
class PageKeeper {
 public:
  /// Work that shortens the pause of the next `save`.
  struct Chore {
    /// For a worker. It may outlive this object, but `prepare` and `save` must wait for it.
    Task work;
    /// It does no good unless the program stays stopped until the save.
    bool holds_program = false;
    /// It takes a few milliseconds at most.
    bool is_short = false;
  };

  /// An address space with less keeps its pages in its sleep.
  static constexpr std::uint64_t sleeping_bytes_min = 8 << 20;

  PageKeeper(HostProcess& host, const MemoryMap& map) : host_(host), map_(map) {}

  // Memory reports all that it does.

  /// These three block while absent pages are read.
  Result<> before_read(Range bytes);
  Result<> before_write(Range bytes);
  void before_move(Range range);
  /// These pages are about to go, to be reset to what their mapping starts with, or to be mapped.
  /// Even for free ones, a round that is under way must hear of that.
  void forget(Range range);
  void on_growth(Range growth);
  void on_resume() { has_all_dirty_ = is_asleep_ = false; }

  /// While the disks are behind, it leaves more waste and stores fewer pages again.
  void be_frugal(bool is_frugal) { is_frugal_ = is_frugal; }
  /// Optional. Call it, and do the chore, until it gives none, and then `save`.
  [[nodiscard]] std::optional<Chore> prepare(Instant now, bool is_computing);
  /// Stores the pages written since the last save. Keeps the blobs still in use.
  Result<> save(image::SavedPages& saved, image::Snapshot& snapshot);
  /// After a save.
  [[nodiscard]] bool holds_any(Range range) const;

  /// Into a new address space, whose regions with pages are mapped and writable.
  Result<> restore(const image::SavedPages& saved, image::Source& source);
  /// Gives up each anonymous page that has not been written since the last save, whose blobs must
  /// be in the store by now. From then on, pages come back only as they are touched. It blocks.
  Result<> sleep(image::Source& source);
  /// Otherwise it would keep most of its pages, or all.
  [[nodiscard]] bool needs_save_before_sleep() const;
  /// Lets the pages that it gave up come back untouched, slowly.
  void refill();
  /// Of the pages that were left out or given up, and that have yet to come back.
  [[nodiscard]] std::uint64_t absent_bytes() const;
  /// Brings in whatever is absent, and lists the pages that differ from their mapping's start.
  Result<image::Ranges> list_own();
  [[nodiscard]] HostPages access() const;

 private:
  Result<std::optional<Chore>> next_chore(Instant now);
  Result<Chore> begin_round(Instant now, bool holds_program);
  Result<> end_round();
  Result<WrittenPages> take_written(std::uint64_t pages_max = 0);
  /// On the loop. True if it found all the dirty pages.
  Result<bool> scan(std::uint64_t pages_max);
  [[nodiscard]] image::Ranges private_ranges() const;
  [[nodiscard]] image::Ranges take_owed();
  [[nodiscard]] bool should_begin_survey(Instant now) const;
  Result<> fetch(Range range);
  Result<> end_paging();
  /// Null if it cannot leave pages out.
  [[nodiscard]] image::Pager* pager_of(image::Source& source) const;
  /// The host has none of those blobs' pages, or is about to drop them, but for the `kept`.
  Result<> begin_paging(const std::set<const image::SavedBlob*>& blobs, const image::Ranges& kept,
                        std::vector<image::Patch> patches, image::Pager& pager);
  void remember(const image::SavedPages& saved);

  HostProcess& host_;
  const MemoryMap& map_;
  /// It is lent to each round.
  image::PageStore store_;
  UseSurvey survey_;
  OpenPages open_;
  /// Only on a host that cannot track writes. That has no rounds, surveys or absent pages.
  PageHashes hashes_;
  bool is_frugal_ = false;

  std::shared_ptr<image::AbsentPages> absent_;
  image::Pager* pager_ = nullptr;
  Hold paging_;
  /// The last save, if it is large enough to sleep on and no page has been forgotten since.
  std::shared_ptr<const image::SavedPages> saved_;
  /// The program has not run since it gave up its pages. To tidy would bring them back.
  bool is_asleep_ = false;

  // Of the checkpoint that is being prepared.

  std::optional<Instant> prepared_at_;
  std::shared_ptr<CopyRound> round_;
  /// How many pages each round has found dirty.
  std::vector<std::uint64_t> round_counts_;
  std::uint64_t write_faults_ = 0;
  bool has_held_ = false;
  /// A short round has found too many dirty pages.
  bool is_large_ = false;
  /// During the round, in any order.
  image::Ranges forgotten_;
  /// Dirty pages that no scan will find, in any order.
  image::Ranges owed_;
  /// No scan would find anything new.
  bool has_all_dirty_ = false;
};

}  // namespace perdure::guest
