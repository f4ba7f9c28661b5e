#pragma once

#include <cstddef>
#include <cstdint>

/// What a node and its stubs agree on. Both come from one binary, so it needs no version.
///
/// They take turns. The stub fills the Mailbox and makes a system call that its filter passes to
/// the node, which fills the Mailbox and answers. A Loan lets it do without the node for a while.
/// The program shares the stub's address space and can do all that the stub can, so the node treats
/// the mailbox as the program's own words.
namespace perdure::stub {

/// The stub serves PERDURE_SYS_TRACE itself, and drops a message longer than this.
inline constexpr std::size_t trace_bytes_max = 64 << 10;

/// Below wherever Linux puts the stack and the vDSO. CMakeLists.txt links the stub here.
inline constexpr std::uint64_t code_address = 0x6f00'0000'0000;
/// The page before, whose system calls the filter takes for the program's.
inline constexpr std::uint64_t vdso_address = code_address - 0x1000;
inline constexpr std::uint64_t code_bytes_max = 0x10000;
/// Each of the stub's threads has a Shared, this far from the one before.
inline constexpr std::uint64_t shared_address = code_address + code_bytes_max;
inline constexpr std::uint64_t shared_spacing = 0x10000;
inline constexpr std::uint64_t threads_max = 2048;

/// The stub's descriptors. `shared_fd` is closed once mapped, and `tracker_fd` takes its place.
inline constexpr int channel_fd = 0;
inline constexpr int lifeline_fd = 1;
inline constexpr int trace_fd = 2;
/// The node's end of the channel. It borrows this when it has files to send, and so needs only one
/// descriptor for each stub.
inline constexpr int sender_fd = 3;
inline constexpr int shared_fd = 4;
inline constexpr int tracker_fd = 4;
/// Files to map arrive on the channel, are numbered from here, and last for that turn.
inline constexpr int first_file_fd = 5;
/// The filter's listener, until the first turn. A byte on the channel says that it is there.
inline constexpr int listener_fd = first_file_fd;
inline constexpr std::size_t files_per_turn_max = 32;

/// SIGUSR1.
inline constexpr int interrupt_signal = 10;

/// Up to `rflags`, in the order of a Linux signal frame's `gregs`.
struct Registers {
  std::uint64_t r8, r9, r10, r11, r12, r13, r14, r15;
  std::uint64_t rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, rflags;
  std::uint64_t fs_base, gs_base;

  bool operator==(const Registers&) const = default;
};

/// A stub starts with both.
inline constexpr std::uint8_t traps_cpuid = 1;
inline constexpr std::uint8_t traps_rdtsc = 2;

/// One change to the pages from `address` to `address + size`. Whatever becomes writable is also
/// registered for dirty tracking.
struct Command {
  enum class Kind : std::uint8_t {
    map,      ///< Anonymous if `file` is -1, else that descriptor from offset `argument`.
    share,    ///< Like `map` of a descriptor, but stores reach the file.
    unmap,    ///< Holes are fine.
    protect,  ///< To `protection`.
    discard,  ///< MADV_DONTNEED.
    divide,   ///< Into mappings of `argument` bytes, which behave as before.
    join,     ///< Undoes that. Holes are fine.
    move,     ///< To address `argument`. Every page that moves becomes dirty.
    grow,     ///< Extends the mapping that ends at `address`.
    store,    ///< Of `size` bytes, which fill the next slots.
    thread,   ///< Starts one, whose Shared is at `address`.
    trap,     ///< Has no pages. `argument` is the instructions to trap from now on.
    enlarge,  ///< MADV_HUGEPAGE, if the host allows it; or MADV_NOHUGEPAGE if `argument` is 0.
  };

  Kind kind;
  /// Of the pages afterwards.
  std::uint8_t protection;
  std::int32_t file;
  std::uint64_t address;
  std::uint64_t size;
  std::uint64_t argument;
};

inline constexpr std::size_t commands_per_turn_max = 112;

constexpr std::uint64_t slots_for_store(std::uint64_t size) {
  return 1 + (size + sizeof(Command) - 1) / sizeof(Command);
}

/// The stub exits with the step that the host refused, having put the errno value in the mailbox.
enum class Step : std::uint8_t {
  share_memory = 1,
  tie_to_node,
  drop_rights,
  track_writes,
  trap_cpuid,
  trap_rdtsc,
  catch_signals,
  filter_calls,
  listen,
  talk_to_node,
  change_memory,
  start_thread,
};

/// Those before `wall` follow the host's monotonic clock, and those after it the CPU time of this
/// host process. `usage` is getrusage(2).
enum class Clock : std::uint8_t { running, boot, wall, process_cpu, thread_cpu, usage, count };

/// The system call that stands for rdtsc in a guest::CounterPatch. It returns running time. It is
/// below the library's calls, and so takes the vDSO's way for clock reads.
inline constexpr std::uint32_t read_counter_call = 0x5043ff;
/// The same for rdrand and rdseed. It returns 64 random bits.
inline constexpr std::uint32_t draw_call = 0x5043fe;

/// What the stub has done without the node. `size` bytes follow, and are `padded`.
struct Record {
  enum class Kind : std::uint16_t {
    note,    ///< A Note: a clock's reading, a draw, an ID, or the start or end of a wait.
    output,  ///< A write to standard output. Its bytes follow, and its Note is their checksum.
    error,   ///< The same for standard error.
    start,   ///< A KeptStart follows. It has no Note.
  };

