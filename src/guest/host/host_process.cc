#include "guest/host/host_process.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>
#include <csignal>
#include <cstring>
#include <tuple>

#include "base/invariant.h"
#include "guest/address_space.h"
#include "guest/host/stall_watch.h"
#include "io/loop_lock.h"

namespace perdure::guest {
namespace {

/// Starting happens off the loop, and competes with every other restore.
constexpr Duration start_patience = 60s;
/// For a stub that is only waiting for a CPU or a disk. StallWatch gives up on any other at once.
constexpr Duration flush_patience = 5s;
constexpr std::uint32_t nobody = 65534;
/// One piece of a long transfer.
constexpr std::uint64_t transfer_bytes_max = 2 << 20;
/// In a row. A lazy file's page may be evicted before the node has used it.
constexpr int misses_max = 8;

Error cancelled() { return {ECANCELED, "its life has ended"}; }

struct Refusal {
  std::string_view what;
  std::string_view remedy;
};

Refusal explain(stub::Step step) {
  switch (step) {
    case stub::Step::drop_rights:
      return {"to change to the program's user", "Give the node CAP_SETUID and CAP_SETGID"};
    case stub::Step::track_writes:
      return {"userfaultfd write protection",
              "Use a kernel with CONFIG_USERFAULTFD, and in a container Perdure's seccomp.json"};
    case stub::Step::trap_cpuid:
      return {"cpuid faulting", "In a container, use Perdure's seccomp.json"};
    case stub::Step::trap_rdtsc:
      return {"to trap rdtsc", "Use a kernel that has PR_SET_TSC"};
    case stub::Step::filter_calls:
      return {"a seccomp filter", "Use a kernel with CONFIG_SECCOMP_FILTER"};
    case stub::Step::listen:
      return {"a seccomp listener", "Run outside any sandbox that has one of its own"};
    case stub::Step::start_thread:
      return {"another thread", "Check ulimit -u, kernel.pid_max and the cgroup's pids.max"};
    case stub::Step::change_memory:
      return {"a change to the program's memory",
              "Check free memory, ulimit -v, vm.max_map_count and vm.overcommit_memory"};
    default:
      return {"one of the stub's system calls", "Check the host's limits and security policy"};
  }
}

Result<> send_files(int socket, std::span<const Fd> files) {
  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(stub::files_per_turn_max * sizeof(int))> control{};
  const msghdr message{.msg_iov = &part,
                       .msg_iovlen = 1,
                       .msg_control = control.data(),
                       .msg_controllen = CMSG_SPACE(files.size() * sizeof(int))};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  *header = {CMSG_LEN(files.size() * sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
  for (std::size_t i = 0; i < files.size(); ++i) {
    const int number = files[i].get();
    std::memcpy(CMSG_DATA(header) + i * sizeof number, &number, sizeof number);
  }
  if (::sendmsg(socket, &message, MSG_DONTWAIT | MSG_NOSIGNAL) == 1) return {};
  return fail_errno("cannot hand files to the host process");
}

}  // namespace

Result<std::unique_ptr<HostProcess>> HostProcess::start(Launcher& launcher,
                                                        const HostOptions& options) {
  const Fd shared_file = TRY(HostThread::make_file());
  std::unique_ptr<HostThread> first = TRY(HostThread::map(shared_file.get()));
  stub::Mailbox& mailbox = first->shared().mailbox;
  mailbox.change_user = ::geteuid() == 0 ? 1 : 0;
  mailbox.uid = options.uid != 0 ? options.uid : nobody;
  mailbox.gid = options.gid != 0 ? options.gid : nobody;

  std::array<int, 2> ends{};
  if (::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()) != 0) {
    return fail_errno("cannot make a channel to a host process");
  }
  const Fd ours(ends[0]);
  Fd theirs(ends[1]);
  if (options.trace >= 0 && ::fcntl(options.trace, F_SETFL, 0) != 0) {
    return fail_errno("cannot make the trace socket blocking");
  }
  const pid_t pid = TRY(launcher.spawn(theirs.get(), ours.get(), options.trace, shared_file.get()));
  theirs = Fd();

  std::unique_ptr<HostProcess> process(new HostProcess(launcher, pid, std::move(first)));
  TRY(process->fetch_doorbell(ours.get()));
  HostThread& thread = process->first_thread();
  if (!process->await_stop(thread, start_patience)) return std::unexpected(*process->lost_);
  thread.take_stop();
  return process;
}

HostProcess::HostProcess(Launcher& launcher, pid_t pid, std::unique_ptr<HostThread> first)
    : launcher_(launcher), pid_(pid), commands_(first->shared().mailbox) {
  first->id = pid;
  threads_.push_back(std::move(first));
}

Result<> HostProcess::fetch_doorbell(int channel) {
  StallWatch watch(pid_, pid_);
  pollfd readable{.fd = channel, .events = POLLIN};
  for (Duration waited = 0s; ::poll(&readable, 1, StallWatch::look_interval / 1ms) <= 0;) {
    waited += StallWatch::look_interval;
    if (waited >= start_patience) return fail(ETIMEDOUT, "the host process did not start");
    const Result<> outlook = watch.look();
    if (!outlook && ::poll(&readable, 1, 0) == 0) return outlook;
    if (io::is_job_cancelled()) return std::unexpected(cancelled());
  }
  char byte = 0;
  if (::recv(channel, &byte, 1, MSG_DONTWAIT) != 1) return std::unexpected(cause_of_exit());
  doorbell_ = Doorbell(TRY(borrow(stub::listener_fd)));
  return doorbell_.watch_for_death(pid_);
}

Result<Fd> HostProcess::borrow(int descriptor) {
  const Fd process(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
  Fd copy(process ? static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), descriptor, 0))
                  : -1);
  if (copy) return copy;
  if (errno == ESRCH || errno == EBADF) return std::unexpected(cause_of_exit());
  if (errno != EPERM) return fail_errno("cannot reach the host process's descriptors");
  return fail(EPERM,
              "the host refused pidfd_getfd. Set kernel.yama.ptrace_scope to 0 or 1, and give a "
              "node that runs as root, or in a container, CAP_SYS_PTRACE");
}

