#include "process/checkpoint/restorer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <ranges>

#include "kernel/factory.h"
#include "process/life/trace_marks.h"
#include "process/pins/snapshots.h"

namespace perdure::process {
namespace {

class StoreSource final : public image::Source {
 public:
  StoreSource(Facilities& facilities, const PinnedFiles& files, bool leaves_asleep)
      : facilities_(facilities), files_(files), leaves_asleep_(leaves_asleep) {}

  /// Gives the disk all these at once.
  void read_ahead(std::span<const BlobId> ids) {
    std::vector<store::BlobPart> whole;
    for (const BlobId id : ids) whole.push_back({id});
    auto packed = facilities_.store.read_blob_parts(whole, store::Urgency::urgent);
    for (std::size_t i = 0; i < whole.size(); ++i)
      ahead_.emplace(whole[i].id, std::move(packed[i]));
  }

  [[nodiscard]] bool has_read(BlobId id) const { return ahead_.at(id).has_value(); }

  Result<std::string> blob(BlobId id) override {
    const auto read = ahead_.extract(id);
    if (!read) return read_packed_blob(facilities_.store, id);
    return unpack_blob(id, TRY(std::move(read.mapped())));
  }

  image::Pager* pager() override { return facilities_.pager; }
  [[nodiscard]] bool leaves_asleep() const override { return leaves_asleep_; }

  Result<image::PinnedFile> file(FileId id) override {
    const auto found = files_.find(id);
    if (found == files_.end()) return fail(EIO, "the checkpoint lacks file {}", id.hex());
    return found->second.pin->open();
  }

 private:
  Facilities& facilities_;
  const PinnedFiles& files_;
  bool leaves_asleep_;
  std::map<BlobId, Result<std::string>> ahead_;
};

Result<Fd> connect_trace(const Path& path) {
  if (path.empty()) return Fd();
  // Through a descriptor, as a socket's address is too short for some paths.
  const Fd file = TRY(open_file(path, O_PATH));
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path, "/proc/self/fd/{}", file.get());
  Fd socket(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0));
  if (!socket ||
      ::connect(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) {
    return fail_errno("cannot reach the trace socket {}", path.string());
  }
  return socket;
}

Result<Image> read_image(image::Source& source, const std::vector<BlobId>& pieces) {
  if (pieces.empty()) return Image();
  std::string bytes;
  for (const BlobId piece : pieces) bytes += TRY(source.blob(piece));
  return parse_image(bytes);
}

}  // namespace

void mark_trace(const Fd& trace, std::string_view mark) {
  if (trace) ::send(trace.get(), mark.data(), mark.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
}

Restorer::Restorer(const History& history, std::shared_ptr<const outside::Spec> spec,
                   bool is_rehearsal)
    : is_readable_(check_formats(history)),
      spec_(std::move(spec)),
      origin_{history.id(), first_emulation(history)},
      is_rehearsal_(is_rehearsal),
      pages_on_demand_(history.pages_on_demand()),
      has_other_replicas_(history.log().has_other_replicas()),
      first_count_(pages_on_demand_ ? 0 : history.checkpoint().first_blobs()),
      bypassed_count_(history.checkpoint().bypassed_blobs()),
      files_(history.checkpoint().files().begin(), history.checkpoint().files().end()) {
  for (const std::string& piece : history.checkpoint().image()) {
    image_.push_back(stored_id<BlobId>(piece));
  }
  for (const std::string& blob : history.checkpoint().blobs()) {
    blobs_.push_back(stored_id<BlobId>(blob));
  }
  for (const std::string& shortcut : history.checkpoint().shortcuts()) {
    if (!pages_on_demand_) shortcuts_.push_back(stored_id<BlobId>(shortcut));
  }
  for (const auto& logged : history.batches()) {
    if (logged.batch.is_plain()) continue;
    const Batch batch = logged.batch.decode();
    for (const Entry& entry : batch.entries()) {
      if (entry.answered().has_pinned()) files_.push_back(entry.answered().pinned());
    }
  }
}

Result<Restorer::Restored> Restorer::run(Facilities& facilities, outside::Outside& outside) const {
  TRY(is_readable_);
  Result<Restored> restored = restore(facilities, outside);
  if (!restored && restored.error().code == EIO) {
    // The store repairs the damage that a read finds. Finding one blob in each try would use up
    // the tries, and park the process.
    for (const BlobId blob : blobs_) std::ignore = facilities.store.read_blob(blob);
  }
  return restored;
}

Result<Restorer::Restored> Restorer::restore(Facilities& facilities,
                                             outside::Outside& outside) const {
  Restored restored;
  StoreSource source(facilities, restored.files, pages_on_demand_);
  std::vector<BlobId> first = image_;
  std::ranges::copy(blobs_ | std::views::take(first_count_), std::back_inserter(first));
  std::ranges::copy(shortcuts_, std::back_inserter(first));
  source.read_ahead(first);
  if (!std::ranges::all_of(shortcuts_, [&](BlobId id) { return source.has_read(id); })) {
    source.read_ahead(std::span(blobs_) | std::views::drop(first_count_) |
                      std::views::take(bypassed_count_));
  }

  restored.image = TRY(read_image(source, image_));
  for (const auto& pin : TRY(facilities.pins.load(files_, has_other_replicas_)))
    restored.files[pin->id] = {pin};
  if (restored.image.has_ending()) return restored;
  for (const SavedSnapshot& snapshot : restored.image.snapshots()) {
    auto pin = TRY(facilities.snapshots->open(snapshot));
    const FileId id = pin->id;
    restored.files[id] = {std::move(pin)};
  }

  Fd trace = TRY(connect_trace(facilities.trace_socket));
  if (is_rehearsal_) mark_trace(trace, trace_marks::rehearsed);
  if (trace) restored.trace = Fd(::fcntl(trace.get(), F_DUPFD_CLOEXEC, 0));
  if (image_.empty()) {
    restored.kernel = TRY(facilities.kernels.create(outside, *spec_, std::move(trace), origin_));
  } else {
    restored.kernel = TRY(facilities.kernels.restore(outside, *spec_, std::move(trace),
                                                     restored.image.kernel(), source));
  }
  return restored;
}

}  // namespace perdure::process
