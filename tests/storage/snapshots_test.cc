// A snapshot keeps one version of a file, for the processes that map it.

#include <sys/mman.h>

#include <random>

#include "tests/storage/fixture.h"
#include "tests/storage/loop_disk.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

class Snapshots : public AnyVolume {
 protected:
  static constexpr std::int64_t piece = 1 << 20;

  Handle snapshot_of(const Handle& file) {
    const kit::Outcome taken = call(file, PERDURE_OP_SNAPSHOT, {}, {});
    EXPECT_EQ(taken.error(), 0) << taken.message();
    return handle_of(taken);
  }
  void write(const Handle& file, std::int64_t offset, std::string_view bytes) {
    for (std::int64_t done = 0; done < std::ssize(bytes); done += piece) {
      ASSERT_EQ(call(file, PERDURE_OP_WRITE, {offset + done}, {bytes.substr(done, piece)}).error(),
                0);
    }
  }
  /// In pieces that end inside blocks.
  std::string read_whole(const Handle& file) {
    for (std::string bytes;;) {
      const kit::Outcome part = call(file, PERDURE_OP_READ, {std::ssize(bytes), piece - 7}, {});
      if (part.error() != 0 || part.strings(0).empty()) return bytes;
      bytes += part.strings(0);
    }
  }
  [[nodiscard]] std::ptrdiff_t count_own_files() const {
    std::error_code missing;
    return std::ranges::count_if(
        fs::recursive_directory_iterator(folder() / (is_owned_ ? "objects" : "kept"), missing),
        [](const auto& entry) { return entry.is_regular_file(); });
  }
};
INSTANTIATE_TEST_SUITE_P(Owned, Snapshots, ::testing::Bool());