HostProcess::~HostProcess() {
  if (lost_) --launcher_.lost_count;
  lazy_mappings_.detach();
  launcher_.dispose(pid_);
}

void HostProcess::queue(const stub::Command& command) {
  instructions_.before_change(command, nullptr);
  append(command, -1);
}

void HostProcess::queue(const stub::Command& command, FileId id, const image::PinnedFile& file) {
  const bool is_code =
      command.kind == stub::Command::Kind::map && (command.protection & PROT_EXEC) != 0;
  instructions_.before_change(command, is_code ? survey_of(id, file).get() : nullptr);
  append(command, file.fd, file.lazy);
}

void HostProcess::append(const stub::Command& command, int file,
                         const std::shared_ptr<image::LazyFile>& lazy) {
  if (const Result<> passed = lazy_mappings_.pass(command, file, lazy); !passed)
    lose(passed.error());
}

void HostProcess::add_command(const stub::Command& command, int file) {
  if (commands_.is_full()) std::ignore = flush();
  if (lost_) return;
  INVARIANT(!first_thread().running());
  if (const Result<> added = commands_.add(command, file); !added) lose(added.error());
}

bool HostProcess::write_soon(image::Address address, std::string_view bytes) {
  return !lost_ && threads_.size() == 1 && commands_.add_store(address, bytes);
}

bool HostProcess::read_excerpt(image::Address address, std::span<char> into) const {
  return !lost_ && commands_.read_excerpt(address, into);
}

Result<> HostProcess::flush() {
  if (lost_) return lose(*lost_);
  HostThread& thread = first_thread();
  INVARIANT(!thread.running());
  if (const CommandQueue::Stores stores = commands_.take_stores(); !stores.ranges.empty()) {
    return write(stores.ranges, stores.bytes.data());
  }
  if (!commands_.has_commands()) return {};
  TRY(send_commands());
  thread.shared().mailbox.resume = 0;
  thread.give_turn(doorbell_, Doorbell::Cpu::same);
  TRY(await_stop(thread));
  thread.take_stop();
  return {};
}

