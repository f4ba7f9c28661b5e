// One node against the 1,470 servers that it calls on a full site: what it costs to reach them all,
// and then to call them. It needs root, for a network namespace in which to count packets.
//
// The node is the real call client. A server is the kit's front, and answers at once. The servers
// together do the work that one machine's servers do for the whole site, so "far" is that machine's
// other cost. A few processes host them all, so it leaves out some of the wake-ups.

#include <malloc.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <random>

#include "base/invariant.h"
#include "kit/core/front.h"
#include "net/network.h"
#include "tests/kit/support/fake_names.h"

namespace perdure {
namespace {

constexpr int server_count = 1470;
constexpr int machine_count = 300;
constexpr int host_processes = 3;
/// One node's 133 processes have 20 handles each, and make 5 calls a second.
constexpr int probe_count = 2660;
constexpr double calls_per_s = 665;
constexpr int steady_calls = 2000;
constexpr std::size_t payload_bytes = 512;
constexpr int bulk_calls = 200;

const net::Key site_key(random_bytes(net::Key::secret_bytes));

std::string name_of(int server) { return fmt::format("server-{}", server); }
io::Address address_of(int server) {
  const int machine = server % machine_count;
  return {fmt::format("127.1.{}.{}", machine / 100, machine % 100 + 1),
          static_cast<std::uint16_t>(1000 + server / machine_count)};
}
names::Position first_position() {
  names::Position position;
  position.set_incarnation(1);
  return position;
}

class Server {
 public:
  Server(io::Loop& loop, io::Network& network, int number)
      : port_(network.listen(address_of(number)).value()) {
    kit::Identity identity;
    identity.set_name(name_of(number));
    identity.set_volume("volume");
    front_.emplace(loop, *port_, identity, lineage_,
                   kit::Front::Events{.on_work = [this] { answer(); }});
  }

 private:
  void answer() {
    kit::Replies replies;
    for (kit::Arrival& arrival : front_->take()) {
      if (arrival.header.kind == kit::Arrival::Kind::call) {
        replies.answer(arrival, calls::Answer::OUTCOME, "");
      }
      replies.acknowledge(arrival);
    }
    front_->gather(replies);
    front_->send();
  }

