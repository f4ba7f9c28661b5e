#include "kernel/syscall.h"

#include <array>

#include "kernel/signals/sending.h"
#include "kernel/system.h"

namespace perdure::kernel {

std::uint64_t Syscall::argument(std::size_t index) const {
  const guest::Registers& all = thread_.registers;
  return std::array{all.rdi, all.rsi, all.rdx, all.r10, all.r8, all.r9}.at(index);
}

Process& Syscall::process() const { return thread_.process; }
outside::Outside& Syscall::outside() const { return system_.outside(); }
bool Syscall::has(outside::Quirk quirk) const { return system_.has(quirk); }
files::Vfs& Syscall::vfs() const { return system_.vfs(); }

files::Caller Syscall::caller() const {
  return {thread_.memo, process().context, process().descriptors, process()};
}

void Syscall::raise(int signal) const {
  // Only a queued signal can be refused.
  std::ignore = send_signal(system_, thread_, signal_from(system_, process(), signal, SI_USER));
}

std::unexpected<Error> Syscall::unsupported(std::string_view what, int code) const {
  system_.report_unsupported(what);
  return fail(code);
}

std::unexpected<Error> Syscall::refuse(std::string_view what, int code) const {
  system_.report_once(outside::refusal_prefix, what);
  return fail(code);
}

Result<> Syscall::read_into(Address address, std::span<char> bytes) const {
  if (bytes.empty()) return {};
  if (!copies_) return process().space->memory().read(address, bytes.data(), bytes.size());
  if (address > copies_->size() || bytes.size() > copies_->size() - address) return fail(EFAULT);
  copies_->copy(bytes.data(), bytes.size(), address);
  return {};
}

Result<> Syscall::write_bytes(Address address, std::string_view bytes) const {
  if (bytes.empty()) return {};
  return process().space->memory().write(address, bytes);
}

Result<std::string> Syscall::read_bytes(Address address, std::size_t size) const {
  if (size == 0) return std::string();
  if (!copies_) return process().space->memory().read_bytes(address, size);
  std::string bytes(size, '\0');
  TRY(read_into(address, bytes));
  return bytes;
}

Result<std::string> Syscall::read_string(Address address, std::size_t size_max) const {
  return process().space->memory().read_string(address, size_max - 1);
}

}  // namespace perdure::kernel
