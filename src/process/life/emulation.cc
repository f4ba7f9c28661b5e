#include "process/life/emulation.h"

#include "base/formats.h"
#include "outside/uploads.h"

namespace perdure::process {
namespace {

/// That of the log's first entry, if the log still has that.
std::optional<std::uint32_t> first_emulation(const History& history) {
  if (history.batches().empty()) return std::nullopt;
  const Batch first = history.batches().front().batch.decode();
  const auto& entries = first.entries();
  if (entries.empty() || !entries[0].has_started()) return std::nullopt;
  return entries[0].started();
}

Result<> check_emulation(std::string_view what, std::uint32_t found) {
  return found == old_emulation_version ? Result<>{} : check_format(what, found, emulation_version);
}

}  // namespace

bool began_under_old_emulation(const History& history) {
  return first_emulation(history) == old_emulation_version;
}

Result<> check_formats(const History& history) {
  if (const outside::Spec& spec = history.spec(); spec.has_bundles()) {
    TRY(check_format("its bundle", spec.bundles().version(), outside::bundles_version));
  }
  return check_emulation("its log", first_emulation(history).value_or(emulation_version));
}

Result<Image> parse_image(const std::string& bytes) {
  Image image;
  // Its blobs have passed their checksums, so this is no damage.
  if (!image.ParseFromString(bytes)) {
    return fail(ENOTSUP, "its image is in an unknown format; run the release that wrote that");
  }
  TRY(check_emulation("its image", image.emulation()));
  return image;
}

}  // namespace perdure::process
