#include "kernel/upgrade/pipe_backlog.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <vector>

#include "kernel/deadlock.h"

namespace perdure::kernel {
namespace {

/// A pipe, or one direction of a socket inside the image.
struct Conduit {
  const SavedTraffic* traffic = nullptr;
  int writer = 0;
  std::vector<std::string_view> unread;
  /// The processes that have a descriptor for each end.
  std::set<int> readers;
  std::set<int> writers;
  bool is_standard_input = false;
  /// A thread is blocked in a read of it.
  bool is_awaited = false;

  [[nodiscard]] std::uint64_t size() const {
    std::uint64_t sum = 0;
    for (const std::string_view piece : unread) sum += piece.size();
    return sum;
  }

  /// It stays within one process, as a self-pipe does, and so is like that one's memory.
  [[nodiscard]] bool is_private() const {
    return readers == std::set{writer} ||
           (traffic->reader() == writer && !traffic->links_processes() && readers.contains(writer));
  }

  /// Its bytes are all alike, and a reader could put them back, as in a jobserver.
  [[nodiscard]] bool holds_tokens() const {
    const auto is_alike = [&](std::string_view piece) {
      return piece.find_first_not_of(unread.front().front()) == std::string_view::npos;
    };
    return std::ranges::any_of(readers, [&](int id) { return writers.contains(id); }) &&
           std::ranges::all_of(unread, is_alike);
  }
};

bool is_blocked_in(const Thread& thread, std::initializer_list<std::uint64_t> calls) {
  return thread.progress && std::ranges::count(calls, thread.registers.rax) > 0;
}

bool is_reading(const Thread& thread) {
  return is_blocked_in(
      thread, {SYS_read, SYS_readv, SYS_recvfrom, SYS_recvmsg, SYS_recvmmsg, SYS_splice, SYS_tee});
}

bool is_polling(const Thread& thread) {
  return is_blocked_in(
      thread, {SYS_epoll_pwait, SYS_epoll_wait, SYS_poll, SYS_ppoll, SYS_pselect6, SYS_select});
}

/// All the conduits of an image that have been written to, and could be read.
class Survey {
 public:
  Survey(System& system, const Thread& at_point)
      : system_(system), thread_(at_point.id), program_(at_point.process.id) {
    for (const auto& [id, process] : system.processes()) add_process(process);
    std::erase_if(conduits_, [](const auto& entry) {
      return entry.second.writer == 0 || entry.second.is_private();
    });
    downstream_ = reached_from({program_});
    for (const auto& [key, conduit] : conduits_) {
      if (conduit.traffic->may_carry_jobs() && conduit.writer != program_)
        relays_.insert(conduit.readers.begin(), conduit.readers.end());
    }
    relays_.erase(program_);
    relays_ = reached_from(relays_);
  }

  [[nodiscard]] PipeBacklog backlog() const {
    PipeBacklog backlog;
    backlog.has_busy_reader = std::ranges::any_of(
        system_.threads(), [&](const auto& entry) { return is_at_work(entry.second); });
    for (const auto& [key, conduit] : conduits_) {
      const bool is_input = is_for_program(conduit);
      const bool is_output = !is_input && downstream_.contains(conduit.writer);
      backlog.has_busy_reader |= is_output && !conduit.is_awaited;
      if (conduit.unread.empty()) continue;

      const bool has_tokens = conduit.holds_tokens();
      const bool may_be_own =
          conduit.traffic->reader() == 0 && conduit.readers.contains(conduit.writer);
      const bool is_owed = !has_tokens && ((is_output && !may_be_own) || may_carry_jobs(conduit) ||
                                           is_rest_of_pipeline(conduit));
      if (is_input && !has_tokens && !has_own_thread(conduit)) {
        backlog.input_bytes += conduit.size();
        backlog.is_input_owed |= is_owed;
      } else {
        (is_owed ? backlog.owed_bytes : backlog.other_bytes) += conduit.size();
        backlog.has_output |= is_owed && is_output;
        backlog.has_busy_reader = true;
      }
    }
    return backlog;
  }

 private:
  void add_process(const Process& process) {
    const std::vector<Thread*> threads = system_.threads_of(process);
    for (const auto& [number, entry] : process.descriptors.entries()) {
      Conduit* input = add_file(*entry.file, process.id);
      if (input == nullptr) continue;
      input->is_standard_input |= number == STDIN_FILENO;
      for (const Thread* each : threads) {
        input->is_awaited |= is_polling(*each) ||
                             (is_reading(*each) && static_cast<int>(each->registers.rdi) == number);
      }
    }
  }

  /// Gives what the file reads from, or null.
  Conduit* add_file(const files::File& file, int holder) {
    if (const auto* pipe = dynamic_cast<const PipeEnd*>(&file)) return add_pipe(*pipe, holder);
    const auto* socket = dynamic_cast<const Socket*>(&file);
    const UnixEndpoint* end = socket != nullptr ? socket->inner_end() : nullptr;
    return end != nullptr ? add_socket(*end, holder) : nullptr;
  }

  Conduit* add_pipe(const PipeEnd& end, int holder) {
    const SavedPipe& pipe = end.state();
    Conduit& conduit = conduits_[&pipe];
    if (end.writable()) conduit.writers.insert(holder);
    if (!end.readable()) return nullptr;
    conduit.readers.insert(holder);
    conduit.traffic = &pipe.traffic();
    conduit.writer = pipe.traffic().writer();
    if (pipe.bytes().empty()) return &conduit;
    conduit.unread = {pipe.bytes()};
    // A checkpoint of release 0.3.0 names no writers.
    if (conduit.writer == 0) conduit.writer = program_;
    return &conduit;
  }

