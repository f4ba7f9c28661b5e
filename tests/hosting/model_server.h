#pragma once

#include <deque>
#include <map>
#include <vector>

#include "hosting/launcher.h"
#include "kit/core/record_sender.h"
#include "kit/sqlite/open.h"
#include "sim/machine.h"

namespace perdure::hosting::testing {

using volumes::Stamp;

/// What a model server may be made to get wrong.
enum class Defect { none, reads_without_a_lease, replies_before_the_commit, flushes_early };

/// The calls to one volume's servers, and what any of those has answered.
struct Clients {
  std::uint64_t write_percent = 50;
  /// The most that a write stores.
  std::size_t write_bytes_max = 100;
  /// How often it does so, as if for many calls.
  int statements = 1;
  Defect defect = Defect::none;
  /// The next server to start writes it as its object 1.
  std::string next_object;

  std::uint64_t replies = 0;
  Instant replied_at;
  /// For each count of writes that a reply has shown, their hash.
  std::map<std::int64_t, std::int64_t> shown{{0, 0}};
  /// Replies that lacked a write which had been shown before they were asked for, or that showed
  /// another history.
  std::uint64_t wrong_replies = 0;
  /// Calls that came while this was set, and were answered.
  bool expect_silence = false;
  std::uint64_t unexpected_replies = 0;

  /// By its hash, the one before each write and each record that any server has made.
  std::map<std::int64_t, std::int64_t> earlier_write;
  std::map<std::uint64_t, Stamp> earlier_record;
  /// The last record that a server knows to be committed.
  Stamp committed;

  [[nodiscard]] bool is_committed(Stamp stamp) const;
};

/// A process that keeps a count and a hash of its writes in a real copy. It reads and writes at
/// random, and shows what it has as soon as its RecordLog allows.
class ModelServer {
 public:
  ModelServer(sim::World& world, const io::Address& owner, const Launcher::Order& order,
              Clients& clients, std::function<void(const Error&)> exit);

  void freeze(Duration duration) { loop_.pause(duration); }
  /// No flush ends from now on.
  void stall_disk() { is_disk_stalled_ = true; }
  [[nodiscard]] bool is_told_full() const { return sender_ && sender_->log().room().is_full; }

 private:
  struct Writes {
    std::int64_t count = 0;
    std::int64_t hash = 0;
  };
  struct Held {
    Stamp record;
    Instant made_at;
    Writes writes;
    /// These two are as of the call's arrival.
    std::int64_t shown_before = 0;
    bool is_unexpected = false;
  };

  Result<> open(const io::Address& owner, const Launcher::Order& order);
  void take_call();
  void write();
  void note_records();
  void on_progress();
  void flush_if_due();
  void judge(const Held& reply);

  sim::Latency job_latency_{100us, 1ms};
  sim::Loop loop_;
  sim::Network network_;
  Clients& clients_;
  std::function<void(const Error&)> exit_;
  std::unique_ptr<kit::Backend> backend_;
  kit::sqlite::Database* database_ = nullptr;
  std::optional<kit::RecordSender> sender_;
  Writes writes_;
  Stamp last_record_;
  std::deque<Held> held_;
  bool wants_flush_ = false;
  bool is_disk_stalled_ = false;
  Hold next_call_;
};

}  // namespace perdure::hosting::testing
