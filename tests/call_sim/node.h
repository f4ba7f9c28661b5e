#pragma once

#include <csignal>

#include "calls/client.h"
#include "calls/paths.h"
#include "calls/relay.h"
#include "sim/machine.h"
#include "tests/call_sim/shard.h"

namespace perdure::call_sim {

class Tenure;

/// The nodes that relay for each other, each in a rack of its own.
struct Relays {
  std::vector<std::string> hosts;
  /// A planted defect: the link after a relayed one has no higher number.
  bool reuses_numbers = false;
};

/// The program of a machine that runs processes. All share its one call client.
///
/// What it is told to do with a shard that it does not have, or a process that cannot have that
/// done just now, it ignores.
class Node {
 public:
  Node(sim::Machine& machine, std::vector<io::Address> names, const Relays& relays = {});
  ~Node();

  /// Replays the shard's process with no ballot, for the next `take_over`.
  void rehearse(Shard& shard);
  /// Resumes the shard's process under a new ballot. Its last owner is not told.
  void take_over(Shard& shard);
  /// Null unless this node has the shard's highest ballot.
  [[nodiscard]] const Program* program_of(const Shard& shard) const;
  /// The process has ended under that ballot, and every server has let go of it.
  [[nodiscard]] bool has_said_farewell(const Shard& shard) const;

  /// SIGTERM drains the shard's process, and SIGKILL ends it.
  void signal(const Shard& shard, int number);
  /// As when the host kills it: its next life has the same ballot and connections.
  void lose_process(const Shard& shard);
  void pause(const Shard& shard);
  void resume(const Shard& shard);
  /// A step towards a hand-over. True once the shard is at rest.
  bool part(const Shard& shard);

  [[nodiscard]] bool uses_a_relay() const { return paths_.relayed_hosts() > 0; }
  [[nodiscard]] bool is_a_relay() const { return relay_->links() > 0; }

 private:
  [[nodiscard]] Tenure* find(const Shard& shard) const;

  io::Loop& loop_;
  std::unique_ptr<io::Port> port_;
  std::unique_ptr<io::Tunnels> tunnels_;
  calls::Paths paths_;
  std::optional<calls::Relay> relay_;
  std::unique_ptr<calls::Client> client_;
  std::map<std::size_t, std::unique_ptr<Tenure>> tenures_;
  std::map<std::size_t, std::unique_ptr<Tenure>> rehearsals_;
};

}  // namespace perdure::call_sim
