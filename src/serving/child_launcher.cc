#include "serving/child_launcher.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <list>
#include <map>
#include <ranges>

#include "base/anchor.h"
#include "io/multiplexer.h"
#include "io/timer.h"
#include "net/local_link.h"
#include "serving/server_host.h"
#include "serving/server_host.pb.h"
#include "site/config/site_file.h"
#include "site/identity/mount_watch.h"
#include "site/lifecycle/launch.h"
#include "site/lifecycle/precedence.h"

namespace perdure::serving {
namespace {

constexpr std::int64_t last_line_bytes_max = 500;

// Counted in ticks and not in time, so that a node that was stalled does not blame its host.
constexpr Duration tick_period = 500ms;
/// A host is killed if it ignores an order to stop a server, or cannot carry it out, for so long.
constexpr int silent_ticks_max = 4;
constexpr int stop_ticks_max = 30;
/// After a host has failed, a start of any of its servers gets a process of its own for so long.
/// One that is killed twice within this time has failed too, perhaps for lack of memory.
constexpr Duration isolation_time = 10min;

/// One host's process. Its calls block.
class Child {
 public:
  /// Gives this end of its trunk.
  Result<Fd> start(std::vector<std::string> words, std::string_view input, const Path& log) {
    TRY(make_folders(log.parent_path()));
    log_ = TRY(site::open_log(log));
    log_start_ = ::lseek(log_.get(), 0, SEEK_END);
    const Fd text(::memfd_create("site.toml", MFD_CLOEXEC));
    if (text.get() < 0) return fail_errno("cannot pass on site.toml");
    TRY(write_at(text.get(), 0, input));
    auto [ours, theirs] = TRY(net::make_local_sockets());
    pid_ = TRY(site::spawn_self(std::move(words), text, log_, anchor_fd(), theirs.get()));
    ending_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
    if (!ending_) return fail_errno("cannot watch it");
    return std::move(ours);
  }

  [[nodiscard]] pid_t pid() const { return pid_; }
  /// It is readable once the process has ended.
  [[nodiscard]] int ending() const { return ending_.get(); }
  void kill() const {
    if (pid_ > 0) ::kill(pid_, SIGKILL);
  }

  /// Waits for it to end, and says how it has.
  std::string reap() {
    int status = 0;
    if (pid_ <= 0) return "";
    while (::waitpid(pid_, &status, 0) < 0 && errno == EINTR) {
    }
    pid_ = 0;
    was_killed_ = WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL;
    if (WIFSIGNALED(status)) return fmt::format("was ended by signal {}", WTERMSIG(status));
    return fmt::format("exited with status {} ({})", WEXITSTATUS(status), complaint());
  }
  /// Whether `reap` found that SIGKILL had ended it.
  [[nodiscard]] bool was_killed() const { return was_killed_; }

 private:
  [[nodiscard]] std::string complaint() const {
    constexpr std::string_view prefix = "perdure: ";
    const std::int64_t end = ::lseek(log_.get(), 0, SEEK_END);
    const std::int64_t start = std::max(log_start_, end - 2 * last_line_bytes_max);
    const std::string tail = read_at(log_.get(), start, 2 * last_line_bytes_max).value_or("");
    const std::size_t found = tail.rfind(prefix);
    if (found == std::string::npos) return "see its log";
    const std::size_t first = found + prefix.size();
    return tail.substr(first, tail.find('\n', first) - first);
  }

  pid_t pid_ = 0;
  bool was_killed_ = false;
  Fd ending_;
  Fd log_;
  std::int64_t log_start_ = 0;
};

class ChildLauncher final : public hosting::Launcher {
 public:
  ChildLauncher(const site::PartContext& node, const std::string& site_text)
      : node_(node),
        site_text_(site_text),
        serving_(node.port->serve(std::string(host_service),
                                  std::bind_front(&ChildLauncher::accept, this))) {}

  ~ChildLauncher() override {
    spawner_.reset();
    for (const Host& host : hosts_) host.child.kill();
    for (Host& host : hosts_) host.child.reap();
  }

  void prepare() override {
    const bool is_fit = shared_ != nullptr && (shared_text_ == site_text_ ||
                                               used_of(shared_text_) == used_of(site_text_));
    shared_text_ = site_text_;
    if (is_fit) return;
    if (Host* earlier = std::exchange(shared_, &spawn())) kill_if_needless(*earlier);
  }

