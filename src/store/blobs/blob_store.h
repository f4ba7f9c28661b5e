#pragma once

#include <boost/flyweight.hpp>
#include <boost/flyweight/set_factory.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <span>
#include <vector>

#include "io/loop.h"
#include "store/blobs/owed_blobs.h"
#include "store/blobs/pack.h"
#include "store/blobs/scheduler.h"
#include "store/blobs/scrub.h"
#include "store/disk_room.h"
#include "store/timing.h"

namespace perdure::store {

enum class ReadHealth : std::uint8_t {
  sound,
  /// A blob has lately been found damaged, or none has been found sound since.
  doubtful,
  /// Blobs cannot be read even when they have just been written.
  failing,
};

/// The blobs on this node: one copy of each, kept while anything retains it.
///
/// The pack's index may list blobs that are gone. So after a restart only those that the log names
/// are believed, as a record is written only after its blobs are durable. Any other
/// is read and checked if it is wanted again, as all are once a damaged log has been set aside.
class BlobStore {
 public:
  struct Events {
    std::function<void(BlobId)> on_stored;
    /// The blob is retained and is not here: it is new, or it could not be written, or it rotted.
    std::function<void(BlobId)> on_missing;
    /// Such a blob now `has_reader`.
    std::function<void(BlobId)> on_sought;
    /// For its scheduler.
    std::function<void()> wake;
  };

  BlobStore(io::Loop& loop, std::unique_ptr<Pack> pack, DiskRoom& room, Events events);

  /// Call it once the blobs that the saved logs name are retained.
  void finish_loading();
  /// Removes the other blobs that were found. Call it once the saved logs are known to be durable.
  void remove_strays();
  /// Removes only those that are not needed, and returns whether any are left.
  bool thin_strays(const std::function<bool(BlobId)>& is_needed);

  /// Some of the index could not be read at the start, and is being tried again. Until it has
  /// been read or given up, no space from before then is reused.
  [[nodiscard]] bool has_unread_pages() const { return pack_->has_unread_pages(); }
  /// Call it only while every log is known, and has all its blobs.
  void give_up_unread_pages();

  /// `sources` may have the blob, the first most likely.
  void retain(BlobId id, std::span<const NodeId> sources);
  /// Of a retained blob. It is not sought until it has a source.
  void add_sources(BlobId id, std::span<const NodeId> sources);
  void release(BlobId id);
  /// Retains a blob that is here. Otherwise the Hold is empty.
  [[nodiscard]] Hold keep(BlobId id);
  /// That node was asked for a blob that is missed here, and had no sound copy.
  void note_denial(BlobId id, NodeId node);
  [[nodiscard]] bool has_denied(BlobId id, NodeId node) const;
  /// It is retained, could not be read here, and was denied by every other source.
  [[nodiscard]] bool is_lost(BlobId id, NodeId self) const;
  [[nodiscard]] std::vector<BlobId> list_lost(NodeId self) const;
  /// These two are as in BlobScrub.
  void suspect(BlobId id) { scrub_.value().suspect(id); }
  [[nodiscard]] bool has_suspects() const { return scrub_.value().has_suspects(); }
  /// A replica is far behind. The entries that it has yet to see may name what was pushed here, or
  /// what its old entries named, so for now those blobs linger for up to a minute, if there is
  /// room. Old blobs linger until it has caught up.
  void keep_released() { keep_until_ = now_ + ticks(1s); }

  /// A quorum waits for these retained blobs to be here. They go first, even while others rest.
  void await(std::span<const BlobId> ids);
  /// The same for one that only a checkpoint waits for, which may not draw on the disk's reserve.
  void hurry(BlobId id);
  /// Another node's checkpoint waits for it, if it is on its way here: Need::pressed.
  void press(BlobId id);
  /// Calls `done` once the blobs that are released by now have left no trace.
  void erase(Task done);
  /// They linger no longer.
  void hurry_erasing() { erase_at_ = std::min(erase_at_, now_); }

  /// As PutHints::is_local says. Such a blob is never missed, so nothing seeks it or waits for it.
  [[nodiscard]] Hold keep_local(const Blob& blob);

  /// Writes a retained blob, unless it is here or on its way to the disk, or does not fit.
  void store(const Blob& blob, Need need);
  /// Whether a put may end without this disk: the blob is on its way there, and few are owed.
  [[nodiscard]] bool may_owe(const Blob& blob) const;
  /// It then goes first, is written again if that fails, and can be read meanwhile.
  void owe(const Blob& blob);
  [[nodiscard]] const OwedBlobs& owed() const { return owed_; }
  [[nodiscard]] Scheduler& scheduler() { return scheduler_; }
  [[nodiscard]] const Scheduler& scheduler() const { return scheduler_; }

  [[nodiscard]] bool has(BlobId id) const;
  [[nodiscard]] bool can_read(BlobId id) const { return has(id) || owed_.contains(id); }
  /// 0 if it has never been here.
  [[nodiscard]] std::size_t size_of(BlobId id) const;
  [[nodiscard]] bool retains(BlobId id) const;
  [[nodiscard]] bool misses(BlobId id) const;
  [[nodiscard]] bool is_writing(BlobId id) const;
  /// Of a blob that it misses: a read has failed for want of it, or it is pressed. So it goes
  /// before the others.
  [[nodiscard]] bool has_reader(BlobId id) const {
    return items_.at(id).has_reader || items_.at(id).is_pressed;
  }
  [[nodiscard]] std::vector<NodeId> sources(BlobId id) const;

