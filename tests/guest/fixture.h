#pragma once

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <memory>
#include <string>
#include <vector>

#include "base/file.h"
#include "guest/address_space.h"
#include "tests/image/fake_blobs.h"

namespace perdure::guest {

inline constexpr int read_write = PROT_READ | PROT_WRITE;

/// The value of a result that the test cannot go on without.
template <typename T>
T must(Result<T> result) {
  if (!result) {
    throw std::runtime_error(fmt::format("{} ({})", result.error().message, result.error().code));
  }
  return take_value(result);
}

template <typename T>
int error_of(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

/// A real address space, and a place for its checkpoints.
class GuestTest : public ::testing::Test {
 protected:
  Memory& memory() { return space->memory(); }
  Address map_pages(std::uint64_t count, int protection = read_write);
  std::string read(Address address, std::size_t size);
  MappableFile pin(std::string_view bytes);

  /// Makes this machine code the next to run.
  void load_code(std::string_view code);
  /// Empty if `patience` runs out.
  std::optional<Stop> await_stop(Duration patience);
  Stop await_stop();
  Stop run();

  /// Returns how many pages it stored.
  std::size_t checkpoint();
  void crash_and_restore(const HostOptions& options = {});

  testing::FakeBlobs blob_store;
  std::unique_ptr<Launcher> launcher = must(Launcher::create());
  std::unique_ptr<AddressSpace> space = must(AddressSpace::create(*launcher, {}));
  std::string saved;

 private:
  std::vector<Fd> pinned_;
  Registers saved_registers_{};
  std::string saved_vectors_;
};

}  // namespace perdure::guest
