#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "files/vfs.h"
#include "tests/base/scratch_folder.h"
#include "tests/files/fake_outside.h"

namespace perdure::testing {

/// A process's files without the process. Each method is one system call. Unless told otherwise,
/// it is saved, destroyed and restored each time a call blocks, and after each call.
class Process final : private files::ProcessView, private image::Source {
 public:
  /// The server's folder "shared" is mounted at each of `mount_paths`.
  explicit Process(const std::vector<std::string>& mount_paths = {}, std::uint64_t seed = 1);

  /// Runs `body` as a system call, to its end.
  template <typename Body>
  auto run(Body body) {
    for (;;) {
      auto result = body(caller());
      const bool done = result || !files::must_run_again(result.error());
      end_step(done);
      if (done) return result;
      INVARIANT(outside.answer_one());
    }
  }
  /// Runs `body` once as another thread's system call, which keeps its memo if it blocks.
  template <typename Body>
  auto try_on_other_thread(Body body) {
    auto result = body(files::Caller{life_->other_memo, life_->context, life_->descriptors, *this});
    if (result || !files::must_run_again(result.error())) life_->other_memo.clear();
    return result;
  }

  Result<int> open(const std::string& path, int flags, int folder = AT_FDCWD);
  Result<> close(int descriptor);
  Result<std::string> read(int descriptor, std::size_t size, files::Offset at = {});
  Result<> write(int descriptor, std::string_view bytes, files::Offset at = {});
  Result<std::uint64_t> seek(int descriptor, std::int64_t offset, int whence);
  Result<> sync(int descriptor);
  Result<files::Status> stat(int descriptor);
  Result<> truncate(int descriptor, std::uint64_t size);

  Result<files::Status> stat(const std::string& path, bool follow = true);
  Result<std::string> read_link(const std::string& path);
  Result<> make_folder(const std::string& path);
  Result<> make_symlink(const std::string& path, const std::string& target);
  Result<> remove(const std::string& path, bool folder = false);
  Result<> rename(const std::string& from, const std::string& to, unsigned flags = 0);
  Result<> link(const std::string& from, const std::string& to, bool follow = false);
  Result<> enter(const std::string& path);

  // These take several calls.
  Result<std::string> read_whole(const std::string& path);
  Result<> write_whole(const std::string& path, std::string_view bytes);
  /// Without "." and "..".
  Result<std::vector<std::string>> list(const std::string& path);

  /// Returns the bytes of the blobs that the checkpoint added.
  std::size_t checkpoint();
  /// Every stored blob is lost, and the next checkpoint is told so.
  void rot();
  void crash();
  void answer_all();
  [[nodiscard]] std::size_t stored_bytes() const;
  [[nodiscard]] files::Vfs& vfs() { return *life_->vfs; }
  [[nodiscard]] files::Caller caller();
  /// The mounted folder, as the host has it.
  [[nodiscard]] Path shared() const { return scratch.path() / "shared"; }

  ScratchFolder scratch;
  FakeOutside outside;
  /// Changes to these two take effect at the next crash.
  outside::Spec spec;
  perdure::outside::Emulation emulation;
  bool crashes_at_each_step = true;

 private:
  struct Life {
    explicit Life(Process& process);

    std::unique_ptr<files::Vfs> vfs;
    files::Context context;
    files::DescriptorTable descriptors;
    files::Memo memo;
    files::Memo other_memo;
  };
  struct Checkpoint {
    files::SavedContext context;
    files::SavedTable descriptors;
    files::SavedMemo memo;
    files::SavedMemo other_memo;
    files::SavedFiles files;
  };

  void end_step(bool call_is_done);
  [[nodiscard]] int pid() const override { return 7; }
  [[nodiscard]] std::string memory_map() const override { return "a map\n"; }
  [[nodiscard]] std::uint64_t memory_bytes() const override { return 1 << 20; }
  Result<std::string> blob(BlobId id) override { return blobs_.at(id); }
  Result<image::PinnedFile> file(FileId id) override { return outside.pinned(id); }

  std::unique_ptr<Life> life_;
  Checkpoint last_;
  std::map<BlobId, std::string> blobs_;
  std::set<BlobId> lost_;
};

/// 0 for a success.
template <typename T>
int error_of(const Result<T>& result) {
  return result ? 0 : result.error().code;
}

}  // namespace perdure::testing
