#include "servers/proxy/proxy.h"

#include <sys/eventfd.h>

#include <cstring>
#include <list>
#include <thread>

#include "base/random.h"
#include "base/threads.h"
#include "kit/postgres/parameters.h"
#include "kit/sqlite/open.h"
#include "metrics/page.h"
#include "servers/proxy/session.h"
#include "servers/proxy/turns.h"

namespace perdure::servers {
namespace proxy {
namespace {

using Stop = Mailbox::Stop;

/// Above 0, and far below the largest.
std::int64_t random_number() {
  std::uint64_t bits = 0;
  std::memcpy(&bits, random_bytes(sizeof bits).data(), sizeof bits);
  return static_cast<std::int64_t>(bits >> 2) + 1;
}

Result<Fd> make_eventfd() {
  Fd fd(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!fd) return fail_errno("the proxy is out of descriptors");
  return fd;
}

/// Gives each conversation a thread, as PostgreSQL gives it a process.
class Proxy final : public kit::Service {
 public:
  Proxy(const kit::postgres::Library& pq, std::function<Result<std::string>()> url,
        std::function<std::string()> site_id, const Path& folder, Fd bell)
      : upstream_(pq, std::move(url), std::move(site_id)),
        committers_(folder / "committers"),
        bell_(std::move(bell)) {}
  ~Proxy() override {
    for (Thread& thread : threads_) thread.mailbox->stop(Stop::for_now);
  }

  Result<> start(kit::Context& context) override {
    wake_server_ = context.waker();
    return committers_.load();
  }
  Result<kit::Object> attach(kit::Context& /*context*/, std::string_view /*folder*/) override {
    return kit::Object{};
  }

  Result<kit::Outcome> perform(const kit::Call& call) override {
    if (call.operation.code() == calls::conversation_turn && call.object.id != 0) {
      return take_turn(call);
    }
    if (call.code() != calls::conversation_open) return kit::unsupported(call);
    kit::Outcome outcome;
    // It only says whom to wake.
    *outcome.mutable_opened() = call.context.grant({static_cast<std::uint64_t>(random_number())});
    return outcome;
  }

  void confirm(kit::Context& context) override {
    const std::scoped_lock lock(mutex_);
    for (const std::uint64_t object : news_) context.wake_all(object);
    news_.clear();
  }

  bool is_unaffected(const kit::Call& /*read*/) override { return true; }

  /// A session removes its own committers as it ends, but after a crash there may be none. If this
  /// fails, they go when their process ends.
  void on_parting(const kit::Call& call) override {
    if (call.code() != PERDURE_OP_CLOSE) return;
    const auto found = open_.find(call.holder);
    if (found != open_.end() && !found->second.mailbox->has_ended()) return;
    if (std::vector<Path> files = committers_.files_of(call.holder); !files.empty())
      std::ignore = start_ending_committers(call, std::move(files));
  }

  void close(kit::Context& /*context*/, const kit::Holder& holder,
             const kit::Object& /*object*/) override {
    drop(holder, Stop::for_good);
  }

  /// A process's node frees its file locks only after this answer, so that their next holder sees
  /// all that it will ever have committed.
  bool must_wait(const kit::Call& call) override {
    if (call.operation.code() != PERDURE_OP_END_PROCESS) return false;
    const ProcessId process = call.holder.process;
    end_process(call.context, process);
    bool has_threads = false;
    for (const Thread& thread : threads_) {
      if (thread.process != process) continue;
      if (thread.mailbox->has_open_commit()) return true;
      has_threads |= !thread.mailbox->has_ended();
    }
    std::vector<Path> files = committers_.files_of(process);
    if (files.empty()) return false;
    // A session removes its own as it ends. If this fails, a later batch tries again.
    if (!has_threads) std::ignore = start_ending_committers(call, std::move(files));
    return true;
  }

  void end_process(kit::Context& /*context*/, ProcessId process) override {
    for (auto next = open_.lower_bound({process, HandleId{}});
         next != open_.end() && next->first.process == process;) {
      drop(next++->first, Stop::for_good);
    }
  }

  std::optional<std::vector<ProcessId>> kept_waiting() const override {
    return upstream_.outages().waiting();
  }

  void report(metrics::Page& page) const override {
    page.gauge("perdure_proxy_sessions", "Programs' connections that it is serving.", sessions_);
    upstream_.outages().report(page, sessions_ == 0);
    page.counter("perdure_proxy_rebuilds_total", "Sessions rebuilt on a new backend.",
                 upstream_.rebuilds);
    page.counter("perdure_proxy_lost_transactions_total",
                 "Rebuilds that could not redo an open transaction.", upstream_.lost_transactions);
  }

