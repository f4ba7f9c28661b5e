#include <fcntl.h>
#include <unistd.h>

#include <deque>
#include <ranges>
#include <unordered_map>

#include "base/lifetime.h"
#include "cli/clients/interruption.h"
#include "cli/clients/storage/copy.h"
#include "cli/clients/storage/pipeline.h"
#include "cli/output.h"

namespace perdure::cli::storage {
namespace {

/// So many of a tree's drafts are open at once.
constexpr std::size_t drafts_max = 512;

Path draft_for(const Path& path) {
  return path.parent_path() / (".put-" + ProcessId::random().hex());
}

Result<> upload(Connection& storage, int fd, HandleId file) {
  Progress progress;
  std::string piece(piece_bytes, '\0');
  for (std::int64_t offset = 0;;) {
    TRY(await_input(fd));
    const ssize_t size = ::read(fd, piece.data(), piece.size());
    if (size < 0) return fail_errno("cannot read the local file");
    if (size == 0) return {};
    TRY(storage.call(file, PERDURE_OP_WRITE, {offset}, {std::string_view(piece).substr(0, size)}));
    offset += size;
    progress.show(fmt::format("{} MiB", offset >> 20));
  }
}

/// Copies a local folder to the server, one level after another.
class TreeUpload {
 public:
  explicit TreeUpload(Connection& storage) : storage_(storage), pipeline_(storage) {}

  Result<> run(const Path& local, const Path& top) {
    defer_interruption();
    Result<> result = copy_all(local, top);
    if (result) return result;
    Pipeline tidying(storage_);
    for (const Copy& copy : copies_)
      std::ignore = tidying.add_on_path(copy.draft, PERDURE_OP_REMOVE, {0});
    std::ignore = tidying.finish();
    return result;
  }

 private:
  struct Folder {
    Path local;
    Path path;
    bool is_new = false;
  };
  /// A file or a link.
  struct Copy {
    Path local;
    std::string path;
    std::string draft;
    /// With its type.
    mode_t mode = 0;
    std::int64_t modified_ns = 0;
    HandleId handle;
  };

  Result<> copy_all(const Path& local, const Path& top) {
    const mode_t old_mode = TRY(mode_at(storage_, top));
    TRY(add(local / ".", top, old_mode));
    for (; !folders_.empty(); folders_.pop_front()) TRY(add_entries(folders_.front()));
    TRY(send_copies());
    for (const auto& [folder, mode] : std::views::reverse(late_modes_)) {
      TRY(pipeline_.add_on_path(folder, PERDURE_OP_SET_MODE, {mode}));
    }
    return pipeline_.finish();
  }

  Result<> add_entries(const Folder& folder) {
    std::unordered_map<std::string, mode_t> old_modes;
    const auto note = [&](const Entries& entries) -> Result<> {
      for (const Entry& entry : entries) old_modes[entry.path] = entry.mode;
      return {};
    };
    if (!folder.is_new) TRY(list_entries(storage_, folder.path, Depth::folder, note));

    std::error_code error;
    std::vector<std::string> names;
    for (std::filesystem::directory_iterator next(folder.local, error), end; !error && next != end;
         next.increment(error)) {
      names.push_back(next->path().filename());
    }
    if (error)
      return fail(error.value(), "cannot read {}: {}", folder.local.string(), error.message());
    std::ranges::sort(names);
    for (const std::string& name : names) {
      const Path path = folder.path / name;
      const auto old = old_modes.find(path);
      TRY(add(folder.local / name, path, old == old_modes.end() ? 0 : old->second));
    }
    return {};
  }

  /// `old_mode` is 0 if the server has nothing of that name.
  Result<> add(const Path& local, const Path& path, mode_t old_mode) {
    TRY(check_interruption());
    struct stat status{};
    if (::lstat(local.c_str(), &status) != 0) return fail_errno("cannot read {}", local.string());
    const mode_t mode = mode_of_copy(status.st_mode, old_mode);
    if (S_ISDIR(status.st_mode)) {
      folders_.push_back({local, path, !S_ISDIR(old_mode)});
      if (S_ISDIR(old_mode)) return {};
      if ((mode & S_IRWXU) != S_IRWXU) late_modes_.emplace_back(path, mode);
      return pipeline_.add_on_path(path, PERDURE_OP_MAKE_FOLDER, {mode | S_IRWXU});
    }
    if (!S_ISREG(status.st_mode) && !S_ISLNK(status.st_mode)) {
      return fail(ENXIO, "{} is no file, folder or link, so it cannot be stored", local.string());
    }
    // Past the year 2262 a time does not fit.
    const std::int64_t seconds =
        std::min<std::int64_t>(status.st_mtim.tv_sec, INT64_MAX / std::nano::den - 1);
    copies_.push_back({local, path, draft_for(path), (status.st_mode & S_IFMT) | mode,
                       seconds * std::nano::den + status.st_mtim.tv_nsec});
    return copies_.size() < drafts_max ? Result<>() : send_copies();
  }

