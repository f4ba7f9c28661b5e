#include "site/identity/server_marks.h"

#include <unistd.h>

#include <array>

#include "base/anchor.h"
#include "base/presence.h"

namespace perdure::site {
namespace {

Path file_of(const Part& server, Mark mark) {
  constexpr std::array names{"creating", "replicated", "stopped"};
  return server.dir() / names.at(static_cast<std::size_t>(mark));
}

}  // namespace

Result<std::optional<VolumeId>> read_mark(const Part& server, Mark mark) {
  return VolumeId::parse(TRY(read_if_present(file_of(server, mark))).value_or(""));
}

bool may_have_mark(const Part& server, Mark mark) {
  const auto volume = read_mark(server, mark);
  return !volume || volume->has_value();
}

Result<> set_mark(const Part& server, Mark mark, VolumeId volume) {
  if (read_mark(server, mark).value_or(std::nullopt) == volume) return {};
  TRY(make_folders(server.dir()));
  return replace_file(file_of(server, mark), volume.bytes(), 0644);
}

Result<> clear_mark(const Part& server, Mark mark) {
  const Path file = file_of(server, mark);
  if (::unlink(anchored(file).c_str()) == 0) return sync_folder(server.dir());
  if (errno == ENOENT) return {};
  return fail_errno("cannot remove {}", file.string());
}

Result<bool> has_own_data(const Part& server) { return is_present(server.dir() / "server.db"); }

Result<bool> has_no_data_in_sight(const Part& part) {
  return is_server(part.kind) && part.kind != Kind::proxy && part.root.empty() &&
         part.database.empty() && !TRY(has_own_data(part));
}

bool is_marked_replicated(const Part& part) {
  return has_no_data_in_sight(part) == true &&
         read_mark(part, Mark::replicated).value_or(std::nullopt);
}

bool may_be_replicated(const Site& site, const Part& part) {
  return (has_no_data_in_sight(part) != false && may_have_mark(part, Mark::replicated)) ||
         (has_own_data(part) != true && site.check_can_replicate(part));
}

}  // namespace perdure::site
