#include "process/life/restorer.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace perdure::process {
namespace {

class StoreSource final : public image::Source {
 public:
  StoreSource(store::Store& store, const PinnedFiles& files) : store_(store), files_(files) {}

  Result<std::string> blob(BlobId id) override { return read_packed_blob(store_, id); }

  Result<image::PinnedFile> file(FileId id) override {
    const auto found = files_.find(id);
    if (found == files_.end()) return fail(EIO, "the checkpoint lacks file {}", id.hex());
    return found->second.pin->file();
  }

 private:
  store::Store& store_;
  const PinnedFiles& files_;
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

Result<Image> read_image(store::Store& store, const std::vector<BlobId>& pieces) {
  Image image;
  if (pieces.empty()) return image;
  std::string bytes;
  for (const BlobId piece : pieces) bytes += TRY(read_packed_blob(store, piece));
  if (!image.ParseFromString(bytes) || image.emulation() != emulation_version) {
    return fail(ENOTSUP, "its image is not of version {}; run the Perdure that saved it",
                emulation_version);
  }
  return image;
}

}  // namespace

Restorer::Restorer(const Dossier& dossier, std::shared_ptr<const outside::Spec> spec)
    : spec_(std::move(spec)),
      files_(dossier.checkpoint().files().begin(), dossier.checkpoint().files().end()) {
  for (const std::string& piece : dossier.checkpoint().image()) {
    image_.push_back(stored_id<BlobId>(piece));
  }
  for (const std::string& blob : dossier.checkpoint().blobs()) {
    blobs_.push_back(stored_id<BlobId>(blob));
  }
  for (const auto& logged : dossier.batches()) {
    for (const Entry& entry : logged.batch->entries()) {
      if (entry.answered().has_pinned()) files_.push_back(entry.answered().pinned());
    }
  }
}

Result<Restorer::Restored> Restorer::run(Facilities& facilities, outside::Outside& outside) const {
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
  Restored restored{.image = TRY(read_image(facilities.store, image_))};
  for (const FileRef& file : files_) {
    auto pin = TRY(facilities.pins.load(file));
    const FileId id = pin->id;
    restored.files[id] = {std::move(pin)};
  }
  if (restored.image.has_ending()) return restored;

  Fd trace = TRY(connect_trace(facilities.trace_socket));
  if (image_.empty()) {
    restored.kernel =
        TRY(kernel::Kernel::create(facilities.launcher, outside, *spec_, std::move(trace)));
  } else {
    StoreSource source(facilities.store, restored.files);
    restored.kernel = TRY(kernel::Kernel::restore(
        facilities.launcher, outside, *spec_, std::move(trace), restored.image.kernel(), source));
  }
  return restored;
}

}  // namespace perdure::process