  Result<> send_copies() {
    // Their folders come first.
    TRY(pipeline_.finish());
    for (Copy& copy : copies_) TRY(make_draft(copy));
    TRY(pipeline_.finish());
    for (const Copy& copy : copies_) {
      if (S_ISREG(copy.mode)) TRY(fill_draft(copy));
    }
    TRY(pipeline_.finish());
    for (const Copy& copy : copies_) {
      TRY(pipeline_.add_unordered(
          copy.path, calls::make_operation(PERDURE_OP_RENAME, {0}, {copy.draft, copy.path})));
    }
    TRY(pipeline_.finish());
    file_count_ += copies_.size();
    copies_.clear();
    show_progress();
    return {};
  }

  Result<> make_draft(Copy& copy) {
    if (S_ISREG(copy.mode)) {
      return pipeline_.add_open(copy.path, copy.draft,
                                {O_WRONLY | O_CREAT | O_EXCL, copy.mode & ALLPERMS}, copy.handle);
    }
    std::error_code error;
    const Path target = read_symlink(copy.local, error);
    if (error)
      return fail(error.value(), "cannot read {}: {}", copy.local.string(), error.message());
    return pipeline_.add_unordered(
        copy.path, calls::make_operation(PERDURE_OP_SYMLINK, {}, {copy.draft, target.native()}));
  }

  Result<> fill_draft(const Copy& copy) {
    const auto send = [&](std::uint32_t code, Connection::Numbers numbers,
                          std::string_view bytes = {}) {
      return pipeline_.add(copy.path, {copy.handle, calls::make_operation(code, numbers, {bytes})});
    };
    const Fd source = TRY(open_file(copy.local, O_RDONLY | O_NOFOLLOW));
    std::int64_t offset = 0;
    bool ends_in_hole = false;
    while (const ssize_t size = ::read(source.get(), piece_.data(), piece_.size())) {
      TRY(check_interruption());
      if (size < 0) return fail_errno("cannot read {}", copy.local.string());
      const std::string_view bytes = std::string_view(piece_).substr(0, size);
      ends_in_hole = is_hole(bytes);
      if (!ends_in_hole) TRY(send(PERDURE_OP_WRITE, {offset}, bytes));
      if (offset > 0) show_progress();
      offset += size;
      byte_count_ += size;
    }
    if (ends_in_hole) TRY(send(PERDURE_OP_TRUNCATE, {offset}));
    TRY(send(PERDURE_OP_SET_TIMES, {0, INT64_MIN, copy.modified_ns}));
    return pipeline_.add_close(copy.path, copy.handle);
  }

  void show_progress() {
    progress_.show(fmt::format("{} files, {} MiB", file_count_, byte_count_ >> 20));
  }

  Connection& storage_;
  Pipeline pipeline_;
  std::deque<Folder> folders_;
  std::vector<Copy> copies_;
  /// The modes of new folders that would have kept their owner out.
  std::vector<std::pair<std::string, mode_t>> late_modes_;
  std::string piece_ = std::string(piece_bytes, '\0');
  std::uint64_t file_count_ = 0;
  std::uint64_t byte_count_ = 0;
  Progress progress_;
};

}  // namespace

// Writes a draft and renames it, so that no process ever reads half of the file.
Result<> put(Connection& storage, const Options& options) {
  const bool from_input = options.local == "-";
  Path path = from_root(options.path);
  if (options.path.ends_with('/') || TRY(is_folder(storage, path))) {
    if (from_input) return fail(EISDIR, "give standard input a name, as in `put - notes.txt`");
    path = from_root(path / name_of_copy(options.local));
  }
  if (std::error_code ignored; !from_input && is_directory(options.local, ignored)) {
    if (options.recursive) return TreeUpload(storage).run(options.local, path);
    return fail(EISDIR, "{} is a folder; copy it with -r", options.local.string());
  }
  const Fd source = from_input ? Fd(::dup(STDIN_FILENO)) : TRY(open_file(options.local, O_RDONLY));
  struct stat local{};
  if (::fstat(source.get(), &local) != 0) return fail_errno("cannot read the local file");
  // What comes from a pipe is a new file, as after the shell's `>`.
  const mode_t mode = mode_of_copy(S_ISREG(local.st_mode) ? local.st_mode : DEFFILEMODE,
                                   TRY(mode_at(storage, path)));

  const Path draft = draft_for(path);
  defer_interruption();
  const HandleId file = TRY(about(
      path, storage.open(PERDURE_OP_OPEN, {O_WRONLY | O_CREAT | O_EXCL, mode}, {draft.native()})));
  const auto finish = [&]() -> Result<> {
    TRY(upload(storage, source.get(), file));
    TRY(storage.call(file, PERDURE_OP_SYNC));
    // Ctrl-C ends what feeds a pipe too, which must not pass for the end of the file.
    TRY(check_interruption());
    TRY(storage.call(storage.root(), PERDURE_OP_RENAME, {0}, {draft.native(), path.native()}));
    return {};
  };
  const Result<> result = finish();
  if (!result) std::ignore = on_path(storage, PERDURE_OP_REMOVE, 0, draft);
  return about(path, result);
}

}  // namespace perdure::cli::storage
