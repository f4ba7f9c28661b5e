#include "servers/storage/pinned/holders/losers.h"

#include <cstring>

namespace perdure::servers::storage {

// The file has `last_`, and then the processes.
Result<> Losers::start() {
  last_ = log_.newest();
  const Result<std::string> bytes = read_file(file_);
  if (!bytes) return bytes.error().code == ENOENT ? Result<>() : std::unexpected(bytes.error());
  std::int64_t last = 0;
  if (bytes->size() >= sizeof last) std::memcpy(&last, bytes->data(), sizeof last);
  if (!log_.has_any_up_to(last)) return {};
  for (std::size_t at = sizeof last; at < bytes->size(); at += sizeof(ProcessId)) {
    if (const auto process = ProcessId::parse(bytes->substr(at, sizeof(ProcessId))))
      all_.insert(*process);
  }
  return {};
}

Result<> Losers::add(const std::set<ProcessId>& processes) {
  const std::size_t known = all_.size();
  all_.insert(processes.begin(), processes.end());
  if (all_.size() == known || !log_.has_any_up_to(last_)) return {};
  std::string bytes(reinterpret_cast<const char*>(&last_), sizeof last_);
  for (const ProcessId process : all_) bytes += process.bytes();
  // A server must start on a full disk.
  const Result<> saved = replace_file(file_, bytes);
  return saved || saved.error().code == ENOSPC ? Result<>() : saved;
}

}  // namespace perdure::servers::storage
