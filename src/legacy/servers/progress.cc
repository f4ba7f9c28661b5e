#include "legacy/servers/progress.h"

#include <fcntl.h>

#include <algorithm>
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
  return {};
}

void Progress::end_redo(std::int64_t last) {
  marks_.applied = last;
  marks_.redoing = 0;
  std::ignore = write();
}

Result<> Progress::begin_redo(std::int64_t last) {
  marks_.redoing = std::max(marks_.redoing, last);
  // A server must start on a full disk.
  if (const auto written = write(); !written) {
    return written.error().code == ENOSPC ? Result<>() : written;
  }
  return checked(::fdatasync(file_.get()));
}

Result<> Progress::write() {
  return write_at(file_.get(), 0, {reinterpret_cast<const char*>(&marks_), sizeof marks_});
}

}  // namespace perdure::servers::storage
