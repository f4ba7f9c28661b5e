#include "files/systems/host_read_set.h"

#include <sys/stat.h>

#include <ranges>

#include "files/tree/status.h"
#include "host/query.h"

namespace perdure::files {
namespace {

/// Past this, they count as changed.
constexpr std::size_t observations_max = 4096;

std::uint64_t key_of(const HostReadSet::Observation& observation) {
  return Key("sight", observation.query(), observation.path(), observation.follows(),
             observation.argument(), observation.after())
      .value();
}

/// A folder's times change with names that the program may never have asked for.
std::uint64_t digest_of(const Status& status) {
  if (S_ISDIR(status.mode)) return Key("folder", status.inode).value();
  return Key("file", status.inode, status.size, status.modified.count(), status.changed.count())
      .value();
}

std::uint64_t digest_of(std::uint32_t query, const calls::Outcome& outcome) {
  if (query == host::query_stat && outcome.error() == 0)
    return digest_of(parse_status(outcome).value_or(Status{}));
  std::uint64_t digest = outcome.error();
  for (const std::string& text : outcome.strings()) digest = hash64(text, digest);
  return digest;
}

}  // namespace

void HostReadSet::begin() {
  clear();
  verdict_.set_is_complete(true);
}

void HostReadSet::clear() {
  read_set_.clear();
  verdict_.Clear();
}

void HostReadSet::note(Observation query, const calls::Outcome& outcome, bool replaces) {
  // To open it again would pin it again.
  if (query.query() == host::query_open) query.set_query(host::query_stat);
  if (host::can_tell_way(query.query())) query.clear_argument();
  query.set_digest(digest_of(query.query(), outcome));
  add(std::move(query), replaces);
}

void HostReadSet::note_read(const std::string& path, const Status& status) {
  Observation observation;
  observation.set_query(host::query_stat);
  observation.set_path(path);
  observation.set_follows(true);
  observation.set_digest(digest_of(status));
  add(std::move(observation), false);
}

void HostReadSet::add(Observation observation, bool replaces) {
  if (!verdict_.is_complete()) return;
  const std::uint64_t key = key_of(observation);
  if (replaces || !read_set_.contains(key)) read_set_[key] = std::move(observation);
  if (read_set_.size() > observations_max) clear();
}

Result<bool> HostReadSet::are_unchanged(std::uint64_t resumes, const Ask& ask) {
  if (!verdict_.is_complete()) return false;
  if (verdict_.has_resumes() && verdict_.resumes() == resumes) return verdict_.is_unchanged();
  bool is_unchanged = true;
  bool awaits_any = false;
  for (const Observation& observation : std::views::values(read_set_)) {
    const Result<const outside::Answer*> answer = ask(observation);
    if (!answer && answer.error().code == blocked_code) {
      awaits_any = true;
    } else {
      is_unchanged &= digest_of(observation.query(), TRY(answer)->outcome) == observation.digest();
    }
  }
  if (awaits_any) return blocked();
  verdict_.set_resumes(resumes);
  verdict_.set_is_unchanged(is_unchanged);
  return is_unchanged;
}

void HostReadSet::save(SavedHostLocks& saved) const {
  for (const Observation& observation : std::views::values(read_set_))
    *saved.add_observations() = observation;
  if (verdict_.is_complete()) *saved.mutable_verdict() = verdict_;
}

void HostReadSet::restore(const SavedHostLocks& saved) {
  for (const Observation& observation : saved.observations())
    read_set_[key_of(observation)] = observation;
  verdict_ = saved.verdict();
}

}  // namespace perdure::files
