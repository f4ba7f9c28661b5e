#include "store/disk_room.h"

#include <algorithm>

namespace perdure::store {
namespace {

/// The reserve is this part of a small disk.
constexpr std::uint64_t reserve_divisor = 8;
constexpr std::uint64_t reserve_files = 8;
/// A disk is low once its room is under this part of it.
constexpr std::uint64_t low_divisor = 10;
constexpr std::uint64_t tight_divisor = 2;
/// Floods of output take a quarter of a tight room, and must leave more than `scant_bytes_max`.
constexpr std::uint64_t tight_bytes_max = 512 << 20;
constexpr std::uint64_t headroom_divisor = 6;
constexpr std::uint64_t headroom_bytes_max = 128 << 20;
/// A little over volumes::kept_bytes.
constexpr std::uint64_t scant_divisor = 5;
constexpr std::uint64_t scant_bytes_max = 320 << 20;
/// With more room than this, the disk is looked at less often than at each tick.
constexpr std::uint64_t ample_bytes = 2ULL << 30;
constexpr Ticks ample_look_ticks = ticks(250ms);
constexpr Ticks refusal_ticks = ticks(1s);
constexpr Ticks return_ticks = ticks(2min);

std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) {
  return bytes - std::min(bytes, taken);
}

}  // namespace

std::uint64_t log_file_bytes_max(const io::DiskSpace& disk) {
  return io::round_up(disk.size_bytes / reserve_divisor / reserve_files + 1, 64 << 10);
}

DiskRoom::DiskRoom(io::Loop& loop, io::Disk& disk, const Options& options)
    : self_(options.self),
      reserve_(disk, options.reserve_bytes, reserve_divisor),
      level_(reserve_.refill().value_or(io::Reserve::Level{})),
      told_bytes_(room_bytes()),
      worker_(loop.make_worker("disk-room", 1)) {}

std::uint64_t DiskRoom::log_room_bytes() const {
  return less(level_.disk.free_bytes + level_.held_bytes,
              written_bytes_ + waiting_log_bytes_ + batch_bytes_);
}

std::uint64_t DiskRoom::room_bytes() const {
  return less(log_room_bytes(), level_.wanted_bytes + margin_bytes()) + unreturned_bytes_;
}

std::uint64_t DiskRoom::tight_bytes() const {
  return std::min(tight_bytes_max, (blob_bytes_ + log_bytes_) / tight_divisor);
}

std::uint64_t DiskRoom::headroom_bytes() const {
  return std::min(headroom_bytes_max, (blob_bytes_ + log_bytes_ + room_bytes()) / headroom_divisor);
}

std::uint64_t DiskRoom::scant_bytes() const {
  return std::min(scant_bytes_max, level_.disk.size_bytes / scant_divisor);
}

bool DiskRoom::admits(std::uint64_t bytes, bool is_awaited) const {
  return bytes < room_bytes() ||
         (is_awaited && bytes < less(log_room_bytes(), level_.wanted_bytes / 2));
}

bool DiskRoom::is_full() const {
  return room_bytes() == 0 || (refused_at_ && now_ - *refused_at_ < refusal_ticks);
}

bool DiskRoom::is_low() const {
  return is_full() || room_bytes() < level_.disk.size_bytes / low_divisor;
}

bool DiskRoom::is_well_below(std::uint64_t room) const {
  return room > 2 * room_bytes() + margin_bytes();
}

DiskStatus DiskRoom::status() const {
  DiskStatus status;
  status.set_state(is_full() ? DiskStatus::FULL : is_low() ? DiskStatus::LOW : DiskStatus::OK);
  status.set_size_bytes(level_.disk.size_bytes);
  status.set_room_bytes(room_bytes());
  status.set_held_bytes(blob_bytes_ + log_bytes_);
  return status;
}

std::uint64_t DiskRoom::room_of(NodeId node) const {
  if (node == self_) return room_bytes();
  const auto found = peers_.find(node);
  return found == peers_.end() ? unlimited_room_bytes : found->second;
}

void DiskRoom::on_report(NodeId peer, std::uint64_t room) {
  peers_[peer] = room;
  silent_since_.erase(peer);
}

bool DiskRoom::may_return(NodeId peer) const {
  const auto silent = silent_since_.find(peer);
  if (silent != silent_since_.end()) return now_ - silent->second < return_ticks;
  return peers_.contains(peer) || now_ < return_ticks;
}

std::optional<std::uint64_t> DiskRoom::take_news() {
  const std::uint64_t room = room_bytes();
  if (std::max(room, told_bytes_) - std::min(room, told_bytes_) <= told_bytes_ / 16) return {};
  return told_bytes_ = room;
}

void DiskRoom::tick() {
  ++now_;
  if (is_looking_ || (room_bytes() > ample_bytes && now_ % ample_look_ticks != 0)) return;
  is_looking_ = true;
  worker_->compute([this] { return reserve_.refill(); },
                   [this, seen = written_bytes_](const Result<io::Reserve::Level>& level) {
                     is_looking_ = false;
                     written_bytes_ -= seen;
                     if (level) level_ = *level;
                   });
}

}  // namespace perdure::store
