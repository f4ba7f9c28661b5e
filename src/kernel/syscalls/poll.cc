// poll and select, in their several forms.

#include <poll.h>
#include <sys/syscall.h>

#include <array>

#include "kernel/syscalls/families.h"
#include "kernel/system.h"
#include "kernel/waiting.h"
#include "outside/quirks.h"

namespace perdure::kernel {
namespace {

/// Linux tells the caller how much of its timeout is left. A bad address is passed over.
template <typename Time>
Reply tell_time_left(const Syscall& call, Reply reply, Address timeout, Time (*convert)(Duration)) {
  const bool finished = reply || reply.error().code == EINTR;
  if (finished && timeout != 0 && call.thread().progress->deadline) {
    std::ignore = call.write(timeout, convert(Wait(call).time_left()));
  }
  return reply;
}

Reply poll_descriptors(const Syscall& call, Address entries_at, std::uint32_t count,
                       Timeout timeout) {
  const files::DescriptorTable& descriptors = call.process().descriptors;
  if (count > static_cast<std::uint32_t>(descriptors.limit())) return fail(EINVAL);
  auto entries = TRY(call.read_array<pollfd>(entries_at, count));
  int ready = 0;
  for (pollfd& entry : entries) {
    entry.revents = 0;
    if (entry.fd < 0) continue;
    const Result<files::FileRef> file = descriptors.get(entry.fd);
    const bool is_open =
        file && (((*file)->flags() & O_PATH) == 0 || call.has(quirk::unchecked_arguments));
    entry.revents = is_open ? (*file)->poll() & (entry.events | POLLERR | POLLHUP) : POLLNVAL;
    if (entry.revents != 0) ++ready;
  }
  if (ready == 0) TRY(Wait(call).time_out_or_block(timeout));
  TRY(call.write_array(entries_at, entries));
  return ready;
}

Reply sys_poll(Syscall& call, Address entries, std::uint32_t count, int timeout_ms) {
  return poll_descriptors(call, entries, count, timeout_of_ms(timeout_ms));
}

Reply sys_ppoll(Syscall& call, Address entries, std::uint32_t count, Address timeout_at,
                Address mask, std::size_t mask_size) {
  const Timeout timeout = TRY(read_timeout(call, timeout_at));
  TRY(Wait(call).use_mask(mask, mask_size));
  return tell_time_left(call, poll_descriptors(call, entries, count, timeout), timeout_at,
                        to_timespec);
}

/// One of select's three sets, and the POLL bits that keep a descriptor in it.
struct DescriptorSet {
  Address address;
  int events;
  std::vector<std::uint64_t> words;
};

constexpr int word_bits = 64;

/// Reads the set, drops those that are not ready, and counts the rest.
Result<int> keep_ready(const Syscall& call, DescriptorSet& set, int count) {
  if (set.address == 0) return 0;
  const std::size_t word_count = (count + word_bits - 1) / word_bits;
  const auto asked = TRY(call.read_array<std::uint64_t>(set.address, word_count));
  set.words.resize(word_count);
  int ready = 0;
  for (int number = 0; number < count; ++number) {
    const std::uint64_t bit = std::uint64_t{1} << (number % word_bits);
    if ((asked[number / word_bits] & bit) == 0) continue;
    if ((TRY(call.process().descriptors.get(number))->poll() & set.events) == 0) continue;
    set.words[number / word_bits] |= bit;
    ++ready;
  }
  return ready;
}

Reply select_descriptors(const Syscall& call, int count, Address to_read, Address to_write,
                         Address urgent, Timeout timeout) {
  if (count < 0) return fail(EINVAL);
  const files::DescriptorTable& descriptors = call.process().descriptors;
  // Some may have been opened before the limit was lowered.
  const bool has_any = !descriptors.entries().empty() && !call.has(quirk::no_resource_limits);
  const int end = has_any ? descriptors.entries().rbegin()->first + 1 : 0;
  count = std::min(count, std::max(descriptors.limit(), end));
  std::array sets{DescriptorSet{to_read, POLLIN | POLLHUP | POLLERR},
                  DescriptorSet{to_write, POLLOUT | POLLERR}, DescriptorSet{urgent, POLLPRI}};
  int ready = 0;
  for (DescriptorSet& set : sets) ready += TRY(keep_ready(call, set, count));
  if (ready == 0) TRY(Wait(call).time_out_or_block(timeout));
  for (const DescriptorSet& set : sets) TRY(call.write_array(set.address, set.words));
  return ready;
}

Reply sys_select(Syscall& call, int count, Address to_read, Address to_write, Address urgent,
                 Address timeout_at) {
  Timeout timeout;
  if (timeout_at != 0) {
    auto time = TRY(call.read<timeval>(timeout_at));
    const long carried =
        call.has(quirk::fewer_options) ? 0 : std::max(time.tv_usec / (1s / 1us), 0L);
    time.tv_usec -= carried * (1s / 1us);
    timeout = TRY(to_duration(time)) + TRY(to_duration(timeval{carried, 0}));
  }
  return tell_time_left(call, select_descriptors(call, count, to_read, to_write, urgent, timeout),
                        timeout_at, to_timeval);
}

Reply sys_pselect(Syscall& call, int count, Address to_read, Address to_write, Address urgent,
                  Address timeout_at, Address mask_at) {
  struct Mask {
    Address address;
    std::size_t size;
  };
  const Timeout timeout = TRY(read_timeout(call, timeout_at));
  if (mask_at != 0) {
    const Mask mask = TRY(call.read<Mask>(mask_at));
    TRY(Wait(call).use_mask(mask.address, mask.size));
  }
  return tell_time_left(call, select_descriptors(call, count, to_read, to_write, urgent, timeout),
                        timeout_at, to_timespec);
}

}  // namespace

void add_poll_calls(Table& table) {
  table.add(SYS_poll, "poll", sys_poll);
  table.add(SYS_ppoll, "ppoll", sys_ppoll);
  table.add(SYS_select, "select", sys_select);
  table.add(SYS_pselect6, "pselect6", sys_pselect);
}

}  // namespace perdure::kernel
