#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "calls/notices.h"
#include "calls/outbox.h"
#include "calls/paths.h"
#include "calls/scouts.h"
#include "io/multiplexer.h"
#include "io/network.h"
#include "io/timer.h"
#include "liveness/backoff.h"
#include "names/names.pb.h"

namespace perdure::calls {

/// A node's way to one server: it keeps a connection to the announced incarnation for as long as
/// there is work, and carries an Outbox over it.
class Channel {
 public:
  /// Without `paths`, it uses no relay. Without `multiplexer`, its link is its own.
  Channel(io::Loop& loop, io::Network& network, std::string server, Paths* paths = nullptr,
          io::Multiplexer* multiplexer = nullptr);

  /// Calls and cancels leave together at the end of this turn of the loop.
  void send(Rpc& rpc) {
    outbox_.add(rpc);
    flush_.schedule();
  }
  /// Of a write that is marked as cancelled.
  void cancel(const Rpc& rpc);
  /// Forgets a call whose answer nobody wants.
  void withdraw(Rpc& rpc);
  /// It rides with the next message, or goes alone after a while: a short one if it is urgent.
  void settle(const Outbox::Settlement& settlement, bool is_urgent);
  [[nodiscard]] const auto& unconfirmed_settles() const { return outbox_.settles(); }

  /// The server is told that this renewal waits, sent or not, until `end_notice`.
  void give_notice(const Rpc& renewal);
  void end_notice(const Rpc& renewal) { notices_.remove(renewal); }

  /// What the name service now says of this server.
  void announce(const names::Entry& entry);
  /// If its server is on that host, it moves to the new path as it would after any lost link.
  void on_path_changed(const Paths::Host& host);
  void prepare();
  [[nodiscard]] const Sighting& last_seen() const { return seen_; }
  void recall(const Sighting& sighting);

  /// Whether the server has been heard from since then. If not, it is asked, once.
  [[nodiscard]] bool has_answered_since(Instant time);
  /// Whether the server has said that this process waits for something behind it. It is asked
  /// again if it was last asked longer ago than `age_max`.
  [[nodiscard]] bool keeps_waiting(ProcessId process, Duration age_max);
  /// Until then, a short silence of the server is looked into at once, since a timeout rests on it.
  void probe_until(Instant end);
  /// When the server will have had time to answer a ping, which it is sent unless one is on its
  /// way. If the caller `is_patient`, that is later while the server's machine answers for it.
  [[nodiscard]] Instant answer_due(bool is_patient);
  /// When the server last answered on any link, unless it has refused one since.
  [[nodiscard]] Instant alive_at() const;
  [[nodiscard]] bool is_parked(const Rpc& rpc) const { return outbox_.is_parked(rpc); }
  /// It is in touch, and has yet to get to some of this node's calls.
  [[nodiscard]] bool is_behind() const {
    return is_in_touch() && (outbox_.is_queueing() || outbox_.has_unsent());
  }
  /// Each notes that a call has had its whole allowance, and returns when the first did so: since
  /// the server last served this node, or since that or a later sign of life. So the calls of one
  /// outage share one grace.
  [[nodiscard]] Instant overdue_since_served();
  [[nodiscard]] Instant overdue_since_sign(Instant sign_of_life);

  /// When the name service last announced a new incarnation.
  [[nodiscard]] Instant restarted_at() const { return restarted_at_; }
  [[nodiscard]] Instant rebuilt_at() const;
  [[nodiscard]] Instant served_at() const { return served_at_; }
  [[nodiscard]] Duration transfer_time() const { return transfer_time_; }
  [[nodiscard]] Instant refused_at() const { return refused_at_; }
  [[nodiscard]] bool is_down() const;
  [[nodiscard]] Instant down_since() const { return down_since_; }
  [[nodiscard]] bool is_in_touch() const { return ready_ && !is_silent_; }
  /// When a reply last came, or a long message moved.
  [[nodiscard]] Instant spoke_at() const { return std::max(heard_at_, progressed_at_); }
  /// These two are of the latest reply.
  [[nodiscard]] Instant heard_at() const { return heard_at_; }
  [[nodiscard]] std::uint64_t reached_nonce() const { return seen_.nonce(); }
  [[nodiscard]] Instant lost_at() const { return lost_at_; }
  [[nodiscard]] const names::Entry& entry() const { return entry_; }
  [[nodiscard]] const std::string& volume() const { return entry_.volume(); }
  /// Empty when it answers.
  [[nodiscard]] std::string trouble() const;

