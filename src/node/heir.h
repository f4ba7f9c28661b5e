#pragma once

#include "io/timer.h"
#include "node/rehearsal.h"
#include "process/history/history_reader.h"

namespace perdure::node {

/// The taker's side of a planned move, whose other side is a Departure. At each of the owner's
/// questions it gives the Rehearsal what the log has gained, and answers once that is replayed.
class Heir {
 public:
  /// `log` has no ballot.
  Heir(process::Facilities& facilities, process::ShardLog& log, Rehearsal& rehearsal);

  [[nodiscard]] const store::HeirQuestion& question() const { return question_; }
  /// Answers a question with an error.
  static void decline(store::Store& store, ShardId shard, const store::HeirQuestion& question,
                      std::string reason);
  /// As store::Owner::on_asked_to_inherit.
  void on_asked(const store::HeirQuestion& question);

 private:
  enum class Stage : std::uint8_t { reading, replaying, answered };

  void look();
  /// False if there is more to come.
  [[nodiscard]] bool read_some();
  void answer(HeirsAnswer answer);

  process::Facilities& facilities_;
  process::ShardLog& log_;
  Rehearsal& rehearsal_;
  store::HeirQuestion question_;
  Instant asked_at_;
  Stage stage_ = Stage::answered;
  /// It has had the log of the question's ballot through `read_`.
  process::HistoryReader reader_;
  store::LogIndex read_;
  io::Deferred look_{facilities_.loop, [this] { look(); }};
  io::Timer review_{facilities_.loop, [this] {
                      rehearsal_.drop_heavy();
                      look();
                    }};
  Lifetime lifetime_;
};

}  // namespace perdure::node
