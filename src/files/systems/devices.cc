#include "files/systems/devices.h"

#include <openssl/evp.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>

#include "files/state.pb.h"
#include "files/tree/status.h"
#include "perdure/perdure.h"

namespace perdure::files {
namespace {

constexpr std::string_view device_kind = "device";
constexpr std::string_view resumed_kind = "resumed";
constexpr std::string_view resumed_path = "/perdure/resumed";

/// Their minor numbers in Linux, under major number 1.
enum class Minor { null = 3, zero = 5, full = 7, random = 8, urandom = 9 };

struct DeviceName {
  std::string_view path;
  Minor minor;
};

constexpr std::array<DeviceName, 5> device_names{{{"/dev/null", Minor::null},
                                                  {"/dev/zero", Minor::zero},
                                                  {"/dev/full", Minor::full},
                                                  {"/dev/random", Minor::random},
                                                  {"/dev/urandom", Minor::urandom}}};

const DeviceName* find_device(std::string_view path) {
  const auto* found = std::ranges::find(device_names, path, &DeviceName::path);
  return found == device_names.end() ? nullptr : found;
}

/// Stretches one logged key with ChaCha20, as Linux does, so that a long read keeps the log short.
std::string draw_random(outside::Outside& outside, std::size_t size) {
  constexpr std::size_t key_bytes = 32;
  if (size <= key_bytes) return outside.host.read_random(size);

  const std::string key = outside.host.read_random(key_bytes);
  const std::array<unsigned char, 16> counter_and_nonce{};
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  std::string bytes(size, '\0');
  auto* data = reinterpret_cast<unsigned char*>(bytes.data());
  int done = 0;
  INVARIANT(EVP_EncryptInit_ex(cipher.get(), EVP_chacha20(), nullptr,
                               reinterpret_cast<const unsigned char*>(key.data()),
                               counter_and_nonce.data()) == 1);
  INVARIANT(EVP_EncryptUpdate(cipher.get(), data, &done, data, static_cast<int>(size)) == 1);
  return bytes;
}

class MemoryDevice final : public File {
 public:
  MemoryDevice(outside::Outside& outside, const DeviceName& device, int flags)
      : File(flags), outside_(outside), device_(device) {}

  [[nodiscard]] bool seekable() const override { return true; }

  Result<std::string> read(Memo&, std::size_t size, Offset) override {
    if (device_.minor == Minor::null) return "";
    if (device_.minor >= Minor::random) return draw_random(outside_, size);
    return std::string(size, '\0');
  }

  Result<std::size_t> write(Memo&, std::string_view bytes, Offset) override {
    if (device_.minor == Minor::full) return fail(ENOSPC);
    return bytes.size();
  }

  Result<std::uint64_t> seek(Memo&, std::int64_t, int) override { return 0; }
  Result<Status> stat(Memo&) override { return device_status(device_.path); }
  [[nodiscard]] Mapping mapping() const override {
    return {device_.minor == Minor::zero ? Mapping::Kind::zeros : Mapping::Kind::none};
  }
  [[nodiscard]] std::string name() const override { return std::string(device_.path); }
  [[nodiscard]] std::string_view kind() const override { return device_kind; }
  [[nodiscard]] std::string save(Saver&) const override { return name(); }

 private:
  outside::Outside& outside_;
  const DeviceName& device_;
};

/// Readable once the process has been resumed since this was opened or last read.
class Resumed final : public File {
 public:
  Resumed(outside::Outside& outside, int flags, std::uint64_t seen)
      : File(flags), outside_(outside), seen_(seen) {}

  Result<std::string> read(Memo&, std::size_t size, Offset) override {
    if (size < sizeof(perdure_status)) return fail(EINVAL);
    if (poll() == 0) return not_ready();
    const outside::Resumes resumes = outside_.time.resumes();
    seen_ = resumes.count;
    const perdure_status status{.running_ns = outside_.time.last_clocks().running.count(),
                                .resumes = resumes.count,
                                .away_ns = resumes.away.count()};
    return std::string(reinterpret_cast<const char*>(&status), sizeof status);
  }

  int poll() override { return outside_.time.resumes().count > seen_ ? POLLIN | POLLRDNORM : 0; }
  [[nodiscard]] std::optional<std::uint64_t> edges(int) const override {
    return outside_.time.resumes().count;
  }
  Result<Status> stat(Memo&) override { return device_status(resumed_path); }
  [[nodiscard]] std::string name() const override { return std::string(resumed_path); }
  [[nodiscard]] std::string_view kind() const override { return resumed_kind; }

  [[nodiscard]] std::string save(Saver&) const override {
    SavedResumed saved;
    saved.set_seen(seen_);
    return saved.SerializeAsString();
  }

 private:
  outside::Outside& outside_;
  std::uint64_t seen_;
};

}  // namespace

std::vector<std::string_view> device_paths() {
  std::vector<std::string_view> paths{resumed_path};
  for (const DeviceName& device : device_names) paths.push_back(device.path);
  return paths;
}

Status device_status(std::string_view path) {
  const DeviceName* device = find_device(path);
  if (device == nullptr) return made_up_status(made_up_device, path, S_IFIFO | 0444);
  Status status = made_up_status(made_up_device, path, S_IFCHR | 0666);
  status.special_device = makedev(1, static_cast<unsigned>(device->minor));
  return status;
}

FileRef open_device(Services& services, std::string_view path, int flags) {
  outside::Outside& outside = services.outside;
  if (const DeviceName* device = find_device(path)) {
    return std::make_shared<MemoryDevice>(outside, *device, flags);
  }
  return std::make_shared<Resumed>(outside, flags, outside.time.resumes().count);
}

void add_device_kinds(Restorer& restorer, Services& services) {
  restorer.add_kind(device_kind, [&services](const SavedFile& saved) -> Result<FileRef> {
    const DeviceName* device = find_device(saved.state());
    if (device == nullptr) return fail(EBADMSG, "the checkpoint names an unknown device");
    return std::make_shared<MemoryDevice>(services.outside, *device, saved.flags());
  });
  restorer.add_kind(resumed_kind, [&services](const SavedFile& saved) -> Result<FileRef> {
    const auto state = TRY(parse_saved<SavedResumed>(saved.state()));
    return std::make_shared<Resumed>(services.outside, saved.flags(), state.seen());
  });
}

}  // namespace perdure::files
