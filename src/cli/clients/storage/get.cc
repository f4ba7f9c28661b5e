#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <ranges>

#include "base/lifetime.h"
#include "base/presence.h"
#include "cli/clients/interruption.h"
#include "cli/clients/storage/copy.h"
#include "cli/clients/storage/pipeline.h"
#include "cli/output.h"

namespace perdure::cli::storage {
namespace {

/// So many files are open at once, here and on the server.
constexpr std::size_t open_files_max = 256;
/// So many drafts share one sync.
constexpr std::size_t drafts_max = 16'384;

Result<HandleId> open_to_read(Connection& storage, const Path& path) {
  if (TRY(is_folder(storage, path))) return fail(EISDIR, "/{} is a folder", path.string());
  return open_path(storage, path, O_RDONLY);
}

Result<> download(Connection& storage, HandleId file, int fd, Progress* progress) {
  for (std::int64_t offset = 0;;) {
    TRY(check_interruption());
    const calls::Outcome piece = TRY(storage.call(file, PERDURE_OP_READ, {offset, piece_bytes}));
    TRY(write_all(fd, piece.strings(0)));
    offset += std::ssize(piece.strings(0));
    if (piece.strings(0).empty() || offset >= piece.numbers(0)) return {};
    if (progress) progress->show(fmt::format("{} of {} MiB", offset >> 20, piece.numbers(0) >> 20));
  }
}

/// A copy gets its name only once it is whole and on the disk. Until then a file that is there
/// stays, and may be the very one that is served.
class Draft {
 public:
  explicit Draft(Path name)
      : name_(std::move(name)),
        path_(name_.parent_path() / (".get-" + ProcessId::random().hex())) {}
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft() {
    if (!path_.empty()) ::unlink(path_.c_str());
  }

  /// `old` is the status of the file that it is to replace, if any.
  Result<Fd> make_file(mode_t original, std::optional<struct stat> old) const {
    Fd copy(::open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                   old ? S_IRUSR | S_IWUSR : original & ACCESSPERMS));
    if (!copy) return failure();
    if (old) {
      // Not every user or file system can set these.
      std::ignore = ::fchown(copy.get(), old->st_uid, -1);
      if (::fchown(copy.get(), -1, old->st_gid) != 0) old->st_mode &= ~S_IRWXG;
      ::fchmod(copy.get(), mode_of_copy(original, old->st_mode));
    }
    return copy;
  }
  Result<> make_link(const std::string& target) const {
    return ::symlink(target.c_str(), path_.c_str()) == 0 ? Result<>() : failure();
  }
  Result<> take_name() {
    if (::rename(path_.c_str(), name_.c_str()) != 0) return failure();
    path_.clear();
    return {};
  }
  /// That of the system call just made.
  [[nodiscard]] std::unexpected<Error> failure() const {
    return fail_errno("cannot save {}", name_.string());
  }

 private:
  Path name_;
  Path path_;
};

Result<> fill_local(const Path& local, mode_t original,
                    const std::function<Result<>(int fd)>& fill) {
  struct stat old{};
  const bool replaces = TRY(is_present(local));
  std::error_code error;
  if (replaces) {
    // This also makes the target of a link that has none.
    const Fd opened = TRY(open_file(local, O_WRONLY | O_CREAT, original & ACCESSPERMS));
    if (::fstat(opened.get(), &old) != 0) return fail_errno("cannot find {}", local.string());
    if (!S_ISREG(old.st_mode)) {
      TRY(fill(opened.get()));
      return sync_output(opened.get());
    }
  }

  const Path real = replaces ? canonical(local, error) : absolute(local, error);
  if (error) return fail(error.value(), "cannot find {}: {}", local.string(), error.message());
  defer_interruption();
  Draft draft(real);
  const Fd copy = TRY(draft.make_file(original, replaces ? std::optional(old) : std::nullopt));
  TRY(fill(copy.get()));
  if (::fsync(copy.get()) != 0) return draft.failure();
  TRY(draft.take_name());
  // A folder that may only be written to cannot be opened for a sync.
  Result<> synced = sync_folder(real.parent_path());
  if (!synced && synced.error().code == EACCES && ::syncfs(copy.get()) == 0) return {};
  return synced;
}

/// Copies a folder of the server. It follows no link below `local`, so nothing lands outside it.
class TreeDownload {
 public:
  TreeDownload(Connection& storage, Path top, Path local)
      : storage_(storage), pipeline_(storage), top_(std::move(top)), local_(std::move(local)) {}

  Result<> run() {
    defer_interruption();
    std::error_code ignored;
    if (is_directory(local_, ignored)) local_ /= ".";
    TRY(make_folder(local_, TRY(status_of(storage_, top_)).mode));
    TRY(list_entries(storage_, top_, Depth::tree, std::bind_front(&TreeDownload::copy, this)));
    TRY(fetch_files());
    TRY(name_drafts());
    for (const auto& [folder, mode] : std::views::reverse(late_modes_))
      ::chmod(folder.c_str(), mode);
    return sync_disks();
  }

 private:
  struct File {
    std::string path;
    HandleId handle;
    Status status;
    Draft* draft = nullptr;
    Fd copy;
  };

  [[nodiscard]] Path local_path(const std::string& path) const {
    return local_ / path.substr(top_.empty() ? 0 : top_.native().size() + 1);
  }

