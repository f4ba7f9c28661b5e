#include "process/pins/pins.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <thread>

#include "base/file.h"
#include "image/pager.h"
#include "process/history/file_chunks.h"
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

TEST(Pins, ALibraryThatManyRestoresMapIsReadWholeAndTheFirstKeepTheirLazyCopy) {
  testing::MemoryShard store;
  FileRef file;
  file.set_id(FileId::random().bytes());
  file.set_size(lazy_library_bytes_min);
  for (const BlobId chunk : chunks_of(file)) store.blobs[chunk].assign(file_chunk_bytes, 'x');
  const auto pager = image::Pager::create(nullptr).value();
  image::LazyFile::Pool pool(*pager);
  Pins pins(store, &pool);

  Pins::Loaded held;
  for (int i = 0; i < 40; ++i) held.push_back(pins.load({&file, 1}, true).value().at(0));

  EXPECT_TRUE(held.front()->lazy);
  EXPECT_TRUE(held.back()->sealed);
  EXPECT_EQ(held[20], held.back());
  EXPECT_EQ(held.back()->read(file.size() - 1, 9), "x");
}

TEST(Pins, ALazyLibraryCanBePutIntoAShardWhileTheNodeHasItsBlobs) {
  testing::MemoryShard store;
  const FileId id = FileId::random();
  FileRef file;
  file.set_id(id.bytes());
  file.set_size(lazy_library_bytes_min);
  for (const BlobId chunk : chunks_of(file)) store.blobs[chunk].assign(file_chunk_bytes, 'x');
  const auto pager = image::Pager::create(nullptr).value();
  image::LazyFile::Pool pool(*pager);
  Pins pins(store, &pool);
  const auto restored = pins.load({&file, 1}, true).value().at(0);
  ASSERT_TRUE(restored->lazy);

  EXPECT_EQ(pins.find_whole(id, file.size()), restored);
  store.blobs.erase(chunks_of(file).back());
  EXPECT_EQ(pins.find_whole(id, file.size()), nullptr);
}

TEST(Pins, ThreadsThatLoadTheSameFilesAllFailOnAMissingBlobOrGetOneCopyOfEach) {
  testing::MemoryShard store;
  std::vector<FileRef> files(12);
  for (FileRef& file : files) {
    file.set_id(FileId::random().bytes());
    file.set_size(file_chunk_bytes + file.id().size());
    store.blobs[chunks_of(file)[0]].resize(file_chunk_bytes);
    store.blobs[chunks_of(file)[1]] = file.id();
  }
  files.push_back(files.front());
  Pins pins(store);
  std::array<Result<Pins::Loaded>, 4> results;
  const auto load = [&] {
    std::vector<std::jthread> threads;
    threads.reserve(results.size());
    for (auto& result : results) threads.emplace_back([&] { result = pins.load(files); });
  };

  auto missing = store.blobs.extract(chunks_of(files[5])[1]);
  load();
  for (const auto& result : results) EXPECT_FALSE(result);

  store.blobs.insert(std::move(missing));
  load();
  for (const auto& result : results) {
    ASSERT_EQ(result.value().size(), files.size());
    for (const auto& pin : *result) {
      EXPECT_EQ(pin, pins.find(pin->id));
      EXPECT_EQ(pin->read(file_chunk_bytes, 99), pin->id.bytes());
    }
  }
}

TEST(SealedFile, AFullPoolRefusesAnotherBeforeItTakesTheNodesLastDescriptors) {
  const auto pool = std::make_shared<SealedFile::Pool>(8, 5);
  const auto make = [&] { return SealedFile::seal(pool, make_memfd().value(), 0); };
  std::vector<std::unique_ptr<SealedFile>> files(15);
  for (auto& file : files) file = make().value();

  const auto refused = make();

  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ENFILE);
  for (const auto& file : files) EXPECT_TRUE(file->open());
  files.pop_back();
  EXPECT_TRUE(make());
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
