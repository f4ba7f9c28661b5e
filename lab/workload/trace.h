#pragma once

// What the planner traces. It works in steps: it waits, takes in what has happened, decides, traces
// one message, and only then acts. A message is a Step, its Outcomes and its Issues. They are
// plain structs, because the planner must stay small and the checker reads millions in place.

#include <cstdint>
#include <span>
#include <string_view>

namespace perdure::lab::trace {

inline constexpr std::uint16_t version = 2;
inline constexpr std::size_t message_bytes_max = 64 << 10;

enum class Op : std::uint8_t {
  read,
  append,
  overwrite,
  /// A new file, named after the call.
  create,
  /// The file that call number `object` created.
  remove,
  /// A shared file, made if it is missing.
  open_file,
  /// Renames a shared file over its previous generation.
  rotate,
  open_queue,
  enqueue,
  dequeue,
  dequeue_wait,
  open_account,
  transfer,
  lease_acquire,
  lease_renew,
  lease_release,
  probe,
  journal,
};

[[nodiscard]] constexpr bool is_lease_call(Op op) {
  return op == Op::lease_acquire || op == Op::lease_renew || op == Op::lease_release;
}

enum class ServerKind : std::uint8_t { storage, queue, ledger };

struct ServerId {
  std::uint16_t number = 0;
  ServerKind kind = ServerKind::storage;
  std::uint8_t unused = 0;
  friend auto operator<=>(const ServerId&, const ServerId&) = default;
};

/// A call about to be started. With its process and its step's state hash, it gives every byte of
/// the request: see request.h.
struct Issue {
  enum Flag : std::uint8_t {
    /// One of the mix, as opposed to the opens, probes and tidying that go with it.
    offered = 1,
    /// Made under a lease that the process has let run out on purpose.
    lapsed = 2,
    /// A journal write that shows that the process has resumed.
    resuming = 4,
  };

  /// The process's own count of its calls, from 0.
  std::uint32_t call = 0;
  Op op = Op::probe;
  std::uint8_t flags = 0;
  std::uint16_t unused = 0;
  ServerId server;
  /// The process's own numbers for handles, from 1 and never reused.
  std::uint32_t handle = 0;
  std::uint32_t opens = 0;
  /// Which file, queue, paying account or lease.
  std::uint32_t object = 0;
  /// The account that is paid, or the generation of a process's own queue.
  std::uint32_t other = 0;
  /// Of the payload, or to read.
  std::uint32_t size = 0;
  /// An offset, cents or a term. For a journal write, what the journal is first trimmed to.
  std::int64_t number = 0;
  std::uint64_t token = 0;
  /// The running time at which it should have been started.
  std::int64_t due_ns = 0;

  [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }
  /// The lease that it is made under. For a call about a lease, the token is an argument instead.
  [[nodiscard]] std::uint64_t guard_token() const { return is_lease_call(op) ? 0 : token; }
};

struct Outcome {
  enum Flag : std::uint16_t {
    /// Not the call's outcome: it goes on.
    timed_out = 1,
    effect_unknown = 2,
  };

  std::uint32_t call = 0;
  std::uint16_t error = 0;
  std::uint16_t flags = 0;
  /// The result's first two numbers.
  std::int64_t first = 0;
  std::int64_t second = 0;
  /// Of all its numbers and strings: see `result_digest`.
  std::uint64_t digest = 0;

  [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }
  bool operator==(const Outcome&) const = default;
};

/// What a step takes in, besides its outcomes.
struct Inputs {
  std::int64_t running_ns = 0;
  /// Fresh random bytes mixed with the wall clock, or 0 in a step that read neither. The costs of
  /// a solver's new solutions are added.
  std::uint64_t entropy = 0;
  std::uint32_t resumes = 0;
  /// 1 once the process has been told to drain, and otherwise 2 if it has seen an upgrade wait.
  std::uint32_t stopping = 0;
};

struct Step {
  enum Flag : std::uint16_t {
    /// Its handles are open, and it begins to offer calls.
    started = 1,
    /// It has just learned of a resume, so it has caught up.
    resumed = 2,
    /// The journal write that followed its latest resume has been acknowledged.
    ready = 4,
    /// Its last step: every call has its outcome.
    drained = 8,
    /// It spent one burst of CPU.
    burst = 16,
    /// The first of a new release, which carries on from the last step of the one before.
    upgraded = 32,
    /// It does nothing at all until its next step, which may be long in coming.
    resting = 64,
  };

  std::uint16_t version = trace::version;
  std::uint16_t flags = 0;
  std::uint32_t process = 0;
  /// From 0. It numbers the stream, so that a missing message shows.
  std::uint32_t number = 0;
  std::uint16_t outcome_count = 0;
  std::uint16_t issue_count = 0;
  /// The state hash that the previous step left.
  std::uint64_t before = 0;
  Inputs inputs;
  /// The sum of the digests of the working set's pages, kept up as they are rewritten.
  std::uint64_t heap_tally = 0;
  /// In a step that read the memory: what it really held, less what it should. 0 if intact.
  std::uint64_t heap_error = 0;
  std::uint32_t heap_kib = 0;
  /// How many KiB of memory this step read for `heap_error`.
  std::uint32_t read_kib = 0;
  /// Unless a result comes, its next step is not due before this running time. It may be 0.
  std::int64_t idle_until_ns = 0;

  [[nodiscard]] bool has(Flag flag) const { return (flags & flag) != 0; }

  // These three are for a Step at the head of a whole message.
  [[nodiscard]] std::span<const Outcome> outcomes() const {
    return {reinterpret_cast<const Outcome*>(this + 1), outcome_count};
  }
  [[nodiscard]] std::span<const Issue> issues() const {
    return {reinterpret_cast<const Issue*>(outcomes().data() + outcome_count), issue_count};
  }
  [[nodiscard]] std::string_view bytes() const {
    return {reinterpret_cast<const char*>(this),
            sizeof(Step) + outcome_count * sizeof(Outcome) + issue_count * sizeof(Issue)};
  }
};

/// Null unless `message`, which must be aligned to 8 bytes, is a whole step of this version.
[[nodiscard]] const Step* parse_step(std::string_view message);

/// The state hash of a process that has not yet taken a step.
[[nodiscard]] std::uint64_t first_state(std::uint32_t process);
/// The state hash once a step has taken in its inputs.
[[nodiscard]] std::uint64_t next_state(std::uint64_t before, const Inputs& inputs,
                                       std::span<const Outcome> outcomes);

/// No result of the planner's calls has more than one string. An audit table keeps only its hash64,
/// so that is what this takes: of the empty string if there is none.
[[nodiscard]] std::uint64_t result_digest(std::span<const std::int64_t> numbers,
                                          std::uint64_t string_hash);

[[nodiscard]] std::string_view name_of(Op op);
/// Whether a server gives it a completion record and a row in its audit table.
[[nodiscard]] constexpr bool is_server_write(Op op) {
  return op != Op::read && op != Op::probe && op != Op::journal;
}

}  // namespace perdure::lab::trace
