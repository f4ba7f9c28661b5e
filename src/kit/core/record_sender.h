#pragma once

#include <deque>
#include <memory>

#include "io/timer.h"
#include "kit/replication.h"

namespace perdure::kit {

/// Passes a replicated server's records to its shard, and word of their commit back. It also has
/// the copies compared daily. It is used on the loop.
class RecordSender {
 public:
  /// It sends the records that the start has made. `on_compare` is to have a batch run.
  RecordSender(io::Loop& loop, Replication& replication, const volumes::OpenRecordLog& open,
               volumes::RecordLog::Start start, volumes::RecordLog::Events events);
  RecordSender(const RecordSender&) = delete;
  RecordSender& operator=(const RecordSender&) = delete;
  ~RecordSender() { replication_.interrupt(); }

  /// After each batch, which has left the volume at that position.
  void send(std::uint64_t position = 0);
  /// The records so far are to wait for no company.
  void hurry();
  void note_flushed() { log_->note_flushed(flushed_ = replication_.flushed().index); }

  /// That of the last batch that is committed. The start counts as one.
  [[nodiscard]] std::uint64_t committed_position() const { return committed_position_; }

  [[nodiscard]] volumes::RecordLog& log() const { return *log_; }
  [[nodiscard]] std::uint64_t last_sent() const { return last_sent_; }
  [[nodiscard]] bool is_all_committed() const { return in_flight_.empty(); }
  /// No batch should begin. What arrives meanwhile then shares one record.
  [[nodiscard]] bool is_full() const;

 private:
  void compare_if_due();

  io::Loop& loop_;
  Replication& replication_;
  std::function<void()> on_compare_;
  std::unique_ptr<volumes::RecordLog> log_;
  std::uint64_t last_sent_ = 0;
  std::uint64_t flushed_;
  /// The batches that are not known to be committed.
  struct Batch {
    std::uint64_t last_record = 0;
    std::uint64_t position = 0;
  };
  std::deque<Batch> in_flight_;
  std::uint64_t committed_position_ = 0;
  io::Timer comparison_{loop_, [this] { compare_if_due(); }};
};

}  // namespace perdure::kit
