#include "kit/copies/copy.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/anchor.h"
#include "base/invariant.h"
#include "base/presence.h"
#include "kit/copies/applier.h"
#include "kit/copies/inspection.h"
#include "kit/copies/losses.h"
#include "kit/copies/spool.h"
#include "kit/copies/spooled_records.h"

namespace perdure::kit::copies {
namespace {

using sqlite::Record;

/// Such a file can be neither opened nor replaced.
bool has_damaged_inode(const Folder& folder) {
  const auto is_damaged = [](const auto& result) {
    return !result && (result.error().code == EBADMSG || result.error().code == EUCLEAN);
  };
  const auto names = list_folder(folder.path());
  return !names ? is_damaged(names) : std::ranges::any_of(*names, [&](const std::string& name) {
    return is_damaged(is_present(folder.path() / name));
  });
}

/// Makes the folder this volume's. Other data may be the last of its kind, so it is moved aside.
Result<> claim(const Folder& folder, VolumeId volume) {
  const Result<VolumeId> found = has_damaged_inode(folder) ? fail(EBADMSG) : folder.volume();
  if (found == volume) return folder.upgrade();
  if (!found && found.error().code != ENOENT && found.error().code != EBADMSG) {
    return std::unexpected(found.error());
  }
  if (found || found.error().code == EBADMSG || TRY(is_present(folder.database()))) {
    const Path aside = Path(folder.path()) += ".foreign-" + to_hex(random_bytes(4));
    if (::rename(anchored(folder.path()).c_str(), anchored(aside).c_str()) != 0) {
      return fail_errno("cannot move {} aside", folder.path().string());
    }
    spdlog::warn("{} held no copy of volume {}, and has been moved to {}", folder.path().string(),
                 volume.hex(), aside.string());
  }
  TRY(make_folders(folder.path()));
  return folder.set_volume(volume);
}

/// The other members wait for a digest, and the shard's room must soon show an allocation.
Result<bool> may_wait(const Record& record) {
  if (!record.is_first_part || !record.is_last_part) return false;
  const auto changes = TRY(sqlite::Changes::decode(record.part));
  bool allocates = false;
  TRY(sqlite::for_each_edit(changes.edits, [&](const sqlite::Edit& edit) {
    allocates |= edit.is_allocation;
    return Result<>();
  }));
  return !allocates && !changes.asks_for_digest;
}

/// It has an Applier, or else a Spool and needs a fetch. It has both while it replays the spool:
/// that can take longer than a trim waits, so it goes on spooling.
///
/// A whole copy keeps the records that it has put off in the same file. So they are still there if
/// it is marked, and later goes on with its own data.
///
/// The log may have been trimmed on the strength of a spool, so it may have the last of a record.
/// No spool is emptied or removed until the data has gone past it, or a fetch has begun.
class DiskCopy final : public Copy {
 public:
  DiskCopy(const Folder& folder, Hold lock)
      : folder_(folder), lock_(std::move(lock)), inspector_(folder) {}

  Result<> start() {
    return step([&]() -> Result<> {
      state_.phase = TRY(folder_.marks()).phase();
      state_.digest = folder_.digest();
      if (state_.phase == Phase::needs_fetch) return begin_spooling();
      if (state_.phase != Phase::whole) remove_spool();
      applier_ = TRY(Applier::open(folder_));
      losses_ = Losses::of(folder_).summary();
      if (state_.phase != Phase::whole || !TRY(is_present(folder_.spool()))) return {};
      put_off_ = TRY(Spool::open(folder_.spool()));
      if (const auto failure = put_off_->read_failure())
        return give_up(Verdict::unreadable, failure->message);
      before_tail_ = std::max(put_off_->last().index, applier_->flushed().index);
      // Otherwise it was being applied, or is left over from another time.
      return put_off_->start() == applier_->applied() ? Result<>() : catch_up();
    });
  }

  const State& state() const override { return state_; }

  Result<> apply(std::string_view bytes) override {
    const Record record = TRY(Record::decode(bytes));
    if (!spool_) {
      bool follows = true;
      TRY(step([&]() -> Result<> {
        TRY(catch_up());
        follows = record.previous == applier_->applied();
        TRY(check_against(record.stamp.index == applier_->applied().index ? record.stamp
                                                                          : record.previous));
        return applier_ ? take(record) : Result<>();
      }));
      // What was applied only in memory has gone, and the spool must have that first.
      if (spool_ && follows && record.previous != spool_->last()) return {};
    }
    if (!spool_ || record.stamp.index <= spool_->last().index) return {};
    return step([&]() -> Result<> {
      if (record.previous != spool_->last()) TRY(restart_spool(record.previous));
      return spool_->append(record, bytes);
    });
  }