  Kind kind;
  std::uint16_t size;
  std::uint32_t repeats;
  std::int64_t value;
};

constexpr std::uint64_t padded(std::uint64_t size) { return (size + 7) & -8ULL; }

/// In one run. Each write counts with the header that outside::Loans takes.
inline constexpr std::uint32_t output_bytes_max = 20 << 10;
inline constexpr std::uint32_t output_header_bytes = 4;
inline constexpr std::uint32_t start_bytes_max = 12 << 10;

inline constexpr std::uint32_t lent_descriptors_max = 64;

/// perdure_start is left to the node for a handle at or past this descriptor.
inline constexpr std::uint32_t lent_handles_max = 256;
/// The room in `Shared::stack` for the XSAVE area of a program that comes by the shortcut.
inline constexpr std::size_t xsave_bytes_max = 4096;

/// Lets the stub end a timed wait by its own timer, since nothing in the image could end it sooner.
struct DozeTerms {
  /// The running time by which the node must hear of the program again.
  std::int64_t until;
  /// No result is ready, and `resumes` and `away_ns` are as perdure_collect would give them.
  std::uint32_t may_collect;
  /// If the run begins as a poll returns with nothing, the same poll would find nothing again.
  std::uint32_t may_repeat_poll;
  std::uint64_t resumes;
  std::int64_t away_ns;
};

/// Lets the stub answer perdure_start, and keep the requests until it stops.
struct StartTerms {
  std::int64_t next_call;
  /// How many calls are sure to be accepted.
  std::uint64_t calls_left;
  /// A bit for each descriptor that is a handle.
  std::uint64_t handles[lent_handles_max / 64];
};

/// One such perdure_start. Its requests follow, and then their bytes. Each pointer in a request is
/// an offset from the first request.
struct KeptStart {
  std::int64_t first_call;
  /// The registers that the system call was made with.
  std::uint64_t rip, requests, count, calls;
};

/// Lets the stub serve some system calls without the node, for one turn.
struct Loan {
  enum class Mode : std::uint8_t {
    record,    ///< The stub fills `Shared::records`, for the log.
    replay,    ///< The node has filled it with notes, and the stub hands them out.
    unlogged,  ///< For a parallel process.
  };

  Mode mode;
  /// A bit for each Clock that may be read afresh.
  std::uint32_t lent;
  /// Bytes of `Shared::records`.
  std::uint32_t room;
  std::uint32_t used;
  /// In a replay, how many of the next note's values have been given.
  std::uint32_t taken;
  /// For getpid(2), gettid(2) and getppid(2). 0 leaves that to the node.
  std::int32_t process_id, thread_id, parent_id;
  /// A Streak that has lasted this long ends in a stop. The node may lower it during the run.
  std::int64_t streak_ns_max;
  /// To add to the host's clock.
  std::int64_t offsets[static_cast<std::size_t>(Clock::count)];
  std::int64_t resident_kib;
  /// The reading of `Clock::usage` from which that is too old.
  std::int64_t usage_until;
  /// What getrusage(2) gives as system time. It is no reading, since the kernel knows it.
  std::int64_t system_ns;
  /// A bit for each descriptor whose writes may go to `Shared::output` afresh.
  std::uint64_t output_descriptors;
  std::uint64_t error_descriptors;
  /// Of `output_bytes_max` and `start_bytes_max`.
  std::uint32_t output_bytes;
  std::uint32_t start_bytes;
  /// XSAVE's mask. While it is 0, the library's calls are made as system calls.
  std::uint64_t xsave_features;
  DozeTerms doze;
  StartTerms start;
};

/// Whose turn it is. Whoever has it passes it on, once it has written the rest of the Mailbox.
///
/// A stub that dozes has described its system call as for a stop, but has not rung. Keeping only
/// the lowest bit takes the turn from one that dozes, and forbids any other to begin.
enum Turn : std::uint32_t { nodes_turn = 0, stubs_turn = 1, dozing = 2, may_doze = 3 };

inline constexpr std::uint64_t heap_slack_bytes = 4 << 20;

struct Mailbox {
  // From the node, before the stub starts.
  std::uint32_t change_user;
  std::uint32_t uid;
  std::uint32_t gid;
  /// From Linux, as any thread but the first starts.
  std::int32_t thread_id;

