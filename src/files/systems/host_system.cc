#include "files/systems/host_system.h"

#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/file.h"
#include "files/caller.h"
#include "files/systems/kernel_tree.h"
#include "files/tree/fixed_file.h"
#include "files/tree/named_file.h"
#include "files/tree/status.h"
#include "host/query.h"
#include "outside/quirks.h"

namespace perdure::files {
namespace {

constexpr std::string_view host_kind = "host";
constexpr std::string_view record_locks_kind = "host record locks";
/// A file that is younger may be written again and keep its time.
constexpr Duration settling_time = 20ms;
/// The size is made up, since the real one differs between nodes. `df` would skip a size of 0.
constexpr Space read_only_space{.magic = SQUASHFS_MAGIC, .bytes = 1 << 30, .read_only = true};

/// Of an open file that is not pinned, as host/identity.h has them. 0 if they are not known.
struct Identity {
  std::uint64_t file = 0;
  std::uint64_t machine = 0;
};

/// The first `size` bytes of a path stand for an open file.
struct Start {
  std::size_t size = 0;
  Identity identity;
};

bool counts(const Services& services, Start start) {
  return start.identity.file != 0 && !services.has(quirk::plain_host_files);
}

calls::Operation make_query(const Services& services, std::uint32_t query, std::string_view path,
                            bool follow, int argument, std::string_view after, Start start) {
  std::string covered;
  for (const std::string_view point : services.mounts.points()) {
    covered.append(point).push_back('\0');
  }
  calls::Operation operation =
      make_operation(query, {follow ? 1 : 0, argument}, {path, covered, after});
  if (counts(services, start)) {
    for (const std::uint64_t number : {start.size, start.identity.file, start.identity.machine}) {
      operation.add_numbers(static_cast<std::int64_t>(number));
    }
  }
  return operation;
}

Result<const outside::Answer*> ask_host(Services& services, Memo& memo, std::uint32_t query,
                                        std::string_view path, bool follow, int argument,
                                        std::string_view after, Start start) {
  Key key("host", query, path, follow, argument, after);
  if (counts(services, start)) key = Key("from", key.value(), start.identity.file);
  return memo.ask(key, [&] {
    return services.outside.calls.ask_host(
        make_query(services, query, path, follow, argument, after, start));
  });
}

HostReadSet::Observation observation_of(std::uint32_t query, const std::string& path, bool follow,
                                        int argument = 0, const std::string& after = "") {
  HostReadSet::Observation observation;
  observation.set_query(query);
  observation.set_path(path);
  observation.set_follows(follow);
  observation.set_argument(argument);
  observation.set_after(after);
  return observation;
}

/// How many numbers of STAT precede its WAY.
constexpr int status_size = 12;

Identity identity_in(const calls::Outcome& outcome) {
  if (outcome.numbers_size() < status_size) return {};
  return {static_cast<std::uint64_t>(outcome.numbers(10)),
          static_cast<std::uint64_t>(outcome.numbers(11))};
}

Result<Status> parse_host_status(const calls::Outcome& outcome) {
  if (outcome.numbers_size() < 10) return fail(EIO);
  Status status = TRY(parse_status(outcome));
  status.uid = outcome.numbers(7);
  status.gid = outcome.numbers(8);
  status.device = outcome.numbers(9);
  return status;
}

/// What a process is shown ahead of the host's own bytes. So its host name resolves, both ways, to
/// the address that Debian gives a machine with no fixed one.
std::string preface_of(const Services& services, std::string_view path, const Status& status) {
  if (path != "/etc/hosts" || !S_ISREG(status.mode) || services.kernel_tree == nullptr ||
      services.has(quirk::plain_host_files)) {
    return "";
  }
  return fmt::format("127.0.1.1\t{}\n", services.kernel_tree->host_name());
}

/// As the queries about locks take it.
std::string text_of(const LockRange& range) {
  return fmt::format("{} {}", range.start,
                     range.end == LockRange::no_end ? 0 : range.end - range.start);
}

HostLocks::Copy copy_of(const Status& status, std::optional<FileId> pinned) {
  HostLocks::Copy copy;
  copy.set_file(Key("host", status.device, status.inode).value());
  if (pinned) copy.set_content(hash64(pinned->bytes()));
  copy.set_modified_ns(status.modified.count());
  return copy;
}

/// Stands in a descriptor table for a process's fcntl(2) locks on one file, which end with it.
class ProcessLocks final : public File {
 public:
  ProcessLocks(HostLocks& locks, HostLocks::Owner owner)
      : File(O_PATH), locks_(locks), owner_(owner) {}
  ProcessLocks(const ProcessLocks&) = delete;
  ProcessLocks& operator=(const ProcessLocks&) = delete;
  ~ProcessLocks() override { locks_.release(owner_); }

