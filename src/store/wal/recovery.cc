#include "store/wal/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <future>
#include <map>
#include <ranges>
#include <set>

#include "base/formats.h"
#include "store/wal/frame.h"
#include "store/wal/replay.h"

namespace perdure::store {
namespace {

/// Those of releases 0.1.0 and 0.2.0, which are still read. The first has no blanks and no record
/// of its newest file. The second may tear a large frame and leave no blank in it.
constexpr std::uint32_t unrecorded_wal_format = 2;
constexpr std::uint32_t old_wal_format = 3;
/// After each smaller write, that format had at least so much of blanks.
constexpr std::size_t old_blanks_bytes = 32 << 10;

auto damage(const WalFile& file, std::string_view what) {
  return fail(EIO, "the store's file {} {}", file.name.text(), what);
}

/// Reads pass the cache by. They then show what the device has.
Result<std::shared_ptr<io::File>> open_uncached(io::Disk& disk, const WalFile& file) {
  auto opened = TRY(disk.open(file.name.text()));
  opened->bypass_cache();
  return opened;
}

Result<std::string_view> read_whole(io::Disk& disk, const WalFile& file, std::string& buffer) {
  const auto opened = TRY(open_uncached(disk, file));
  io::File::Read read{
      .into = io::aligned_within(buffer, io::round_up(file.bytes, opened->block_bytes()))};
  opened->read_all({&read, 1});
  return std::string_view(read.into.data(), TRY(std::move(read.got)));
}

/// Fills in the header, which stays empty if the file was never begun.
Result<> read_header(io::Disk& disk, WalFile& file, NodeId self) {
  const auto opened = TRY(open_uncached(disk, file));
  file.bytes = TRY(opened->size());
  const std::string sector = TRY(opened->read(0, sector_bytes));
  if (std::ranges::all_of(sector, [](char byte) { return byte == 0; })) return {};
  const auto payload = read_frame(sector, 0, 0);
  if (!payload || !file.header.ParseFromArray(payload->data(), std::ssize(*payload))) {
    return damage(file, "has a damaged header");
  }
  if (file.header.format() != unrecorded_wal_format && file.header.format() != old_wal_format) {
    TRY(check_format("the store's file " + file.name.text(), file.header.format(), wal_format));
  }
  if (file.header.node() != self.value()) {
    return fail(EINVAL, "this folder holds the store of node-{}, not node-{}; use that node's own",
                file.header.node(), self.value());
  }
  return {};
}

using Frames = std::vector<std::string_view>;

/// Whether the frame at `offset`, which follows `frames`, may have been written over other things
/// than blanks.
bool may_outrun_blanks(const WalFile& file, std::string_view bytes, const Frames& frames,
                       std::uint64_t offset) {
  const std::size_t last = frame_bytes(guess_payload(bytes, offset).size());
  // A file's header is written with its first frame.
  const std::size_t before = frame_bytes(frames.back().size()) + sector_bytes;
  return file.header.format() == old_wal_format && last > sector_bytes &&
         std::max(before, last) >= old_blanks_bytes;
}

/// Whether a crash explains that there is no sound frame at `offset`.
bool may_end_at(const WalFile& file, std::string_view bytes, const Frames& frames,
                std::uint64_t offset) {
  const std::string_view first_frame = frames.front();
  const std::uint64_t salt = file.header.salt();
  disk::Batch first;
  if (!first.ParseFromArray(first_frame.data(), std::ssize(first_frame))) return false;
  const SectorSums stale(first.stale_sums().data(), first.stale_sums_size());
  return is_end_of_frames(bytes, salt, offset, stale) &&
         (is_unfinished(bytes, salt, offset, stale) ||
          may_outrun_blanks(file, bytes, frames, offset));
}

/// The file's batches before `end`, which must all be there, or without `end` all that it has.
/// They lie in `buffer`. It sets `dropped_write` if an old format leaves their end in doubt.
Result<Frames> read_frames(io::Disk& disk, const WalFile& file, std::optional<std::uint64_t> end,
                           std::string& buffer, std::string* dropped_write = nullptr) {
  const std::string_view bytes = TRY(read_whole(disk, file, buffer));
  Frames frames;
  std::uint64_t offset = sector_bytes;
  while (file.header.first_batch() + frames.size() != end) {
    const auto payload = read_frame(bytes, file.header.salt(), offset);
    if (!payload && end) return damage(file, "lacks writes that were synced");
    if (!payload) break;
    frames.push_back(*payload);
    offset += frame_bytes(payload->size());
  }
  if (!end && file.is_recorded && (frames.empty() || !may_end_at(file, bytes, frames, offset))) {
    return damage(file, "is damaged");
  }
  if (dropped_write != nullptr && file.header.format() <= old_wal_format &&
      begins_frame(bytes, file.header.salt(), offset) &&
      !is_unfinished(bytes, file.header.salt(), offset, {})) {
    *dropped_write = fmt::format(
        "the last write in the store's file {}, at byte {}, fails its checksum and was dropped",
        file.name.text(), offset);
  }
  for (; !end && offset < bytes.size(); offset += sector_bytes) {
    if (read_frame(bytes, file.header.salt(), offset)) return damage(file, "is damaged");
  }
  return frames;
}

Result<> parse(const WalFile& file, const Frames& frames, std::size_t at, disk::Batch& batch) {
  if (!batch.ParseFromArray(frames[at].data(), std::ssize(frames[at])) ||
      batch.number() != file.header.first_batch() + at) {
    return damage(file, "holds a batch that makes no sense");
  }
  return {};
}

Result<> apply_all(const WalFile& file, const Frames& frames, WalReplay& replay) {
  std::uint64_t number = file.header.first_batch();
  for (const std::string_view batch : frames) TRY(replay.apply(batch, number++));
  return {};
}

/// `files` begin with the one that holds the last batch, and go back in time.
Result<> replay_earlier(io::Disk& disk, std::span<const WalFile> files, std::uint64_t oldest_needed,
                        std::launch reading, WalReplay& replay) {
  std::vector<const WalFile*> needed{&files.front()};
  const auto is_complete = [&] { return needed.back()->header.first_batch() <= oldest_needed; };
  for (const WalFile& file : files) {
    if (!is_complete() && file.header.generation() > 0 &&
        file.header.first_batch() < needed.back()->header.first_batch()) {
      needed.push_back(&file);
    }
  }
  if (!is_complete()) return fail(EIO, "a file of the store's log is missing");
  // Each file is read and checked while the one before it is applied.
  std::array<std::string, 2> buffers;
  const auto start_reading = [&](std::size_t at) {
    return std::async(reading, [&, at] {
      return read_frames(disk, *needed[at], needed[at - 1]->header.first_batch(), buffers[at % 2]);
    });
  };
  std::future<Result<Frames>> next;
  for (std::size_t at = needed.size() - 1; at > 0; --at) {
    if (!next.valid()) next = start_reading(at);
    const Frames frames = TRY(next.get());
    if (at > 1) next = start_reading(at - 1);
    TRY(apply_all(*needed[at], frames, replay));
  }
  return {};
}

/// Fills in the logs and the last batch, and gives the generation that holds it, or 0. `files` go
/// back in time.
Result<std::uint64_t> read_logs(io::Disk& disk, std::span<const WalFile> files, std::launch reading,
                                Recovered& recovered) {
  std::string buffer;
  for (; !files.empty() && files.front().header.generation() > 0; files = files.subspan(1)) {
    const Frames frames =
        TRY(read_frames(disk, files.front(), std::nullopt, buffer, &recovered.dropped_write));
    if (frames.empty()) continue;
    TRY(parse(files.front(), frames, frames.size() - 1, recovered.last_batch));
    WalReplay replay;
    for (const std::string_view batch : frames) TRY(replay.foresee(batch));
    TRY(replay_earlier(disk, files, recovered.last_batch.oldest_needed(), reading, replay));
    TRY(apply_all(files.front(), frames, replay));
    recovered.logs = TRY(replay.finish());
    recovered.lineage = replay.lineage();
    return files.front().header.generation();
  }
  return 0;
}

Recovered empty_log(WalFileName next_name) {
  Recovered recovered{.layout = {.next_name = next_name}};
  recovered.last_batch.set_number(1);
  recovered.last_batch.set_oldest_needed(1);
  return recovered;
}

/// What that record says, if it is there and sound.
Result<std::optional<disk::FileHeader>> read_record(io::Disk& disk, const std::string& name) {
  auto opened = disk.open(name);
  if (!opened && opened.error().code == ENOENT) return std::nullopt;
  const auto file = TRY(std::move(opened));
  file->bypass_cache();
  const std::string sector = TRY(file->read(0, sector_bytes));
  const auto payload = read_frame(sector, 0, 0);
  disk::FileHeader header;
  if (!payload || !header.ParseFromArray(payload->data(), std::ssize(*payload)))
    return std::nullopt;
  return header;
}

/// A header can be torn away only with the first batch, so a second shows that it was lost later.
Result<> check_was_never_begun(io::Disk& disk, const WalFile& file) {
  std::string buffer;
  const std::string_view bytes = TRY(read_whole(disk, file, buffer));
  disk::Batch batch;
  std::optional<std::uint64_t> previous;
  for (std::uint64_t offset = sector_bytes; offset < bytes.size(); offset += sector_bytes) {
    const std::string_view payload = guess_payload(bytes, offset);
    if (!batch.ParseFromArray(payload.data(), std::ssize(payload)) || batch.number() == 0) continue;
    if (previous == batch.number() - 1) return damage(file, "has a damaged header");
    previous = batch.number();
  }
  return {};
}

/// Fails unless the newest file that anything was acknowledged from is among `files`.
Result<> find_recorded_file(io::Disk& disk, std::span<WalFile> files, std::uint64_t series) {
  auto found = read_record(disk, last_file_record(series));
  if (!found || !*found) {
    if (auto second = read_record(disk, second_record(series)); second && *second) found = second;
  }
  const std::optional<disk::FileHeader> record = TRY(std::move(found));
  for (WalFile& file : files) {
    if (!record && file.header.generation() == 0) TRY(check_was_never_begun(disk, file));
    file.is_recorded = record && file.header.generation() == record->generation() &&
                       file.header.salt() == record->salt();
  }
  if (!record || std::ranges::any_of(files, &WalFile::is_recorded)) return {};
  return fail(EIO, "the newest file of the store's log is missing, or has a damaged header");
}

/// Without a sound record, nothing shows how far the series went. That is in order only before its
/// first record, which follows the first batch in a format with one, and precedes the second. A
/// sector is written whole or not at all, so no later crash spoils it.
Result<> check_was_never_recorded(std::span<const WalFile> files, std::uint64_t last_batch,
                                  const std::string& record, bool record_exists) {
  std::optional<std::uint64_t> first_batch;
  bool has_old_files = false;
  for (const WalFile& file : files) {
    has_old_files |= file.header.format() == unrecorded_wal_format;
    if (file.header.format() <= unrecorded_wal_format) continue;
    first_batch = std::min(first_batch.value_or(UINT64_MAX), file.header.first_batch());
  }
  if (first_batch ? last_batch <= (has_old_files ? *first_batch : 1) : !record_exists) return {};
  return fail(EIO, "the store's file {} is {}", record, record_exists ? "damaged" : "missing");
}

Result<Recovered> read_series(io::Disk& disk, std::uint64_t series,
                              std::span<const std::string> names, const Options& options) {
  std::vector<WalFile> files;
  WalFileName next_name{series, 0};
  for (const std::string& text : names) {
    const auto name = WalFileName::parse(text);
    if (!name || name->series != series) continue;
    files.push_back({*name});
    next_name.number = std::max(next_name.number, name->number + 1);
  }
  // Damage to one file must not hide that the others are not ours to replace.
  Result<> headers;
  for (WalFile& file : files) {
    Result<> header = read_header(disk, file, options.self);
    if (!header && header.error().code != EIO) TRY(header);
    if (headers) headers = std::move(header);
  }
  TRY(headers);
  TRY(find_recorded_file(disk, files, series));
  Recovered recovered = empty_log(next_name);
  std::ranges::sort(files, std::greater{},
                    [](const auto& file) { return file.header.generation(); });
  const std::launch reading = options.reads_ahead ? std::launch::async : std::launch::deferred;
  const std::uint64_t newest = TRY(read_logs(disk, files, reading, recovered));
  if (std::ranges::none_of(files, &WalFile::is_recorded)) {
    const std::string record = last_file_record(series);
    TRY(check_was_never_recorded(files, recovered.last_batch.number(), record,
                                 std::ranges::count(names, record) > 0));
  }
  if (files.empty()) return recovered;
  WalLayout& layout = recovered.layout;
  layout.last_generation = files.front().header.generation();
  for (WalFile& file : files) {
    // What the last batch frees is not spare until that batch is known to be durable.
    const std::uint64_t generation = file.header.generation();
    if (generation > 0 && generation <= newest &&
        generation >= recovered.last_batch.oldest_generation()) {
      layout.live.push_front(std::move(file));
    } else {
      layout.spare.push_back(std::move(file));
    }
  }
  return recovered;
}

/// The newest first.
std::set<std::uint64_t, std::greater<>> series_among(std::span<const std::string> files) {
  std::set<std::uint64_t, std::greater<>> all_series;
  for (const std::string& name : files) {
    if (const auto series = series_of(name)) all_series.insert(*series);
  }
  return all_series;
}

std::vector<std::string> files_before(std::uint64_t series, std::span<const std::string> files) {
  std::vector<std::string> earlier;
  std::ranges::copy_if(files, std::back_inserter(earlier), [&](const std::string& text) {
    return series_of(text).value_or(series) < series;
  });
  return earlier;
}

/// Puts `earlier` logs in the place of those that are missing, or have only been learned of since.
/// Such a replica has counted for nothing, so its earlier log is as good as if it had been off.
/// Those past `bytes_left` stay aside for now.
void take_back(std::vector<SavedLog> earlier, std::vector<SavedLog>& logs,
               std::uint64_t bytes_left = UINT64_MAX) {
  const auto shard_of = [](const SavedLog& log) { return log.config.shard(); };
  for (SavedLog& log : earlier) {
    const std::uint64_t bytes = bytes_of(log);
    if (bytes > bytes_left) continue;
    log.batch = 0;
    const auto later = std::ranges::find(logs, shard_of(log), shard_of);
    if (later == logs.end()) {
      bytes_left -= bytes;
      logs.push_back(std::move(log));
    } else if (later->is_only_learned && !log.is_only_learned && later->era <= log.era) {
      bytes_left -= bytes;
      log.promise = std::max(log.promise, later->promise);
      *later = std::move(log);
    }
  }
}

bool has_other_voters(const SavedLog& log) {
  for (const SavedEntry& saved : std::views::reverse(log.entries)) {
    if (saved.entry.is_config()) return voters(saved.entry.config()).size() > 1;
  }
  return voters(log.config).size() > 1;
}

}  // namespace

std::uint64_t bytes_of(const SavedLog& log) {
  std::uint64_t bytes = 0;
  for (const SavedEntry& saved : log.entries) bytes += saved.entry.weight();
  return bytes;
}

Result<> check_file(io::Disk& disk, const WalFile& file, std::uint64_t end, NodeId self) {
  TRY(disk.open(file.name.text()))->forget_cache();
  WalFile found{.name = file.name};
  TRY(read_header(disk, found, self));
  if (found.header.salt() != file.header.salt()) return damage(file, "has lost its header");
  std::string buffer;
  if (end > found.header.first_batch()) TRY(read_frames(disk, found, end, buffer));
  return {};
}

// What could not be read at one start may be sound. But a series that is not hides how far the
// replicas got, and would make any before it an old disk.
std::vector<SavedLog> read_set_aside(io::Disk& disk, std::span<const std::string> files,
                                     const Options& options) {
  std::vector<SavedLog> logs;
  for (const std::uint64_t series : series_among(files)) {
    auto reread = read_series(disk, series, files, options);
    if (!reread) break;
    take_back(std::move(reread->logs), logs);
  }
  return logs;
}

Result<Recovered> recover(io::Disk& disk, std::span<const std::string> files,
                          const Options& options) {
  const auto all_series = series_among(files);
  if (all_series.empty()) return empty_log({});
  const std::uint64_t series = *all_series.begin();
  auto recovered = read_series(disk, series, files, options);
  if (recovered) {
    recovered->damaged_files = files_before(series, files);
    take_back(read_set_aside(disk, recovered->damaged_files, options), recovered->logs,
              options.rewrite_bytes_max);
    for (SavedLog& log : recovered->logs) {
      // A shard's only member has no other to catch up from, and has its own rule (Replica::prove).
      // A write that an old format leaves in doubt may have been acknowledged.
      const bool may_be_behind = options.is_old_copy || !recovered->dropped_write.empty();
      const bool is_suspect = options.is_hot_copy || (may_be_behind && has_other_voters(log));
      if (is_suspect && std::exchange(log.whole, false)) log.is_hot_copy = true;
    }
  }
  if (recovered || recovered.error().code != EIO) return recovered;
  if (options.nodes.size() <= 1) {
    return fail(EIO, "{}, and no other node has a copy; restore the folder from a backup",
                recovered.error().message);
  }
  spdlog::error("{}; refilling from the other nodes, and trying it again if they lack it",
                recovered.error().message);
  Recovered fresh = empty_log({series + 1, 0});
  fresh.damaged_files = files_before(series + 1, files);
  return fresh;
}

}  // namespace perdure::store
