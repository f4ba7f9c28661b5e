// What a commit costs on real sockets and a real disk: stores alone, a thread for each node.
//
//   commit_bench EMPTY_FOLDER NODES RECORDS_A_SECOND_ON_EACH PATIENCE_US SECONDS

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <random>
#include <thread>

#include "coordinator/placement.h"
#include "io/timer.h"
#include "net/network.h"
#include "store/open.h"
#include "tests/store/whole_log_owner.h"

namespace perdure::store {
namespace {

constexpr std::size_t record_bytes = 400;
constexpr std::uint64_t records_kept = 500;
constexpr Duration warm_up = 1200ms;

struct Load {
  double rate = 0;
  Duration patience;
  /// Records that are due between these are timed.
  Instant from;
  Instant until;
};

/// Appends at random times to the shards that it owns, whether or not earlier records are done.
class Node final : public WholeLogOwner {
 public:
  explicit Node(NodeId self) : self_(self), chance_(self.value()) {}

  [[nodiscard]] io::Address address() const { return port_->address(); }

  /// Returns how long each record took from when it was due.
  std::vector<Duration> run(const Path& folder, Options options, const AdminRequest& creation,
                            Load load) {
    load_ = load;
    options.self = self_;
    std::filesystem::create_directories(folder);
    const auto disk = io::open_disk(folder).value();
    store_ = open(loop_, *network_, *port_, *disk, std::move(options), *this).value();
    const auto admin = network_->dial(address(), "store.admin/2");
    admin->start({.on_message = [](std::string_view) {}, .on_close = [](const Error&) {}});
    admin->send(creation.SerializeAsString());
    offer_.set(loop_.now());
    const Hold end = loop_.after(load.until + 200ms - loop_.now(), [this] { loop_.stop(); });
    loop_.run();
    store_.reset();
    return std::move(times_);
  }

 private:
  void offer_all_due() {
    Instant due = offer_.due();
    for (const Instant now = loop_.now(); due <= now;) {
      offer(due);
      const std::chrono::duration<double> gap(std::exponential_distribution(load_.rate)(chance_));
      due += std::chrono::duration_cast<Duration>(gap);
    }
    offer_.set(due);
  }

  void offer(Instant due) {
    if (uncommitted_.empty()) return;
    auto& [shard, records] =
        *std::next(uncommitted_.begin(), static_cast<int>(chance_() % uncommitted_.size()));
    const LogIndex index = store_->append(shard, payload_, {});
    store_->hurry(load_.patience);
    records.emplace_back(index, due);
    if (index.value() % records_kept == 0) store_->trim(shard, index);
  }

  void on_committed(ShardId shard, LogIndex through) override {
    auto& records = uncommitted_.at(shard);
    for (; !records.empty() && records.front().first <= through; records.pop_front()) {
      const Instant due = records.front().second;
      if (due >= load_.from && due < load_.until) times_.push_back(loop_.now() - due);
    }
  }
  void on_owned(ShardId shard, Ballot, std::vector<Record>) override { uncommitted_[shard]; }
  void on_lost(ShardId shard) override { uncommitted_.erase(shard); }
  void on_quiesce(Task done) override { done(); }
  void on_hand_over(ShardId, Task done) override { done(); }
  [[nodiscard]] bool is_recovering() const override { return false; }

  NodeId self_;
  std::mt19937_64 chance_;
  Load load_;
  const std::string payload_ = std::string(record_bytes, 'r');
  net::Loop loop_;
  std::unique_ptr<io::Network> network_ =
      net::make_network(loop_, {net::Key(std::string(net::Key::secret_bytes, 'k'))});
  std::unique_ptr<io::Port> port_ = network_->listen({"127.0.0.1", 0}).value();
  std::unique_ptr<Store> store_;
  io::Timer offer_{loop_, [this] { offer_all_due(); }};
  std::map<ShardId, std::deque<std::pair<LogIndex, Instant>>> uncommitted_;
  std::vector<Duration> times_;
};

/// So far, in microseconds and counts. The host's CPU takes in the kernel's threads, and all else.
struct Use {
  double user = 0;
  double system = 0;
  double host = 0;
  double sleeps = 0;

  static Use now() {
    rusage own{};
    ::getrusage(RUSAGE_SELF, &own);
    const auto micros = [](timeval time) {
      return (static_cast<double>(time.tv_sec) * 1e6) + static_cast<double>(time.tv_usec);
    };
    std::string name;
    std::array<double, 7> ticks{};
    std::ifstream stat("/proc/stat");
    stat >> name;
    for (double& each : ticks) stat >> each;
    const auto [user, nice, system, idle, waiting, interrupts, soft_interrupts] = ticks;
    return {micros(own.ru_utime), micros(own.ru_stime),
            (user + nice + system + interrupts + soft_interrupts) * 1e4,
            static_cast<double>(own.ru_nvcsw)};
  }
};

void measure(const Path& folder, std::size_t count, const Load& load) {
  std::deque<Node> nodes;
  Options options;
  std::vector<coordinator::NodePlace> places;
  for (std::size_t number = 0; number < count; ++number) {
    options.nodes[NodeId{number}] = nodes.emplace_back(NodeId{number}).address();
    places.push_back({NodeId{number}, std::to_string(number), std::to_string(number)});
  }
  std::vector<AdminRequest> creations(count);
  for (const ShardConfig& config :
       coordinator::place_shards(places, count * coordinator::shards_per_node)) {
    for (const std::uint64_t member : config.members()) *creations[member].add_create() = config;
  }

  std::vector<std::vector<Duration>> times(count);
  std::vector<std::jthread> threads;
  threads.reserve(count);
  for (std::size_t number = 0; number < count; ++number) {
    threads.emplace_back([&, number] {
      times[number] =
          nodes[number].run(folder / std::to_string(number), options, creations[number], load);
    });
  }
  std::this_thread::sleep_until(load.from);
  const Use before = Use::now();
  std::this_thread::sleep_until(load.until);
  const Use after = Use::now();
  threads.clear();

  std::vector<Duration> all;
  for (const auto& some : times) all.insert(all.end(), some.begin(), some.end());
  std::ranges::sort(all);
  const auto each = [&](double Use::* figure) {
    return (after.*figure - before.*figure) / static_cast<double>(all.size());
  };
  fmt::print("us a record: user {:.0f} system {:.0f} host {:.0f}; sleeps {:.2f}; p50 {} p99 {}\n",
             each(&Use::user), each(&Use::system), each(&Use::host), each(&Use::sleeps),
             all.at(all.size() / 2) / 1us, all.at(all.size() * 99 / 100) / 1us);
}

}  // namespace
}  // namespace perdure::store

int main(int argc, char** argv) {
  using namespace perdure;
  if (argc != 6) {
    fmt::print(stderr, "usage: commit_bench EMPTY_FOLDER NODES RATE PATIENCE_US SECONDS\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::warn);
  const Instant from = std::chrono::steady_clock::now() + store::warm_up;
  store::measure(
      argv[1], std::stoul(argv[2]),
      {std::stod(argv[3]), std::stol(argv[4]) * 1us, from, from + (std::stol(argv[5]) * 1s)});
}
