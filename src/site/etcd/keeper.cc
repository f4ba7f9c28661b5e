#include "site/etcd/keeper.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <future>
#include <thread>

#include "io/disk.h"
#include "site/context.h"
#include "site/etcd/admission.h"
#include "site/etcd/member.h"
#include "site/etcd/opening.h"
#include "site/etcd/promotion.h"
#include "site/etcd/review.h"
#include "site/identity/mount_watch.h"
#include "site/identity/part_folder.h"
#include "site/lifecycle/launch.h"
#include "site/monitoring/exporter.h"

namespace perdure::site {
namespace {

constexpr std::string_view rollback_panic = "panic: tocommit(";
constexpr std::string_view removal_notice = "the member has been permanently removed";
/// One member has told an empty one that it had never run, and another knows better.
constexpr std::string_view stale_admission = "has already been bootstrapped";
constexpr Duration stale_admission_pause = 1s;
constexpr std::string_view no_space = "no space left on device";
constexpr std::string_view no_quota = "disk quota exceeded";
/// Go's words for the errors that a new start with the same data may not meet.
constexpr std::array<std::string_view, 7> machine_troubles{
    "address already in use", "cannot assign requested address",
    "too many open files",    "cannot allocate memory",
    "permission denied",      "read-only file system",
    "file already locked"};
constexpr std::uint64_t full_below_bytes = 4 << 20;

/// On a thread of its own, since it blocks, and etcd stalls unless its messages are read. The
/// thread ends with the process.
std::future<std::string_view> start_review(const Site& site, const Part& member,
                                           std::shared_ptr<std::atomic<bool>> has_answered) {
  std::packaged_task<std::string_view()> review(
      [site, member, has_answered = std::move(has_answered)] {
        for (;; std::this_thread::sleep_for(1s)) {
          if (const Result<Context> context = Context::open(site))
            return Review(*context, member).run([&] { *has_answered = true; });
        }
      });
  std::future<std::string_view> verdict = review.get_future();
  std::thread(std::move(review)).detach();
  return verdict;
}

class Keeper {
 public:
  /// etcd's messages come on standard input.
  Keeper(const Context& context, const Part& member, net::KeySet keys, pid_t etcd)
      : context_(context), member_(member), keys_(std::move(keys)), etcd_(etcd) {}

  Result<> run() {
    TRY(exit_if_folder_goes(context_.site, member_, [etcd = etcd_] {
      if (::getppid() == etcd) ::kill(etcd, SIGKILL);
    }));
    const Hold relaying = context_.loop->watch(STDIN_FILENO, [this] { relay(); });
    look();
    std::optional<Promotion> promotion(std::in_place, context_, member_);
    context_.loop->run();
    promotion.reset();
    exporter_.reset();
    service_.reset();
    port_.reset();
    if (condemned_for_.empty() && !has_killed_ && !was_admitted_wrongly_ &&
        !has_died_of_full_disk()) {
      return {};
    }

    if (!restarting_) restarting_ = announce_start(member_);
    if (was_admitted_wrongly_) std::this_thread::sleep_for(stale_admission_pause);
    while (holder_of(member_) == etcd_) std::this_thread::sleep_for(2ms);
    if (!condemned_for_.empty() && !is_condemnation_noted_) {
      const Fd lock = TRY(lock_folder(member_));
      TRY(set_data_aside(member_, condemned_for_));
    }
    TRY(Launched::start(context_.site, member_));
    return {};
  }

 private:
  /// One that has never made its log would only fail again, and its starter says why. A death can
  /// free room, so the disk need not be full any more.
  [[nodiscard]] bool has_died_of_full_disk() const {
    return saw_death_ && lacks_room() && has_log(member_);
  }

  [[nodiscard]] bool lacks_room() const {
    const auto disk = io::space_of(member_.dir());
    return saw_no_space_ || (disk && disk->free_bytes < full_below_bytes);
  }

  void relay() {
    std::array<char, 4096> buffer{};
    const ssize_t size = TEMP_FAILURE_RETRY(::read(STDIN_FILENO, buffer.data(), buffer.size()));
    if (size < 0 && errno == EAGAIN) return;
    if (size <= 0) {
      on_line(unread_);
      return context_.loop->stop();
    }
    unread_.append(buffer.data(), size);
    for (std::size_t end = 0; (end = unread_.find('\n')) != std::string::npos;) {
      on_line(std::string_view(unread_).substr(0, end + 1));
      unread_.erase(0, end + 1);
    }
  }

  void on_line(std::string_view line) {
    if (line.contains(removal_notice)) condemn("this member was removed from the cluster");
    if (line.starts_with(R"({"level":"warn")")) return;
    std::ignore = write_all(STDERR_FILENO, line);
    if (line.starts_with(rollback_panic)) condemn("this member's disk is old");
    was_admitted_wrongly_ |= line.contains(stale_admission);
    saw_no_space_ |= line.contains(no_space) || line.contains(no_quota);
    saw_machine_trouble_ |= std::ranges::any_of(
        machine_troubles, [&](std::string_view trouble) { return line.contains(trouble); });
    // A bad page of its mapped database is a fault.
    if (line.starts_with("panic: ") || line.contains(R"("level":"fatal")") ||
        line.starts_with("fatal error: fault")) {
      on_death();
    }
  }

