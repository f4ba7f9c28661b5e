// Real programs, with just enough of a kernel to start the C library.

#include <elf.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <cstdio>
#include <random>

#include "guest/loader.h"
#include "tests/guest/fixture.h"

namespace perdure::guest {
namespace {

using ::testing::HasSubstr;

Path subject(std::string_view kind) { return Path(SUBJECTS) / kind; }

std::string native_output(const std::string& command) {
  FILE* pipe = ::popen(command.c_str(), "r");
  std::string output = must(read_all(::fileno(pipe)));
  EXPECT_EQ(::pclose(pipe), 0);
  return output;
}

class ProgramTest : public GuestTest {
 protected:
  Result<LoadedProgram> try_load(std::string_view bytes, std::vector<std::string> arguments = {}) {
    const MappableFile program = pin(bytes);
    std::optional<MappableFile> interpreter;
    if (const auto path = TRY(interpreter_of(program.content))) {
      interpreter = pin(TRY(read_file(*path)));
    }
    Startup startup{"/bin/subject", std::move(arguments), {"COLOUR=blue"}, 1234, 1234};
    startup.random.fill('r');
    return load_program(*space, program, interpreter, startup);
  }

  void load(std::string_view kind, std::vector<std::string> arguments) {
    must(try_load(must(read_file(subject(kind))), std::move(arguments)));
    output.clear();
    status.reset();
  }

  std::string refusal_of(std::string_view bytes) {
    const Result<LoadedProgram> loaded = try_load(bytes);
    EXPECT_EQ(error_of(loaded), ENOEXEC);
    return loaded ? "" : loaded.error().message;
  }

  void serve(const Stop& stop) {
    if (stop.kind == Stop::Kind::interrupted) return;
    if (stop.kind == Stop::Kind::timestamp) return space->answer_timestamp(1);
    ASSERT_EQ(stop.kind, Stop::Kind::system_call)
        << "signal " << stop.signal << "; " << space->lost().value_or(Error{}).message;
    const Result<std::uint64_t> result = serve_call(space->registers());
    space->registers().rax = result ? *result : -result.error().code;
  }

  void run_to_exit() {
    while (!status) ASSERT_NO_FATAL_FAILURE(serve(run()));
  }

  /// Runs for a random time, or to a random system call.
  void run_a_little() {
    for (std::uint64_t calls = 1 + random() % 20; calls > 0 && !status; --calls) {
      space->resume();
      if (random() % 4 == 0) {
        const Instant until = std::chrono::steady_clock::now() + 1us * (random() % 100);
        while (std::chrono::steady_clock::now() < until) {
        }
        space->interrupt();
      }
      const Stop stop = await_stop();
      ASSERT_NO_FATAL_FAILURE(serve(stop));
      if (stop.kind == Stop::Kind::interrupted) return void(++interruptions);
    }
  }

  void churn_through_crashes(std::string_view kind) {
    const std::string rounds = "1500";
    const std::string expected = native_output(subject(kind).string() + " churn " + rounds);
    load(kind, {"subject", "churn", rounds});
    int restores = 0;
    while (!status) {
      ASSERT_NO_FATAL_FAILURE(run_a_little());
      checkpoint();
      if (random() % 3 != 0) continue;
      crash_and_restore();
      ++restores;
    }
    EXPECT_EQ(output, expected);
    EXPECT_GT(restores, 100);
    EXPECT_GT(interruptions, 0);
  }

  std::string output;
  std::optional<int> status;
  std::mt19937_64 random{1};
  int interruptions = 0;

