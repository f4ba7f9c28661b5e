#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "outside/emulation.h"
#include "outside/output.h"
#include "process/claims/takes.h"
#include "process/log/tape.h"
#include "process/upgrade/upgrade_point.h"

namespace perdure::process {

/// A process's output and journals, and the limit on their size. Each change is on the tape.
class LoggedStreams final : public outside::Output {
 public:
  LoggedStreams(const History& history, Tape& tape, Recorder& recorder, Takes& takes,
                UpgradePoint& upgrade_point, std::function<void(std::string)> on_report)
      : history_(history),
        tape_(tape),
        recorder_(recorder),
        takes_(takes),
        upgrade_point_(upgrade_point),
        on_report_(std::move(on_report)),
        streams_(history.checkpoint().streams()),
        disk_bytes_max_(history.trial_disk_bytes_max() > 0 ? history.trial_disk_bytes_max()
                                                           : history.spec().disk_bytes_max()) {}

  void restore(const Image& image);
  void save(Image& image, Checkpoint& checkpoint);
  /// Lets go of the bytes that the history's new checkpoint has in blobs.
  void on_checkpoint_appended() { streams_.adopt(history_.checkpoint().streams()); }

  [[nodiscard]] const Streams& all() const { return streams_; }
  [[nodiscard]] bool has_room_for(std::size_t bytes) const;

  Result<std::uint64_t> append(std::string_view stream, std::string_view bytes) override;
  Result<std::uint64_t> append_more(std::string_view stream, std::string_view bytes) override;
  Result<> append_unfinished(std::string_view stream, std::string_view bytes,
                             bool is_first) override;
  Result<> trim(std::string_view stream, std::uint64_t offset) override;
  [[nodiscard]] std::optional<std::uint64_t> stream_end(std::string_view stream) const override;
  [[nodiscard]] std::vector<std::string> journals() const override;

  /// The program's stub may take output by itself, under the present limit.
  void on_loan() { has_new_limit_ = false; }
  /// The whole frames of what it took, if they fit.
  [[nodiscard]] std::string_view acceptable_part_of(std::string_view output) const;
  /// Acts on an entry with such output, an expiry or a new limit.
  void apply(const Entry& event);
  void on_resumed(const Entry& resume) { streams_.cut(resume.cuts()); }

  /// The events that would bring the streams into line with the history's Retention.
  [[nodiscard]] std::vector<Entry> retention_events() const;
  /// For a parallel process, whose every commit is a checkpoint: true once after it has added to a
  /// stream. Nothing else would have that committed before the next periodic one.
  bool take_unhurried_bytes() { return std::exchange(has_unhurried_bytes_, false); }

 private:
  /// Where some bytes stand in their write, as in Entry::Append.
  struct Place {
    bool continues = false;
    bool is_unfinished = false;
  };

  Result<std::uint64_t> add(std::string_view stream, std::string_view bytes, Place place);
  Result<> make_room_for(std::size_t bytes);
  /// Inside a step: logs and applies what the history's Retention asks for now.
  void take_up_retention();
  [[nodiscard]] std::vector<Entry> due_expiries() const;
  [[nodiscard]] std::uint64_t wanted_disk_bytes_max() const;
  void write(std::string_view stream, std::string_view bytes, Place place);

  const History& history_;
  Tape& tape_;
  Recorder& recorder_;
  Takes& takes_;
  UpgradePoint& upgrade_point_;
  std::function<void(std::string)> on_report_;

  /// Its log's, up to the checkpoint that follows a conversion.
  outside::Emulation emulation_;
  Streams streams_;
  /// How much has been written to standard output and to standard error, which share a stream.
  std::uint64_t output_bytes_ = 0;
  std::uint64_t error_bytes_ = 0;
  /// Zero for no limit.
  std::uint64_t disk_bytes_max_;
  /// The stub may hold output that it took under a higher limit.
  bool has_new_limit_ = false;
  bool has_unhurried_bytes_ = false;
};

}  // namespace perdure::process
