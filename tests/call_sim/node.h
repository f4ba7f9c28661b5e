#pragma once

#include <csignal>
#include <deque>

#include "io/network.h"
#include "process/life/facilities.h"
#include "sim/machine.h"
#include "tests/call_sim/program.h"

namespace perdure::call_sim {

/// A shard with one process, as store.h promises it: only the highest ballot commits, and its
/// successor finds everything committed, and a prefix of the rest.
struct Shard {
  Shard(std::size_t number, Record& record);

  std::size_t number;
  Record& record;
  Ballot ballot{1};
  std::vector<store::Record> log;
  std::size_t committed = 0;
  /// Until then its owner cannot reach a quorum.
  Instant stalled_until;
  std::map<BlobId, std::string> blobs;
  /// Its process has ended, and every server has let go of it.
  bool has_said_farewell = false;
  /// An image names its program by its place here.
  std::deque<Program> snapshots;
};

class Tenure;

/// The program of a machine that runs processes. All share its one call client.
class Node {
 public:
  Node(sim::Machine& machine, std::vector<io::Address> names);
  ~Node();

  /// Resumes the shard's process under a new ballot. Its last owner is not told.
  void take_over(Shard& shard);
  /// Null unless this node has the shard's highest ballot.
  [[nodiscard]] const Program* program_of(const Shard& shard) const;
  /// SIGTERM drains the shard's process, and SIGKILL ends it. One that is not here ignores both.
  void signal(const Shard& shard, int number);
  /// As when the host kills it: its next life has the same ballot and connections.
  void lose_process(const Shard& shard);

 private:
  io::Loop& loop_;
  std::unique_ptr<calls::Client> client_;
  std::map<std::size_t, std::unique_ptr<Tenure>> tenures_;
};

}  // namespace perdure::call_sim