  /// Passes them in order, without bytes where there is no good copy.
  void load(std::span<const BlobId> ids, std::function<void(std::vector<Blob>)> done);
  /// These block, and are safe on any thread.
  [[nodiscard]] Result<std::string> read(BlobId id);
  [[nodiscard]] std::vector<Result<std::string>> read(std::span<const BlobPart> parts,
                                                      Urgency urgency);

  /// False while many such bytes wait for the disk, and for a while after a write has failed.
  [[nodiscard]] bool has_room(Need need) const;
  /// Whether a retained blob fits on the disk, as far as its size is known.
  [[nodiscard]] bool fits(BlobId id) const;
  /// Even if a later write has succeeded.
  [[nodiscard]] bool has_failed_lately() const;
  /// Why a recent write failed, other than for lack of space. Or empty.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }
  [[nodiscard]] ReadHealth read_health() const;

  void tick();

 private:
  enum class State : std::uint8_t { absent, writing, stored };

  /// A node has about 130 for each of its processes, so it is kept small.
  struct Item {
    State state = State::absent;
    bool is_awaited = false;
    bool has_reader = false;
    bool is_pressed = false;
    /// It was here at the start, or has been retained for long. So it is likely to be named again.
    bool is_lasting = false;
    bool was_stray = false;
    bool is_local = false;
    /// A local one that the index listed at the start. Its space may have been given back.
    bool may_lack_bytes = false;
    /// It waits in `unchecked_`.
    bool is_unchecked = false;
    /// How often in a row it has been found damaged, up to a limit.
    std::uint8_t damages = 0;
    std::uint32_t retainers = 0;
    std::uint32_t size = 0;
    Ticks written = 0;
    Ticks released = 0;
    /// A shard's blobs share one list.
    boost::flyweight<std::vector<NodeId>, boost::flyweights::set_factory<>> sources;
  };

  struct Release {
    Ticks at = 0;
    BlobId id;
    std::size_t bytes = 0;
  };

  template <typename Value>
  using ById = boost::unordered_flat_map<BlobId, Value, std::hash<BlobId>>;

  void remove_unclaimed();
  void salvage(BlobId id);
  void salvage_next();
  void doubt(BlobId id);
  void recheck();
  void recheck_next();
  void reread_index();
  void on_found(const Placement& placement);
  void start_writing_soon();
  void start_writing();
  void on_written(const std::vector<Blob>& blobs, const Result<>& result);
  void on_stored(BlobId id);
  void rewrite_owed();
  [[nodiscard]] std::vector<Result<std::string>> read_disk(std::span<const BlobPart> parts,
                                                           Urgency urgency);
  void tidy();
  void note_release(BlobId id, Item& item);
  void sweep();
  void finish_erasing();
  [[nodiscard]] std::vector<BlobId> list() const;
  void on_sound(BlobId id);
  void on_damaged(BlobId id);
  void on_missed(BlobId id);

  io::Loop& loop_;
  std::unique_ptr<Pack> pack_;
  DiskRoom& room_;
  Events events_;
  Ticks now_ = 0;
  Ticks keep_until_ = 0;
  bool loading_ = true;
  ById<Item> items_;
  /// Of items that were stored lately. It spares a read while someone still has the bytes.
  ById<std::weak_ptr<const std::string>> in_memory_;
  /// Those that the index lists and no saved log names, with their sizes.
  ById<std::size_t> strays_;
  /// The local blobs that were found at the start, until they are kept again or their time is up.
  ById<std::size_t> unclaimed_;
  /// Until `remove_strays`, one that is retained and released is a stray again.
  bool keeps_strays_ = true;
  /// Strays that are wanted after all. They count as being written. One that is awaited is listed
  /// again, at the front.
  std::deque<BlobId> unchecked_;
  bool is_salvaging_ = false;
  /// Those that could not be read. The fault may pass, so any that stay missing are tried again.
  std::set<BlobId> doubted_;
  /// What is left of a round of that. They count as missing meanwhile, so fetching goes on.
  std::vector<BlobId> rechecks_;
  Ticks recheck_at_ = 0;
  Ticks recheck_pause_ = 0;
  /// The unread pages of the index are being tried again, or given up.
  bool is_tending_index_ = false;
  /// Until the blob comes, or is no longer wanted.
  std::map<BlobId, std::set<NodeId>> denials_;
  std::deque<Release> released_;
  std::uint64_t released_bytes_ = 0;
  /// Set until the pack is told to erase, which is once the blobs released by then have gone.
  Task on_erased_;
  Ticks erasing_since_ = 0;
  Ticks erase_at_ = 0;
  /// The pack is told of these with the next job that it is given.
  std::vector<BlobId> removed_;

  OwedBlobs owed_;
  Scheduler scheduler_;
  std::size_t unwritten_bytes_ = 0;
  std::string trouble_;
  std::optional<Ticks> failed_;
  Ticks rewrite_at_ = 0;
  Ticks unreadable_from_ = 0;
  Ticks unreadable_until_ = 0;
  /// Of the last damage, until a blob is found sound well after it.
  std::optional<Ticks> damaged_at_;

  /// Before the workers, whose jobs use it.
  std::optional<BlobScrub> scrub_;

  Lifetime lifetime_;
  /// One thread, so that the writes, checks and removals of a blob keep their order.
  std::unique_ptr<io::Worker> writer_;
  std::unique_ptr<io::Worker> reader_;
};

}  // namespace perdure::store
