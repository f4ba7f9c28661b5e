#include "tests/storage/fixture.h"

#include <linux/magic.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <cstdlib>
#include <cstring>
#include <fstream>
#include <set>
#include <thread>

#include "kit/core/identity.h"
#include "kit/sqlite/open.h"
#include "servers/storage/owned/reader.h"

namespace perdure::testing {
namespace {

const std::set<std::uint32_t> edit_codes{PERDURE_OP_WRITE,    PERDURE_OP_APPEND,
                                         PERDURE_OP_TRUNCATE, PERDURE_OP_ALLOCATE,
                                         PERDURE_OP_SET_MODE, PERDURE_OP_SET_TIMES};

}  // namespace

void StorageTest::serve(const Path& root, std::vector<Path> hidden, const Path& home) {
  program_.reset();
  std::filesystem::remove_all(folder());
  if (!home.empty()) std::filesystem::create_directory_symlink(home, folder());
  root_path_ = root;
  hidden_ = std::move(hidden);
  restart();
  root_ = attach("").value();
}

void StorageTest::restart() {
  const Result<> started = try_restart();
  ASSERT_TRUE(started) << started.error().message;
}

Result<> StorageTest::try_restart() {
  TRY(start_unadmitted(false));
  TRY(admit());
  finish_start();
  return {};
}

void StorageTest::finish_start() {
  last_call_ = {root_, calls::make_operation(PERDURE_OP_PROBE)};
  holds_reply_ = true;
  answer();
}

Result<> StorageTest::admit() {
  if (!program_->service->awaits_admission()) return {};
  begin();
  TRY(program_->service->on_admitted(*this));
  commit();
  apply();
  return {};
}

Result<> StorageTest::start_unadmitted(bool is_rebound) {
  program_.reset();
  in_batch_ = holds_reply_ = has_halted_ = false;
  program_.emplace(TRY(is_owned_ ? servers::open_owned_storage(folder())
                                 : servers::open_storage(folder(), root_path_, hidden_)));
  begin();
  if (is_rebound) program_->service->on_new_volume();
  TRY(program_->service->start(*this));
  if (is_rebound) program_->service->end_all_processes(*this);
  commit();
  apply();
  return {};
}

void StorageTest::die_in_start() {
  kill();
  in_batch_ = holds_reply_ = false;
  program_.emplace(servers::open_storage(folder(), root_path_, hidden_).value());
  begin();
  ASSERT_TRUE(program_->service->start(*this));
  ASSERT_FALSE(program_->service->awaits_admission());
  kill();
}

void StorageTest::restart_forgetting_what_was_applied() {
  std::filesystem::remove(folder() / "attempts");
  restart();
}

void StorageTest::stop() {
  ASSERT_TRUE(program_->service->before_stop());
  begin();
  commit();
  apply();
  kill();
}

void StorageTest::begin() {
  if (std::exchange(in_batch_, true)) return;
  program_->backend->begin();
  program_->service->confirm(*this);
  const kit::Call held{*this, holder_, "test", 1, last_call_.first, last_call_.second};
  std::any progress = std::exchange(progress_, {});
  while (holds_reply_ && program_->service->must_wait(held) && !HasFatalFailure() && !has_halted_)
    idle();
  progress_ = std::move(progress);
  holds_reply_ = false;
}

void StorageTest::idle() {
  commit();
  apply();
  std::this_thread::sleep_for(100us);
  in_batch_ = true;
  program_->backend->begin();
  program_->service->confirm(*this);
}

bool StorageTest::would_wait(const Handle& handle, std::uint32_t code, Numbers numbers,
                             Strings strings, HandleId own) {
  const calls::Operation operation = calls::make_operation(code, numbers, strings);
  progress_.reset();
  return program_->service->must_wait(
      {*this, {holder_.process, own}, "test", 1, handle, operation});
}

void StorageTest::commit() {
  ASSERT_TRUE(program_->service->before_commit());
  const Result<> committed = program_->backend->commit();
  ASSERT_TRUE(committed) << committed.error().message;
  in_batch_ = batch_has_ended_ = false;
}

void StorageTest::apply() {
  const Result<> applied = program_->service->after_commit();
  ASSERT_TRUE(applied) << applied.error().message;
}

void StorageTest::roll_back() {
  program_->backend->roll_back();
  program_->service->after_rollback();
  holds_reply_ = false;
  in_batch_ = batch_has_ended_ = false;
}

kit::Outcome StorageTest::perform(const Handle& handle, std::uint32_t code, Numbers numbers,
                                  Strings strings) {
  calls::Operation operation = calls::make_operation(code, numbers, strings);
  operation.set_lease_token(token_);
  if (locks_.ByteSizeLong() > 0) *operation.mutable_locks() = locks_;
  const kit::Call call{*this, holder_, "test", 1, handle, operation};
  if (in_batch_ && (batch_has_ended_ || program_->service->must_follow_commit(call))) {
    commit();
    apply();
  }
  begin();
  for (progress_.reset(); program_->service->must_wait(call) && !HasFatalFailure();) idle();
  if (!holds_reply_) last_call_ = {handle, operation};
  program_->backend->begin_operation();
  const Result<kit::Outcome> result = program_->service->perform(call);
  kit::Outcome outcome = result ? *result : calls::refusal(result.error().code);
  program_->backend->end_operation(outcome.error() == 0);
  return outcome;
}

kit::Outcome StorageTest::call(const Handle& handle, std::uint32_t code, Numbers numbers,
                               Strings strings) {
  kit::Outcome outcome = perform(handle, code, numbers, strings);
  commit();
  apply();
  const bool empties = code == PERDURE_OP_OPEN && (*numbers.begin() & O_TRUNC) != 0;
  if (!holds_reply_ || !(empties || edit_codes.contains(code))) return outcome;
  const std::size_t count = overruled_.size();
  answer();
  return overruled_.size() > count ? overruled_.back() : outcome;
}

void StorageTest::leave_unanswered(const Handle& handle, std::uint32_t code, Numbers numbers,
                                   Strings strings) {
  ASSERT_EQ(perform(handle, code, numbers, strings).error(), 0);
  commit();
  apply();
}

void StorageTest::answer() {
  begin();
  commit();
  apply();
}

Result<> StorageTest::convert() {
  kill();
  {
    // As the kit would have. A first start lets go of every handle.
    const auto backend =
        TRY(kit::sqlite::open_program(folder(), "storage", [](auto&) { return nullptr; })).backend;
    backend->begin();
    TRY(kit::next_incarnation(*backend, "storage-0", "storage", 1));
    TRY(backend->commit());
  }
  const Path converted = scratch_.path() / "converted";
  TRY(servers::convert_storage(folder(), root_path_, converted, hidden_));
  std::filesystem::rename(folder(), scratch_.path() / "old");
  std::filesystem::rename(converted, folder());
  is_owned_ = true;
  return try_restart();
}

void StorageTest::settle() {
  for (; program_->service->has_chores(); std::this_thread::sleep_for(1ms)) run_chores();
}

void StorageTest::run_chores() {
  begin();
  ASSERT_TRUE(program_->service->do_chores(*this));
  commit();
  apply();
}

calls::Capability StorageTest::grant(const kit::Object& object) {
  calls::Capability capability;
  capability.set_object(object.id);
  capability.set_rights(object.rights);
  return capability;
}

StorageTest::Handle StorageTest::handle_of(const kit::Outcome& opened) {
  EXPECT_EQ(opened.error(), 0);
  return {.id = opened.opened().object(), .rights = opened.opened().rights()};
}

Result<StorageTest::Handle> StorageTest::attach(std::string_view folder) {
  begin();
  Result<Handle> handle = program_->service->attach(*this, folder);
  commit();
  return handle;
}

StorageTest::Handle StorageTest::open(std::string_view path, int flags) {
  return handle_of(call(root_, PERDURE_OP_OPEN, {flags, 0644}, {path}));
}

void StorageTest::close(const Handle& handle) {
  begin();
  program_->service->close(*this, holder_, handle);
  commit();
  apply();
}

void StorageTest::end_process() {
  begin();
  program_->service->end_process(*this, holder_.process);
  commit();
  apply();
}

std::string StorageTest::read(const Handle& handle) {
  const kit::Outcome outcome = call(handle, PERDURE_OP_READ, {0, 1 << 20}, {});
  return outcome.error() == 0 ? outcome.strings(0) : ::strerrorname_np(outcome.error());
}

int StorageTest::append(const Handle& handle, std::string_view bytes) {
  return call(handle, PERDURE_OP_APPEND, {}, {bytes}).error();
}

int StorageTest::ask(std::uint32_t code, Numbers numbers, Strings strings) {
  return call(root_, code, numbers, strings).error();
}

void StorageTest::put(const Path& path, std::string_view bytes) {
  if (is_owned_) {
    for (Path above; const Path& name : path.parent_path()) {
      ask(PERDURE_OP_MAKE_FOLDER, {0755}, {(above /= name).native()});
    }
    const Handle file = open(path.native(), O_WRONLY | O_CREAT | O_TRUNC);
    EXPECT_EQ(append(file, bytes), 0);
    return close(file);
  }
  std::filesystem::create_directories((files() / path).parent_path());
  std::ofstream(files() / path) << bytes;
}

void StorageTest::lose_bytes(const Path& path, std::string_view left) {
  const auto time = std::filesystem::last_write_time(files() / path);
  put(path, left);
  std::filesystem::last_write_time(files() / path, time);
}

std::string StorageTest::get(const Path& path) const {
  if (is_owned_) return servers::OwnedReader::open(folder()).value().read(path).value_or("ENOENT");
  return read_file(files() / path).value_or("ENOENT");
}

std::map<std::string, std::string> StorageTest::tree() const {
  if (!is_owned_) return describe_tree(files());
  const auto reader = servers::OwnedReader::open(folder()).value();
  std::map<std::string, std::string> tree;
  for (std::vector<Path> unread{""}; !unread.empty();) {
    const Path above = unread.back();
    unread.pop_back();
    for (const auto names = reader.list(above).value(); const std::string& name : names) {
      const auto node = reader.find(above / name).value();
      tree[above / name] = fmt::format("mode {:o}, {} links: {}", node.mode, node.links,
                                       node.is_folder() ? "" : reader.read(above / name).value());
      if (node.is_folder()) unread.push_back(above / name);
    }
  }
  return tree;
}

INSTANTIATE_TEST_SUITE_P(Kinds, AnyVolume, ::testing::Bool(),
                         [](const auto& kind) { return kind.param ? "Owned" : "Shared"; });

bool StorageTest::shell(std::string_view command) const {
  const std::string line =
      fmt::format("PATH=$PATH:/sbin; cd '{}' && {}", scratch_.path().string(), command);
  return std::system(line.c_str()) == 0;
}

void wait_for_file_clock() {
  const Duration now = std::chrono::system_clock::now().time_since_epoch() + 1us;
  for (timespec coarse{}; std::chrono::seconds(coarse.tv_sec) + Duration(coarse.tv_nsec) <= now;) {
    std::this_thread::sleep_for(1ms);
    ::clock_gettime(CLOCK_REALTIME_COARSE, &coarse);
  }
}

void wait_past_death(Duration usual) {
  struct statfs system{};
  ::statfs(std::filesystem::temp_directory_path().c_str(), &system);
  if (system.f_type != EXT4_SUPER_MAGIC && system.f_type != XFS_SUPER_MAGIC)
    std::this_thread::sleep_for(usual);
  wait_for_file_clock();
}

bool enter_new_mount_namespace() {
  return ::unshare(CLONE_NEWNS) == 0 &&
         ::mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, "") == 0;
}

std::map<std::string, std::string> describe_tree(const Path& folder) {
  std::map<std::string, std::string> tree;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(folder)) {
    struct stat status{};
    ::lstat(entry.path().c_str(), &status);
    std::string& text = tree[entry.path().lexically_relative(folder)];
    text = fmt::format("mode {:o}, {} links: ", status.st_mode, status.st_nlink);
    if (S_ISLNK(status.st_mode)) text += std::filesystem::read_symlink(entry.path());
    if (S_ISREG(status.st_mode)) text += read_file(entry.path()).value();
  }
  return tree;
}

}  // namespace perdure::testing
