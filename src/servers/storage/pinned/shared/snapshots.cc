#include "servers/storage/pinned/shared/snapshots.h"

#include <fcntl.h>

#include "servers/storage/operations/request.h"

namespace perdure::servers::storage {
namespace {

/// Under this name the server holds those that linger.
constexpr ProcessId lingerer{0, 1};
constexpr Duration linger_time = 20s;

}  // namespace

bool Snapshots::must_wait(const kit::Call& call, bool is_edited, std::shared_ptr<Round>& round) {
  const ObjectId file{call.object.id};
  if (round && round->outcome) {
    const Result<StillCopy>& copy = *round->outcome;
    if (!copy || copy->draft || has(copy->version)) return false;
    round.reset();  // The one that it found has gone since.
  }
  if (round && round->has_begun) return true;
  const Result<Inode> inode = objects_.open(file);
  if (!inode || !inode->is_file() || (call.object.rights & right_to_read) == 0) return false;

  const bool is_busy = is_edited || jobs_.has(file);
  if (const auto version = version_by_times(*inode); !is_busy && version && has(*version)) {
    round = std::make_shared<Round>(true, StillCopy{*version});
    return false;
  }
  if (!round && call.number(0) > 0 && inode->stamp().size > call.number(0)) return false;
  if (!round) round = next_[file].lock();
  if (!round) next_[file] = round = std::make_shared<Round>();
  if (is_edited) wake_();
  if (!is_busy && !jobs_.is_full()) begin(file, *inode, round);
  return !round->outcome;
}

void Snapshots::begin(ObjectId id, const Inode& file, const std::shared_ptr<Round>& round) {
  next_.erase(id);
  round->has_begun = true;
  Result<Fd> source = file.reopen(O_RDONLY);
  if (!source) {
    round->outcome = std::unexpected(source.error());
    return;
  }
  std::vector<ObjectId> kept = objects_.ids();
  std::erase_if(kept, [&](ObjectId each) { return !objects_.is_kept(each); });
  const auto made = std::make_shared<Result<StillCopy>>();
  jobs_.start({id, file, std::nullopt,
               [round, made](const Result<>&, kit::Context&) { round->outcome = *made; }},
              [made, source = std::move(*source), folder = objects_.kept_folder(), kept] {
                *made = copy_while_still(source, folder, kept);
                return Result<>();
              });
}

Result<ObjectId> Snapshots::take(ObjectId file, const StillCopy& copy) {
  const ObjectId id = object_of(copy.version);
  if (!has(copy.version)) TRY(objects_.add_kept(id, *copy.draft));
  objects_.hold(lingerer, id);
  if (const auto earlier = lingering_.extract(file))
    objects_.release(lingerer, earlier.mapped().first);
  lingering_[file] = {id, Instant::clock::now()};
  return id;
}

void Snapshots::do_chores() {
  if (std::exchange(has_lost_track_, false)) end_lingering();
  std::erase_if(next_, [](const auto& entry) { return entry.second.expired(); });
  std::erase_if(lingering_, [&](const auto& entry) {
    const auto& [id, taken_at] = entry.second;
    if (Instant::clock::now() < taken_at + linger_time) return false;
    objects_.release(lingerer, id);
    return true;
  });
}

void Snapshots::end_lingering() {
  lingering_.clear();
  objects_.release_all(lingerer);
}

}  // namespace perdure::servers::storage
