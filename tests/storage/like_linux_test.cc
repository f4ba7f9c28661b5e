// Random operations go both to the server and straight to Linux, with crashes in between.

#include <sys/stat.h>

#include <array>
#include <random>
#include <ranges>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

class LikeLinux : public StorageTest, public ::testing::WithParamInterface<int> {
 protected:
  struct OpenFile {
    Handle handle;
    Fd twin;
    std::string path;
  };

  LikeLinux() { std::filesystem::create_directory(twin_.path() / "tree"); }
  ~LikeLinux() override { ::umask(old_umask_); }

  std::int64_t below(std::int64_t bound) { return static_cast<std::int64_t>(random_() % bound); }

  std::string any_path() {
    constexpr std::array names{"a", "b", "c", "d", "e", "f", "g", "h"};
    std::string path = names[below(shares_batches_ ? std::ssize(names) : 3)];
    while (below(3) == 0) path += std::string("/") + names[below(3)];
    return below(10) == 0 ? path + "/" : path;
  }

  [[nodiscard]] std::string twin(const std::string& path) const {
    return twin_.path() / "tree" / path;
  }

  /// Runs the call exactly once in the kit's eyes, with a crash at one of the three points.
  kit::Outcome expect_same(long returned, const Handle& handle, std::uint32_t code, Numbers numbers,
                           Strings strings) {
    const int error = returned < 0 ? errno : 0;
    const std::int64_t crash = below(12);
    if (crash == 0) {
      end_open_batch();
      perform(handle, code, numbers, strings);
      restart();
    }
    kit::Outcome outcome = perform(handle, code, numbers, strings);
    has_open_batch_ = shares_batches_ && crash > 3;
    if (!has_open_batch_) commit();
    if (!has_open_batch_ && crash != 1) apply();
    if (crash == 1 || crash == 2) restart_forgetting_what_was_applied();
    if (crash == 2) restart_forgetting_what_was_applied();
    EXPECT_EQ(outcome.error(), error)
        << "operation " << std::hex << code << " on " << ::testing::PrintToString(strings);
    return outcome;
  }

  void end_open_batch() {
    if (!std::exchange(has_open_batch_, false)) return;
    commit();
    apply();
  }

  void open_one(const std::string& path) {
    constexpr std::array choices{O_RDWR | O_CREAT, O_RDWR | O_CREAT | O_EXCL, O_RDWR | O_TRUNC,
                                 O_RDWR};
    const int flags = choices[below(4)];
    // With a slash, Linux answers O_CREAT before it looks at the name. No caller relies on that.
    if (path.ends_with('/') && (flags & O_CREAT) != 0) return;
    Fd file(::open(twin(path).c_str(), flags, 0666));
    const auto outcome = expect_same(file.get(), root_, PERDURE_OP_OPEN, {flags, 0666}, {path});
    if (file) open_.push_back({handle_of(outcome), std::move(file), path});
  }

  /// The kit answers a create from its record, which a redo corrects to the new inode.
  void take_corrected_handles() {
    std::erase_if(overruled_, [&](const kit::Outcome& outcome) {
      for (OpenFile& file : std::views::reverse(open_)) {
        struct stat status{};
        if (!outcome.has_opened() || ::stat((files() / file.path).c_str(), &status) != 0 ||
            std::cmp_not_equal(status.st_ino, outcome.numbers(0))) {
          continue;
        }
        file.handle = handle_of(outcome);
        return true;
      }
      return false;
    });
  }

  void use_one() {
    if (open_.empty()) return;
    const auto chosen = open_.begin() + below(std::ssize(open_));
    const int file = chosen->twin.get();
    const std::string bytes = std::to_string(random_());
    const std::int64_t offset = below(is_owned_ ? 60'000 : 60);
    switch (below(4)) {
      case 0:
        expect_same(::pwrite(file, bytes.data(), bytes.size(), offset), chosen->handle,
                    PERDURE_OP_WRITE, {offset}, {bytes});
        break;
      case 1:
        expect_same(::pwrite(file, bytes.data(), bytes.size(), ::lseek(file, 0, SEEK_END)),
                    chosen->handle, PERDURE_OP_APPEND, {}, {bytes});
        break;
      case 2:
        expect_same(::ftruncate(file, offset), chosen->handle, PERDURE_OP_TRUNCATE, {offset}, {""});
        break;
      default:
        EXPECT_EQ(read(chosen->handle), read_at(file, 0, 1 << 20).value());
        close(chosen->handle);
        has_open_batch_ = false;
        open_.erase(chosen);
    }
  }

  void step() {
    const std::string one = any_path();
    const std::string other = any_path();
    const std::string first = twin(one);
    const std::string second = twin(other);
    const unsigned flags =
        std::array<unsigned, 5>{0, 0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE}.at(below(5));
    switch (below(12)) {
      case 0:
        expect_same(::mkdir(first.c_str(), 0777), root_, PERDURE_OP_MAKE_FOLDER, {0777}, {one});
        break;
      case 1:
        expect_same(::unlink(first.c_str()), root_, PERDURE_OP_REMOVE, {0}, {one});
        break;
      case 2:
        expect_same(::rmdir(first.c_str()), root_, PERDURE_OP_REMOVE, {1}, {one});
        break;
      case 3:
      case 4:
        expect_same(::renameat2(AT_FDCWD, first.c_str(), AT_FDCWD, second.c_str(), flags), root_,
                    PERDURE_OP_RENAME, {flags}, {one, other});
        break;
      case 5:
        expect_same(::link(first.c_str(), second.c_str()), root_, PERDURE_OP_LINK, {},
                    {one, other});
        break;
      case 6:
      case 7:
        open_one(one);
        break;
      default:
        use_one();
    }
  }

  void run() {
    for (int count = 0; count < 600 && !HasFailure(); ++count) {
      step();
      take_corrected_handles();
      if (below(40) != 0) continue;
      end_open_batch();
      settle();
    }
    end_open_batch();
    for (const OpenFile& file : open_) {
      EXPECT_EQ(read(file.handle), read_at(file.twin.get(), 0, 1 << 20).value());
    }
    end_process();
    settle();
    EXPECT_EQ(tree(), describe_tree(twin("")));
    if (is_owned_) return;
    EXPECT_THAT(describe_tree(folder() / "kept"), ::testing::IsEmpty());
  }

  bool shares_batches_ = false;
  bool has_open_batch_ = false;
  const mode_t old_umask_ = ::umask(0);
  ScratchFolder twin_;
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::vector<OpenFile> open_;
};

TEST_P(LikeLinux, GivesTheSameErrorsAndFilesThroughCrashes) { run(); }

TEST_P(LikeLinux, DoesSoWhenCallsShareBatches) {
  shares_batches_ = true;
  run();
  EXPECT_THAT(overruled_, ::testing::IsEmpty());
}

TEST_P(LikeLinux, SoDoesAnOwnedVolume) {
  is_owned_ = shares_batches_ = true;
  serve();
  run();
}

INSTANTIATE_TEST_SUITE_P(Seeds, LikeLinux, ::testing::Range(1, 9));

}  // namespace
}  // namespace perdure::testing
