// Times one ledger and one client, in this process, over TLS on loopback and with real syncs.
//
//   kit_bench EMPTY_FOLDER [replicated]
//
// A replicated ledger's records are committed at once, in memory. A standby applies them
// afterwards.

#include <fmt/core.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <random>

#include "base/invariant.h"
#include "calls/blocking_client.h"
#include "io/timer.h"
#include "kit/copies/copy.h"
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

class InstantLog final : public volumes::RecordLog {
 public:
  InstantLog(io::Loop& loop, std::vector<std::string>& records, const Events& events)
      : records_(records), progress_(loop, events.on_progress) {}

  void append(volumes::Stamp, std::string record) override {
    records_.push_back(std::move(record));
    progress_.schedule();
  }
  std::uint64_t committed() const override { return records_.size(); }
  Instant prepare_reply(std::uint64_t) override { return {}; }
  bool allows(std::uint64_t, Instant) const override { return true; }
  std::string trouble() const override { return ""; }

 private:
  std::vector<std::string>& records_;
  io::Deferred progress_;
};

Result<> time_standby(kit::copies::Copy& copy, std::vector<std::string>& records, double calls) {
  const std::clock_t cpu = std::clock();
  std::size_t bytes = 0;
  for (std::size_t next = copy.state().applied.index; next < records.size(); ++next) {
    bytes += records[next].size();
    TRY(copy.apply(std::exchange(records[next], {})));
  }
  TRY(copy.flush());
  fmt::print("  a standby: CPU {:4.1f} us  {:4.0f} B of records\n", (std::clock() - cpu) / calls,
             bytes / calls);
  return {};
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

  /// Returns how many calls it has made.
  double run(std::size_t handles) {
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
        "{:8} x{:<4} {:7.0f}/s  p50 {:5} us  p99 {:5} us  p99.9 {:5} us  CPU {:4.0f} us  {:5.0f} B "
        "written\n",
        code_ == PERDURE_OP_TRANSFER ? "transfer" : "balance", handles,
        calls / ((loop_.now() - start) / 1.0s), latencies_[latencies_.size() / 2] / 1us,
        latencies_[latencies_.size() * 99 / 100] / 1us,
        latencies_[latencies_.size() * 999 / 1000] / 1us, (std::clock() - cpu) / calls,
        (bytes_written() - written) / calls);
    return calls;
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

Result<> measure(const Path& folder, bool is_replicated) {
  net::Loop loop;
  const auto network = net::make_network(loop, {net::Key(random_bytes(net::Key::secret_bytes))});
  const auto port = TRY(network->listen({"127.0.0.1", 0}));
  testing::FakeNames names;
  std::vector<std::string> records;
  std::unique_ptr<kit::copies::Copy> standby;
  volumes::OpenRecordLog open_log;
  if (is_replicated) {
    const VolumeId volume = VolumeId::random();
    TRY(kit::copies::Copy::open(folder, volume));
    standby = TRY(kit::copies::Copy::open(folder / "standby", volume));
    open_log = [&](const auto&, const auto& events) {
      records.clear();
      return std::make_unique<InstantLog>(loop, records, events);
    };
  }
  std::unique_ptr<kit::Server> server;
  for (const char* which : {"first", "second"}) {
    server.reset();
    const Instant start = loop.now();
    server = TRY(kit::serve(loop, *port, TRY(servers::open_ledger(folder)),
                            {.name = "ledger",
                             .register_server = names.registrar(),
                             .open_record_log = open_log,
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
      const double calls = Load(loop, *client, capability, code).run(handles);
      if (standby && code == PERDURE_OP_TRANSFER) TRY(time_standby(*standby, records, calls));
    }
  }
  return {};
}

}  // namespace
}  // namespace perdure

int main(int count, char** arguments) {
  const auto done = count == 2 || count == 3
                        ? perdure::measure(arguments[1], count == 3)
                        : perdure::fail(EINVAL, "usage: kit_bench EMPTY_FOLDER [replicated]");
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
