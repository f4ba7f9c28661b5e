#pragma once

#include <fcntl.h>
#include <gmock/gmock.h>

#include "servers/storage/storage.h"
#include "tests/base/scratch_folder.h"

namespace perdure::testing {

/// Drives a storage service as the kit does, and can stop between any two of the kit's steps.
class StorageTest : public ::testing::Test, private kit::Context {
 protected:
  using Handle = kit::Object;
  using Numbers = std::initializer_list<std::int64_t>;
  using Strings = std::initializer_list<std::string_view>;

  /// Serves `root`, or the server's own files/. Its folder may be a link to a `home` elsewhere.
  void serve(const Path& root = {}, std::vector<Path> hidden = {}, const Path& home = {});
  void SetUp() override { serve(); }

  /// Runs a call in the batch that is open, or in the next if it must follow a commit.
  kit::Outcome perform(const Handle& handle, std::uint32_t code, Numbers numbers, Strings strings);
  /// Whether such a call would have to wait for another thread, which this may set to work. It
  /// comes on a handle of its own, and starts no batch.
  [[nodiscard]] bool would_wait(const Handle& handle, std::uint32_t code, Numbers numbers,
                                Strings strings, HandleId own = HandleId{2});
  void commit();
  void apply();
  void roll_back();
  /// Runs batches until the last call's reply has left.
  void answer();
  /// The first three steps, for a call that succeeds.
  void leave_unanswered(const Handle& handle, std::uint32_t code, Numbers numbers, Strings strings);
  /// The same. For an edit it also waits for the reply, and gives that.
  kit::Outcome call(const Handle& handle, std::uint32_t code, Numbers numbers, Strings strings);

  /// As after kill -9: the files keep what was written to them.
  void restart();
  Result<> try_restart();
  /// The part of that which comes before the site has accepted the folder.
  Result<> start_unadmitted(bool is_rebound);
  /// The next part. Then the redo is done, and no reply has left.
  Result<> admit();
  /// The rest.
  void finish_start();
  /// A start that makes its redo, and is killed before its commit.
  void die_in_start();
  /// As after a power cut, for the server's own part. The test undoes what the files lose.
  void restart_forgetting_what_was_applied();
  /// As after SIGTERM. Only a restart may follow.
  void stop();
  /// As after kill -9. The same goes for this.
  void kill() { program_.reset(); }
  /// Converts the server's folder as it is, and serves the result.
  Result<> convert();
  /// Runs the chores until none is left.
  void settle();
  void run_chores();

  static Handle handle_of(const kit::Outcome& opened);
  Result<Handle> attach(std::string_view folder);
  Handle open(std::string_view path, int flags = O_RDWR | O_CREAT);
  void close(const Handle& handle);
  void end_process();
  /// The file's bytes, or the name of the error.
  std::string read(const Handle& handle);
  int append(const Handle& handle, std::string_view bytes);
  /// The error of a call on the root.
  int ask(std::uint32_t code, Numbers numbers, Strings strings);

  [[nodiscard]] Path folder() const { return scratch_.path() / "server"; }
  [[nodiscard]] Path files() const { return root_path_.empty() ? folder() / "files" : root_path_; }
  /// As another program would. On an owned volume it makes calls.
  void put(const Path& path, std::string_view bytes);
  /// As a failed disk would: it leaves these bytes, and the file's time as it was.
  void lose_bytes(const Path& path, std::string_view left);
  [[nodiscard]] std::string get(const Path& path) const;
  /// As `describe_tree` gives it.
  [[nodiscard]] std::map<std::string, std::string> tree() const;
  /// Runs a command in the scratch folder, and says whether it succeeded.
  [[nodiscard]] bool shell(std::string_view command) const;

  ScratchFolder scratch_;
  /// Which kind of volume `serve` makes.
  bool is_owned_ = false;
  Handle root_;
  /// The outcomes that replaced earlier ones. A success stands for "run it again".
  std::vector<kit::Outcome> overruled_;
  std::vector<ProcessId> revoked_;
  std::any progress_;
  /// Each call carries it, as a lock holder's do.
  std::uint64_t token_ = 0;
  /// And this, unless it is empty.
  calls::Operation::Locks locks_;
  kit::Holder holder_{ProcessId::random(), HandleId{1}};
  /// What the kit gives for the time of day, if it is set.
  std::optional<Duration> stopped_clock_;
  bool is_repeat_ = false;
  bool has_ended_ = false;
  std::optional<Duration> stopped_running_time_;
  bool may_halt_ = false;
  bool has_halted_ = false;

 private:
  [[nodiscard]] Duration wall_time() const override {
    return stopped_clock_.value_or(std::chrono::system_clock::now().time_since_epoch());
  }
  [[nodiscard]] Duration running_time() const override {
    return stopped_running_time_.value_or(std::chrono::steady_clock::now().time_since_epoch());
  }
  calls::Capability grant(const kit::Object& object) override;
  void wake(std::uint64_t /*object*/) override {}
  void wake_all(std::uint64_t /*object*/) override {}
  void wake_one(std::uint64_t /*object*/) override {}
  void wait_on(std::uint64_t /*topic*/) override {}
  Result<std::uint64_t> stand(ProcessId /*process*/, Duration /*term*/) override { return 1; }
  [[nodiscard]] bool is_standing(ProcessId /*process*/) const override { return true; }
  void revoke(ProcessId process) override { revoked_.push_back(process); }
  void note(std::string_view /*kind*/, const kit::Holder& /*holder*/, std::uint64_t /*object*/,
            const kit::Outcome& /*values*/) override {}
  void end_batch() override { batch_has_ended_ = true; }
  void continue_later() override {}
  std::any& progress() override { return progress_; }
  std::function<void()> waker() override {
    return [] {};
  }
  bool has_run(const kit::Call& /*call*/) override { return is_repeat_; }
  bool has_ended(ProcessId /*process*/) const override { return has_ended_; }
  void wait_for_room() override {}
  void answer_later() override { holds_reply_ = true; }
  void overrule(const kit::Holder& /*holder*/, std::uint64_t /*sequence*/,
                const std::optional<kit::Outcome>& outcome) override {
    overruled_.push_back(outcome.value_or(kit::Outcome{}));
  }
  void halt(Error error) override {
    EXPECT_TRUE(may_halt_) << error.message;
    has_halted_ = true;
  }
  /// Also runs batches until a reply that is held back could leave.
  void begin();
  /// Ends the open batch, and begins the next a moment later.
  void idle();

  Path root_path_;
  std::vector<Path> hidden_;
  std::optional<kit::Program> program_;
  /// The last call, and whether its reply is held back.
  std::pair<Handle, calls::Operation> last_call_;
  bool holds_reply_ = false;
  bool in_batch_ = false;
  bool batch_has_ended_ = false;
};

/// Runs its tests on a shared folder and on an owned volume.
class AnyVolume : public StorageTest, public ::testing::WithParamInterface<bool> {
 protected:
  AnyVolume() { is_owned_ = GetParam(); }
};

/// Returns once a file that is changed would get a later time than any changed so far.
void wait_for_file_clock();
/// The same for the time of a server's death. On tmpfs that is taken to be `usual` after its mark.
void wait_past_death(Duration usual = 20ms);
/// Gives every file a new cache epoch, as a reboot or a systemd unit does. It needs root.
[[nodiscard]] bool enter_new_mount_namespace();

/// Every name below `folder`, with its type, mode and contents, for comparing two trees.
std::map<std::string, std::string> describe_tree(const Path& folder);

}  // namespace perdure::testing
