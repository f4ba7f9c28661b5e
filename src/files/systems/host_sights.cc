#include "files/systems/host_sights.h"

#include <sys/stat.h>

#include <ranges>

#include "files/tree/status.h"
#include "host/query.h"

namespace perdure::files {
namespace {

/// Past this, they count as changed.
constexpr std::size_t sights_max = 4096;

std::uint64_t key_of(const HostSights::Sight& sight) {
  return Key("sight", sight.query(), sight.path(), sight.follows(), sight.argument(), sight.after())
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

void HostSights::begin() {
  clear();
  verdict_.set_is_complete(true);
}

void HostSights::clear() {
  sights_.clear();
  verdict_.Clear();
}

void HostSights::note(Sight query, const calls::Outcome& outcome, bool replaces) {
  // To open it again would pin it again.
  if (query.query() == host::query_open) query.set_query(host::query_stat);
  if (host::can_tell_way(query.query())) query.clear_argument();
  query.set_digest(digest_of(query.query(), outcome));
  add(std::move(query), replaces);
}

void HostSights::note_read(const std::string& path, const Status& status) {
  Sight sight;
  sight.set_query(host::query_stat);
  sight.set_path(path);
  sight.set_follows(true);
  sight.set_digest(digest_of(status));
  add(std::move(sight), false);
}

void HostSights::add(Sight sight, bool replaces) {
  if (!verdict_.is_complete()) return;
  const std::uint64_t key = key_of(sight);
  if (replaces || !sights_.contains(key)) sights_[key] = std::move(sight);
  if (sights_.size() > sights_max) clear();
}

Result<bool> HostSights::are_unchanged(std::uint64_t resumes, const Ask& ask) {
  if (!verdict_.is_complete()) return false;
  if (verdict_.has_resumes() && verdict_.resumes() == resumes) return verdict_.is_unchanged();
  bool is_unchanged = true;
  bool awaits_any = false;
  for (const Sight& sight : std::views::values(sights_)) {
    const Result<const outside::Answer*> answer = ask(sight);
    if (!answer && answer.error().code == blocked_code) {
      awaits_any = true;
    } else {
      is_unchanged &= digest_of(sight.query(), TRY(answer)->outcome) == sight.digest();
    }
  }
  if (awaits_any) return blocked();
  verdict_.set_resumes(resumes);
  verdict_.set_is_unchanged(is_unchanged);
  return is_unchanged;
}

void HostSights::save(SavedHostLocks& saved) const {
  for (const Sight& sight : std::views::values(sights_)) *saved.add_sights() = sight;
  if (verdict_.is_complete()) *saved.mutable_verdict() = verdict_;
}

void HostSights::restore(const SavedHostLocks& saved) {
  for (const Sight& sight : saved.sights()) sights_[key_of(sight)] = sight;
  verdict_ = saved.verdict();
}

}  // namespace perdure::files
