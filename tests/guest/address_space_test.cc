#include <gmock/gmock.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "guest/host/host_check.h"
#include "guest/saved.pb.h"
#include "perdure/abi.h"
#include "stub/executable.h"
#include "stub/linux.h"
#include "tests/guest/fixture.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using ::testing::Not;

constexpr std::string_view system_call = "\x0f\x05";
/// inc %rbx; jmp back
constexpr std::string_view count_for_ever = "\x48\xff\xc3\xeb\xfb";
/// Saved programs hold this, so it must never move.
constexpr std::uint64_t vdso_clock_gettime = 0x700;
constexpr std::size_t xmm0_offset = 160;

class AddressSpaceTest : public GuestTest {
 protected:
  Registers& registers() { return space->registers(); }

  std::string host_file(std::string_view name) {
    return must(read_file(fmt::format("/proc/{}/{}", space->host_pid(), name)));
  }

  /// Has the program make a system call from the stub's own code.
  Stop call_from_stub(long number, std::array<std::uint64_t, 4> arguments) {
    registers() = {.r10 = arguments[3],
                   .rdi = arguments[0],
                   .rsi = arguments[1],
                   .rdx = arguments[2],
                   .rax = static_cast<std::uint64_t>(number),
                   .rip = stub::code_address + stub::executable().find(system_call)};
    return run();
  }
};

TEST(HostCheck, ThisMachinePasses) {
  const std::vector<HostCheck> checks = check_host();

  EXPECT_EQ(checks.size(), 4);
  for (const HostCheck& check : checks) EXPECT_TRUE(check.ok) << check.remedy;
}

TEST_F(AddressSpaceTest, ASystemCallStopsWithItsArgumentsAndGoesOnWithItsResult) {
  load_code("\x0f\x05\x48\x89\xc7\x0f\x05");  // syscall; mov %rax, %rdi; syscall
  registers().rax = SYS_getpid;
  registers().r9 = 6;

  EXPECT_EQ(run().kind, Stop::Kind::system_call);
  EXPECT_EQ(registers().rax, SYS_getpid);
  EXPECT_EQ(registers().r9, 6);
  registers().rax = 77;
  run();
  EXPECT_EQ(registers().rdi, 77);
}

TEST_F(AddressSpaceTest, SegmentBasesAndVectorRegistersCanBeSwapped) {
  // mov %fs:0, %rdi; mov %gs:0, %rsi; movq %xmm0, %rdx; movq %rdi, %xmm0; syscall
  load_code(
      "\x64\x48\x8b\x3c\x25\0\0\0\0\x65\x48\x8b\x34\x25\0\0\0\0"
      "\x66\x48\x0f\x7e\xc2\x66\x48\x0f\x6e\xc7\x0f\x05"s);
  const Address page = map_pages(1);
  must(memory().write_value(page, std::array<std::uint64_t, 2>{11, 22}));
  registers().fs_base = page;
  registers().gs_base = page + 8;
  std::string vectors = space->vector_state();
  vectors[xmm0_offset] = 33;
  must(space->set_vector_state(vectors));

  run();

  EXPECT_EQ(registers().rdi, 11);
  EXPECT_EQ(registers().rsi, 22);
  EXPECT_EQ(registers().rdx, 33);
  EXPECT_EQ(registers().fs_base, page);
  EXPECT_EQ(space->vector_state()[xmm0_offset], 11);
}

TEST_F(AddressSpaceTest, VectorStateThatTheCpuWouldRefuseIsRefusedFirst) {
  const std::string good = space->vector_state();

  EXPECT_EQ(error_of(space->set_vector_state(good + "x")), EINVAL);
  for (const std::size_t offset : {27, 519, 520}) {
    std::string bad = good;
    bad[offset] = 0x40;
    EXPECT_EQ(error_of(space->set_vector_state(bad)), EINVAL) << offset;
  }
}

TEST_F(AddressSpaceTest, TheProgramsOwnFaultsAreStops) {
  const std::vector<std::pair<std::string, int>> cases = {
      {"\x8a\x04\x25\x08\0\0\0"s, SIGSEGV},  // mov 8, %al
      {"\xf4", SIGSEGV},                     // hlt
      {"\x31\xc9\xf7\xf1", SIGFPE},          // xor %ecx, %ecx; div %ecx
      {"\x0f\x0b", SIGILL},                  // ud2
      {"\xcc", SIGTRAP},                     // int3
  };
  for (const auto& [code, signal] : cases) {
    load_code(code);
    const Stop stop = run();
    EXPECT_EQ(stop.kind, Stop::Kind::fault);
    EXPECT_EQ(stop.signal, signal);
  }

  registers().rip = 8;
  EXPECT_EQ(run().address, 8);
}

