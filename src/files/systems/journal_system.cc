#include "files/systems/journal_system.h"

#include <dirent.h>
#include <linux/magic.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/mounts/locked_work.h"
#include "files/systems/streams.h"
#include "files/tree/named_file.h"
#include "files/tree/status.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

constexpr std::string_view journal_kind = "journal";
constexpr std::uint64_t hole_bytes_max = 1 << 30;

/// Empty for the folder itself.
std::string_view stream_of(std::string_view path) {
  return path.substr(std::min(path.size(), journal_folder.size() + 1));
}

Result<Status> journal_status(const outside::Outside& outside, std::string_view stream) {
  if (stream.empty()) return made_up_status(journal_device, stream, S_IFDIR | 0700);
  const std::string_view name = stream.substr(0, stream.find('/'));
  const std::optional<std::uint64_t> end = outside.output.stream_end(name);
  if (!end) return fail(ENOENT);
  if (name != stream) return fail(ENOTDIR);
  Status status = made_up_status(journal_device, stream, S_IFREG | 0600);
  status.size = *end;
  return status;
}

/// Under this a thread's memo names the journal of its long write.
const Key long_write("long write to a journal");

class JournalFile final : public NamedFile {
 public:
  explicit JournalFile(Opening opening, std::uint64_t resting_cursor = 0)
      : NamedFile(std::move(opening)), resting_cursor_(resting_cursor) {}

  /// Every write appends. One that asks for another place is refused.
  Result<std::size_t> write(Memo& memo, std::string_view bytes, Offset at) override {
    const bool is_amid = is_amid_long_write(memo, stream());
    if (!at && !bytes.empty() && !is_amid) TRY(fill_hole(memo));
    const bool names_a_place = (flags() & O_APPEND) == 0 && (at || cursor() != resting_cursor_);
    if (names_a_place && memo.progress() == 0 && !services().has(quirk::journals_ignore_offsets) &&
        at.value_or(cursor()) != outside().output.stream_end(stream())) {
      return fail(EPERM);
    }
    TRY(services().locked_work->before_write(hash64(stream()), bytes));
    if (!services().has(quirk::unfenced_journals)) TRY(services().confirm_locks(memo));
    TRY(pace_long_write(outside(), memo));
    std::size_t size = bytes.size();
    if (memo.note(long_write) != nullptr) {
      TRY(outside().output.append_unfinished(stream(), bytes, !is_amid));
    } else {
      size = TRY(append_to_stream(outside(), stream(), bytes, memo.progress() > 0));
    }
    services().locked_work->on_written(hash64(stream()));
    if (!at) set_cursor(resting_cursor_ = outside().output.stream_end(stream()).value_or(0));
    return size;
  }

  Result<> finish_long_write(Offset at) {
    const std::uint64_t end = TRY(outside().output.append_more(stream(), ""));
    if (!at) set_cursor(resting_cursor_ = end);
    return {};
  }

  [[nodiscard]] std::string_view stream() const { return stream_of(path().text()); }
  Result<Status> stat(Memo&) override { return journal_status(outside(), stream()); }
  Result<> change(Memo&, const Change&) override { return fail(EPERM); }
  Result<> sync(Memo& memo) override { return sync_streams(outside(), memo); }
  [[nodiscard]] bool lockable() const override { return false; }
  [[nodiscard]] bool is_outward() const override { return true; }
  [[nodiscard]] std::string_view kind() const override { return journal_kind; }

 private:
  [[nodiscard]] outside::Outside& outside() const { return services().outside; }

