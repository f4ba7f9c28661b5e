#include "servers/storage/pinned/shared/witness.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "base/hash.h"

namespace perdure::servers::storage {
namespace {

constexpr const char* link_name = "witness";
constexpr const char* control_name = "witness-control";
/// The time of access that stands for "not entered".
constexpr time_t reset_s = 1;
/// Programs that copy the server's folder have no such descriptor.
constexpr int descriptor_min = 100;

void remove_links(const Inode& folder) {
  for (const char* link : {link_name, control_name}) ::unlinkat(folder.anchor(), link, 0);
}

}  // namespace

Witness::Witness(Inode home)
    : home_(std::move(home)),
      spare_(
          fmt::format("/dev/shm/perdure-witness-{:x}", hash64(home_.identity(), home_.device()))),
      folder_(home_.child(link_name) ? home_ : open_spare().value_or(home_)),
      was_entered_(is_entered()) {}

// Any user can take its name.
Result<Inode> Witness::open_spare() const {
  Inode spare = TRY(Inode::of(TRY(open_file(spare_, O_PATH | O_DIRECTORY | O_NOFOLLOW))));
  const Status& status = spare.first_status();
  if (status.stx_uid != ::geteuid() || (status.stx_mode & ACCESSPERMS) != S_IRWXU)
    return fail(EPERM);
  return spare;
}

std::optional<bool> Witness::is_read(const char* link) const {
  struct stat status{};
  if (::fstatat(folder_.anchor(), link, &status, AT_SYMLINK_NOFOLLOW) != 0) return std::nullopt;
  return status.st_atim.tv_sec != reset_s;
}

std::optional<bool> Witness::is_entered() const {
  const std::optional<bool> was_read = is_read(link_name);
  return was_read == true && is_read(control_name) != false ? std::nullopt : was_read;
}

bool Witness::reset() const {
  const std::array<timespec, 2> times{{{.tv_sec = reset_s}, {.tv_nsec = UTIME_OMIT}}};
  return ::utimensat(folder_.anchor(), control_name, times.data(), AT_SYMLINK_NOFOLLOW) == 0 &&
         ::utimensat(folder_.anchor(), link_name, times.data(), AT_SYMLINK_NOFOLLOW) == 0;
}

void Witness::make() {
  remove();
  if (try_to_make(home_)) return;
  ::mkdir(spare_.c_str(), S_IRWXU);
  if (const Result<Inode> spare = open_spare()) try_to_make(*spare);
}

bool Witness::try_to_make(const Inode& folder) {
  folder_ = folder;
  target_ = Fd(::fcntl(folder_.anchor(), F_DUPFD_CLOEXEC, descriptor_min));
  // At a kill the main thread may end first, and /proc/self then has no descriptors. A call that
  // had passed the link would fail there, and yet count as entered.
  const std::string target = fmt::format("/proc/thread-self/fd/{}", target_.get());
  if (!target_ || ::symlinkat(target.c_str(), folder_.anchor(), link_name) != 0 ||
      ::symlinkat("attempts", folder_.anchor(), control_name) != 0 || !reset() ||
      ::faccessat(folder_.anchor(), link_name, F_OK, 0) != 0 || is_entered() != true) {
    target_ = {};
    remove();
    return false;
  }
  return true;
}

Witness::Name Witness::begin(const Inode& folder, const std::string& name) {
  if (!std::exchange(is_made_, true)) make();
  if (!target_) return {folder.anchor(), name};
  if (reset() && ::dup3(folder.anchor(), target_.get(), O_CLOEXEC) >= 0) {
    return {folder_.anchor(), fmt::format("{}/{}", link_name, name)};
  }
  target_ = {};
  remove();
  return {folder.anchor(), name};
}

// The descriptor would keep that folder's disk from being unmounted.
void Witness::end() {
  if (target_) ::dup3(folder_.anchor(), target_.get(), O_CLOEXEC);
}

void Witness::remove() const {
  remove_links(home_);
  if (const Result<Inode> spare = open_spare()) {
    remove_links(*spare);
    ::rmdir(spare_.c_str());
  }
}

}  // namespace perdure::servers::storage
