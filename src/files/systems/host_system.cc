#include "files/systems/host_system.h"

#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/file.h"
#include "files/systems/kernel_tree.h"
#include "files/tree/fixed_file.h"
#include "files/tree/named_file.h"
#include "files/tree/status.h"
#include "host/query.h"

namespace perdure::files {
namespace {

constexpr std::string_view host_kind = "host";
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

Result<const outside::Answer*> ask_host(Services& services, Memo& memo, std::uint32_t query,
                                        std::string_view path, bool follow, int argument,
                                        std::string_view after, Start start) {
  const bool has_start = start.identity.file != 0 && !services.is_old_emulation();
  Key key("host", query, path, follow, argument, after);
  if (has_start) key = Key("from", key.value(), start.identity.file);
  return memo.ask(key, [&] {
    std::string covered;
    for (const std::string_view point : services.mounts.points()) {
      covered.append(point).push_back('\0');
    }
    calls::Operation operation =
        make_operation(query, {follow ? 1 : 0, argument}, {path, covered, after});
    if (has_start) {
      for (const std::uint64_t number : {start.size, start.identity.file, start.identity.machine}) {
        operation.add_numbers(static_cast<std::int64_t>(number));
      }
    }
    return services.outside.ask_host(std::move(operation));
  });
}

Identity identity_in(const calls::Outcome& outcome) {
  if (outcome.numbers_size() < 12) return {};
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
      services.is_old_emulation()) {
    return "";
  }
  return fmt::format("127.0.1.1\t{}\n", services.kernel_tree->host_name());
}

/// A pinned file, or else a folder of the host or whatever was opened there with O_PATH.
class HostFile final : public NamedFile {
 public:
  HostFile(Opening opening, std::optional<FileId> pinned, Identity identity = {},
           bool is_vouched_for = false)
      : NamedFile(std::move(opening)),
        pinned_(pinned),
        identity_(pinned ? Identity{} : identity),
        is_vouched_for_(is_vouched_for) {}

  [[nodiscard]] Identity identity() const { return identity_; }
  [[nodiscard]] bool anchors_paths() const override { return identity_.file != 0; }

  Result<> lock(Memo& memo, int operation) override {
    if ((operation & LOCK_UN) != 0) return {};
    return check_shared_lock(memo, "", (operation & LOCK_NB) == 0);
  }
  Result<> lock_records(const Caller& caller, LockRange range, bool waits) override {
    if (range.type == F_UNLCK) return {};
    const std::uint64_t length = range.end == LockRange::no_end ? 0 : range.end - range.start;
    return check_shared_lock(caller.memo, fmt::format("{} {}", range.start, length), waits);
  }

  Result<> refresh_path(Memo& memo) override {
    if (!anchors_paths() || services().mounts.is_above_a_point(path().text())) return {};
    const calls::Outcome& outcome = TRY(ask(memo, host::query_stat, ""))->outcome;
    const bool is_found = outcome.error() == 0 && !outcome.strings().empty();
    if (is_found || outcome.error() == ENOENT)
      set_path(is_found ? outcome.strings(0) : path().text(), !is_found);
    return outcome.error() == ENOENT ? fail(EXDEV) : Result<>{};
  }

  [[nodiscard]] std::string_view kind() const override { return host_kind; }
  Result<FileRef> reopen(int flags) override {
    if (services().is_old_emulation()) return NamedFile::reopen(flags);
    TRY(check_existing(first_status(), flags));
    if ((access_needed(flags) & W_OK) != 0) return fail(is_uploaded() ? ETXTBSY : EROFS);
    return std::make_shared<HostFile>(Opening{services(), flags, path().text(), first_status()},
                                      pinned_);
  }
  [[nodiscard]] Mapping mapping() const override {
    return pinned_ ? Mapping{Mapping::Kind::pinned, *pinned_} : Mapping{};
  }

 private:
  Result<std::string> read_at(Memo&, std::uint64_t offset, std::size_t size) override {
    const image::PinnedFile file = services().outside.pinned(*pinned_);
    if (offset >= file.size) return "";
    return perdure::read_at(file.fd, offset, std::min<std::uint64_t>(size, file.size - offset));
  }

  Result<Page> list(Memo& memo, const std::string& after) override {
    return parse_page(*TRY(outcome_of(*TRY(ask(memo, host::query_list, after)))));
  }

  Result<const outside::Answer*> ask(Memo& memo, std::uint32_t query, std::string_view after,
                                     int argument = 0) {
    const std::string& text = path().text();
    return ask_host(services(), memo, query, text, is_folder(), argument, after,
                    {text.size(), identity_});
  }

