#include "servers/storage/shared/gap_versions.h"

#include <algorithm>
#include <set>

#include "base/hash.h"
#include "base/time.h"
#include "servers/storage/log/apply.h"
#include "servers/storage/operations/rules.h"
#include "servers/storage/shared/search.h"

namespace perdure::servers::storage {
namespace {

constexpr Duration survey_time_max = 2s;
constexpr std::size_t surveyed_max = 100'000;
constexpr std::int64_t sample_bytes = 64 << 10;

std::uint64_t digest_of(const Inode& file) {
  // A reader that needs rights to be lent would change the file's times.
  return may_access(file, R_OK) ? file.digest(sample_bytes) : 0;
}

/// Two files that were written in one tick of the clock have the same time.
std::uint64_t sampled_version_of(const Inode& file, std::string_view path, std::uint64_t digest) {
  return hash64(digest, version_of(file.identity(), file.stamp(), path));
}

/// What any copy keeps.
std::uint64_t content_of(const Inode& file, std::string_view path, std::uint64_t digest) {
  return hash64(digest, version_of("", {file.stamp().size}, path));
}

}  // namespace

std::uint64_t version_of(std::string_view identity, const Stamp& stamp, std::string_view path) {
  return hash64(stamp.size, hash64(stamp.modified_ns, hash64(path, hash64(identity))));
}

void GapVersions::survey(const std::vector<std::string>& paths,
                         const std::function<bool(const Inode& file)>& is_wanted) {
  const auto deadline = std::chrono::steady_clock::now() + survey_time_max;
  std::set<std::string> seen;
  Versions found{.until_ns = INT64_MAX};
  const auto is_over = [&] {
    return seen.size() >= surveyed_max || std::chrono::steady_clock::now() >= deadline;
  };
  const auto visit = [&](const Inode& file) {
    // The site's own files have no path.
    const Result<std::string> path = tree_.path_of(file);
    if (!path || !seen.insert(*path).second) return is_over();
    found.hashes.push_back(hash64(*path));
    if (is_wanted(file)) {
      const std::uint64_t digest = digest_of(file);
      found.hashes.push_back(sampled_version_of(file, *path, digest));
      found.hashes.push_back(content_of(file, *path, digest));
    }
    return is_over();
  };
  for (std::set<std::string> walked; const std::string& path : paths) {
    if (is_over() || !walked.insert(path).second) continue;
    const Result<Place> place = tree_.find(path);
    if (!place || !place->entry) continue;
    if (place->entry->is_file()) visit(*place->entry);
    if (!place->entry->is_folder()) continue;
    std::ignore = find_file_below(*place->entry, {.entries_max = surveyed_max, .matches = visit});
  }
  database_.run("DELETE FROM gap_versions WHERE since = 0");
  save(std::move(found));
}

void GapVersions::end_survey(std::int64_t ended_ns) {
  database_.run("UPDATE gap_versions SET until = ? WHERE until = ?", ended_ns, INT64_MAX);
}

void GapVersions::note_crash(std::int64_t began_ns, std::int64_t ended_ns,
                             const std::vector<Edit>& log) {
  Versions found{began_ns, ended_ns};
  std::set<ObjectId> written;
  for (const Edit& edit : log) {
    if (changes_bytes(edit.intent)) written.emplace(edit.intent.object());
    std::ranges::copy(edit.intent.versions(), std::back_inserter(found.hashes));
  }
  for (const ObjectId id : objects_.ids()) {
    const std::optional<Stamp> stamp = objects_.state_of(id).stamp;
    if (!stamp || written.contains(id)) continue;
    for (const std::string& path : objects_.paths_of(id)) {
      found.hashes.push_back(version_of(objects_.identity_of(id), *stamp, path));
    }
  }
  save(std::move(found));
}

void GapVersions::save(Versions versions) {
  std::ranges::sort(versions.hashes);
  const kit::sqlite::Blob bytes{{reinterpret_cast<const char*>(versions.hashes.data()),
                                 versions.hashes.size() * sizeof(std::uint64_t)}};
  if (versions.hashes.empty()) return;
  database_.run("INSERT INTO gap_versions VALUES (?, ?, ?)", versions.since_ns, versions.until_ns,
                bytes);
}

void GapVersions::load() {
  database_.run(
      "DELETE FROM gap_versions WHERE NOT EXISTS (SELECT 1 FROM lock_gaps WHERE began < until)");
  database_.each<std::int64_t, std::int64_t, std::string_view>(
      "SELECT since, until, hashes FROM gap_versions",
      [&](std::int64_t since, std::int64_t until, std::string_view bytes) {
        std::vector<std::uint64_t> hashes(bytes.size() / sizeof(std::uint64_t));
        bytes.copy(reinterpret_cast<char*>(hashes.data()), hashes.size() * sizeof(std::uint64_t));
        known_.push_back({since, until, std::move(hashes)});
      });
}

bool GapVersions::is_among(const Versions& known, const Inode& file, const Status& status) const {
  const Result<std::string> path = tree_.path_of(file);
  if (!path) return false;
  return std::ranges::binary_search(known.hashes,
                                    known.since_ns == 0 && file.is_file()
                                        ? sampled_version_of(file, *path, digest_of(file))
                                        : version_of(file.identity(), Stamp::of(status), *path));
}

bool GapVersions::has(const Inode& file, const Status& status) const {
  const std::int64_t changed_ns = to_ns(status.stx_ctime);
  return std::ranges::any_of(known_, [&](const Versions& known) {
    return known.since_ns < changed_ns && changed_ns < known.until_ns &&
           is_among(known, file, status);
  });
}

std::optional<bool> GapVersions::is_true_copy(const Inode& file, std::int64_t copied_ns) const {
  const auto survey = std::ranges::find_if(known_, [&](const Versions& known) {
    return known.since_ns == 0 && known.until_ns >= copied_ns;
  });
  const Result<std::string> path = tree_.path_of(file);
  if (survey == known_.end() || !path ||
      !std::ranges::binary_search(survey->hashes, hash64(*path))) {
    return std::nullopt;
  }
  const std::uint64_t digest = digest_of(file);
  if (!std::ranges::binary_search(survey->hashes, content_of(file, *path, digest))) return false;
  const bool is_whole = digest != 0 && file.stamp().size <= 2 * sample_bytes;
  return is_whole ? std::optional(true) : std::nullopt;
}

bool GapVersions::has_had(const Inode& file, const Status& status) const {
  return std::ranges::any_of(known_,
                             [&](const Versions& known) { return is_among(known, file, status); });
}

}  // namespace perdure::servers::storage
