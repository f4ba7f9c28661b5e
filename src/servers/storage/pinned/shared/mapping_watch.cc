#include "servers/storage/pinned/shared/mapping_watch.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/file_times.h"
#include "servers/storage/operations/request.h"
#include "servers/storage/pinned/shared/still_copy.h"

namespace perdure::servers::storage {
namespace {

/// Comparisons that no change of times has called for take one part in this many of a core.
constexpr int idle_ratio = 100;

ProcessId mapper_of(const kit::Call& call) {
  if (!MappingWatch::is_look(call)) return call.holder.process;
  return ProcessId::parse(call.string(0)).value_or(ProcessId{});
}

}  // namespace

Result<std::shared_ptr<MappingWatch::Watch>> MappingWatch::find_or_make(const kit::Call& call) {
  const ObjectId id{call.object.id};
  const ObjectId snapshot{static_cast<std::uint64_t>(call.number(0))};
  if ((call.object.rights & right_of_a_guard) == 0 ||
      !objects_.is_held_by(call.holder.process, snapshot)) {
    return fail(EBADF);
  }
  for (const auto& [holder, watch] : watches_) {
    if (watch->id == id && watch->snapshot == snapshot && watch->end == call.number(1))
      return watch;
  }
  Watch watch{id, snapshot, call.number(1), TRY(objects_.open(id))};
  const std::string times = times_of(watch.file);
  const std::optional<FileId> version = version_by_times(watch.file);
  if (version && object_of(*version) == snapshot) watch.times = times;
  return std::make_shared<Watch>(std::move(watch));
}

kit::Outcome MappingWatch::answer_look(const kit::Call& call) const {
  for (const std::int64_t guard : call.operation.numbers()) {
    const auto found =
        watches_.find({mapper_of(call), HandleId{static_cast<std::uint64_t>(guard)}});
    if (found == watches_.end() || found->second->has_changed) return kit::success({0});
  }
  return kit::success({1});
}

Result<kit::Outcome> MappingWatch::await_change(const kit::Call& call) {
  if (is_look(call)) return answer_look(call);
  Result<std::shared_ptr<Watch>> found = find_or_make(call);
  // A file that has been removed can change no more, unlike one that is there in another version.
  if (!found && found.error().code == ESTALE &&
      objects_.state_of(ObjectId{call.object.id}).missed_ns != 0) {
    return kit::success();
  }
  const std::shared_ptr<Watch> watch = TRY(std::move(found));
  if (watch->has_changed) return kit::success();
  watches_[call.holder] = watch;
  look(watch);
  return fail(EAGAIN);
}

void MappingWatch::look(const std::shared_ptr<Watch>& watch) {
  if (watch->has_changed) return;
  if (times_of(watch->file) != watch->times) return enqueue(watch);
  watch->matched_at = ++clock_;
}

void MappingWatch::enqueue(const std::shared_ptr<Watch>& watch) {
  if (std::exchange(watch->is_queued, true)) return;
  queue_.push_back(watch);
  if (!job_.is_started()) compare_next();
}

void MappingWatch::compare_next() {
  while (!queue_.empty() && queue_.front().expired()) queue_.pop_front();
  if (queue_.empty()) return;
  const std::shared_ptr<Watch> watch = queue_.front().lock();
  began_ = {times_of(watch->file), ++clock_, Instant::clock::now()};
  const Result<Inode> kept = objects_.open_kept(watch->snapshot);
  job_.start([file = watch->file.reopen(O_RDONLY),
              copy = kept ? kept->reopen(O_RDONLY) : fail(kept.error().code), end = watch->end,
              wanted = queue_.front()]() mutable -> Result<> {
    const Fd source = TRY(std::move(file));
    return compare_with_copy(source, TRY(std::move(copy)), end, [&] { return wanted.expired(); });
  });
  job_.wake_when_done();
}

void MappingWatch::confirm(kit::Context& context) {
  if (std::exchange(has_told_, false))
    std::erase_if(watches_, [](const auto& entry) { return entry.second->has_changed; });
  if (!job_.is_done()) return;
  const Result<> matched = job_.take();
  if (const std::shared_ptr<Watch> watch = queue_.front().lock(); watch && matched) {
    watch->is_queued = false;
    watch->times = began_.times;
    watch->matched_at = std::max(watch->matched_at, began_.clock);
    if (!times_show_every_change(watch->file.anchor()))
      watch->compare_at = began_.at + idle_ratio * (Instant::clock::now() - began_.at);
  } else if (watch) {
    spdlog::warn("ending the shared mappings of {}: {}", watch->file.real_path().value_or("a file"),
                 matched.error().message);
    watch->has_changed = has_told_ = true;
    context.wake_all(watch->id.value());
    wake_();
  }
  queue_.pop_front();
  compare_next();
}

bool MappingWatch::must_wait(const kit::Call& call) {
  bool waits = false;
  const ProcessId mapper = mapper_of(call);
  for (auto next = watches_.lower_bound({mapper, {}});
       next != watches_.end() && next->first.process == mapper; ++next) {
    const std::uint64_t came_at = arrivals_.try_emplace(call.holder, ++clock_).first->second;
    if (next->second->matched_at < came_at) look(next->second);
    waits |= next->second->matched_at < came_at;
  }
  if (!waits) arrivals_.erase(call.holder);
  return waits;
}

void MappingWatch::close_all(std::optional<ProcessId> process) {
  const auto is_its = [&](const auto& entry) { return !process || entry.first.process == process; };
  std::erase_if(watches_, is_its);
  std::erase_if(arrivals_, is_its);
}

void MappingWatch::do_chores() {
  const std::uint64_t began = ++clock_;
  for (const auto& [holder, watch] : watches_) {
    if (watch->matched_at < began) look(watch);
    if (watch->compare_at <= Instant::clock::now()) enqueue(watch);
  }
}

}  // namespace perdure::servers::storage