 private:
  void send_settles_by(Instant due);
  void on_settle_timer();
  void repeat_notices();
  void probe();
  void keep_ticking();
  void tick();
  void test_link();
  [[nodiscard]] Duration extra_patience() const;
  /// The server's machine acknowledges what it is sent, so a new link or path would be no faster.
  [[nodiscard]] bool is_only_slow() const;
  void ping();
  /// Pings it, unless the last such ping is still unanswered.
  void ask();
  /// Before it is marked as unreachable or silent.
  void note_trouble();
  void flush();
  void answer_stale_calls();
  [[nodiscard]] bool is_stale(const Rpc& rpc) const;
  [[nodiscard]] bool is_retired() const;
  /// By a call, or by the notice of a renewal that is still at its gate.
  [[nodiscard]] bool is_needed() const;
  [[nodiscard]] bool may_dial() const;
  void dial();
  [[nodiscard]] std::unique_ptr<io::Link> open_link(const io::Address& address);
  /// An answer is due at once, and has not come.
  void doubt_path();
  [[nodiscard]] Hello hello() const;
  void send_scout();
  /// It is too soon for another scout.
  [[nodiscard]] bool is_freshly_excused() const;
  void on_scout_answered();
  void add_recalled(ToServer& message);
  /// Appends the notices and the work that are to be sent.
  void compose(std::string& out);
  void on_message(std::string_view bytes);
  void on_progress(io::Progress whose);
  void end_excuse();
  void deliver(Rpc& rpc, Answer::Kind kind, std::string_view outcome);
  void disconnect();
  void on_failure(const Error& error);

  // What every call touches comes first.
  io::Loop& loop_;
  Outbox outbox_;
  io::Deferred flush_{loop_, [this] { flush(); }};
  std::unique_ptr<io::Link> link_;
  /// Null unless there are `paths_`, and the announced incarnation has been dialled.
  Paths::Host* host_ = nullptr;
  /// The latest position that a reply from the entry's volume carried.
  Sighting seen_;
  /// The latest reply said that others wait for the volume's shard.
  bool is_held_ = false;
  /// The server has accepted this link's hello.
  bool ready_ = false;
  /// A ping has gone unanswered, and nothing has come since.
  bool is_silent_ = false;
  /// This link has not carried all of `recalled_` yet.
  bool has_recalled_more_ = false;
  /// Settles have waited long enough for something to ride with.
  bool are_settles_due_ = false;
  /// How many ticks have found a reply due, since the last one came.
  int quiet_ticks_ = 0;
  /// As the latest reply gave it.
  std::uint64_t worked_ = 0;
  /// When the unsent settles must leave. The timer is left running when they have.
  Instant settles_due_ = Instant::max();
  Instant heard_at_;
  /// Since when the server has had messages to work through, and has finished none.
  Instant queueing_since_;
  /// Client::ServerState explains this, and the three like it below.
  Instant served_at_;
  /// When it last got through some of this node's work, or had none left.
  Instant kept_up_at_;
  /// The server was seen to run, so until then a wait for it is not its fault.
  Instant excused_until_;
  /// Before the next dial, if this link fails.
  liveness::Backoff backoff_;
  /// Runs only while a reply is awaited.
  io::Timer tick_{loop_, [this] { tick(); }};
  io::Timer settle_timer_{loop_, [this] { on_settle_timer(); }};
  Notices notices_;
  Instant probed_until_;
  io::Timer probe_{loop_, [this] { probe(); }};
  io::Timer notice_timer_{loop_, [this] { repeat_notices(); }};

  io::Network& network_;
  Paths* paths_;
  io::Multiplexer* multiplexer_;
  names::Entry entry_;
  /// The highest commit that a resumed process had seen, by volume, incarnation and nonce.
  std::map<std::tuple<std::string, std::uint64_t, std::uint64_t>, std::uint64_t> recalled_;
  Scouts scouts_{[this] { on_scout_answered(); }};
  /// How many have been dialled.
  std::uint64_t connections_ = 0;
  /// The last dial to the announced incarnation came to nothing.
  bool unreachable_ = false;
  /// It was not refused, so the network may be at fault, whose return nobody announces.
  bool is_cut_off_ = false;
  /// Connect even with nothing to send.
  bool prepared_ = false;
  /// Set while it backs off.
  io::Timer retry_{loop_, [this] { flush(); }};
  std::string last_failure_;
  std::string held_because_;
  /// The latest ToClient.kept_waiting, and when `keeps_waiting` last asked for one.
  std::string kept_waiting_;
  Instant asked_who_waits_at_;
  Instant dialled_at_;
  Instant restarted_at_;
  Instant rebuilt_at_;
  /// When a scout was last answered.
  Instant scouted_at_;
  /// When a long message last moved, to or from the server's process.
  Instant progressed_at_;
  Duration transfer_time_{};
  Instant refused_at_;
  Instant lost_at_;
  Instant down_since_;
  /// When `ask` last sent a ping.
  Instant asked_at_;
  Instant overdue_since_served_;
  Instant overdue_since_sign_;
};

}  // namespace perdure::calls
