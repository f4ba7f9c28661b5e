#include "guest/loader.h"

#include <elf.h>
#include <sys/mman.h>

#include "guest/code/elf_file.h"

namespace perdure::guest {
namespace {

/// Where Linux puts a position-independent program when it does not randomise.
constexpr Address program_base = 0x5555'5555'4000;
constexpr std::uint64_t initial_rflags = 0x202;
constexpr std::uint64_t clock_ticks_per_second = 100;
/// What a signal frame needs beside its vector registers.
constexpr std::uint64_t signal_frame_bytes = 1024;
constexpr std::string_view platform = "x86_64";

/// An ELF file, and how far from its linked addresses it lies.
struct Placed {
  const ElfFile& elf;
  const MappableFile& file;
  std::uint64_t displacement = 0;
};

/// The displacement that puts `elf` at `start`, or as little below it as its alignment allows.
std::uint64_t displace_to(const ElfFile& elf, Address start) {
  return elf.position_independent ? (start - elf.span.start) & ~(elf.alignment - 1) : 0;
}

/// The end of a segment's last page from the file, where its zeros begin.
struct Tail {
  Range bytes;
  int protection = 0;
};

Result<> map_segments(Memory& memory, const Placed& placed, std::vector<Tail>& tails) {
  for (const ElfFile::Segment& segment : placed.elf.segments) {
    const Address start = segment.address + placed.displacement;
    const Address file_end = start + segment.file_size;
    const Address end = page_ceil(start + segment.memory_size);
    Mapping mapping{.address = page_floor(start),
                    .protection = segment.protection,
                    .placement = Placement::fixed};
    if (segment.file_size > 0) {
      Mapping from_file = mapping;
      from_file.size = file_end - mapping.address;
      from_file.file = placed.file;
      from_file.offset = page_floor(segment.file_offset);
      TRY(memory.map(from_file));
      mapping.address = page_ceil(file_end);
      if (segment.memory_size > segment.file_size && file_end < mapping.address) {
        tails.push_back({{file_end, mapping.address}, segment.protection});
      }
    }
    mapping.size = end - mapping.address;
    if (mapping.size > 0) TRY(memory.map(mapping));
  }
  return {};
}

std::vector<FilePart> parts_of(const Placed& placed) {
  std::vector<FilePart> parts;
  for (const ElfFile::Segment& segment : placed.elf.segments) {
    if (segment.file_size == 0) continue;
    const std::uint64_t start = page_floor(segment.file_offset);
    parts.push_back({page_floor(segment.address + placed.displacement), start,
                     segment.file_offset + segment.file_size - start});
  }
  return parts;
}

Result<> clear_tail(Memory& memory, const Tail& tail) {
  const bool writable = (tail.protection & PROT_WRITE) != 0;
  const Address page = page_floor(tail.bytes.start);
  if (!writable) TRY(memory.protect(page, page_bytes, PROT_WRITE));
  TRY(memory.write(tail.bytes.start, std::string(tail.bytes.size(), '\0')));
  if (!writable) TRY(memory.protect(page, page_bytes, tail.protection));
  return {};
}

std::uint64_t argument_bytes(const Startup& startup) {
  std::uint64_t size = startup.path.size() + 1;
  for (const auto* list : {&startup.arguments, &startup.environment}) {
    for (const std::string& text : *list) size += text.size() + 1 + sizeof(Address);
  }
  return size;
}

std::string_view bytes_of(const std::vector<std::uint64_t>& words) {
  return {reinterpret_cast<const char*>(words.data()), words.size() * sizeof(std::uint64_t)};
}

/// The top of the first stack, as the x86-64 psABI lays it out: argc, argv, envp and the auxiliary
/// vector, and above them what they point to.
class FirstStack {
 public:
  /// `auxiliary` holds the pairs that point to nothing on the stack.
  FirstStack(const Startup& startup, std::vector<std::uint64_t> auxiliary)
      : texts_start_(stack_range.end - argument_bytes(startup) - room_for_the_rest),
        auxiliary_(std::move(auxiliary)) {
    const Address random = add_text({startup.random.data(), startup.random.size()});
    const Address platform_name = add_text(platform);
    pointers_.push_back(startup.arguments.size());
    arguments = add_list(startup.arguments);
    environment = add_list(startup.environment);
    const Address path = add_text(startup.path);
    auxiliary_.insert(auxiliary_.end(),
                      {AT_RANDOM, random, AT_PLATFORM, platform_name, AT_EXECFN, path, AT_NULL, 0});
  }

  [[nodiscard]] std::string_view auxiliary_vector() const { return bytes_of(auxiliary_); }

  /// Returns the stack pointer.
  Result<Address> write_to(Memory& memory) const {
    std::string bytes(bytes_of(pointers_));
    bytes += auxiliary_vector();
    const Address start = (texts_start_ - bytes.size()) & ~Address{15};
    bytes.resize(texts_start_ - start);
    TRY(memory.write(start, bytes + texts_));
    return start;
  }

