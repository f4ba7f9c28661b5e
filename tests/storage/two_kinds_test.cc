// Random calls of every kind go both to a shared folder, where the host's file system decides, and
// to an owned volume. That one also suffers crashes and undone batches.

#include <sys/stat.h>

#include <array>
#include <random>

#include "tests/storage/fixture.h"

namespace perdure::testing {
namespace {

/// One of the two servers.
class Side : public StorageTest {
 public:
  explicit Side(bool is_owned) {
    is_owned_ = is_owned;
    serve();
    handles.push_back(root_);
  }
  ~Side() override { std::ignore = shell("chmod -R u+rwx ."); }

  using StorageTest::call, StorageTest::close, StorageTest::convert, StorageTest::end_process,
      StorageTest::folder, StorageTest::handle_of, StorageTest::is_owned_, StorageTest::perform,
      StorageTest::restart, StorageTest::roll_back, StorageTest::stop;

  /// Takes out what may differ: times, a folder's size, and the numbers that the server chooses.
  static void blur(std::uint32_t code, kit::Outcome& outcome) {
    outcome.clear_message();
    if (outcome.error() != 0) return;
    if (outcome.has_opened()) outcome.mutable_opened()->clear_object();
    if (code == PERDURE_OP_OPEN || code == PERDURE_OP_STAT) {
      // An open foretells the size that it will leave, but not the mode or the time.
      if (code == PERDURE_OP_OPEN)
        outcome.set_numbers(1, outcome.numbers(1) & ~(S_ISUID | S_ISGID));
      if (code == PERDURE_OP_OPEN || outcome.numbers(5) > set_time_max) outcome.set_numbers(5, 0);
      if (S_ISDIR(outcome.numbers(1))) outcome.set_numbers(3, 0);
      for (const int index : {0, 4, 6}) outcome.set_numbers(index, 0);
    }
    if (code != PERDURE_OP_LIST) return;
    std::string& page = *outcome.mutable_strings(0);
    for (std::size_t at = 0; at < page.size(); at = page.find('\0', at + 9) + 1) {
      page.replace(at + 1, 8, 8, '#');
    }
  }

  static constexpr std::int64_t set_time_max = 1'000'000'000'000;
  std::vector<kit::Object> handles;

 private:
  void TestBody() override {}
};

class TwoKinds : public ::testing::TestWithParam<int> {
 protected:
  using Numbers = std::initializer_list<std::int64_t>;
  /// From the handle, or from another open object.
  struct AnyPath {
    std::optional<std::size_t> start;
    std::string rest;

    [[nodiscard]] std::string on(const Side& side) const {
      return start ? fmt::format("/@{}{}{}", side.handles[*start].id, rest.empty() ? "" : "/", rest)
                   : rest;
    }
  };

  std::int64_t below(std::size_t bound) { return static_cast<std::int64_t>(random_() % bound); }
  template <typename T>
  T one_of(std::initializer_list<T> choices) {
    return std::data(choices)[below(choices.size())];
  }
  std::size_t any_handle() { return below(shared_.handles.size()); }

  AnyPath any_path() {
    AnyPath path;
    if (below(8) == 0) path.start = any_handle();
    if (below(path.start ? 2 : 12) == 0) return path;
    path.rest = one_of({"a", "b", "c", "d", "e"});
    while (below(3) == 0) path.rest += one_of({"/a", "/b", "/a", "/b", "//a", "/.", "/"});
    if (below(100) == 0) path.rest += one_of<std::string>({"/..", std::string(255, 'n')});
    return path;
  }

