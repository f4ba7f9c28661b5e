#include "site/identity/part_folder.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <csignal>
#include <nlohmann/json.hpp>
#include <thread>

#include "base/formats.h"
#include "base/ownership.h"
#include "base/version.h"
#include "site/diagnosis/last_words.h"
#include "site/part_service.h"

namespace perdure::site {
namespace {

constexpr std::uint64_t folder_format = 1;
constexpr std::uint64_t record_format = 1;
constexpr std::string_view mark_prefix = "format-";

Path record_file(const Part& part) { return part.dir() / "part.json"; }

/// The mark is the name of an empty file, so that neither a torn write nor rot can change it. A
/// folder without one is in the first format, so that mark need not be synced, or made at all.
Result<> check_mark(const Part& part) {
  std::uint64_t newest = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(part.dir(), error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(mark_prefix)) continue;
    std::uint64_t format = 0;
    std::from_chars(&name[mark_prefix.size()], name.data() + name.size(), format);
    if (name == fmt::format("{}{}", mark_prefix, format)) newest = std::max(newest, format);
  }
  if (error) return fail(error.value(), "cannot list {}: {}", part.dir().string(), error.message());
  if (newest > 0) return check_format("the folder " + part.dir().string(), newest, folder_format);
  static_assert(folder_format == 1);
  std::ignore =
      open_file(part.dir() / fmt::format("{}{}", mark_prefix, folder_format), O_WRONLY | O_CREAT);
  return {};
}

std::string boot_id() { return read_file("/proc/sys/kernel/random/boot_id").value_or(""); }

std::string text_of(Ending ending) { return {static_cast<char>(ending)}; }

/// It has no fields if part.json cannot be read.
nlohmann::json read_record(const Part& part) {
  auto record = nlohmann::json::parse(read_file(record_file(part)).value_or(""), nullptr, false);
  const bool is_sound = record.is_object() && record["version"] == record_format;
  return is_sound ? record : nlohmann::json::object();
}

/// A member of etcd moves by a change of etcd's members, and a server has no fixed port.
bool keeps_its_slot(const Part& part) {
  return part.kind == Kind::node || part.kind == Kind::names || part.kind == Kind::coordinator ||
         part.kind == Kind::gateway;
}

int port_offset_of(const Part& part) { return part.address.port - part.machine->port; }

std::optional<std::string> published(const Part& part, pid_t pid, const char* field) {
  nlohmann::json record = read_record(part);
  if (record["pid"] != pid || !record[field].is_string()) return std::nullopt;
  return record[field].get<std::string>();
}

// A part holds two locks. The kernel names the holder of a process's lock, in any PID namespace and
// to any release. But it drops that lock once the part closes any name of the file, as a node may
// for a program. A descriptor's lock stays, and names no holder, so its length says who that is.
constexpr off_t process_lock_start = off_t{1} << 62;
constexpr int pid_bits = 22;

off_t own_pid_namespace() {
  struct stat status{};
  return ::stat("/proc/self/ns/pid", &status) == 0 ? static_cast<off_t>(status.st_ino) : 0;
}

std::string status_of(pid_t pid) {
  return read_file(fmt::format("/proc/{}/status", pid)).value_or("");
}

/// Until it runs its own program, a child that a part has spawned shares the descriptor's lock.
bool has_ended(pid_t pid) {
  if (::kill(pid, 0) != 0 && errno == ESRCH) return true;
  const std::string status = status_of(pid);
  return status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n");
}

std::unexpected<Error> out_of_sight(const Part& part) {
  return fail(ESRCH, "its folder {} is held by a process of another PID namespace or machine",
              part.dir().string());
}

Result<struct flock> find_lock(const Part& part, int file, off_t at) {
  struct flock lock{.l_type = F_WRLCK, .l_start = at, .l_len = 1};
  if (::fcntl(file, F_OFD_GETLK, &lock) == 0) return lock;
  return fail_errno("cannot look at {}", lock_file(part).string());
}

Result<std::optional<pid_t>> ask_descriptors_lock(const Part& part, int file) {
  const struct flock lock = TRY(find_lock(part, file, 0));
  if (lock.l_type == F_UNLCK) return std::nullopt;
  if (lock.l_pid > 0) return lock.l_pid;  // Release 0.1.0 has one lock, on the whole file.
  if (lock.l_len >> pid_bits != own_pid_namespace()) return out_of_sight(part);
  const auto pid = static_cast<pid_t>(lock.l_len % (1 << pid_bits));
  return pid == 0 || has_ended(pid) ? std::nullopt : std::optional(pid);
}

bool take_locks(const Part& part, int file) {
  struct flock lock{.l_type = F_WRLCK, .l_start = process_lock_start};
  if (::fcntl(file, F_SETLK, &lock) != 0) return false;
  lock = {.l_type = F_WRLCK, .l_len = own_pid_namespace() << pid_bits | ::getpid()};
  for (const Instant deadline = Instant::clock::now() + 10s;; std::this_thread::sleep_for(1ms)) {
    if (::fcntl(file, F_OFD_SETLK, &lock) == 0) return true;
    if (errno != EAGAIN) return false;
    const auto holder = ask_descriptors_lock(part, file);
    if (!holder || holder->has_value() || Instant::clock::now() > deadline) {
      errno = EAGAIN;
      return false;
    }
  }
}

}  // namespace