  /// etcd has many ways to say that its data is damaged, so that is the cause unless it names
  /// another.
  void on_death() {
    saw_death_ = true;
    saw_no_space_ = lacks_room();
    if (!saw_no_space_ && !saw_machine_trouble_ && has_log(member_))
      condemn("this member has died of its data");
  }

  /// At once, since systemd kills this process as soon as etcd has ended.
  void condemn(std::string_view why) {
    if (!condemned_for_.empty()) return;
    condemned_for_ = why;
    restarting_ = announce_start(member_);
    is_condemnation_noted_ = condemn_data(member_, why).has_value();
  }

  void look() {
    // The last keeper may still have the port.
    if (!port_) listen();
    timer_ = context_.loop->after(port_ ? 1000ms : 50ms, [this] { look(); });
    if (::getppid() == etcd_) settle_move(member_);
    if (verdict_.valid() && verdict_.wait_for(0s) == std::future_status::ready &&
        ::getppid() == etcd_) {
      condemn(verdict_.get());
      ::kill(etcd_, SIGKILL);
    }
    if (!*has_answered_ && ::getppid() == etcd_) {
      const auto opening = Opening::of(member_, etcd_, context_.loop->now() - began_at_);
      if (opening && opening->is_runaway()) {
        condemn("this member takes more memory or CPU time to open than sound data would");
        ::kill(etcd_, SIGKILL);
      }
    }
    // A key file that was copied here by hand. The others have retired this member's key, so it has
    // no turn to wait for.
    context_.keys.reread();
    if (std::ranges::count(context_.keys.keys(), keys_.keys.front()) == 0) restart();
  }

  void listen() {
    auto port = context_.network->listen(address_of(member_.address, Door::keeper));
    if (!port) return;
    port_ = std::move(*port);
    exporter_.emplace(context_, *port_, member_,
                      Exporter::Sources{.report = std::bind_front(&Keeper::report, this)});
    service_.emplace(*context_.loop, *port_,
                     PartService::Options{.name = member_.name,
                                          .key_file = context_.site.key_file,
                                          .keys = context_.keys,
                                          .fixed_keys = keys_.ids(),
                                          .on_keys_taken = [this] { restart(); }});
  }

  void report(metrics::Page& page) const {
    page.gauge("perdure_etcd_frozen", "1 if a signal has frozen etcd.", is_frozen(etcd_) ? 1 : 0);
  }

  void restart() {
    if (context_.keys.held() == keys_ || ::getppid() != etcd_) return;
    fmt::print(stderr, "perdure: restarting etcd with key {}\n", context_.keys.held().ids().text());
    restarting_ = announce_start(member_);
    has_killed_ = ::kill(etcd_, SIGKILL) == 0;
  }

  const Context& context_;
  const Part& member_;
  net::KeySet keys_;
  pid_t etcd_;
  Instant began_at_ = context_.loop->now();
  std::shared_ptr<std::atomic<bool>> has_answered_ = std::make_shared<std::atomic<bool>>();
  std::future<std::string_view> verdict_ = start_review(context_.site, member_, has_answered_);
  Fd restarting_;
  /// The start of a line.
  std::string unread_;
  /// Why its data is of no more use, or empty. A full disk may not take a note of that.
  std::string_view condemned_for_;
  bool is_condemnation_noted_ = false;
  bool saw_death_ = false;
  bool saw_no_space_ = false;
  bool saw_machine_trouble_ = false;
  bool was_admitted_wrongly_ = false;
  bool has_killed_ = false;
  std::unique_ptr<io::Port> port_;
  std::optional<PartService> service_;
  /// For viewers, whom etcd itself refuses.
  std::optional<Exporter> exporter_;
  Hold timer_;
};

[[noreturn]] void keep(const Site& site, const Part& member, const net::KeySet& keys, pid_t etcd) {
  // etcd would die of a broken pipe if this ended first.
  std::ignore = std::signal(SIGINT, [](int) {});
  std::ignore = std::signal(SIGTERM, [](int) {});
  ::fcntl(STDIN_FILENO, F_SETFL, O_NONBLOCK);
  const Result<Context> context = Context::open(site, net::KeyRing::Rereads::never);
  const Result<> kept =
      context ? Keeper(*context, member, keys, etcd).run() : std::unexpected(context.error());
  if (!kept) fmt::print(stderr, "perdure: {}\n", kept.error().message);
  ::_exit(0);
}

}  // namespace

Result<> start_keeper(const Site& site, const Part& member, const net::KeySet& keys) {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  const Fd heard(ends[0]);
  const Fd said(ends[1]);
  const pid_t self = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return fail_errno("cannot fork");
  if (child == 0) {
    ::dup2(heard.get(), STDIN_FILENO);
    ::closefrom(STDERR_FILENO + 1);
    keep(site, member, keys, self);
  }
  ::dup2(said.get(), STDERR_FILENO);
  return {};
}

}  // namespace perdure::site
