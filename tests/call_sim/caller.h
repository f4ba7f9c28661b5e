#pragma once

#include "calls/make_client.h"
#include "calls/relay.h"
#include "names/node_table.h"
#include "process/calls/timeouts.h"
#include "sim/tunnels.h"
#include "tests/call_sim/services.h"

namespace perdure::call_sim {

inline constexpr Duration allowance = 2s;
inline constexpr const char* server_name = "ledger-0";

/// A node's name table, call client and timeouts, with calls that need no commit.
class Caller final : private calls::Sender {
 public:
  /// `saved` stands for its disk. Without it, it starts with no table.
  explicit Caller(sim::Machine& machine,
                  const std::vector<io::Address>& nodes = {{"node-0", 1}, {"node-1", 1}},
                  std::vector<names::Entry>* saved = nullptr)
      : loop_(machine.loop()),
        port_(machine.network().listen({machine.host(), 1}).value()),
        tunnels_(machine.network()),
        paths_(loop_, machine.network(), tunnels_),
        client_(calls::make_client(
            loop_, machine.network(),
            [&](auto on_change) {
              auto table =
                  names::subscribe_node(loop_, machine.network(), *port_, replica_addresses(),
                                        cached_in(saved), std::move(on_change), nodes);
              relay_.emplace(*port_, tunnels_, *table);
              names_ = table.get();
              return table;
            },
            &paths_)) {
    servers_[server_name].route.emplace(gate_.make_route(server_name));
  }

  void call(const std::string& server = server_name, std::string_view argument = {}) {
    if (auto& route = servers_[server].route; !route) route.emplace(gate_.make_route(server));
    process::Call& call =
        table_.add(table_.prepare(process::SavedCall::SERVER, server,
                                  calls::make_operation(PERDURE_OP_ATTACH, {}, {argument})));
    call.allowance = allowance;
    gate_.admit(call, *call.server->route, {});
    timeouts_.start(call, {});
  }

  /// It uses no relay until these are told of nodes.
  [[nodiscard]] calls::Paths& paths() { return paths_; }
  [[nodiscard]] calls::Client& client() { return *client_; }
  [[nodiscard]] names::Subscriber& name_table() { return *names_; }
  [[nodiscard]] std::size_t links_relayed() const { return relay_->links(); }
  [[nodiscard]] std::size_t waiting() const { return table_.calls().size(); }

  /// When the oldest call was made that has neither an answer nor a timeout.
  [[nodiscard]] Instant waits_since() const {
    for (const process::Call& call : table_.unanswered()) {
      if (call.count) return call.released_at;
    }
    return Instant::max();
  }

  /// For each call that timed out: when it was made, and when that was.
  std::vector<std::pair<Instant, Instant>> timed_out;

 private:
  static names::Cached cached_in(std::vector<names::Entry>* saved) {
    return {.entries = saved == nullptr ? std::vector<names::Entry>() : *saved,
            .save = [saved](std::vector<names::Entry> entries) -> Result<> {
              if (saved != nullptr) *saved = std::move(entries);
              return {};
            }};
  }

  void on_answer(calls::Rpc& rpc, calls::Answer::Kind) override {
    gate_.retire(rpc, {});
    table_.answer(static_cast<process::Call&>(rpc), {});
    table_.erase(rpc.id);
  }

  io::Loop& loop_;
  std::unique_ptr<io::Port> port_;
  sim::Tunnels tunnels_;
  calls::Paths paths_;
  std::optional<calls::Relay> relay_;
  names::Subscriber* names_ = nullptr;
  std::unique_ptr<calls::Client> client_;
  process::KnownServers servers_;
  process::CallTable table_{ProcessId{1, 1}, servers_, {}};
  calls::Gate gate_{
      loop_, *client_, {.process = ProcessId{1, 1}, .shard = calls::no_shard}, *this, false};
  io::RunningClock running_clock_{loop_};
  process::Timeouts timeouts_{loop_, running_clock_, *client_, table_, gate_, [this](CallId id) {
                                process::Call& call = *table_.find(id);
                                if (timeouts_.confirm(call))
                                  timed_out.emplace_back(call.released_at, loop_.now());
                              }};
};

}  // namespace perdure::call_sim
