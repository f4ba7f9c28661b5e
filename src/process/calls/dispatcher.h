#pragma once

#include <functional>
#include <optional>

#include "calls/gate.h"
#include "process/calls/local_reader.h"
#include "process/calls/socket_table.h"
#include "process/calls/timeouts.h"
#include "process/log/recorder.h"

namespace perdure::process {

/// Hands each of a live process's calls to whoever answers it, and turns what comes back into
/// events for the tape. It is made when the replay ends, so a replay cannot send anything.
///
/// None of this is in the image: a new one starts every unanswered call again, but for those on
/// sockets, which it fails.
class Dispatcher final : private calls::Sender {
 public:
  struct Events {
    /// Never inside a call to the dispatcher, other than `resume` and `feed`.
    std::function<void(Entry&&)> on_event;
    std::function<void(std::string_view how)> on_divergence;
    std::function<void()> on_fenced;
    /// These two are as for LocalReader.
    std::function<void(Task)> checkpoint;
    std::function<void(std::string)> report;
  };

  /// What it uses of the process. Of a call it changes only what the image does not have.
  struct View {
    const History& history;
    const CallTable& table;
    const KnownServers& servers;
    const Streams& streams;
    PinnedFiles& files;
  };

  Dispatcher(Facilities& facilities, Uploads& uploads, View view, Recorder& recorder,
             Events events);
  ~Dispatcher();

  /// Keeps events back until `resume`, even from inside `on_event`. A new dispatcher is paused.
  void pause() { is_paused_ = true; }
  void resume();

  void start(Call& call);
  void start_timeout(Call& call);
  void cancel(Call& call);
  /// If the call may get a message that must go back, later calls to its server wait for that. They
  /// would otherwise miss the message, and get the one behind it.
  void on_forgotten(Call& call);
  /// Closes the socket that this call opened, if it did.
  void hang_up(CallId id) { sockets_.hang_up(id); }
  /// The call's answer has been recorded, and is about to be applied.
  void on_recorded(Call& call);
  /// Lets the server forget a handle whose close an earlier life saw answered.
  void settle_close(KnownServer& server, HandleId handle, std::uint64_t sequence);
  [[nodiscard]] auto unconfirmed_closes(const calls::Route& route) {
    return gate_.unconfirmed_closes(route);
  }

  /// Runs `effect` once all that has been recorded so far is committed, which may be at once.
  void after_commit(Task effect);
  void on_committed(Mark mark);

  /// The process waits for standard input, and all that it was given before is committed.
  [[nodiscard]] bool wants_input() const { return input_.has_value(); }
  void feed(std::string bytes);

  /// It has left, or its server has yet to answer the farewell of an earlier process of the name.
  [[nodiscard]] bool waits_for_server(const Call& call) const;
  /// The oldest call that waits for a server, in words. Empty if there is none.
  [[nodiscard]] std::string waiting_for() const;
  [[nodiscard]] const CallTable& table() const { return view_.table; }

 private:
  /// Something that has happened to a call, and that the process has yet to be told.
  struct Arrival {
    enum class Kind : std::uint8_t { reply, timeout, mismatch };
    CallId call;
    Kind kind = Kind::reply;
  };
  struct Effect {
    Mark causes;
    Task run;
  };

  [[nodiscard]] Positions& positions() const { return view_.history.log().positions(); }
  calls::Route& route_to(KnownServer& server);
  void send(Call& call);
  void use_network(CallId id, calls::Request request);
  void await_farewells(const KnownServer& server);
  /// A write waits for a commit, which does the same.
  void await_quorum(const calls::Route& route);
  void hurry();
  void check_waits();
  void end_yields();

  void on_answer(calls::Rpc& rpc, calls::Answer::Kind kind) override;
  /// For a call that the node carries out itself.
  void answer(CallId id, const calls::Outcome& outcome, std::shared_ptr<const Pin> pin = {});
  void deliver();
  void deliver_reply(Call& call);
  void deliver_timeout(const Call& call);

  Facilities& facilities_;
  View view_;
  Recorder& recorder_;
  bool is_paused_ = true;
  /// In order. There is at most one reply for each call, and one timeout for each that was set.
  Fifo<Arrival, 2> arrivals_;
  /// In the order of their causes.
  Fifo<Effect, 1> effects_;
  /// Those that wait for the log to have room.
  std::vector<CallId> yields_;
  /// The call that waits for a command to give it standard input.
  std::optional<CallId> input_;
  Events events_;
  calls::Gate gate_;
  Timeouts timeouts_;
  io::Deferred deliver_;
  /// Runs while an attach or a yield waits.
  io::Timer wait_check_;
  LocalReader reader_;
  SocketTable sockets_;
  Lifetime lifetime_;
};

}  // namespace perdure::process
