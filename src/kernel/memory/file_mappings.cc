#include "kernel/memory/file_mappings.h"

#include <algorithm>
#include <array>

#include "base/file.h"
#include "files/mounts/held_snapshots.h"
#include "files/mounts/mounted_file.h"
#include "host/paths.h"
#include "kernel/bytes.h"
#include "kernel/memory/file_content.h"
#include "kernel/parallel_runs.h"
#include "kernel/system.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// One steady read takes so much. A larger private mapping takes a snapshot.
constexpr std::uint64_t small_mapping_bytes = 1 << 20;
/// A server need not copy a file that is so many times as large as a private mapping of it.
constexpr std::uint64_t window_ratio = 64;
constexpr std::uint64_t window_bytes_max = 16 << 20;

/// Package managers replace these files, and never write to them. The C library and Java cannot do
/// without sharing theirs.
bool is_installed(std::string_view path, std::string_view executable) {
  const auto holds = [&](std::string_view folder) { return host::is_within(path, folder); };
  constexpr std::array system_folders{"/usr/lib", "/usr/lib64", "/usr/share", "/lib", "/nix/store"};
  if (std::ranges::any_of(system_folders, holds)) return true;
  const Path folder = Path(executable).parent_path();
  return folder.filename() == "bin" && (holds((folder.parent_path() / "lib").native()) ||
                                        holds((folder.parent_path() / "share").native()));
}

/// Maps a part of a shared region afresh, if it is not yet as it should be.
void set_reach(System& system, Space& space, const guest::Region& region, guest::Range part,
               bool is_past_end) {
  if (part.size() == 0 || is_past_end == (region.file->offset >= past_shared_pages)) return;
  const std::uint64_t offset =
      region.file->offset % past_shared_pages + (part.start - region.range.start);
  const guest::MappableFile pages{image::shared_pages_id, system.vfs().shared_pages().file()};
  // The host's map changes only when a thread next resumes, and a busy one might never stop.
  halt_threads(system, space);
  // With too many regions to split another, it stays as it is.
  std::ignore =
      space.memory().map({part.start, part.size(), region.protection, guest::Placement::fixed,
                          pages, offset + (is_past_end ? past_shared_pages : 0)});
}

std::vector<guest::Region> regions_that_end(const Space& space, guest::Range range) {
  std::vector<guest::Region> regions;
  for (const guest::Range part : space.notes.marked(Mark::ends_with_file).within(range)) {
    std::ranges::copy(space.memory().layout().within(part), std::back_inserter(regions));
  }
  return regions;
}

/// Under this a Memo keeps the address of a copy that is being loaded.
files::Key address_key() { return files::Key("mapped at"); }

Reply map_by_copying(const Syscall& call, guest::Mapping mapping, const files::FileRef& file) {
  Space& space = *call.process().space;
  files::Memo& memo = call.thread().memo;
  if (!is_loading(call)) {
    const std::uint64_t offset = std::exchange(mapping.offset, 0);
    const Excerpt excerpt = TRY(
        read_excerpt(call, *file, files::Key("mapped"), offset, guest::page_ceil(mapping.size)));
    TRY(call.system().check_memory_for(excerpt.size));
    const Address address = TRY(space.map_copy(mapping, excerpt.start));
    TRY(end_mapping(call, mapping, address, excerpt.size));
    const std::uint64_t done = excerpt.start.size();
    if (done == excerpt.size) return address;
    std::ignore = memo.first(address_key(), address);
    load_later(call, file, {address + done, offset + done, excerpt.size - done});
  }
  const Address address = memo.first(address_key(), 0);
  const Result<> loaded = finish_loading(call);
  if (!loaded && !files::must_run_again(loaded.error())) TRY(space.unmap(address, mapping.size));
  TRY(loaded);
  return address;
}

/// One try at a copy, and the file's status as it began.
struct CopyTry {
  guest::FilePart part;
  FileStamp stamp;
};

