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

  /// After each batch, and after each flush.
  void send();
  /// The records so far are to wait for no company.
  void hurry();
  void note_flushed() { log_->note_flushed(flushed_ = replication_.flushed().index); }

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
  /// The last record of each batch that is not known to be committed.
  std::deque<std::uint64_t> in_flight_;
  io::Timer comparison_{loop_, [this] { compare_if_due(); }};
};

}  // namespace perdure::kit