  [[nodiscard]] HostLocks::Owner owner() const { return owner_; }
  [[nodiscard]] LockRanges held_locks() const override { return locks_.held_by(owner_); }
  [[nodiscard]] std::string_view kind() const override { return record_locks_kind; }
  [[nodiscard]] std::string save(Saver&) const override {
    SavedLockOwner saved;
    saved.set_owner(owner_);
    return saved.SerializeAsString();
  }

 private:
  HostLocks& locks_;
  HostLocks::Owner owner_;
};

/// A pinned file, or else a folder of the host or whatever was opened there with O_PATH.
class HostFile final : public NamedFile {
 public:
  /// An uploaded file needs no `locks`.
  HostFile(Opening opening, HostLocks* locks, std::optional<FileId> pinned, Identity identity = {})
      : NamedFile(std::move(opening)),
        locks_(locks),
        pinned_(pinned),
        identity_(pinned ? Identity{} : identity) {}
  HostFile(const HostFile&) = delete;
  HostFile& operator=(const HostFile&) = delete;
  ~HostFile() override {
    if (lock_owner_ != 0) locks_->release(lock_owner_);
  }

  void restore_locks(const SavedNamedFile& saved) {
    is_vouched_for_ = saved.is_vouched_for();
    lock_owner_ = saved.host_lock_owner();
  }

  [[nodiscard]] Identity identity() const { return identity_; }
  [[nodiscard]] bool anchors_paths() const override { return identity_.file != 0; }

  /// With its top bit set, it is neither 0 nor the domain of a private file.
  [[nodiscard]] std::uint64_t lock_domain() const override {
    return is_uploaded()
               ? 0
               : Key("host", first_status().device, first_status().inode).value() | (1ULL << 63);
  }
  [[nodiscard]] bool has_flock() const override {
    return lock_owner_ != 0 && !locks_->held_by(lock_owner_).empty();
  }
  Result<> lock(Memo& memo, int operation) override {
    if (is_uploaded() || services().has(quirk::plain_host_files)) return {};
    if ((operation & LOCK_EX) != 0) {
      return locks_->refuse("unsupported exclusive flock of a read-only file");
    }
    if (lock_owner_ == 0) lock_owner_ = locks_->add_owner();
    return set_lock(memo, lock_owner_, {(operation & LOCK_UN) != 0 ? F_UNLCK : F_RDLCK}, "",
                    (operation & LOCK_NB) == 0);
  }
  Result<> lock_records(const Caller& caller, LockRange range, bool waits) override {
    if (is_uploaded() || services().has(quirk::plain_host_files)) return {};
    // SQLite would try a refused one again for ten seconds. It cannot map that file, so it reads
    // nothing there, and makes its own index of the log.
    if (range.type != F_UNLCK && locks_->is_beside_database(path().text(), "-shm")) return {};
    FileRef& holder = caller.record_locks(*this);
    if (!holder) holder = std::make_shared<ProcessLocks>(*locks_, locks_->add_owner());
    return set_lock(caller.memo, dynamic_cast<ProcessLocks&>(*holder).owner(), range,
                    text_of(range), waits);
  }
  /// SQLite takes a journal for the remains of a crash unless it finds its writer's lock.
  Result<std::optional<RecordLock>> find_conflict(const Caller& caller, LockRange wanted) override {
    // The index of a log is of no use here, whoever has locked it: see `lock_records`.
    if (is_uploaded() || services().has(quirk::stale_host_databases) ||
        path().text().ends_with("-shm")) {
      return NamedFile::find_conflict(caller, wanted);
    }
    const auto& found =
        TRY(ask(caller.memo, host::query_find_writer, text_of(wanted)))->outcome.numbers();
    if (found.size() < 2) return std::nullopt;
    const auto start = static_cast<std::uint64_t>(found[0]);
    return RecordLock{{F_WRLCK, start, found[1] == 0 ? LockRange::no_end : start + found[1]}};
  }