Result<> check_user(const Site& site, const Part& part) {
  TRY(check_root_may_write(lock_file(part)));
  const auto is_roots = [](const Path& path) {
    struct stat status{};
    return ::stat(path.c_str(), &status) == 0 && status.st_uid == 0;
  };
  if (check_root_may_write(site.key_file) || is_roots(part.dir()) || is_roots(lock_file(part))) {
    return {};
  }
  for (const Part& other : site.parts) TRY(check_root_may_write(lock_file(other)));
  return {};
}

Result<Fd> lock_folder(const Part& part) {
  TRY(check_root_may_write(lock_file(part)));
  TRY(make_folders(part.dir()));
  Fd file = TRY(open_file(lock_file(part), O_RDWR | O_CREAT));
  if (take_locks(part, file.get())) {
    TRY(check_mark(part));
    return file;
  }
  if (errno != EAGAIN && errno != EACCES) return fail_errno("cannot lock {}", part.dir().string());
  file = {};
  return fail(EBUSY,
              "{} is already running, as process {}, and its folder {} is in use; stop it first",
              part.name, holder_of(part).value_or(0), part.dir().string());
}

std::optional<std::chrono::system_clock::time_point> oldest_lock(const Site& site,
                                                                 const Part& own) {
  std::optional<std::chrono::system_clock::time_point> oldest;
  const auto look_at = [&](const Part& part) {
    struct statx lock{};
    if (::statx(AT_FDCWD, lock_file(part).c_str(), 0, STATX_BTIME | STATX_MTIME, &lock) != 0)
      return;
    // Nothing writes to it, so with no time of birth only a copy that keeps times is missed.
    const statx_timestamp time =
        (lock.stx_mask & STATX_BTIME) != 0 ? lock.stx_btime : lock.stx_mtime;
    const std::chrono::system_clock::time_point made(time.tv_sec * 1s + time.tv_nsec * 1ns);
    oldest = std::min(oldest.value_or(made), made);
  };
  look_at(own);
  std::ranges::for_each(site.parts, look_at);
  return oldest;
}

Result<std::optional<pid_t>> find_holder(const Part& part) {
  const auto file = open_file(lock_file(part), O_RDONLY);
  if (!file && (file.error().code == ENOENT || file.error().code == ENOTDIR)) return std::nullopt;
  if (!file) return std::unexpected(file.error());
  const struct flock lock = TRY(find_lock(part, file->get(), process_lock_start));
  if (lock.l_type == F_UNLCK) return ask_descriptors_lock(part, file->get());
  if (lock.l_pid <= 0) return out_of_sight(part);
  return lock.l_pid;
}