/// It takes the place of an earlier try's mapping, in one step, so no other thread can.
Result<CopyTry> begin_copy(const Syscall& call, guest::Mapping mapping,
                           const files::FileRef& file) {
  Space& space = *call.process().space;
  files::Memo& memo = call.thread().memo;
  // A process may have been converted in the middle of an unchecked copy.
  TRY(finish_loading(call));
  const FileStamp stamp = TRY(stamp_of(call, *file));
  const std::uint64_t offset = std::exchange(mapping.offset, 0);
  const std::uint64_t size =
      std::min(stamp.size - std::min(stamp.size, offset), guest::page_ceil(mapping.size));
  if (size > copied_bytes_max) return fail(ENOMEM);
  if (is_loading(call)) {
    mapping.address = memo.first(address_key(), 0);
    mapping.placement = guest::Placement::fixed;
    TRY(space.unmap(mapping.address, mapping.size));
  }
  TRY(call.system().check_memory_for(size));
  const Address address = memo.first(address_key(), TRY(space.map_copy(mapping, {})));
  const guest::FilePart part{address, offset, size};
  load_later(call, file, part);
  TRY(end_mapping(call, mapping, address, size));
  return CopyTry{part, stamp};
}

/// False if the copy may be of two versions.
Result<bool> try_copy(const Syscall& call, const guest::Mapping& mapping,
                      const files::FileRef& file, std::uint64_t number) {
  files::Memo& memo = call.thread().memo;
  const files::Key key("copy", number);
  if (memo.note(key) == nullptr) memo.set_note(key, to_bytes(TRY(begin_copy(call, mapping, file))));
  const auto begun = *leading<CopyTry>(*memo.note(key));
  TRY(finish_loading(call));
  return is_one_version(call, *file, files::Key("compared", number), {&begun.part, 1}, begun.stamp);
}

Reply copy_until_still(const Syscall& call, const guest::Mapping& mapping,
                       const files::FileRef& file) {
  files::Memo& memo = call.thread().memo;
  const files::Key failed("failed copies");
  for (std::uint64_t tries = memo.first(failed, 0); tries < copy_tries_max;) {
    if (TRY(try_copy(call, mapping, file, tries))) return memo.first(address_key(), 0);
    memo.set_note(failed, std::to_string(++tries));
  }
  return fail(EAGAIN);
}

Reply map_snapshot(const Syscall& call, guest::Mapping mapping, const files::MountedFile& file,
                   const files::MountedFile::Snapshot& snapshot) {
  outside::Host& host = call.outside().host;
  const Result<> pinned = host.pin_snapshot(snapshot.id, snapshot.size,
                                            file.mount().spec().server(), snapshot.capability);
  if (!pinned) call.system().lose(pinned.error());
  TRY(pinned);
  mapping.file = {snapshot.id, host.pinned(snapshot.id)};
  if ((mapping.protection & PROT_WRITE) != 0)
    TRY(call.system().check_memory_for(std::min(mapping.size, snapshot.size)));
  return TRY(call.process().space->map(mapping));
}

std::unexpected<Error> refuse_changing_file(const Syscall& call) {
  return call.unsupported("MAP_PRIVATE of a mounted file that keeps changing while it is copied",
                          EAGAIN);
}

Reply map_small_copy(const Syscall& call, const guest::Mapping& mapping,
                     const files::FileRef& file) {
  files::MountedFile::read_steadily(call.thread().memo);
  Reply reply = map_by_copying(call, mapping, file);
  return reply || reply.error().code != EAGAIN ? reply : refuse_changing_file(call);
}

