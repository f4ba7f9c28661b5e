#include "store/blobs/damage_notes.h"

#include "store/name_files.h"

namespace perdure::store {
namespace {

/// Then HIGH-LOW.
constexpr const char* prefix = "lost-blob-";
/// One is enough for an alert, and each that is found hurries the scrub.
constexpr std::size_t noted_max = 32;

}  // namespace

DamageNotes::DamageNotes(io::Loop& loop, io::Disk& disk, std::span<const std::string> files,
                         BlobStore& blobs, NodeId self)
    : loop_(loop), disk_(disk), blobs_(blobs), self_(self) {
  for (const std::string& name : names_after(prefix, files)) {
    const std::size_t dash = name.find('-');
    const auto high = number_in(name.substr(0, dash));
    const auto low = number_in(name.substr(dash + 1));
    if (high && low) noted_.insert({*high, *low});
  }
  for (const BlobId id : noted_) blobs.suspect(id);
}

void DamageNotes::review() {
  if (is_saving_) return;
  std::set<BlobId> ids = noted_;
  if (!blobs_.has_suspects()) {
    std::erase_if(ids, [&](BlobId id) { return !blobs_.retains(id) || blobs_.has(id); });
  }
  for (const BlobId id : blobs_.list_lost(self_)) {
    if (ids.size() < noted_max) ids.insert(id);
  }
  if (ids == noted_) return;
  std::set<std::string> names;
  for (const BlobId id : ids) names.insert(fmt::format("{}-{}", id.high, id.low));
  if (!worker_) worker_ = loop_.make_worker("damage-notes", 1);
  is_saving_ = true;
  worker_->compute([&disk = disk_, names] { return keep_names(disk, prefix, names); },
                   [this, ids](const Result<>& saved) {
                     is_saving_ = false;
                     if (saved) noted_ = ids;
                   });
}

}  // namespace perdure::store
