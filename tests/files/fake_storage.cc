#include "tests/files/fake_storage.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <cstdio>
#include <set>

#include "host/entries.h"
#include "host/paths.h"
#include "perdure/ops.h"

namespace perdure::testing {
namespace {

using calls::Operation;
using calls::Outcome;
using Starts = std::array<FakeStorage::Start, 2>;

/// Small, so that a listing takes several pages.
constexpr std::size_t page_entries = 3;

Result<> check(long result) { return result < 0 ? fail(errno) : Result<>{}; }

/// The final slash of a folder's path gets past the link in /proc, even if links are not followed.
std::string full_path(int fd, const std::string& path) {
  const std::string own = fmt::format("/proc/self/fd/{}", fd);
  return std::filesystem::is_directory(own) ? own + "/" + path : own;
}

bool follows_last_link(const Operation& operation) {
  switch (operation.code()) {
    case PERDURE_OP_OPEN:
      return (operation.numbers(0) & O_NOFOLLOW) == 0 &&
             (operation.numbers(0) & (O_CREAT | O_EXCL)) != (O_CREAT | O_EXCL);
    case PERDURE_OP_STAT:
    case PERDURE_OP_SET_TIMES:
      return operation.numbers(0) != 0;
    default:
      return operation.code() == PERDURE_OP_TRUNCATE || operation.code() == PERDURE_OP_SET_MODE;
  }
}

int count_paths(std::uint32_t code) {
  const std::set<std::uint32_t> pathless{
      PERDURE_OP_READ,      PERDURE_OP_WRITE,    PERDURE_OP_APPEND,        PERDURE_OP_LIST,
      PERDURE_OP_SPACE,     PERDURE_OP_ALLOCATE, PERDURE_OP_SYNC,          PERDURE_OP_LOCK,
      PERDURE_OP_TEST_LOCK, PERDURE_OP_PROBE,    PERDURE_OP_CONFIRM_LOCKS, PERDURE_OP_PUNCH_HOLE,
      PERDURE_OP_SNAPSHOT,  PERDURE_OP_GUARD};
  if (pathless.contains(code)) return 0;
  return code == PERDURE_OP_RENAME || code == PERDURE_OP_LINK ? 2 : 1;
}

Result<> refuse_links(const Starts& starts, const Operation& operation, Outcome& outcome) {
  for (int which = 0; which < count_paths(operation.code()); ++which) {
    const std::string& path = operation.strings(which);
    INVARIANT(!path.starts_with('/') && !("/" + path + "/").contains("/../"));
    for (std::size_t end = 1; end <= path.size(); ++end) {
      if (end < path.size() ? path[end] != '/' : !follows_last_link(operation)) continue;
      std::error_code no_link;
      const Path target = std::filesystem::read_symlink(
          full_path(starts.at(which).fd, path.substr(0, end)), no_link);
      if (no_link) continue;
      outcome.add_numbers(static_cast<std::int64_t>(starts.at(which).size + end));
      outcome.add_numbers(which);
      outcome.add_strings(target.string());
      return fail(ELOOP);
    }
  }
  return {};
}

Result<> add_status(int fd, const std::string& path, Outcome& outcome) {
  struct stat status{};
  TRY(check(::fstatat(fd, path.c_str(), &status, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW)));
  const auto ns = [](timespec time) { return time.tv_sec * 1'000'000'000 + time.tv_nsec; };
  const auto add = [&](auto... numbers) { (outcome.add_numbers(numbers), ...); };
  add(status.st_ino, status.st_mode, status.st_nlink, status.st_size, ns(status.st_atim),
      ns(status.st_mtim), ns(status.st_ctim));
  return {};
}

void add_page(int fd, const std::string& after, Outcome& outcome) {
  std::map<std::string, struct stat> found;
  for (const auto& entry : std::filesystem::directory_iterator(full_path(fd, ""))) {
    if (entry.path().filename() > after)
      ::lstat(entry.path().c_str(), &found[entry.path().filename()]);
  }
  outcome.add_numbers(found.size() > page_entries ? 1 : 0);
  std::string& page = *outcome.add_strings();
  for (std::size_t count = 0; const auto& [name, status] : found) {
    if (++count > page_entries) break;
    host::append_entry(page,
                       {name, static_cast<std::uint8_t>(IFTODT(status.st_mode)), status.st_ino});
  }
}

Result<> locate(int folder, int fd, Outcome& outcome) {
  const auto path_of = [](int open) {
    return std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", open)).string();
  };
  const std::string top = path_of(folder);
  const std::string path = path_of(fd);
  if (path.ends_with(" (deleted)")) return fail(ENOENT);
  if (!host::is_within(path, top)) return fail(EXDEV);
  outcome.add_strings(path.substr(std::min(path.size(), top.size() + 1)));
  return {};
}

Result<> set_times(int fd, const Operation& operation) {
  const auto time = [&](int index) {
    const std::int64_t ns = operation.numbers(index);
    return ns == INT64_MIN ? timespec{0, UTIME_OMIT}
                           : timespec{ns / 1'000'000'000, ns % 1'000'000'000};
  };
  const std::array times{time(1), time(2)};
  const std::string& path = operation.strings(0);
  return check(::utimensat(fd, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH));
}

Result<> change_names(const Starts& starts, const Operation& operation) {
  const auto path = [&](int index) {
    return full_path(starts.at(index).fd, operation.strings(index));
  };
  const std::int64_t number = operation.numbers().empty() ? 0 : operation.numbers(0);
  switch (operation.code()) {
    case PERDURE_OP_TRUNCATE:
      return check(::truncate(path(0).c_str(), number));
    case PERDURE_OP_MAKE_FOLDER:
      return check(::mkdir(path(0).c_str(), number));
    case PERDURE_OP_REMOVE:
      return check(::unlinkat(AT_FDCWD, path(0).c_str(), number != 0 ? AT_REMOVEDIR : 0));
    case PERDURE_OP_RENAME:
      return check(::renameat2(AT_FDCWD, path(0).c_str(), AT_FDCWD, path(1).c_str(), number));
    case PERDURE_OP_SYMLINK:
      return check(::symlink(operation.strings(1).c_str(), path(0).c_str()));
    case PERDURE_OP_LINK:
      return check(::linkat(AT_FDCWD, path(0).c_str(), AT_FDCWD, path(1).c_str(),
                            operation.strings(0).empty() ? AT_SYMLINK_FOLLOW : 0));
    case PERDURE_OP_SET_MODE:
      return check(::chmod(path(0).c_str(), number));
    case PERDURE_OP_SET_TIMES:
      return set_times(starts[0].fd, operation);
    default:
      return fail(ENOSYS);
  }
}

}  // namespace

Result<> FakeStorage::keep(int fd, outside::Answer& answer) {
  TRY(check(fd));
  last_handle_ = last_handle_.next();
  handles_[last_handle_] = Fd(fd);
  answer.opened = last_handle_;
  TRY(add_status(fd, "", answer.outcome));
  answer.outcome.mutable_opened()->set_object(answer.outcome.numbers(0));
  return {};
}

Result<FakeStorage::Start> FakeStorage::take_start(int fd, std::string& path) const {
  if (!path.starts_with("/@")) return Start{fd};
  const std::uint64_t inode = std::stoull(path.substr(2));
  const std::size_t size = std::min(path.find('/', 1), path.size() - 1) + 1;
  path.erase(0, size);
  for (const auto& [handle, open] : handles_) {
    struct stat status{};
    if (::fstat(open.get(), &status) == 0 && status.st_ino == inode) return Start{open.get(), size};
  }
  return fail(ENOENT);
}

outside::Answer FakeStorage::attach(std::string_view folder) {
  outside::Answer answer;
  const Result<> kept = keep(::open((root_ / folder).c_str(), O_DIRECTORY | O_CLOEXEC), answer);
  if (!kept) answer.outcome.set_error(kept.error().code);
  return answer;
}

outside::Answer FakeStorage::run(HandleId handle, const Operation& operation) {
  if (before_call) before_call(operation);
  ++counts[operation.code()];
  outside::Answer answer;
  const Fd& fd = handles_.at(handle);
  for (int which = 0; knows_only_names && which < count_paths(operation.code()); ++which) {
    if (!operation.strings(which).starts_with('/')) continue;
    answer.outcome.set_error(operation.code() == PERDURE_OP_LOCATE ? EOPNOTSUPP : EINVAL);
    answer.outcome.set_message("a path must be relative to its handle");
    return answer;
  }
  const Result<> served = fd ? serve(fd.get(), operation, answer) : fail(ESTALE);
  if (!served) answer.outcome.set_error(served.error().code);
  return answer;
}

Result<> FakeStorage::serve(int own_fd, Operation operation, outside::Answer& answer) {
  Outcome& outcome = answer.outcome;
  Starts starts{Start{own_fd}};
  for (int which = 0; which < count_paths(operation.code()); ++which) {
    starts.at(which) = TRY(take_start(own_fd, *operation.mutable_strings(which)));
  }
  TRY(refuse_links(starts, operation, outcome));
  const int fd = starts[0].fd;
  const std::int64_t size = ::lseek(fd, 0, SEEK_END);
  switch (operation.code()) {
    case PERDURE_OP_OPEN:
      return keep(::open(full_path(fd, operation.strings(0)).c_str(),
                         static_cast<int>(operation.numbers(0)) | O_CLOEXEC, operation.numbers(1)),
                  answer);
    case PERDURE_OP_GUARD:
      TRY(keep(::dup(fd), answer));
      outcome.set_numbers(0, 0);
      return {};
    case PERDURE_OP_SNAPSHOT: {
      if (!has_room_for_snapshots) return fail(ENOSPC);
      const std::string bytes = TRY(read_at(fd, 0, size));
      TRY(keep(::dup(fd), answer));
      outcome.set_numbers(0, size);
      outcome.add_strings();
      outcome.mutable_opened()->set_mac(std::to_string(std::hash<std::string>()(bytes)));
      snapshots[outcome.opened().mac()] = bytes;
      return {};
    }
    case PERDURE_OP_STAT:
      return add_status(fd, operation.strings(0), outcome);
    case PERDURE_OP_READ:
      INVARIANT(operation.numbers(1) <= PERDURE_BYTES_MAX);
      outcome.add_numbers(size);
      outcome.add_strings(TRY(read_at(fd, operation.numbers(0), operation.numbers(1))));
      return {};
    case PERDURE_OP_WRITE:
    case PERDURE_OP_APPEND:
      INVARIANT(operation.strings(0).size() <= PERDURE_BYTES_MAX);
      if (write_error_ != 0) return fail(write_error_);
      outcome.add_numbers(size);
      if (operation.numbers_size() > 1 && promised_bytes > 0) outcome.add_numbers(promised_bytes);
      return write_at(fd, operation.numbers().empty() ? size : operation.numbers(0),
                      operation.strings(0));
    case PERDURE_OP_LIST:
      add_page(fd, operation.strings(0), outcome);
      return {};
    case PERDURE_OP_READ_LINK: {
      std::string target(PATH_MAX, '\0');
      const ssize_t length =
          ::readlinkat(fd, operation.strings(0).c_str(), target.data(), target.size());
      if (length < 0) return fail(operation.strings(0).empty() ? EINVAL : errno);
      outcome.add_strings(target.substr(0, length));
      return {};
    }
    case PERDURE_OP_LOCATE:
      return locate(own_fd, fd, outcome);
    case PERDURE_OP_ALLOCATE:
      return check(::fallocate(fd, 0, operation.numbers(0), operation.numbers(1)));
    case PERDURE_OP_PUNCH_HOLE:
      outcome.add_numbers(std::min<std::int64_t>(operation.numbers(1), 1 << 20));
      return check(::fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, operation.numbers(0),
                               outcome.numbers(0)));
    case PERDURE_OP_SYNC:
      synced_sizes.push_back(operation.numbers(0) == 0 ? size : -1);
      return {};
    case PERDURE_OP_LOCK:
    case PERDURE_OP_TEST_LOCK:
    case PERDURE_OP_PROBE:
    case PERDURE_OP_CONFIRM_LOCKS:
      // No lock is ever in the way.
      outcome.add_numbers(lock_token);
      return {};
    case PERDURE_OP_SPACE:
      outcome.add_numbers(1 << 30);
      outcome.add_numbers(1 << 29);
      return {};
    default:
      return change_names(starts, operation);
  }
}

void FakeStorage::make_handles_stale() {
  for (auto& [handle, fd] : handles_) fd = Fd();
}

}  // namespace perdure::testing