/// For a mounted file that takes several calls to read, between which others may write to it. If
/// they keep doing so, a snapshot is worth taking however large the file is.
Reply map_checked_copy(const Syscall& call, const guest::Mapping& mapping,
                       const files::FileRef& file) {
  files::Memo& memo = call.thread().memo;
  const files::Key given_up("copying given up");
  if (memo.note(given_up) == nullptr) {
    Reply reply = copy_until_still(call, mapping, file);
    if (reply || files::must_run_again(reply.error())) return reply;
    if (is_loading(call))
      TRY(call.process().space->unmap(memo.first(address_key(), 0), mapping.size));
    if (reply.error().code != EAGAIN) return reply;
    memo.set_note(given_up, {});
  }
  if (!call.has(quirk::lax_mapping_guards)) {
    auto& mounted = dynamic_cast<files::MountedFile&>(*file);
    const auto snapshot = mounted.take_snapshot(memo, 0);
    if (snapshot || files::must_run_again(snapshot.error()))
      return map_snapshot(call, mapping, mounted, TRY(snapshot));
  }
  return refuse_changing_file(call);
}

/// A mapping shows whole pages. What lies past the file's end is left out, so that it can grow.
Result<std::int64_t> guarded_end(const Syscall& call, const guest::Mapping& mapping,
                                 files::File& file) {
  const std::uint64_t asked = mapping.offset + mapping.size;
  const std::uint64_t shown = guest::page_ceil(asked);
  if (shown <= asked || call.has(quirk::lax_mapping_guards)) return asked;
  return std::clamp(TRY(file.stat(call.thread().memo)).size, asked, shown);
}

/// Any pinned file will do, at an offset past its own end.
Result<> map_bus_errors(System& system, Space& space, guest::Range range, int protection) {
  const FileId id = *FileId::parse(system.spec().executable());
  const image::PinnedFile any = system.outside().host.pinned(id);
  TRY(space.memory().map({range.start, range.size(), protection, guest::Placement::fixed,
                          guest::MappableFile{id, any}, guest::page_ceil(any.size)}));
  return {};
}

/// Its private ones may keep the old bytes, as POSIX allows.
void end_shared_mappings(System& system, FileId snapshot) {
  for (Space* space : system.spaces()) {
    for (const guest::Range shared :
         space->notes.marked(Mark::never_writable).within(guest::user_range)) {
      for (const guest::Region& region : space->memory().layout().within(shared)) {
        if (!region.file || region.file->id != snapshot) continue;
        const Result<> ended = map_bus_errors(system, *space, region.range, region.protection);
        if (!ended) return system.lose(ended.error());
      }
    }
  }
}

}  // namespace

Result<> end_mapping(const Syscall& call, const guest::Mapping& mapping, Address start,
                     std::uint64_t file_bytes) {
  const std::uint64_t kept = guest::page_ceil(file_bytes);
  if (kept >= mapping.size || call.has(quirk::no_bus_errors)) return {};
  return map_bus_errors(call.system(), *call.process().space, {start + kept, start + mapping.size},
                        mapping.protection);
}

Result<> trap_random_draws(const Syscall& call, Space& space, guest::Range range,
                           std::uint64_t offset, guest::CodeRole role) {
  const guest::Region* whole = space.memory().layout().find(range.start);
  if (whole == nullptr || whole->protection != (PROT_READ | PROT_EXEC) || whole->is_shared() ||
      whole->end_of_backing() <= range.start || call.has(quirk::unlogged_draws)) {
    return {};
  }
  const guest::Region code = space.memory().layout().within(range).front();
  if (!code.file) return space.memory().patch_code(code, offset, nullptr, role);
  const image::PinnedFile file = call.outside().host.pinned(code.file->id);
  return space.memory().patch_code(code, offset, &file, role);
}

void follow_file_ends(const Syscall& call, Space& space, guest::Range range) {
  for (const guest::Region& region : regions_that_end(space, range)) {
    const std::uint64_t offset = region.file->offset % image::SharedPages::window_bytes;
    files::File& file = *space.notes.shared.at(guest::window_of(region.file->offset));
    // A private file answers at once.
    const std::uint64_t size = guest::page_ceil(file.stat(call.thread().memo).value().size);
    const Address end =
        region.range.start + std::min(size - std::min(size, offset), region.range.size());
    set_reach(call.system(), space, region, {region.range.start, end}, false);
    set_reach(call.system(), space, region, {end, region.range.end}, true);
  }
}

