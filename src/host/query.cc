#include "host/query.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <memory>
#include <sstream>

#include "host/entries.h"
#include "host/identity.h"
#include "host/lookup.h"
#include "host/paths.h"
#include "host/rights.h"

namespace perdure::host {
namespace {

/// A listing is sent in pages of about this size.
constexpr std::size_t page_bytes = 128 << 10;

std::int64_t clock_ns() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::nanoseconds(1);
}

void add_way(calls::Outcome& outcome, const Found& found, std::string_view start) {
  for (const auto& [path, step] : found.way) {
    // An open folder is the same one wherever it has been moved.
    if (is_within(start, path)) continue;
    for (const auto number :
         {step.name, step.sign, step.renamed_ns, step.there_by_ns, step.born_ns})
      outcome.add_numbers(number);
  }
}

void add_status(calls::Outcome& outcome, const Found& found) {
  const struct stat& status = found.status;
  const auto add = [&](auto... numbers) { (outcome.add_numbers(numbers), ...); };
  add(status.st_ino, status.st_mode, status.st_nlink, status.st_size, nanoseconds(status.st_atim),
      nanoseconds(status.st_mtim), nanoseconds(status.st_ctim), status.st_uid, status.st_gid,
      status.st_dev, identity_of(found), own_machine());
}

/// Opens the very file that was found, with the thread's rights.
Result<Fd> open_found(const Found& found) {
  if (S_ISLNK(found.status.st_mode)) return fail(ELOOP);
  const std::string path = fmt::format("/proc/thread-self/fd/{}", found.fd.get());
  // Without O_NONBLOCK, another process's lease on the file could hold the thread up.
  Fd fd(::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!fd) return fail(errno);
  return fd;
}

Result<std::vector<Entry>> entries_after(const Found& found, std::string_view after) {
  if (!S_ISDIR(found.status.st_mode)) return fail(ENOTDIR);
  Fd fd = TRY(open_found(found));
  const std::unique_ptr<DIR, int (*)(DIR*)> folder(::fdopendir(fd.get()), ::closedir);
  if (!folder) return fail(errno);
  std::ignore = fd.release();

  std::vector<Entry> entries;
  for (;;) {
    errno = 0;
    const dirent* entry = ::readdir(folder.get());
    if (entry == nullptr) break;
    const std::string_view name = entry->d_name;
    const int type = entry->d_type;
    const bool shown = type == DT_REG || type == DT_DIR || type == DT_LNK || type == DT_UNKNOWN;
    if (shown && name > after && name != "." && name != "..") {
      entries.push_back({std::string(name), entry->d_type, entry->d_ino});
    }
  }
  if (errno != 0) return fail(errno);
  std::ranges::sort(entries, {}, &Entry::name);
  return entries;
}

Result<> add_page(calls::Outcome& outcome, const Found& found, std::string_view after) {
  const std::vector<Entry> entries = TRY(entries_after(found, after));
  std::string& page = *outcome.add_strings();
  auto entry = entries.begin();
  for (; entry != entries.end() && page.size() < page_bytes; ++entry) append_entry(page, *entry);
  outcome.add_numbers(entry != entries.end() ? 1 : 0);
  return {};
}

struct flock readers_lock(const std::string& range) {
  struct flock lock{.l_type = F_RDLCK};
  std::istringstream(range) >> lock.l_start >> lock.l_len;
  return lock;
}

Result<> add_writer(calls::Outcome& outcome, const Found& found, const std::string& range) {
  const Fd file = TRY(open_found(found));
  struct flock lock = readers_lock(range);
  if (::fcntl(file.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return {};
  outcome.add_numbers(lock.l_start);
  outcome.add_numbers(lock.l_len);
  return {};
}

/// If not, it takes the lock, which ends when the file is closed.
bool excludes_reader(const Fd& file, const std::string& range) {
  if (range.empty()) return ::flock(file.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  struct flock lock = readers_lock(range);
  return ::fcntl(file.get(), F_OFD_SETLK, &lock) != 0 && (errno == EAGAIN || errno == EACCES);
}

Result<> add_lock(const calls::Operation& query, const Found& found, Reply& reply) {
  calls::Outcome& outcome = reply.outcome;
  const std::string range = query.strings_size() > 2 ? query.strings(2) : "";
  const Fd& file = reply.to_hold = TRY(open_found(found));
  outcome.add_numbers(excludes_reader(file, range) ? 1 : 0);
  struct stat status{};
  if (::fstat(file.get(), &status) != 0) return fail(errno);
  outcome.add_numbers(static_cast<std::int64_t>(status.st_ino));
  outcome.add_numbers(static_cast<std::int64_t>(status.st_dev));
  outcome.add_numbers(nanoseconds(status.st_mtim));
  outcome.add_numbers(clock_ns());
  if (query.numbers(1) == 1 && S_ISREG(status.st_mode)) reply.to_pin = TRY(open_found(found));
  return {};
}

Result<> describe(const calls::Operation& query, const Found& found, Reply& reply) {
  switch (query.code()) {
    case query_open: {
      Fd fd = TRY(open_found(found));
      if (S_ISREG(found.status.st_mode)) reply.to_pin = std::move(fd);
      add_status(reply.outcome, found);
      return {};
    }
    case query_stat:
      add_status(reply.outcome, found);
      return {};
    case query_access: {
      const int mode = static_cast<int>(query.numbers(1));
      if (::faccessat(found.fd.get(), "", mode, AT_EMPTY_PATH | AT_EACCESS) != 0) {
        return fail(errno);
      }
      return {};
    }
    case query_read_link:
      reply.outcome.add_strings(TRY(link_target(found)));
      return {};
    case query_list:
      return add_page(reply.outcome, found, query.strings_size() > 2 ? query.strings(2) : "");
    case query_find_writer:
      return add_writer(reply.outcome, found, query.strings_size() > 2 ? query.strings(2) : "");
    case query_lock:
      return add_lock(query, found, reply);
    default:
      return fail(ENOSYS, "unknown host query {}", query.code());
  }
}

/// As for access(2).
int rights_needed(const calls::Operation& query) {
  if (query.code() == query_access) return static_cast<int>(query.numbers(1));
  return query.code() == query_stat || query.code() == query_read_link ? F_OK : R_OK;
}

Result<Reply> try_to_answer(const calls::Operation& query, const Viewer& viewer, Bounds bounds) {
  if (query.strings_size() < 2 || query.numbers_size() < 2) {
    return fail(EINVAL, "a host query needs two strings and two numbers");
  }
  bounds.covered = split(query.strings(1), '\0');
  bounds.is_stranger = viewer.uid == nobody && ::geteuid() != 0 && ::geteuid() != nobody;

  // Not every user may ask this for the first time.
  std::ignore = own_machine();
  const Hold rights = TRY(assume_rights(viewer.uid, viewer.gid));
  std::string path = query.strings(0);
  std::string start;
  if (query.numbers_size() >= 5) {
    const std::string old_start = path.substr(0, query.numbers(2));
    start = TRY(find_again(old_start, query.numbers(3), query.numbers(4), bounds));
    path.replace(0, old_start.size(), start);
  }
  const bool tells_way = can_tell_way(query.code()) && query.numbers(1) == 1;
  const std::int64_t began_ns = clock_ns();
  const Found found = TRY(look_up(path, query.numbers(0) != 0, bounds, tells_way));
  Reply reply;
  reply.outcome.add_strings(found.path);
  if (!found.fd) {
    reply.outcome.set_error(EXDEV);
    return reply;
  }
  if (bounds.hides(found) && query.code() != query_stat) return fail(EACCES);
  if (bounds.denies(found, rights_needed(query))) return fail(EACCES);
  TRY(describe(query, found, reply));
  if (tells_way) {
    reply.outcome.add_numbers(began_ns);
    add_way(reply.outcome, found, start);
  }
  return reply;
}

}  // namespace

Reply answer(const calls::Operation& query, const Viewer& viewer) {
  return answer(query, viewer, {.hidden = viewer.hidden.files()});
}

Reply answer(const calls::Operation& query, const Viewer& viewer, Bounds bounds) {
  Result<Reply> reply = try_to_answer(query, viewer, std::move(bounds));
  if (reply) return std::move(*reply);
  Reply refusal;
  refusal.outcome.set_error(reply.error().code);
  refusal.outcome.set_message(reply.error().message);
  return refusal;
}

}  // namespace perdure::host
