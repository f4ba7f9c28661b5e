#include "files/systems/kernel_file.h"

#include <dirent.h>

#include "files/systems/kernel_tree.h"
#include "files/tree/status.h"

namespace perdure::files {
namespace {

constexpr std::string_view kernel_kind = "kernel";

}  // namespace

void KernelFile::add_kind(Restorer& restorer, Services& services) {
  NamedFile::add_kind(restorer, services, kernel_kind, [](Opening opening, const auto& saved) {
    auto file = std::make_shared<KernelFile>(std::move(opening));
    file->content_ = saved.content();
    file->note_text(file->content_.size());
    return file;
  });
}

std::string_view KernelFile::kind() const { return kernel_kind; }

Result<std::string> KernelFile::read_at(Memo&, std::uint64_t offset, std::size_t size) {
  if (offset == 0 || content_.empty()) {
    const std::optional<KernelTree::Node> node = services().kernel_tree->find(path().text());
    if (!node) return fail(ESRCH);
    TRY(check_room_to_buffer());
    content_ = node->text();
    note_text(content_.size());
  }
  return offset < content_.size() ? content_.substr(offset, size) : "";
}

Result<Page> KernelFile::list(Memo&, const std::string&) {
  const std::optional<KernelTree::Node> node = services().kernel_tree->find(path().text());
  if (!node) return fail(ENOENT);
  Page page;
  for (auto& [name, type] : node->entries()) {
    const Status status =
        made_up_status(made_up_device, fmt::format("{}/{}", path().text(), name), type);
    page.entries.push_back(
        {std::move(name), static_cast<std::uint8_t>(IFTODT(type)), status.inode});
  }
  return page;
}

void KernelFile::save_own(SavedNamedFile& saved, Saver&) const { saved.set_content(content_); }

}  // namespace perdure::files
