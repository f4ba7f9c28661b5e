#include "servers/storage/shared/progress.h"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstring>

namespace perdure::servers::storage {

Result<> Progress::start(std::int64_t last_issued) {
  file_ = TRY(open_file(path_, O_RDWR | O_CREAT));
  found_.status = TRY(TRY(Inode::at(path_)).status());
  const std::string bytes = TRY(read_all(file_.get()));
  bytes.copy(reinterpret_cast<char*>(&marks_), sizeof marks_);
  found_.is_old = bytes.size() == sizeof marks_.applied;
  if (found_.is_old) marks_.named = marks_.applied;
  std::int64_t highest = std::max({marks_.applied, marks_.synced, marks_.named, marks_.redoing});
  for (std::size_t at = sizeof marks_; at + sizeof(TimesLeft) <= bytes.size();
       at += sizeof(TimesLeft)) {
    std::memcpy(&found_.times.emplace_back(), bytes.data() + at, sizeof(TimesLeft));
    highest = std::max(highest, found_.times.back().number);
  }
  // The marks must not outlive the intents, in case the database came from a backup.
  if (highest > last_issued) {
    TRY(checked(::ftruncate(file_.get(), 0)));
    marks_ = {};
    found_.times.clear();
  }
  static_cast<Marks&>(found_) = marks_;
  synced_ = marks_.synced;
  return {};
}

void Progress::note_applied(std::int64_t number, std::span<const TimesLeft> times) {
  marks_.applied = number;
  marks_.redoing = 0;
  std::ignore = write(times);
}

void Progress::note_named(std::int64_t number) {
  marks_.named = number;
  std::ignore = write();
}

void Progress::note_synced(std::int64_t number) {
  if (synced_.exchange(number) == number) return;
  std::ignore = ::pwrite(file_.get(), &number, sizeof number, offsetof(Marks, synced));
}

Result<> Progress::begin_redo(std::int64_t last) {
  marks_.redoing = std::max(marks_.redoing, last);
  // A server must start on a full disk.
  if (const auto written = write(); !written) {
    return written.error().code == ENOSPC ? Result<>() : written;
  }
  return checked(::fdatasync(file_.get()));
}

// Older times that stay behind the new ones are still true.
Result<> Progress::write(std::span<const TimesLeft> times) {
  marks_.synced = synced_;
  const std::array<iovec, 2> parts{
      {{&marks_, sizeof marks_}, {const_cast<TimesLeft*>(times.data()), times.size_bytes()}}};
  return checked(::pwritev(file_.get(), parts.data(), parts.size(), 0));
}

}  // namespace perdure::servers::storage
