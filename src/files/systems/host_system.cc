#include "files/systems/host_system.h"

#include <linux/magic.h>
#include <sys/stat.h>

#include "base/file.h"
#include "files/tree/named_file.h"
#include "files/tree/status.h"
#include "host/query.h"

namespace perdure::files {
namespace {

constexpr std::string_view host_kind = "host";
/// The size is made up, since the real one differs between nodes. `df` would skip a size of 0.
constexpr Space read_only_space{.magic = SQUASHFS_MAGIC, .bytes = 1 << 30, .read_only = true};

Result<const outside::Answer*> ask_host(Services& services, Memo& memo, std::uint32_t query,
                                        std::string_view path, bool follow, int argument,
                                        std::string_view after) {
  return memo.ask(Key("host", query, path, follow, argument, after), [&] {
    std::string covered;
    for (const std::string_view point : services.mounts.points()) {
      covered.append(point).push_back('\0');
    }
    return services.outside.ask_host(
        make_operation(query, {follow ? 1 : 0, argument}, {path, covered, after}));
  });
}

Result<Status> parse_host_status(const calls::Outcome& outcome) {
  if (outcome.numbers_size() < 10) return fail(EIO);
  Status status = TRY(parse_status(outcome));
  status.uid = outcome.numbers(7);
  status.gid = outcome.numbers(8);
  status.device = outcome.numbers(9);
  return status;
}

/// A pinned file, or else a folder of the host.
class HostFile final : public NamedFile {
 public:
  HostFile(Opening opening, std::optional<FileId> pinned)
      : NamedFile(std::move(opening)), pinned_(pinned) {}

  [[nodiscard]] std::string_view kind() const override { return host_kind; }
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
    const outside::Answer* answer =
        TRY(ask_host(services(), memo, host::query_list, path().text(), true, 0, after));
    return parse_page(*TRY(outcome_of(*answer)));
  }

  void save_own(SavedNamedFile& saved, Saver& saver) const override {
    if (!pinned_) return;
    saved.set_pinned(pinned_->bytes());
    saver.snapshot().keep_file(*pinned_);
  }

  std::optional<FileId> pinned_;
};

}  // namespace

void HostSystem::add_kinds(Restorer& restorer) {
  NamedFile::add_kind(restorer, services_, host_kind, [](Opening opening, const auto& saved) {
    return std::make_shared<HostFile>(std::move(opening), FileId::parse(saved.pinned()));
  });
}

Result<const outside::Answer*> HostSystem::ask(Place& place, std::uint32_t query, int argument) {
  const outside::Answer* answer =
      TRY(ask_host(services_, place.caller.memo, query, place.path, place.follow, argument, ""));
  const calls::Outcome& outcome = answer->outcome;
  if (outcome.error() == EXDEV && !outcome.strings().empty()) {
    return place.through_link(place.path.size(), outcome.strings(0));
  }
  if (TRY(outcome_of(*answer))->strings().empty()) return fail(EIO);
  place.path = outcome.strings(0);
  return answer;
}

Result<Status> HostSystem::stat(Place& place) {
  return parse_host_status(TRY(ask(place, host::query_stat))->outcome);
}

Result<FileRef> HostSystem::open(Place& place, int flags, std::uint32_t) {
  if (writes(flags)) return refuse_to_write(place, flags);
  const auto answer = ask(place, host::query_open);
  if (!answer && answer.error().code == ENOENT && (flags & O_CREAT) != 0) return fail(EROFS);

  Status status = TRY(parse_host_status(TRY(answer)->outcome));
  TRY(check_existing(status, flags));
  const std::optional<FileId> pinned = (*answer)->pinned;
  if (!S_ISDIR(status.mode)) {
    if (!pinned) return fail(EIO);
    // The file may have changed between the host's stat and its pinning.
    status.size = services_.outside.pinned(*pinned).size;
  }
  return std::make_shared<HostFile>(Opening{services_, flags, place.path, status}, pinned);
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

}  // namespace perdure::files
