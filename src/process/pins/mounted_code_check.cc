#include "process/pins/mounted_code_check.h"

#include <ranges>

#include "calls/protocol.h"
#include "perdure/ops.h"
#include "process/pins/loaded_files.h"

namespace perdure::process {
namespace {

/// False if the server cannot tell.
bool has_changed(const LoadedFile& then, const calls::Outcome& status) {
  if (then.has_content()) return link_hash(status) != then.content();
  const std::optional<LoadedFile> now = describe_file(status);
  if (!now) return std::ranges::count(std::array{0, ENOENT, ENOTDIR, ELOOP}, status.error()) > 0;
  // A move gives a file another inode, and an archive keeps only the whole seconds of its time.
  const std::int64_t cut_ns = then.modified_ns() - now->modified_ns();
  return now->size() != then.size() ||
         (cut_ns != 0 && cut_ns != then.modified_ns() % Duration(1s).count());
}

}  // namespace

MountedCodeCheck::MountedCodeCheck(calls::Client& client, const LoadedCode& code,
                                   HostFileCheck::Done done)
    : done_(std::move(done)), reads_(client, ProcessId::random()) {
  for (const LoadedCode::Folder& folder : code.folders() | std::views::reverse) {
    folders_[HandleId{folder.handle()}] = folder.capability();
    std::vector<LoadedFile>& unchecked = servers_[folder.server()].unchecked;
    unchecked.insert(unchecked.end(), folder.files().rbegin(), folder.files().rend());
  }
  for (auto& [name, server] : servers_) check_next(name, server);
}

void MountedCodeCheck::check_next(const std::string& name, Server& server) {
  if (server.unchecked.empty()) return done_(std::exchange(server, {}).changed);
  const LoadedFile& file = server.unchecked.back();
  const HandleId folder{file.folder()};
  reads_.send(name, folder, folders_.at(folder),
              calls::make_operation(PERDURE_OP_STAT, {file.has_content() ? 1 : 0}, {file.path()}),
              [&, this](const calls::Outcome& status) {
                if (has_changed(file, status)) server.changed.push_back(name + ':' + file.path());
                server.unchecked.pop_back();
                check_next(name, server);
              });
}

}  // namespace perdure::process
