#include "fleet/shelf.h"

#include "outside/uploads.h"

namespace perdure::fleet {

Shelf::Shelf(process::Notes& notes, std::string_view kind, std::string_view fleet)
    : notes_(notes), prefix_(fmt::format("{}/{}/", kind, fleet)) {
  for (const std::string& key : notes_.keys(prefix_)) {
    const auto release = read_note<Release>(notes_, key);
    releases_[release.id()] = release;
  }
}

std::set<std::string> Shelf::fleets_in(const process::Notes& notes, std::string_view kind) {
  const std::string prefix = fmt::format("{}/", kind);
  std::set<std::string> fleets;
  for (const std::string& key : notes.keys(prefix))
    fleets.insert(key.substr(prefix.size(), key.rfind('/') - prefix.size()));
  return fleets;
}

const Release* Shelf::find(std::uint64_t id) const {
  const auto found = releases_.find(id);
  return found == releases_.end() ? nullptr : &found->second;
}

void Shelf::add(const Release& release) {
  if (!releases_.emplace(release.id(), release).second) return;
  notes_.put(prefix_ + std::to_string(release.id()), release.SerializeAsString(),
             files_of(release));
}

void Shelf::keep_only(const std::set<std::uint64_t>& ids) {
  std::erase_if(releases_, [&](const auto& entry) {
    if (ids.contains(entry.first)) return false;
    notes_.erase(prefix_ + std::to_string(entry.first));
    return true;
  });
}

std::vector<process::FileRef> files_of(const Release& release) {
  std::vector<process::FileRef> files;
  for (const auto& [id, size] : outside::uploaded_files(release.spec())) {
    process::FileRef& file = files.emplace_back();
    file.set_id(id.bytes());
    file.set_size(size);
  }
  return files;
}

}  // namespace perdure::fleet