  Result<> copy(const Entries& entries) {
    for (const Entry& entry : entries) {
      TRY(check_interruption());
      if (S_ISDIR(entry.mode)) {
        TRY(make_folder(local_path(entry.path), entry.mode));
      } else if (S_ISLNK(entry.mode)) {
        TRY(pipeline_.add_on_path(
            entry.path, PERDURE_OP_READ_LINK, {},
            [this, name = local_path(entry.path)](const calls::Outcome& link) {
              return drafts_.emplace_back(name).make_link(link.strings(0));
            }));
      } else {
        files_.push_back({entry.path});
      }
      if (files_.size() >= open_files_max) TRY(fetch_files());
      if (drafts_.size() >= drafts_max) TRY(name_drafts());
    }
    return {};
  }

  Result<> make_folder(const Path& folder, mode_t mode) {
    if (::mkdir(folder.c_str(), (mode & ACCESSPERMS) | S_IRWXU) == 0) {
      if ((mode & S_IRWXU) != S_IRWXU) late_modes_.emplace_back(folder, mode_of_copy(mode, 0));
    } else if (errno != EEXIST) {
      return fail_errno("cannot make {}", folder.string());
    }
    struct stat made{};
    if (::lstat(folder.c_str(), &made) != 0 || !S_ISDIR(made.st_mode)) {
      return fail(ENOTDIR, "{} is no folder, so a folder cannot be copied there", folder.string());
    }
    if (!disks_.contains(made.st_dev)) disks_[made.st_dev] = TRY(open_file(folder, O_RDONLY));
    return {};
  }

  Result<> fetch_files() {
    for (File& file : files_) {
      TRY(pipeline_.add_on_path(file.path, PERDURE_OP_OPEN, {O_RDONLY},
                                [&](const calls::Outcome& opened) -> Result<> {
                                  file.handle = TRY(storage_.take_opened(opened));
                                  file.status = status_from(opened);
                                  return {};
                                }));
    }
    TRY(pipeline_.finish());
    for (File& file : files_) TRY(start_fetch(file));
    TRY(pipeline_.finish());
    for (const File& file : files_) {
      const Duration modified(file.status.modified_ns);
      const auto seconds = std::chrono::floor<std::chrono::seconds>(modified);
      const std::array<timespec, 2> times{
          {{0, UTIME_OMIT}, {seconds.count(), (modified - seconds).count()}}};
      if (::ftruncate(file.copy.get(), file.status.size) != 0) return file.draft->failure();
      ::futimens(file.copy.get(), times.data());
      TRY(pipeline_.add_close(file.path, file.handle));
    }
    file_count_ += files_.size();
    files_.clear();
    show_progress();
    return {};
  }

  Result<> start_fetch(File& file) {
    const Path name = local_path(file.path);
    struct stat old{};
    if (::lstat(name.c_str(), &old) != 0 && errno != ENOENT)
      return fail_errno("cannot examine {}", name.string());
    const bool replaces = S_ISREG(old.st_mode);
    file.draft = &drafts_.emplace_back(name);
    file.copy =
        TRY(file.draft->make_file(file.status.mode, replaces ? std::optional(old) : std::nullopt));
    for (std::int64_t offset = 0; offset < file.status.size; offset += piece_bytes) {
      TRY(check_interruption());
      const std::int64_t count = std::min(piece_bytes, file.status.size - offset);
      TRY(pipeline_.add(file.path,
                        {file.handle, calls::make_operation(PERDURE_OP_READ, {offset, count})},
                        [this, &file, offset](const calls::Outcome& piece) -> Result<> {
                          file.status.size = std::min(file.status.size, piece.numbers(0));
                          byte_count_ += piece.strings(0).size();
                          if (is_hole(piece.strings(0))) return {};
                          return write_at(file.copy.get(), offset, piece.strings(0));
                        }));
      if (offset > 0) show_progress();
    }
    return {};
  }

  void show_progress() {
    progress_.show(fmt::format("{} files, {} MiB", file_count_, byte_count_ >> 20));
  }

  Result<> sync_disks() {
    for (const auto& [device, folder] : disks_) {
      if (::syncfs(folder.get()) != 0) return fail_errno("cannot save {}", local_.string());
    }
    return {};
  }

  Result<> name_drafts() {
    TRY(sync_disks());
    for (; !drafts_.empty(); drafts_.pop_front()) TRY(drafts_.front().take_name());
    return {};
  }

  Connection& storage_;
  Pipeline pipeline_;
  Path top_;
  Path local_;
  std::vector<File> files_;
  std::deque<Draft> drafts_;
  /// The modes of new folders that would have kept their owner out.
  std::vector<std::pair<Path, mode_t>> late_modes_;
  /// A folder on each file system that has been written to.
  std::map<dev_t, Fd> disks_;
  std::uint64_t file_count_ = 0;
  std::uint64_t byte_count_ = 0;
  Progress progress_;
};

}  // namespace

Result<> cat(Connection& storage, const Options& options) {
  const HandleId file = TRY(open_to_read(storage, from_root(options.path)));
  return download(storage, file, STDOUT_FILENO, nullptr);
}

Result<> get(Connection& storage, const Options& options) {
  const Path path = from_root(options.path);
  std::error_code ignored;
  const bool into_folder = options.local.empty() || is_directory(options.local, ignored);
  if (TRY(is_folder(storage, path))) {
    if (!options.recursive) return fail(EISDIR, "/{} is a folder; copy it with -r", path.string());
    const Path local = into_folder ? options.local / name_of_copy(options.path) : options.local;
    return TreeDownload(storage, path, local.empty() ? "." : local).run();
  }
  const HandleId file = TRY(open_path(storage, path, O_RDONLY));
  const mode_t mode = status_from(TRY(storage.call(file, PERDURE_OP_STAT, {0}))).mode;
  Progress progress;
  return fill_local(into_folder ? options.local / path.filename() : options.local, mode,
                    [&](int fd) { return download(storage, file, fd, &progress); });
}

}  // namespace perdure::cli::storage
