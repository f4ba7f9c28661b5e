#include "servers/storage/owned/node.h"

#include <unistd.h>

#include "servers/storage/operations/rules.h"
#include "servers/storage/owned/volume.h"

namespace perdure::servers::storage::owned {
namespace {

statx_timestamp to_timestamp(std::int64_t time_ns) {
  const Duration time(time_ns);
  const auto seconds = std::chrono::duration_cast<std::chrono::seconds>(time);
  const std::int64_t rest_ns = (time - seconds).count();
  const bool borrows = rest_ns < 0;
  return {.tv_sec = seconds.count() - (borrows ? 1 : 0),
          .tv_nsec = static_cast<std::uint32_t>(rest_ns + (borrows ? std::nano::den : 0))};
}

}  // namespace

Result<Status> Node::status() const {
  return Status{.stx_nlink = links,
                .stx_uid = ::geteuid(),
                .stx_mode = static_cast<std::uint16_t>(mode),
                .stx_size = static_cast<std::uint64_t>(size),
                .stx_atime = to_timestamp(accessed_ns),
                .stx_ctime = to_timestamp(changed_ns),
                .stx_mtime = to_timestamp(modified_ns)};
}

Result<std::string> Node::link_target() const { return volume->contents().read(*this, 0, size); }

Result<> may_access(const Node& node, int how) { return owner_may(TRY(node.status()), how); }

Result<> may_grow(const Node& folder) { return may_access(folder, W_OK | X_OK); }

Result<> may_have_size(const Node& /*file*/, std::int64_t size) {
  if (std::cmp_greater(size, kit::sqlite::Objects::size_max)) return fail(EFBIG);
  return {};
}

Result<bool> has_entries(const Node& folder) { return folder.volume->has_entries(folder.id); }

}  // namespace perdure::servers::storage::owned
