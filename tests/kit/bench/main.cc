// Times one ledger and one client, in this process, over TLS on loopback and with real syncs.
//
//   kit_bench EMPTY_FOLDER

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <random>

#include "base/invariant.h"
#include "calls/blocking_client.h"
#include "net/network.h"
#include "servers/ledger/ledger.h"
#include "tests/kit/support/fake_names.h"

namespace perdure {
namespace {

constexpr int accounts = 200;
constexpr Duration run_time = 2s;

std::uint64_t bytes_written() {
  std::ifstream counters("/proc/self/io");
  std::string name;
  std::uint64_t count = 0;
  while (counters >> name >> count && name != "wchar:") {
  }
  return count;
}

/// Handles that each keep one call in flight, and settle it when it is answered.
class Load {
 public:
  Load(net::Loop& loop, calls::Client& client, calls::Capability root, std::uint32_t code)
      : loop_(loop), root_(std::move(root)), code_(code) {
    session_ = client.open_session(
        {.process = process_, .name = "bench", .shard = ShardId{0}, .ballot = Ballot{1}},
        {.on_outcome = [this](CallId call, const calls::Outcome& outcome) {
          on_outcome(call, outcome);
        }});
  }

  void run(std::size_t handles) {
    lanes_.resize(handles + 1);
    const Instant start = loop_.now();
    const std::clock_t cpu = std::clock();
    const std::uint64_t written = bytes_written();
    deadline_ = start + run_time;
    for (running_ = 0; running_ < handles;) send(++running_);
    loop_.run();

    std::ranges::sort(latencies_);
    const auto calls = static_cast<double>(latencies_.size());
    fmt::print(
        "{:8} x{:<4} {:7.0f}/s  p50 {:5} us  p99 {:5} us  CPU {:4.0f} us  {:5.0f} B written\n",
        code_ == PERDURE_OP_TRANSFER ? "transfer" : "balance", handles,
        calls / ((loop_.now() - start) / 1.0s), latencies_[latencies_.size() / 2] / 1us,
        latencies_[latencies_.size() * 99 / 100] / 1us, (std::clock() - cpu) / calls,
        (bytes_written() - written) / calls);
  }

 private:
  struct Lane {
    std::uint64_t sequence = 0;
    Instant sent;
  };

  void send(std::uint64_t handle) {
    const auto account = [this] { return std::to_string(random_() % accounts); };
    Lane& lane = lanes_[handle];
    auto request = std::make_shared<calls::Request>();
    *request->mutable_operation() = calls::make_operation(code_, {1}, {account(), account()});
    if (code_ == PERDURE_OP_TRANSFER) ++lane.sequence;
    request->set_process(process_.bytes());
    request->set_handle(handle);
    request->set_sequence(lane.sequence);
    *request->mutable_capability() = root_;
    lane.sent = loop_.now();
    session_->send(CallId{handle}, "ledger", std::move(request));
  }

  void on_outcome(CallId call, const calls::Outcome& outcome) {
    INVARIANT(outcome.error() == 0);
    const Lane& lane = lanes_[call.value()];
    latencies_.push_back(loop_.now() - lane.sent);
    if (lane.sequence > 0) session_->settle("ledger", HandleId{call.value()}, lane.sequence, false);
    if (loop_.now() < deadline_) return send(call.value());
    if (--running_ == 0) loop_.stop();
  }

  net::Loop& loop_;
  calls::Capability root_;
  std::uint32_t code_;
  ProcessId process_ = ProcessId::random();
  std::unique_ptr<calls::Session> session_;
  std::vector<Lane> lanes_;
  std::vector<Duration> latencies_;
  std::size_t running_ = 0;
  Instant deadline_;
  std::minstd_rand random_{std::random_device()()};
};

Result<> measure(const Path& folder) {
  net::Loop loop;
  const auto network = net::make_network(loop, {net::Key(random_bytes(net::Key::secret_bytes))});
  const auto port = TRY(network->listen({"127.0.0.1", 0}));
  testing::FakeNames names;
  std::unique_ptr<kit::Server> server;
  for (const char* which : {"first", "second"}) {
    server.reset();
    const Instant start = loop.now();
    server = TRY(kit::serve(loop, *port, TRY(servers::open_ledger(folder)),
                            {.name = "ledger",
                             .register_server = names.registrar(),
                             .on_fatal = [](const Error&) { std::abort(); }}));
    fmt::print("{} start: {:.1f} ms\n", which, (loop.now() - start) / 1.0ms);
  }

  const auto client = calls::make_client(loop, *network, names.subscribe());
  calls::BlockingClient teller(loop, *client, "teller");
  const HandleId root = TRY(teller.attach("ledger", "ledger"));
  for (int account = 0; account < accounts; ++account) {
    TRY(teller.call(root, calls::make_operation(PERDURE_OP_OPEN_ACCOUNT, {1'000'000'000},
                                                {std::to_string(account)})));
  }
  const auto capability = TRY(teller.call(root, calls::make_operation(PERDURE_OP_ATTACH))).opened();
  for (const std::uint32_t code : {+PERDURE_OP_TRANSFER, +PERDURE_OP_BALANCE}) {
    for (const std::size_t handles : {1, 16, 256}) {
      Load(loop, *client, capability, code).run(handles);
    }
  }
  return {};
}

}  // namespace
}  // namespace perdure

int main(int count, char** arguments) {
  const auto done = count == 2 ? perdure::measure(arguments[1])
                               : perdure::fail(EINVAL, "usage: kit_bench EMPTY_FOLDER");
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
