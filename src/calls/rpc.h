#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "calls/client.h"
#include "calls/protocol.h"

namespace perdure::calls {

/// How many entries a caller has given its log. Whatever depends on them waits for that mark's
/// commit.
using Mark = Id<struct MarkTag>;
/// Issued by an Outbox for each call that it is given, in order.
using Ticket = Id<struct TicketTag>;

struct Route;

/// An object's place in one list at a time.
using ListHook =
    boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
template <typename T, ListHook T::* hook>
using List = boost::intrusive::list<T, boost::intrusive::member_hook<T, ListHook, hook>,
                                    boost::intrusive::constant_time_size<false>>;

/// The one record of a call. Its caller owns it, and keeps it in place until the Gate has retired
/// it. The gate and the outbox link it into their queues, and keep nothing else for it.
struct Rpc {
  enum class Stage : std::uint8_t {
    idle,       ///< Not admitted yet, or retired.
    gated,      ///< It waits for a commit, or for earlier calls on its handle.
    set_aside,  ///< It is for another volume than the server's present one.
    queued,     ///< It waits for credit or a connection.
    sent,       ///< On the present connection.
    answered,   ///< The caller has yet to record the reply.
  };

  /// Copies out of `request` the fields that say where it may go, and when.
  void index_request();
  [[nodiscard]] Request decode_request() const;

  [[nodiscard]] bool is_read() const { return (code & PERDURE_OP_READ_BIT) != 0; }
  /// Its server may keep it for as long as it has nothing to give.
  [[nodiscard]] bool is_waiter() const { return (code & PERDURE_OP_WAIT_BIT) != 0; }
  [[nodiscard]] bool is_renewal() const {
    return code == PERDURE_OP_LEASE_RENEW || code == PERDURE_OP_STAND_BY;
  }
  [[nodiscard]] bool is_in_outbox() const {
    return stage >= Stage::set_aside && stage <= Stage::sent;
  }
  /// That of its capability. Empty if it has none.
  [[nodiscard]] std::string_view volume() const {
    return std::string_view(request).substr(volume_at, volume_size);
  }

  CallId id;
  /// These four are from the request.
  HandleId handle;
  std::uint64_t sequence = 0;
  std::uint32_t code = 0;
  std::uint32_t volume_at = 0, volume_size = 0;
  Stage stage = Stage::idle;
  /// A cancel has been asked for, and may still wait for its commit.
  bool is_cancelling = false;
  /// The server is to be told of it.
  bool is_cancelled = false;
  /// It is to bar its route when it leaves.
  bool will_bar = false;
  /// It is a write that may run only for as long as its Sender vouches for it.
  bool is_guarded = false;
  /// Its Sender never will again. It leaves as a cancelled one does, to learn whether it has run.
  bool is_void = false;
  /// These three are as in the message Call, but by the client's clock.
  bool follows_deadline = false;
  std::uint16_t patience_us = 0;
  Instant deadline = Instant::max();
  /// A write leaves once this is committed.
  Mark causes;
  Route* route = nullptr;
  /// These two are set when it passes the gate.
  Ticket ticket;
  Instant released_at;
  /// Once it is sent: how many messages the outbox had sent before the one that carries it.
  std::uint64_t flight = 0;
  ListHook in_gate;
  ListHook in_outbox;
  /// An encoded Request.
  std::string request;
  /// An encoded Outcome, once it is answered.
  std::string reply;
};

/// Whoever makes calls.
class Sender {
 public:
  /// Once for each call, and never inside a call to the gate. It may destroy the gate.
  virtual void on_answer(Rpc& rpc, Answer::Kind kind) = 0;
  /// Until when a guarded write may run. It is asked as that is about to leave, and again if it
  /// came too late. With no answer the write waits, until Gate::look_again.
  virtual std::optional<Instant> vouch_for(Rpc& /*rpc*/) { return Instant::max(); }

 protected:
  ~Sender() = default;
};

/// One caller's way to one server. Calls leave by it in the order in which they passed the gate.
struct Route {
  Channel& channel;
  const Caller& caller;
  Sender& sender;
  List<Rpc, &Rpc::in_outbox> queued;
  /// How many are sent and unanswered, those that may wait apart.
  std::uint32_t in_flight = 0;
  /// In one of the outbox's two queues, while it has calls queued.
  ListHook turn;
};

}  // namespace perdure::calls
