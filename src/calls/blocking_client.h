#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "calls/client.h"
#include "net/loop.h"

namespace perdure::calls {

/// Calls for command-line tools. It runs the loop while it waits.
///
/// It is a process with one life and no log. Each write still runs at most once, across lost
/// connections and server restarts. A server's refusal comes back as an Error.
class BlockingClient {
 public:
  /// `name` goes into audits. A call fails with ETIMEDOUT once its server has been out of reach
  /// for `patience`, and so does every later one. A write that has not run by then never does.
  BlockingClient(net::Loop& loop, Client& client, std::string name, Duration patience = 10s);
  /// Calls `end`.
  ~BlockingClient();

  void set_patience(Duration patience) { patience_ = patience; }

  /// Opens a server's root or a folder under it. A server of another `kind` is an error.
  Result<HandleId> attach(const std::string& server, std::string_view kind,
                          std::string_view folder = {});
  Result<Outcome> call(HandleId handle, Operation operation);
  /// The same, but a refusal is an Outcome too, for those that carry values.
  Result<Outcome> outcome_of(HandleId handle, Operation operation);
  /// For an operation that opens a handle.
  Result<HandleId> open(HandleId handle, Operation operation);
  struct Call {
    HandleId handle;
    Operation operation;
  };
  /// Sends them all to their one server before it waits for any. They are all reads or all
  /// writes, and each handle's run in order. A refusal is an Outcome, and stops no other call.
  Result<std::vector<Outcome>> outcomes_of(std::vector<Call> calls);
  /// The handle that such an outcome, of a call on `handle`, has opened.
  Result<HandleId> take_opened(HandleId handle, const Outcome& outcome);
  /// Another handle to what an attach has opened, whose calls need not wait for that one's.
  HandleId duplicate(HandleId attached);
  /// Asks that the call under way end with ECANCELED. For a timer or a signal on the loop.
  void cancel();
  /// Closes every handle, and frees the servers' records of this process.
  Result<> end();

 private:
  struct Handle {
    std::string server;
    Capability capability;
    std::uint64_t sequence = 0;
  };

  Result<std::vector<Outcome>> exchange(const std::string& server, std::vector<Request> requests);
  Result<Outcome> exchange_without_handle(const std::string& server, Operation operation);
  void watch(const std::string& server, Instant since, bool is_write);
  void give_up(std::unexpected<Error> failure);
  HandleId adopt(std::string server, Capability capability);

  net::Loop& loop_;
  Client& client_;
  Duration patience_;
  ProcessId process_ = ProcessId::random();
  std::unique_ptr<Session> session_;
  std::map<HandleId, Handle> handles_;
  std::set<std::string> written_to_;
  HandleId last_handle_;
  CallId last_call_;
  /// Of the calls under way.
  std::map<CallId, Outcome> outcomes_;
  /// Why a call was given up, after which sequence numbers cannot be trusted.
  std::optional<Error> broken_;
  Hold watch_;
};

/// A refusal as an Error.
Result<Outcome> unless_refused(Outcome outcome);

}  // namespace perdure::calls
