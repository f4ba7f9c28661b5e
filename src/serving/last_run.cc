#include "serving/last_run.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <sstream>
#include <thread>

#include "site/part_folder.h"

namespace perdure::serving {
namespace {

Path run_file(const site::Part& part) { return part.dir() / "last-run"; }

/// One line. None unless this process holds the folder, as one that takes over a database may not.
std::optional<std::string> describe_run(const site::Part& part, VolumeId volume,
                                        std::uint64_t incarnation) {
  const Result<std::string> boot = read_file("/proc/sys/kernel/random/boot_id");
  struct stat lock{};
  if (!boot || !site::published_address(part, ::getpid()) ||
      ::stat((part.dir() / "lock").c_str(), &lock) != 0) {
    return std::nullopt;
  }
  return fmt::format("{} {} {} {} {}", volume.hex(), incarnation, lock.st_dev, lock.st_ino, *boot);
}

}  // namespace

void note_run(const site::Part& part, VolumeId volume, std::uint64_t incarnation,
              std::uint64_t nonce) {
  const std::optional<std::string> run = describe_run(part, volume, incarnation);
  if (!run) return;
  // In place, which takes no space on a full disk. If it fails, the next start needs more answers.
  Result<Fd> file = open_file(run_file(part), O_WRONLY | O_CREAT);
  if (!file || !write_all(file->get(), fmt::format("{}{}\n", *run, nonce))) return;
  std::thread([file = std::move(*file), folder = part.dir()] {
    if (::fdatasync(file.get()) == 0) std::ignore = sync_folder(folder);
  }).detach();
}

names::Position last_admitted(const site::Part& part) {
  std::istringstream text(read_file(run_file(part)).value_or(""));
  std::string volume;
  std::string rest;
  std::uint64_t incarnation = 0;
  std::uint64_t nonce = 0;
  if (!(std::getline(text >> volume >> incarnation, rest) >> nonce)) return {};
  names::Position start;
  start.set_incarnation(incarnation);
  start.set_nonce(nonce);
  return start;
}

bool has_run_ended(const site::Part& part, VolumeId volume, std::uint64_t incarnation) {
  const std::optional<std::string> run = describe_run(part, volume, incarnation);
  return run && read_file(run_file(part)).value_or("").starts_with(*run);
}

}  // namespace perdure::serving
