#include "backup/rebuilding.h"

#include <unordered_set>

#include "backup/coverage.h"
#include "backup/folders.h"
#include "backup/seeds.h"
#include "kit/copies/inspection.h"
#include "kit/sqlite/object_files.h"
#include "store/backup/store_writer.h"
#include "volumes/replicated/stamps.h"

namespace perdure::backup {
namespace {

using kit::copies::Copy;

Result<> for_each_record(const Archive& archive, const SavedLog& log,
                         const std::function<Result<>(store::LogIndex, std::string_view)>& visit) {
  return archive.read(log, [&](const store::LogSlice& slice) -> Result<> {
    store::LogIndex index{slice.first_index()};
    for (const store::wire::Entry& entry : slice.entries()) {
      if (!entry.payload().empty()) TRY(visit(index, entry.payload()));
      index = index.next();
    }
    return {};
  });
}

/// A volume that was created during the backup has no seed, and the log has all its records.
Result<std::unique_ptr<Copy>> begin_copy(const Archive& archive, const Manifest& manifest,
                                         VolumeId volume, const Path& folder) {
  TRY(make_folders(kit::sqlite::ObjectFiles::folder_in(folder)));
  TRY(kit::copies::Folder(folder).set_volume(volume));
  const auto seed = std::ranges::find(manifest.seeds(), volume.bytes(), &Seed::volume);
  if (seed != manifest.seeds().end()) TRY(unpack_seed(archive, *seed, folder));
  return Copy::open(folder, volume);
}

Result<> finish_copy(std::unique_ptr<Copy> copy, volumes::Stamp last, const Path& path) {
  TRY(copy->require(last));
  TRY(copy->flush());
  const Copy::State state = std::exchange(copy, nullptr)->state();
  if (state.phase != Copy::Phase::whole) return fail(EBADMSG, "{}", state.trouble);
  if (state.flushed != last) return fail(EBADMSG, "it is ahead of its log");
  const kit::copies::Folder folder(path);
  const auto database = TRY(folder.open_database());
  const auto inspection = TRY(kit::copies::Inspection::start(folder));
  inspection->run([] { return false; });
  TRY(inspection->conclude(*database));
  return {};
}

}  // namespace

bool can_cover(const volumes::Volume& volume, std::uint64_t era) {
  return volume.has_replication() && !volume.is_retired() &&
         volume.replication().source().empty() && volume.replication().era() == era;
}

Result<volumes::Contents> read_volumes(const Archive& archive, const SavedLog& log) {
  volumes::Contents contents;
  const std::string& first = log.span().config().first_record();
  if (!first.empty()) contents.read({}, first);
  TRY(for_each_record(archive, log, [&](store::LogIndex index, std::string_view payload) {
    contents.read(index, payload);
    return contents.soundness;
  }));
  return contents;
}

Result<> rebuild_copies(const Archive& archive, const Manifest& manifest, const SavedLog& log,
                        const Path& folder) {
  const volumes::Contents contents = TRY(read_volumes(archive, log));
  std::map<std::string, std::unique_ptr<Copy>> copies;
  for (const auto& [id, volume] : contents.volumes) {
    if (!can_cover(volume, log.span().era())) continue;
    copies[id] =
        TRY(begin_copy(archive, manifest, VolumeId::parse(id).value(), folder / to_hex(id)));
  }
  const auto apply = [&](store::LogIndex index, std::string_view payload) -> Result<> {
    const volumes::Record parsed = TRY(volumes::parse_record(index, payload));
    const volumes::ServerRecord& record = parsed.server_record();
    const auto copy = copies.find(record.volume());
    if (copy == copies.end()) return {};
    const std::optional<BlobId> blob = BlobId::parse(record.blob());
    if (!blob) return copy->second->apply(record.bytes());
    return copy->second->apply(TRY(archive.read(*blob)));
  };
  TRY(for_each_record(archive, log, apply));
  for (auto& [id, copy] : copies) {
    const volumes::Replication& replication = contents.volumes.at(id).replication();
    const Result<> finished =
        finish_copy(std::move(copy), from_message(replication.last()), folder / to_hex(id));
    if (finished) continue;
    return fail(finished.error().code == ENOSPC ? ENOSPC : EBADMSG,
                "cannot rebuild {} from the backup: {}", replication.settings().name(),
                finished.error().message);
  }
  return {};
}

Result<> verify(const Archive& archive, const Manifest& manifest, const Path& scratch) {
  std::unordered_set<BlobId> checked = lost_blobs_of(manifest);
  const auto check_blobs = [&](const store::LogSlice& slice) -> Result<> {
    for (const BlobId id : store::blobs_of(slice)) {
      if (checked.insert(id).second) TRY(archive.read(id));
    }
    return {};
  };
  for (const SavedLog& log : manifest.logs()) {
    TRY(archive.read(log, check_blobs));
    if (!is_volume_shard(log)) continue;
    const Hold removal = use_as_scratch(scratch);
    TRY(rebuild_copies(archive, manifest, log, scratch));
  }
  return {};
}

}  // namespace perdure::backup