  Result<bool> put_off(std::span<const std::string_view> records, std::size_t bytes_max) override {
    if (state_.phase != Phase::whole || applier_->applied() != applier_->flushed() ||
        (put_off_ && put_off_->start() != applier_->applied()) || is_digest_due_ ||
        applier_->database().has_moved() || TRY(folder_.marks()).phase() != Phase::whole) {
      return false;
    }
    // A spool with no name would count towards trims, and be gone after a restart.
    if (put_off_ && !TRY(is_present(folder_.spool()))) return false;
    std::vector<std::string_view> run;
    Stamp last = state_.applied;
    std::uint64_t size_bytes = put_off_ ? put_off_->size_bytes() : 0;
    for (const std::string_view bytes : records) {
      const Record record = TRY(Record::decode(bytes));
      if (record.stamp == last) continue;
      size_bytes += bytes.size();
      if (record.previous != last || size_bytes > bytes_max || !TRY(may_wait(record))) return false;
      run.push_back(bytes);
      last = record.stamp;
    }
    if (run.empty()) return put_off_.has_value();
    TRY(step([&]() -> Result<> {
      if (!put_off_) put_off_ = TRY(Spool::open(folder_.spool()));
      TRY(put_off_->append(state_.applied, run, last));
      return put_off_->sync();
    }));
    return true;
  }

  Result<> require(Stamp trimmed) override {
    return step([&]() -> Result<> {
      if (put_off_ && (trimmed.index < state_.applied.index || trimmed == state_.applied))
        return {};
      TRY(catch_up());
      if (!spool_) TRY(check_against(trimmed));
      if (!spool_ || spool_->last().index >= trimmed.index) return {};
      return restart_spool(trimmed);
    });
  }

  Result<> flush() override {
    return step([&]() -> Result<> {
      // A fetch that cannot end must not fill the node's disk. It will have to be repeated.
      if (!applier_ && TRY(spool_->crowds_disk()) && is_given_up(TRY(folder_.marks()))) {
        TRY(spool_->start_after(spool_->last()));
        TRY(folder_.remove_kept_spools());
      }
      if (spool_) TRY(spool_->sync());
      if (spool_ && applier_) TRY(replay());
      if (spool_) return {};
      // A reader may have found damage.
      if (!is_appealing_ && TRY(folder_.marks()).verdict) return begin_spooling();
      TRY(catch_up());
      TRY(flush_data());
      if (put_off_ && (!put_off_->has_tail() || applier_->flushed().index > before_tail_))
        remove_spool();
      if (!losses_.empty()) losses_ = Losses::of(folder_).summary();
      return advance();
    });
  }

  void skip_checkpoints() override {
    if (state_.phase == Phase::whole && applier_) applier_->skip_checkpoints();
  }

  Result<> condemn(const std::string& why) override {
    return step([&] { return applier_ ? give_up(Verdict::condemned, why) : Result<>(); });
  }

  Result<> reopen_losses() override {
    return step([&]() -> Result<> {
      if (!applier_) return {};
      TRY(give_up(Verdict::damaged_object, "another copy has blocks that this one had lost"));
      return Losses().save(folder_);
    });
  }

  std::uint64_t fetch_index_min() const override { return spool_ ? spool_->start().index : 0; }

  Result<> on_fetched() override { return begin_replay(nullptr); }

  Result<> appeal(const SpooledRecords* others) override {
    if (applier_) return {};
    const Marks marks = TRY(folder_.marks());
    if (!TRY(may_appeal(marks))) return step([&] { return note_marks(); });
    is_appealing_ = true;
    return begin_replay(others);
  }

  std::vector<Flaw> take_flaws() override { return inspector_.take_flaws(); }

  Result<> on_mended() override {
    if (applier_) return {};
    is_appealing_ = true;
    return begin_replay(nullptr);
  }

  void set_mark(std::uint64_t committed) override {
    if (state_.phase == Phase::replaying && !mark_) mark_ = committed;
  }

  Job take_job() override { return inspector_.take_job(); }

 private:
  static bool is_given_up(const Marks& marks) {
    return marks.is_partial || marks.verdict == Verdict::condemned;
  }

  /// One that is behind may find what it lacks in the spools that it has kept.
  Result<bool> may_appeal(const Marks& marks) const {
    return marks.is_suspect() || (marks.may_be_salvaged() && marks.verdict == Verdict::behind &&
                                  !TRY(folder_.kept_spools()).empty());
  }

