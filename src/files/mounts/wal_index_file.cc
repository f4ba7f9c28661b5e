#include "files/mounts/wal_index_file.h"

#include "files/caller.h"
#include "files/private/private_system.h"
#include "perdure/ops.h"

namespace perdure::files {
namespace {

constexpr std::string_view file_kind = "mounted wal index";
constexpr std::string_view index_kind = "wal index";

// SQLite's WAL format fixes these. Each user holds the last byte for as long as it has the file.
constexpr LockRange all_locks{F_WRLCK, 120, 129};
constexpr std::size_t header_bytes = 96;

}  // namespace

/// What an image's WalIndexFiles of one database share. It is a File only so that they can save it.
class WalIndex final : public File {
 public:
  WalIndex(Services& services, Mount& mount, std::uint64_t domain, LockOwner owner, FileRef bytes)
      : File(O_PATH),
        services_(services),
        mount_(mount),
        domain_(domain),
        owner_(owner),
        bytes_(std::move(bytes)) {}
  WalIndex(const WalIndex&) = delete;
  WalIndex& operator=(const WalIndex&) = delete;
  ~WalIndex() override {
    services_.wal_indexes.erase(domain_);
    mount_.locks().drop_owner(owner_);
  }

  Result<> lock_out_others(Memo& memo) {
    return bytes() != nullptr ? Result<>() : mount_.locks().set(memo, owner_, {all_locks}, false);
  }
  /// Null until others are locked out.
  [[nodiscard]] File* bytes() const {
    return mount_.locks().held_by(owner_).empty() ? nullptr : bytes_.get();
  }

  [[nodiscard]] std::string_view kind() const override { return index_kind; }
  [[nodiscard]] std::string save(Saver& saver) const override {
    SavedWalIndex saved;
    saved.set_mount(mount_.index());
    saved.set_domain(domain_);
    saved.set_owner(owner_.value());
    saved.set_bytes(saver.add(*bytes_));
    return saved.SerializeAsString();
  }

 private:
  Services& services_;
  Mount& mount_;
  std::uint64_t domain_;
  LockOwner owner_;
  FileRef bytes_;
};

void WalIndexFile::add_kinds(Restorer& restorer, Services& services, const Mounts& mounts) {
  restorer.add_kind(index_kind, [&](const SavedFile& outer) -> Result<FileRef> {
    const auto saved = TRY(parse_saved<SavedWalIndex>(outer.state()));
    Mount& mount = *TRY(find_mount(mounts, saved.mount()));
    FileRef bytes = TRY(restorer.file(saved.bytes()));
    auto index = std::make_shared<WalIndex>(services, mount, saved.domain(),
                                            LockOwner{saved.owner()}, std::move(bytes));
    services.wal_indexes[saved.domain()] = index;
    return index;
  });
  NamedFile::add_kind(
      restorer, services, file_kind,
      [&](Opening opening, const SavedNamedFile& saved) -> Result<std::shared_ptr<NamedFile>> {
        auto file = TRY(restore<WalIndexFile>(std::move(opening), saved.mounted(), mounts));
        if (saved.mounted().has_wal_index()) {
          file->index_ =
              std::dynamic_pointer_cast<WalIndex>(TRY(restorer.file(saved.mounted().wal_index())));
        }
        return file;
      });
}

File* WalIndexFile::own() const { return index_ ? index_->bytes() : nullptr; }

Result<> WalIndexFile::take_over(Memo& memo, const LockRange& lock) {
  if (lock.type == F_UNLCK || lock.end != all_locks.end || lock.start + 1 != lock.end) return {};
  if (!index_) {
    const std::uint64_t domain = MountedFile::lock_domain();
    auto& all = services().wal_indexes;
    if (const auto found = all.find(domain); found != all.end()) {
      index_ = found->second.lock();
    } else {
      FileRef bytes =
          TRY(services().private_files->open_unnamed(path().text(), O_RDWR | O_EXCL, 0600));
      index_ = std::make_shared<WalIndex>(services(), mount(), domain,
                                          locks().add_owner(handle(), false), std::move(bytes));
      all[domain] = index_;
    }
  }
  Result<> taken = index_->lock_out_others(memo);
  if (!taken && taken.error().code == EAGAIN) {
    services().outside.control.report(fmt::format(
        "another process is using {}, and only one at a time can have a database open in WAL mode",
        path().text()));
  }
  return taken;
}

Result<std::optional<RecordLock>> WalIndexFile::find_conflict(const Caller& caller,
                                                              LockRange wanted) {
  const Result<> taken = take_over(caller.memo, wanted);
  // SQLite then tries again for a while.
  if (!taken && taken.error().code == EAGAIN) return RecordLock{all_locks};
  TRY(taken);
  return own() != nullptr ? own()->find_conflict(caller, wanted)
                          : MountedFile::find_conflict(caller, wanted);
}

Result<> WalIndexFile::lock_records(const Caller& caller, LockRange lock, bool waits) {
  TRY(take_over(caller.memo, lock));
  if (own() == nullptr) return MountedFile::lock_records(caller, lock, waits);
  if (lock.type == F_RDLCK) {
    // A transaction begins so. It may read only SQLite's cache, which is stale if the locks are
    // lost. With no header SQLite turns to its log, and so meets the error, in place of retrying.
    const auto held = mount().ask_file(caller.memo, handle(), make_operation(PERDURE_OP_PROBE));
    if (!held && !must_run_again(held.error()))
      TRY(own()->write(caller.memo, std::string(header_bytes, '\0'), 0));
    TRY(held);
  }
  return own()->lock_records(caller, lock, waits);
}

Result<std::size_t> WalIndexFile::write(Memo& memo, std::string_view bytes, Offset at) {
  if (own() == nullptr) return MountedFile::write(memo, bytes, at);
  const std::size_t written = TRY(own()->write(memo, bytes, at.value_or(cursor())));
  if (!at) set_cursor(cursor() + written);
  return written;
}

Result<std::string> WalIndexFile::fetch(Memo& memo, std::uint64_t offset, std::size_t size) {
  return own() != nullptr ? own()->read(memo, size, offset)
                          : MountedFile::fetch(memo, offset, size);
}

Result<Status> WalIndexFile::stat(Memo& memo) {
  return own() != nullptr ? own()->stat(memo) : MountedFile::stat(memo);
}

Result<> WalIndexFile::change(Memo& memo, const Change& change) {
  return own() != nullptr ? own()->change(memo, change) : MountedFile::change(memo, change);
}

Result<> WalIndexFile::allocate(Memo& memo, std::uint64_t offset, std::uint64_t size) {
  return own() != nullptr ? own()->allocate(memo, offset, size)
                          : MountedFile::allocate(memo, offset, size);
}

std::uint64_t WalIndexFile::lock_domain() const {
  return own() != nullptr ? own()->lock_domain() : MountedFile::lock_domain();
}

Result<std::uint64_t> WalIndexFile::share() {
  return own() != nullptr ? own()->share() : MountedFile::share();
}

std::string_view WalIndexFile::kind() const { return file_kind; }

void WalIndexFile::save_own(SavedNamedFile& saved, Saver& saver) const {
  MountedFile::save_own(saved, saver);
  if (index_) saved.mutable_mounted()->set_wal_index(saver.add(*index_));
}

}  // namespace perdure::files