  /// The lock is held nowhere, so it can vouch only for the copy: that is what the host's file
  /// holds, while no writer has it locked. One that has been replaced is another file.
  Result<> check_shared_lock(Memo& memo, std::string_view range, bool waits) {
    if (is_uploaded() || services().is_old_emulation()) return {};
    if (is_folder() || first_status().size == 0) {
      services().outside.report(
          "unsupported lock on a host's folder or empty file, which would exclude nobody");
      return fail(ENOLCK);
    }
    // A store through a mapping may set no time, so the first lock also compares the bytes.
    const bool compares = memo.first(Key("compares"), is_vouched_for_ ? 0 : 1) != 0;
    const calls::Outcome& now =
        TRY(ask(memo, host::query_test_lock, range, compares ? 1 : 0))->outcome;
    if (now.error() != 0 || now.numbers_size() < 4) return {};
    const Status& then = first_status();
    if (static_cast<std::uint64_t>(now.numbers(1)) != then.inode ||
        static_cast<std::uint64_t>(now.numbers(2)) != then.device) {
      return {};
    }
    if (Duration(now.numbers(3)) != then.modified) return fail(ENOLCK);
    if (now.numbers(0) != 0) return fail(waits ? ENOLCK : EAGAIN);
    if (now.strings_size() > 1 && FileId::parse(now.strings(1)) != pinned_) return fail(ENOLCK);
    is_vouched_for_ = true;
    return {};
  }

  void save_own(SavedNamedFile& saved, Saver& saver) const override {
    saved.set_identity(identity_.file);
    saved.set_machine(identity_.machine);
    saved.set_is_vouched_for(is_vouched_for_);
    if (!pinned_) return;
    saved.set_pinned(pinned_->bytes());
    saver.snapshot().keep_file(*pinned_);
  }

  std::optional<FileId> pinned_;
  Identity identity_;
  bool is_vouched_for_;
};

}  // namespace

void HostSystem::add_kinds(Restorer& restorer) {
  NamedFile::add_kind(restorer, services_, host_kind, [](Opening opening, const auto& saved) {
    return std::make_shared<HostFile>(std::move(opening), FileId::parse(saved.pinned()),
                                      Identity{saved.identity(), saved.machine()},
                                      saved.is_vouched_for());
  });
}

Result<const outside::Answer*> HostSystem::ask(Place& place, std::uint32_t query, int argument) {
  const auto* anchor = dynamic_cast<HostFile*>(place.anchor.get());
  const Start start{place.anchor_size, anchor != nullptr ? anchor->identity() : Identity{}};
  const outside::Answer* answer = TRY(
      ask_host(services_, place.caller.memo, query, place.path, place.follow, argument, "", start));
  const calls::Outcome& outcome = answer->outcome;
  if (outcome.error() == EXDEV && !outcome.strings().empty()) {
    return place.through_link(place.path.size(), outcome.strings(0));
  }
  if (TRY(outcome_of(*answer))->strings().empty()) return fail(EIO);
  if (place.path != outcome.strings(0)) place.anchor = nullptr;
  place.path = outcome.strings(0);
  return answer;
}

Result<Status> HostSystem::stat(Place& place) {
  Status status = TRY(parse_host_status(TRY(ask(place, host::query_stat))->outcome));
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
  if (!S_ISDIR(status.mode) && !is_bare) {
    if (!pinned) return fail(EIO);
    // The file may have changed between the host's stat and its pinning.
    const image::PinnedFile file = services_.outside.pinned(*pinned);
    status.size = file.size;
    if (std::string text = preface_of(services_, place.path, status); !text.empty()) {
      text += TRY(read_at(file.fd, 0, file.size));
      status.size = text.size();
      return std::make_shared<FixedFile>(Opening{services_, flags, place.path, status},
                                         std::move(text));
    }
  }
  return std::make_shared<HostFile>(Opening{services_, flags, place.path, status}, pinned,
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
  return outcome.strings(1);
}

Status ExecutableSystem::status() const {
  Status status = made_up_status(executable_device, services_.spec.executable(), S_IFREG | 0555);
  status.size = services_.spec.executable_size();
  const outside::Circumstances& found = services_.spec.circumstances();
  if (found.mode() == 0 || services_.is_old_emulation()) return status;
  status.mode &= found.mode() | S_IRWXU;
  status.modified = status.changed = Duration(found.modified_ns());
  return status;
}

FileRef ExecutableSystem::open_executable(int flags) const {
  const outside::Spec& spec = services_.spec;
  return std::make_shared<HostFile>(Opening{services_, flags, spec.executable_path(), status()},
                                    FileId::parse(spec.executable()).value_or(FileId{}));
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
