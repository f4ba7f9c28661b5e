#include "lab/rig/command.h"
#include "lab/rig/disk.h"

namespace perdure::lab {
namespace {

class FolderDisk final : public Disk {
 public:
  explicit FolderDisk(Path folder) : folder_(std::move(folder)) {}

  Result<> attach() override { return make_folders(folder_); }
  Result<> lose_power() override { return {}; }
  Result<> detach() override { return {}; }
  Result<> keep_old() override { return copy(folder_, old()); }
  Result<> fill(const Path& /*file*/) override {
    return fail(ENOTSUP, "fill_disk needs root and one host, where each disk is an image");
  }
  Result<> set_speed(const DiskSpeed& /*speed*/) override {
    return fail(ENOTSUP, "a slow disk needs root and one host, where each disk is an image");
  }
  Result<> wipe() override { return remove(folder_); }
  Result<> restore_old() override { return copy(old(), folder_); }

 private:
  [[nodiscard]] Path old() const { return folder_.string() + ".old"; }

  static Result<> remove(const Path& folder) {
    std::error_code error;
    std::filesystem::remove_all(folder, error);
    if (error) return fail(error.value(), "cannot remove {}: {}", folder.string(), error.message());
    return {};
  }

  static Result<> copy(const Path& from, const Path& to) {
    TRY(remove(to));
    TRY(run_command({{"cp", "--archive", "--", from, to}}));
    return {};
  }

  Path folder_;
};

}  // namespace

Result<std::unique_ptr<Disk>> make_folder_disk(const Path& folder) {
  return std::make_unique<FolderDisk>(folder);
}

}  // namespace perdure::lab