TEST_F(AddressSpaceTest, TheTimestampCounterIsTheOwnersToAnswer) {
  for (const std::string instruction : {"\x0f\x31", "\x0f\x01\xf9"}) {
    load_code(instruction + std::string(system_call));

    ASSERT_EQ(run().kind, Stop::Kind::timestamp);
    space->answer_timestamp(5ULL << 32 | 9);

    ASSERT_EQ(run().kind, Stop::Kind::system_call);
    EXPECT_EQ(registers().rax, 9);
    EXPECT_EQ(registers().rdx, 5);
  }
}

TEST_F(AddressSpaceTest, CpuidHidesWhatCannotBeReplayed) {
  const auto cpuid = [&](std::uint32_t leaf) {
    load_code("\x0f\xa2\xcc");  // cpuid; int3
    registers().rax = leaf;
    registers().rcx = 0;
    run();
    return registers();
  };

  EXPECT_EQ(cpuid(1).rcx >> 28 & 7, 0b011) << "avx and f16c, without rdrand";
  EXPECT_EQ(cpuid(1).rbx >> 24, 0) << "the core's number";
  EXPECT_EQ(cpuid(7).rbx & ~(1U << 9), 1 << 3 | 1 << 5 | 1 << 8) << "bmi1, avx2 and bmi2";
  EXPECT_EQ(cpuid(7).rcx, 0) << "rdpid";
}

TEST_F(AddressSpaceTest, CpuidAnswersFromTheImageAfterARestore) {
  load_code("\x0f\xa2\xcc");
  checkpoint();
  SavedAddressSpace state;
  state.ParseFromString(saved);
  state.mutable_cpu()->set_answers(3, 1234);  // ebx of leaf 0
  saved = state.SerializeAsString();

  crash_and_restore();
  run();

  EXPECT_EQ(registers().rbx, 1234);
}

TEST_F(AddressSpaceTest, AnInterruptStopsAComputationAndCpuTimeIsCounted) {
  load_code(count_for_ever);
  const Duration before = space->host_cpu_time();
  space->resume();
  while (space->host_cpu_time() < before + 20ms) ASSERT_FALSE(await_stop(1ms));

  space->interrupt();

  EXPECT_EQ(await_stop().kind, Stop::Kind::interrupted);
  EXPECT_GT(registers().rbx, 0);
}

