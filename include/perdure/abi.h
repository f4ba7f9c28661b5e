/* The system calls behind perdure.h, for a language that cannot link the C library.
 *
 * Each takes the arguments of the function of the same name. Linux has no call with any of these
 * numbers, so outside Perdure they all fail with ENOSYS. For PERDURE_SYS_CALL, first set
 * result->call to 0.
 */
#ifndef PERDURE_ABI_H
#define PERDURE_ABI_H

/* Once one of them has succeeded, a program may make the others by a call to this address instead
 * of the syscall instruction, with the same registers. It saves the cost of a signal. */
#define PERDURE_ENTRY_ADDRESS 0x6efffffff705

/* Flags for mmap, which Linux ignores. With both, shared anonymous memory holds only the marks of
 * ended leases, so it tells no process of another's writes on mounts, and none waits for those. */
#define PERDURE_MAP_LEASES 0x1800

/* The most requests that one PERDURE_SYS_START takes: else E2BIG. */
enum { PERDURE_START_COUNT_MAX = 4096 };

enum {
  PERDURE_SYS_TRACE = 0x504400,
  PERDURE_SYS_ATTACH = 0x504401,
  PERDURE_SYS_START = 0x504402,
  PERDURE_SYS_FINISH = 0x504403,
  PERDURE_SYS_COLLECT = 0x504404,
  PERDURE_SYS_CANCEL = 0x504405,
  PERDURE_SYS_JOURNAL_START = 0x504406,
  PERDURE_SYS_JOURNAL_APPEND = 0x504407,
  PERDURE_SYS_JOURNAL_TRIM = 0x504408,
  PERDURE_SYS_GET_STATUS = 0x504409,
  PERDURE_SYS_OPEN_RESUMED = 0x50440a,
  PERDURE_SYS_ATTACH_START = 0x50440b,
  PERDURE_SYS_UPGRADE_POINT = 0x50440c,
  PERDURE_SYS_UPGRADE_WANTED = 0x50440d,
  PERDURE_SYS_CALL = 0x50440e,
  PERDURE_SYS_GIVE_BACK = 0x50440f,
  PERDURE_SYS_PEEK = 0x504410,
  PERDURE_SYS_ABANDON = 0x504411,
  PERDURE_SYS_BORROW = 0x504412
};

#endif
