#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"
#include "kit/copies/verdict.h"
#include "volumes/record_log.h"

/// The copies of replicated volumes. models/copies.pml has the rules.
namespace perdure::kit::copies {

using volumes::Stamp;

class SpooledRecords;

/// What a copy had at a record that asked for a comparison.
struct Digest {
  /// 0 if there has been none.
  std::uint64_t index = 0;
  std::uint64_t hash = 0;
  friend bool operator==(const Digest&, const Digest&) = default;
};

/// 4 KiB of an object.
struct Block {
  std::uint64_t object = 0;
  std::uint64_t number = 0;
  friend auto operator<=>(const Block&, const Block&) = default;
};

/// One that fails its checksum.
struct Flaw {
  Block block;
  std::uint32_t sum = 0;
  friend auto operator<=>(const Flaw&, const Flaw&) = default;
};

/// One member's copy of a volume, in a folder of its own. It needs none of the service's code.
/// Its calls block, and are for one thread at a time. A server runs on the folder of a whole copy
/// just as on any other (sqlite/open.h), once the Copy is flushed and destroyed.
///
/// A gap in the records, another history, another volume's folder and damage are no failures: the
/// copy notes that it needs a seeding. A call that fails with ENOSPC has lost nothing, and may be
/// repeated. After any other failure, open the copy again and go on from its State.
class Copy {
 public:
  enum class Phase {
    whole,
    /// It spools the records. Run a Fetch (seeding.h), and then call `on_fetched`.
    needs_fetch,
    /// It is whole at the first `flush` that reaches what `set_mark` was given.
    replaying,
  };

  struct State {
    Phase phase = Phase::whole;
    /// The last record that it has taken, into its data or its spool. It wants the next.
    Stamp applied;
    /// What is durable in its data.
    Stamp flushed;
    /// The last record that is durable in its spool or its data.
    std::uint64_t spooled = 0;
    /// Why it is not whole, or else what is lost: losses.h.
    std::string trouble;
    Digest digest;
    /// It needs a fetch, but may yet become whole with its own data.
    bool may_appeal = false;
    /// An appeal has found that the records after this one are neither in its spools nor in the
    /// log.
    std::optional<std::uint64_t> gap_after;
    /// Its verdict was of an object's file, and not of the database.
    bool may_mend = false;
    /// It is replaying its spool, a slice at each `flush`, which should come again at once.
    bool wants_flush = false;

    [[nodiscard]] bool has_put_off_records() const {
      return phase == Phase::whole && spooled > flushed.index;
    }
  };

  /// A missing or empty folder becomes a whole copy of the empty volume, which is merely late.
  static Result<std::unique_ptr<Copy>> open(const Path& folder, VolumeId volume);
  /// What is durable in a folder, on which a server may be running.
  static Result<State> inspect(const Path& folder);
  virtual ~Copy() = default;

  [[nodiscard]] virtual const State& state() const = 0;

  /// Takes a committed record, which has its own stamp. One that it has already is ignored. If this
  /// finds damage, the copy may want earlier records again, which it had applied and not flushed.
  virtual Result<> apply(std::string_view record) = 0;
  /// In place of `apply` and `flush` for these records: makes them durable in the spool, with one
  /// write and one sync. They reach the data at the next `apply` or `flush`. It gives false, and
  /// has done nothing, if the spool would pass `bytes_max`, or if they should not wait.
  virtual Result<bool> put_off(std::span<const std::string_view> records,
                               std::size_t bytes_max) = 0;
  /// The log has no records up to this one any more. A copy that lacks them needs a seeding.
  virtual Result<> require(Stamp trimmed) = 0;
  /// Makes all that it has taken durable in its data. `apply` calls it when much has gathered.
  virtual Result<> flush() = 0;
  /// Its flushes and its destruction are to leave SQLite's log as it is, since a server waits for
  /// the folder.
  virtual void skip_checkpoints() = 0;

  /// It needs a seeding whatever it has, as when its digest is the odd one.
  virtual Result<> condemn(const std::string& why) = 0;
  /// Its Losses count as damage again, so that a mending looks for them.
  virtual Result<> reopen_losses() = 0;
  /// For a Fetch: the data must have this record, so that it meets the spool.
  [[nodiscard]] virtual std::uint64_t fetch_index_min() const = 0;
  /// A Fetch has succeeded. This begins to replay the spool, or finds that it needs another.
  virtual Result<> on_fetched() = 0;
  /// In place of a Fetch, if there is no source: it goes on in the same way with its own data, if
  /// State::may_appeal. The folder stays marked until that has passed every check. `others` are the
  /// other members' records, for a gap.
  virtual Result<> appeal(const SpooledRecords* others = nullptr) = 0;
  /// If it needs a fetch only because an inspection has found these. They are given once.
  [[nodiscard]] virtual std::vector<Flaw> take_flaws() = 0;
  /// They have been mended, so it appeals: mending.h.
  virtual Result<> on_mended() = 0;
  /// The volume's last committed record, by the owner's word at some time after `on_fetched`.
  virtual void set_mark(std::uint64_t committed) = 0;

  /// Long work, if any is due: a digest, or the check of what was fetched. Run it on another thread
  /// while records are applied. A later `flush` takes up its result.
  using Job = std::function<void()>;
  [[nodiscard]] virtual Job take_job() = 0;
};

/// Converts a pinned volume: makes `copy`, a new folder, a whole copy of the stopped server's
/// `pinned`, whose data it leaves as it is. The log must begin after the stamp that it returns, so
/// that the other members are seeded.
Result<Stamp> make_first_copy(const Path& pinned, const Path& copy);

}  // namespace perdure::kit::copies
