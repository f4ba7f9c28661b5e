// What a program's file starts with.

#include <elf.h>
#include <sys/mman.h>

#include "base/file.h"
#include "guest/loader.h"
#include "kernel/exec/script_line.h"
#include "tests/fuzz/target.h"

namespace perdure::fuzz {
namespace {

/// Whatever the loader accepts, the host must accept too: a lost address space is retried.
bool load_elf(std::string_view input) {
  static const auto launcher = guest::Launcher::create().value();
  static const auto space = guest::AddressSpace::create(*launcher, {}).value();
  const Fd file(::memfd_create("fuzz", MFD_CLOEXEC));
  INVARIANT(write_all(file.get(), input).has_value());
  const guest::MappableFile program{FileId{1, 1}, {file.get(), input.size()}};

  const auto interpreter = guest::interpreter_of(program.content);
  if (!interpreter) {
    INVARIANT(interpreter.error().code == ENOEXEC);
    return false;
  }
  const auto loader = *interpreter ? std::optional(program) : std::nullopt;
  const auto loaded = guest::load_program(*space, program, loader, {.path = "/fuzz"});
  std::ignore = space->memory().read_bytes(guest::stack_range.start, 1);
  INVARIANT(!space->lost());
  return loaded.has_value();
}

std::string make_elf(std::uint16_t type, std::uint64_t base, bool has_interpreter) {
  struct File {
    Elf64_Ehdr header;
    std::array<Elf64_Phdr, 4> segments;
    std::array<char, 8> interpreter{"/ld.so"};
  };
  constexpr std::uint64_t size = sizeof(File);
  const File file{
      .header = {.e_ident = {ELFMAG0, 'E', 'L', 'F', ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
                 .e_type = type,
                 .e_machine = EM_X86_64,
                 .e_version = EV_CURRENT,
                 .e_entry = base,
                 .e_phoff = offsetof(File, segments),
                 .e_ehsize = sizeof(Elf64_Ehdr),
                 .e_phentsize = sizeof(Elf64_Phdr),
                 .e_phnum = static_cast<std::uint16_t>(has_interpreter ? 4 : 3)},
      .segments = {{{PT_LOAD, PF_R | PF_X, 0, base, base, size, size, 4096},
                    {PT_LOAD, PF_R | PF_W, 16, base + 0x2010, base, 64, 0x3000, 4096},
                    {PT_GNU_STACK, PF_R | PF_W},
                    {PT_INTERP, PF_R, offsetof(File, interpreter), 0, 0, 7, 7, 1}}}};
  return {reinterpret_cast<const char*>(&file), sizeof file};
}

Seeds elf_seeds() { return {make_elf(ET_EXEC, 0x400000, false), make_elf(ET_DYN, 0, true)}; }

const Registration elf("elf", {load_elf, elf_seeds, 3000});

bool read_script_line(std::string_view input) {
  const auto words = kernel::parse_script_line(input.substr(0, kernel::script_line_bytes_max));
  if (!words || words->empty()) return false;
  INVARIANT(words->size() <= 2 && !words->front().contains(' '));
  for (const std::string& word : *words) {
    INVARIANT(!word.empty() && !word.contains('\0') && !word.contains('\n'));
  }
  // The interpreter's whole name, and not what fitted.
  const std::string_view after =
      input.substr(input.find(words->front(), 2) + words->front().size());
  INVARIANT(after.empty() || std::string_view(" \t\n\0", 4).contains(after.front()));
  return true;
}

Seeds script_seeds() {
  return {"#!/bin/sh\necho\n", "#! /usr/bin/env \tpython3 -u \n",
          "#!/" + std::string(kernel::script_line_bytes_max - 8, 'a') + "\n"};
}

const Registration script_line("script_line", {read_script_line, script_seeds});

}  // namespace
}  // namespace perdure::fuzz