  Result<Status> stat(Memo& memo) override {
    if (!may_be_locked()) return first_status();
    if (pinned_ && locks_->is_beside_database(path().text(), "-wal")) TRY(check_log(memo));
    TRY(follow_lock(memo));
    locks_->note_use(path().text(), copy());
    return first_status();
  }

  Result<> refresh_path(Memo& memo) override {
    if (!anchors_paths() || services().mounts.is_above_a_point(path().text())) return {};
    const calls::Outcome& outcome = TRY(ask(memo, host::query_stat, ""))->outcome;
    const bool is_found = outcome.error() == 0 && !outcome.strings().empty();
    if (is_found || outcome.error() == ENOENT)
      set_path(is_found ? outcome.strings(0) : path().text(), !is_found);
    return outcome.error() == ENOENT ? fail(EXDEV) : Result<>{};
  }

  Result<FileRef> open_parent(Memo& memo) override {
    if (services().has(quirk::host_parents_by_name) || !anchors_paths()) return nullptr;
    // It is followed only within its parent, so that one's path stays the same.
    const std::string above = Path(path().text()).parent_path();
    if (services().mounts.is_above_a_point(above)) return nullptr;
    const calls::Outcome& found =
        TRY(ask_host(services(), memo, host::query_stat, above, true, 0, "", {}))->outcome;
    if (found.error() != 0) return nullptr;
    const Identity parent = identity_in(found);
    if (const Result<> own = refresh_path(memo); !own)
      return must_run_again(own.error()) ? Result<FileRef>(blocked()) : nullptr;
    const outside::Answer* entry = TRY(ask_host(services(), memo, host::query_stat, path().text(),
                                                true, 0, "", {above.size(), parent}));
    // On another machine, whatever has its path stands for it.
    const Identity there = identity_in(entry->outcome);
    if (entry->outcome.error() == ENOENT ||
        (there.machine == identity_.machine && there.file != identity_.file &&
         !is(TRY(parse_host_status(entry->outcome))))) {
      return fail(ENOENT);
    }
    return std::make_shared<HostFile>(
        Opening{services(), O_PATH | O_DIRECTORY, above, TRY(parse_host_status(found))}, locks_,
        std::nullopt, parent);
  }

  [[nodiscard]] std::string_view kind() const override { return host_kind; }
  Result<FileRef> reopen(int flags) override {
    if (services().has(quirk::paths_by_name)) return NamedFile::reopen(flags);
    TRY(check_existing(first_status(), flags));
    if ((access_needed(flags) & W_OK) != 0) return fail(is_uploaded() ? ETXTBSY : EROFS);
    return std::make_shared<HostFile>(Opening{services(), flags, path().text(), first_status()},
                                      locks_, pinned_);
  }
  [[nodiscard]] Mapping mapping() const override {
    return pinned_ ? Mapping{Mapping::Kind::pinned, *pinned_} : Mapping{};
  }

