#pragma once

#include <functional>
#include <memory>
#include <string>

#include "kit/server.h"
#include "kit/sqlite/database.h"

namespace perdure::kit::sqlite {

/// The kit's tables and the author's share this file, so that they commit together.
[[nodiscard]] inline Path database_file(const Path& folder) { return folder / "server.db"; }

using MakeService = std::function<std::unique_ptr<Service>(Database&)>;

/// Opens the folder's database, making both if they are new. The caller sees to it that no other
/// server uses the folder. If that is a copy of a replicated volume, the server needs a RecordLog.
Result<Program> open_program(const Path& folder, std::string kind, const MakeService& make_service);

/// An operator's rebind, on a server that is not running. The folder keeps its data, and gets a new
/// volume ID and key. Its next start lets go of all that the old handles held.
Result<VolumeId> renew_volume(const Path& folder,
                              const std::function<bool(VolumeId)>& suits = nullptr);

}  // namespace perdure::kit::sqlite
