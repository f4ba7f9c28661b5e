#include "files/mounts/wal_index_file.h"

#include "files/caller.h"
#include "files/private/private_file.h"
#include "files/private/private_system.h"
#include "outside/quirks.h"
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
  WalIndex(Services& services, Mount& mount, FileRef bytes, SavedWalIndex state)
      : File(O_PATH),
        services_(services),
        mount_(mount),
        bytes_(std::move(bytes)),
        state_(std::move(state)) {}
  WalIndex(const WalIndex&) = delete;
  WalIndex& operator=(const WalIndex&) = delete;
  ~WalIndex() override {
    services_.wal_indexes.erase(state_.domain());
    drop_owner();
  }

  Result<> lock_out_others(Memo& memo, HandleId handle) {
    if (locks_out_others()) return {};
    if (state_.owner() == 0) state_.set_owner(mount_.locks().add_owner(handle, false).value());
    TRY(mount_.locks().set(memo, owner(), state_.domain(), {all_locks}, false));
    if (has_let_others_in()) TRY(discard(memo));
    state_.clear_has_let_others_in();
    return {};
  }
  void release_if_unused() {
    const bool has_users = !dynamic_cast<PrivateFile&>(*bytes_).inode().record_locks.empty();
    if (state_.had_users() && !has_users && !services_.has(quirk::wal_lock_by_descriptor)) {
      drop_owner();
      state_.set_has_let_others_in(true);
    }
    state_.set_had_users(has_users);
  }
  /// With no header, SQLite builds the index again from its log.
  Result<std::size_t> discard(Memo& memo) {
    return bytes_->write(memo, std::string(header_bytes, '\0'), 0);
  }

  [[nodiscard]] bool has_let_others_in() const { return state_.has_let_others_in(); }
  /// Null until others are first locked out.
  [[nodiscard]] File* bytes() const {
    return locks_out_others() || has_let_others_in() ? bytes_.get() : nullptr;
  }

  [[nodiscard]] std::string_view kind() const override { return index_kind; }
  [[nodiscard]] std::string save(Saver& saver) const override {
    SavedWalIndex saved = state_;
    saved.set_mount(mount_.index());
    saved.set_bytes(saver.add(*bytes_));
    return saved.SerializeAsString();
  }

 private:
  [[nodiscard]] LockOwner owner() const { return LockOwner{state_.owner()}; }
  [[nodiscard]] bool locks_out_others() const {
    return state_.owner() != 0 && !mount_.locks().held_by(owner()).empty();
  }
  void drop_owner() {
    if (state_.owner() != 0) mount_.locks().drop_owner(owner());
    state_.clear_owner();
  }

  Services& services_;
  Mount& mount_;
  FileRef bytes_;
  SavedWalIndex state_;
};

void WalIndexFile::release_unused(Services& services) {
  for (const auto& [domain, index] : services.wal_indexes) index.lock()->release_if_unused();
}

void WalIndexFile::add_kinds(Restorer& restorer, Services& services, const Mounts& mounts) {
  restorer.add_kind(index_kind, [&](const SavedFile& outer) -> Result<FileRef> {
    const auto saved = TRY(parse_saved<SavedWalIndex>(outer.state()));
    Mount& mount = *TRY(find_mount(mounts, saved.mount()));
    FileRef bytes = TRY(restorer.file(saved.bytes()));
    auto index = std::make_shared<WalIndex>(services, mount, std::move(bytes), saved);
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
  const bool begins = lock.end == all_locks.end && lock.start + 1 == lock.end;
  const bool goes_on = index_ && index_->has_let_others_in();
  if (lock.type == F_UNLCK || (!begins && !goes_on)) return {};
  if (!index_) {
    const std::uint64_t domain = MountedFile::lock_domain();
    auto& all = services().wal_indexes;
    if (const auto found = all.find(domain); found != all.end()) {
      index_ = found->second.lock();
    } else {
      FileRef bytes =
          TRY(services().private_files->open_unnamed(path().text(), O_RDWR | O_EXCL, 0600));
      SavedWalIndex state;
      state.set_domain(domain);
      index_ = std::make_shared<WalIndex>(services(), mount(), std::move(bytes), state);
      all[domain] = index_;
    }
  }
  Result<> taken = index_->lock_out_others(memo, handle());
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
    if (!held && !must_run_again(held.error())) TRY(index_->discard(caller.memo));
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
