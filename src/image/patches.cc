#include "image/patches.h"

#include <algorithm>
#include <cstring>

#include "image/page_index.h"

namespace perdure::image {
namespace {

using Word = std::uint64_t;

Word word_at(std::string_view blob, std::size_t index) {
  Word word = 0;
  std::memcpy(&word, &blob[index * sizeof word], sizeof word);
  return word;
}

std::unexpected<Error> damaged() { return fail(EBADMSG, "a blob of patches is damaged"); }

}  // namespace

Patch Patch::cut(Address page, LineMask mask, const char* bytes) {
  Patch patch{page, mask};
  patch.lines.reserve(std::popcount(mask) * line_bytes);
  for (unsigned rest = mask; rest != 0; rest &= rest - 1)
    patch.lines.append(bytes + std::countr_zero(rest) * line_bytes, line_bytes);
  return patch;
}

std::string encode_patches(const std::vector<Patch>& patches) {
  std::vector<Word> words{patches.size()};
  std::size_t size = 0;
  for (const Patch& patch : patches) {
    words.push_back(patch.page / page_bytes << lines_per_page | patch.mask);
    size += patch.lines.size();
  }
  std::string blob;
  blob.reserve(words.size() * sizeof(Word) + size);
  blob.append(reinterpret_cast<const char*>(words.data()), words.size() * sizeof(Word));
  for (const Patch& patch : patches) blob += patch.lines;
  return blob;
}

Result<std::vector<Patch>> decode_patches(std::string_view blob, std::string_view dead) {
  if (blob.size() < sizeof(Word) || word_at(blob, 0) >= blob.size() / sizeof(Word))
    return damaged();
  std::vector<Patch> patches(word_at(blob, 0));
  std::string_view rest = blob.substr((1 + patches.size()) * sizeof(Word));
  for (std::size_t index = 0; index < patches.size(); ++index) {
    const Word word = word_at(blob, 1 + index);
    const auto mask = static_cast<LineMask>(word);
    const std::size_t size = std::popcount(mask) * line_bytes;
    if (size > rest.size()) return damaged();
    if (!is_dead(dead, index))
      patches[index] = {(word >> lines_per_page) * page_bytes, mask,
                        std::string(rest.substr(0, size))};
    rest.remove_prefix(size);
  }
  return patches;
}

void apply_patches(const std::vector<Patch>& patches, Range pages, char* bytes) {
  for (auto patch = std::ranges::lower_bound(patches, pages.start, {}, &Patch::page);
       patch != patches.end() && patch->page < pages.end; ++patch) {
    char* const page = bytes + (patch->page - pages.start);
    patch->for_each_line(
        [&](std::size_t offset, std::string_view line) { line.copy(page + offset, line.size()); });
  }
}

}  // namespace perdure::image