std::optional<pid_t> holder_of(const Part& part) {
  return find_holder(part).value_or(std::nullopt);
}

bool is_frozen(pid_t pid) { return status_of(pid).contains("\nState:\tT"); }

bool is_dying(pid_t pid) {
  constexpr std::string_view label = "\nShdPnd:\t";
  const std::string status = status_of(pid);
  std::uint64_t pending = 0;
  if (const std::size_t at = status.find(label); at != std::string::npos) {
    std::from_chars(&status[at + label.size()], status.data() + status.size(), pending, 16);
  }
  return (pending & (1U << (SIGKILL - 1))) != 0 || status.contains("\nState:\tZ") ||
         status.contains("\nCoreDumping:\t1");
}

Result<> publish(const Part& part, const std::string& address) {
  nlohmann::json record = {{"version", record_format}, {"pid", ::getpid()},
                           {"address", address},       {"perdure", version()},
                           {"service", part_service},  {"boot", boot_id()}};
  if (keeps_its_slot(part)) record["port_offset"] = port_offset_of(part);
  // That process becomes etcd, which would not fill it in.
  if (part.kind != Kind::etcd) record["ending"] = text_of(Ending::unsaid);
  // Not synced: it means nothing after a power cut, and a restart should not wait for it.
  // It is written in place, which takes no space on a full disk. A reader that meets it half done
  // finds no record of this process, as it would have a moment before.
  const std::string text = record.dump() + "\n";
  Fd file = TRY(open_file(record_file(part), O_WRONLY | O_CREAT));
  if (!write_all(file.get(), text) || ::ftruncate(file.get(), std::ssize(text)) != 0) {
    return fail_errno("cannot write {}", record_file(part).string());
  }
  constexpr std::string_view label = R"("ending":")";
  if (const std::size_t at = text.find(label); at != std::string::npos) {
    keep_ending_in(file.release(), static_cast<long>(at + label.size()));
  }
  return {};
}

std::string explain_last_ending(const Part& part) {
  nlohmann::json record = read_record(part);
  if (record["ending"] == text_of(Ending::failed)) return "failed, and its log says why";
  if (record["ending"] != text_of(Ending::unsaid)) return "";
  if (record["boot"] != boot_id()) return "ended when its machine went down";
  return "was killed by SIGKILL, or could not say why it ended. `journalctl -k` shows whether "
         "the kernel did that for lack of memory";
}

bool was_stopped(const Part& part) {
  return read_record(part)["ending"] == text_of(Ending::stopped);
}

std::optional<std::string> published_address(const Part& part, pid_t pid) {
  return published(part, pid, "address");
}

std::optional<std::string> published_version(const Part& part, pid_t pid) {
  return published(part, pid, "perdure");
}

std::optional<io::Address> outdated_address(const Part& part) {
  const std::optional<pid_t> pid = keeps_its_slot(part) ? holder_of(part) : std::nullopt;
  const std::optional<std::string> text = pid ? published_address(part, *pid) : std::nullopt;
  const nlohmann::json offset = text ? read_record(part)["port_offset"] : nullptr;
  if (!offset.is_number() || offset == port_offset_of(part)) return std::nullopt;
  const Result<io::Address> address = io::Address::parse(*text);
  return address ? std::optional(*address) : std::nullopt;
}

bool has_other_protocols(const Part& part, pid_t pid) {
  return published_version(part, pid) && published(part, pid, "service") != part_service;
}

Result<> check_no_other_release_runs(std::span<const Part> parts) {
  for (const Part& part : parts) {
    const std::optional<pid_t> pid = holder_of(part);
    if (!pid || !has_other_protocols(part, *pid)) continue;
    return fail(EPROTONOSUPPORT,
                "{} runs Perdure {}, which this release, {}, cannot talk to. Stop the site with "
                "`perdure down`, on every machine, and then start it with `perdure up`",
                part.name, published_version(part, *pid).value_or(""), version());
  }
  return {};
}

}  // namespace perdure::site
