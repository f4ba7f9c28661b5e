#include "tests/joined_sim/fleet_kernels.h"

#include <csignal>

#include "base/hash.h"
#include "base/invariant.h"
#include "outside/outside.h"

namespace perdure::joined_sim {
namespace {

using calls::make_operation;

constexpr Duration planning_time = 300ms;
constexpr Duration between_jobs = 250ms;

/// What a program does next.
enum class Stage : std::uint8_t {
  attach_ledger,
  attach_queues,
  open_queue,
  begin,
  // A worker's.
  point,
  take,
  plan,
  pay,
  // The client's.
  open_bank,
  open_account,
  send,
  rest,
  ask_balance,
  check_balance,
  idle,
};

}  // namespace

struct FleetKernels::Image {
  Stage stage = Stage::attach_ledger;
  bool is_blocked = true;
  std::vector<int> signals;
  bool is_auditing = false;
  /// It goes on once this is answered, and the time has come.
  std::optional<CallId> awaited;
  Duration due{};
  std::vector<CallId> unawaited;
  /// The ledger, the queue server and the queue.
  std::vector<HandleId> handles;
  calls::Outcome last;
  std::int64_t sent = 0;
  std::int64_t checked = 0;
};

class FleetKernels::Kernel final : public kernel::Kernel {
 public:
  Kernel(FleetKernels& factory, outside::Outside& outside, const outside::Spec& spec, Image image)
      : factory_(factory),
        outside_(outside),
        release_(spec.executable_path()),
        manner_(spec.arguments(0)),
        image_(std::move(image)),
        state_(image_.is_blocked ? State::blocked : State::ready) {}

  void attach(io::Loop& loop, Task on_stop) override {
    loop_ = &loop;
    on_stop_ = std::move(on_stop);
  }
  [[nodiscard]] State state() const override { return state_; }
  void proceed() override {
    state_ = State::executing;
    run_ = loop_->after(50us, [this] {
      state_ = State::trapped;
      on_stop_();
    });
  }
  void interrupt() override {}
  [[nodiscard]] std::uint64_t trap_fingerprint() const override {
    return hash64(static_cast<std::uint64_t>(image_.stage), image_.sent);
  }

  void step() override {
    if (!take_signals()) return;
    state_ = State::ready;
    if (manner_ != "works" && manner_ != "client") return end(std::stoi(manner_));
    if (const outside::Answer* answer = awaited_answer()) {
      image_.last = answer->outcome;
      if (answer->opened) image_.handles.push_back(*answer->opened);
      forget(*std::exchange(image_.awaited, {}));
    }
    std::erase_if(image_.unawaited, [this](CallId call) {
      return outside_.calls.answer(call) != nullptr && (forget(call), true);
    });
    const Duration now = outside_.time.read_clocks().running;
    if (!image_.awaited && now >= image_.due) act(now);
    if (image_.awaited || now < image_.due || image_.stage == Stage::idle) state_ = State::blocked;
    outside_.time.wake_at(now < image_.due ? std::optional(image_.due) : std::nullopt);
  }

  void wake() override {
    std::ignore = outside_.calls.take_news();
    if (take_signals() && (!image_.awaited || awaited_answer() != nullptr)) state_ = State::ready;
  }
  [[nodiscard]] bool can_wake() const override { return state_ == State::blocked; }
  void signal(int number) override { image_.signals.push_back(number); }
  [[nodiscard]] bool wants_preemption() const override { return false; }
  void preempt() override {}

  [[nodiscard]] Result<std::string> save(image::Snapshot&) override {
    image_.is_blocked = state_ == State::blocked;
    factory_.images_.push_back(image_);
    return std::to_string(factory_.images_.size() - 1);
  }
  [[nodiscard]] kernel::Ending ending() const override { return ending_; }

  [[nodiscard]] outside::Emulation emulation() const override { return {}; }
  void convert() override {}
  [[nodiscard]] std::vector<guest::PageKeeper*> page_keepers() override { return {}; }
  [[nodiscard]] std::vector<std::string> servers_with_locks() const override { return {}; }
  [[nodiscard]] bool has_untold_failure() const override { return false; }
  [[nodiscard]] Duration host_cpu_time() const override { return {}; }
  [[nodiscard]] int host_pid() const override { return 0; }
  [[nodiscard]] std::uint64_t resident_bytes() const override { return 0; }
  [[nodiscard]] std::vector<kernel::ThreadInfo> threads() const override { return {}; }
  [[nodiscard]] kernel::HandlePaths handle_paths() const override { return {}; }

 private:
  enum Handle : std::uint8_t { ledger, queues, jobs };

  [[nodiscard]] const outside::Answer* awaited_answer() const {
    return image_.awaited ? outside_.calls.answer(*image_.awaited) : nullptr;
  }

