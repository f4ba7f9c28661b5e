#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/file.h"
#include "calls/client.h"
#include "host/private_links.h"
#include "io/priority.h"
#include "io/running_clock.h"
#include "io/strand.h"
#include "process/checkpoint/checkpoint_queue.h"
#include "process/checkpoint/redo_budget.h"
#include "process/checkpoint/restore_queue.h"
#include "process/life/meters.h"
#include "process/life/replay_barrier.h"
#include "process/pins/host_answers.h"
#include "process/pins/host_file_check.h"
#include "process/pins/pins.h"

namespace perdure::kernel {
class Factory;
}

namespace perdure::process {

class PublishedPort;
class Snapshots;

/// What a node lends to all its processes. It outlives them, and its workers' jobs.
struct Facilities {
  io::Loop& loop;
  store::Store& store;
  calls::Client& client;
  kernel::Factory& kernels;
  Pins& pins;
  /// Apart, so that neither a restart's restores nor big checkpoints hold up a command's reads.
  io::Worker& restorer;
  io::Worker& packer;
  io::Worker& reader;
  /// For whatever touches the files that programs name, which may block for ever.
  io::Worker& host_reader;
  /// The site's own folders and key.
  host::HiddenPaths hidden;
  /// The lab's recorder, or empty.
  Path trace_socket;
  /// The servers that the site is meant to have, registered yet or not.
  std::set<std::string> planned_servers;
  /// How many sockets the node's processes have open on the host.
  std::size_t sockets = 0;
  /// The node's numeric address, and the ports that its processes publish there.
  std::string own_host;
  std::map<ProcessId, const PublishedPort*> published;
  /// Another site's. A process that asks for one of these gets a free port.
  std::set<std::uint16_t> withheld_ports;
  /// How to reach the site's nodes, this one too.
  io::Network* network = nullptr;
  std::map<NodeId, io::Address> nodes;
  /// Without one, a restore brings in every page at once.
  image::Pager* pager = nullptr;
  /// Without it, no file of a mount can be mapped.
  Snapshots* snapshots = nullptr;
  /// Runs the processes' strands. A node replaces it with one that has a LoopLock.
  std::unique_ptr<io::Scheduler> scheduler = std::make_unique<io::Scheduler>(loop);
  CheckpointQueue checkpoints{loop};
  RedoBudget redo;
  RestoreQueue restores{restorer};
  ReplayBarrier replays{loop};
  io::RunningClock running_clock{loop};
  HostAnswers host_answers{host_reader, pins};
  HostFileCheck host_files{loop, host_reader, hidden};
  Meters meters;
  /// Adds to the node's events, whose kinds docs/watching.md lists.
  std::function<void(std::string_view kind, std::string_view subject, std::string_view text)>
      note_event = [](auto...) {};
  /// Copies and compresses small checkpoints, at the loop's priority. So neither a crowd of busy
  /// programs nor a large checkpoint starves them.
  std::unique_ptr<io::Worker> express = [this] {
    auto worker = loop.make_worker("checkpoint", 1);
    io::share_priority(*worker);
    return worker;
  }();

  [[nodiscard]] bool may_exist(const std::string& server) const {
    return planned_servers.contains(server) || client.state_of(server).known;
  }
};

}  // namespace perdure::process
