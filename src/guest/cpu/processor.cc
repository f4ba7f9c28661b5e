#include "guest/cpu/processor.h"

#include <linux/audit.h>
#include <sys/mman.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "guest/code/cpuid_sites.h"
#include "guest/code/xsave_sites.h"
#include "guest/host/host_process.h"

namespace perdure::guest {

Processor::Processor(HostProcess& host, HostThread& thread, Memory& memory, const CpuModel& cpu,
                     VectorArea vectors)
    : host_(host), thread_(thread), memory_(memory), cpu_(cpu), vectors_(std::move(vectors)) {
  vectors_.reset();
}

void Processor::resume() {
  interrupt_wanted_ = false;
  std::ignore = patch_new_code(host_, memory_);
  memory_.pages().on_resume();
  host_.resume(thread_, registers_);
}

void Processor::interrupt() {
  rouse();
  if (running() && !std::exchange(interrupt_wanted_, true) && !has_rung()) host_.interrupt(thread_);
}

void Processor::rouse() { thread_.rouse(); }

std::optional<std::uint64_t> Processor::dozes_in() const {
  if (!thread_.is_dozing()) return std::nullopt;
  return __atomic_load_n(&thread_.shared().mailbox.registers.rax, __ATOMIC_RELAXED);
}

Stop Processor::halt() {
  interrupt();
  std::ignore = host_.await_stop(thread_);
  return take_stop().value_or(Stop{Stop::Kind::lost});
}

bool Processor::running() const { return thread_.running() && !host_.lost(); }
bool Processor::has_rung() const { return thread_.has_stopped() && !host_.lost(); }

std::optional<Stop> Processor::take_stop() {
  const std::optional<Stop> stop = host_.take_stop(thread_) ? explain_stop() : std::nullopt;
  return host_.lost() ? Stop{Stop::Kind::lost} : stop;
}

Stop Processor::as_fault() const {
  constexpr std::uint32_t page_fault = 14;
  constexpr std::uint32_t page_was_present = 1;
  const stub::Mailbox& mailbox = thread_.shared().mailbox;
  Stop fault{Stop::Kind::fault, mailbox.signal, mailbox.signal_code, mailbox.signal_detail};
  fault.trap_number = mailbox.trap_number;
  fault.trap_error = mailbox.trap_error;
  if (fault.signal == SIGSEGV && fault.trap_number == page_fault) {
    // Whether the host has the page would differ in a replay.
    fault.trap_error &= ~page_was_present;
    if (memory_.accessible(fault.address, 1, PROT_READ) != 0) fault.trap_error |= page_was_present;
  }
  return fault;
}

std::optional<Stop> Processor::explain_stop() {
  const stub::Mailbox& mailbox = thread_.shared().mailbox;
  registers_ = mailbox.registers;
  const Stop fault = as_fault();
  const std::optional<Address> unsupplied = std::exchange(unsupplied_, std::nullopt);

  switch (fault.signal) {
    case SIGSYS:
      if (mailbox.signal_detail != AUDIT_ARCH_X86_64) registers_.rax = ~0ULL;
      return Stop{.kind = Stop::Kind::system_call, .began_at_ns = mailbox.wait_began_at};
    case stub::interrupt_signal:
      return Stop{Stop::Kind::interrupted};
    case SIGSEGV:
      if (fault.code == SEGV_ACCERR && host_.instructions().on_fault(fault.address)) return go_on();
      return fault.code == SI_KERNEL ? explain_protection_fault() : fault;
    case SIGBUS:
      // A page that the map allows has failed through the host's memory, not the program's doing.
      if (fault.code != BUS_ADRALN && fault.code != SI_KERNEL &&
          memory_.accessible(fault.address, 1, PROT_READ) != 0) {
        // Another process may have grown the file. The host's map follows at the next resume.
        if (unsupplied != fault.address) {
          unsupplied_ = fault.address;
          return go_on();
        }
        host_.lose({EIO, "the host could not supply a page of memory"});
      }
      return fault;
    case SIGILL:
      return explain_illegal_instruction();
    case SIGFPE:
    case SIGTRAP:
      return fault;
    default:
      host_.lose_to_tampering();
      return std::nullopt;
  }
}

std::string Processor::next_code() {
  const std::uint64_t size =
      memory_.accessible(registers_.rip, XsaveInstruction::bytes_max, PROT_READ);
  return memory_.read_bytes(registers_.rip, size).value_or("");
}

/// One that the program's own CPU would have run is not its fault.
std::optional<Stop> Processor::explain_illegal_instruction() {
  const Stop fault = as_fault();
  const std::uint64_t lacked =
      cpu_.xsave_layout().features & ~CpuModel::of_this_machine().xsave_layout().features;
  const std::optional<unsigned> set =
      lacked != 0 ? register_set_needed_by(next_code()) : std::nullopt;
  if (!set || (lacked >> *set & 1) == 0) return fault;
  host_.lose(fail_on_this_cpu(fmt::format("lacks the {} registers, which the program uses",
                                          name_of_register_set(*set)))
                 .error());
  return std::nullopt;
}

/// As the program's own CPU would.
std::optional<Stop> Processor::perform(const XsaveInstruction& instruction) {
  using enum XsaveInstruction::Kind;
  constexpr std::uint64_t area_alignment = 64;
  const Stop refusal = as_fault();
  const XsaveLayout layout = cpu_.xsave_layout();
  if (instruction.kind == get_features) {
    if (static_cast<std::uint32_t>(registers_.rcx) != 0) return refusal;
    registers_.rax = static_cast<std::uint32_t>(layout.features);
    registers_.rdx = layout.features >> 32;
  } else {
    if (instruction.address % area_alignment != 0) return refusal;
    const std::uint64_t mask = registers_.rdx << 32 | static_cast<std::uint32_t>(registers_.rax);
    const std::size_t size = layout.bytes_for(mask);
    const std::uint64_t usable = memory_.accessible(
        instruction.address, size, instruction.kind == save ? PROT_WRITE : PROT_READ);
    if (usable < size) {
      const Address address = instruction.address + usable;
      const bool is_mapped = memory_.layout().find(address) != nullptr;
      return Stop{Stop::Kind::fault, SIGSEGV, is_mapped ? SEGV_ACCERR : SEGV_MAPERR, address};
    }
    Result<std::string> area = memory_.read_bytes(instruction.address, size);
    if (!area) return refusal;
    std::string frame = vectors_.get();
    if (instruction.kind == save) {
      layout.save(frame, mask, *area);
      if (!memory_.write(instruction.address, *area)) return refusal;
    } else if (!layout.restore(*area, mask, frame) || !vectors_.set(frame)) {
      return refusal;
    }
  }
  registers_.rip += instruction.size;
  return go_on();
}

/// Trapped and patched instructions arrive as general protection faults, as privileged ones do.
std::optional<Stop> Processor::explain_protection_fault() {
  const std::string code = next_code();

  if (code.starts_with(cpuid_instruction) || code.starts_with(patched_cpuid_instruction)) {
    const CpuModel::Answer answer = cpu_.cpuid(static_cast<std::uint32_t>(registers_.rax),
                                               static_cast<std::uint32_t>(registers_.rcx));
    registers_.rax = answer[0];
    registers_.rbx = answer[1];
    registers_.rcx = answer[2];
    registers_.rdx = answer[3];
    registers_.rip += cpuid_instruction.size();
    host_.instructions().on_trapped(stub::traps_cpuid);
    return go_on();
  }
  if (const std::optional<RandomDraw> draw = RandomDraw::decode(code)) {
    draw_ = *draw;
    return Stop{Stop::Kind::random};
  }
  if (const auto xsave = XsaveInstruction::decode_patched(code, registers_)) return perform(*xsave);
  timestamp_has_core_ = code.starts_with(rdtscp_instruction);
  if (timestamp_has_core_ || code.starts_with(rdtsc_instruction)) {
    host_.instructions().on_trapped(stub::traps_rdtsc);
    return Stop{Stop::Kind::timestamp};
  }
  return as_fault();
}

/// After a stop that is no concern of the owner's.
std::optional<Stop> Processor::go_on() {
  if (interrupt_wanted_ || thread_.shared().mailbox.loan.start_bytes != 0) {
    return Stop{Stop::Kind::interrupted};
  }
  resume();
  return std::nullopt;
}

void Processor::answer_timestamp(std::uint64_t ticks) {
  registers_.rax = static_cast<std::uint32_t>(ticks);
  registers_.rdx = ticks >> 32;
  if (timestamp_has_core_) registers_.rcx = 0;
  registers_.rip += (timestamp_has_core_ ? rdtscp_instruction : rdtsc_instruction).size();
}

void Processor::lend_heap(Range heap, Address room_end) {
  thread_.shared().mailbox.heap_room_end = room_end;
  thread_.shared().mailbox.heap_start = heap.start;
  thread_.shared().mailbox.heap_end = heap.end;
}

Address Processor::heap_end() const { return thread_.shared().mailbox.heap_end; }

void Processor::lend(stub::Loan loan, std::span<const stub::Note> replay) {
  char* const records = thread_.shared().records;
  if (!replay.empty()) loan = {.mode = stub::Loan::Mode::replay, .system_ns = loan.system_ns};
  for (const stub::Note& note : replay) {
    const stub::Record record{.repeats = note.repeats, .value = note.value};
    if (loan.room + sizeof record > sizeof(stub::Shared::records)) break;
    std::memcpy(records + loan.room, &record, sizeof record);
    loan.room += sizeof record;
  }
  loan.xsave_features = vectors_.xsave_features();
  thread_.shared().mailbox.loan = loan;
  thread_.allow_dozing(loan.doze.until != 0);
}

std::string Processor::end_loan() {
  stub::Shared& shared = thread_.shared();
  const stub::Loan loan = std::exchange(shared.mailbox.loan, {});
  thread_.allow_dozing(false);
  std::string records(shared.records, std::min<std::size_t>(loan.used, sizeof shared.records));
  if (loan.taken > 0) {
    const stub::Record part{.repeats = loan.taken - 1};
    records.append(reinterpret_cast<const char*>(&part), sizeof part);
  }
  return records;
}

void Processor::stop_at_next_reading() {
  __atomic_store_n(&thread_.shared().mailbox.loan.streak_ns_max, 0, __ATOMIC_RELAXED);
}

stub::ProbeCounters& Processor::probe_counters() const { return thread_.shared().probes; }

bool Processor::holds_output() const {
  return __atomic_load_n(&thread_.shared().mailbox.loan.output_bytes, __ATOMIC_RELAXED) != 0;
}

}  // namespace perdure::guest