void follow_file_ends(const Syscall& call) {
  for (Space* space : call.system().spaces()) follow_file_ends(call, *space, guest::user_range);
}

void lift_file_ends(const Syscall& call, guest::Range range) {
  Space& space = *call.process().space;
  for (const guest::Region& region : regions_that_end(space, range)) {
    set_reach(call.system(), space, region, region.range, false);
  }
}

Result<> check_unchanging(const Syscall& call, const files::File& file) {
  const auto& named = dynamic_cast<const files::NamedFile&>(file);
  const bool may_be_installed = !named.is_outward() || call.has(quirk::lax_mapping_guards);
  if (call.has(quirk::unreported_unsupported) || named.is_uploaded() ||
      (may_be_installed && is_installed(named.path().text(), call.process().context.executable))) {
    return {};
  }
  return call.unsupported(
      named.is_outward()
          ? "MAP_SHARED of a mounted file that is being written"
          : "MAP_SHARED of a host file: use MAP_PRIVATE, or --mount or --bundle its folder",
      ENODEV);
}

Reply map_as_it_is(const Syscall& call, const guest::Mapping& mapping, const files::FileRef& file,
                   bool is_shared) {
  files::Memo& memo = call.thread().memo;
  const files::Key declined("snapshot declined");
  auto* mounted = dynamic_cast<files::MountedFile*>(file.get());
  const bool is_large = mapping.size > small_mapping_bytes;
  if (mounted != nullptr && !call.has(quirk::no_snapshots) && memo.note(declined) == nullptr &&
      (is_shared ? !mounted->expects_writes(call.caller()) : is_large)) {
    const bool is_window = mapping.size <= window_bytes_max;
    const auto worth = static_cast<std::int64_t>(is_window ? window_ratio * mapping.size : 0);
    const auto snapshot =
        is_shared ? mounted->share_snapshot(memo, TRY(guarded_end(call, mapping, *mounted)))
                  : mounted->take_snapshot(memo, worth);
    if (snapshot) return map_snapshot(call, mapping, *mounted, *snapshot);
    const int code = snapshot.error().code;
    if (std::ranges::count(std::array{EAGAIN, EFBIG, ENOSPC, EDQUOT, ENOMEM, EOPNOTSUPP}, code) ==
        0)
      return fail(code);
    if (is_shared) {
      return call.unsupported("MAP_SHARED of a mounted file of which no snapshot can be taken: " +
                                  std::generic_category().message(code),
                              ENODEV);
    }
    memo.set_note(declined, {});
  }
  if (is_shared) TRY(check_unchanging(call, *file));
  if (mounted != nullptr && is_large && checks_copies(call))
    return map_checked_copy(call, mapping, file);
  if (mounted != nullptr && !call.has(quirk::unchecked_small_mappings))
    return map_small_copy(call, mapping, file);
  return map_by_copying(call, mapping, file);
}

void tidy_snapshots(System& system) {
  files::HeldSnapshots& snapshots = system.vfs().snapshots();
  if (snapshots.empty() || system.ending) return;
  for (const auto& [id, path] : snapshots.take_outdated()) {
    system.outside().control.report(fmt::format(
        "a program on its server's host has changed {} in place, so its shared mapping now raises "
        "SIGBUS. Replace a mapped file by renaming a new one over it",
        path));
    end_shared_mappings(system, id);
  }
  std::uint64_t revision = 0;
  for (const auto& [id, process] : system.processes()) {
    if (process.space)
      revision = hash64(process.space->memory().layout().files_revision(), revision);
  }
  snapshots.tidy(revision, [&] {
    std::map<FileId, bool> mapped;
    for (const Space* space : system.spaces()) {
      for (const auto& [start, region] : space->memory().layout().regions()) {
        if (region.file)
          mapped[region.file->id] |=
              !space->notes.marked(Mark::never_writable).within(region.range).empty();
      }
    }
    return mapped;
  });
}

}  // namespace perdure::kernel
