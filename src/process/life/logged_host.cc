#include "process/life/logged_host.h"

#include "base/random.h"
#include "io/loop_lock.h"
#include "outside/uploads.h"
#include "process/pins/snapshots.h"

namespace perdure::process {

void LoggedHost::save(const CallTable& table, Image& image, CheckpointWriter::Draft& draft) {
  std::set<FileId>& in_use = draft.snapshot.files;
  for (const auto& file : outside::uploaded_files(history_.spec())) {
    // A node of release 0.1.0 may have started it without its stored input.
    if (files_.contains(file.id)) in_use.insert(file.id);
  }
  for (const Call& call : table.calls()) {
    if (call.answer.pinned) in_use.insert(*call.answer.pinned);
    if (call.pin) in_use.insert(call.pin->id);
  }
  std::erase_if(files_, [&](const auto& file) { return !in_use.contains(file.first); });
  for (const FileId id : in_use) {
    const Pin& pin = *files_.at(id).pin;
    if (pin.snapshot) {
      *image.add_snapshots() = *pin.snapshot;
    } else {
      *draft.checkpoint.add_files() = pin.ref();
    }
  }
  // The answer to a call in the table may be mapped with nothing more in the log.
  const auto may_open_snapshot = [](const Call& call) {
    return call.is_answered && call.answer.opened;
  };
  draft.checkpoint.set_maps_snapshots(!image.snapshots().empty() ||
                                      std::ranges::any_of(table.calls(), may_open_snapshot));
}

std::optional<PageWait> LoggedHost::page_wait() const {
  return snapshots_ != nullptr ? snapshots_->find_wait(files_) : std::nullopt;
}

bool LoggedHost::is_fresh() {
  tape_.catch_up();
  return tape_.is_live();
}

std::uint64_t LoggedHost::read_resident_bytes() {
  const io::OnLoop lock;
  const std::uint64_t bytes = is_fresh() ? io::off_loop(std::cref(events_.resident_bytes)) : 0;
  const Entry* entry = tape_.observe(Entry::kResidentBytes, 0,
                                     [&](Entry& fresh) { fresh.set_resident_bytes(bytes); });
  return entry == nullptr ? 0 : entry->resident_bytes();
}

std::string LoggedHost::read_random(std::size_t count) {
  const io::OnLoop lock;
  const Entry* entry = tape_.observe(Entry::kRandom, count,
                                     [&](Entry& fresh) { fresh.set_random(random_bytes(count)); });
  return entry == nullptr ? std::string(count, '\0') : entry->random();
}

Duration LoggedHost::read_time_frozen(Duration span) {
  const io::OnLoop lock;
  const Entry* entry = tape_.observe(Entry::kObserved, 0, [&](Entry& fresh) {
    fresh.set_observed(std::to_string(events_.time_frozen(span).count()));
  });
  return Duration(entry == nullptr ? 0 : std::strtoll(entry->observed().c_str(), nullptr, 10));
}

std::string LoggedHost::observe(const std::function<std::string()>& look) {
  const io::OnLoop lock;
  std::string found = is_fresh() ? io::off_loop(std::cref(look)) : "";
  const Entry* entry = tape_.observe(Entry::kObserved, 0,
                                     [&](Entry& fresh) { fresh.set_observed(std::move(found)); });
  return entry == nullptr ? std::string() : entry->observed();
}

bool LoggedHost::read_lease_is_fresh(const std::string& server, std::uint64_t token) {
  const io::OnLoop lock;
  const Entry* entry = tape_.observe(Entry::kObserved, token, [&](Entry& fresh) {
    fresh.set_observed(lock_keeper_.is_fresh(server, token) ? "y" : "");
  });
  return entry != nullptr && !entry->observed().empty();
}

image::PinnedFile LoggedHost::pinned(FileId file) const {
  const io::OnLoop lock;
  const Pin& pin = *files_.at(file).pin;
  Result<image::PinnedFile> opened = pin.open();
  if (!opened) {
    events_.on_lost(opened.error().message);
    return {.size = pin.size};
  }
  if (!pin.lazy) return std::move(*opened);
  // The program must not see a failure, which a replay would not repeat.
  opened->reader = [this, lazy = pin.lazy](std::uint64_t offset, std::size_t count) {
    Result<std::string> bytes = lazy->read(offset, count);
    if (bytes) return bytes;
    const io::OnLoop relock;
    events_.on_lost(bytes.error().message);
    return bytes;
  };
  return std::move(*opened);
}

Result<> LoggedHost::pin_snapshot(FileId file, std::uint64_t size, const std::string& server,
                                  const calls::Capability& capability) {
  SavedSnapshot snapshot;
  snapshot.set_id(file.bytes());
  snapshot.set_size(size);
  snapshot.set_server(server);
  *snapshot.mutable_capability() = capability;
  auto pin = TRY(snapshots_->open(snapshot));
  const io::OnLoop lock;
  files_[file] = {std::move(pin)};
  return {};
}

}  // namespace perdure::process