 private:
  [[nodiscard]] bool may_be_locked() const { return locks_ != nullptr && locks_->holds_any(); }
  [[nodiscard]] HostLocks::Copy copy() const { return copy_of(first_status(), pinned_); }

  /// Takes the host's file as it is now. False if that is another, or not `wanted`.
  Result<bool> copy_again(Memo& memo, const std::optional<HostLocks::Copy>& wanted = {}) {
    const outside::Answer& now = *TRY(ask(memo, host::query_open, ""));
    Result<Status> status = parse_host_status(now.outcome);
    if (!now.pinned || !status || !is(*status) ||
        (wanted && wanted->content() != copy_of(*status, now.pinned).content())) {
      return false;
    }
    pinned_ = now.pinned;
    status->size = services().outside.host.pinned(*pinned_).size;
    set_first_status(*status);
    is_vouched_for_ = false;
    return true;
  }

  /// SQLite takes no lock for a connection while another of its process has one. It never moves
  /// the cursor, and whoever does is reading on through one version.
  Result<> follow_lock(Memo& memo) {
    if (!pinned_ || cursor() != 0 || services().has(quirk::stale_host_databases)) return {};
    if (const auto locked = locks_->later_locked_copy(path().text(), copy()))
      TRY(copy_again(memo, locked));
    return {};
  }

  Result<std::string> read_at(Memo& memo, std::uint64_t offset, std::size_t size) override {
    if (may_be_locked()) {
      TRY(follow_lock(memo));
      TRY(locks_->allow_using(path().text(), copy()));
      locks_->note_read(path().text(), first_status());
    }
    return services().outside.host.pinned(*pinned_).read(offset, size);
  }

  Result<Page> list(Memo& memo, const std::string& after) override {
    if (locks_->has_gaps()) {
      const calls::Outcome& now = *TRY(outcome_of(*TRY(ask(memo, host::query_stat, ""))));
      TRY(locks_->allow_reading(memo, path().text(),
                                {HostChange::at(TRY(parse_host_status(now)).changed)}));
    }
    const outside::Answer* page = TRY(ask(memo, host::query_list, after));
    locks_->note_answer(observation_of(host::query_list, path().text(), true, 0, after),
                        page->outcome);
    return parse_page(*TRY(outcome_of(*page)));
  }

  Result<const outside::Answer*> ask(Memo& memo, std::uint32_t query, std::string_view after,
                                     int argument = 0) {
    const std::string& text = path().text();
    return ask_host(services(), memo, query, text, is_folder(), argument, after,
                    {text.size(), identity_});
  }

  /// SQLite asks for its log's size as each transaction begins, to learn of others' commits.
  Result<> check_log(Memo& memo) {
    const Result<Status> now = parse_host_status(TRY(ask(memo, host::query_stat, ""))->outcome);
    const Status& then = first_status();
    if (now && is(*now) && now->size == then.size && now->modified == then.modified) return {};
    return locks_->refuse(
        "a transaction on a host's database was refused, since its log has changed after the "
        "program opened it; connect again");
  }

  /// `bytes` is the range as `query_lock` takes it.
  Result<> set_lock(Memo& memo, HostLocks::Owner owner, const LockRange& range,
                    std::string_view bytes, bool waits) {
    if (range.type == F_UNLCK) {
      locks_->release(owner, range);
      return {};
    }
    // A store through a mapping may set no time, so the first lock also compares the bytes.
    const bool compares = !is_vouched_for_ || first_status().size == 0;
    const std::string& text = path().text();
    // The folders above a lock are often busy, and after a gap would count as swapped if unknown.
    const outside::Answer* way = nullptr;
    if (!is_sqlites(range))
      way = TRY(ask_host(services(), memo, host::query_stat, text, is_folder(), 1, "", {}));
    // Only a lock that has been held all the while keeps a new copy from being half written.
    const std::uint64_t resumes = services().outside.time.resumes().count;
    const bool may_copy = is_sqlites(range) && pinned_ &&
                          !services().has(quirk::stale_host_databases) &&
                          !locks_->is_beside_database(text, "") &&
                          memo.first(Key("locking began in"), resumes) == resumes;
    TRY(locks_->take(
        memo, owner, range, text, [this] { return copy(); },
        make_query(services(), host::query_lock, text, is_folder(), compares ? 1 : 0, bytes,
                   {text.size(), identity_}),
        [&](const calls::Outcome& now) { return vouch(memo, now, waits, may_copy); }));
    if (way != nullptr) locks_->pass(way->outcome, status_size);
    locks_->note_read(text, first_status());
    return {};
  }

