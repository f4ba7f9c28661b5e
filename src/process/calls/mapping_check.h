#pragma once

#include <map>
#include <optional>

#include "io/timer.h"
#include "process/calls/call_table.h"
#include "process/calls/side_reads.h"

namespace perdure::process {

/// A host's program may change a file that a process has mapped, and then tell that process. The
/// news must not overtake the answer to the process's **watch**, its PERDURE_OP_AWAIT_CHANGE, which
/// ends the mapping. So for each piece of news, this asks the watched servers to look at the files.
///
/// The news waits for a server that is away, since the host can write to the files meanwhile.
class MappingCheck {
 public:
  /// Issued in order, from 1.
  using Ticket = Id<struct MappingCheckTag>;

  /// `on_progress` is called from the loop whenever more tickets may have passed.
  MappingCheck(io::Loop& loop, calls::Client& client, const CallTable& table,
               std::function<void()> on_progress)
      : loop_(loop), client_(client), table_(table), on_progress_(std::move(on_progress)) {}

  void add_watch(const Call& call);
  /// For a call whose reply has come. Says whether it was a watch.
  bool end_watch(CallId id);
  [[nodiscard]] bool has_watches() const;

  /// For news that has just come. If that is from a server, it has looked at its own files.
  Ticket require(const KnownServer* source);
  [[nodiscard]] bool has_passed(Ticket ticket) const;
  /// A server that holds up some news, or empty.
  [[nodiscard]] std::string waiting_for() const;

 private:
  struct Server {
    std::map<CallId, calls::Request> watches;
    Ticket wanted;
    Ticket confirmed;
    bool is_being_asked = false;
    /// When it was first asked for more than it has confirmed.
    Instant asked_at;
  };

  void ask(const std::string& name, Server& server);
  void on_tick();

  io::Loop& loop_;
  calls::Client& client_;
  const CallTable& table_;
  std::function<void()> on_progress_;
  std::map<std::string, Server> servers_;
  Ticket last_;
  std::unique_ptr<SideReads> reads_;
  /// Runs while any server has yet to confirm.
  io::Timer tick_{loop_, [this] { on_tick(); }};
};

}  // namespace perdure::process