  /// Mostly near the edges of pieces, of small files and of blocks.
  std::int64_t any_offset() {
    return one_of({0, 5, 992, 4096, 31'744, 31'744, 70'000}) + below(5) - 1;
  }
  std::int64_t any_mode() {
    return one_of({0755, 0755, 0700, 0700, 0644, 01777, 06755, 0500, 0300});
  }
  std::string any_bytes() {
    std::string bytes(one_of({0, 1, 7, 992, 3000, 40'000}), '\0');
    for (char& byte : bytes) byte = static_cast<char>(below(4));
    return bytes;
  }

  void expect_same(std::size_t handle, std::uint32_t code, Numbers numbers,
                   const AnyPath& first = {}, const AnyPath& second = {}) {
    Side& other = *other_;
    if (const std::int64_t fault = below(30); other.is_owned_ && fault < 2) {
      other.perform(other.handles[handle], code, numbers, {first.on(other), second.on(other)});
      fault == 0 ? other.restart() : other.roll_back();
    }
    std::vector<std::string> outcomes;
    for (Side* side : {&shared_, &other}) {
      kit::Outcome outcome =
          side->call(side->handles[handle], code, numbers, {first.on(*side), second.on(*side)});
      if (outcome.has_opened()) side->handles.push_back(Side::handle_of(outcome));
      if (outcome.error() == 0) succeeded_.insert(code);
      Side::blur(code, outcome);
      outcomes.push_back(outcome.ShortDebugString());
    }
    EXPECT_TRUE(outcomes[0] == outcomes[1]) << fmt::format(
        "{:#x} on handle {} with {} and '{:.40}', '{}':\nshared: {:.200}\nowned:  {:.200}", code,
        handle, fmt::join(numbers, " "), first.on(shared_), second.on(shared_), outcomes[0],
        outcomes[1]);
  }

  void step() {
    const std::size_t start = below(4) == 0 ? any_handle() : 0;
    const std::size_t file = any_handle();
    const AnyPath path = any_path();
    switch (below(24)) {
      case 0:
      case 1:
        return expect_same(start, PERDURE_OP_MAKE_FOLDER, {any_mode()}, path);
      case 2:
      case 3:
        return expect_same(start, PERDURE_OP_REMOVE, {below(2)}, path);
      case 4:
      case 5:
        return expect_same(start, PERDURE_OP_RENAME, {one_of({0, 0, 0, 1, 2, 2, 4})}, path,
                           any_path());
      case 6:
        return expect_same(start, PERDURE_OP_LINK, {}, {.rest = path.rest}, any_path());
      case 7:
        return expect_same(start, PERDURE_OP_SYMLINK, {}, path, {.rest = any_path().rest});
      case 8:
        return expect_same(start, PERDURE_OP_READ_LINK, {}, path);
      case 9:
        // A root that is shut would end all else.
        expect_same(start, PERDURE_OP_SET_MODE, {any_mode()}, path);
        return expect_same(0, PERDURE_OP_SET_MODE, {0700});
      case 10:
        return expect_same(
            start, PERDURE_OP_SET_TIMES,
            {below(2), 1, one_of({INT64_MIN, -below(1000), below(Side::set_time_max)}),
             below(4) / 3},
            path);
      case 11:
        return expect_same(start, PERDURE_OP_TRUNCATE, {any_offset()}, path);
      case 12:
        return expect_same(file, PERDURE_OP_TRUNCATE, {any_offset()});
      case 13:
        expect_same(file, PERDURE_OP_PUNCH_HOLE, {any_offset(), any_offset()});
        return expect_same(file, PERDURE_OP_ALLOCATE, {any_offset(), any_offset()});
      case 14:
      case 15:
        return expect_same(file, PERDURE_OP_WRITE, {any_offset()}, {.rest = any_bytes()});
      case 16:
        return expect_same(file, PERDURE_OP_APPEND, {}, {.rest = any_bytes()});
      case 17:
        expect_same(file, PERDURE_OP_READ, {any_offset(), any_offset()});
        return expect_same(file, PERDURE_OP_LIST, {}, {.rest = one_of({"", "", "b"})});
      case 18:
        expect_same(file, PERDURE_OP_STAT, {0});
        expect_same(0, PERDURE_OP_LOCATE, {}, {.rest = path.rest});
        return expect_same(start, PERDURE_OP_STAT, {below(2)}, path);
      case 19:
        return close(file);
      default:
        return expect_same(start, PERDURE_OP_OPEN,
                           {one_of({O_RDWR, O_RDWR, O_WRONLY, O_RDONLY}) |
                                one_of({0, O_CREAT, O_CREAT, O_CREAT | O_EXCL, O_TRUNC,
                                        O_PATH | O_NOFOLLOW, O_DIRECTORY, O_NOFOLLOW}),
                            any_mode()},
                           path);
    }
  }

  void close(std::size_t handle) {
    if (handle == 0) return;
    expect_same(handle, PERDURE_OP_READ, {0, 1 << 20});
    expect_same(handle, PERDURE_OP_STAT, {0});
    for (Side* side : {&shared_, &*other_}) {
      side->close(side->handles[handle]);
      side->handles.erase(side->handles.begin() + static_cast<std::ptrdiff_t>(handle));
    }
  }

  void run(int steps) {
    for (int count = 0; count < steps && !HasFailure(); ++count) {
      step();
      if (!HasFailure() && shared_.handles.size() > 8) close(any_handle());
    }
  }

  Side shared_{false};
  std::optional<Side> other_;
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::set<std::uint32_t> succeeded_;
};

TEST_P(TwoKinds, GiveTheSameOutcomes) {
  other_.emplace(true);
  run(1000);
  EXPECT_GE(succeeded_.size(), 14);
}

TEST_P(TwoKinds, NoCallCanTellOfAConversion) {
  other_.emplace(false);
  run(300);
  const Result<> converted = other_->convert();
  ASSERT_TRUE(converted) << converted.error().message;
  run(300);
}

int seeds() {
  const char* wanted = std::getenv("PERDURE_SEEDS");
  return wanted == nullptr ? 4 : std::stoi(wanted);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TwoKinds, ::testing::Range(0, seeds()));

}  // namespace
}  // namespace perdure::testing
