// A Spec holds nothing of a script that the program reads from a mount or from the host.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "calls/blocking_client.h"
#include "cli/command.h"
#include "outside/spec.pb.h"

namespace perdure::cli {

/// The program's arguments, and the words inside each, as in `sh -c 'python3 worker.py'`.
[[nodiscard]] std::vector<Path> words_of(const outside::Spec& spec);

/// A host folder with code that the program may load by itself, and that no bundle holds.
/// `is_script` says that the program is a script, and so may load its neighbours.
[[nodiscard]] std::optional<Path> unbundled_code_folder(const outside::Spec& spec, bool is_script);

/// Tells an edited script from one that is as it was. It reads each file once.
class Scripts {
 public:
  explicit Scripts(const site::Context& context) : context_(context) {}

  /// Sets the `scripts_digest` of `program`, which has the mounts and working folder of `around`.
  void add_digest(outside::Spec& program, const outside::Spec& around);

 private:
  /// Empty for the host.
  using Server = std::string;

  /// 0 if there is no such script, and nothing if that is unknown.
  std::optional<std::uint64_t> digest_of(const Server& server, const Path& path);
  Result<std::string> read(const Server& server, const Path& path);

  const site::Context& context_;
  std::unique_ptr<calls::Client> client_;
  std::optional<calls::BlockingClient> calls_;
  std::map<std::pair<Server, Path>, std::optional<std::uint64_t>> digests_;
};

}  // namespace perdure::cli
