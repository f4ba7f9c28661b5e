// Random system calls, made both on Linux and on us, must give the same results.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <random>

#include "tests/files/process.h"

namespace perdure::testing {
namespace {

template <typename T>
Result<T> native(T result) {
  if (result < 0) return fail(errno);
  return result;
}

std::string describe(std::uint32_t mode, std::uint64_t size, std::uint64_t links) {
  // A folder's size and link count differ among Linux's own file systems.
  if (S_ISDIR(mode)) return fmt::format("folder {:o}", mode);
  return fmt::format("{:o}, {} bytes, {} links", mode, size, links);
}

std::string describe(const Result<files::Status>& status) {
  if (!status) return fmt::format("error {}", status.error().code);
  return describe(status->mode, status->size, status->links);
}

std::string describe(int result, const struct stat& status) {
  if (result < 0) return fmt::format("error {}", errno);
  return describe(status.st_mode, status.st_size, status.st_nlink);
}

class Comparison {
 public:
  Comparison(const std::string& base, std::uint64_t seed)
      : ours_({"/mnt/data"}, seed), chance_(seed) {
    ours_.enter(base).value();
  }

  void step() {
    using Step = void (Comparison::*)();
    constexpr std::array<Step, 16> steps{
        &Comparison::open,   &Comparison::open,   &Comparison::close,       &Comparison::write,
        &Comparison::write,  &Comparison::read,   &Comparison::seek,        &Comparison::truncate,
        &Comparison::stat,   &Comparison::list,   &Comparison::make_folder, &Comparison::make_link,
        &Comparison::remove, &Comparison::rename, &Comparison::read_link,   &Comparison::stat_open};
    (this->*pick(steps))();
  }

 private:
  struct Pair {
    int ours;
    Fd theirs;
  };

  template <typename Choices>
  typename Choices::value_type pick(const Choices& choices) {
    return choices[chance_() % choices.size()];
  }

  /// Link targets hold no dots, so "name/.." never leads above the folder of the test.
  std::string path(bool for_link = false) {
    const auto name = [&] { return std::string(1, static_cast<char>('a' + chance_() % 4)); };
    std::string text = name();
    while (chance_() % 3 == 0)
      text += (!for_link && !text.contains('.') && chance_() % 4 == 0 ? "/../" : "/") + name();
    return !for_link && chance_() % 12 == 0 ? text + "/" : text;
  }

