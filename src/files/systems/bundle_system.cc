#include "files/systems/bundle_system.h"

#include <dirent.h>
#include <linux/magic.h>
#include <sys/stat.h>

#include <algorithm>

#include "files/tree/named_file.h"
#include "files/tree/status.h"
#include "host/paths.h"
#include "outside/uploads.h"

namespace perdure::files {
namespace {

using outside::BundleEntry;
using outside::BundleFolder;

constexpr std::string_view bundled_kind = "bundled";
constexpr std::size_t page_entries_max = 1024;

Result<std::string> read_archive(const Services& services, std::uint64_t offset, std::size_t size) {
  return services.outside.host.pinned(outside::bundle_archive(services.spec)).read(offset, size);
}

Result<BundleFolder> read_folder(const Services& services, std::uint64_t offset, std::size_t size) {
  BundleFolder folder;
  if (!folder.ParseFromString(TRY(read_archive(services, offset, size)))) return fail(EIO);
  return folder;
}

Status status_of(const BundleEntry& entry) {
  const Duration time(entry.modified_ns());
  return {.device = bundle_device,
          .inode = entry.inode(),
          .mode = entry.mode(),
          .size = entry.size(),
          .accessed = time,
          .modified = time,
          .changed = time};
}

/// A file or folder, whose content starts at `offset` in the archive.
class BundledFile final : public NamedFile {
 public:
  BundledFile(Opening opening, std::uint64_t offset)
      : NamedFile(std::move(opening)), offset_(offset) {}

  [[nodiscard]] std::string_view kind() const override { return bundled_kind; }
  [[nodiscard]] Mapping mapping() const override {
    if (is_folder()) return {};
    if (offset_ % outside::bundle_page_bytes != 0) return {Mapping::Kind::copy};
    return {Mapping::Kind::part, outside::bundle_archive(services().spec), offset_};
  }

 private:
  Result<std::string> read_at(Memo&, std::uint64_t offset, std::size_t size) override {
    const std::uint64_t end = first_status().size;
    if (offset >= end) return "";
    return read_archive(services(), offset_ + offset, std::min<std::uint64_t>(size, end - offset));
  }

  Result<Page> list(Memo&, const std::string& after) override {
    const BundleFolder folder = TRY(read_folder(services(), offset_, first_status().size));
    auto next = std::ranges::upper_bound(folder.entries(), after, {}, &BundleEntry::name);
    Page page;
    for (; next != folder.entries().end() && page.entries.size() < page_entries_max; ++next) {
      page.entries.push_back(
          {next->name(), static_cast<std::uint8_t>(IFTODT(next->mode())), next->inode()});
    }
    page.more = next != folder.entries().end();
    return page;
  }

  void save_own(SavedNamedFile& saved, Saver&) const override { saved.set_bundled(offset_); }

  std::uint64_t offset_;
};

}  // namespace

void BundleSystem::add_kind(Restorer& restorer) {
  NamedFile::add_kind(restorer, services_, bundled_kind, [](Opening opening, const auto& saved) {
    return std::make_shared<BundledFile>(std::move(opening), saved.bundled());
  });
}

Result<BundleEntry> BundleSystem::find(Place& place) const {
  BundleEntry entry;
  for (const BundleEntry& root : services_.spec.bundles().roots()) {
    if (host::is_within(place.path, root.name()) && root.name().size() > entry.name().size()) {
      entry = root;
    }
  }
  std::size_t done = entry.name().size();
  for (const std::string_view name : host::split(std::string_view(place.path).substr(done), '/')) {
    if (!S_ISDIR(entry.mode())) return fail(ENOTDIR);
    const BundleFolder folder = TRY(read_folder(services_, entry.offset(), entry.size()));
    const auto found =
        std::ranges::lower_bound(folder.entries(), name, std::less<>(), &BundleEntry::name);
    if (found == folder.entries().end() || found->name() != name) return fail(ENOENT);
    entry = *found;
    done += 1 + name.size();
    if (S_ISLNK(entry.mode()) && (place.follow || done < place.path.size())) {
      return place.through_link(done, TRY(read_archive(services_, entry.offset(), entry.size())));
    }
  }
  return entry;
}

Result<Status> BundleSystem::stat(Place& place) { return status_of(TRY(find(place))); }

Result<FileRef> BundleSystem::open(Place& place, int flags, std::uint32_t) {
  if (writes(flags)) return refuse_to_write(place, flags);
  const Result<BundleEntry> entry = find(place);
  if (!entry && entry.error().code == ENOENT && (flags & O_CREAT) != 0) return fail(EROFS);
  const Status status = status_of(TRY(entry));
  TRY(check_existing(status, flags));
  return std::make_shared<BundledFile>(Opening{services_, flags, place.path, status},
                                       entry->offset());
}

Result<Space> BundleSystem::space(Memo&) {
  return Space{
      .magic = SQUASHFS_MAGIC, .bytes = services_.spec.bundles().archive_size(), .read_only = true};
}

Result<> BundleSystem::access(Place& place, int mode) {
  TRY(FileSystem::access(place, mode & ~W_OK));
  if ((mode & W_OK) != 0) return fail(EROFS);
  return {};
}

Result<std::string> BundleSystem::read_link(Place& place) {
  const BundleEntry entry = TRY(find(place));
  if (!S_ISLNK(entry.mode())) return fail(EINVAL);
  return read_archive(services_, entry.offset(), entry.size());
}

}  // namespace perdure::files
