#include "serving/child_launcher.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <list>

#include "site/launch.h"
#include "site/precedence.h"

namespace perdure::serving {
namespace {

constexpr std::int64_t last_line_bytes_max = 500;

/// One server's process. Its calls block.
class Child {
 public:
  Result<> start(std::vector<std::string> words, std::string_view input, const Path& log) {
    TRY(make_folders(log.parent_path()));
    log_ = TRY(site::open_log(log));
    log_start_ = ::lseek(log_.get(), 0, SEEK_END);
    const Fd text(::memfd_create("site.toml", MFD_CLOEXEC));
    if (text.get() < 0) return fail_errno("cannot pass on site.toml");
    TRY(write_at(text.get(), 0, input));
    pid_ = TRY(site::spawn_self(std::move(words), text, log_));
    ending_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
    return ending_.get() < 0 ? fail_errno("cannot watch it") : Result<>();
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
    if (WIFSIGNALED(status)) return fmt::format("was ended by signal {}", WTERMSIG(status));
    return fmt::format("exited with status {} ({})", WEXITSTATUS(status), complaint());
  }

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
  Fd ending_;
  Fd log_;
  std::int64_t log_start_ = 0;
};

class ChildLauncher final : public hosting::Launcher {
 public:
  ChildLauncher(const site::PartContext& node, const std::string& site_text)
      : node_(node), site_text_(site_text) {}

  ~ChildLauncher() override {
    spawner_.reset();
    for (const auto& run : runs_) run->child.kill();
    for (const auto& run : runs_) run->child.reap();
  }

  Hold launch(const Order& order, Events events) override {
    const auto run = runs_.emplace_back(std::make_shared<Run>(std::move(events)));
    // A child is killed when the thread that made it ends, so these last as long as the node.
    if (!spawner_) spawner_ = node_.loop->make_worker("spawn", 2);
    spawner_->compute(
        [run, words = command_for(order), input = site_text_, log = log_of(order.settings.name())] {
          // The child inherits that, and so loads ahead of the programs too.
          site::outrank_programs();
          return run->child.start(words, input, log);
        },
        [this, run](const Result<>& started) { on_spawned(*run, started); });
    return Hold([weak = std::weak_ptr(run)] {
      const auto held = weak.lock();
      if (!held) return;
      held->is_wanted = false;
      if (held->watch) held->child.kill();
    });
  }

  [[nodiscard]] Path log_of(const std::string& name) const override {
    return node_.part.dir() / "servers" / (name + ".log");
  }

  [[nodiscard]] std::function<void()> expediter() const override { return site::outrank_programs; }

 private:
  struct Run {
    Events events;
    /// It is the spawner's until it is watched.
    Child child;
    Hold watch;
    bool is_wanted = true;
  };

  [[nodiscard]] std::vector<std::string> command_for(const Order& order) const {
    return {"serve",
            "copy",
            "--name=" + order.settings.name(),
            "--kind=" + order.settings.kind(),
            "--site-file=" + node_.site.file.string(),
            "--owner=" + node_.port->address().text(),
            "--folder=" + order.folder.string(),
            fmt::format("--ticket={}", order.ticket)};
  }

  void on_spawned(Run& run, const Result<>& started) {
    if (!started || !run.is_wanted) run.child.kill();
    if (!started) {
      run.child.reap();
      return end(run, "could not be started: " + started.error().message);
    }
    run.watch = node_.loop->watch(run.child.ending(), [this, &run] { end(run, run.child.reap()); });
    run.events.on_started(run.child.pid());
  }

  void end(Run& run, const std::string& how) {
    auto on_ended = std::move(run.events.on_ended);
    std::erase_if(runs_, [&](const auto& each) { return each.get() == &run; });
    on_ended(how);
  }

  const site::PartContext& node_;
  const std::string& site_text_;
  std::list<std::shared_ptr<Run>> runs_;
  std::unique_ptr<io::Worker> spawner_;
};

}  // namespace

std::unique_ptr<hosting::Launcher> make_child_launcher(const site::PartContext& node,
                                                       const std::string& site_text) {
  return std::make_unique<ChildLauncher>(node, site_text);
}

}  // namespace perdure::serving