  [[nodiscard]] bool is_prepared() const override { return shared_ != nullptr && shared_->link; }

  Hold launch(const Order& order, Events events) override {
    std::erase_if(isolated_, [&](const auto& entry) { return entry.second <= node_.loop->now(); });
    const bool is_isolated = isolated_.contains(order.folder);
    if (!is_isolated) prepare();
    Host& host = is_isolated ? spawn() : *shared_;
    if (host.watch) events.on_started(host.child.pid());
    host.servers[order.ticket] = {.folder = order.folder, .events = std::move(events)};
    ToHost message;
    message.set_ticket(order.ticket);
    message.set_name(order.settings.name());
    message.set_kind(order.settings.kind());
    message.set_folder(order.folder);
    host.send(message);
    return Hold(lifetime_.guard([this, ticket = order.ticket] { stop(ticket); }));
  }

  [[nodiscard]] Path log_of(const std::string& /*name*/) const override {
    return node_.part.dir() / "servers.log";
  }

  [[nodiscard]] Duration cpu_time() const override {
    Duration total{};
    for (const Host& host : hosts_) {
      clockid_t clock = 0;
      timespec used{};
      if (host.watch && ::clock_getcpuclockid(host.child.pid(), &clock) == 0 &&
          ::clock_gettime(clock, &used) == 0) {
        total += used.tv_sec * 1s + used.tv_nsec * 1ns;
      }
    }
    return total;
  }

  [[nodiscard]] std::function<void()> expediter() const override { return site::outrank_programs; }

 private:
  struct Server {
    Path folder;
    Events events;
    bool is_wanted = true;
    int stop_ticks = 0;
  };

  struct Host {
    void send(const ToHost& order) {
      if (link) return link->send(order.SerializeAsString());
      unsent.push_back(order);
    }
    void kill() {
      is_killed = true;
      if (watch) child.kill();
    }

    std::uint64_t ticket = 0;
    /// It is the spawner's until it is watched.
    Child child;
    Hold watch;
    bool is_killed = false;
    /// Null until it has dialled.
    std::unique_ptr<io::Link> link;
    std::vector<ToHost> unsent;
    /// Those that have not ended, by their tickets.
    std::map<std::uint64_t, Server> servers;
    /// Since an order to stop that nothing has followed.
    std::optional<int> silent_ticks;
  };

  /// What a host takes from a site.toml.
  using Used = std::tuple<std::vector<io::Address>, std::vector<io::Address>, Path, bool>;
  [[nodiscard]] Used used_of(const std::string& text) const {
    const Result<site::Site> site = site::parse_site(text, node_.site.file);
    if (!site) return {};
    return {site->addresses_of(site::Kind::names), site->addresses_of(site::Kind::node),
            site->key_file, site->audit};
  }

  Host& spawn() {
    Host& host = hosts_.emplace_back();
    // The command line takes only signed numbers.
    host.ticket = node_.loop->random() >> 1;
    // A child is killed when the thread that made it ends, so these last as long as the node.
    if (!spawner_) spawner_ = node_.loop->make_worker("spawn", 2);
    spawner_->compute([&child = host.child, words = command_for(host), input = site_text_,
                       log = log_of({})] { return child.start(words, input, log); },
                      [this, &host](Result<Fd> socket) { on_spawned(host, std::move(socket)); });
    return host;
  }

  [[nodiscard]] std::vector<std::string> command_for(const Host& host) const {
    return {"serve",
            "copies",
            "--site-file=" + node_.site.file.string(),
            "--node=" + node_.part.name,
            fmt::format("--mounts={}", site::digest_of_mounts()),
            "--owner=" + node_.port->address().text(),
            fmt::format("--ticket={}", host.ticket)};
  }

  void on_spawned(Host& host, Result<Fd> socket) {
    const Result<> started = [&]() -> Result<> {
      io::accept_trunk(*node_.port, TRY(net::make_local_link(*node_.loop, TRY(std::move(socket)))));
      return {};
    }();
    if (!started || host.is_killed) host.child.kill();
    if (!started) {
      host.child.reap();
      return end(host, "could not be started: " + started.error().message);
    }
    host.watch =
        node_.loop->watch(host.child.ending(), [this, &host] { end(host, host.child.reap()); });
    for (auto& [ticket, server] : host.servers) server.events.on_started(host.child.pid());
  }

