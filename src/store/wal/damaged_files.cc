#include "store/wal/damaged_files.h"

#include <spdlog/spdlog.h>

#include "store/wal/files.h"

namespace perdure::store {
namespace {

constexpr Ticks keep_ticks = ticks(10min);

}  // namespace

DamagedFiles::DamagedFiles(io::Loop& loop, io::Disk& disk, std::vector<std::string> names)
    : disk_(disk),
      names_(std::move(names)),
      worker_(empty() ? nullptr : loop.make_worker("log-remove", 1)) {}

bool DamagedFiles::tick(bool is_in_order) {
  in_order_ = is_in_order ? in_order_ + 1 : 0;
  return in_order_ >= keep_ticks;
}

void DamagedFiles::remove() {
  if (names_.empty()) return;
  spdlog::info("removing {} files of a damaged log", names_.size());
  is_removing_ = true;
  // The next start finds any that are left.
  worker_->run(
      [&disk = disk_, names = std::exchange(names_, {})] {
        // Without its record, what is left of a series could pass for all of it.
        for (const bool is_log : {true, false}) {
          for (const std::string& name : names) {
            if (WalFileName::parse(name).has_value() == is_log) std::ignore = disk.remove(name);
          }
          if (!disk.sync()) return;
        }
      },
      [this] { is_removing_ = false; });
}

}  // namespace perdure::store