  [[nodiscard]] std::string at(const std::string& text) const { return theirs_.path() / text; }
  Pair* any_open() { return open_.empty() ? nullptr : &open_[chance_() % open_.size()]; }
  std::uint64_t offset() { return chance_() % 4 == 0 ? chance_() % 150'000 : chance_() % 40; }

  /// Where a call is wrong in two ways, either error will do.
  void expect_same_success(int ours, int theirs, const std::string& what) {
    EXPECT_EQ(ours == 0, theirs == 0) << what << ": " << ours << " against " << theirs;
  }

  void open() {
    constexpr std::array extras{
        0,        O_CREAT,    O_CREAT,    O_CREAT | O_EXCL, O_CREAT | O_TRUNC, O_CREAT | O_APPEND,
        O_APPEND, O_NOFOLLOW, O_DIRECTORY};
    const int flags = pick(std::array{O_RDONLY, O_WRONLY, O_RDWR, O_RDWR}) | pick(extras);
    const std::string name = path();
    const Result<int> ours = ours_.open(name, flags);
    const Result<int> theirs = native(::open(at(name).c_str(), flags, 0666));
    if (name.ends_with('/')) {
      expect_same_success(error_of(ours), error_of(theirs), "open " + name);
    } else {
      EXPECT_EQ(error_of(ours), error_of(theirs)) << "open " << name << " " << flags;
    }
    if (ours && theirs) open_.push_back({*ours, Fd(*theirs)});
  }

  void close() {
    if (open_.empty()) return;
    std::swap(*any_open(), open_.back());
    EXPECT_TRUE(ours_.close(open_.back().ours));
    open_.pop_back();
  }

  void write() {
    const Pair* file = any_open();
    if (file == nullptr) return;
    const std::string bytes(1 + offset(), static_cast<char>('A' + chance_() % 26));
    const files::Offset place = chance_() % 3 == 0 ? files::Offset(offset()) : std::nullopt;
    const int fd = file->theirs.get();
    const auto theirs = native(place ? ::pwrite(fd, bytes.data(), bytes.size(), *place)
                                     : ::write(fd, bytes.data(), bytes.size()));
    EXPECT_EQ(error_of(ours_.write(file->ours, bytes, place)), error_of(theirs));
  }

  void read() {
    const Pair* file = any_open();
    if (file == nullptr) return;
    std::string bytes(1 + offset(), '\0');
    const files::Offset place = chance_() % 2 == 0 ? files::Offset(offset()) : std::nullopt;
    const int fd = file->theirs.get();
    const auto theirs = native(place ? ::pread(fd, bytes.data(), bytes.size(), *place)
                                     : ::read(fd, bytes.data(), bytes.size()));
    const Result<std::string> ours = ours_.read(file->ours, bytes.size(), place);
    ASSERT_EQ(error_of(ours), error_of(theirs));
    EXPECT_TRUE(!ours || *ours == bytes.substr(0, *theirs));
  }

  void seek() {
    const Pair* file = any_open();
    if (file == nullptr || S_ISDIR(ours_.stat(file->ours)->mode)) return;
    const auto distance = static_cast<std::int64_t>(offset()) - 20;
    const int whence = pick(std::array{SEEK_SET, SEEK_CUR, SEEK_END});
    EXPECT_EQ(ours_.seek(file->ours, distance, whence).value_or(-1),
              ::lseek(file->theirs.get(), distance, whence));
  }

  void truncate() {
    const Pair* file = any_open();
    if (file == nullptr) return;
    const std::uint64_t size = offset();
    const int ours = error_of(ours_.truncate(file->ours, size));
    EXPECT_EQ(ours, error_of(native(::ftruncate(file->theirs.get(), size))));
  }

  void stat_open() {
    const Pair* file = any_open();
    if (file == nullptr) return;
    const std::string ours = describe(ours_.stat(file->ours));
    struct stat status{};
    EXPECT_EQ(ours, describe(::fstat(file->theirs.get(), &status), status));
  }

  void stat() {
    const std::string name = path();
    const bool follow = chance_() % 2 == 0;
    const std::string ours = describe(ours_.stat(name, follow));
    struct stat status{};
    EXPECT_EQ(ours, describe((follow ? ::stat : ::lstat)(at(name).c_str(), &status), status))
        << name;
  }

  void list() {
    const std::string name = chance_() % 2 == 0 ? "." : path();
    std::error_code error;
    std::vector<std::string> theirs;
    for (const auto& entry : std::filesystem::directory_iterator(at(name), error)) {
      theirs.push_back(entry.path().filename());
    }
    std::ranges::sort(theirs);
    const auto ours = ours_.list(name);
    ASSERT_EQ(error_of(ours), error.value()) << name;
    EXPECT_EQ(ours.value_or(theirs), theirs) << name;
  }

  void make_folder() {
    const std::string name = path();
    const int ours = error_of(ours_.make_folder(name));
    EXPECT_EQ(ours, error_of(native(::mkdir(at(name).c_str(), 0777)))) << name;
  }

  void make_link() {
    const std::string name = path();
    const std::string target = path(true);
    if (chance_() % 2 == 0) {
      const int ours = error_of(ours_.make_symlink(name, target));
      EXPECT_EQ(ours, error_of(native(::symlink(target.c_str(), at(name).c_str())))) << name;
      return;
    }
    const bool follow = chance_() % 2 == 0;
    const int ours = error_of(ours_.link(target, name, follow));
    const auto theirs = native(::linkat(AT_FDCWD, at(target).c_str(), AT_FDCWD, at(name).c_str(),
                                        follow ? AT_SYMLINK_FOLLOW : 0));
    expect_same_success(ours, error_of(theirs), "link " + target + " " + name);
  }

  void read_link() {
    const std::string name = path();
    std::string target(100, '\0');
    const auto theirs = native(::readlink(at(name).c_str(), target.data(), target.size()));
    const Result<std::string> ours = ours_.read_link(name);
    ASSERT_EQ(error_of(ours), error_of(theirs)) << name;
    EXPECT_EQ(ours.value_or(""), target.substr(0, theirs.value_or(0)));
  }

  void remove() {
    const std::string name = path();
    const bool folder = chance_() % 3 == 0;
    const int ours = error_of(ours_.remove(name, folder));
    const auto theirs = native(::unlinkat(AT_FDCWD, at(name).c_str(), folder ? AT_REMOVEDIR : 0));
    EXPECT_EQ(ours, error_of(theirs)) << name << " " << folder;
  }

  void rename() {
    const std::string from = path();
    const std::string to = path();
    const unsigned flags = pick(std::array<unsigned, 4>{0, 0, RENAME_NOREPLACE, RENAME_EXCHANGE});
    const int ours = error_of(ours_.rename(from, to, flags));
    const auto theirs =
        native(::renameat2(AT_FDCWD, at(from).c_str(), AT_FDCWD, at(to).c_str(), flags));
    expect_same_success(ours, error_of(theirs), fmt::format("rename {} {} {}", from, to, flags));
  }

  Process ours_;
  ScratchFolder theirs_;
  std::mt19937_64 chance_;
  std::vector<Pair> open_;
};

void compare_with_linux(const std::string& base) {
  ::umask(022);
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Comparison comparison(base, seed);
    for (int step = 0; step < 300; ++step) {
      comparison.step();
      ASSERT_FALSE(::testing::Test::HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(LikeLinux, PrivateFilesGiveTheSameResultsWithACrashAtEveryStep) { compare_with_linux("/tmp"); }

TEST(LikeLinux, MountedFilesGiveTheSameResultsWithACrashAtEveryStep) {
  compare_with_linux("/mnt/data");
}

}  // namespace
}  // namespace perdure::testing
