#include "files/mounts/mounted_file.h"

#include "perdure/ops.h"

namespace perdure::files {
namespace {

constexpr std::string_view mounted_kind = "mounted";

}  // namespace

MountedFile::MountedFile(Opening opening, Mount& mount, HandleId handle)
    : NamedFile(std::move(opening)), mount_(mount), writes_(mount.writes()), handle_(handle) {}

MountedFile::~MountedFile() { services().released_handles.push_back(handle_); }

void MountedFile::add_kind(Restorer& restorer, Services& services,
                           const std::vector<std::unique_ptr<Mount>>& mounts) {
  NamedFile::add_kind(
      restorer, services, mounted_kind,
      [&mounts](Opening opening, const auto& saved) -> Result<std::shared_ptr<NamedFile>> {
        const SavedNamedFile::Mounted& own = saved.mounted();
        if (own.mount() >= mounts.size()) return fail(EBADMSG, "the checkpoint names no mount");
        return std::make_shared<MountedFile>(std::move(opening), *mounts[own.mount()],
                                             HandleId{own.handle()});
      });
}

Result<std::size_t> MountedFile::write(Memo& memo, std::string_view bytes, Offset at) {
  bytes = bytes.substr(0, piece_bytes_max);
  const bool appends = (flags() & O_APPEND) != 0;
  if (!appends) TRY(settle_cursor(memo));
  TRY(writes_.wait_for_others(memo, target()));
  TRY(writes_.wait_for_room(bytes.size()));
  // A write that has moved bytes would return their count, and so lose the error.
  if (memo.progress() == 0) TRY(writes_.take_error(handle_));

  if (appends) {
    TRY(writes_.start(target(), make_operation(PERDURE_OP_APPEND, {}, {bytes}), !at));
    return bytes.size();
  }
  const std::uint64_t offset = at.value_or(cursor());
  if (offset > INT64_MAX - bytes.size()) return fail(EFBIG);
  const auto position = static_cast<std::int64_t>(offset);
  TRY(writes_.start(target(), make_operation(PERDURE_OP_WRITE, {position}, {bytes}), false));
  if (!at) set_cursor(offset + bytes.size());
  return bytes.size();
}

Result<> MountedFile::settle_cursor(Memo&) {
  if (const auto end = TRY(writes_.take_cursor(handle_))) set_cursor(*end);
  return {};
}

Result<std::string> MountedFile::read_at(Memo& memo, std::uint64_t offset, std::size_t size) {
  TRY(writes_.wait_for_others(memo, target()));
  size = std::min<std::uint64_t>(size, INT64_MAX - offset);
  return read_in_pieces(offset, size, [&](std::int64_t start, std::int64_t piece) {
    return memo.ask(Key("read", handle_.value(), start, piece), [&] {
      return services().outside.call(handle_, make_operation(PERDURE_OP_READ, {start, piece}));
    });
  });
}

Result<Status> MountedFile::stat(Memo& memo) {
  TRY(writes_.wait_for_others(memo, target()));
  return mount_.status_from(
      *TRY(mount_.ask_file(memo, handle_, make_operation(PERDURE_OP_STAT, {0}, {""}))));
}

Result<> MountedFile::change(Memo& memo, const Change& change) {
  TRY(writes_.wait_for_others(memo, target()));
  for (calls::Operation& operation : Mount::operations_for(change, "", true)) {
    TRY(mount_.ask_file(memo, handle_, std::move(operation)));
  }
  return {};
}

Result<Page> MountedFile::list(Memo& memo, const std::string& after) {
  return parse_page(
      *TRY(mount_.ask_file(memo, handle_, make_operation(PERDURE_OP_LIST, {}, {after}))));
}

/// A server answers a write only once it is durable, so a sync has nothing to ask of it.
Result<> MountedFile::sync(Memo& memo) {
  TRY(writes_.wait_for_others(memo, target()));
  return flush(memo);
}

Result<> MountedFile::flush(Memo& memo) {
  TRY(writes_.wait_for_own(memo, handle_));
  return writes_.take_error(handle_);
}

Mapping MountedFile::mapping() const {
  return {is_folder() ? Mapping::Kind::none : Mapping::Kind::copy};
}

std::string_view MountedFile::kind() const { return mounted_kind; }

void MountedFile::save_own(SavedNamedFile& saved, Saver&) const {
  saved.mutable_mounted()->set_mount(mount_.index());
  saved.mutable_mounted()->set_handle(handle_.value());
}

}  // namespace perdure::files