 private:
  struct Thread {
    ProcessId process;
    std::shared_ptr<Mailbox> mailbox;
    std::jthread thread;
  };
  struct Conversation {
    std::shared_ptr<Mailbox> mailbox;
    Turns turns;
  };

  Result<kit::Outcome> take_turn(const kit::Call& call) {
    const Turns::Ask ask{call.number(0), call.number(1) != 0, call.string(0)};
    auto found = open_.find(call.holder);
    if (ask.token == 0 && (found == open_.end() || !found->second.turns.is_repeat(ask))) {
      drop(call.holder, Stop::for_now);
      const std::shared_ptr<Mailbox> mailbox = TRY(start_session(call));
      found = open_.emplace(call.holder, Conversation{mailbox, {*mailbox, random_number()}}).first;
      sessions_ = open_.size();
    }
    if (found == open_.end()) return fail(ESRCH);
    Result<kit::Outcome> outcome = found->second.turns.take(ask);
    if (!outcome && outcome.error().code == ESRCH) drop(call.holder, Stop::for_now);
    return outcome;
  }

  Result<std::shared_ptr<Mailbox>> start_session(const kit::Call& call) {
    if (open_.size() >= proxy_sessions_max) {
      return fail(ENOBUFS, "a proxy serves at most {} connections", proxy_sessions_max);
    }
    return start_thread(call, [this, holder = call.holder,
                               name = std::string(call.process_name)](Mailbox& mailbox) {
      run_session(upstream_, committers_, mailbox, holder, name);
    });
  }

  Result<std::shared_ptr<Mailbox>> start_ending_committers(const kit::Call& call,
                                                           std::vector<Path> files) {
    return start_thread(call, [this, files = std::move(files),
                               name = std::string(call.process_name)](Mailbox& mailbox) {
      committers_.end_all(files, name, upstream_, mailbox);
      mailbox.end();
    });
  }

  Result<std::shared_ptr<Mailbox>> start_thread(const kit::Call& call,
                                                std::function<void(Mailbox&)> work) {
    threads_.remove_if([](const Thread& thread) { return thread.mailbox->has_ended(); });
    auto mailbox = std::make_shared<Mailbox>(TRY(make_eventfd()),
                                             std::bind_front(&Proxy::on_news, this, call.object.id),
                                             call.holder.process);
    threads_.push_back(
        {call.holder.process, mailbox, std::jthread([this, mailbox, work = std::move(work)] {
           block_signals();
           work(*mailbox);
           wake_server_();
         })});
    return mailbox;
  }

  void on_news(std::uint64_t object) {
    std::unique_lock lock(mutex_);
    news_.push_back(object);
    if (news_.size() > 1) return;
    lock.unlock();
    ::eventfd_write(bell_.get(), 1);
  }

  void drop(kit::Holder holder, Stop how) {
    if (const auto node = open_.extract(holder)) node.mapped().mailbox->stop(how);
    sessions_ = open_.size();
  }

  Upstream upstream_;
  Committers committers_;
  Fd bell_;
  std::function<void()> wake_server_;
  std::mutex mutex_;
  /// The objects whose sessions have something to say.
  std::vector<std::uint64_t> news_;
  std::map<kit::Holder, Conversation> open_;
  std::atomic<std::size_t> sessions_ = 0;
  /// Last, so that they are joined first.
  std::list<Thread> threads_;
};

}  // namespace
}  // namespace proxy

Result<kit::Program> open_proxy(const Path& folder, std::function<Result<std::string>()> url,
                                std::function<std::string()> site_id) {
  const kit::postgres::Library& pq = *TRY(kit::postgres::Library::load());
  Fd bell = TRY(proxy::make_eventfd());
  const int number = bell.get();
  kit::Program program =
      TRY(kit::sqlite::open_program(folder, "proxy", [&](kit::sqlite::Database&) {
        return std::make_unique<proxy::Proxy>(pq, std::move(url), std::move(site_id), folder,
                                              std::move(bell));
      }));
  program.bell = number;
  return program;
}

Result<> check_proxy_url(const std::string& url) {
  TRY(kit::postgres::Parameters::read_for_client(*TRY(kit::postgres::Library::load()), url, {}));
  return {};
}

}  // namespace perdure::servers
