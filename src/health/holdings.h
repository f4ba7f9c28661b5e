#pragma once

#include <map>
#include <span>
#include <string>

#include "calls/client.h"
#include "calls/holdings.pb.h"
#include "remote/remote.pb.h"
#include "site/context.h"

/// Who holds what at the servers. No node knows that, and a viewer key may not ask.
namespace perdure::health {

/// Both are by server.
using HoldingsQueries = std::map<std::string, calls::HoldingsQuery>;
using HoldingsAnswers = std::map<std::string, Result<calls::Holdings>>;

/// Asks these servers at once. One that has not answered in a second gives an error.
class HoldingsInquiry {
 public:
  /// `done` may not destroy it.
  HoldingsInquiry(const site::Context& context, const site::Site& site,
                  const HoldingsQueries& queries, std::function<void(HoldingsAnswers)> done);

 private:
  void finish_after(Duration delay);

  io::Loop& loop_;
  std::function<void(HoldingsAnswers)> done_;
  HoldingsAnswers answers_;
  std::map<CallId, std::string> waiting_;
  std::unique_ptr<calls::Client> client_;
  std::unique_ptr<calls::Session> session_;
  Hold finishing_;
};

/// The same, for a command.
HoldingsAnswers ask_holdings(const site::Context& context, const HoldingsQueries& queries);

/// For the locks that any of these processes wait for.
[[nodiscard]] HoldingsQueries queries_for_locks(std::span<const remote::ProcessInfo> processes);
/// Adds to the `why` of each that waits for a lock who is in its way. `everyone` gives their names.
void name_lock_holders(const HoldingsAnswers& answers,
                       std::span<const remote::ProcessInfo> everyone,
                       std::span<remote::ProcessInfo> processes);

}  // namespace perdure::health
