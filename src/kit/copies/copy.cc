#include "kit/copies/copy.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include "base/anchor.h"
#include "base/invariant.h"
#include "kit/copies/applier.h"
#include "kit/copies/inspection.h"
#include "kit/copies/losses.h"
#include "kit/copies/spool.h"

namespace perdure::kit::copies {
namespace {

using sqlite::Record;

/// Such a file can be neither opened nor replaced.
bool has_damaged_inode(const Folder& folder) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(folder.path(), error), end; !error && entry != end;
       entry.increment(error)) {
    if (::access(entry->path().c_str(), F_OK) != 0 && (errno == EBADMSG || errno == EUCLEAN))
      return true;
  }
  return error.value() == EBADMSG || error.value() == EUCLEAN;
}

/// Makes the folder this volume's. Other data may be the last of its kind, so it is moved aside.
Result<> claim(const Folder& folder, VolumeId volume) {
  const Result<VolumeId> found = has_damaged_inode(folder) ? fail(EBADMSG) : folder.volume();
  if (found == volume) return folder.upgrade();
  if (!found && found.error().code != ENOENT && found.error().code != EBADMSG) {
    return std::unexpected(found.error());
  }
  if (found || found.error().code == EBADMSG || ::access(folder.database().c_str(), F_OK) == 0) {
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
class DiskCopy final : public Copy {
 public:
  DiskCopy(const Folder& folder, Hold lock)
      : folder_(folder), lock_(std::move(lock)), inspector_(folder) {}

  Result<> start() {
    return step([&]() -> Result<> {
      state_.phase = folder_.phase();
      state_.digest = folder_.digest();
      if (state_.phase == Phase::needs_fetch) return begin_spooling();
      if (state_.phase != Phase::whole) remove_spool();
      applier_ = TRY(Applier::open(folder_));
      losses_ = Losses::of(folder_).summary();
      if (!folder_.has_put_off_records()) return {};
      put_off_ = TRY(Spool::open(folder_.spool()));
      // Otherwise it was being applied, or is left over from another time.
      return put_off_->start() == applier_->applied() ? Result<>() : catch_up();
    });
  }

  const State& state() const override { return state_; }

  Result<> apply(std::string_view bytes) override {
    const Record record = TRY(Record::decode(bytes));
    if (!spool_) {
      TRY(step([&]() -> Result<> {
        TRY(catch_up());
        TRY(check_against(record.stamp.index == applier_->applied().index ? record.stamp
                                                                          : record.previous));
        return applier_ ? take(record) : Result<>();
      }));
    }
    if (!spool_ || record.stamp.index <= spool_->last().index) return {};
    return step([&] { return spool_->append(record, bytes); });
  }

  Result<bool> put_off(std::span<const std::string_view> records, std::size_t bytes_max) override {
    if (state_.phase != Phase::whole || applier_->applied() != applier_->flushed() ||
        (put_off_ && put_off_->start() != applier_->applied()) || is_digest_due_ ||
        applier_->database().has_moved() || folder_.phase() != Phase::whole) {
      return false;
    }
    // A spool with no name would count towards trims, and be gone after a restart.
    if (put_off_ && !folder_.has_put_off_records()) return false;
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
      return spool_->start_after(trimmed);
    });
  }

  Result<> flush() override {
    return step([&]() -> Result<> {
      // A fetch that cannot end must not fill the node's disk. It will have to be repeated.
      if (!applier_ && !folder_.may_be_salvaged() && TRY(spool_->crowds_disk())) {
        TRY(spool_->start_after(spool_->last()));
      }
      if (spool_) TRY(spool_->sync());
      if (spool_ && applier_) TRY(replay());
      if (spool_) return {};
      // A reader may have found damage.
      if (!is_appealing_ && folder_.phase() == Phase::needs_fetch) return begin_spooling();
      TRY(catch_up());
      TRY(flush_data());
      if (put_off_) remove_spool();
      return advance();
    });
  }

  void skip_checkpoint_at_close() override {
    if (applier_) applier_->database().skip_checkpoint_at_close();
  }

  Result<> condemn(const std::string& why) override {
    return step([&] { return applier_ ? give_up(why) : Result<>(); });
  }

  std::uint64_t fetch_index_min() const override { return spool_ ? spool_->start().index : 0; }

  Result<> on_fetched() override {
    return step([&]() -> Result<> {
      if (applier_) return {};
      spool_->rewind();
      return replay();
    });
  }

  Result<> appeal() override { return folder_.may_appeal() ? on_mended() : Result<>(); }

  std::vector<Flaw> take_flaws() override { return inspector_.take_flaws(); }

  Result<> on_mended() override {
    if (applier_) return {};
    is_appealing_ = true;
    return on_fetched();
  }

  void set_mark(std::uint64_t committed) override {
    if (state_.phase == Phase::replaying && !mark_) mark_ = committed;
  }

  Job take_job() override { return inspector_.take_job(); }

 private:
  /// Runs `work`, and brings the State up to date. Damage is no failure.
  Result<> step(auto work) {
    Result<> done = work();
    if (!done && done.error().code != ENOSPC && !spool_ && folder_.phase() == Phase::needs_fetch) {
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
    if (!follows) remove_spool();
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
      return give_up(fmt::format("its record {} is not the log's", applied.index));
    }
    // It may turn out to be the best that is left, so its rows should agree with its objects.
    std::ignore = applier_->flush();
    TRY(folder_.mark_behind(applied.index, logged.index));
    return begin_spooling();
  }

  Result<> give_up(const std::string& why) {
    TRY(folder_.mark_unsound(why));
    return begin_spooling();
  }

  Result<> begin_spooling() {
    spool_ = TRY(Spool::open(folder_.spool()));
    close_data();
    state_.phase = Phase::needs_fetch;
    state_.trouble = folder_.trouble();
    state_.may_appeal = folder_.may_appeal();
    state_.may_mend =
        state_.may_appeal &&
        state_.trouble.contains(sqlite::ObjectFiles::folder_in(folder_.path().filename()).native());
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

  /// One slice. If that fails, it needs a fetch again.
  Result<> replay() {
    const Result<bool> is_done = replay_slice();
    if (!is_done) {
      close_data();
      state_.phase = Phase::needs_fetch;
      if (is_done.error().code == ENOSPC) return std::unexpected(is_done.error());
      state_.trouble = is_done.error().message;
      return is_done.error().code == EBADMSG ? spool_->start_after(spool_->last()) : Result<>();
    }
    state_.phase = Phase::replaying;
    state_.digest = {};
    if (*is_done) remove_spool();
    return {};
  }

  Result<bool> replay_slice() {
    if (!applier_) applier_ = TRY(Applier::open(folder_));
    if (applier_->applied().index < spool_->start().index) {
      return fail(ESTALE, "the log was trimmed past what it had fetched");
    }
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
  const Result<Stamp> stamp = place.phase() == Phase::needs_fetch ? Stamp{} : read_stamp();
  State state{.phase = place.phase(), .trouble = place.trouble(), .digest = place.digest()};
  if (state.phase != Phase::needs_fetch) state.applied = state.flushed = TRY(stamp);
  return state;
}

}  // namespace perdure::kit::copies
