#include "guest/code/code_survey.h"

#include <Zydis/Zydis.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "base/lifetime.h"
#include "guest/code/elf_file.h"
#include "guest/code/random_sites.h"
#include "guest/code/trapped_instructions.h"
#include "guest/code/unwinding_index.h"
#include "image/lazy_file.h"

namespace perdure::guest {
namespace {

// A survey may be made on the node's loop. These keep it to a few milliseconds.
constexpr std::uint64_t code_bytes_max = CodeSurvey::code_bytes_max;
constexpr std::uint64_t decoded_bytes_max = 512 << 10;
constexpr std::size_t finds_max = 4096;
constexpr std::size_t files_max = 4096;

/// An ELF file's bytes, by their linked addresses.
class Linked {
 public:
  Linked(const ElfFile& elf, std::string_view bytes) : elf_(elf), bytes_(bytes) {}

  /// Up to the end of their segment.
  [[nodiscard]] std::string_view from(Address address) const {
    for (const ElfFile::Segment& segment : elf_.segments) {
      const std::uint64_t inside = address - segment.address;
      if (inside >= segment.file_size) continue;
      return bytes_.substr(segment.file_offset + inside, segment.file_size - inside);
    }
    return {};
  }

  [[nodiscard]] std::optional<Range> function_at(Address address) const {
    return find_function(address, elf_.unwinding_index, [this](Address at) { return word(at); });
  }

 private:
  [[nodiscard]] std::int32_t word(Address address) const {
    std::int32_t value = 0;
    from(address).copy(reinterpret_cast<char*>(&value), sizeof value);
    return value;
  }