 private:
  Result<std::uint64_t> serve_call(Registers& r) {
    switch (r.rax) {
      case SYS_write:
        output += read(r.rsi, r.rdx);
        return r.rdx;
      case SYS_exit_group:
        status = static_cast<int>(r.rdi);
        return 0;
      case SYS_arch_prctl:
        r.fs_base = r.rsi;
        return 0;
      case SYS_brk:
        if (heap_ == 0) heap_ = heap_end_ = map_pages(1024);
        if (r.rdi >= heap_ && r.rdi - heap_ < 1024 * page_bytes) heap_end_ = r.rdi;
        return heap_end_;
      case SYS_mmap:
        return memory().map(
            {r.rdi, r.rsi, static_cast<int>(r.rdx),
             (r.r10 & MAP_FIXED) != 0 ? Placement::fixed : Placement::anywhere,
             (r.r10 & MAP_ANONYMOUS) != 0 ? std::nullopt : std::optional(file(r.r8)), r.r9});
      case SYS_munmap:
        TRY(memory().unmap(r.rdi, r.rsi));
        return 0;
      case SYS_mprotect:
        TRY(memory().protect(r.rdi, r.rsi, static_cast<int>(r.rdx)));
        return 0;
      case SYS_madvise:
        TRY(memory().discard(r.rdi, r.rsi));
        return 0;
      case SYS_mremap:
        return memory().remap(r.rdi, r.rsi, r.rdx, static_cast<int>(r.r10), r.r8);
      default:
        return serve_file_call(r);
    }
  }

  /// The dynamic loader reads only the start of each library, and then maps it.
  Result<std::uint64_t> serve_file_call(const Registers& r) {
    switch (r.rax) {
      case SYS_openat:
        files_.push_back(pin(TRY(read_file(TRY(memory().read_string(r.rsi, PATH_MAX))))));
        return first_file + files_.size() - 1;
      case SYS_read:
      case SYS_pread64: {
        const std::string bytes =
            TRY(read_at(file(r.rdi).content.fd, r.rax == SYS_read ? 0 : r.r10, r.rdx));
        TRY(memory().write(r.rsi, bytes));
        return bytes.size();
      }
      case SYS_fstat:
      case SYS_newfstatat: {
        if (r.rdi - first_file >= files_.size()) return fail(ENOENT);
        struct stat facts{};
        ::fstat(file(r.rdi).content.fd, &facts);
        TRY(memory().write_value(r.rax == SYS_fstat ? r.rsi : r.rdx, facts));
        return 0;
      }
      case SYS_close:
        return 0;
      default:
        return fail(ENOSYS);
    }
  }

  [[nodiscard]] const MappableFile& file(std::uint64_t fd) const {
    return files_.at(fd - first_file);
  }

