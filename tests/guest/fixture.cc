#include "tests/guest/fixture.h"

#include <poll.h>

namespace perdure::guest {

Address GuestTest::map_pages(std::uint64_t count, int protection) {
  return must(memory().map({.size = count * page_bytes, .protection = protection}));
}

std::string GuestTest::read(Address address, std::size_t size) {
  return must(memory().read_bytes(address, size));
}

MappableFile GuestTest::pin(std::string_view bytes) {
  const int fd = pinned_.emplace_back(::memfd_create("pinned", MFD_CLOEXEC)).get();
  must(write_all(fd, bytes));
  const MappableFile file{FileId::random(), {fd, bytes.size()}};
  blob_store.files.emplace(file.id, file.content);
  return file;
}

void GuestTest::load_code(std::string_view code) {
  const Address page = map_pages(1);
  must(memory().write(page, code));
  must(memory().protect(page, page_bytes, PROT_EXEC));
  space->registers().rip = page;
}

std::optional<Stop> GuestTest::await_stop(Duration patience) {
  const timespec timeout{patience / 1s, (patience % 1s).count()};
  pollfd readable{.fd = space->wake_fd(), .events = POLLIN};
  while (::ppoll(&readable, 1, &timeout, nullptr) != 0) {
    if (const std::optional<Stop> stop = space->poll()) return stop;
  }
  return std::nullopt;
}

Stop GuestTest::await_stop() { return await_stop(120s).value(); }

Stop GuestTest::run() {
  space->resume();
  return await_stop();
}

std::size_t GuestTest::checkpoint() {
  image::Snapshot snapshot;
  saved = must(space->save(snapshot));
  saved_registers_ = space->registers();
  saved_vectors_ = space->vector_state();
  std::size_t bytes = 0;
  for (const auto& [id, blob] : snapshot.added) bytes += blob.size();
  blob_store.commit(std::move(snapshot));
  return bytes / page_bytes;
}

void GuestTest::crash_and_restore(const HostOptions& options) {
  space.reset();
  space = must(AddressSpace::restore(*launcher, options, saved, blob_store));
  space->registers() = saved_registers_;
  must(space->set_vector_state(saved_vectors_));
}

}  // namespace perdure::guest
