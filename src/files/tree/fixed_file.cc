#include "files/tree/fixed_file.h"

namespace perdure::files {
namespace {

constexpr std::string_view fixed_kind = "fixed";

}  // namespace

FixedFile::FixedFile(Opening opening, std::string content)
    : NamedFile(std::move(opening)), content_(std::move(content)) {
  note_text(content_.size());
}

void FixedFile::add_kind(Restorer& restorer, Services& services) {
  NamedFile::add_kind(restorer, services, fixed_kind, [](Opening opening, const auto& saved) {
    return std::make_shared<FixedFile>(std::move(opening), saved.content());
  });
}

std::string_view FixedFile::kind() const { return fixed_kind; }

Result<std::string> FixedFile::read_at(Memo&, std::uint64_t offset, std::size_t size) {
  return offset < content_.size() ? content_.substr(offset, size) : "";
}

Result<Page> FixedFile::list(Memo&, const std::string&) {
  return Page{TRY(host::parse_entries(content_))};
}

void FixedFile::save_own(SavedNamedFile& saved, Saver&) const { saved.set_content(content_); }

}  // namespace perdure::files
