// storage ls, cat, get, put, mkdir and rm.

#include <fcntl.h>
#include <fmt/chrono.h>
#include <sys/stat.h>
#include <unistd.h>

#include <functional>
#include <nlohmann/json.hpp>

#include "base/lifetime.h"
#include "cli/clients/connection.h"
#include "cli/clients/interruption.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "perdure/ops.h"

namespace perdure::cli {
namespace {

constexpr std::int64_t piece_bytes = 1 << 20;
/// The type and the inode that come before each name in a listing.
constexpr std::size_t entry_head_bytes = 9;

struct Options {
  std::string path;
  Path local;
  bool json = false;
  bool parents = false;
};

struct Status {
  mode_t mode = 0;
  std::int64_t size = 0;
  std::int64_t modified_ns = 0;
};

/// As the server wants it: from its root, with no slash at either end.
Path from_root(const Path& path) {
  const Path normal = ("/" / path).lexically_normal();
  return (normal.has_filename() ? normal : normal.parent_path()).relative_path();
}

template <typename T>
Result<T> about(const Path& path, Result<T> result) {
  if (result) return result;
  const Error& error = result.error();
  return fail(error.code, "/{}: {}", path.string(),
              error.code == ELOOP ? "the path goes through a symbolic link; name its target"
                                  : error.message);
}

Result<calls::Outcome> on_path(Connection& storage, std::uint32_t code, std::int64_t number,
                               const Path& path) {
  return about(path, storage.call(storage.root(), code, {number}, {path.native()}));
}

Result<HandleId> open_path(Connection& storage, const Path& path, int flags, mode_t mode = 0) {
  return about(path, storage.open(PERDURE_OP_OPEN, {flags, mode}, {path.native()}));
}

Result<Status> status_of(Connection& storage, const Path& path) {
  const calls::Outcome status = TRY(on_path(storage, PERDURE_OP_STAT, 0, path));
  return Status{static_cast<mode_t>(status.numbers(1)), status.numbers(3), status.numbers(5)};
}

bool is_folder(Connection& storage, const Path& path) {
  return S_ISDIR(status_of(storage, path).value_or(Status{}).mode);
}

mode_t own_umask() {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return mask;
}

/// As cp(1) chooses it, except that who cannot read the original gets no right to the copy.
mode_t mode_of_copy(mode_t original, mode_t replaced) {
  if (!S_ISREG(replaced)) return original & ACCESSPERMS & ~own_umask();
  const mode_t group = (original & S_IRGRP) != 0 ? S_IRWXG : 0;
  const mode_t others = (original & S_IROTH) != 0 ? S_IRWXO : 0;
  const mode_t runs = (original & S_IXUSR) != 0 ? (replaced & 0444) >> 2 : 0;
  return (replaced | runs) & (S_IRWXU | group | others);
}

Result<std::vector<Path>> paths_in(Connection& storage, const Path& path) {
  const HandleId folder = TRY(open_path(storage, path, O_RDONLY | O_DIRECTORY));
  std::vector<Path> paths;
  std::string name;
  for (bool more = true; more;) {
    const calls::Outcome page = TRY(storage.call(folder, PERDURE_OP_LIST, {}, {name}));
    const std::string& entries = page.strings(0);
    for (std::size_t at = entry_head_bytes; at < entries.size();
         at += name.size() + 1 + entry_head_bytes) {
      name = entries.c_str() + at;
      paths.push_back(path / name);
    }
    more = page.numbers(0) != 0;
  }
  return paths;
}

Result<> list(Connection& storage, const Options& options) {
  const Path top = from_root(options.path);
  const std::vector<Path> paths =
      is_folder(storage, top) ? TRY(paths_in(storage, top)) : std::vector<Path>{top};
  std::vector<Row> rows{{"TYPE", "BYTES", "MODIFIED (UTC)", "NAME"}};
  auto entries = nlohmann::ordered_json::array();
  for (const Path& path : paths) {
    const Result<Status> found = status_of(storage, path);
    if (!found && found.error().code == ENOENT && path != top) continue;  // Removed meanwhile.
    const auto [mode, size, modified_ns] = TRY(found);
    const char* type = S_ISDIR(mode) ? "folder" : S_ISLNK(mode) ? "link" : "file";
    const std::string name = path.filename();
    entries.push_back({{"name", name}, {"type", type}, {"size", size}, {"mtime_ns", modified_ns}});
    rows.push_back({type, std::to_string(size),
                    fmt::format("{:%F %T}", fmt::gmtime(modified_ns / std::nano::den)), name});
  }
  if (options.json) {
    print_json({{"entries", std::move(entries)}});
  } else {
    print_table(rows);
  }
  return {};
}

Result<HandleId> open_to_read(Connection& storage, const Path& path) {
  if (is_folder(storage, path)) return fail(EISDIR, "/{} is a folder", path.string());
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

Result<> cat(Connection& storage, const Options& options) {
  const HandleId file = TRY(open_to_read(storage, from_root(options.path)));
  return download(storage, file, STDOUT_FILENO, nullptr);
}

/// The copy gets its name only once it is whole and on the disk. Until then a file that is there
/// stays, and may be the very one that is served.
Result<> fill_local(const Path& local, mode_t original,
                    const std::function<Result<>(int fd)>& fill) {
  struct stat old{};
  const bool replaces = ::lstat(local.c_str(), &old) == 0;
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
  const Path draft = real.parent_path() / (".get-" + ProcessId::random().hex());
  defer_interruption();
  const Fd copy(::open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                       replaces ? S_IRUSR | S_IWUSR : original & ACCESSPERMS));
  if (!copy) return fail_errno("cannot save {}", local.string());
  const Hold tidy([&] { ::unlink(draft.c_str()); });
  TRY(fill(copy.get()));
  if (replaces) {
    // Not every user or file system can set these.
    std::ignore = ::fchown(copy.get(), old.st_uid, -1);
    if (::fchown(copy.get(), -1, old.st_gid) != 0) old.st_mode &= ~S_IRWXG;
    ::fchmod(copy.get(), mode_of_copy(original, old.st_mode));
  }
  if (::fsync(copy.get()) != 0 || ::rename(draft.c_str(), real.c_str()) != 0) {
    return fail_errno("cannot save {}", local.string());
  }
  // A folder that may only be written to cannot be opened for a sync.
  Result<> synced = sync_folder(real.parent_path());
  if (!synced && synced.error().code == EACCES && ::syncfs(copy.get()) == 0) return {};
  return synced;
}

Result<> get(Connection& storage, const Options& options) {
  const Path path = from_root(options.path);
  const HandleId file = TRY(open_to_read(storage, path));
  const auto mode = static_cast<mode_t>(TRY(storage.call(file, PERDURE_OP_STAT, {0})).numbers(1));
  std::error_code ignored;
  const bool into_folder = options.local.empty() || is_directory(options.local, ignored);
  Progress progress;
  return fill_local(into_folder ? options.local / path.filename() : options.local, mode,
                    [&](int fd) { return download(storage, file, fd, &progress); });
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

/// Writes a draft and renames it, so that no process ever reads half of the file.
Result<> put(Connection& storage, const Options& options) {
  const bool from_input = options.local == "-";
  Path path = from_root(options.path);
  if (options.path.ends_with('/') || is_folder(storage, path)) {
    if (from_input) return fail(EISDIR, "give standard input a name, as in `put - notes.txt`");
    path /= options.local.filename();
  }
  const Fd source = from_input ? Fd(::dup(STDIN_FILENO)) : TRY(open_file(options.local, O_RDONLY));
  struct stat local{};
  if (::fstat(source.get(), &local) != 0) return fail_errno("cannot read the local file");
  // What comes from a pipe is a new file, as after the shell's `>`.
  const mode_t mode = mode_of_copy(S_ISREG(local.st_mode) ? local.st_mode : DEFFILEMODE,
                                   status_of(storage, path).value_or(Status{}).mode);

  const Path draft = path.parent_path() / (".put-" + ProcessId::random().hex());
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

Result<> make_folder(Connection& storage, const Path& path, bool parents) {
  if (parents && is_folder(storage, path)) return {};
  if (parents && path.has_parent_path()) TRY(make_folder(storage, path.parent_path(), true));
  TRY(on_path(storage, PERDURE_OP_MAKE_FOLDER, ACCESSPERMS & ~own_umask(), path));
  return {};
}

Result<> remove_path(Connection& storage, const Path& path) {
  TRY(on_path(storage, PERDURE_OP_REMOVE, is_folder(storage, path) ? 1 : 0, path));
  return {};
}

}  // namespace

void add_storage_commands(CLI::App& app) {
  CLI::App& group = add_group(app, {"storage", "List, copy and remove a storage server's files",
                                    "perdure storage put depot.vrp /"});
  const auto options = std::make_shared<Options>();
  const auto add = [&](const Help& help, auto action) -> CLI::App& {
    return add_client_command(group, site::Kind::storage, help,
                              [=](Connection& storage) { return action(storage, *options); });
  };
  const auto add_path = [&](CLI::App& command) {
    return command.add_option("path", options->path, "On the server, from its root");
  };

  CLI::App& ls = add({"ls", "List a folder, or the root", "perdure storage ls /plans"}, list);
  add_path(ls);
  ls.add_flag("--json", options->json, "Print JSON");

  add_path(add({"cat", "Print a file", "perdure storage cat /plans/depot.sol"}, cat))->required();

  CLI::App& fetch =
      add({"get", "Copy a file from the server", "perdure storage get /plans/depot.sol"}, get);
  add_path(fetch)->required();
  fetch.add_option("local", options->local, "A file or folder. Default: the current folder");

  CLI::App& send = add({"put", "Copy a file to the server, replacing any of that name in one step",
                        "perdure storage put depot.vrp /plans/"},
                       put);
  send.add_option("local", options->local, "A file, or - for standard input")->required();
  add_path(send);

  CLI::App& mkdir = add({"mkdir", "Make a folder", "perdure storage mkdir -p /plans/monday"},
                        [](Connection& storage, const Options& given) {
                          return make_folder(storage, from_root(given.path), given.parents);
                        });
  add_path(mkdir)->required();
  mkdir.add_flag("-p,--parents", options->parents, "Make its parents too; it may already exist");

  add_path(add({"rm", "Remove a file or an empty folder", "perdure storage rm /plans/depot.sol"},
               [](Connection& storage, const Options& given) {
                 return remove_path(storage, from_root(given.path));
               }))
      ->required();
}

}  // namespace perdure::cli
