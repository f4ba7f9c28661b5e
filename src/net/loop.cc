#include "net/loop.h"

#include <fcntl.h>
#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstring>

#include "base/random.h"

namespace perdure::net {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Executor = asio::io_context::executor_type;
using Timer = asio::basic_waitable_timer<std::chrono::steady_clock,
                                         asio::wait_traits<std::chrono::steady_clock>, Executor>;
using Descriptor = asio::posix::basic_stream_descriptor<Executor>;
using Signals = asio::basic_signal_set<Executor>;

/// A task and the Asio object that triggers it. Its Hold owns it, and so does a running callback.
template <typename Source>
struct Trigger {
  Trigger(asio::io_context& context, auto subject, Task to_run)
      : source(context, subject), task(std::move(to_run)) {}

  Source source;
  Task task;
  bool held = true;
};

template <typename Source>
void run_on_each_event(const std::shared_ptr<Trigger<Source>>& trigger) {
  auto handler = [weak = std::weak_ptr(trigger)](const error_code&, auto...) {
    const auto self = weak.lock();
    if (!self) return;
    self->task();
    if (self->held) run_on_each_event(self);
  };
  if constexpr (std::is_same_v<Source, Descriptor>) {
    trigger->source.async_wait(Descriptor::wait_read, std::move(handler));
  } else {
    trigger->source.async_wait(std::move(handler));
  }
}

class PoolWorker final : public io::Worker {
 public:
  PoolWorker(asio::io_context& loop, std::string_view name, int threads)
      : loop_(loop), name_(name.substr(0, thread_name_bytes_max)), pool_(threads) {}

  void run(Task work, Task done) override {
    asio::post(
        pool_, [this, work = std::move(work), done = lifetime_.guard(std::move(done))]() mutable {
          [[maybe_unused]] thread_local const int named =
              ::pthread_setname_np(::pthread_self(), name_.c_str());
          work();
          asio::post(loop_, [work = std::move(work), done = std::move(done)]() mutable { done(); });
        });
  }

 private:
  static constexpr std::size_t thread_name_bytes_max = 15;

  asio::io_context& loop_;
  std::string name_;
  Lifetime lifetime_;
  asio::thread_pool pool_;
};

}  // namespace

struct Loop::State {
  /// Drawn from the kernel in bulk, and used from the end.
  std::string entropy;
  asio::io_context context{1};
  asio::executor_work_guard<Executor> keep_running{context.get_executor()};
};

Loop::Loop() : state_(std::make_unique<State>()) {}
Loop::~Loop() = default;

void Loop::run() {
  state_->context.run();
  state_->context.restart();
}

void Loop::stop() { state_->context.stop(); }

boost::asio::io_context& Loop::asio() { return state_->context; }

Instant Loop::now() const { return std::chrono::steady_clock::now(); }

Duration Loop::wall_time() const { return std::chrono::system_clock::now().time_since_epoch(); }

std::uint64_t Loop::random() {
  std::string& entropy = state_->entropy;
  std::uint64_t number = 0;
  if (entropy.empty()) entropy = random_bytes(32 * sizeof number);
  std::memcpy(&number, &entropy[entropy.size() - sizeof number], sizeof number);
  entropy.resize(entropy.size() - sizeof number);
  return number;
}

void Loop::post(Task task) { asio::post(state_->context, std::move(task)); }

Hold Loop::after(Duration delay, Task task) {
  auto trigger = std::make_shared<Trigger<Timer>>(state_->context, delay, std::move(task));
  trigger->source.async_wait([weak = std::weak_ptr(trigger)](const error_code&) {
    if (const auto self = weak.lock()) std::exchange(self->task, nullptr)();
  });
  return Hold([trigger = std::move(trigger)] {});
}

Hold Loop::watch(int fd, Task task) {
  auto trigger = std::make_shared<Trigger<Descriptor>>(state_->context, fd, std::move(task));
  // Asio's first wait makes the file non-blocking, which would surprise whoever shares it.
  const int flags = ::fcntl(fd, F_GETFL);
  run_on_each_event(trigger);
  if ((flags & O_NONBLOCK) == 0) ::fcntl(fd, F_SETFL, flags);
  return Hold([trigger = std::move(trigger)] {
    trigger->held = false;
    trigger->source.release();
  });
}

Hold Loop::on_signal(int signal, Task task) {
  auto trigger = std::make_shared<Trigger<Signals>>(state_->context, signal, std::move(task));
  run_on_each_event(trigger);
  return Hold([trigger = std::move(trigger)] { trigger->held = false; });
}

std::unique_ptr<io::Worker> Loop::make_worker(std::string_view name, int threads) {
  return std::make_unique<PoolWorker>(state_->context, name, threads);
}

}  // namespace perdure::net
