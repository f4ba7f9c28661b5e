// The storage server on real ext4, with the power cut at each of its syncs in turn.

#include "servers/storage/storage.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <atomic>
#include <thread>

#include "kit/audit.h"
#include "tests/kit/support/world.h"
#include "tests/storage/loop_disk.h"

namespace perdure::testing {
namespace {

namespace fs = std::filesystem;

/// Each name, with a file's mode and bytes, a link's target, or "folder".
using Files = std::map<std::string, std::string>;

Files files_under(const Path& root) {
  Files files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    // The script checks the files in there by their handles.
    if (*entry.path().lexically_relative(root).begin() == ".perdure-kept") continue;
    std::string& text = files[entry.path().lexically_relative(root)] = "folder";
    if (entry.is_symlink()) {
      text = "-> " + fs::read_symlink(entry).string();
    } else if (entry.is_regular_file()) {
      text = fmt::format("{:o} {}", static_cast<unsigned>(entry.status().permissions()),
                         read_file(entry.path()).value());
    }
  }
  return files;
}

/// Handles are numbered as they open, from 0 for the root.
struct Step {
  std::size_t handle = 0;
  calls::Operation operation;
  /// The names that it changes. An empty text stands for none.
  Files changes;
  /// For a read.
  std::string gives;
  /// The test then waits for the edits to be synced, and their intents dropped.
  bool rests = false;
  /// It leaves in the same message as the next step, on another handle, and so shares its batch.
  bool joins_next = false;
};

using Script = std::vector<Step>;

Script every_kind_of_change() {
  const auto append = [](std::string_view bytes) {
    return make_operation(PERDURE_OP_APPEND, {}, {bytes});
  };
  const auto open = [](int flags, std::string_view path) {
    return make_operation(PERDURE_OP_OPEN, {O_RDWR | flags, 0644}, {path});
  };
  const auto rename = [](std::string_view from, std::string_view to) {
    return make_operation(PERDURE_OP_RENAME, {0}, {from, to});
  };
  const calls::Operation read = make_operation(PERDURE_OP_READ, {0, 100});
  return {
      {0, make_operation(PERDURE_OP_MAKE_FOLDER, {0755}, {"in"}), {{"in", "folder"}}},
      {0, open(O_CREAT | O_EXCL, "plan"), {{"plan", "644 "}}},
      {1, append("one "), {{"plan", "644 one "}}},
      {1, append("two"), {{"plan", "644 one two"}}, {}, true},
      {1, make_operation(PERDURE_OP_WRITE, {0}, {"ONE"}), {{"plan", "644 ONE two"}}},
      {0, open(O_CREAT | O_EXCL, "in/new"), {{"in/new", "644 "}}},
      {2, append("fresh plan"), {{"in/new", "644 fresh plan"}}},
      {2, make_operation(PERDURE_OP_TRUNCATE, {5}, {""}), {{"in/new", "644 fresh"}}},
      {0, make_operation(PERDURE_OP_SET_MODE, {0600}, {"in/new"}), {{"in/new", "600 fresh"}}},
      {0, rename("in/new", "plan"), {{"in/new", ""}, {"plan", "600 fresh"}}},
      {1, append(", replaced"), {}},
      {0, make_operation(PERDURE_OP_LINK, {}, {"plan", "in/copy"}), {{"in/copy", "600 fresh"}}},
      {0, make_operation(PERDURE_OP_SYMLINK, {}, {"latest", "plan"}), {{"latest", "-> plan"}}},
      {0, make_operation(PERDURE_OP_REMOVE, {0}, {"plan"}), {{"plan", ""}}},
      {2, append("er"), {{"in/copy", "600 fresher"}}},
      {0,
       rename("in", "out"),
       {{"in", ""}, {"in/copy", ""}, {"out", "folder"}, {"out/copy", "600 fresher"}},
       {},
       true},
      {1, read, {}, "ONE two, replaced"},
      {1, make_operation(PERDURE_OP_CLOSE), {}},
      {0, open(O_TRUNC, "out/copy"), {{"out/copy", "600 "}}},
      {3, append("last"), {{"out/copy", "600 last"}}},
      {0, rename("out/copy", "final"), {{"out/copy", ""}, {"final", "600 last"}}},
      {0, make_operation(PERDURE_OP_REMOVE, {1}, {"out"}), {{"out", ""}}},
      {2, append("!"), {{"final", "600 last!"}}},
      {2, read, {}, "last!"},
      {0,
       make_operation(PERDURE_OP_RENAME, {RENAME_EXCHANGE}, {"latest", "final"}),
       {{"latest", "600 last!"}, {"final", "-> plan"}}},
      {2, append("?"), {{"latest", "600 last!?"}}},
  };
}

/// Handles 1 to 3 are to folders, so that four changes of names can be out at once.
Script shared_batches_and_large_writes() {
  const auto open = [](int flags, std::string_view path) {
    return make_operation(PERDURE_OP_OPEN, {flags, 0644}, {path});
  };
  const auto create = [&](std::string_view path) { return open(O_RDWR | O_CREAT | O_EXCL, path); };
  const auto append = [](std::string_view bytes) {
    return make_operation(PERDURE_OP_APPEND, {}, {bytes});
  };
  const auto joined = [](Step step) {
    step.joins_next = true;
    return step;
  };
  const std::string large(100'000, 'L');
  const std::string later(70'000, 'M');
  return {
      {0, make_operation(PERDURE_OP_MAKE_FOLDER, {0755}, {"in"}), {{"in", "folder"}}},
      {0, open(O_RDONLY, ""), {}},
      {0, open(O_RDONLY, ""), {}},
      {0, open(O_RDONLY, "in"), {}},
      joined({0, create("a"), {{"a", "644 "}}}),
      joined({1, create("b"), {{"b", "644 "}}}),
      joined({2, create("c"), {{"c", "644 "}}}),
      {3, create("d"), {{"in/d", "644 "}}},
      joined({4, append("a"), {{"a", "644 a"}}}),
      joined({5, append("b"), {{"b", "644 b"}}}),
      {7, append(large), {{"in/d", "644 " + large}}},
      joined({0,
              make_operation(PERDURE_OP_RENAME, {0}, {"a", "in/e"}),
              {{"a", ""}, {"in/e", "644 a"}}}),
      joined({1, make_operation(PERDURE_OP_REMOVE, {0}, {"b"}), {{"b", ""}}}),
      joined({6, append(large), {{"c", "644 " + large}}}),
      {3, create("f"), {{"in/f", "644 "}}, {}, true},
      // The ring starts over, on top of payloads that are no longer needed.
      joined({4, append(later), {{"in/e", "644 a" + later}}}),
      {5, append(", removed"), {}},
      {5, make_operation(PERDURE_OP_READ, {0, 100}), {}, "b, removed"},
  };
}

/// Runs the script through one cut, and a second that falls in the recovery or soon after it.
class Trial {
 public:
  /// The first disk has the server's folder, and the last its files.
  Trial(const std::deque<LoopDisk>& disks, Keeps keeps, int sync_number)
      : disks_(disks), keeps_(keeps), second_cut_(sync_number % 7 + 1) {
    for (const Path& folder : {folder_, root_}) fs::remove_all(folder);
    fs::create_directory(root_);
    for (const LoopDisk& disk : disks) ::syncfs(open_file(disk.folder(), O_RDONLY)->get());
    syncs_left_ = sync_number;
    fake_disk().sync = [this](int fd) {
      if (--syncs_left_ == 0) cut_power();
      return static_cast<int>(::syscall(SYS_fsync, fd));
    };
  }
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() {
    server_.reset();
    fake_disk().sync = nullptr;
  }

  /// False if the script has fewer syncs than the one to cut at.
  bool run(const Script& script) {
    start();
    std::vector<Handle> handles;
    adopt(handles, await(life_.start_attach("storage-0")));
    std::size_t writes = 0;
    std::vector<CallId> calls;
    for (const Step& step : script) {
      for (const auto& [name, text] : step.changes) promised_[name] = text;
      std::erase_if(promised_, [](const auto& file) { return file.second.empty(); });
      calls.push_back(life_.start(handles.at(step.handle), step.operation));
      writes += step.gives.empty() ? 1 : 0;
      if (step.joins_next) continue;
      for (const CallId call : std::exchange(calls, {})) {
        const Outcome outcome = await(call);
        acknowledged_ = promised_;
        EXPECT_THAT(outcome, Succeeds()) << "operation " << std::hex << step.operation.code();
        if (!step.gives.empty()) {
          EXPECT_THAT(outcome, HasString(step.gives));
        }
        if (outcome.has_opened()) expect_audited(outcome);
        adopt(handles, outcome);
      }
      if (::testing::Test::HasFailure()) return false;
      if (step.rests) rest();
    }
    const bool was_cut = cuts_ > 0;
    cut_once_more();
    EXPECT_EQ(count_rows(folder_, "audit WHERE kind = 'write'"), writes);
    return was_cut;
  }

 private:
  void cut_power() {
    is_cut_ = true;
    ++cuts_;
    for (const LoopDisk& disk : disks_) disk.cut_power(keeps_);
  }

  void cut_once_more() {
    second_cut_ = syncs_left_ = 0;
    cut_power();
    recover();
  }

  void start() {
    is_ready_ = false;
    const auto serve = [&]() -> Result<> {
      server_ = TRY(kit::serve(
          world_.loop(), *port_, TRY(servers::open_storage(folder_, root_, {})),
          {.name = "storage-0",
           .audit = true,
           .register_server = world_.names.registrar(),
           .on_ready = [this] { is_ready_ = true; },
           .on_fatal = [this](const Error& error) { EXPECT_TRUE(is_cut_) << error.message; }}));
      return {};
    };
    const Result<> started = serve();
    if (started) world_.run_until([&] { return is_cut_ || is_ready_; });
    if (is_cut_) return recover();
    EXPECT_TRUE(started) << started.error().message;
  }

  /// Before any call is sent again, the files hold all that was acknowledged. They hold the call
  /// in flight wholly or not at all.
  void recover() {
    server_.reset();
    for (const LoopDisk& disk : disks_) ASSERT_TRUE(disk.remount());
    is_cut_ = false;
    syncs_left_ = std::exchange(second_cut_, 0);
    start();
    EXPECT_THAT(files_under(root_), ::testing::AnyOf(acknowledged_, promised_));
  }

  Outcome await(CallId call) {
    while (world_.run_until([&] { return is_cut_ || life_.answered(call); }) &&
           !life_.answered(call)) {
      recover();
    }
    return life_.wait(call);
  }

  /// A create that is redone makes another inode than the one in its first record.
  void expect_audited(const Outcome& opened) const {
    if (is_cut_) return;
    bool is_found = false;
    const auto read = kit::sqlite::read_audit(folder_, 0, [&](const kit::AuditRow& row) {
      is_found |= row.opened == opened.opened().object() &&
                  std::ranges::equal(row.results.numbers(), opened.numbers());
    });
    EXPECT_TRUE(is_found || (!read && is_cut_));
  }

  void rest() {
    while (!is_cut_ && server_ && has_intents()) {
      const Instant end = world_.loop().now() + 1s;
      const Hold wake = world_.loop().after(1s, [] {});
      world_.run_until([&] { return is_cut_ || world_.loop().now() >= end; });
      std::this_thread::sleep_for(1ms);
    }
  }

  [[nodiscard]] bool has_intents() const {
    using kit::sqlite::Database;
    const auto database =
        Database::open(kit::sqlite::database_file(folder_), Database::Mode::read_only);
    return database && (*database)->value<int>("SELECT 1 FROM intents LIMIT 1");
  }

  static void adopt(std::vector<Handle>& handles, const Outcome& outcome) {
    if (!outcome.has_opened()) return;
    handles.push_back({"storage-0", HandleId{handles.size() + 1}, outcome.opened()});
  }

  const std::deque<LoopDisk>& disks_;
  Keeps keeps_;
  int second_cut_;
  const Path folder_ = disks_.front().folder() / "server";
  const Path root_ = disks_.back().folder() / "files";
  std::atomic<int> syncs_left_;
  std::atomic<int> cuts_;
  std::atomic<bool> is_cut_;
  bool is_ready_ = false;
  World world_;
  Node node_{world_};
  Life life_{node_};
  std::unique_ptr<io::Port> port_ = world_.network().listen({"host", 0}).value();
  std::unique_ptr<kit::Server> server_;
  Files acknowledged_;
  Files promised_;
};

/// On one disk, a sync of the database also saves the files' names. Two disks hide nothing.
using StorageSyncPoints = ::testing::TestWithParam<std::tuple<int, Keeps>>;

void cut_at_each_sync(const Script& script, int disk_count, Keeps keeps) {
  const ScratchFolder scratch;
  std::deque<LoopDisk> disks;
  bool has_disks =
      ::unshare(CLONE_NEWNS) == 0 && ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, "") == 0;
  for (int number = 0; number < disk_count; ++number) {
    has_disks = has_disks && disks.emplace_back(scratch.path() / std::to_string(number)).make();
  }
  if (!has_disks) GTEST_SKIP() << "a true power cut needs root, loop devices and mkfs.ext4";

  int sync_number = 1;
  for (; !::testing::Test::HasFailure(); ++sync_number) {
    SCOPED_TRACE(fmt::format("with the power cut at sync {}", sync_number));
    if (!Trial(disks, keeps, sync_number).run(script)) break;
  }
  fmt::print("cut the power at {} syncs\n", sync_number - 1);
  EXPECT_GT(sync_number, script.size());
}

TEST_P(StorageSyncPoints, KeepEachAcknowledgedChangeOnce) {
  cut_at_each_sync(every_kind_of_change(), std::get<0>(GetParam()), std::get<1>(GetParam()));
}

TEST_P(StorageSyncPoints, KeepEachChangeOfASharedBatchAndEachLargeWrite) {
  cut_at_each_sync(shared_batches_and_large_writes(), std::get<0>(GetParam()),
                   std::get<1>(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Disks, StorageSyncPoints,
                         ::testing::Values(std::tuple(1, Keeps::nothing),
                                           std::tuple(2, Keeps::nothing),
                                           std::tuple(2, Keeps::the_journal),
                                           std::tuple(2, Keeps::everything)));

}  // namespace
}  // namespace perdure::testing