  std::unique_ptr<io::Port> port_;
  kit::Lineage lineage_{{}, first_position()};
  std::optional<kit::Front> front_;
};

void host_servers(int share, const std::function<void()>& on_ready) {
  net::Loop loop;
  const auto network = net::make_network(loop, {site_key});
  std::deque<Server> servers;
  for (int number = share; number < server_count; number += host_processes) {
    servers.emplace_back(loop, *network, number);
  }
  on_ready();
  loop.run();
}

/// Returns once the child says that it is ready. It dies with this process.
pid_t spawn(const std::function<void(const std::function<void()>&)>& run) {
  std::array<int, 2> ends{};
  INVARIANT(::pipe(ends.data()) == 0);
  const Fd reader(ends[0]);
  Fd writer(ends[1]);
  const pid_t child = ::fork();
  if (child == 0) {
    ::prctl(PR_SET_PDEATHSIG, SIGKILL);
    run([&] { writer = {}; });
    std::_Exit(0);
  }
  writer = {};
  INVARIANT(read_all(reader.get()));
  return child;
}

Duration cpu_of(pid_t process) {
  clockid_t clock{};
  timespec used{};
  INVARIANT(::clock_getcpuclockid(process, &clock) == 0 && ::clock_gettime(clock, &used) == 0);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

std::int64_t packets() {
  std::ifstream devices("/proc/self/net/dev");
  std::string word;
  while (devices >> word && word != "lo:") {
  }
  std::int64_t bytes = 0;
  std::int64_t count = 0;
  devices >> bytes >> count;
  return count;
}

struct Usage {
  explicit Usage(const std::vector<pid_t>& far_side) {
    for (const pid_t process : far_side) far += cpu_of(process);
  }

  std::int64_t packets = perdure::packets();
  std::int64_t heap = static_cast<std::int64_t>(::mallinfo2().uordblks);
  Duration near = cpu_of(0);
  Duration far{};
};

class Node {
 public:
  Node() {
    for (int server = 0; server < server_count; ++server) {
      names::Entry entry;
      entry.set_name(name_of(server));
      entry.set_volume("volume");
      *entry.mutable_position() = first_position();
      entry.set_address(address_of(server).text());
      entry.set_running(true);
      names_.publish(entry);
    }
  }

  /// Each of these returns the latencies of its calls, in order of size.
  std::vector<Duration> probe_all() {
    for (int probe = 0; probe < probe_count; ++probe) send(probe % server_count, 0, loop_.now());
    return finish(probe_count);
  }
  std::vector<Duration> call_at_random() {
    offer(steady_calls);
    return finish(steady_calls);
  }
  std::vector<Duration> send_bulk() {
    for (int call = 0; call < bulk_calls; ++call) send(0, 1 << 20, loop_.now());
    return finish(bulk_calls);
  }

  /// Lets late acknowledgements pass.
  void rest() {
    const Hold end = loop_.after(300ms, [this] { loop_.stop(); });
    loop_.run();
  }

 private:
  void offer(int count) {
    if (count == 0) return;
    const auto gap = std::exponential_distribution(calls_per_s)(random_) * 1s;
    next_ = loop_.after(std::chrono::duration_cast<Duration>(gap), [this, count] {
      send(static_cast<int>(random_() % server_count), payload_bytes, loop_.now());
      offer(count - 1);
    });
  }

  void send(int server, std::size_t bytes, Instant now) {
    auto request = std::make_shared<calls::Request>();
    request->set_process(process_.bytes());
    request->set_handle(server + 1);
    *request->mutable_operation() =
        calls::make_operation(PERDURE_OP_PROBE, {}, {std::string(bytes, 'x')});
    sent_.push_back(now);
    session_->send(CallId{sent_.size() - 1}, name_of(server), std::move(request));
  }

  void on_outcome(CallId call, const calls::Outcome& /*outcome*/) {
    latencies_.push_back(loop_.now() - sent_[call.value()]);
    if (latencies_.size() == awaited_) loop_.stop();
  }

  std::vector<Duration> finish(std::size_t count) {
    awaited_ = count;
    loop_.run();
    std::ranges::sort(latencies_);
    return std::exchange(latencies_, {});
  }

  net::Loop loop_;
  std::unique_ptr<io::Network> network_ = net::make_network(loop_, {site_key});
  testing::FakeNames names_;
  std::unique_ptr<calls::Client> client_ = calls::make_client(loop_, *network_, names_.subscribe());
  ProcessId process_ = ProcessId::random();
  std::unique_ptr<calls::Session> session_ = client_->open_session(
      {.process = process_}, {.on_outcome = std::bind_front(&Node::on_outcome, this)});
  std::vector<Instant> sent_;
  std::vector<Duration> latencies_;
  std::size_t awaited_ = 0;
  std::minstd_rand random_{std::random_device()()};
  Hold next_;
};

void measure(const std::vector<pid_t>& far_side) {
  Node node;
  const Usage start(far_side);
  const Duration reached = node.probe_all().back();
  node.rest();
  const Usage connected(far_side);
  fmt::print("reach: {} ms, CPU near {} far {} ms, {} packets, heap {} KiB\n", reached / 1ms,
             (connected.near - start.near) / 1ms, (connected.far - start.far) / 1ms,
             connected.packets - start.packets, (connected.heap - start.heap) >> 10);

  const std::vector<Duration> latencies = node.call_at_random();
  node.rest();
  const Usage end(far_side);
  fmt::print("a call: p50 {} p99 {} us, CPU near {} far {} us, {:.1f} packets\n",
             latencies[steady_calls / 2] / 1us, latencies[steady_calls * 99 / 100] / 1us,
             (end.near - connected.near) / steady_calls / 1us,
             (end.far - connected.far) / steady_calls / 1us,
             static_cast<double>(end.packets - connected.packets) / steady_calls);
  fmt::print("bulk: {:.0f} MiB/s\n", bulk_calls / (node.send_bulk().back() / 1.0s));
}

Result<> run() {
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);
  if (::unshare(CLONE_NEWNET) != 0 || std::system("ip link set lo up mtu 1500") != 0) {
    return fail(EPERM, "this needs root and iproute2");
  }

  std::vector<pid_t> far_side(host_processes);
  for (int share = 0; share < host_processes; ++share) {
    far_side[share] = spawn(std::bind_front(host_servers, share));
  }
  measure(far_side);
  return {};
}

}  // namespace
}  // namespace perdure

int main() {
  const auto done = perdure::run();
  if (!done) fmt::print(stderr, "{}\n", done.error().message);
  return done ? 0 : 1;
}