  Range arguments;
  Range environment;

 private:
  /// For the random bytes, the platform's name and a closing word of zeros.
  static constexpr std::uint64_t room_for_the_rest = 32;

  Address add_text(std::string_view text) {
    const Address address = texts_start_ + texts_.size();
    texts_.append(text).push_back('\0');
    return address;
  }

  Range add_list(const std::vector<std::string>& list) {
    const Address start = texts_start_ + texts_.size();
    for (const std::string& text : list) pointers_.push_back(add_text(text));
    pointers_.push_back(0);
    return {start, texts_start_ + texts_.size()};
  }

  Address texts_start_;
  std::string texts_;
  std::vector<std::uint64_t> pointers_;
  std::vector<std::uint64_t> auxiliary_;
};

std::vector<std::uint64_t> describe(const AddressSpace& space, const Placed& program,
                                    Address interpreter_base, const Startup& startup) {
  const std::initializer_list<std::array<std::uint64_t, 2>> pairs = {
      {AT_SYSINFO_EHDR, stub::vdso_address},
      {AT_MINSIGSTKSZ, space.vector_state().size() + signal_frame_bytes},
      {AT_HWCAP, space.cpu().cpuid(1, 0)[3]},
      {AT_HWCAP2, 0},
      {AT_PAGESZ, page_bytes},
      {AT_CLKTCK, clock_ticks_per_second},
      {AT_PHDR, program.elf.headers_address + program.displacement},
      {AT_PHENT, sizeof(Elf64_Phdr)},
      {AT_PHNUM, program.elf.header_count},
      {AT_BASE, interpreter_base},
      {AT_FLAGS, 0},
      {AT_ENTRY, program.elf.entry + program.displacement},
      {AT_UID, startup.uid},
      {AT_EUID, startup.uid},
      {AT_GID, startup.gid},
      {AT_EGID, startup.gid},
      {AT_SECURE, 0},
  };
  std::vector<std::uint64_t> words;
  for (const auto& pair : pairs) words.insert(words.end(), pair.begin(), pair.end());
  return words;
}

Result<ElfFile> parse_interpreter(const std::string& path,
                                  const std::optional<MappableFile>& file) {
  if (!file) return fail(ENOEXEC, "it needs the interpreter {}", path);
  Result<ElfFile> elf = ElfFile::parse(file->content);
  if (elf) return elf;
  return fail(elf.error().code, "its interpreter {} cannot run: {}", path, elf.error().message);
}

/// Maps the stack, the program and its interpreter. Writes come after all the mappings, so that the
/// stub is woken only once.
Result<> map_all(Memory& memory, const Placed& program, const std::optional<Placed>& interpreter) {
  TRY(memory.unmap(user_range.start, user_range.size()));
  TRY(memory.map(
      {.address = stack_range.start,
       .size = stack_range.size(),
       .protection = PROT_READ | PROT_WRITE | (program.elf.executable_stack ? PROT_EXEC : 0),
       .placement = Placement::fixed}));
  std::vector<Tail> tails;
  TRY(map_segments(memory, program, tails));
  if (interpreter) TRY(map_segments(memory, *interpreter, tails));
  for (const Tail& tail : tails) TRY(clear_tail(memory, tail));
  return {};
}

}  // namespace

Result<std::optional<std::string>> interpreter_of(const image::PinnedFile& program) {
  return TRY(ElfFile::parse(program)).interpreter;
}

Result<LoadedProgram> load_program(AddressSpace& space, const MappableFile& program,
                                   const std::optional<MappableFile>& interpreter,
                                   const Startup& startup) {
  if (argument_bytes(startup) > argument_bytes_max) {
    return fail(E2BIG, "its arguments and environment take {} bytes, and the most is {}",
                argument_bytes(startup), argument_bytes_max);
  }
  const ElfFile elf = TRY(ElfFile::parse(program.content));
  const Placed main{elf, program, displace_to(elf, program_base)};
  ElfFile loader_elf;
  std::optional<Placed> loader;
  if (elf.interpreter) {
    loader_elf = TRY(parse_interpreter(*elf.interpreter, interpreter));
    loader.emplace(loader_elf, *interpreter,
                   displace_to(loader_elf, placement_top - loader_elf.span.size()));
  }

  TRY(map_all(space.memory(), main, loader));
  const FirstStack stack(startup,
                         describe(space, main, loader ? loader->displacement : 0, startup));
  const Address stack_pointer = TRY(stack.write_to(space.memory()));

  const Placed& first = loader ? *loader : main;
  space.registers() = {
      .rsp = stack_pointer, .rip = first.elf.entry + first.displacement, .rflags = initial_rflags};
  space.reset_vector_state();
  return LoadedProgram{elf.span.end + main.displacement,
                       std::string(stack.auxiliary_vector()),
                       parts_of(main),
                       loader ? parts_of(*loader) : std::vector<FilePart>(),
                       stack.arguments,
                       stack.environment};
}

}  // namespace perdure::guest