  /// Programs that write sparse files, such as `xz`, seek over zeros.
  Result<> fill_hole(Memo& memo) {
    if ((flags() & O_APPEND) != 0 || services().has(quirk::refused_journal_holes)) return {};
    while (true) {
      const std::uint64_t end = outside().output.stream_end(stream()).value_or(0);
      if (cursor() <= end || cursor() - end > hole_bytes_max) return {};
      TRY(services().confirm_locks(memo));
      const std::size_t size = std::min<std::uint64_t>(cursor() - end, outside::append_bytes_max);
      // A long hole holds up neither the node nor the log.
      if (size == outside::append_bytes_max) TRY(sync_streams(outside(), memo));
      TRY(append_to_stream(outside(), stream(), std::string(size, '\0')));
      memo.forget_calls();
    }
  }

  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override {
    const std::uint64_t end = memo.first(Key("journal end", stream()), TRY(stat(memo)).size);
    size = std::min<std::uint64_t>(size, end - std::min(end, offset));
    return read_in_pieces(offset, size, [&](std::uint64_t start, std::size_t piece) {
      return memo.ask(Key("read journal", stream(), start, piece),
                      [&] { return outside().calls.read_stream(stream(), start, piece); });
    });
  }

  void on_aimed() override {
    if (services().has(quirk::unnoticed_journal_seeks)) return;
    // fseek(3) names the end by its offset.
    resting_cursor_ = cursor() == outside().output.stream_end(stream()) ? cursor() : UINT64_MAX;
  }

  Result<Page> list(Memo&, const std::string&) override {
    Page page;
    for (std::string& name : outside().output.journals()) {
      const std::uint64_t inode = made_up_status(journal_device, name, 0).inode;
      page.entries.push_back({std::move(name), DT_REG, inode});
    }
    return page;
  }

  void save_own(SavedNamedFile& saved, Saver&) const override {
    saved.set_resting_cursor(resting_cursor_);
  }

  /// Where the opening or the last write left the cursor, unless it has been aimed since.
  std::uint64_t resting_cursor_;
};

}  // namespace

std::string_view journal_of(const File& file) {
  return file.kind() == journal_kind ? static_cast<const JournalFile&>(file).stream() : "";
}

void begin_long_write(Memo& memo, std::string_view journal) {
  memo.set_note(long_write, std::string(journal));
}

bool is_amid_long_write(const Memo& memo, std::string_view journal) {
  const std::string* name = memo.progress() > 0 ? memo.note(long_write) : nullptr;
  return name != nullptr && *name == journal;
}

Result<> finish_long_write(Memo& memo, File& file, Offset at) {
  if (memo.note(long_write) == nullptr || memo.progress() == 0) return {};
  memo.drop(long_write);
  return static_cast<JournalFile&>(file).finish_long_write(at);
}

bool abandon_long_write(Memo& memo, outside::Outside& outside) {
  if (memo.note(long_write) == nullptr || memo.progress() == 0) return false;
  // This needs no room, so it cannot fail.
  std::ignore = outside.output.append(*memo.note(long_write), "");
  memo.drop(long_write);
  return true;
}

void JournalSystem::add_kinds(Restorer& restorer) {
  NamedFile::add_kind(restorer, services_, journal_kind, [](Opening opening, const auto& saved) {
    return std::make_shared<JournalFile>(
        std::move(opening), saved.has_resting_cursor() ? saved.resting_cursor() : saved.cursor());
  });
}

Result<Status> JournalSystem::stat(Place& place) {
  return journal_status(services_.outside, stream_of(place.path));
}

Result<FileRef> JournalSystem::open(Place& place, int flags, std::uint32_t) {
  if ((flags & O_TMPFILE) == O_TMPFILE) return fail(EOPNOTSUPP);
  const std::string_view stream = stream_of(place.path);
  const Result<Status> old = stat(place);
  if (!old && (flags & O_CREAT) != 0 && !stream.contains('/')) {
    TRY(append_to_stream(services_.outside, stream, ""));
  } else {
    TRY(check_existing(TRY(old), flags));
    // As on a file that chattr(1) has made append-only.
    if ((flags & O_TRUNC) != 0 && old->size > 0) return fail(EPERM);
  }
  services_.locked_work->forget(hash64(stream));
  return std::make_shared<JournalFile>(Opening{services_, flags, place.path, TRY(stat(place))});
}

Result<Space> JournalSystem::space(Memo&) { return Space{.magic = RAMFS_MAGIC}; }

}  // namespace perdure::files
