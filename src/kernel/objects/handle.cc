#include "kernel/objects/handle.h"

#include <poll.h>

#include "kernel/objects/objects.pb.h"

namespace perdure::kernel {

void Handle::add_kind(files::Restorer& restorer, files::Vfs& vfs, Requests& requests) {
  restorer.add_kind("perdure-handle", [&](const files::SavedFile& file) -> Result<files::FileRef> {
    const auto saved = TRY(files::parse_saved<SavedHandle>(file.state()));
    return std::make_shared<Handle>(HandleId{saved.id()}, vfs, requests);
  });
}

int Handle::poll() {
  return POLLOUT | POLLWRNORM | (requests_.has_result(id_) ? POLLIN | POLLRDNORM : 0);
}

std::string Handle::save(files::Saver&) const {
  SavedHandle saved;
  saved.set_id(id_.value());
  return saved.SerializeAsString();
}

}  // namespace perdure::kernel
