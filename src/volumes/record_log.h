#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/id.h"
#include "base/result.h"
#include "base/time.h"
#include "names/names.pb.h"

namespace perdure::volumes {

inline constexpr std::size_t record_bytes_max = 7 << 20;

/// Names a record of a replicated volume, and the data as that record leaves it. The default is an
/// empty volume's.
struct Stamp {
  /// The volume's own count, from 1, with no gaps. It runs on through incarnations.
  std::uint64_t index = 0;
  /// Of this record and all before it.
  std::uint64_t hash = 0;
  friend bool operator==(const Stamp&, const Stamp&) = default;
};

/// Only small databases grow into this much of a node's room.
constexpr std::uint64_t kept_bytes(std::uint64_t disk_bytes) {
  return std::min<std::uint64_t>(disk_bytes / 6, 256 << 20);
}

/// What a quorum of a shard's members can take.
struct Room {
  /// No volume is to grow.
  bool is_full = false;
  /// No object is to get a new file.
  bool lacks_inodes = false;
  std::uint64_t bytes = UINT64_MAX;
  /// It is full, but a database may fill its free pages, and a small one may grow. Other copies may
  /// have fewer free pages, so this ends before their disks have no room at all.
  bool allows_only_reuse = false;
};

/// A replicated server's end of its volume's shard. Its records are committed in order, or the
/// server is refused. It is used on the loop, and calls no event inside a call.
class RecordLog {
 public:
  /// One incarnation of the server.
  struct Start {
    std::string name;
    VolumeId volume;
    /// Its first. The records that lead there are appended at once.
    names::Position position;
    /// What its copy had. That must be the volume's last record in the log.
    Stamp base;
  };

  /// None may destroy the log.
  struct Events {
    /// A record of this incarnation is committed, and no earlier incarnation answers any more.
    std::function<void()> on_started;
    /// Optional. Until then, now and then: why not.
    std::function<void(const std::string& reason)> on_waiting;
    /// `committed` may have risen, or `allows` become true.
    std::function<void()> on_progress;
    /// A trim waits for this copy, so the server is to flush.
    std::function<void()> on_flush;
    /// An operator wants the copies compared. The server then appends a record that asks for that.
    std::function<void()> on_compare;
    /// This incarnation is over.
    std::function<void(const Error&)> on_refused;
  };

  virtual ~RecordLog() = default;

  /// How long the records that the next replies need may wait for company, as in Store::hurry.
  virtual void set_patience(Duration /*patience*/) {}
  /// It follows the one before, or `Start::base`. The server bounds what is uncommitted.
  virtual void append(Stamp stamp, std::string record) = 0;
  /// The index of the last record that is known to be committed.
  [[nodiscard]] virtual std::uint64_t committed() const = 0;
  [[nodiscard]] virtual Room room() const { return {}; }
  /// The server's copy has the records up to this one on its disk.
  virtual void note_flushed(std::uint64_t /*index*/) {}

  /// Asks for whatever lease a reply needs that is made now, on the records up to `index`. Returns
  /// the time.
  virtual Instant prepare_reply(std::uint64_t index) = 0;
  /// Whether those records are committed, and `made_at` is within a lease of this incarnation.
  [[nodiscard]] virtual bool allows(std::uint64_t index, Instant made_at) const = 0;
  /// Why replies have waited for over a few seconds. Empty if none has.
  [[nodiscard]] virtual std::string trouble() const = 0;
};

using OpenRecordLog =
    std::function<std::unique_ptr<RecordLog>(RecordLog::Start, RecordLog::Events)>;

}  // namespace perdure::volumes
