#include "guest/code/loaded_code.h"

#include <Zydis/Zydis.h>
#include <elf.h>

#include <algorithm>
#include <cstring>
#include <vector>

#include "guest/code/cpuid_sites.h"
#include "guest/code/elf_file.h"
#include "guest/code/random_sites.h"
#include "guest/code/trapped_instructions.h"
#include "guest/code/unwinding_index.h"
#include "guest/memory/memory.h"
#include "image/lazy_file.h"

namespace perdure::guest {
namespace {

constexpr std::size_t finds_max = 4096;
constexpr std::uint64_t function_bytes_max = 512 << 10;

/// The places in `code` of an opcode's bytes, which may be no instruction.
std::vector<std::size_t> find_all(std::string_view code, std::string_view opcode) {
  std::vector<std::size_t> places;
  // Its last byte is much the rarer.
  for (std::size_t last = code.find(opcode.back(), 1); last != std::string_view::npos;
       last = code.find(opcode.back(), last + 1)) {
    if (code[last - 1] == opcode.front()) places.push_back(last - 1);
  }
  return places;
}

/// An ELF file in a program's memory, and one piece of its code.
class LoadedElf {
 public:
  /// Empty unless the code is where its file's headers would put it.
  static std::optional<LoadedElf> find(Memory& memory, Address start, std::uint64_t offset,
                                       std::string_view code) {
    // Some linkers put each segment a page further on than it is in the file.
    constexpr std::uint64_t shift_max = 16 * page_bytes;
    for (std::uint64_t shift = 0; shift <= shift_max; shift += page_bytes) {
      LoadedElf elf(memory, start, code);
      if (elf.read_headers(start - offset - shift, offset)) return elf;
    }
    return std::nullopt;
  }

  [[nodiscard]] bool has_unwinding_index() const { return unwinding_index_ != 0; }

  [[nodiscard]] bool has_cpuid_at(std::size_t place) const {
    return has_unwinding_index() ? decode_at(place) == ZYDIS_MNEMONIC_CPUID
                                 : is_cpuid_at(code_, place);
  }

  [[nodiscard]] bool has_draw_at(std::size_t place) const {
    if (place >= code_bytes_) return false;
    if (!has_unwinding_index()) return is_prefixed_opcode_at(code_, place);
    const ZydisMnemonic found = decode_at(place);
    return found == ZYDIS_MNEMONIC_RDRAND || found == ZYDIS_MNEMONIC_RDSEED;
  }

  /// BoringSSL and AWS-LC, when built for FIPS 140, hash their code as it lies in memory, and abort
  /// with these words if it has changed. They ask cpuid before they draw.
  [[nodiscard]] bool checks_own_code() const {
    return std::ranges::any_of(constants_, [&](Range range) {
      return memory_.read_bytes(range.start, std::min(range.size(), 2 * CodeSurvey::code_bytes_max))
          .value_or("")
          .contains("FIPS integrity test");
    });
  }

 private:
  LoadedElf(Memory& memory, Address start, std::string_view code)
      : memory_(memory), start_(start), code_(code) {}

  bool read_headers(Address base, std::uint64_t offset) {
    const Result<Elf64_Ehdr> header = memory_.read_value<Elf64_Ehdr>(base);
    if (!header || std::memcmp(header->e_ident, ELFMAG, SELFMAG) != 0) return false;
    std::vector<Elf64_Phdr> parts(header->e_phnum);
    if (!memory_.read(base + header->e_phoff, parts.data(), parts.size() * sizeof parts[0]))
      return false;
    const auto first = std::ranges::find(parts, PT_LOAD, &Elf64_Phdr::p_type);
    if (first == parts.end()) return false;
    for (const Elf64_Phdr& part : parts) {
      const Address address = base + part.p_vaddr - page_floor(first->p_vaddr);
      if (part.p_type == PT_GNU_EH_FRAME) unwinding_index_ = address;
      if (part.p_type != PT_LOAD || (part.p_flags & PF_W) != 0) continue;
      constants_.push_back({address, address + part.p_filesz});
      if ((part.p_flags & PF_X) != 0 && page_floor(address) == start_ &&
          page_floor(part.p_offset) == offset) {
        code_bytes_ = address + part.p_filesz - start_;
      }
    }
    return code_bytes_ > 0;
  }