Result<> HostProcess::send_commands() {
  if (lost_) return lose(*lost_);
  const std::vector<Fd> files = commands_.close();
  if (files.empty()) return {};
  const Result<Fd> sender = borrow(stub::sender_fd);
  if (!sender) return lose(sender.error());
  const Result<> sent = send_files(sender->get(), files);
  if (sent) return {};
  const bool is_gone = sent.error().code == EPIPE || sent.error().code == ECONNRESET;
  return lose(is_gone ? cause_of_exit() : sent.error());
}

Result<HostThread*> HostProcess::add_thread() {
  INVARIANT(threads_.size() < stub::threads_max);
  const Fd file = TRY(HostThread::make_file());
  const image::Address address = stub::shared_address + threads_.size() * stub::shared_spacing;
  HostThread& thread = *threads_.emplace_back(TRY(HostThread::map(file.get())));
  // Each thread has traps of its own, but they all have the same pages.
  instructions_.keep_on();
  append({.kind = stub::Command::Kind::share,
          .protection = PROT_READ | PROT_WRITE,
          .address = address,
          .size = sizeof(stub::Shared)},
         file.get());
  append({.kind = stub::Command::Kind::thread, .address = address}, -1);
  may_start_thread_ = true;
  TRY(flush());
  may_start_thread_ = false;
  if (thread.id == 0) thread.id = thread.shared().mailbox.thread_id;
  TRY(await_stop(thread));
  thread.take_stop();
  return &thread;
}

void HostProcess::resume(HostThread& thread, const stub::Registers& registers) {
  instructions_.before_run();
  if (!(&thread == &first_thread() ? send_commands() : flush())) return;
  INVARIANT(!thread.running());
  stub::Mailbox& mailbox = thread.shared().mailbox;
  mailbox.registers = registers;
  mailbox.interrupt_wanted = 0;
  mailbox.resume = 1;
  thread.resume(doorbell_);
}

void HostProcess::interrupt(HostThread& thread) {
  std::atomic_ref(thread.shared().mailbox.interrupt_wanted).store(1);
  if (::tgkill(pid_, thread.id, stub::interrupt_signal) != 0) {
    lose(errno == ESRCH ? cause_of_exit()
                        : fail_errno("cannot interrupt the host process").error());
  }
}

void HostProcess::listen() {
  using Kind = Doorbell::Heard::Kind;
  const Doorbell::Heard heard = lost_ ? Doorbell::Heard{} : doorbell_.listen();
  if (heard.kind == Kind::death) {
    lose(cause_of_exit());
  } else if (heard.kind == Kind::wish_for_thread && may_start_thread_) {
    may_start_thread_ = !doorbell_.grant(heard.id);
  } else if (heard.kind != Kind::nothing) {
    // Only the newest can be without an ID.
    const auto ringer = std::ranges::find_if(threads_, [&](const auto& thread) {
      return thread->id == heard.thread || thread->id == 0;
    });
    if (heard.kind != Kind::ring || ringer == threads_.end()) {
      lose_to_tampering();
      return;
    }
    (*ringer)->id = heard.thread;
    (*ringer)->on_ring(doorbell_, heard.id);
  }
}

bool HostProcess::take_stop(HostThread& thread) {
  if (lost_ || !thread.take_stop()) return false;
  if (&thread == &first_thread()) commands_.take_excerpts();
  return true;
}

Result<> HostProcess::await_stop(HostThread& thread) { return await_stop(thread, flush_patience); }

