#pragma once

#include <optional>

#include "hosting/server_link.h"

namespace perdure::hosting {

/// Of a server that does not serve.
enum class Outlook : std::uint8_t { starts, stays_down, lacks_quorum };

/// Runs one volume's server during one ballot, and starts it again when it ends or hangs.
/// Destroying it kills the server. models/failover.pml has the rules.
class Supervisor {
 public:
  /// What the supervisors of one ballot share.
  struct Shared {
    Facilities& facilities;
    ShardCopies& copies;
    volumes::VolumeLog& log;
    Trimmer& trimmer;
    HandOver& hand_over;
    /// When the leases of earlier owners' servers end.
    Instant leases_from;
    /// Asks for a `tend`.
    std::function<void()> on_change;
  };

  /// `volume` is the log's own.
  Supervisor(const Shared& shared, const volumes::Volume& volume)
      : shared_(shared), volume_(volume), id_(VolumeId::parse(volume.id()).value()) {}

  /// It is neither retired, nor being converted, nor from before an accepted loss.
  [[nodiscard]] bool is_in_service() const;
  [[nodiscard]] bool is_to_run() const;
  /// A server has been launched, and has not been seen to end.
  [[nodiscard]] bool has_process() const { return has_process_; }
  /// Its copy is being made ready for its first server, or that is opening the copy.
  [[nodiscard]] bool is_at_first_start() const;
  /// As in ServerLink.
  [[nodiscard]] Duration commit_wait() const { return link_ ? link_->commit_wait() : Duration{}; }
  /// It has ended soon after each of about ten starts in a row, and has yet to be started again.
  [[nodiscard]] bool keeps_crashing() const;
  /// Nothing while it serves, or while its copy here is unfit and another member may take over.
  [[nodiscard]] std::optional<Outlook> outlook() const;
  [[nodiscard]] const std::string& name() const { return volume_.replication().settings().name(); }
  [[nodiscard]] Instant leases_from() const;
  [[nodiscard]] volumes::VolumeStatus describe() const;

  void tend();
  void on_committed();
  [[nodiscard]] bool expects(std::uint64_t ticket) const { return ticket_ == ticket; }
  void admit(const volumes::Greeting& greeting, std::unique_ptr<io::Link> link);
  void ask_for_digests();

 private:
  [[nodiscard]] Stamp last() const { return from_message(volume_.replication().last()); }
  [[nodiscard]] std::string trouble() const;
  void launch(Hold loan);
  void kill();
  void on_ended(const std::string& how);
  void watch();

  const Shared& shared_;
  io::Loop& loop_ = shared_.facilities.loop;
  const volumes::Volume& volume_;
  VolumeId id_;

  bool has_process_ = false;
  bool has_been_greeted_ = false;
  /// Empty once that has been killed.
  Hold process_;
  std::uint32_t pid_ = 0;
  /// Until the server has shown it.
  std::optional<std::uint64_t> ticket_;
  std::string address_;
  std::optional<ServerLink> link_;

  Instant launched_at_;
  std::string last_ending_;
  /// Before the next start, if the server ends soon after this one.
  Duration pause_{};
  io::Timer restart_{loop_, [this] { shared_.on_change(); }};
  /// Counted in ticks and not in time, so that a node that was stalled does not blame its servers.
  int quiet_ticks_ = 0;
  int lively_ticks_ = 0;
  /// It doubles with each server that is killed as hung, in case one call takes that long, until
  /// one has served for a while.
  int patience_ = 1;
  io::Timer tick_{loop_, [this] { watch(); }};
  Lifetime lifetime_;
};

}  // namespace perdure::hosting
