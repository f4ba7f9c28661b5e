// The calls behind include/perdure/perdure.h, which describes them.

#include "perdure/perdure.h"

#include <sys/mman.h>

#include <algorithm>
#include <climits>

#include "kernel/fast_path/result_batch.h"
#include "kernel/objects/handle.h"
#include "kernel/signals/delivery.h"
#include "kernel/start_request.h"
#include "kernel/syscalls/families.h"
#include "kernel/syscalls/files/turns.h"
#include "kernel/system.h"
#include "kernel/upgrade/upgrade_point.h"
#include "kernel/waiting.h"
#include "outside/grants.h"
#include "outside/quirks.h"
#include "perdure/abi.h"

namespace perdure::kernel {
namespace {

/// Of a server or a journal, with its zero byte.
constexpr std::size_t name_bytes_max = NAME_MAX + 1;

/// The Outside opens the folder of any mount, and cannot tell that it is the program that asks.
Result<CallId> start_attach(const Syscall& call, const std::string& server) {
  const outside::Spec& spec = call.vfs().spec();
  if (std::ranges::any_of(spec.mounts(), &outside::Mount::is_read_only)) {
    TRY(outside::Grants(spec).check_attach(server));
  }
  return call.outside().calls.attach(server, "");
}

Reply sys_attach(Syscall& call, Address server_at) {
  const std::string server = TRY(call.read_string(server_at, name_bytes_max));
  files::Memo& memo = call.thread().memo;
  const files::Key key("attach");
  const outside::Answer* answer = TRY(memo.ask(key, [&] { return start_attach(call, server); }));
  if (answer->outcome.error() != 0) return fail(answer->outcome.error());
  const auto handle =
      std::make_shared<Handle>(memo.take_handle(key), call.vfs(), call.system().requests());
  return TRY(call.process().descriptors.add(handle, true));
}

Reply sys_attach_start(Syscall& call, Address server_at) {
  const std::string server = TRY(call.read_string(server_at, name_bytes_max));
  Requests& requests = call.system().requests();
  if (requests.full(call.system().emulation())) return fail(EAGAIN);
  const CallId id = TRY(start_attach(call, server));
  requests.add(id, {.owner = call.process().id});
  return id.value();
}

/// No call may start whose number the program would never learn.
bool is_writable(const Syscall& call, Address address, std::size_t size) {
  return call.process().space->memory().accessible(address, size, PROT_WRITE) == size;
}

Reply sys_start(Syscall& call, Address requests_at, std::size_t count, Address calls_at) {
  if (count > PERDURE_START_COUNT_MAX) return fail(E2BIG);
  const auto requests = TRY(call.read_array<perdure_request>(requests_at, count));
  if (!is_writable(call, calls_at, count * sizeof(std::int64_t))) return fail(EFAULT);
  // It cannot wait once it has started any.
  const Result<> confirmed = std::ranges::any_of(requests, needs_locks)
                                 ? call.vfs().confirm_locks(call.thread().memo)
                                 : Result<>{};
  if (!confirmed && confirmed.error().code == files::blocked_code) return files::blocked();
  const auto start = [&](const perdure_request& request) -> Result<CallId> {
    if (needs_locks(request)) TRY(confirmed);
    return start_request(call, request);
  };
  std::vector<std::int64_t> calls;
  bool overloaded = false;
  for (const perdure_request& request : requests) {
    // A smaller request must not overtake one that the program will try again.
    const Result<CallId> id = overloaded ? fail(EAGAIN) : start(request);
    if (!id && call.system().lost()) return std::unexpected(id.error());
    overloaded = !id && id.error().code == EAGAIN;
    calls.push_back(id ? static_cast<std::int64_t>(id->value()) : -id.error().code);
  }
  TRY(call.write_array(calls_at, calls));
  return 0;
}

Reply sys_finish(Syscall& call, std::uint64_t number, std::int64_t timeout_ns, Address result,
                 Address buffer, std::size_t buffer_size) {
  Requests& requests = call.system().requests();
  const CallId id{number};
  if (requests.find(id, call.process().id) == nullptr) return fail(ENOENT);
  requests.await(id, Duration{timeout_ns});
  requests.withdraw_outdated_timeout(id);
  const bool is_ready = requests.ready().contains(id);
  const bool only_waits = result == 0 && !call.has(quirk::uninterruptible_waits);
  if (!is_ready && !only_waits) return waiting_through_signals();
  if (!is_ready && !next_signal(call.system(), call.thread())) return files::waiting();

  requests.stop_awaiting(id);
  if (only_waits) return is_ready ? Reply(0) : fail(EINTR);
  ResultBatch batch(call, buffer, buffer_size);
  if (!batch.add(id)) return batch.refuse(id, result);
  TRY(batch.deliver(result));
  return 0;
}

Reply sys_peek(Syscall& call, std::uint64_t number, Address result, Address buffer,
               std::size_t buffer_size) {
  if (call.has(quirk::fewer_options)) return fail(ENOSYS);
  Requests& requests = call.system().requests();
  const CallId id{number};
  if (requests.find(id, call.process().id) == nullptr) return fail(ENOENT);
  const outside::Answer* answer =
      requests.ready().contains(id) ? answer_to_give(call, id) : nullptr;
  if (answer == nullptr || answer->outcome.error() != 0 || answer->opened) return fail(ENOMSG);
  ResultBatch batch(call, buffer, buffer_size);
  if (!batch.add(id)) return batch.refuse(id, result);
  TRY(batch.show(result));
  requests.on_read(id, call.thread().id);
  call.outside().messages.note_peek(id);
  return 0;
}

/// The call's number is kept in the program's result too. After a signal's handler the system call
/// begins again with no memo, and must not start a second call.
Result<std::uint64_t> start_once(const Syscall& call, Address request_at, Address result) {
  files::Memo& memo = call.thread().memo;
  const files::Key key("call");
  if (memo.note(key) != nullptr) return memo.first(key, 0);
  if (!is_writable(call, result, sizeof(perdure_result))) return fail(EFAULT);
  const Address number_at = result + offsetof(perdure_result, call);
  std::uint64_t number = TRY(call.read<std::uint64_t>(number_at));
  if (number == 0) {
    const auto request = TRY(call.read<perdure_request>(request_at));
    if (needs_locks(request)) TRY(call.vfs().confirm_locks(memo));
    number = TRY(start_request(call, request)).value();
    TRY(call.write(number_at, number));
  }
  return memo.first(key, number);
}

Reply sys_call(Syscall& call, Address request_at, Address result, Address buffer,
               std::size_t buffer_size) {
  const std::uint64_t number = TRY(start_once(call, request_at, result));
  return sys_finish(call, number, 0, result, buffer, buffer_size);
}

perdure_status status_of(const Syscall& call) {
  // A call that has just been woken has the time of that wake for free.
  const outside::Clocks clocks = call.thread().progress->repeated_attempt
                                     ? call.outside().time.last_clocks()
                                     : call.outside().time.read_clocks();
  const outside::Resumes resumes = call.outside().time.resumes();
  return {(clocks.running - counted_outages(call.system())).count(), resumes.count,
          resumes.away.count()};
}

Result<> gather_results(const Syscall& call, ResultBatch& batch, std::size_t capacity,
                        Address results) {
  const Requests& requests = call.system().requests();
  for (const CallId id : requests.ready()) {
    if (batch.size() == capacity) break;
    const Request* request = requests.find(id, call.process().id);
    if (request == nullptr || request->awaited || request->is_borrowed || batch.add(id)) continue;
    if (batch.size() == 0) return batch.refuse(id, results);
    break;
  }
  return {};
}

/// Succeeds once there is some reason other than a result to return.
Result<> wait_in_collect(const Syscall& call, std::int64_t deadline_ns, Address status_at) {
  if (status_at != 0) {
    files::Memo& memo = call.thread().memo;
    const files::Key key("resumes seen");
    const std::uint64_t seen = memo.first(
        key, memo.note(key) != nullptr ? 0 : TRY(call.read<perdure_status>(status_at)).resumes);
    if (call.outside().time.resumes().count > seen) return {};
  }
  const Wait wait(call);
  if (deadline_ns >= 0) {
    // Afresh at each attempt, since a resume may move it.
    const Duration away = counted_outages(call.system());
    call.thread().progress->deadline = {std::min(Duration{deadline_ns}, Duration::max() - away) +
                                        away};
  }
  if (wait.expired()) return {};
  return waiting_through_signals();
}

Reply sys_collect(Syscall& call, Address results, std::size_t capacity, Address buffer,
                  std::size_t buffer_size, std::int64_t deadline_ns, Address status) {
  ResultBatch batch(call, buffer, buffer_size);
  call.system().requests().withdraw_outdated_timeouts(call.process().id, capacity);
  TRY(gather_results(call, batch, capacity, results));
  if (batch.size() == 0) TRY(wait_in_collect(call, deadline_ns, status));
  if (status != 0) TRY(call.write(status, status_of(call)));
  TRY(batch.deliver(results));
  return batch.size();
}

Reply sys_cancel(Syscall& call, std::uint64_t number) {
  const CallId id{number};
  Requests& requests = call.system().requests();
  if (requests.find(id, call.process().id) == nullptr) return fail(ENOENT);
  requests.cancel(id, call.system().emulation());
  return 0;
}

Reply sys_give_back(Syscall& call, std::uint64_t number) {
  const CallId id{number};
  Requests& requests = call.system().requests();
  files::Memo& memo = call.thread().memo;
  const files::Key key("give back");
  if (!memo.started(key)) {
    if (requests.find(id, call.process().id) == nullptr) return fail(ENOENT);
    if (requests.abandon_if_held_up(id)) return 0;
    requests.await(id, -1ns);
    if (!requests.ready().contains(id)) return waiting_through_signals();
    requests.stop_awaiting(id);
  }
  TRY(memo.ask(key, [&] { return requests.give_back(id); }));
  return 0;
}

Reply sys_borrow(Syscall& call, std::uint64_t number) {
  Requests& requests = call.system().requests();
  if (requests.find(CallId{number}, call.process().id) == nullptr) return fail(ENOENT);
  TRY(requests.borrow(CallId{number}));
  call.thread().has_dequeued = true;
  return 0;
}

Reply sys_abandon(Syscall& call, std::uint64_t number) {
  Requests& requests = call.system().requests();
  if (requests.find(CallId{number}, call.process().id) == nullptr) return fail(ENOENT);
  TRY(requests.abandon_dequeue(CallId{number}));
  return 0;
}

Result<std::string> read_journal_name(const Syscall& call, Address address) {
  std::string name = TRY(call.read_string(address, name_bytes_max));
  if (name.empty() || name == "." || name == ".." || name.contains('/')) return fail(EINVAL);
  return name;
}

/// Appends once, however often the system call is attempted. Gives the journal's new end.
Result<std::uint64_t> append_once(const Syscall& call, Address name_at, Address data,
                                  std::size_t size) {
  files::Memo& memo = call.thread().memo;
  const files::Key key("journal end");
  if (memo.note(key) != nullptr) return memo.first(key, 0);
  if (size > outside::append_bytes_max) return fail(EMSGSIZE);
  const std::string name = TRY(read_journal_name(call, name_at));
  const std::string bytes = TRY(call.read_bytes(data, size));
  if (!call.has(quirk::unfenced_journals)) TRY(call.vfs().confirm_locks(memo));
  TRY(await_journal(call, name));
  const Result<std::uint64_t> end = call.outside().output.append(name, bytes);
  if (!end && end.error().code == EAGAIN) return files::blocked();
  return memo.first(key, TRY(end));
}

Reply sys_journal_start(Syscall& call, Address name, Address data, std::size_t size) {
  Requests& requests = call.system().requests();
  if (!call.thread().progress->repeated_attempt && requests.full(call.system().emulation()))
    return fail(EAGAIN);
  const std::uint64_t end = TRY(append_once(call, name, data, size));
  const Result<CallId> sync = call.outside().calls.sync_streams();
  // The bytes are in, so it is too late to refuse.
  if (!sync && sync.error().code == EAGAIN) return files::blocked();
  const CallId id = TRY(sync);
  requests.add(id, {.owner = call.process().id, .journal_end = end});
  return id.value();
}

Reply sys_journal_append(Syscall& call, Address name, Address data, std::size_t size) {
  const std::uint64_t end = TRY(append_once(call, name, data, size));
  const outside::Answer* answer = TRY(call.thread().memo.ask(
      files::Key("sync"), [&] { return call.outside().calls.sync_streams(); }));
  if (answer->outcome.error() != 0) return fail(answer->outcome.error());
  return end;
}

Reply sys_journal_trim(Syscall& call, Address name_at, std::uint64_t offset) {
  const std::string name = TRY(read_journal_name(call, name_at));
  if (!call.has(quirk::unfenced_journals)) TRY(call.vfs().confirm_locks(call.thread().memo));
  TRY(call.outside().output.trim(name, offset));
  return 0;
}

Reply sys_get_status(Syscall& call, Address status) {
  TRY(call.write(status, status_of(call)));
  return 0;
}

Reply sys_open_resumed(Syscall& call) {
  const files::FileRef file = TRY(call.vfs().open(call.caller(), {"/perdure/resumed"}, O_RDONLY));
  return TRY(call.process().descriptors.add(file, true));
}

Reply sys_upgrade_wanted(Syscall& call) {
  return call.outside().control.read_upgrade_wanted() ? 1 : 0;
}

}  // namespace

void add_perdure_calls(Table& table) {
  table.add(PERDURE_SYS_ATTACH, "perdure_attach", sys_attach);
  table.add(PERDURE_SYS_ATTACH_START, "perdure_attach_start", sys_attach_start);
  table.add(PERDURE_SYS_START, "perdure_start", sys_start);
  table.add(PERDURE_SYS_FINISH, "perdure_finish", sys_finish);
  table.add(PERDURE_SYS_PEEK, "perdure_peek", sys_peek);
  table.add(PERDURE_SYS_CALL, "perdure_call", sys_call);
  table.add(PERDURE_SYS_COLLECT, "perdure_collect", sys_collect);
  table.add(PERDURE_SYS_CANCEL, "perdure_cancel", sys_cancel);
  table.add(PERDURE_SYS_GIVE_BACK, "perdure_give_back", sys_give_back);
  table.add(PERDURE_SYS_BORROW, "perdure_borrow", sys_borrow);
  table.add(PERDURE_SYS_ABANDON, "perdure_abandon", sys_abandon);
  table.add(PERDURE_SYS_JOURNAL_START, "perdure_journal_start", sys_journal_start);
  table.add(PERDURE_SYS_JOURNAL_APPEND, "perdure_journal_append", sys_journal_append);
  table.add(PERDURE_SYS_JOURNAL_TRIM, "perdure_journal_trim", sys_journal_trim);
  table.add(PERDURE_SYS_GET_STATUS, "perdure_get_status", sys_get_status);
  table.add(PERDURE_SYS_OPEN_RESUMED, "perdure_open_resumed", sys_open_resumed);
  table.add(PERDURE_SYS_UPGRADE_POINT, "perdure_upgrade_point", sys_upgrade_point);
  table.add(PERDURE_SYS_UPGRADE_WANTED, "perdure_upgrade_wanted", sys_upgrade_wanted);
}

}  // namespace perdure::kernel