/// Counts its own polls rather than the clock, so that a freeze of the whole machine is not held
/// against the stub.
Result<> HostProcess::await_stop(HostThread& thread, Duration patience) {
  const auto is_over = [&] { return lost_ || thread.has_stopped(); };
  // Each thread may have a ring on its way, and one of them a wish.
  const auto hear_all = [&](Duration wait) {
    const Instant until = std::chrono::steady_clock::now() + wait;
    for (std::size_t i = 0; i <= threads_.size() && !is_over(); ++i) {
      if (!doorbell_.wait(std::max<Duration>(until - std::chrono::steady_clock::now(), 0s))) return;
      listen();
    }
  };
  StallWatch watch(pid_, thread.id);
  for (Duration waited = 0s; !is_over(); waited += StallWatch::look_interval) {
    if (waited >= patience) return lose({ETIMEDOUT, "the host process has stopped answering"});
    hear_all(StallWatch::look_interval);
    if (is_over()) break;
    // Looking comes first, since a stub that has just answered is asleep too.
    const Result<> outlook = watch.look();
    hear_all(0s);
    if (!outlook && !is_over()) lose(outlook.error());
    if (io::is_job_cancelled()) lose(cancelled());
  }
  return lost_ ? lose(*lost_) : Result<>{};
}

Error HostProcess::cause_of_exit() const {
  if (std::optional<Error> unreadable = lazy_mappings_.failure()) return std::move(*unreadable);
  const stub::Mailbox& mailbox = first_thread().shared().mailbox;
  const int code = mailbox.failed_errno;
  if (code <= 0) return {ESRCH, "the host killed the process"};
  const Refusal refusal = explain(mailbox.failed_step);
  return {code, fmt::format("the host refused {}: {}. {}", refusal.what,
                            std::generic_category().message(code), refusal.remedy)};
}

std::unexpected<Error> HostProcess::lose(Error cause) {
  if (!lost_) {
    lost_ = std::move(cause);
    ++launcher_.lost_count;
    ::kill(pid_, SIGKILL);
  }
  return std::unexpected(Error{ESRCH, lost_->message});
}

template <typename Transfer>
Result<> HostProcess::transfer(Transfer call, std::span<const image::Range> ranges, char* bytes) {
  TRY(flush());
  std::array<iovec, IOV_MAX> remote;
  std::uint64_t done_of_first = 0;
  int misses = 0;
  while (!ranges.empty()) {
    std::size_t count = 0;
    std::uint64_t size = 0;
    for (; count < std::min(ranges.size(), remote.size()) && size < transfer_bytes_max; ++count) {
      const image::Address start = ranges[count].start + (count == 0 ? done_of_first : 0);
      const std::uint64_t piece = std::min(ranges[count].end - start, transfer_bytes_max - size);
      remote[count] = {reinterpret_cast<void*>(start), piece};
      size += piece;
    }

    const iovec local{bytes, size};
    const ssize_t outcome = call(pid_, &local, 1, remote.data(), count, 0);
    if (outcome < 0 && errno != EFAULT) {
      return lose(errno == ESRCH ? cause_of_exit()
                                 : fail_errno("cannot reach the program's memory").error());
    }
    const std::uint64_t moved = std::max<ssize_t>(outcome, 0);
    bytes += moved;
    for (done_of_first += moved; !ranges.empty() && done_of_first >= ranges.front().size();
         ranges = ranges.subspan(1)) {
      done_of_first -= ranges.front().size();
    }
    if (moved < size) {
      misses = moved == 0 ? misses + 1 : 0;
      if (misses > misses_max) return lose({EFAULT, "cannot reach a page of a mapped file"});
      const image::Range rest{ranges.front().start + done_of_first, ranges.front().end};
      const Result<> reached =
          lazy_mappings_.reach(rest, call == ::process_vm_writev ? bytes : nullptr);
      if (!reached) return lose(reached.error());
    }
    if (io::is_job_cancelled()) return lose(cancelled());
  }
  return {};
}

Result<> HostProcess::read(std::span<const image::Range> ranges, char* into) {
  return transfer(::process_vm_readv, ranges, into);
}

Result<> HostProcess::write(std::span<const image::Range> ranges, const char* from) {
  commands_.drop_excerpts();
  return transfer(::process_vm_writev, ranges, const_cast<char*>(from));
}

}  // namespace perdure::guest