  /// Of the instruction that holds this byte. It is invalid unless that is sure.
  [[nodiscard]] ZydisMnemonic decode_at(std::size_t place) const {
    const std::optional<Range> function = find_function(
        start_ + place, unwinding_index_,
        [&](Address address) { return memory_.read_value<std::int32_t>(address).value_or(0); });
    if (!function || function->start < start_ || function->size() > function_bytes_max)
      return ZYDIS_MNEMONIC_INVALID;
    ZydisDecoder decoder{};
    ::ZydisDecoderInit(&decoder, ZYDIS_MACHINE_MODE_LONG_64, ZYDIS_STACK_WIDTH_64);
    ZydisDecodedInstruction last{};
    for (std::size_t next = function->start - start_; next <= place; next += last.length) {
      if (!ZYAN_SUCCESS(::ZydisDecoderDecodeInstruction(&decoder, nullptr, &code_[next],
                                                        code_.size() - next, &last))) {
        return ZYDIS_MNEMONIC_INVALID;
      }
    }
    return last.mnemonic;
  }

  Memory& memory_;
  Address start_;
  std::string_view code_;
  /// How much of that belongs to the segment. A loader may first map a whole file as code.
  std::uint64_t code_bytes_ = 0;
  Address unwinding_index_ = 0;
  /// The segments that are not writable.
  std::vector<Range> constants_;
};

/// Whether `patch_random_sites` has done all that is to be done.
bool is_surveyed(HostProcess& host, const Region& code, const image::PinnedFile& file,
                 CodeRole role) {
  // A large one may be lazy in a replay.
  if (role == CodeRole::static_program || file.size >= image::LazyFile::large_bytes_min)
    return false;
  const auto survey = host.survey_of(code.file->id, file);
  return survey->covers({code.file->offset, code.file->offset + 1}) &&
         (role == CodeRole::library || !survey->may_ask_cpuid());
}

}  // namespace

Result<> patch_loaded_code(HostProcess& host, Memory& memory, const Region& code,
                           std::uint64_t offset, const image::PinnedFile* file, CodeRole role) {
  if (code.range.size() > CodeSurvey::code_bytes_max ||
      (file != nullptr && is_surveyed(host, code, *file, role))) {
    return {};
  }
  // To read a file through the program's memory would map all those pages there.
  const Result<std::string> bytes = file != nullptr
                                        ? file->read(code.file->offset, code.range.size())
                                        : memory.read_bytes(code.range.start, code.range.size());
  if (!bytes) return host.lose({EIO, "cannot read code that the program maps"});
  std::vector<std::size_t> places = find_all(*bytes, random_opcode);
  std::erase_if(places, [&](std::size_t place) {
    const std::size_t operand = place + random_opcode.size();
    return operand == bytes->size() || !names_random_register((*bytes)[operand]);
  });
  if (places.empty() || places.size() > finds_max) return {};

  const std::optional<LoadedElf> elf = LoadedElf::find(memory, code.range.start, offset, *bytes);
  if (!elf) return {};
  const bool may_be_fooled = !elf->has_unwinding_index() && file != nullptr;
  const image::Ranges data = may_be_fooled ? ElfFile::data_sections(*file) : image::Ranges();
  std::erase_if(places, [&](std::size_t place) {
    return !elf->has_draw_at(place) ||
           (may_be_fooled &&
            image::overlaps_any(data, {code.file->offset + place, code.file->offset + place + 1}));
  });
  if (places.empty()) return {};
  const auto is_cpuid = [&](std::size_t place) { return elf->has_cpuid_at(place); };
  if (role == CodeRole::library ? std::ranges::any_of(find_all(*bytes, cpuid_instruction), is_cpuid)
                                : elf->checks_own_code()) {
    return {};
  }
  for (const std::size_t place : places)
    TRY(make_fault(host, memory, code.range.start + place, code.protection));
  return {};
}

}  // namespace perdure::guest