  void forget(CallId call) {
    if (const int error = outside_.calls.answer(call)->outcome.error(); error != 0)
      factory_.record_.violation("a call of '{}' has failed with {}", manner_, error);
    outside_.calls.forget(call);
  }

  CallId call(Handle handle, const calls::Operation& operation) {
    return outside_.calls.call(image_.handles.at(handle), operation).value();
  }

  void go(Stage next, std::optional<CallId> awaited = {}) {
    image_.stage = next;
    image_.awaited = awaited;
  }

  void act(Duration now) {
    switch (image_.stage) {
      case Stage::attach_ledger:
        return go(Stage::attach_queues, outside_.calls.attach("ledger-0", "").value());
      case Stage::attach_queues:
        return go(Stage::open_queue, outside_.calls.attach("queue-0", "").value());
      case Stage::open_queue:
        return go(Stage::begin, call(queues, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"})));
      case Stage::begin:
        if (manner_ == "works") return go(Stage::point);
        return go(Stage::open_bank, call(jobs, make_operation(PERDURE_OP_LIMIT_DELIVERIES, {1})));
      default:
        return manner_ == "works" ? work(now) : send_or_audit(now);
    }
  }

  void work(Duration now) {
    const calls::Outcome& job = image_.last;
    switch (image_.stage) {
      case Stage::point:
        outside_.control.pass_upgrade_point(outside::Takers::only_thread, false);
        return go(Stage::take);
      case Stage::take:
        return go(Stage::plan, call(jobs, make_operation(PERDURE_OP_TAKE_WAIT)));
      case Stage::plan:
        factory_.busy.insert(release_);
        image_.due = now + planning_time;
        return go(Stage::pay);
      default:
        image_.unawaited.push_back(
            call(ledger, make_operation(PERDURE_OP_TRANSFER, {1}, {"bank", job.strings(0)})));
        image_.unawaited.push_back(call(jobs, make_operation(PERDURE_OP_ACK, {job.numbers(0)})));
        return go(Stage::point);
    }
  }

  void send_or_audit(Duration now) {
    const std::string job = std::to_string(image_.sent);
    const std::string checked = std::to_string(image_.checked);
    switch (image_.stage) {
      case Stage::open_bank:
        return go(Stage::open_account,
                  call(ledger, make_operation(PERDURE_OP_OPEN_ACCOUNT, {1'000'000}, {"bank"})));
      case Stage::open_account:
        if (image_.is_auditing) return go(Stage::ask_balance);
        return go(Stage::send, call(ledger, make_operation(PERDURE_OP_OPEN_ACCOUNT, {0}, {job})));
      case Stage::send:
        ++image_.sent;
        return go(Stage::rest, call(jobs, make_operation(PERDURE_OP_ENQUEUE, {}, {job})));
      case Stage::rest:
        image_.due = now + between_jobs;
        return go(Stage::open_account);
      case Stage::ask_balance:
        if (image_.checked == image_.sent) factory_.audited = image_.sent;
        if (image_.checked == image_.sent) return go(Stage::idle);
        return go(Stage::check_balance,
                  call(ledger, make_operation(PERDURE_OP_BALANCE, {}, {checked})));
      case Stage::check_balance:
        if (image_.last.numbers(0) == 0) return go(Stage::rest);
        if (image_.last.numbers(0) > 1) factory_.record_.violation("job {} is paid twice", checked);
        ++image_.checked;
        return go(Stage::ask_balance);
      default:
        return;
    }
  }

  void end(int status) {
    ending_ = {.status = status, .has_succeeded = status == 0};
    state_ = State::ended;
  }

  /// False if one ends the program.
  bool take_signals() {
    for (const int number : std::exchange(image_.signals, {})) {
      if (number == SIGTERM) image_.is_auditing = true;
      if (number == SIGKILL) end(128 + SIGKILL);
    }
    return state_ != State::ended;
  }

  FleetKernels& factory_;
  outside::Outside& outside_;
  std::string release_;
  std::string manner_;
  Image image_;
  State state_;
  kernel::Ending ending_;
  io::Loop* loop_ = nullptr;
  Task on_stop_;
  Hold run_;
};

FleetKernels::FleetKernels(call_sim::Record& record) : record_(record) {}
FleetKernels::~FleetKernels() = default;

Result<std::unique_ptr<kernel::Kernel>> FleetKernels::create(outside::Outside& outside,
                                                             const outside::Spec& spec, Fd,
                                                             const kernel::Origin&) {
  started[spec.executable_path()].insert(spec.name());
  return std::make_unique<Kernel>(*this, outside, spec, Image());
}

Result<std::unique_ptr<kernel::Kernel>> FleetKernels::restore(outside::Outside& outside,
                                                              const outside::Spec& spec, Fd,
                                                              std::string_view saved,
                                                              image::Source&) {
  return std::make_unique<Kernel>(*this, outside, spec, images_.at(std::stoul(std::string(saved))));
}

}  // namespace perdure::joined_sim
