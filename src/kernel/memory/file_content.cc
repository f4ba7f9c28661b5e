#include "kernel/memory/file_content.h"

#include <sys/mman.h>

#include <algorithm>
#include <functional>
#include <vector>

#include "files/mounts/mounted_file.h"
#include "kernel/bytes.h"
#include "kernel/records.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// A file that has grown is read so many more times, or until so much has been read.
constexpr std::uint64_t rereadings_max = 16;
constexpr std::uint64_t reread_bytes = 128 << 20;

files::Key part_key(std::size_t index) { return files::Key("part to load", index); }

std::unexpected<Error> too_large() { return fail(ENOMEM, "it is too large to copy into memory"); }

Result<std::string> read_content(const Syscall& call, files::File& file, files::Key key,
                                 std::uint64_t offset, std::uint64_t size) {
  files::Memo& memo = call.thread().memo;
  std::vector<const std::string*> pieces;
  for (std::uint64_t done = 0; done < size; done += files::transfer_bytes_max) {
    if (done >= copied_bytes_max) return too_large();
    const std::size_t wanted = std::min<std::uint64_t>(size - done, files::transfer_bytes_max);
    const files::Key piece("piece", key.value(), done);
    if (memo.note(piece) == nullptr) {
      std::string bytes = TRY(file.read(memo, wanted, offset + done));
      memo.set_note(piece, std::move(bytes));
      memo.forget_calls();
    }
    if (pieces.emplace_back(memo.note(piece))->size() < wanted) break;
  }
  std::string content;
  for (const std::string* piece : pieces) content += *piece;
  return content;
}

/// Lifts the protection of those bytes' pages for `access`.
Result<> unprotected(guest::Memory& memory, Address address, std::size_t size,
                     const std::function<Result<>()>& access) {
  const guest::Range pages{guest::page_floor(address), guest::page_ceil(address + size)};
  const std::vector<guest::Region> regions = memory.layout().within(pages);
  TRY(memory.protect(pages.start, pages.size(), PROT_READ | PROT_WRITE));
  TRY(access());
  for (const guest::Region& region : regions) {
    TRY(memory.protect(region.range.start, region.range.size(), region.protection));
  }
  return {};
}

Result<> store(guest::Memory& memory, Address address, std::string_view bytes) {
  return unprotected(memory, address, bytes.size(), [&] { return memory.write(address, bytes); });
}

Result<std::string> fetch(guest::Memory& memory, Address address, std::size_t size) {
  std::string bytes(size, '\0');
  TRY(unprotected(memory, address, size, [&] { return memory.read(address, bytes.data(), size); }));
  return bytes;
}

}  // namespace

Result<Excerpt> read_excerpt(const Syscall& call, files::File& file, files::Key key,
                             std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t wanted = call.has(quirk::unpaced_transfers)
                                   ? size
                                   : std::min<std::uint64_t>(size, files::transfer_bytes_max);
  Excerpt excerpt{TRY(read_content(call, file, key, offset, wanted))};
  excerpt.size = excerpt.start.size();
  if (excerpt.size < wanted || wanted == size) return excerpt;

  files::Memo& memo = call.thread().memo;
  const files::Key end_key("end", key.value());
  const std::uint64_t end =
      memo.first(end_key, memo.note(end_key) != nullptr ? 0 : TRY(file.stat(memo)).size);
  excerpt.size = std::clamp(end - std::min(end, offset), wanted, size);
  if (excerpt.size > copied_bytes_max) return too_large();
  return excerpt;
}

void load_later(const Syscall& call, files::FileRef file, guest::FilePart part) {
  files::Memo& memo = call.thread().memo;
  std::size_t index = 0;
  while (memo.held(part_key(index))) ++index;
  memo.hold(part_key(index), std::move(file));
  memo.set_note(part_key(index), to_bytes(part));
}

bool is_loading(const Syscall& call) { return call.thread().memo.note(part_key(0)) != nullptr; }

