#include "control/local_store.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <map>

#include "base/formats.h"
#include "base/hash.h"
#include "base/ownership.h"
#include "base/presence.h"
#include "control/local.pb.h"

namespace perdure::control {
namespace {

constexpr std::uint32_t item_version = 1;
constexpr const char* item_suffix = ".item";

/// A value begins with its version. Its reader checks that, and names a newer format as such.
std::uint64_t checksum(std::string_view key, std::string_view value) {
  constexpr std::size_t version_bytes = 2;
  return hash64(value.substr(std::min(value.size(), version_bytes)), hash64(key));
}

/// The blocking side, which only the worker touches.
class Folder {
 public:
  explicit Folder(Path path) : path_(std::move(path)) {}

  [[nodiscard]] Result<std::optional<Item>> get(const std::string& key) const {
    const Path file = path_ / (key + item_suffix);
    const auto bytes = read_file(file);
    if (!bytes && bytes.error().code == ENOENT) return std::nullopt;
    LocalItem item;
    if (!item.ParseFromString(TRY(bytes)) || item.version() == 0) {
      return fail(EPROTO, "{} is damaged", file.string());
    }
    TRY(check_format(file.string(), item.version(), item_version));
    if (item.has_checksum() && item.checksum() != checksum(key, item.value())) {
      return fail(EPROTO, "{} is damaged", file.string());
    }
    return Item{.key = key, .value = item.value(), .revision = Revision{item.revision()}};
  }

  [[nodiscard]] Result<std::vector<Item>> list(const std::string& folder) const {
    std::vector<Item> items;
    for (const Path file : TRY(list_folder(path_ / folder))) {
      if (file.extension() != item_suffix) continue;
      if (auto item = TRY(get(folder + file.stem().string()))) items.push_back(std::move(*item));
    }
    std::ranges::sort(items, {}, &Item::key);
    return items;
  }

  [[nodiscard]] Result<bool> compare_and_put(const std::string& key, Revision expected,
                                             const std::string& value) const {
    const Fd lock = TRY(open_lock("writer.lock"));
    if (TEMP_FAILURE_RETRY(::flock(lock.get(), LOCK_EX)) != 0) return cannot_lock();
    if (TRY(get(key)).value_or(Item{}).revision != expected) return false;

    LocalItem item;
    item.set_version(item_version);
    item.set_revision(expected.next().value());
    item.set_value(value);
    item.set_checksum(checksum(key, value));
    const Path file = path_ / (key + item_suffix);
    TRY(make_folders(file.parent_path()));
    TRY(replace_file(file, item.SerializeAsString()));
    return true;
  }

  Result<bool> lease(const std::string& key) {
    if (leases_.contains(key)) return true;
    Fd lock = TRY(open_lock(key + ".lease"));
    if (::flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
      if (errno == EWOULDBLOCK) return false;
      return cannot_lock();
    }
    leases_.emplace(key, std::move(lock));
    return true;
  }

 private:
  [[nodiscard]] Result<Fd> open_lock(const std::string& name) const {
    TRY(check_root_may_write(path_));
    TRY(make_folders((path_ / name).parent_path()));
    return open_file(path_ / name, O_RDWR | O_CREAT);
  }

  [[nodiscard]] std::unexpected<Error> cannot_lock() const {
    return fail_errno("cannot take a lock in {}", path_.string());
  }

  Path path_;
  std::map<std::string, Fd> leases_;
};

class LocalStore final : public Store {
 public:
  LocalStore(io::Loop& loop, Path folder)
      : folder_(std::move(folder)), worker_(loop.make_worker("control", 1)) {}

  void get(const std::string& key, Done<std::optional<Item>> done) override {
    worker_->compute([this, key] { return folder_.get(key); }, std::move(done));
  }

  void list(const std::string& folder, Done<std::vector<Item>> done) override {
    worker_->compute([this, folder] { return folder_.list(folder); }, std::move(done));
  }

  void compare_and_put(const std::string& key, Revision expected, std::string value,
                       Done<bool> done) override {
    worker_->compute([=, this] { return folder_.compare_and_put(key, expected, value); },
                     std::move(done));
  }

  void lease(const std::string& key, const std::string& /*holder*/, Duration /*term*/,
             Done<bool> done) override {
    worker_->compute([this, key] { return folder_.lease(key); }, std::move(done));
  }

 private:
  Folder folder_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace

std::unique_ptr<Store> open_local_store(io::Loop& loop, Path folder) {
  return std::make_unique<LocalStore>(loop, std::move(folder));
}

}  // namespace perdure::control