TEST_F(AddressSpaceTest, MoreProcessorsRunTogetherWhileTheMapChanges) {
  // lock incq (%rdi); 1: cmpq $3, (%rdi); jne 1b; rdtsc; 2: jmp 2b
  load_code("\xf0\x48\xff\x07\x48\x83\x3f\x03\x75\xfa\x0f\x31\xeb\xfe");
  registers().rdi = map_pages(1);
  std::vector<std::unique_ptr<Processor>> processors;
  for (int i = 0; i < 3; ++i) {
    Processor& processor = *processors.emplace_back(must(space->add_processor()));
    processor.registers() = registers();
    processor.resume();
    must(memory().write(map_pages(1), "x"));
  }

  for (const auto& processor : processors) {
    pollfd readable{.fd = space->wake_fd(), .events = POLLIN};
    while (!processor->has_rung() && ::poll(&readable, 1, 120'000) == 1) space->listen();
    ASSERT_EQ(processor->take_stop().value().kind, Stop::Kind::timestamp);
    processor->answer_timestamp(0);
    processor->resume();
  }
  for (const auto& processor : processors) {
    EXPECT_EQ(processor->halt().kind, Stop::Kind::interrupted);
  }
}

TEST_F(AddressSpaceTest, AnInterruptNeverStopsAClockReadInsideTheStubNorIsLost) {
  // 1: call *%r12; inc %rbx; cmp $500, %rbx; jne 1b; 2: jmp 2b
  load_code("\x41\xff\xd4\x48\xff\xc3\x48\x81\xfb\xf4\x01\0\0\x75\xf1\xeb\xfe"s);
  const Address page = map_pages(1);
  const Registers start{.r8 = 8,
                        .r9 = 9,
                        .r10 = 10,
                        .r12 = stub::vdso_address + vdso_clock_gettime,
                        .rdi = CLOCK_MONOTONIC,
                        .rsi = page,
                        .rdx = 11,
                        .rsp = page + page_bytes,
                        .rip = registers().rip};
  for (int round = 0; round < 300; ++round) {
    registers() = start;
    space->lend({.lent = 1, .room = sizeof(stub::Shared::records), .streak_ns_max = INT64_MAX}, {});
    space->resume();
    std::this_thread::sleep_for(1us * round);
    space->interrupt();

    ASSERT_EQ(await_stop().kind, Stop::Kind::interrupted);
    const Registers& now = registers();
    ASSERT_LT(now.rip, stub::code_address);
    ASSERT_LE(start.rsp - now.rsp, 8);
    ASSERT_EQ(std::tie(now.r8, now.r9, now.r10, now.rdi, now.rsi, now.rdx),
              std::tie(start.r8, start.r9, start.r10, start.rdi, start.rsi, start.rdx));
    const std::string records = space->end_loan();
    std::uint64_t readings = 0;
    for (std::size_t next = 0; next < records.size(); next += sizeof(stub::Record))
      readings += 1 + reinterpret_cast<const stub::Record*>(&records[next])->repeats;
    ASSERT_LE(readings - now.rbx, 1);
  }
}

TEST_F(AddressSpaceTest, AnInterruptNeverStopsALibraryCallInsideTheStubNorIsLost) {
  // 1: mov %r13, %rax; call *%r12; jmp 1b
  load_code("\x4c\x89\xe8\x41\xff\xd4\xeb\xf8");
  const Registers start{.r8 = 8,
                        .r12 = PERDURE_ENTRY_ADDRESS,
                        .r13 = PERDURE_SYS_TRACE,
                        .r15 = 15,
                        .rbx = 3,
                        .rsp = map_pages(1) + page_bytes,
                        .rip = registers().rip};
  for (int round = 0; round < 300; ++round) {
    registers() = start;
    space->lend({}, {});
    space->resume();
    std::this_thread::sleep_for(1us * round);
    space->interrupt();

    ASSERT_EQ(await_stop().kind, Stop::Kind::interrupted);
    const Registers& now = registers();
    ASSERT_LT(now.rip, stub::code_address);
    ASSERT_LE(start.rsp - now.rsp, 8);
    ASSERT_EQ(std::tie(now.r8, now.r12, now.r13, now.r15, now.rbx),
              std::tie(start.r8, start.r12, start.r13, start.r15, start.rbx));
  }
}

// A replay may go the other way than the run that it repeats.
TEST_F(AddressSpaceTest, ALibraryCallStopsAlikeByTheShortcutAndByASignal) {
  // movq %rbx, %xmm3; call *%r12; movq %xmm3, %rbx; syscall
  load_code("\x66\x48\x0f\x6e\xdb\x41\xff\xd4\x66\x48\x0f\x7e\xdb\x0f\x05");
  const Registers start{.r9 = 9,
                        .r12 = PERDURE_ENTRY_ADDRESS,
                        .rbx = 0x1234,
                        .rax = PERDURE_SYS_CANCEL,
                        .rsp = map_pages(1) + page_bytes,
                        .rip = registers().rip};
  const auto run = [&](bool has_shortcut) {
    registers() = start;
    has_shortcut ? space->lend({}, {}) : void(space->end_loan());
    space->resume();
    EXPECT_EQ(await_stop().kind, Stop::Kind::system_call);
    const Registers at_call = registers();
    std::string vectors = space->vector_state();
    constexpr std::size_t xmm3_offset = 160 + 3 * 16;
    EXPECT_EQ(std::exchange(vectors[xmm3_offset], 0x56), 0x34);
    EXPECT_TRUE(space->set_vector_state(vectors));
    space->resume();
    EXPECT_EQ(await_stop().kind, Stop::Kind::system_call);
    EXPECT_EQ(registers().rbx, 0x1256);
    return std::pair(at_call, registers());
  };

  EXPECT_TRUE(run(true) == run(false));
}

TEST_F(AddressSpaceTest, ABadAddressToResumeAtFaultsTheProgramAfterALibraryCall) {
  registers() = {.rax = PERDURE_SYS_CANCEL, .rip = PERDURE_ENTRY_ADDRESS};
  space->lend({}, {});
  space->resume();
  ASSERT_EQ(await_stop().kind, Stop::Kind::system_call);

  registers().rip = 1ULL << 60;
  space->resume();

  EXPECT_EQ(await_stop().signal, SIGSEGV);
  EXPECT_EQ(registers().rip, 1ULL << 60);
}

TEST_F(AddressSpaceTest, AnInterruptThatLosesTheRaceWithATrapIsForgotten) {
  load_code("\x0f\x05\x0f\x05");
  space->resume();
  pollfd readable{.fd = space->wake_fd(), .events = POLLIN};
  ::poll(&readable, 1, -1);

  space->interrupt();

  EXPECT_EQ(await_stop().kind, Stop::Kind::system_call);
  EXPECT_EQ(run().kind, Stop::Kind::system_call);
}

TEST_F(AddressSpaceTest, SignalsFromTheHostNeverReachTheProgram) {
  load_code("\x0f\x05\xeb\xfc");  // syscall; jmp back
  for (int signal = 1; signal <= 64; ++signal) {
    if (signal == SIGKILL || signal == SIGSTOP) continue;
    registers().rax = SYS_getpid;
    ::kill(space->host_pid(), signal);
    space->resume();
    ::kill(space->host_pid(), signal);
    ASSERT_EQ(await_stop().kind, Stop::Kind::system_call) << signal;
  }
}

TEST_F(AddressSpaceTest, AFreezeOfTheHostProcessOnlyDelaysIt) {
  load_code("\x0f\x05\x0f\x05");
  run();
  ::kill(space->host_pid(), SIGSTOP);
  ::waitpid(space->host_pid(), nullptr, WUNTRACED);

  space->resume();
  EXPECT_FALSE(await_stop(1ms));
  ::kill(space->host_pid(), SIGCONT);

  EXPECT_EQ(await_stop().kind, Stop::Kind::system_call);
}

TEST_F(AddressSpaceTest, AFreezeNeitherLosesNorRepeatsAStop) {
  load_code("\x48\xff\xc3\x0f\x05\xeb\xf9");  // inc %rbx; syscall; jmp back
  const auto freeze = [&] {
    ::kill(space->host_pid(), SIGSTOP);
    ::waitpid(space->host_pid(), nullptr, WUNTRACED);
  };
  for (std::uint64_t round = 1; round <= 50; ++round) {
    registers().rax = SYS_getpid;
    space->resume();
    pollfd readable{.fd = space->wake_fd(), .events = POLLIN};
    ::poll(&readable, 1, -1);

    freeze();
    EXPECT_FALSE(space->poll()) << "it withdrew its ring";
    ::kill(space->host_pid(), SIGCONT);
    ASSERT_EQ(await_stop().kind, Stop::Kind::system_call);

    freeze();
    ::kill(space->host_pid(), SIGCONT);
    if (round % 2 == 0) {
      ASSERT_FALSE(await_stop(1ms));
    }
    ASSERT_EQ(registers().rbx, round);
  }
}

TEST_F(AddressSpaceTest, AStubThatNeverAnswersIsLostRatherThanAwaited) {
  ::kill(space->host_pid(), SIGSTOP);

  EXPECT_EQ(error_of(memory().write(map_pages(1), "x")), ESRCH);

  EXPECT_EQ(await_stop().kind, Stop::Kind::lost);
  EXPECT_THAT(space->lost()->message, HasSubstr("frozen"));
}

TEST_F(AddressSpaceTest, AHostKillIsALossWhetherRunningOrStopped) {
  for (const bool running : {true, false}) {
    space = must(AddressSpace::create(*launcher, {}));
    load_code(count_for_ever);
    if (running) space->resume();

    ::kill(space->host_pid(), SIGKILL);

    EXPECT_EQ(await_stop().kind, Stop::Kind::lost);
    EXPECT_EQ(error_of(memory().read_bytes(registers().rip, 1)), ESRCH);
  }
}

TEST_F(AddressSpaceTest, ASaveThatRacesWithAKillFailsOrIsWhole) {
  const std::string bytes(page_bytes, 'x');
  for (int round = 0; round < 500; ++round) {
    space = must(AddressSpace::create(*launcher, {}));
    must(memory().write(map_pages(1), bytes));
    ::kill(space->host_pid(), SIGKILL);
    const Instant until = std::chrono::steady_clock::now() + 200ns * round;
    while (std::chrono::steady_clock::now() < until) {
    }

    image::Snapshot snapshot;
    if (!space->save(snapshot)) continue;

    ASSERT_EQ(snapshot.added.size(), 1);
    ASSERT_TRUE(snapshot.added[0].second.starts_with(bytes));
  }
}

TEST_F(AddressSpaceTest, TheHostProcessHoldsNothingOfTheNodes) {
  const Fd secret(::dup(STDERR_FILENO));
  space = must(AddressSpace::create(*launcher, {.uid = 4321, .gid = 4321}));
  load_code(system_call);
  run();

  const std::filesystem::directory_iterator fds(fmt::format("/proc/{}/fd", space->host_pid()));
  EXPECT_EQ(std::distance(begin(fds), end(fds)), stub::first_file_fd);
  EXPECT_THAT(host_file("maps"), Not(HasSubstr("[vdso]")));
  EXPECT_THAT(host_file("maps"), Not(HasSubstr("[stack]")));
  EXPECT_EQ(::getpgid(space->host_pid()), space->host_pid());
  if (::geteuid() == 0) {
    EXPECT_THAT(host_file("status"), HasSubstr("Uid:\t4321\t4321\t4321"));
  }
}

TEST_F(AddressSpaceTest, TheHostProcessIsNeverRoot) {
  EXPECT_THAT(host_file("status"), Not(HasSubstr("Uid:\t0\t")));
}

TEST_F(AddressSpaceTest, TheStubsCodeIsNoWayToTheHost) {
  const std::vector<std::pair<long, std::array<std::uint64_t, 4>>> calls = {
      {SYS_getppid, {}},
      {SYS_openat, {}},
      {SYS_clone, {SIGCHLD}},
      {SYS_prctl, {0}},
      {SYS_close, {stub::lifeline_fd}},
      {SYS_close_range, {stub::lifeline_fd, stub::lifeline_fd}},
      {SYS_sendto, {stub::lifeline_fd}},
      {SYS_sendto, {stub::sender_fd}},
      {SYS_recvmsg, {stub::trace_fd}},
      {SYS_ioctl, {stub::tracker_fd, 0}},
      {SYS_madvise, {0, 0, MADV_MERGEABLE}},
      {SYS_mmap, {0, 0, 0, MAP_SHARED | MAP_ANONYMOUS}},
  };
  for (const auto& [number, arguments] : calls) {
    ASSERT_EQ(call_from_stub(number, arguments).kind, Stop::Kind::system_call) << number;
    EXPECT_EQ(registers().rax, number);
  }
}

TEST_F(AddressSpaceTest, AProgramThatStartsAHostThreadOfItsOwnIsLost) {
  EXPECT_EQ(call_from_stub(SYS_clone, {stub::thread_flags}).kind, Stop::Kind::lost);
  EXPECT_THAT(space->lost()->message, HasSubstr("tampered"));
}

TEST_F(AddressSpaceTest, AProgramThatEndsItsOwnStubIsLost) {
  EXPECT_EQ(call_from_stub(SYS_exit_group, {}).kind, Stop::Kind::lost);
}

TEST_F(AddressSpaceTest, ATraceCallSendsOneMessageWithoutStopping) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
  const Fd lab(ends[0]);
  const Fd trace(ends[1]);

  for (const int socket : {trace.get(), -1}) {
    space = must(AddressSpace::create(*launcher, {.trace = socket}));
    load_code(
        "\x0f\x05\xcc"
        "hello");  // syscall; int3
    registers().rax = PERDURE_SYS_TRACE;
    registers().rdi = registers().rip + 3;
    registers().rsi = 5;

    EXPECT_EQ(run().signal, SIGTRAP);
    EXPECT_EQ(registers().rax, 0);
  }

  std::array<char, 16> message{};
  EXPECT_EQ(::recv(lab.get(), message.data(), message.size(), MSG_DONTWAIT), 5);
  EXPECT_STREQ(message.data(), "hello");
}

TEST_F(AddressSpaceTest, AProcessOutlivesTheThreadThatStartedIt) {
  std::thread([&] { space = must(AddressSpace::create(*launcher, {})); }).join();

  load_code(system_call);

  EXPECT_EQ(run().kind, Stop::Kind::system_call);
}

TEST_F(AddressSpaceTest, AComputingProcessDiesWithItsNode) {
  space.reset();
  launcher.reset();
  std::array<int, 2> ends{};
  ASSERT_EQ(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends.data()), 0);
  const Fd watcher(ends[0]);
  Fd trace(ends[1]);

  const pid_t node = ::fork();
  if (node == 0) {
    launcher = must(Launcher::create());
    space = must(AddressSpace::create(*launcher, {.trace = trace.get()}));
    load_code(count_for_ever);
    space->resume();
    ::raise(SIGKILL);
  }
  trace = Fd();
  ::waitpid(node, nullptr, 0);

  pollfd closed{.fd = watcher.get(), .events = POLLIN};
  EXPECT_EQ(::poll(&closed, 1, 120'000), 1) << "the stub still holds the trace socket";
}

}  // namespace
}  // namespace perdure::guest
