#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "lab/check/evidence/load.h"
#include "lab/check/parallel.h"
#include "lab/record/trace_file.h"
#include "process/life/trace_marks.h"

namespace perdure::lab::check {
namespace {

namespace marks = process::trace_marks;

/// What one file held, even if it was not whole.
struct Trace {
  std::shared_ptr<const void> storage;
  std::vector<TracedLife> lives;
  Result<> whole;
};

Result<std::string_view> map_file(const Path& path, Trace& trace) {
  const Fd file = TRY(open_file(path, O_RDONLY));
  const auto size = static_cast<std::size_t>(::lseek(file.get(), 0, SEEK_END));
  void* start = ::mmap(nullptr, size, PROT_READ, MAP_PRIVATE, file.get(), 0);
  if (start == MAP_FAILED) return fail_errno("cannot be read");
  trace.storage.reset(start, [size](void* mapped) { ::munmap(mapped, size); });
  return std::string_view(static_cast<const char*>(start), size);
}

/// Adds to `lives`, and keeps what it has read if it then fails.
Result<> read_frames(std::string_view bytes, const Run& run, Time shift,
                     std::vector<TracedLife>& lives) {
  if (!bytes.starts_with(trace_magic)) return fail(EINVAL, "is not a trace of this version");
  bytes.remove_prefix(trace_magic.size());
  bool is_next_late = false;
  while (bytes.size() >= sizeof(Frame)) {
    const auto& frame = *reinterpret_cast<const Frame*>(bytes.data());
    bytes.remove_prefix(sizeof frame);
    if (frame.kind == Frame::finished) return {};
    if (padded(frame.size) > bytes.size()) break;
    if (frame.kind == Frame::opened) lives.push_back({frame.machine, frame.time + shift});
    if (frame.life >= lives.size() || frame.machine >= run.machines.size()) {
      return fail(EINVAL, "names a life or a machine that does not exist");
    }
    TracedLife& life = lives[frame.life];
    if (frame.kind == Frame::closed) life.closed = frame.time + shift;
    const bool is_late = std::exchange(is_next_late, frame.kind == Frame::late_stamp);
    if (frame.kind == Frame::late_stamp) life.connected_after = frame.time + shift;
    const std::string_view message = bytes.substr(0, frame.size);
    if (message == marks::rehearsed || message == marks::adopted) {
      if (life.is_rehearsal && message == marks::adopted) life.adopted = frame.time + shift;
      life.is_rehearsal = message == marks::rehearsed;
    } else if (message == marks::released) {
      life.released = is_late ? life.connected_after : frame.time + shift;
    } else if (frame.kind == Frame::message) {
      const trace::Step* step = trace::parse_step(message);
      if (step == nullptr || step->process >= run.processes) {
        return fail(EINVAL, "holds a message that is no planner's");
      }
      life.messages.push_back({step, frame.time + shift});
      if (is_late) life.late_stamps = life.messages.size();
    }
    bytes.remove_prefix(padded(frame.size));
  }
  return fail(EINVAL, "is cut short");
}

/// What was sent before the recorder accepted the connection was stamped only when it was read.
void mend_late_stamps(TracedLife& life) {
  Time bound = never;
  for (Message& message : std::views::reverse(life.messages)) {
    bound = message.time = std::min(message.time, bound);
  }
  life.opened = std::min(life.opened, bound);
}

Result<> load_trace(const Path& file, const Run& run, Trace& trace) {
  const auto shift = run.trace_shifts.find(file.filename());
  Result<> whole = read_frames(TRY(map_file(file, trace)), run,
                               shift == run.trace_shifts.end() ? 0 : shift->second, trace.lives);
  std::erase_if(trace.lives, [](const TracedLife& life) { return life.messages.empty(); });
  for (TracedLife& life : trace.lives) {
    life.messages.shrink_to_fit();
    mend_late_stamps(life);
  }
  return whole;
}

}  // namespace

void load_traces(const Path& folder, Evidence& evidence) {
  evidence.lives.resize(evidence.run.processes);
  std::error_code problem;
  std::set<Path> names(std::filesystem::directory_iterator(trace_folder(folder), problem), {});
  for (const auto& [name, shift] : evidence.run.trace_shifts)
    names.insert(trace_folder(folder) / name);
  const std::vector files(names.begin(), names.end());
  std::vector<Trace> traces(files.size());
  in_parallel(files.size(), [&](std::size_t i) {
    traces[i].whole = load_trace(files[i], evidence.run, traces[i]);
  });
  for (std::size_t i = 0; i < files.size(); ++i) {
    auto& [storage, lives, whole] = traces[i];
    if (!whole)
      evidence.gaps.push_back(fmt::format("{} {}", files[i].string(), whole.error().message));
    if (storage) evidence.storage.push_back(std::move(storage));
    for (TracedLife& life : lives) {
      evidence.lives[life.messages.front().step->process].push_back(std::move(life));
    }
  }
  if (evidence.storage.empty()) evidence.gaps.emplace_back("the run has no trace");
  for (auto& lives : evidence.lives) std::ranges::sort(lives, {}, &TracedLife::opened);
}

}  // namespace perdure::lab::check
