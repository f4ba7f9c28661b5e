#include "store/fences.h"

#include <spdlog/spdlog.h>

#include "base/hash.h"
#include "store/name_files.h"

namespace perdure::store {
namespace {

/// A number follows. The file holds a checksum, and then a wire::FenceList.
constexpr const char* prefix = "fences-";
constexpr Duration disk_patience = 2s;
/// Less than the time between the name service's questions about a server that waits.
constexpr Duration renewal_pause = 500ms;

std::string checksum_of(std::string_view body) { return fmt::format("{:016x}", hash64(body)); }

Result<wire::FenceList> read_list(io::Disk& disk, const std::string& name) {
  const std::shared_ptr<io::File> file = TRY(disk.open(name));
  const std::string bytes = TRY(file->read(0, TRY(file->size())));
  const std::string body = bytes.substr(std::min(bytes.size(), checksum_of("").size()));
  wire::FenceList list;
  if (!bytes.starts_with(checksum_of(body)) || !list.ParseFromString(body)) {
    return fail(EBADMSG, "it is unfinished or damaged");
  }
  return list;
}

Result<> write_new(io::Disk& disk, const std::string& name, const std::string& body) {
  const std::shared_ptr<io::File> file = TRY(disk.create(name));
  const Result<> written = [&]() -> Result<> {
    TRY(file->write(0, checksum_of(body) + body));
    TRY(file->sync());
    return disk.sync();
  }();
  if (!written) std::ignore = disk.remove(name);
  return written;
}

Result<> replace_list(io::Disk& disk, std::uint64_t number, const std::string& body) {
  const std::set<std::string> earlier = names_after(prefix, TRY(disk.list()));
  TRY(write_new(disk, prefix + std::to_string(number), body));
  for (const std::string& name : earlier) std::ignore = disk.remove(prefix + name);
  return {};
}

/// Nodes that were cut off from each other have each let a folder have this incarnation.
void fence_both(wire::Fence& fence) {
  spdlog::error(
      "two folders of {} have started. It gets no calls until both are stopped, and one is started "
      "again",
      fence.name());
  fence.set_admitted(fence.admitted() + 1);
  fence.set_incarnation(std::max(fence.incarnation(), fence.admitted()));
  fence.set_nonce(0);
}

}  // namespace

Fences::Fences(io::Loop& loop, io::Disk& disk, std::span<const std::string> files, DiskRoom& room,
               Mesh& mesh, Task on_saved)
    : loop_(loop), disk_(disk), room_(room), mesh_(mesh), on_saved_(std::move(on_saved)) {
  std::set<std::uint64_t, std::greater<>> numbers;
  for (const std::string& name : names_after(prefix, files)) {
    if (const auto number = number_in(name)) numbers.insert(*number);
  }
  for (const std::uint64_t number : numbers) {
    file_number_ = std::max(file_number_, number);
    const Result<wire::FenceList> list = read_list(disk, prefix + std::to_string(number));
    if (!list) {
      spdlog::warn("passing over {}{}: {}", prefix, number, list.error().message);
      continue;
    }
    for (const wire::Fence& fence : list->fences()) {
      known_[{fence.name(), fence.volume()}] = {fence.incarnation(), fence.admitted(),
                                                fence.nonce()};
    }
    break;
  }
}

Hold Fences::watch(std::function<void(const wire::Fence&)> on_fence) {
  on_fence_ = std::move(on_fence);
  const wire::FenceList list = all();
  for (const wire::Fence& fence : list.fences()) on_fence_(fence);
  return Hold([this] { on_fence_ = nullptr; });
}

void Fences::raise(const wire::FenceList& list) { merge(list, true); }

void Fences::merge(const wire::FenceList& list, bool renews) {
  const Instant now = loop_.now();
  const std::uint64_t version = version_;
  wire::FenceList news;
  for (wire::Fence fence : list.fences()) {
    Known& known = known_[{fence.name(), fence.volume()}];
    const bool names_a_start =
        fence.admitted() > 0 && fence.admitted() == known.admitted && fence.nonce() != 0;
    if (names_a_start && known.nonce != 0 && known.nonce != fence.nonce()) fence_both(fence);
    const bool is_later = fence.admitted() > known.admitted || (names_a_start && known.nonce == 0);
    const bool is_new = is_later || fence.incarnation() > known.incarnation;
    if (is_new) {
      known.incarnation = std::max(known.incarnation, fence.incarnation());
      if (is_later) known.nonce = fence.nonce();
      known.admitted = std::max(known.admitted, fence.admitted());
      ++version_;
    }
    if (is_new || (renews && now >= known.told_at + renewal_pause)) {
      known.told_at = now;
      *news.add_fences() = fence;
    }
    if (on_fence_) on_fence_(fence);
  }
  if (!news.fences().empty()) {
    const std::string bytes = news.SerializeAsString();
    for (const NodeId peer : mesh_.other_nodes()) tell(peer, bytes);
  }
  if (version_ != version) save();
}

void Fences::lower(const wire::Fence& fence) {
  const auto known = known_.find({fence.name(), fence.volume()});
  if (known == known_.end() || known->second.incarnation <= fence.incarnation()) return;
  known->second.incarnation = fence.incarnation();
  known->second.admitted = std::min(known->second.admitted, fence.incarnation());
  if (fence.incarnation() == 0) known_.erase(known);
  ++version_;
  save();
}

bool Fences::has_rival(const wire::Fence& start) const {
  const auto found = known_.find({start.name(), start.volume()});
  if (found == known_.end()) return false;
  const Known& known = found->second;
  return known.admitted > start.incarnation() || (known.admitted == start.incarnation() &&
                                                  known.nonce != 0 && known.nonce != start.nonce());
}

wire::FenceList Fences::all() const {
  wire::FenceList list;
  for (const auto& [key, known] : known_) {
    wire::Fence& fence = *list.add_fences();
    fence.set_name(key.first);
    fence.set_volume(key.second);
    fence.set_incarnation(known.incarnation);
    fence.set_admitted(known.admitted);
    fence.set_nonce(known.nonce);
  }
  return list;
}

void Fences::on_session(NodeId peer) {
  if (!known_.empty()) tell(peer, all().SerializeAsString());
}

void Fences::tell(NodeId peer, const std::string& list) {
  mesh_.send_encoded(peer, wire::Packet::kFencesFieldNumber,
                     [&](std::string& outbox) { outbox += list; });
}

void Fences::when_kept(std::move_only_function<void(bool)> done) {
  if (kept_version_ == version_) return done(true);
  if (is_saving_ && loop_.now() - save_began_ >= disk_patience) return done(false);
  waiters_.push_back({version_, loop_.now() + disk_patience, std::move(done)});
  patience_.set_by(waiters_.front().deadline);
  save();
}

void Fences::save() {
  if (std::exchange(is_saving_, true)) return;
  save_began_ = loop_.now();
  if (!worker_) worker_ = loop_.make_worker("fences", 1);
  worker_->compute(
      [&disk = disk_, &room = room_, number = ++file_number_, body = all().SerializeAsString()] {
        return room.drawing_on_reserve(body.size() + 2 * io::block_bytes_max,
                                       [&] { return replace_list(disk, number, body); });
      },
      [this, version = version_](const Result<>& saved) {
        if (!std::exchange(has_failed_, !saved) && !saved) {
          spdlog::warn("cannot note which servers have restarted: {}", saved.error().message);
        }
        if (saved) kept_version_ = version;
        is_saving_ = false;
        if (version_ != version) save();
        answer_waiters(version);
        on_saved_();
      });
}

void Fences::answer_waiters(std::uint64_t tried_version) {
  for (Waiter& waiter : std::exchange(waiters_, {})) {
    if (waiter.version <= tried_version || waiter.deadline <= loop_.now()) {
      waiter.done(waiter.version <= kept_version_);
    } else {
      waiters_.push_back(std::move(waiter));
    }
  }
  if (!waiters_.empty()) patience_.set(waiters_.front().deadline);
}

}  // namespace perdure::store