  const ElfFile& elf_;
  std::string_view bytes_;
};

class Disassembler {
 public:
  explicit Disassembler(const Linked& file) : file_(file) {
    ::ZydisDecoderInit(&decoder_, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    ::ZydisDecoderEnableMode(&decoder_, ZYDIS_DECODER_MODE_MINIMAL, ZYAN_TRUE);
  }

  /// Of the instruction that holds this byte. It is invalid unless that is sure. Addresses must
  /// rise from call to call.
  ZydisMnemonic mnemonic_at(Address address) {
    const std::optional<Range> function = file_.function_at(address);
    if (!function) return ZYDIS_MNEMONIC_INVALID;
    next_ = std::max(next_, function->start);
    while (next_ <= address) {
      const std::string_view code = file_.from(next_).substr(0, function->end - next_);
      if (decoded_bytes_ > decoded_bytes_max ||
          !ZYAN_SUCCESS(::ZydisDecoderDecodeInstruction(&decoder_, nullptr, code.data(),
                                                        code.size(), &last_))) {
        return ZYDIS_MNEMONIC_INVALID;
      }
      next_ += last_.length;
      decoded_bytes_ += last_.length;
    }
    return last_.mnemonic;
  }

  bool is_within_harmless_instruction(Address address) {
    constexpr std::array others{ZYDIS_MNEMONIC_INVALID, ZYDIS_MNEMONIC_CPUID, ZYDIS_MNEMONIC_RDTSC,
                                ZYDIS_MNEMONIC_RDTSCP};
    return std::ranges::count(others, mnemonic_at(address)) == 0;
  }

 private:
  const Linked& file_;
  ZydisDecoder decoder_{};
  ZydisDecodedInstruction last_{};
  Address next_ = 0;
  std::uint64_t decoded_bytes_ = 0;
};

/// The traps that are called for, by place in `code`.
std::map<std::size_t, std::uint8_t> find_opcodes(std::string_view code) {
  std::map<std::size_t, std::uint8_t> finds;
  for (const auto& [opcode, trap] : {std::pair{cpuid_instruction, stub::traps_cpuid},
                                     {rdtsc_instruction, stub::traps_rdtsc},
                                     {rdtscp_instruction, stub::traps_rdtsc}}) {
    // Its last byte is much the rarest.
    for (std::size_t last = code.find(opcode.back());
         last != std::string_view::npos && finds.size() <= finds_max;
         last = code.find(opcode.back(), last + 1)) {
      if (code.substr(0, last + 1).ends_with(opcode)) finds[last + 1 - opcode.size()] = trap;
    }
  }
  return finds;
}

std::vector<std::uint64_t> find_random_sites(const ElfFile& elf, const Linked& linked) {
  std::vector<std::uint64_t> sites;
  for (const ElfFile::Segment& segment : elf.segments) {
    if ((segment.protection & PROT_EXEC) == 0) continue;
    const std::string_view code = linked.from(segment.address);
    Disassembler disassembler(linked);
    for (std::size_t last = code.find(random_opcode.back(), 1); last < code.size() - 1;
         last = code.find(random_opcode.back(), last + 1)) {
      if (code[last - 1] != random_opcode.front() || !names_random_register(code[last + 1]))
        continue;
      const ZydisMnemonic found = disassembler.mnemonic_at(segment.address + last - 1);
      if (found == ZYDIS_MNEMONIC_RDRAND || found == ZYDIS_MNEMONIC_RDSEED)
        sites.push_back(segment.file_offset + last - 1);
    }
  }
  return sites;
}

CodeSurvey survey_segments(const ElfFile& elf, std::string_view bytes) {
  CodeSurvey survey;
  const Linked linked(elf, bytes);
  std::uint64_t code_bytes = 0;
  for (const ElfFile::Segment& segment : elf.segments) {
    if ((segment.protection & PROT_EXEC) == 0 || segment.file_size == 0) continue;
    const Range pages{page_floor(segment.file_offset),
                      page_ceil(segment.file_offset + segment.file_size)};
    code_bytes += pages.size();
    if (code_bytes > code_bytes_max) return {};
    const auto finds = find_opcodes(bytes.substr(pages.start, pages.size()));
    if (finds.size() > finds_max) return {};

    survey.code.push_back(pages);
    Disassembler disassembler(linked);
    for (const auto& [place, trap] : finds) {
      if (disassembler.is_within_harmless_instruction(page_floor(segment.address) + place))
        continue;
      survey.pages[page_floor(pages.start + place)] |= trap;
    }
  }
  if (!survey.may_ask_cpuid()) survey.random_sites = find_random_sites(elf, linked);
  return survey;
}

/// What makes such a file large may be its debugging information, which follows the segments.
CodeSurvey survey_lazy(const ElfFile& elf, const image::PinnedFile& file) {
  std::uint64_t code_bytes = 0;
  std::uint64_t end = 0;
  for (const ElfFile::Segment& segment : elf.segments) {
    if ((segment.protection & PROT_EXEC) != 0) code_bytes += segment.file_size;
    end = std::max(end, page_ceil(segment.file_offset + segment.file_size));
  }
  if (code_bytes > code_bytes_max || end > 2 * code_bytes_max) return {};
  const Result<std::string> bytes = file.read(0, end);
  return bytes ? survey_segments(elf, *bytes) : CodeSurvey{.is_unread = true};
}

}  // namespace

CodeSurvey CodeSurvey::of(const image::PinnedFile& file) {
  // A restore must not wait for a server.
  if (file.lazy && !file.lazy->is_local()) return {.is_unread = true};
  const Result<ElfFile> elf = ElfFile::parse(file);
  if (!elf) return {.is_unread = file.lazy && elf.error().code != ENOEXEC};
  if (file.lazy) return survey_lazy(*elf, file);
  void* bytes = ::mmap(nullptr, file.size, PROT_READ, MAP_PRIVATE, file.fd, 0);
  if (bytes == MAP_FAILED) return {};
  const Hold unmap([&] { ::munmap(bytes, file.size); });
  return survey_segments(*elf, {static_cast<const char*>(bytes), file.size});
}

bool CodeSurvey::covers(Range offsets) const {
  return std::ranges::any_of(
      code, [&](Range range) { return range.start <= offsets.start && offsets.end <= range.end; });
}

bool CodeSurvey::may_ask_cpuid() const {
  return std::ranges::any_of(
      pages, [](const auto& page) { return (page.second & stub::traps_cpuid) != 0; });
}

std::shared_ptr<const CodeSurvey> CodeSurveys::of(FileId id, const image::PinnedFile& file) {
  if (id == made_up_id(id.low)) return std::make_shared<CodeSurvey>(CodeSurvey::of(file));
  return make_once(id, [&] { return CodeSurvey::of(file); });
}

void CodeSurveys::adopt(FileId id, CodeSurvey survey) {
  make_once(id, [&] { return std::move(survey); });
}

std::shared_ptr<const CodeSurvey> CodeSurveys::find(FileId id) {
  const std::scoped_lock lock(mutex_);
  const auto found = known_.find(id);
  if (found == known_.end() || !found->second->is_done) return nullptr;
  return {found->second, &found->second->survey};
}

std::shared_ptr<const CodeSurvey> CodeSurveys::make_once(FileId id,
                                                         const std::function<CodeSurvey()>& make) {
  std::unique_lock lock(mutex_);
  if (known_.size() > files_max) known_.clear();
  if (!known_.contains(id)) known_[id] = std::make_shared<Known>();
  const std::shared_ptr<Known> known = known_[id];
  lock.unlock();
  std::call_once(known->once, [&] {
    known->survey = make();
    known->is_done = !known->survey.is_unread;
    const std::scoped_lock relock(mutex_);
    if (!known->is_done) known_.erase(id);
  });
  return {known, &known->survey};
}

}  // namespace perdure::guest