  /// A lock is granted only if the copy is what the host's file holds. False if that file has been
  /// removed or replaced, so that there is nothing to hold.
  Result<bool> vouch(Memo& memo, const calls::Outcome& now, bool waits, bool may_copy) {
    if (std::ranges::count(std::array{ENOENT, ENOTDIR, ELOOP, EXDEV}, now.error()) > 0)
      return false;
    if (now.error() != 0 || now.numbers_size() < 5) return fail(ENOLCK);
    const Status& then = first_status();
    if (static_cast<std::uint64_t>(now.numbers(1)) != then.inode ||
        static_cast<std::uint64_t>(now.numbers(2)) != then.device) {
      return false;
    }
    // Those who wait for a lock file often empty it again.
    const Duration modified(now.numbers(3));
    const bool is_written = !is_folder() && then.size > 0 && modified != then.modified;
    if (is_written && !may_copy) return fail(ENOLCK);
    if (now.numbers(0) != 0) return fail(waits ? ENOLCK : EAGAIN);
    if (is_written || (now.strings_size() > 1 && FileId::parse(now.strings(1)) != pinned_)) {
      if (!may_copy || !TRY(copy_again(memo))) return fail(ENOLCK);
    }
    is_vouched_for_ = services().has(quirk::stale_host_databases) ||
                      Duration(now.numbers(4)) - modified > settling_time;
    return true;
  }

  void save_own(SavedNamedFile& saved, Saver& saver) const override {
    saved.set_identity(identity_.file);
    saved.set_machine(identity_.machine);
    saved.set_is_vouched_for(is_vouched_for_);
    saved.set_host_lock_owner(lock_owner_);
    if (!pinned_) return;
    saved.set_pinned(pinned_->bytes());
    saver.snapshot().keep_file(*pinned_);
  }

