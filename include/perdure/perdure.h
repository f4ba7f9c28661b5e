/* Calls from a durable program to servers and to its journal.
 *
 * There is nothing to retry and nothing to recover: across any crash, a call takes effect at most
 * once and its outcome arrives once. A function returns 0 or more, or a negated errno value;
 * -ENOSYS means that the program is not running under Perdure. Times are nanoseconds of running
 * time, and a timeout of -1 never runs out. A signal's handler ends no wait with EINTR, but for
 * one form of perdure_finish.
 */
#ifndef PERDURE_PERDURE_H
#define PERDURE_PERDURE_H

#include <stddef.h>
#include <stdint.h>

#include "perdure/ops.h"

#ifdef __cplusplus
extern "C" {
#endif

struct perdure_bytes {
  const void* data;
  size_t size;
};

struct perdure_request {
  /* A descriptor from perdure_attach or from a result. */
  int32_t handle;
  uint32_t code;
  uint32_t number_count;
  uint32_t string_count;
  int64_t numbers[PERDURE_NUMBERS_MAX];
  struct perdure_bytes strings[PERDURE_STRINGS_MAX];
  /* Optional: the caller's own name for the call, for the server's audit table. */
  struct perdure_bytes tag;
  /* Optional: the call fails with ENOLCK unless this lease is still held. */
  uint64_t lease_token;
  /* Above 0, or 0 for none. A timeout gives up the wait, not the call. */
  int64_t timeout_ns;
};

enum {
  /* Not the call's outcome: its timeout ran out, and the error is ETIMEDOUT. It is still in
   * flight, and will report again. */
  PERDURE_TIMED_OUT = 1,
  /* With ESTALE: the write may have been applied to a volume that is now lost. */
  PERDURE_EFFECT_UNKNOWN = 2
};

struct perdure_result {
  int64_t call;
  /* 0, or an errno value. */
  int32_t error;
  uint32_t flags;
  /* The descriptor of the handle that the call opened, or -1. close(2) closes it. */
  int32_t opened;
  uint32_t number_count;
  uint32_t string_count;
  int64_t numbers[PERDURE_NUMBERS_MAX];
  /* These and the message point into the buffer that the caller passed. */
  struct perdure_bytes strings[PERDURE_STRINGS_MAX];
  struct perdure_bytes message;
};

struct perdure_status {
  int64_t running_ns;
  /* How often the process has been resumed, and how long it has been away in all. */
  uint64_t resumes;
  int64_t away_ns;
};

/* Opens the root of a granted server. A handle polls as readable while a result waits on it. */
int perdure_attach(const char* server);
/* The same, without waiting for the server. Returns a call whose result has the handle. */
int64_t perdure_attach_start(const char* server);

/* Starts `count` calls without waiting, and gives each one's number in `calls`, or a negated errno
 * value if it was refused with no effect. Calls on one handle apply in the order started. Returns
 * 0. Once too much is in flight or uncollected, a call and all after it are refused with EAGAIN.
 * If the program computes afterwards, the calls may wait for a tick of the host before they leave.
 */
int perdure_start(const struct perdure_request* requests, size_t count, int64_t* calls);

/* Waits for one call's result, for at most `timeout_ns` if that is above 0, else as its request
 * said. -ERANGE, with the result kept and message.size set to the size needed, if `buffer` is too
 * small. With a null `result` it only waits and keeps the result, and a signal's handler ends that
 * wait with -EINTR. */
int perdure_finish(int64_t call, int64_t timeout_ns, struct perdure_result* result, void* buffer,
                   size_t buffer_size);

/* Copies the result of a call that has succeeded, and keeps it, so that a message can still be
 * given back. If the program then changes something, and leaves without doing that or finishing the
 * call, the message is set aside. -ENOMSG if there is no such result, or if it opens a handle.
 * -ERANGE as above. */
int perdure_peek(int64_t call, struct perdure_result* result, void* buffer, size_t buffer_size);

/* Starts one call and waits for it, which is quicker than those two in turn. If it returns -ERANGE
 * or the result is PERDURE_TIMED_OUT, go on with perdure_finish(result->call, ...). */
int perdure_call(const struct perdure_request* request, struct perdure_result* result, void* buffer,
                 size_t buffer_size);

/* Waits until any calls have results, the process has been resumed more than status->resumes times,
 * or running time reaches `deadline_ns`. Updates `status`, and returns how many results it gave:
 * as many as fit in `capacity` and `buffer`, oldest call first. -ERANGE if the first does not. */
int perdure_collect(struct perdure_result* results, size_t capacity, void* buffer,
                    size_t buffer_size, int64_t deadline_ns, struct perdure_status* status);

/* The call's result becomes ECANCELED, unless the server has already run it. That of a take, or
 * of a dequeue that does not wait, does so after a second without an answer, and any message that
 * it has got goes back. */
int perdure_cancel(int64_t call);

/* Waits for the result of a take or a dequeue. If that is a message, it returns to its place in its
 * queue and the call ends. Otherwise -ENOMSG, and the result is kept. One that waits for a message
 * behind another such on its handle is cancelled, and ends at once. */
int perdure_give_back(int64_t call);

/* The calling thread has received the message of a dequeue that it has peeked at, and any thread
 * may finish the call later. The result no longer waits, for a poll or for perdure_collect, and
 * this thread is the one that needs an upgrade point. -ENOMSG for any other call. */
int perdure_borrow(int64_t call);

/* Ends a dequeue whose message the program has peeked at and then lost. The message returns to its
 * place, or is set aside if the program has changed something since. -ENOMSG for any other call. */
int perdure_abandon(int64_t call);

/* Appends to one of this process's journals, whole or not at all. Returns a call whose result,
 * (the journal's new end), arrives once the bytes are durable. */
int64_t perdure_journal_start(const char* stream, const void* data, size_t size);
/* The same, and waits. Returns the journal's new end. */
int64_t perdure_journal_append(const char* stream, const void* data, size_t size);
/* Gives up the bytes before `offset`. Offsets do not shift. */
int perdure_journal_trim(const char* stream, uint64_t offset);

int perdure_get_status(struct perdure_status* status);

/* Opens a descriptor, also found at /perdure/resumed, that is readable once the process has been
 * resumed since it was opened or last read. A read gives a struct perdure_status. */
int perdure_open_resumed(void);

/* Says that another program could take this one's place here. If `perdure upgrade` has asked for
 * that, it happens once the process's writes are answered, and this call never returns. The new
 * program gets the journals, the output, the mounts and the grants, but no memory and no handle. */
int perdure_upgrade_point(void);
/* 1 if an upgrade waits for an upgrade point, else 0. It costs a log entry. */
int perdure_upgrade_wanted(void);

/* Sends one message of up to 64 KiB to the node's trace socket, if it has one. This alone bypasses
 * the output gate and repeats during replay. It tells the program nothing. */
void perdure_trace(const void* data, size_t size);

#ifdef __cplusplus
}
#endif

#endif
