#include "process/pins/pins.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "base/file.h"
#include "tests/base/scratch_folder.h"
#include "tests/process/memory_shard.h"

namespace perdure::process {
namespace {

TEST(Pins, AStoreThroughASharedMappingShowsInTheNextPin) {
  testing::MemoryShard store;
  Pins pins(store);
  const testing::ScratchFolder folder;
  std::vector<std::pair<Fd, char*>> tables;
  for (const std::size_t size : {4 << 10, 9 << 20}) {
    const Path path = folder.path() / std::to_string(size);
    for (const int fd : {::open(path.c_str(), O_RDWR | O_CREAT, 0600), ::memfd_create("", 0)}) {
      ASSERT_EQ(::ftruncate(fd, static_cast<off_t>(size)), 0);
      auto* view = static_cast<char*>(::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, fd, 0));
      *view = 'a';
      tables.emplace_back(Fd(fd), view);
    }
  }
  // The times of a file that changed just now are never relied on.
  std::this_thread::sleep_for(3100ms);

  for (const auto& [file, view] : tables) {
    const auto first = pins.pin(file.get()).value();
    EXPECT_EQ(pins.pin(file.get()).value(), first);
    *view = 'b';
    EXPECT_EQ(pins.pin(file.get()).value()->read(0, 1), "b");
    ::munmap(view, 1);
  }
}

TEST(SealedFile, OneThatHasGivenUpItsDescriptorKeepsItsBytesAndAnyLoan) {
  const auto pool = std::make_shared<SealedFile::Pool>(1);
  const auto make = [&](std::string_view bytes) {
    Fd fd = make_memfd().value();
    write_all(fd.get(), bytes).value();
    return SealedFile::seal(pool, std::move(fd), bytes.size()).value();
  };
  const auto tour = make("tour");
  const image::PinnedFile lent = tour->open().value();

  const auto empty = make("");

  EXPECT_EQ(read_at(lent.fd, 0, 9).value(), "tour");
  EXPECT_EQ(tour->read(1, 9), "our");
  EXPECT_EQ(read_at(tour->open().value().fd, 0, 9).value(), "tour");
  EXPECT_EQ(empty->read(0, 9), "");
  EXPECT_EQ(read_at(empty->open().value().fd, 0, 9).value(), "");
}

}  // namespace
}  // namespace perdure::process