  /// Runs `work`, and brings the State up to date. Damage is no failure.
  Result<> step(auto work) {
    Result<> done = work();
    if (!done && done.error().code != ENOSPC && !spool_ &&
        folder_.marks().value_or(Marks()).verdict) {
      done = begin_spooling();
    }
    state_.wants_flush = applier_ && spool_;
    if (applier_) {
      const bool is_whole = state_.phase == Phase::whole;
      state_.applied = applier_->applied();
      state_.flushed = applier_->flushed();
      state_.spooled = state_.flushed.index;
      state_.trouble = is_whole        ? losses_
                       : is_appealing_ ? "it is being checked"
                                       : "it is catching up after a seeding";
    }
    if (put_off_) {
      if (put_off_->last().index > state_.applied.index) state_.applied = put_off_->last();
      state_.spooled = std::max(state_.spooled, put_off_->synced());
    }
    if (spool_) {
      state_.applied = spool_->last();
      state_.flushed = {};
      state_.spooled = spool_->synced();
    }
    if (done || done.error().code != ENOSPC) return done;
    return fail(ENOSPC, "the disk of {} is full, so this copy falls behind until it has room: {}",
                folder_.path().string(), done.error().message);
  }

  /// Applies the records that were put off. They are all to share one flush, and their spool must
  /// stay until then.
  Result<> catch_up() {
    if (!put_off_ || put_off_->last().index <= applier_->applied().index) return {};
    bool follows = true;
    const auto visit = [&](const Record& record) -> Result<> {
      if (!follows || record.stamp.index <= applier_->applied().index) return {};
      follows = record.previous == applier_->applied();
      if (follows) TRY(applier_->apply(record));
      return {};
    };
    for (put_off_->rewind(); !TRY(put_off_->read_on(visit));) {
    }
    // The log then shows whether the data is behind, or of another history.
    if (follows) return {};
    TRY(folder_.keep_spool());
    put_off_.reset();
    return {};
  }

  void remove_spool() {
    spool_.reset();
    put_off_.reset();
    ::unlink(anchored(folder_.spool()).c_str());
  }

  /// Gives the data up unless it has that record of the log.
  Result<> check_against(Stamp logged) {
    const Stamp applied = applier_->applied();
    if (logged.index < applied.index || logged == applied) return {};
    if (logged.index == applied.index) {
      return give_up(Verdict::condemned,
                     fmt::format("its record {} is not the log's", applied.index));
    }
    // It may turn out to be the best that is left, so its rows should agree with its objects.
    std::ignore = applier_->flush();
    return give_up(Verdict::behind, fmt::format("it ends at record {}, and the log begins after {}",
                                                applied.index, logged.index));
  }

  Result<> give_up(Verdict verdict, const std::string& why) {
    TRY(folder_.mark_unsound(verdict, why));
    return begin_spooling();
  }

  Result<> begin_spooling() {
    spool_ = TRY(Spool::open(folder_.spool()));
    close_data();
    state_.phase = Phase::needs_fetch;
    return spool_->read_failure() ? restart_spool({}) : note_marks();
  }

  Result<> restart_spool(Stamp after) {
    if (!spool_->is_empty() && !TRY(folder_.marks()).is_partial) {
      TRY(folder_.keep_spool());
      spool_ = TRY(Spool::open(folder_.spool()));
    }
    TRY(spool_->start_after(after));
    return note_marks();
  }

  Result<> note_marks() {
    const Marks marks = TRY(folder_.marks());
    state_.trouble = marks.trouble();
    // An appeal reads the marks again.
    state_.may_appeal =
        TRY(may_appeal(marks)) || (!marks.is_partial && marks.verdict == Verdict::unknown);
    state_.may_mend = marks.is_suspect() && marks.verdict == Verdict::damaged_object;
    return {};
  }

  void close_data() {
    inspector_.cancel();
    applier_.reset();
    put_off_.reset();
    mark_.reset();
    is_digest_due_ = is_appealing_ = false;
  }

  Result<> take(const Record& record) {
    if (record.stamp.index <= applier_->applied().index) return {};
    if (is_digest_due_ || applier_->wants_flush()) TRY(flush_data());
    is_digest_due_ = TRY(applier_->apply(record));
    return is_digest_due_ ? flush_data() : Result<>();
  }

  Result<> flush_data() {
    TRY(applier_->flush());
    if (std::exchange(is_digest_due_, false)) TRY(inspector_.start(true));
    return {};
  }

  Result<> begin_replay(const SpooledRecords* others) {
    return step([&]() -> Result<> {
      if (applier_) return {};
      spool_->rewind();
      state_.gap_after.reset();
      return replay(others);
    });
  }

