/* Each function is one system call, made directly. The library needs no libc and sets no errno. */
#include <errno.h>

#include "perdure/abi.h"
#include "perdure/perdure.h"

#define TEXT_OF(value) #value
#define TEXT(macro) TEXT_OF(macro)

/* Both take the six arguments and then the number. */
__attribute__((visibility("hidden"))) long perdure_by_syscall(long, long, long, long, long, long,
                                                              long);
__attribute__((visibility("hidden"))) long perdure_by_entry(long, long, long, long, long, long,
                                                            long);
__asm__(".pushsection .text\n"
        ".type perdure_by_syscall, @function\n"
        "perdure_by_syscall: .cfi_startproc\n"
        "mov 8(%rsp), %rax; mov %rcx, %r10; syscall; ret\n"
        ".cfi_endproc; .size perdure_by_syscall, . - perdure_by_syscall\n"
        ".type perdure_by_entry, @function\n"
        "perdure_by_entry: .cfi_startproc\n"
        "mov 8(%rsp), %rax; mov %rcx, %r10\n"
        "movabs $" TEXT(PERDURE_ENTRY_ADDRESS) ", %r11; jmp *%r11\n"
        ".cfi_endproc; .size perdure_by_entry, . - perdure_by_entry\n"
        ".popsection");

static long trap(long number, long a, long b, long c, long d, long e, long f) {
  static int is_under_perdure;
  if (__atomic_load_n(&is_under_perdure, __ATOMIC_RELAXED)) {
    return perdure_by_entry(a, b, c, d, e, f, number);
  }
  const long result = perdure_by_syscall(a, b, c, d, e, f, number);
  if (result >= 0) __atomic_store_n(&is_under_perdure, 1, __ATOMIC_RELAXED);
  return result;
}

int perdure_attach(const char* server) {
  return (int)trap(PERDURE_SYS_ATTACH, (long)server, 0, 0, 0, 0, 0);
}

int64_t perdure_attach_start(const char* server) {
  return trap(PERDURE_SYS_ATTACH_START, (long)server, 0, 0, 0, 0, 0);
}

int perdure_start(const struct perdure_request* requests, size_t count, int64_t* calls) {
  const size_t tried = count < PERDURE_START_COUNT_MAX ? count : PERDURE_START_COUNT_MAX;
  const int status =
      (int)trap(PERDURE_SYS_START, (long)requests, (long)tried, (long)calls, 0, 0, 0);
  for (size_t index = tried; status == 0 && index < count; ++index) calls[index] = -EAGAIN;
  return status;
}

int perdure_finish(int64_t call, int64_t timeout_ns, struct perdure_result* result, void* buffer,
                   size_t buffer_size) {
  return (int)trap(PERDURE_SYS_FINISH, call, timeout_ns, (long)result, (long)buffer,
                   (long)buffer_size, 0);
}

int perdure_call(const struct perdure_request* request, struct perdure_result* result, void* buffer,
                 size_t buffer_size) {
  result->call = 0;
  return (int)trap(PERDURE_SYS_CALL, (long)request, (long)result, (long)buffer, (long)buffer_size,
                   0, 0);
}

int perdure_collect(struct perdure_result* results, size_t capacity, void* buffer,
                    size_t buffer_size, int64_t deadline_ns, struct perdure_status* status) {
  return (int)trap(PERDURE_SYS_COLLECT, (long)results, (long)capacity, (long)buffer,
                   (long)buffer_size, deadline_ns, (long)status);
}

int perdure_peek(int64_t call, struct perdure_result* result, void* buffer, size_t buffer_size) {
  return (int)trap(PERDURE_SYS_PEEK, call, (long)result, (long)buffer, (long)buffer_size, 0, 0);
}

int perdure_cancel(int64_t call) { return (int)trap(PERDURE_SYS_CANCEL, call, 0, 0, 0, 0, 0); }

int perdure_borrow(int64_t call) { return (int)trap(PERDURE_SYS_BORROW, call, 0, 0, 0, 0, 0); }

int perdure_abandon(int64_t call) { return (int)trap(PERDURE_SYS_ABANDON, call, 0, 0, 0, 0, 0); }

int perdure_give_back(int64_t call) {
  return (int)trap(PERDURE_SYS_GIVE_BACK, call, 0, 0, 0, 0, 0);
}

int64_t perdure_journal_start(const char* stream, const void* data, size_t size) {
  return trap(PERDURE_SYS_JOURNAL_START, (long)stream, (long)data, (long)size, 0, 0, 0);
}

int64_t perdure_journal_append(const char* stream, const void* data, size_t size) {
  return trap(PERDURE_SYS_JOURNAL_APPEND, (long)stream, (long)data, (long)size, 0, 0, 0);
}

int perdure_journal_trim(const char* stream, uint64_t offset) {
  return (int)trap(PERDURE_SYS_JOURNAL_TRIM, (long)stream, (long)offset, 0, 0, 0, 0);
}

int perdure_get_status(struct perdure_status* status) {
  return (int)trap(PERDURE_SYS_GET_STATUS, (long)status, 0, 0, 0, 0, 0);
}

int perdure_open_resumed(void) { return (int)trap(PERDURE_SYS_OPEN_RESUMED, 0, 0, 0, 0, 0, 0); }

int perdure_upgrade_point(void) { return (int)trap(PERDURE_SYS_UPGRADE_POINT, 0, 0, 0, 0, 0, 0); }

int perdure_upgrade_wanted(void) { return (int)trap(PERDURE_SYS_UPGRADE_WANTED, 0, 0, 0, 0, 0, 0); }

void perdure_trace(const void* data, size_t size) {
  (void)trap(PERDURE_SYS_TRACE, (long)data, (long)size, 0, 0, 0, 0);
}
