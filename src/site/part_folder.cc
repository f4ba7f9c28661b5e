#include "site/part_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <charconv>
#include <nlohmann/json.hpp>

#include "base/formats.h"
#include "base/version.h"

namespace perdure::site {
namespace {

constexpr std::uint64_t folder_format = 1;
constexpr std::uint64_t record_format = 1;
constexpr std::string_view mark_prefix = "format-";

Path lock_file(const Part& part) { return part.dir() / "lock"; }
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

std::optional<std::string> published(const Part& part, pid_t pid, const char* field) {
  auto record = nlohmann::json::parse(read_file(record_file(part)).value_or(""), nullptr, false);
  if (!record.is_object() || record["version"] != record_format || record["pid"] != pid ||
      !record[field].is_string()) {
    return std::nullopt;
  }
  return record[field].get<std::string>();
}

}  // namespace

Result<Fd> lock_folder(const Part& part) {
  TRY(make_folders(part.dir()));
  Fd file = TRY(open_file(lock_file(part), O_RDWR | O_CREAT));
  struct flock lock{.l_type = F_WRLCK};
  if (::fcntl(file.get(), F_SETLK, &lock) == 0) {
    TRY(check_mark(part));
    return file;
  }
  if (errno != EAGAIN && errno != EACCES) return fail_errno("cannot lock {}", part.dir().string());
  return fail(EBUSY,
              "{} is already running, as process {}, and its folder {} is in use; stop it first",
              part.name, holder_of(part).value_or(0), part.dir().string());
}

std::optional<pid_t> holder_of(const Part& part) {
  const auto file = open_file(lock_file(part), O_RDONLY);
  struct flock lock{.l_type = F_WRLCK};
  if (!file || ::fcntl(file->get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) {
    return std::nullopt;
  }
  return lock.l_pid;
}

bool is_frozen(pid_t pid) {
  return read_file(fmt::format("/proc/{}/status", pid)).value_or("").contains("\nState:\tT");
}

Result<> publish(const Part& part, const std::string& address) {
  const nlohmann::json record = {{"version", record_format},
                                 {"pid", ::getpid()},
                                 {"address", address},
                                 {"perdure", version()}};
  // Not synced: it means nothing after a power cut, and a restart should not wait for it.
  // It is written in place, which takes no space on a full disk. A reader that meets it half done
  // finds no record of this process, as it would have a moment before.
  const std::string text = record.dump() + "\n";
  const Fd file = TRY(open_file(record_file(part), O_WRONLY | O_CREAT));
  if (!write_all(file.get(), text) || ::ftruncate(file.get(), std::ssize(text)) != 0) {
    return fail_errno("cannot write {}", record_file(part).string());
  }
  return {};
}

std::optional<std::string> published_address(const Part& part, pid_t pid) {
  return published(part, pid, "address");
}

std::optional<std::string> published_version(const Part& part, pid_t pid) {
  return published(part, pid, "perdure");
}

}  // namespace perdure::site