Result<> finish_loading(const Syscall& call) {
  files::Memo& memo = call.thread().memo;
  for (std::size_t index = 0; const files::FileRef file = memo.held(part_key(index)); ++index) {
    for (auto rest = *leading<guest::FilePart>(*memo.note(part_key(index))); rest.size > 0;) {
      TRY(memo.pace());
      const std::size_t wanted = std::min<std::uint64_t>(rest.size, files::transfer_bytes_max);
      const std::string bytes = TRY(file->read(memo, wanted, rest.offset));
      if (!bytes.empty()) TRY(store(call.process().space->memory(), rest.address, bytes));
      memo.forget_calls();
      memo.advance(wanted);
      rest = {rest.address + wanted, rest.offset + wanted, rest.size - wanted};
      memo.set_note(part_key(index), to_bytes(rest));
    }
  }
  return {};
}

/// A call that began under release 0.2.0 is checked too, once its process is converted: it has
/// spanned an outage, and its reads are harmless to repeat. An older one may be in a log of 0.2.0.
bool checks_copies(const Syscall& call) {
  return !call.has(quirk::no_snapshots) ||
         (call.thread().progress->emulation && !call.has(quirk::unpaced_transfers));
}

Result<FileStamp> stamp_of(const Syscall& call, files::File& file) {
  files::Memo& memo = call.thread().memo;
  const files::Status status = TRY(file.stat(memo));
  // It follows the status, or a store between the two would hide all later ones to that page.
  auto* mounted = dynamic_cast<files::MountedFile*>(&file);
  if (mounted != nullptr && !call.has(quirk::unsettled_copies)) TRY(mounted->settle_times(memo));
  memo.forget_calls();
  return FileStamp{status.size, status.changed};
}

Result<bool> matches_file(const Syscall& call, files::File& file, files::Key key,
                          std::uint64_t offset, std::uint64_t size, const CopyReader& read_copy) {
  files::Memo& memo = call.thread().memo;
  for (std::uint64_t done = memo.first(key, 0); done < size;) {
    TRY(memo.pace());
    const std::size_t wanted = std::min<std::uint64_t>(size - done, files::transfer_bytes_max);
    const std::string bytes = TRY(file.read(memo, wanted, offset + done));
    memo.forget_calls();
    memo.advance(wanted);
    if (bytes != TRY(read_copy(done, wanted))) return false;
    done += wanted;
    memo.set_note(key, std::to_string(done));
  }
  return true;
}

Result<bool> is_one_version(const Syscall& call, files::File& file, files::Key key,
                            std::span<const guest::FilePart> parts, FileStamp before) {
  const auto matches = [&](files::Key reading) -> Result<bool> {
    for (std::size_t index = 0; index < parts.size(); ++index) {
      const files::Key place("compared part", reading.value(), index);
      const guest::FilePart part = parts[index];
      const CopyReader read_memory = [&](std::uint64_t start, std::size_t size) {
        return fetch(call.process().space->memory(), part.address + start, size);
      };
      if (!TRY(matches_file(call, file, place, part.offset, part.size, read_memory))) return false;
    }
    return true;
  };
  files::Memo& memo = call.thread().memo;
  const files::Key grown("has grown", key.value());
  if (memo.note(grown) == nullptr) {
    if (!TRY(matches(key))) return false;
    const files::Status after = TRY(file.stat(memo));
    memo.forget_calls();
    if (after.size <= before.size)
      return after.size == before.size && after.changed == before.changed;
    if (call.has(quirk::lax_mapping_guards)) return true;
    memo.set_note(grown, {});
  }
  // An append sets the times too, so only further readings can show a write that is undone.
  std::uint64_t bytes = 1;
  for (const guest::FilePart& part : parts) bytes += part.size;
  const std::uint64_t count = std::clamp<std::uint64_t>(reread_bytes / bytes, 1, rereadings_max);
  for (std::uint64_t number = 0; number < count; ++number) {
    if (!TRY(matches(files::Key("again", key.value(), number)))) return false;
  }
  return true;
}

}  // namespace perdure::kernel
