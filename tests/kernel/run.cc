#include "tests/kernel/run.h"

#include <sys/mman.h>
#include <sys/wait.h>

#include <cstdio>
#include <stdexcept>

#include "base/file.h"

namespace perdure::testing {
namespace {

using State = kernel::Kernel::State;

constexpr Duration trap_time = 40us;
constexpr std::size_t traps_per_answer = 7;
constexpr const char* environment = "PATH=/usr/bin:/bin";

template <typename T>
T checked(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return std::move(*result);
}

std::string quoted_for_shell(std::string_view word) {
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? R"('\'')" : std::string(1, letter);
  return text + "'";
}

}  // namespace

std::string program(std::string_view name) { return fmt::format("{}/{}", PROGRAMS, name); }

Outcome run_natively(const std::vector<std::string>& command) {
  const ScratchFolder folder;
  std::string line = fmt::format("cd {} && ulimit -c 0 && exec </dev/null env -i {}",
                                 quoted_for_shell(folder.path().string()), environment);
  for (const std::string& word : command) line += " " + quoted_for_shell(word);
  FILE* pipe = ::popen(line.c_str(), "r");
  std::string output = checked(read_all(::fileno(pipe)));
  const int status = ::pclose(pipe);
  return {WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status), std::move(output)};
}

Run::Run(const std::vector<std::string>& command) : outside(folder.path(), 1) {
  const std::string content = checked(read_file(command.front()));
  spec.set_name("test");
  spec.set_executable(outside.pin(content).bytes());
  spec.set_executable_size(content.size());
  spec.set_executable_path(command.front());
  for (const std::string& word : command) spec.add_arguments(word);
  spec.add_environment(environment);
  spec.set_working_folder("/mnt/work");
  outside::Mount& mount = *spec.add_mounts();
  mount.set_path("/mnt/work");
  mount.set_server("storage-0");
  spec.set_uid(::geteuid() == 0 ? 1000 : ::geteuid());
  spec.set_gid(::getegid() == 0 ? 1000 : ::getegid());
  spec.set_umask(022);
  spec.set_memory_bytes_max(1ULL << 30);
  outside.weigh = [this] { return kernel_->resident_bytes(); };
}

State Run::advance() {
  if (!kernel_) {
    adopt([&](auto& hidden) {
      return kernel::Kernel::create(*launcher_, hidden, spec, {}, {id, emulation});
    });
  }
  kernel_->wake();
  while (true) {
    switch (kernel_->state()) {
      case State::ready:
        if (is_done && is_done()) return State::ready;
        crash_if_due();
        execute();
        break;
      case State::trapped:
        traps.push_back(kernel_->trap_fingerprint());
        ++outside.step;
        // Neither time nor servers wait for a busy program to block.
        outside.elapse(trap_time);
        if (traps.size() % traps_per_answer == 0) outside.answer_one();
        kernel_->step();
        break;
      case State::blocked:
        if (!outside.answer_one() && !(lets_time_pass && outside.pass_time()))
          return State::blocked;
        crash_if_due();
        kernel_->wake();
        break;
      default:
        return kernel_->state();
    }
  }
}

Outcome Run::finish() {
  const State state = advance();
  if (state != State::ended) {
    throw std::runtime_error(
        fmt::format("{} after:\n{}{}", state == State::lost ? kernel_->ending().reason : "stuck",
                    stream(outside::standard_output), stream(outside::standard_error)));
  }
  return {kernel_->ending().status, stream(outside::standard_output)};
}

void Run::await_stop() { loop_.run(); }

void Run::execute() {
  kernel_->proceed();
  Hold timer;
  if (preempts || interrupt_after)
    timer = loop_.after(interrupt_after.value_or(5ms), [this] { kernel_->interrupt(); });
  ++runs;
  if (on_dozing) watch_for_doze();
  await_stop();
  doze_timer_ = {};
  if (kernel_->state() != State::ready || interrupt_after || kernel_->may_yield_soon()) return;
  if (!kernel_->wants_preemption() && !outside.answer_one()) outside.pass_time();
  if (kernel_->wants_preemption()) kernel_->preempt();
}

void Run::watch_for_doze() {
  doze_timer_ = loop_.after(1ms, [this] {
    if (kernel_->is_dozing() && on_dozing() && kernel_->rouse()) return loop_.stop();
    watch_for_doze();
  });
}

void Run::crash_if_due() {
  if (crash_every != 0 && ++chances_ % crash_every == 0) crash();
}

void Run::crash() {
  image::Snapshot snapshot;
  const std::string saved = checked(kernel_->save(snapshot));
  saved_bytes_max = std::max(saved_bytes_max, saved.size());
  kernel_.reset();
  std::erase_if(blobs_, [&](const auto& entry) { return !snapshot.kept.contains(entry.first); });
  for (auto& [id, bytes] : snapshot.added) blobs_[id] = std::move(bytes);
  files_ = snapshot.files;
  // A restored Outside has no news.
  std::ignore = outside.take_news();
  adopt([&](auto& hidden) {
    return kernel::Kernel::restore(*launcher_, hidden, spec, {}, saved, *this);
  });
}

void Run::convert_when_asleep(std::uint32_t version) {
  emulation = perdure::outside::Emulation(version);
  lets_time_pass = false;
  advance();
  kernel_->convert();
  crash();
  lets_time_pass = true;
}

void Run::adopt(
    const std::function<Result<std::unique_ptr<kernel::Kernel>>(outside::Outside&)>& make) {
  INVARIANT(::mprotect(page_.get(), sizeof(Page), PROT_NONE) == 0);
  auto made = make(page_->outside);
  INVARIANT(::mprotect(page_.get(), sizeof(Page), PROT_READ | PROT_WRITE) == 0);
  kernel_ = checked(std::move(made));
  kernel_->attach(loop_, [this] { loop_.stop(); });
}

Result<std::string> Run::blob(BlobId id) {
  if (!blobs_.contains(id)) return fail(ENOENT, "the snapshot did not keep a blob");
  return blobs_.at(id);
}

Result<image::PinnedFile> Run::file(FileId id) {
  if (!files_.contains(id)) return fail(ENOENT, "the snapshot did not keep a file");
  return outside.pinned(id);
}

}  // namespace perdure::testing
