#pragma once

#include <memory>
#include <optional>
#include <string>

#include "calls/rpc.h"
#include "outside/calls.h"
#include "process/calls/known_servers.h"
#include "process/log/mark.h"
#include "process/targets/traits.h"

namespace perdure::process {

struct Pin;

/// What the image has of a call, beside its ID, its request and its answer.
struct CallState {
  Target target = SavedCall::SERVER;
  bool is_answered = false;
  /// These three are as the program has seen or asked.
  bool timed_out = false;
  bool cancelled = false;
  bool forgotten = false;
  /// The node has made it, to return to its place a message that the program was never given.
  bool gives_back = false;
  /// Its effect is harmless to repeat, or undone when the process ends.
  bool leaves_no_trace = false;
  /// If it gives back what a dequeue has got: that call.
  std::optional<CallId> undoes;
  /// Null unless its target is a server.
  KnownServer* server = nullptr;
  /// Of its request. The log has this in the request's place.
  std::uint64_t fingerprint = 0;
  /// The size of its operation's strings, with what it has gathered.
  std::size_t payload_bytes = 0;
  /// The size of its outcome, once it is answered.
  std::size_t answer_bytes = 0;
  /// Zero if it has no timeout.
  Duration allowance{};
  /// Tape::time_up when that was given, if a resume is to leave it only the rest.
  std::optional<Duration> timed_from;
  /// Set while it is held back: what its last string has gained. Nothing of it is logged or sent.
  std::optional<std::string> gathered;
};

/// What only a live run knows of a call. Each life starts it afresh.
struct CallProgress {
  /// The running count of its timeout.
  struct Count {
    Instant started;
    /// When the present spell of waiting began, and until when it has been found to count.
    Instant since;
    Instant charged_until;
    /// What earlier spells have used of the allowance.
    Duration spent{};
    /// The count waits for this commit.
    Mark causes;
    /// The total of stalls that `since` allows for.
    Duration stalled;
    /// When it timed out, while its process has yet to be told.
    std::optional<Instant> over_at;
    /// Its server was away then.
    bool was_away = false;
  };

  Instant started_at;
  /// How many calls it stands for in the node's Meters. 0 if they do not time it.
  std::uint32_t weight = 0;
  /// An attach that was withdrawn, because no server has that name.
  bool is_misaddressed = false;
  std::optional<Count> count;
  /// If its logged timeout says that its server was away: when that was found.
  std::optional<Instant> found_away_at;
  /// When its count was last started, with no allowance for stalls.
  Instant timed_at;
  /// The host's file that comes with its reply.
  std::shared_ptr<const Pin> pin;
};

/// The one record of something that a process waits for, from its system call until the program
/// has taken the answer. Only a call to a server goes through the stages of an Rpc.
struct Call : calls::Rpc, CallState, CallProgress {
  [[nodiscard]] bool is_to_server() const { return target == SavedCall::SERVER; }
  [[nodiscard]] bool is_write() const { return is_to_server() && !is_read(); }
  /// A write, or something that a peer on the network would notice.
  [[nodiscard]] bool has_effect() const { return !is_read() && traits_of(target).has_effects; }
  [[nodiscard]] bool may_wait() const { return is_to_server() && is_waiter(); }
  [[nodiscard]] bool is_take() const;
  [[nodiscard]] bool is_dequeue() const;
  [[nodiscard]] bool counts_messages() const;
  /// It is a take or a dequeue, and has been answered with one.
  [[nodiscard]] bool has_message() const;
  /// Also frees a large request or reply, since the program may be slow to take the answer. One
  /// that has a message keeps its request, which says where that came from.
  void mark_answered();

  /// Once it is answered.
  outside::Answer answer;
};

/// Records are used again, with the memory of their buffers, by any process of the node.
struct RecycleCall {
  void operator()(Call* call) const;
};
using CallPtr = std::unique_ptr<Call, RecycleCall>;
[[nodiscard]] CallPtr blank_call();
/// One that needs nobody to carry it out.
[[nodiscard]] CallPtr answered_call(calls::Outcome outcome);

[[nodiscard]] calls::Outcome outcome_of(const Error& error);
[[nodiscard]] calls::Outcome outcome_of(std::string bytes);

}  // namespace perdure::process