  Conduit* add_socket(const UnixEndpoint& end, int holder) {
    if (const UnixEndpoint* peer = system_.unix_network().find(end.state.peer())) {
      conduits_[peer].writers.insert(holder);
    }
    Conduit& conduit = conduits_[&end];
    if (!conduit.readers.insert(holder).second) return &conduit;
    conduit.traffic = &end.state.traffic();
    conduit.writer = conduit.traffic->writer();
    conduit.unread = {end.state.corked()};
    for (const Socket::Message& message : end.inbox) {
      conduit.unread.emplace_back(message.bytes);
      // A connection may have bytes before it is accepted.
      if (end.state.has_backlog()) add_file(*message.files.front(), holder);
    }
    std::erase(conduit.unread, "");
    return &conduit;
  }

  /// Adds the processes, other than the program, that the bytes of these can have reached.
  [[nodiscard]] std::set<int> reached_from(std::set<int> found) const {
    for (std::size_t known = 0; known != found.size();) {
      known = found.size();
      for (const auto& [key, conduit] : conduits_) {
        if (!found.contains(conduit.writer)) continue;
        std::ranges::remove_copy(conduit.readers, std::inserter(found, found.end()), program_);
      }
    }
    return found;
  }

  [[nodiscard]] bool may_carry_jobs(const Conduit& conduit) const {
    return conduit.traffic->may_carry_jobs() ||
           (relays_.contains(conduit.writer) && conduit.is_standard_input);
  }

  [[nodiscard]] bool is_at_work(const Thread& thread) const {
    if (thread.process.id == program_) return false;
    return thread.can_run() || (thread.progress && thread.progress->call_in_flight) ||
           (downstream_.contains(thread.process.id) &&
            is_blocked_in(thread, {SYS_nanosleep, SYS_clock_nanosleep}));
  }

  [[nodiscard]] bool is_for_program(const Conduit& conduit) const {
    const int reader = conduit.traffic->reader();
    if (conduit.readers.contains(reader)) return reader == program_;
    return conduit.writer != program_ && conduit.readers.contains(program_);
  }

  /// Another thread of the program reads it, and can go on while this one waits at its point.
  [[nodiscard]] bool has_own_thread(const Conduit& conduit) const {
    const Thread* reader = system_.find_thread(conduit.traffic->reading_thread());
    return reader != nullptr && reader->id != thread_ && reader->process.id == program_;
  }

  /// While the writer lives its output may never end, and is no more than a part of its state.
  [[nodiscard]] bool is_rest_of_pipeline(const Conduit& conduit) const {
    const bool is_ignored = is_for_program(conduit) && conduit.traffic->reader() == 0;
    if (!conduit.is_standard_input || is_ignored) return false;
    const Process* writer = system_.find_process(conduit.writer);
    return writer == nullptr || writer->wait_status;
  }

  System& system_;
  int thread_;
  int program_;
  /// By the address of each one's state, so no result may depend on their order.
  std::map<const void*, Conduit> conduits_;
  /// The program, and the processes that its bytes can have reached.
  std::set<int> downstream_;
  /// Those that another process's jobs can have reached.
  std::set<int> relays_;
};

}  // namespace

PipeBacklog backlog_of(System& system, const Thread& at_point) {
  if (system.last_id() == at_point.process.id && system.first_process() == &at_point.process &&
      system.processes().size() == 1) {
    return {};
  }
  return Survey(system, at_point).backlog();
}

bool sends_inside(System& system, const Thread& thread) {
  const auto file = thread.process.descriptors.get(descriptor_written_by(thread).value_or(-1));
  const auto* socket = file ? dynamic_cast<const Socket*>(file->get()) : nullptr;
  if (socket == nullptr || socket->inner_end() == nullptr) return false;
  const UnixEndpoint* peer = system.unix_network().find(socket->inner_end()->state.peer());
  return peer != nullptr && peer->state.traffic().links_processes();
}

bool can_read(const Process& process, const PipeEnd& pipe) {
  return std::ranges::any_of(process.descriptors.entries(), [&](const auto& entry) {
    const auto* end = dynamic_cast<const PipeEnd*>(entry.second.file.get());
    return end != nullptr && end->readable() && end->shares_pipe_with(pipe);
  });
}

std::optional<int> descriptor_written_by(const Thread& thread) {
  constexpr std::array writes{SYS_write,    SYS_writev,   SYS_sendto,   SYS_sendmsg, SYS_sendmmsg,
                              SYS_sendfile, SYS_vmsplice, SYS_pwrite64, SYS_pwritev, SYS_pwritev2};
  if (thread.registers.rax == SYS_splice) return thread.registers.rdx;
  if (std::ranges::count(writes, static_cast<int>(thread.registers.rax)) == 0) return std::nullopt;
  return thread.registers.rdi;
}

Channel channel_written_by(const Thread& thread) {
  const std::optional<int> descriptor = descriptor_written_by(thread);
  if (!descriptor) return Channel::none;
  const auto file = thread.process.descriptors.get(*descriptor);
  if (!file) return Channel::none;
  if (dynamic_cast<const PipeEnd*>(file->get()) != nullptr) return Channel::pipe;
  return dynamic_cast<const Socket*>(file->get()) != nullptr ? Channel::socket : Channel::none;
}

}  // namespace perdure::kernel