  /// A Turn, and the futex on which the stub dozes.
  std::uint32_t turn;
  std::uint32_t holds_listener;

  // From the node, at each turn.
  std::uint32_t command_count;
  std::uint32_t has_files;
  /// Whether to run the program after the commands, or to report back at once.
  std::uint32_t resume;
  /// An `interrupt_signal` without this is stale, or a stranger's.
  std::uint32_t interrupt_wanted;

  // From the stub, at each stop.
  std::int32_t signal;
  std::int32_t signal_code;
  /// The address of a fault. For a system call, its AUDIT_ARCH value.
  std::uint64_t signal_detail;
  /// Of a fault: the CPU's number for it, and its error code.
  std::uint32_t trap_number;
  std::uint32_t trap_error;
  /// Where in `Shared::stack` Linux has put the program's XSAVE area, and takes it back from.
  std::uint64_t xsave_offset;
  /// So many of `commands` hold copies of the program's memory, laid out as stores are.
  std::uint32_t excerpt_slots;
  /// It has dozed in this turn.
  std::uint32_t has_dozed;
  /// If not 0, the running time from which the system call's timeout counts.
  std::int64_t wait_began_at;

  // From the stub, as it exits.
  Step failed_step;
  std::int32_t failed_errno;

  /// The program's brk(2) heap. The stub itself lowers the end, which allocators do in thousands of
  /// small steps, and the node takes the pages away at the next stop.
  std::uint64_t heap_start;
  std::uint64_t heap_end;
  /// If not 0, pages stay mapped up to here, and the stub moves the end either way within
  /// `heap_slack_bytes` of it.
  std::uint64_t heap_room_end;

  Loan loan;
  Registers registers;
  Command commands[commands_per_turn_max];
};

/// Readings of one clock with no other record between them.
struct Streak {
  Clock clock;
  std::uint32_t length;
  /// `Loan::used` after its last note, or 0.
  std::uint32_t end;
  std::int64_t began_at;
};

/// See clock_cache.h. Each array has the monotonic clock, and then the wall clock.
struct ClockCache {
  struct Rate {
    std::int64_t window_began_at;
    std::uint32_t reads_in_window;
    /// How often a reading may be used again, and how often the last still may.
    std::uint16_t reuses;
    std::uint16_t reuses_left;
  };

  Rate rates[2];
  std::uint64_t valid_in_epoch;
  // All threads use these in the first thread's.
  std::uint64_t epoch;
  std::int64_t latest[2];
  std::uint32_t is_timer_set;
  std::uint32_t has_shared_memory;
};

/// What the stub, which has no data of its own, remembers from one system call to the next.
struct State {
  /// While it is in the shortcut.
  std::uint64_t programs_rsp;
  Streak streak;
  ClockCache clock_cache;
  std::uint32_t counter_traps;
  /// The timer that bounds the delay of kept starts is set.
  std::uint32_t is_timer_set;
  /// So many more go to the node at once, since the program has computed after one.
  std::uint32_t prompt_starts_left;
  /// By the thread's CPU clock.
  std::int64_t first_start_kept_at;
  /// The last poll or epoll_wait, if the node found nothing ready for it: its number and its first
  /// arguments, or zeros, and its `struct pollfd`s.
  std::uint64_t idle_poll[4];
  std::uint64_t idle_descriptors[16];
};

inline constexpr std::size_t probes_max = 64;

/// What a guest::ProbePatch uses. Images hold its address, so that and its layout are fixed.
struct ProbeCounters {
  /// The program's, while it is in a prologue.
  std::uint64_t rax, rcx;
  /// While this is 0, every probe traps. The node may clear it during a run.
  std::uint64_t may_pass;
  /// How many more passes each probe allows.
  std::uint64_t left[probes_max];
};

/// The stub's signal stack is shared too, so vector registers are copied only when needed.
struct Shared {
  alignas(4096) Mailbox mailbox;
  alignas(4096) ProbeCounters probes;
  State state;
  alignas(8) char records[(36 << 10) - sizeof(ProbeCounters) - sizeof(State)];
  alignas(4096) char stack[16 << 10];
};
static_assert(sizeof(Mailbox) <= 4096 && sizeof(Shared) <= shared_spacing);

}  // namespace perdure::stub