  HostLocks* locks_;
  std::optional<FileId> pinned_;
  Identity identity_;
  bool is_vouched_for_ = false;
  HostLocks::Owner lock_owner_ = 0;
};

}  // namespace

HostSystem::HostSystem(Services& services)
    : services_(services),
      locks_(services, [&services](const HostReadSet::Observation& observation) {
        return make_query(services, observation.query(), observation.path(), observation.follows(),
                          observation.argument(), observation.after(), {});
      }) {}

void HostSystem::add_kinds(Restorer& restorer) {
  NamedFile::add_kind(restorer, services_, host_kind, [this](Opening opening, const auto& saved) {
    auto file =
        std::make_shared<HostFile>(std::move(opening), &locks_, FileId::parse(saved.pinned()),
                                   Identity{saved.identity(), saved.machine()});
    file->restore_locks(saved);
    return file;
  });
  restorer.add_kind(record_locks_kind, [this](const SavedFile& saved) -> Result<FileRef> {
    return std::make_shared<ProcessLocks>(locks_,
                                          TRY(parse_saved<SavedLockOwner>(saved.state())).owner());
  });
}

Result<const outside::Answer*> HostSystem::ask(Place& place, std::uint32_t query, int argument) {
  const auto* anchor = dynamic_cast<HostFile*>(place.anchor.get());
  const Start start{place.anchor_size, anchor != nullptr ? anchor->identity() : Identity{}};
  Memo& memo = place.caller.memo;
  if (host::can_tell_way(query))
    argument = static_cast<int>(memo.first(Key("holds a host lock"), locks_.holds_any() ? 1 : 0));
  const outside::Answer* answer =
      TRY(ask_host(services_, memo, query, place.path, place.follow, argument, "", start));
  const calls::Outcome& outcome = answer->outcome;
  if (locks_.holds_any()) {
    locks_.note_answer(observation_of(query, place.path, place.follow, argument), outcome);
    if (outcome.error() == ENOENT) TRY(allow_missing(memo, place.path, query == host::query_open));
  }
  if (outcome.error() == EXDEV && !outcome.strings().empty()) {
    return place.through_link(place.path.size(), outcome.strings(0));
  }
  if (TRY(outcome_of(*answer))->strings().empty()) return fail(EIO);
  if (place.path != outcome.strings(0)) place.anchor = nullptr;
  place.path = outcome.strings(0);
  return answer;
}

Result<> HostSystem::allow_missing(Memo& memo, const std::string& path, bool is_opened) {
  if (services_.has(quirk::unchecked_read_sets) || !locks_.has_gaps()) return {};
  // As with a file that is there, only a look is let through because all else is unchanged.
  // Away from the locks, a program opens many a name that it does not expect to find.
  const bool is_look =
      !is_opened || !locks_.is_near_a_lock(path) || services_.has(quirk::unnoticed_removals);
  if (is_look && TRY(locks_.is_view_current(memo))) return {};
  for (Path folder = path; folder.has_relative_path();) {
    folder = folder.parent_path();
    const calls::Outcome& outcome =
        TRY(ask_host(services_, memo, host::query_stat, folder.native(), true, 1, "", {}))->outcome;
    if (outcome.error() != 0) continue;
    std::vector<HostChange> changes = locks_.pass(outcome, status_size);
    changes.push_back(HostChange::at(TRY(parse_host_status(outcome)).changed));
    return locks_.allow_reading(memo, path, changes);
  }
  return {};
}

Result<Status> HostSystem::stat(Place& place) {
  const calls::Outcome& outcome = TRY(ask(place, host::query_stat))->outcome;
  Status status = TRY(parse_host_status(outcome));
  Memo& memo = place.caller.memo;
  // A chdir or a ".." carries on from here, by a path that no longer has the links.
  if (S_ISDIR(status.mode) && place.follow && outcome.numbers_size() > status_size) {
    TRY(locks_.allow_reading(memo, place.path, locks_.pass(outcome, status_size)));
  } else if (S_ISREG(status.mode) && !services_.has(quirk::unchecked_read_sets) &&
             locks_.has_gaps()) {
    std::vector<HostChange> changes = locks_.pass(outcome, status_size);
    changes.push_back(HostChange::at(status.changed));
    for (HostChange& change : changes) change.is_doubt = true;
    TRY(locks_.allow_reading(memo, place.path, changes));
  }
  status.size += preface_of(services_, place.path, status).size();
  return status;
}

Result<FileRef> HostSystem::open(Place& place, int flags, std::uint32_t) {
  if (writes(flags)) return refuse_to_write(place, flags);
  const bool is_bare = (flags & O_PATH) != 0;
  const auto answer = ask(place, is_bare ? host::query_stat : host::query_open);
  if (!answer && answer.error().code == ENOENT && (flags & O_CREAT) != 0) return fail(EROFS);

  Status status = TRY(parse_host_status(TRY(answer)->outcome));
  TRY(check_existing(status, flags));
  const std::optional<FileId> pinned = (*answer)->pinned;
  std::vector<HostChange> changes = locks_.pass((*answer)->outcome, status_size);
  if (S_ISDIR(status.mode) && !changes.empty())
    TRY(locks_.allow_reading(place.caller.memo, place.path, changes));
  if (!S_ISDIR(status.mode) && !is_bare) {
    if (!pinned) return fail(EIO);
    changes.push_back(HostChange::at(status.changed));
    TRY(locks_.allow_reading(place.caller.memo, place.path, changes));
    // Its times would miss a change within one tick of their clock.
    TRY(locks_.allow_open(place.path, [&](const std::string& path) -> Result<std::uint64_t> {
      const outside::Answer* now =
          TRY(ask_host(services_, place.caller.memo, host::query_open, path, true, 0, "", {}));
      return copy_of(TRY(parse_host_status(*TRY(outcome_of(*now)))), now->pinned).content();
    }));
    locks_.note_use(place.path, copy_of(status, pinned));
    // The file may have changed between the host's stat and its pinning.
    const image::PinnedFile file = services_.outside.host.pinned(*pinned);
    status.size = file.size;
    if (std::string text = preface_of(services_, place.path, status); !text.empty()) {
      text += TRY(file.read(0, file.size));
      status.size = text.size();
      return std::make_shared<FixedFile>(Opening{services_, flags, place.path, status},
                                         std::move(text));
    }
  }
  return std::make_shared<HostFile>(Opening{services_, flags, place.path, status}, &locks_, pinned,
                                    identity_in((*answer)->outcome));
}

Result<Space> HostSystem::space(Memo&) { return read_only_space; }

Result<> HostSystem::access(Place& place, int mode) {
  TRY(ask(place, host::query_access, mode & ~W_OK));
  if ((mode & W_OK) != 0) return fail(EROFS);
  return {};
}

Result<std::string> HostSystem::read_link(Place& place) {
  const calls::Outcome& outcome = TRY(ask(place, host::query_read_link))->outcome;
  if (outcome.strings_size() < 2) return fail(EIO);
  if (!outcome.numbers().empty())
    TRY(locks_.allow_reading(place.caller.memo, place.path, locks_.pass(outcome, 0)));
  return outcome.strings(1);
}

Status ExecutableSystem::status() const {
  Status status = made_up_status(executable_device, services_.spec.executable(), S_IFREG | 0555);
  status.size = services_.spec.executable_size();
  const outside::Circumstances& found = services_.spec.circumstances();
  if (found.mode() == 0 || services_.has(quirk::plain_host_files)) return status;
  status.mode &= found.mode() | S_IRWXU;
  status.modified = status.changed = Duration(found.modified_ns());
  return status;
}

FileRef ExecutableSystem::open_executable(int flags) const {
  const outside::Spec& spec = services_.spec;
  return std::make_shared<HostFile>(Opening{services_, flags, spec.executable_path(), status()},
                                    nullptr, FileId::parse(spec.executable()).value_or(FileId{}));
}

Result<Status> ExecutableSystem::stat(Place& place) {
  if (place.path != services_.spec.executable_path()) return fail(ENOTDIR);
  return status();
}

Result<FileRef> ExecutableSystem::open(Place& place, int flags, std::uint32_t) {
  TRY(check_existing(TRY(stat(place)), flags));
  if (writes(flags)) return fail(ETXTBSY);
  return open_executable(flags);
}

Result<Space> ExecutableSystem::space(Memo&) { return read_only_space; }

Result<Status> ScriptLinkSystem::stat(Place& place) {
  const std::string& link = spec_.circumstances().link();
  if (place.follow || place.path != link) {
    return place.through_link(link.size(), spec_.executable_path());
  }
  Status status = made_up_status(executable_device, link, S_IFLNK | 0777);
  status.size = spec_.executable_path().size();
  return status;
}

Result<FileRef> ScriptLinkSystem::open(Place& place, int flags, std::uint32_t) {
  TRY(stat(place));
  return fail((flags & O_CREAT) != 0 && (flags & O_EXCL) != 0 ? EEXIST : ELOOP);
}

Result<Space> ScriptLinkSystem::space(Memo&) { return read_only_space; }

Result<std::string> ScriptLinkSystem::read_link(Place& place) {
  TRY(stat(place));
  return spec_.executable_path();
}

}  // namespace perdure::files