  void accept(std::unique_ptr<io::Link> link) {
    const auto caller = callers_.insert(callers_.end(), std::move(link));
    const auto on_greeting = [this, caller](std::string_view bytes) {
      std::unique_ptr<io::Link> greeted = std::move(*caller);
      callers_.erase(caller);
      admit(std::move(greeted), parse(bytes).ticket());
    };
    (*caller)->start({.on_message = on_greeting,
                      .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
  }

  static FromHost parse(std::string_view bytes) {
    FromHost message;
    if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) message.Clear();
    return message;
  }

  void admit(std::unique_ptr<io::Link> link, std::uint64_t ticket) {
    const auto host = std::ranges::find(hosts_, ticket, &Host::ticket);
    if (host == hosts_.end() || host->link) return;
    host->link = std::move(link);
    host->link->start(
        {.on_message = [this, host](std::string_view bytes) { on_message(*host, parse(bytes)); },
         .on_close = [host](const Error&) { host->kill(); }});
    for (const ToHost& order : std::exchange(host->unsent, {})) host->send(order);
  }

  void on_message(Host& host, const FromHost& message) {
    host.silent_ticks.reset();
    auto ended = host.servers.extract(message.ticket());
    if (!ended) return;
    kill_if_needless(host);
    ended.mapped().events.on_ended(message.ending());
  }

  void stop(std::uint64_t ticket) {
    for (Host& host : hosts_) {
      const auto found = host.servers.find(ticket);
      if (found == host.servers.end()) continue;
      found->second.is_wanted = false;
      ToHost message;
      message.set_ticket(ticket);
      host.send(message);
      host.silent_ticks = host.silent_ticks.value_or(0);
      kill_if_needless(host);
      if (!tick_.is_set()) tick_.set_after(tick_period);
    }
  }

  void kill_if_needless(Host& host) const {
    const bool has_work = std::ranges::any_of(std::views::values(host.servers), &Server::is_wanted);
    if (!has_work && &host != shared_) host.kill();
  }

  void tick() {
    for (Host& host : hosts_) {
      bool is_hung = host.silent_ticks && ++*host.silent_ticks > silent_ticks_max;
      for (auto& [ticket, server] : host.servers) {
        if (server.is_wanted) continue;
        is_hung |= ++server.stop_ticks > stop_ticks_max;
        tick_.set_after(tick_period);
      }
      if (is_hung) host.kill();
      if (is_hung && &host == shared_) shared_ = nullptr;
    }
  }

  // Nothing says which server has brought a host down, so none may do it to the others again. But
  // a kill from outside blames none, and servers that are apart need a link each from every node.
  void end(Host& host, const std::string& how) {
    const Instant now = node_.loop->now();
    auto servers = std::move(host.servers);
    bool is_blameless = false;
    if (&host == shared_) {
      shared_ = nullptr;
      is_blameless =
          host.child.was_killed() && std::exchange(wary_until_, now + isolation_time) <= now;
    }
    hosts_.remove_if([&](const Host& each) { return &each == &host; });
    for (auto& [ticket, server] : servers) {
      if (!is_blameless) isolated_[server.folder] = now + isolation_time;
      server.events.on_ended(how);
    }
  }

  const site::PartContext& node_;
  const std::string& site_text_;
  std::list<Host> hosts_;
  /// The one that takes new servers, or null, and the last site.toml that it was fit for.
  Host* shared_ = nullptr;
  std::string shared_text_;
  /// Until when, by folder.
  std::map<Path, Instant> isolated_;
  /// Until then, a kill of the shared host is not the first.
  Instant wary_until_;
  std::list<std::unique_ptr<io::Link>> callers_;
  Hold serving_;
  std::unique_ptr<io::Worker> spawner_;
  /// Runs while any server is being stopped.
  io::Timer tick_{*node_.loop, [this] { tick(); }};
  Lifetime lifetime_;
};

}  // namespace

std::unique_ptr<hosting::Launcher> make_child_launcher(const site::PartContext& node,
                                                       const std::string& site_text) {
  auto launcher = std::make_unique<ChildLauncher>(node, site_text);
  // A node that has run servers will again, so their host loads while it reads its log.
  if (::access(launcher->log_of({}).c_str(), F_OK) == 0) launcher->prepare();
  return launcher;
}

}  // namespace perdure::serving