  static constexpr std::uint64_t first_file = 3;
  std::vector<MappableFile> files_;
  Address heap_ = 0;
  Address heap_end_ = 0;
};

class EachLinking : public ProgramTest, public ::testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(, EachLinking,
                         ::testing::Values("static", "static_pie", "dynamic", "dynamic_pie"),
                         [](const auto& test) { return test.param; });

TEST_P(EachLinking, AProgramStartsWithWhatItWasGiven) {
  load(GetParam(), {"subject", "", "two words"});

  run_to_exit();

  EXPECT_EQ(output,
            "[subject][][two words] env=blue path=/bin/subject random=rrrrrrrrrrrrrrrr uid=1234 "
            "vdso=6efffffff000 tls=42 bss=0 avx2=1 avx512=0\n");
  EXPECT_EQ(status, 7);
}

TEST_P(EachLinking, HundredsOfCrashesAtRandomInstructionsChangeNothing) {
  churn_through_crashes(GetParam());
}

TEST_F(ProgramTest, AUserWithoutRootCanSaveAndRestore) {
  if (::geteuid() != 0) GTEST_SKIP() << "every other test has shown it";
  const std::string program = must(read_file(subject("static")));
  const std::string expected = native_output(subject("static").string() + " churn 50");
  space.reset();
  launcher.reset();

  const auto as_nobody = [&] {
    INVARIANT(::setgid(65534) == 0 && ::setuid(65534) == 0);
    launcher = must(Launcher::create());
    space = must(AddressSpace::create(*launcher, {}));
    must(try_load(program, {"subject", "churn", "50"}));
    while (!status && !HasFailure()) {
      run_a_little();
      checkpoint();
      crash_and_restore();
    }
    ::_exit(output == expected ? 0 : 1);
  };
  EXPECT_EXIT(as_nobody(), ::testing::ExitedWithCode(0), "");
}

TEST_F(ProgramTest, AForkAndItsOriginalBothFinishAsOneWould) {
  const std::string expected = native_output(subject("dynamic_pie").string() + " churn 100");
  load("dynamic_pie", {"subject", "churn", "100"});
  for (int i = 0; i < 200; ++i) serve(run());
  checkpoint();
  run_a_little();
  const std::string before = output;

  auto copy = must(space->fork(*launcher, {}, [&](FileId id) { return blob_store.files.at(id); }));

  for (int each = 0; each < 2; ++each) {
    checkpoint();
    crash_and_restore();
    run_to_exit();
    EXPECT_EQ(std::exchange(output, before), expected);
    status.reset();
    std::swap(space, copy);
  }
}

TEST_F(ProgramTest, LoadingReplacesWhatWasThere) {
  const Address old_page = must(memory().map({0x20'0000'0000, page_bytes, read_write}));
  must(memory().write(old_page, "old"));

  load("static", {"subject"});

  EXPECT_EQ(memory().layout().find(old_page), nullptr);
}

TEST_F(ProgramTest, AFileThatIsNotAnX8664ExecutableIsRefusedByName) {
  const std::string good = must(read_file(subject("static")));
  const auto with = [&](std::size_t offset, int byte) {
    std::string bytes = good;
    bytes[offset] = static_cast<char>(byte);
    return bytes;
  };

  EXPECT_THAT(refusal_of(""), HasSubstr("not an ELF"));
  EXPECT_THAT(refusal_of("MZ and so on"), HasSubstr("not an ELF"));
  EXPECT_THAT(refusal_of(with(EI_CLASS, ELFCLASS32)), HasSubstr("32-bit"));
  EXPECT_THAT(refusal_of(with(offsetof(Elf64_Ehdr, e_machine), EM_AARCH64)), HasSubstr("ARM64"));
  EXPECT_THAT(refusal_of(with(offsetof(Elf64_Ehdr, e_type), ET_REL)), HasSubstr("Link it"));
  EXPECT_THAT(refusal_of(good.substr(0, 30)), HasSubstr("cut short"));
  EXPECT_THAT(refusal_of(good.substr(0, 9000)), HasSubstr("cut short"));
}

TEST_F(ProgramTest, DamagedHeadersAreLoadedOrRefusedAndNeverLoseTheHostProcess) {
  const std::string good = must(read_file(subject("dynamic_pie")));
  const MappableFile program = pin(good);
  const MappableFile interpreter = pin(must(read_file(*must(interpreter_of(program.content)))));
  int refusals = 0;
  for (int round = 0; round < 3000; ++round) {
    std::string headers = good.substr(0, 800);
    for (int i = 0; i < 4; ++i) headers[random() % headers.size()] = static_cast<char>(random());
    must(write_at(program.content.fd, 0, headers));

    refusals += load_program(*space, program, interpreter, {}) ? 0 : 1;

    ASSERT_FALSE(space->lost()) << space->lost()->message;
  }
  EXPECT_GT(refusals, 100);
}

TEST_F(ProgramTest, TooManyArgumentsAreRefusedBeforeAnythingChanges) {
  const Address page = map_pages(1);

  const auto loaded =
      try_load(must(read_file(subject("static"))), {std::string(argument_bytes_max, 'x')});

  EXPECT_EQ(error_of(loaded), E2BIG);
  EXPECT_NE(memory().layout().find(page), nullptr);
}

}  // namespace
}  // namespace perdure::guest
