#include "store/wal/damaged_files.h"

#include <spdlog/spdlog.h>

#include <set>

#include "store/wal/files.h"

namespace perdure::store {
namespace {

constexpr Ticks keep_ticks = ticks(10min);
constexpr Ticks read_pause_max = ticks(1min);

bool is_log_file(const std::string& name) { return WalFileName::parse(name).has_value(); }

/// Leaves a record of each series, if only an empty one. Returns the files that are left.
std::vector<std::string> remove_log_files(io::Disk& disk, const std::vector<std::string>& names) {
  std::set<std::string> left(names.begin(), names.end());
  for (const std::string& name : names) {
    const std::optional<WalFileName> log = WalFileName::parse(name);
    if (!log) continue;
    const std::string record = last_file_record(log->series);
    if (!left.contains(record) && disk.create(record)) left.insert(record);
    if (left.contains(record) && disk.sync() && disk.remove(name)) left.erase(name);
  }
  return {left.begin(), left.end()};
}

}  // namespace

DamagedFiles::DamagedFiles(io::Loop& loop, io::Disk& disk, std::vector<std::string> names)
    : disk_(disk),
      names_(std::move(names)),
      worker_(empty() ? nullptr : loop.make_worker("damaged-log", 1)) {}

bool DamagedFiles::tick() { return ++kept_ticks_ >= keep_ticks; }

void DamagedFiles::reread(const Options& options, std::function<void(std::vector<SavedLog>)> done) {
  if (is_reading_ || is_removing_ || ++unread_ticks_ < read_pause_) return;
  is_reading_ = true;
  unread_ticks_ = 0;
  read_pause_ = std::min(2 * read_pause_, read_pause_max);
  worker_->compute(
      [&disk = disk_, names = names_, options] { return read_set_aside(disk, names, options); },
      [this, done = std::move(done)](std::vector<SavedLog> logs) {
        is_reading_ = false;
        done(std::move(logs));
      });
}

void DamagedFiles::shrink() {
  if (is_removing_ || std::ranges::none_of(names_, is_log_file)) return;
  is_removing_ = true;
  worker_->compute([&disk = disk_, names = names_] { return remove_log_files(disk, names); },
                   [this](std::vector<std::string> left) {
                     is_removing_ = false;
                     names_ = std::move(left);
                   });
}

void DamagedFiles::remove() {
  if (names_.empty() || is_removing_) return;
  spdlog::info("removing {} files of a damaged log", names_.size());
  is_removing_ = true;
  // The next start finds any that are left.
  worker_->run(
      [&disk = disk_, names = std::exchange(names_, {})] {
        // Without its record, what is left of a series could pass for all of it.
        for (const bool is_log : {true, false}) {
          for (const std::string& name : names) {
            if (is_log_file(name) == is_log) std::ignore = disk.remove(name);
          }
          if (!disk.sync()) return;
        }
      },
      [this] { is_removing_ = false; });
}

}  // namespace perdure::store
