#include "process/life/emulation.h"

#include "base/fields.h"
#include "base/formats.h"
#include "base/invariant.h"
#include "outside/uploads.h"

namespace perdure::process {
namespace {

Result<> check_emulation(std::string_view what, std::uint32_t found) {
  if (found >= outside::oldest_emulation_version && found < outside::emulation_version) return {};
  return check_format(what, found, outside::emulation_version);
}

}  // namespace

outside::Emulation first_emulation(const History& history) {
  if (history.batches().empty()) return {};
  const Batch first = history.batches().front().batch.decode();
  const auto& entries = first.entries();
  if (entries.empty() || !entries[0].has_started()) return {};
  return outside::Emulation(entries[0].started());
}

Result<> check_formats(const History& history) {
  // Release 0.1.0 saved an image of over 2 GiB so. With no image the program would start afresh.
  if (history.checkpoint().count() > 0 && history.checkpoint().image().empty()) {
    return fail(ENOTSUP, "its checkpoint has no image");
  }
  if (const outside::Spec& spec = history.spec(); spec.has_bundles()) {
    TRY(check_format("its bundle", spec.bundles().version(), outside::bundles_version));
  }
  return check_emulation("its log", first_emulation(history).version());
}

std::string serialise_image(Image image) {
  std::string bytes;
  Image part;
  google::protobuf::RepeatedPtrField<SavedCall> calls;
  calls.Swap(image.mutable_calls()->mutable_calls());
  part.set_kernel(std::move(*image.mutable_kernel()));
  image.clear_kernel();
  INVARIANT(image.AppendToString(&bytes) && part.AppendToString(&bytes));
  for (SavedCall& call : calls) {
    part = Image();
    *part.mutable_calls()->add_calls() = std::move(call);
    INVARIANT(part.AppendToString(&bytes));
  }
  return bytes;
}

Result<Image> parse_image(const std::string& bytes) {
  Image image;
  const char* start = bytes.data();
  const Result<> read = read_fields(bytes, [&](protozero::pbf_reader& reader) -> Result<> {
    reader.skip();
    const char* end = reader.data().data();
    if (!image.MergeFromString(std::string(std::exchange(start, end), end))) return fail(EPROTO);
    return {};
  });
  // Its blobs have passed their checksums, so this is no damage.
  if (!read) {
    return fail(ENOTSUP, "its image is in an unknown format; run the release that wrote that");
  }
  TRY(check_emulation("its image", image.emulation()));
  return image;
}

}  // namespace perdure::process
