#include "guest/code/elf_file.h"

#include <elf.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <climits>

namespace perdure::guest {
namespace {

/// As in Linux.
constexpr std::size_t headers_bytes_max = 64 << 10;
/// Far above any real program, and low enough that a displaced one still fits in user memory.
constexpr std::uint64_t span_bytes_max = 1ULL << 43;
constexpr std::uint64_t alignment_max = 1 << 30;

std::unexpected<Error> damaged(std::string_view how) {
  return fail(ENOEXEC, "it is a damaged ELF file: {}. Build or copy it again", how);
}

bool holds(const image::PinnedFile& file, std::uint64_t offset, std::uint64_t size) {
  return offset <= file.size && size <= file.size - offset;
}

std::string name_of_machine(int machine) {
  switch (machine) {
    case EM_AARCH64:
      return "ARM64";
    case EM_RISCV:
      return "RISC-V";
    case EM_PPC64:
      return "POWER";
    default:
      return fmt::format("ELF machine type {}", machine);
  }
}

Result<Elf64_Ehdr> read_header(const image::PinnedFile& file) {
  constexpr std::string_view way_out = "Perdure runs programs built for x86-64";
  Elf64_Ehdr header{};
  const std::string bytes = TRY(file.read(0, sizeof header));
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header);

  if (!bytes.starts_with(ELFMAG)) return fail(ENOEXEC, "it is not an ELF executable");
  if (header.e_ident[EI_CLASS] == ELFCLASS32) {
    return fail(ENOEXEC, "it is a 32-bit program. {}", way_out);
  }
  if (bytes.size() < sizeof header) return damaged("it is cut short");
  if (header.e_ident[EI_DATA] != ELFDATA2LSB) {
    return fail(ENOEXEC, "it is built for a big-endian machine. {}", way_out);
  }
  if (header.e_machine != EM_X86_64) {
    return fail(ENOEXEC, "it is built for {}. {}", name_of_machine(header.e_machine), way_out);
  }
  if (header.e_type != ET_EXEC && header.e_type != ET_DYN) {
    return fail(ENOEXEC, "it is an object or core file, not an executable. Link it first");
  }
  return header;
}

template <typename Header>
Result<std::vector<Header>> read_table(const image::PinnedFile& file, std::uint64_t offset,
                                       std::size_t count) {
  const std::size_t size = count * sizeof(Header);
  if (!holds(file, offset, size)) return damaged("it is cut short");
  const std::string bytes = TRY(file.read(offset, size));
  std::vector<Header> headers(count);
  bytes.copy(reinterpret_cast<char*>(headers.data()), size);
  return headers;
}

Result<std::vector<Elf64_Phdr>> read_program_headers(const image::PinnedFile& file,
                                                     const Elf64_Ehdr& header) {
  const std::size_t size = header.e_phnum * sizeof(Elf64_Phdr);
  if (header.e_phentsize != sizeof(Elf64_Phdr) || size == 0 || size > headers_bytes_max) {
    return damaged("its program headers have the wrong size");
  }
  return read_table<Elf64_Phdr>(file, header.e_phoff, header.e_phnum);
}

Result<std::string> read_interpreter(const image::PinnedFile& file, const Elf64_Phdr& header) {
  if (header.p_filesz > PATH_MAX || !holds(file, header.p_offset, header.p_filesz)) {
    return damaged("its interpreter's name is too long or cut short");
  }
  std::string path = TRY(file.read(header.p_offset, header.p_filesz));
  const std::size_t end = path.find('\0');
  if (end == 0 || end == std::string::npos) return damaged("it does not name its interpreter");
  path.resize(end);
  return path;
}

Result<ElfFile::Segment> check_segment(const image::PinnedFile& file, const Elf64_Phdr& header) {
  if (header.p_filesz > 0 && !holds(file, header.p_offset, header.p_filesz)) {
    return damaged("it is cut short");
  }
  if (header.p_filesz > header.p_memsz) return damaged("a segment is smaller than its contents");
  if (header.p_filesz > 0 && header.p_offset % page_bytes != header.p_vaddr % page_bytes) {
    return damaged("a segment is misaligned");
  }
  if (header.p_vaddr > placement_top || header.p_memsz > placement_top - header.p_vaddr) {
    return damaged("a segment lies outside user memory");
  }
  const int protection = ((header.p_flags & PF_R) != 0 ? PROT_READ : 0) |
                         ((header.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
                         ((header.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
  return ElfFile::Segment{header.p_vaddr, header.p_memsz, header.p_offset, header.p_filesz,
                          protection};
}

Result<Range> check_span(const ElfFile& elf) {
  if (elf.segments.empty()) return damaged("it has nothing to load");
  Range span{user_range.end, 0};
  for (const ElfFile::Segment& segment : elf.segments) {
    span.start = std::min(span.start, page_floor(segment.address));
    span.end = std::max(span.end, page_ceil(segment.address + segment.memory_size));
  }
  if (span.size() > span_bytes_max ||
      (!elf.position_independent && span.start < user_range.start)) {
    return damaged("a segment lies outside user memory");
  }
  return span;
}

/// Those that a table of symbols places in sections of code.
image::Ranges objects_among_code(const image::PinnedFile& file, const Elf64_Shdr& table,
                                 const std::vector<Elf64_Shdr>& sections) {
  constexpr std::uint64_t symbols_max = 1 << 18;
  const auto symbols = read_table<Elf64_Sym>(
      file, table.sh_offset, std::min(table.sh_size / sizeof(Elf64_Sym), symbols_max));
  if (!symbols) return {};
  image::Ranges objects;
  for (const Elf64_Sym& symbol : *symbols) {
    if (ELF64_ST_TYPE(symbol.st_info) != STT_OBJECT || symbol.st_shndx >= sections.size()) continue;
    const Elf64_Shdr& code = sections[symbol.st_shndx];
    const std::uint64_t offset = code.sh_offset + (symbol.st_value - code.sh_addr);
    if ((code.sh_flags & SHF_EXECINSTR) != 0 && symbol.st_size > 0 &&
        holds(file, offset, symbol.st_size))
      objects.push_back({offset, offset + symbol.st_size});
  }
  return objects;
}

}  // namespace

image::Ranges ElfFile::data_sections(const image::PinnedFile& file) {
  const Result<Elf64_Ehdr> header = read_header(file);
  if (!header || header->e_shentsize != sizeof(Elf64_Shdr)) return {};
  const auto sections = read_table<Elf64_Shdr>(file, header->e_shoff, header->e_shnum);
  if (!sections) return {};
  image::Ranges data;
  for (const Elf64_Shdr& section : *sections) {
    if (section.sh_type == SHT_SYMTAB || section.sh_type == SHT_DYNSYM)
      std::ranges::copy(objects_among_code(file, section, *sections), std::back_inserter(data));
    if ((section.sh_flags & (SHF_ALLOC | SHF_EXECINSTR)) == SHF_ALLOC &&
        section.sh_type != SHT_NOBITS && holds(file, section.sh_offset, section.sh_size)) {
      data.push_back({section.sh_offset, section.sh_offset + section.sh_size});
    }
  }
  return image::unite(std::move(data));
}

Result<ElfFile> ElfFile::parse(const image::PinnedFile& file) {
  const Elf64_Ehdr header = TRY(read_header(file));
  ElfFile elf{.position_independent = header.e_type == ET_DYN,
              .entry = header.e_entry,
              .header_count = header.e_phnum};

  const std::vector<Elf64_Phdr> parts = TRY(read_program_headers(file, header));
  for (const Elf64_Phdr& part : parts) {
    if (part.p_type == PT_INTERP) elf.interpreter = TRY(read_interpreter(file, part));
    if (part.p_type == PT_GNU_EH_FRAME) elf.unwinding_index = part.p_vaddr;
    if (part.p_type == PT_GNU_STACK) elf.executable_stack = (part.p_flags & PF_X) != 0;
    if (part.p_type != PT_LOAD || part.p_memsz == 0) continue;

    elf.segments.push_back(TRY(check_segment(file, part)));
    if (std::has_single_bit(part.p_align)) {
      elf.alignment = std::clamp(part.p_align, elf.alignment, alignment_max);
    }
    if (header.e_phoff - part.p_offset < part.p_filesz) {
      elf.headers_address = part.p_vaddr + (header.e_phoff - part.p_offset);
    }
  }
  elf.span = TRY(check_span(elf));
  return elf;
}

}  // namespace perdure::guest