  /// One slice. If that fails, it needs a fetch again.
  Result<> replay(const SpooledRecords* others = nullptr) {
    const Result<bool> is_done = replay_slice(others);
    if (!is_done) {
      close_data();
      state_.phase = Phase::needs_fetch;
      if (is_done.error().code == ENOSPC) return std::unexpected(is_done.error());
      TRY(is_done.error().code == EBADMSG ? restart_spool(spool_->last()) : note_marks());
      state_.trouble = is_done.error().message;
      return {};
    }
    state_.phase = Phase::replaying;
    state_.digest = {};
    if (*is_done) remove_spool();
    return {};
  }

  /// Brings the data up to the start of the spool.
  Result<> bridge_gap(const SpooledRecords* others) {
    SpooledRecords own;
    own.read(folder_, applier_->applied().index);
    while (applier_->applied().index < spool_->start().index) {
      const std::string* next = own.successor_of(applier_->applied());
      if (next == nullptr && others != nullptr) next = others->successor_of(applier_->applied());
      if (next == nullptr) break;
      TRY(take(TRY(Record::decode(*next))));
    }
    TRY(flush_data());
    const std::uint64_t applied = applier_->applied().index;
    if (applied >= spool_->start().index) return {};
    if (!is_appealing_) return fail(ESTALE, "the log was trimmed past what it had fetched");
    state_.gap_after = applied;
    return fail(ESTALE, "it ends at record {}, and neither the log nor a spool has the next",
                applied);
  }

  Result<bool> replay_slice(const SpooledRecords* others) {
    if (!applier_) applier_ = TRY(Applier::open(folder_));
    if (applier_->applied().index < spool_->start().index) TRY(bridge_gap(others));
    const bool is_done = TRY(spool_->read_on([&](const Record& record) -> Result<> {
      const Stamp applied = applier_->applied();
      if (record.previous.index < applied.index || record.previous == applied) return take(record);
      return fail(EBADMSG, "the record {} that it has fetched is not the log's", applied.index);
    }));
    TRY(flush_data());
    if (!is_done) return false;
    if (!inspector_.is_busy()) TRY(inspector_.start(false));
    if (!is_appealing_) TRY(folder_.mark_fetched());
    return true;
  }

  /// Just after a flush. Until the mark, fetched objects may be ahead of the rows.
  Result<> advance() {
    const bool is_replaying = state_.phase == Phase::replaying;
    if (is_replaying && !inspector_.is_busy()) TRY(inspector_.start(false));
    if (is_replaying && (!mark_ || applier_->flushed().index < *mark_)) return {};
    if (!TRY(inspector_.conclude(applier_->database()))) return {};
    state_.digest = folder_.digest();
    losses_ = Losses::of(folder_).summary();
    if (std::exchange(is_appealing_, false)) TRY(folder_.mark_fetched());
    if (is_replaying) TRY(folder_.mark_whole());
    // Those that stay only take space.
    if (is_replaying) std::ignore = folder_.remove_kept_spools();
    state_.phase = Phase::whole;
    return {};
  }

  Folder folder_;
  Hold lock_;
  State state_;
  std::unique_ptr<Applier> applier_;
  std::optional<Spool> spool_;
  /// In place of `spool_`, while it is whole.
  std::optional<Spool> put_off_;
  /// The last record that it had at its start. Once the log has given it a later one, the log has
  /// all that the tail of that spool may have.
  std::uint64_t before_tail_ = 0;
  Inspector inspector_;
  /// The last record has asked for one, and no other may be taken before the flush.
  bool is_digest_due_ = false;
  std::optional<std::uint64_t> mark_;
  /// It is replaying in a folder that is still marked as unsound.
  bool is_appealing_ = false;
  std::string losses_;
};

}  // namespace

Result<std::unique_ptr<Copy>> Copy::open(const Path& folder, VolumeId volume) {
  const Folder place(folder);
  TRY(claim(place, volume));
  auto copy = std::make_unique<DiskCopy>(place, TRY(place.lock_to_write()));
  TRY(copy->start());
  return copy;
}

Result<Copy::State> Copy::inspect(const Path& folder) {
  const Folder place(folder);
  const Hold lock = TRY(place.lock_to_read());
  const auto read_stamp = [&]() -> Result<Stamp> {
    using sqlite::Database;
    const auto database = TRY(Database::open(place.database(), Database::Mode::read_only));
    return TRY(Progress::read(*database)).stamp;
  };
  const Result<Stamp> stamp = TRY(place.marks()).verdict ? Stamp{} : read_stamp();
  // That may have marked it.
  const Marks marks = TRY(place.marks());
  State state{.phase = marks.phase(), .trouble = marks.trouble(), .digest = place.digest()};
  if (state.phase != Phase::needs_fetch) state.applied = state.flushed = TRY(stamp);
  return state;
}

}  // namespace perdure::kit::copies
