#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "fleet/shelf.h"
#include "process/life/facilities.h"
#include "remote/client.h"

namespace perdure::fleet {

/// Takes one fleet's plan to its slices, with any release that they lack, and keeps their reports.
/// It is a client of the nodes as a command is. No slice holds up another.
class Courier {
 public:
  /// `shelf` has the plans' releases.
  Courier(process::Facilities& facilities, std::string fleet, const Shelf& shelf,
          std::uint32_t shard_count);

  /// Sends a committed plan and reach to each of the first `slices` that is not still busy with an
  /// earlier one. Runs `done` once none is busy, or after two seconds. One round is under way at a
  /// time.
  void begin_round(Slice orders, std::uint32_t slices, Task done);
  /// Of the reports on the latest round's plan that have come in that round, or in the last few.
  [[nodiscard]] Report sum_of_round() const { return sum_since(round_began_); }
  [[nodiscard]] Report recent_sum() const;
  /// The site's nodes have changed since it was made.
  [[nodiscard]] bool is_stale() const { return nodes_ != facilities_.nodes; }

 private:
  using Slot = std::uint32_t;

  struct Contact {
    bool is_busy = false;
    /// Since it last took a plan.
    int uploads = 0;
    /// With the index of the plan that it is on.
    std::optional<Report> report;
    std::uint64_t plan_index = 0;
    Instant reported_at;
  };
  /// Of a release's files to one node, which keeps them while the connection lasts.
  struct Upload {
    std::uint64_t node = 0;
    std::uint64_t release = 0;
    std::vector<Slot> waiting;
    bool has_begun = false;
    process::Pins::Loaded files;
  };
  using UploadPtr = std::shared_ptr<Upload>;

  [[nodiscard]] const Plan& plan() const { return orders_.plan(); }
  [[nodiscard]] Report sum_since(Instant since) const;
  [[nodiscard]] remote::Request request_to(Slot slice) const;
  void converge(Slot slice);
  void stock(Slot slice, std::uint64_t release);
  void await_upload(Slot slice, std::uint64_t node, std::uint64_t release);
  void begin_uploads();
  void send_piece(const UploadPtr& upload, std::size_t chunk);
  void end_upload(const UploadPtr& upload, const Result<>& outcome);
  void rest(Slot slice, const std::string& trouble = {});
  void end_round();

  process::Facilities& facilities_;
  std::string fleet_;
  const Shelf& shelf_;
  std::uint32_t shard_count_;
  std::map<NodeId, io::Address> nodes_ = facilities_.nodes;
  Slice orders_;
  Instant round_began_;
  std::uint32_t slices_ = 0;
  std::vector<Contact> contacts_;
  std::size_t busy_ = 0;
  /// In order of arrival.
  std::deque<UploadPtr> uploads_;
  std::string trouble_;
  Task done_;
  Hold round_end_;
  remote::Client client_;
  Lifetime lifetime_;
};

}  // namespace perdure::fleet