TEST_P(Snapshots, EachKeepsItsVersionThroughRandomChangesAndThenLeavesNothing) {
  std::mt19937 chance(7);
  const auto below = [&](std::int64_t end) { return static_cast<std::int64_t>(chance() % end); };
  const Handle file = open("matrix");
  std::string bytes;
  std::vector<std::pair<Handle, std::string>> taken;
  for (int step = 0; step < 120; ++step) {
    const std::int64_t offset = below(below(4) == 0 ? 30'000 : 400'000);
    const std::int64_t count = 1 + below(below(2) == 0 ? 100 : 150'000);
    switch (below(8)) {
      case 0:
        ASSERT_EQ(call(file, PERDURE_OP_TRUNCATE, {offset}, {""}).error(), 0);
        bytes.resize(offset);
        break;
      case 1:
        ASSERT_EQ(call(file, PERDURE_OP_PUNCH_HOLE, {offset, count}, {}).error(), 0);
        for (auto at = offset; at < std::min(offset + count, std::ssize(bytes)); ++at)
          bytes[at] = 0;
        break;
      case 2:
        ASSERT_EQ(call(file, PERDURE_OP_ALLOCATE, {offset, count}, {}).error(), 0);
        bytes.resize(std::max(offset + count, std::ssize(bytes)));
        break;
      case 3:
      case 4:
        bytes.resize(std::max(offset + count, std::ssize(bytes)));
        write(file, offset,
              bytes.replace(offset, count, random_bytes(count)).substr(offset, count));
        break;
      default:
        taken.emplace_back(snapshot_of(file), bytes);
    }
    if (taken.size() > 4) {
      const auto dropped = taken.begin() + below(5);
      close(dropped->first);
      taken.erase(dropped);
    }
    if (step % 30 == 29) restart();
    for (const auto& [snapshot, then] : taken) ASSERT_TRUE(read_whole(snapshot) == then) << step;
    ASSERT_TRUE(read_whole(file) == bytes) << step;
  }
  close(file);
  ASSERT_EQ(ask(PERDURE_OP_REMOVE, {0}, {"matrix"}), 0);
  for (const auto& [snapshot, then] : taken) EXPECT_TRUE(read_whole(snapshot) == then);

  end_process();
  restart();
  EXPECT_EQ(count_own_files(), 0);
}

TEST_P(Snapshots, AllWhoTakeOneOfAnUnchangedFileShareIt) {
  put("matrix", random_bytes(100'000));
  const Handle first = snapshot_of(open("matrix", O_RDONLY));
  restart();
  holder_.process = ProcessId::random();

  EXPECT_EQ(snapshot_of(open("matrix", O_RDONLY)).id, first.id);
  EXPECT_EQ(count_own_files(), 1);
}

TEST_P(Snapshots, OneNeedsTheRightToReadAndGivesNoOther) {
  put("matrix", "old");

  EXPECT_EQ(call(open("matrix", O_WRONLY), PERDURE_OP_SNAPSHOT, {}, {}).error(), EBADF);
  EXPECT_EQ(ask(PERDURE_OP_SNAPSHOT, {}, {}), EISDIR);
  EXPECT_EQ(append(snapshot_of(open("matrix")), "new"), EBADF);
}

TEST_P(Snapshots, ALongCutOfALongFileKeepsItOrIsRefused) {
  const std::string bytes = random_bytes(6 * piece);
  const Handle file = open("matrix");
  write(file, 0, bytes);
  const Handle snapshot = snapshot_of(file);

  EXPECT_EQ(call(file, PERDURE_OP_TRUNCATE, {3 * piece}, {""}).error(), is_owned_ ? ETXTBSY : 0);
  EXPECT_EQ(call(file, PERDURE_OP_TRUNCATE, {5 * piece + 1}, {""}).error(), 0);
  close(open("matrix", O_WRONLY | O_TRUNC));

  EXPECT_TRUE(read_whole(snapshot) == bytes);
}

TEST_P(Snapshots, AGuardStopsEachChangeOfItsBytesUntilItsLastHolderHasGone) {
  put("matrix", "0123");
  ASSERT_EQ(ask(PERDURE_OP_LINK, {}, {"matrix", "alias"}), 0);
  const Handle file = open("matrix");
  const Handle own_guard = handle_of(call(file, PERDURE_OP_GUARD, {2}, {}));
  const ProcessId writer = std::exchange(holder_.process, ProcessId::random());
  handle_of(call(open("matrix", O_RDONLY), PERDURE_OP_GUARD, {5}, {}));
  restart();

  EXPECT_TRUE(would_wait(file, PERDURE_OP_WRITE, {4}, {"x"}));
  EXPECT_TRUE(would_wait(file, PERDURE_OP_APPEND, {}, {"x"}));
  EXPECT_TRUE(would_wait(file, PERDURE_OP_PUNCH_HOLE, {3, 1}, {}));
  EXPECT_TRUE(would_wait(file, PERDURE_OP_TRUNCATE, {3}, {""}));
  EXPECT_TRUE(would_wait(root_, PERDURE_OP_TRUNCATE, {3}, {"alias"}));
  EXPECT_EQ(ask(PERDURE_OP_OPEN, {O_WRONLY | O_TRUNC}, {"alias"}), ETXTBSY);

  end_process();
  holder_.process = writer;
  EXPECT_EQ(append(file, "4"), 0);
  EXPECT_TRUE(would_wait(file, PERDURE_OP_WRITE, {1}, {"x"}));
  close(own_guard);
  write(file, 1, "x");
  EXPECT_EQ(read(file), "0x234");
}

TEST_P(Snapshots, AWriteThatHasReturnedWaitsForAsLongAsAGuardLasts) {
  put("matrix", "0123");
  stopped_running_time_ = 1h;
  const Handle file = open("matrix");
  const Handle guard = handle_of(call(file, PERDURE_OP_GUARD, {4}, {}));
  const auto waits = [&](int promise, HandleId own) {
    return would_wait(file, PERDURE_OP_WRITE, {1, promise}, {"x"}, own);
  };
  ASSERT_TRUE(waits(0, HandleId{2}));
  ASSERT_TRUE(waits(PERDURE_WRITE_IS_PROMISED, HandleId{3}));

  stopped_running_time_ = 2h;

  EXPECT_FALSE(waits(0, HandleId{2}));
  EXPECT_TRUE(waits(PERDURE_WRITE_IS_PROMISED, HandleId{3}));
  is_repeat_ = true;
  EXPECT_FALSE(waits(PERDURE_WRITE_IS_PROMISED, HandleId{3}));
  is_repeat_ = false;
  close(guard);
  EXPECT_FALSE(waits(PERDURE_WRITE_IS_PROMISED, HandleId{3}));
}

TEST_P(Snapshots, AKilledProcessGivesUpTheWriteThatWaitsForAGuardAndThoseAfterIt) {
  put("matrix", "0123");
  stopped_running_time_ = 1h;
  const Handle file = open("matrix");
  handle_of(call(file, PERDURE_OP_GUARD, {4}, {}));

  has_ended_ = true;

  EXPECT_FALSE(
      would_wait(file, PERDURE_OP_WRITE, {1, PERDURE_WRITE_IS_PROMISED}, {"x"}, HandleId{2}));
  EXPECT_NE(call(file, PERDURE_OP_WRITE, {1, PERDURE_WRITE_IS_PROMISED}, {"x"}).error(), 0);
  EXPECT_NE(call(file, PERDURE_OP_WRITE, {4, PERDURE_WRITE_IS_PROMISED}, {"x"}).error(), 0);
  EXPECT_EQ(read(file), "0123");
}

using SharedSnapshots = Snapshots;
INSTANTIATE_TEST_SUITE_P(Owned, SharedSnapshots, ::testing::Values(false));

TEST_P(SharedSnapshots, OneOutlastsTheHostsWriteInAnOutageAndAConversion) {
  put("matrix", "old");
  const Handle snapshot = snapshot_of(open("matrix", O_RDONLY));
  kill();
  put("matrix", "new");
  restart();

  EXPECT_EQ(read(snapshot), "old");
  EXPECT_EQ(read(snapshot_of(open("matrix", O_RDONLY))), "new");
  stop();
  ASSERT_TRUE(convert());
  EXPECT_EQ(read(snapshot), "old");
}

TEST_P(SharedSnapshots, AStoreThroughTheHostsMappingShowsInTheNext) {
  put("matrix", "0");
  const Fd host = open_file(files() / "matrix", O_RDWR).value();
  auto* byte =
      static_cast<char*>(::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, host.get(), 0));
  const Handle file = open("matrix", O_RDONLY);
  for (const char next : {'a', 'b', 'c'}) {
    *byte = next;
    const Handle snapshot = snapshot_of(file);
    EXPECT_EQ(read(snapshot), std::string(1, next));
    close(snapshot);
  }
  ::munmap(byte, 1);
  EXPECT_LE(count_own_files(), 1);
}

/// Shared mappings of files that the host can write.
class WatchedFiles : public Snapshots {
 protected:
  struct Mapping {
    Handle file;
    Handle guard;
    Handle snapshot;
  };

  Mapping map(const char* name) {
    put(name, "old");
    const Handle file = open(name, O_RDONLY);
    return {file, handle_of(call(file, PERDURE_OP_GUARD, {3}, {})), snapshot_of(file)};
  }
  bool is_ended(const Mapping& mapping) {
    const auto await = [&] {
      const auto snapshot = static_cast<std::int64_t>(mapping.snapshot.id);
      return call(mapping.guard, PERDURE_OP_AWAIT_CHANGE, {snapshot, 3}, {}).error() == 0;
    };
    // The mapper's other calls wait for as long as the bytes are being compared.
    while (!await()) {
      if (!would_wait(root_, PERDURE_OP_STAT, {0}, {""})) return false;
    }
    return true;
  }
};
INSTANTIATE_TEST_SUITE_P(Owned, WatchedFiles, ::testing::Values(false));

TEST_P(WatchedFiles, AConversionHidesNoChange) {
  const Mapping same = map("same");
  const Mapping changed = map("changed");
  stop();
  put("changed", "new");
  ASSERT_TRUE(convert());

  EXPECT_FALSE(is_ended(same));
  EXPECT_TRUE(is_ended(changed));
}

TEST_P(WatchedFiles, AMoveHidesNoChange) {
  const Mapping same = map("same");
  const Mapping replaced = map("replaced");
  const Mapping changed = map("changed");
  put("draft", "new");
  fs::rename(files() / "draft", files() / "replaced");
  stop();
  put("changed", "new");
  ASSERT_TRUE(shell("mv server from && cp -a from server"));
  restart();

  EXPECT_FALSE(is_ended(same));
  EXPECT_FALSE(is_ended(replaced));
  EXPECT_TRUE(is_ended(changed));
}

TEST_P(WatchedFiles, APowerCutThatTakesBackTheTimesHidesNoChange) {
  LoopDisk disk(scratch_.path() / "disk");
  if (!enter_new_mount_namespace() || !disk.make()) GTEST_SKIP() << "it needs a loop device";
  serve(disk.folder());
  const Mapping same = map("same");
  const Mapping changed = map("changed");
  kill();
  ASSERT_TRUE(
      shell("sync -f disk && printf new | dd of=disk/changed conv=notrunc,fdatasync status=none"));
  disk.cut_power(Keeps::nothing);
  ASSERT_TRUE(disk.remount());
  restart();

  EXPECT_FALSE(is_ended(same));
  EXPECT_TRUE(is_ended(changed));
  EXPECT_EQ(read(snapshot_of(changed.file)), "new");
}

TEST_P(WatchedFiles, OnAnOverlayEachStoreThroughTheHostsMappingIsSeen) {
  LoopDisk disk(scratch_.path() / "disk");
  if (!enter_new_mount_namespace() || !disk.make() ||
      !shell("mkdir top disk/l disk/u disk/w && mount -t overlay -o "
             "lowerdir=disk/l,upperdir=disk/u,workdir=disk/w overlay top")) {
    GTEST_SKIP() << "it needs a loop device and an overlay";
  }
  const Hold unmount([&] { ::umount2(files().c_str(), MNT_DETACH); });
  serve(scratch_.path() / "top");
  const Mapping mapping = map("matrix");
  const Fd host = open_file(files() / "matrix", O_RDWR).value();
  void* page = ::mmap(nullptr, 1, PROT_WRITE, MAP_SHARED, host.get(), 0);
  const Hold unmap([&] { ::munmap(page, 1); });

  *static_cast<volatile char*>(page) = 'o';
  EXPECT_FALSE(is_ended(mapping));
  *static_cast<volatile char*>(page) = 'n';
  EXPECT_TRUE(is_ended(mapping));
}

}  // namespace
}  // namespace perdure::testing
