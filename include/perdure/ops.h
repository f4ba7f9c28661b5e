/* The operations that servers offer.
 *
 * An operation and its outcome are each a list of numbers and a list of strings. Below,
 * "(numbers; strings) -> (numbers; strings)" gives both. Errors are errno values.
 */
#ifndef PERDURE_OPS_H
#define PERDURE_OPS_H

enum {
  /* Set in the code of an operation that changes nothing. It needs no commit and no record. */
  PERDURE_OP_READ_BIT = 0x10000,
  /* Set in the code of an operation that may wait for as long as it takes. */
  PERDURE_OP_WAIT_BIT = 0x20000,

  /* The strings of one operation or outcome hold at most this much together: else EMSGSIZE. */
  PERDURE_BYTES_MAX = (1 << 20) + 8192,
  PERDURE_NUMBERS_MAX = 16,
  PERDURE_STRINGS_MAX = 4,
  PERDURE_TAG_MAX = 64
};

/* In a request's lease_token, with a count added: the last so many of its numbers are tokens, and
 * all of those leases must be held. The operation does not see them. */
#define PERDURE_SEVERAL_LEASES 0x8000000000000000ull

/* Every server. Codes below 0x100 belong to the server kit. */
enum {
  /* Sent by the runtime. (; folder) -> (; kind of server), and opens the root. */
  PERDURE_OP_ATTACH = 0x01 | PERDURE_OP_READ_BIT,
  /* Sent by the runtime. Releases the handle's leases, and whatever else it holds. */
  PERDURE_OP_CLOSE = 0x02,
  /* Sent by the runtime, with no handle, and harmless to repeat: closes all of a process's. */
  PERDURE_OP_END_PROCESS = 0x03,
  /* () -> (incarnation, object) */
  PERDURE_OP_PROBE = 0x04 | PERDURE_OP_READ_BIT,
  /* (term in ns; name) -> (token; the object's number). A name belongs to the handle's object.
   * EAGAIN if it is held. Tokens rise across the whole server. */
  PERDURE_OP_LEASE_ACQUIRE = 0x05,
  /* (token) -> (). Starts a new term. ENOLCK if the lease has ended. */
  PERDURE_OP_LEASE_RENEW = 0x06,
  /* (token) -> (). ENOLCK if the lease has ended. */
  PERDURE_OP_LEASE_RELEASE = 0x07,
  /* Sent by the runtime, with no handle. Starts a new term of the process's standing lease.
   * (ns to add to it, 1 if it is never to lapse) -> (its token, or 0 if it has none) */
  PERDURE_OP_STAND_BY = 0x08 | PERDURE_OP_READ_BIT,
  /* Sent by an operator's command, with no handle, and refused to programs: who holds which leases
   * and locks. (; a HoldingsQuery) -> (; Holdings), both of src/calls/holdings.proto. */
  PERDURE_OP_HOLDINGS = 0x09 | PERDURE_OP_READ_BIT
};

/* Storage.
 *
 * A path is relative to the handle's folder and holds no "..". The empty path is the handle's own
 * object. The server follows no symbolic link: where it would have to, it answers ELOOP with
 * (length of the path up to and including the link, which path: 0 or 1; the link's target).
 *
 * A path may instead start with "/@" and the number of an object that the caller has open, as its
 * capability gives it. It is then relative to that object. The handle must be a folder's.
 *
 * STAT stands for the numbers: inode, mode, links, size, and atime, mtime and ctime in ns.
 */
enum {
  /* (open(2) flags, mode; path) -> (STAT), and opens a file or folder. */
  PERDURE_OP_OPEN = 0x100,
  /* (1 to follow a last link; path) -> (STAT). A caller owns the file, and has the owner's rights,
   * unless five more numbers follow: the owner or -1 for the caller, the group, and the errno or 0
   * of reading, of writing and of running or searching it. */
  PERDURE_OP_STAT = 0x101 | PERDURE_OP_READ_BIT,
  /* (offset, size) -> (size of the file; bytes). The runtime may add 1 for a steady read: bytes
   * that other programs can change are read until several readings agree, or it fails with EAGAIN.
   */
  PERDURE_OP_READ = 0x102 | PERDURE_OP_READ_BIT,
  /* (offset; bytes) -> (size of the file). The runtime may add a PERDURE_WRITE_ number. A second
   * number in the outcome then promises that so many of the bytes after these will not be refused.
   */
  PERDURE_OP_WRITE = 0x103,
  /* (; bytes) -> (offset at which they landed) */
  PERDURE_OP_APPEND = 0x104,
  /* (size; path) -> () */
  PERDURE_OP_TRUNCATE = 0x105,
  /* (; name to start after) -> (1 if more follow; entries in name order). Each entry is a byte of
   * DT_ type, an inode in 8 little-endian bytes, and a name that ends with a zero. With the number
   * 1, a second string has three such 8-byte numbers for each: its mode, or the errno of its stat
   * negated, its size and its mtime. */
  PERDURE_OP_LIST = 0x106 | PERDURE_OP_READ_BIT,
  /* (mode; path) -> () */
  PERDURE_OP_MAKE_FOLDER = 0x107,
  /* (1 for a folder; path) -> () */
  PERDURE_OP_REMOVE = 0x108,
  /* (renameat2(2) flags; from, to) -> () */
  PERDURE_OP_RENAME = 0x109,
  /* (; path, target) -> () */
  PERDURE_OP_SYMLINK = 0x10a,
  /* (; path) -> (; target) */
  PERDURE_OP_READ_LINK = 0x10b | PERDURE_OP_READ_BIT,
  /* (; existing path, new path) -> () */
  PERDURE_OP_LINK = 0x10c,
  /* (mode; path) -> () */
  PERDURE_OP_SET_MODE = 0x10d,
  /* (1 to follow a last link, atime, mtime; path) -> (). A time is in ns; INT64_MIN keeps it.
     A further 1 says that both are the present time, which any writer of the file may set. */
  PERDURE_OP_SET_TIMES = 0x10e,
  /* () -> (bytes in all, bytes free) */
  PERDURE_OP_SPACE = 0x10f | PERDURE_OP_READ_BIT,
  /* (; path) -> (; where that is now, relative to the handle's folder). ENOENT if it has been
   * removed, and EXDEV if it has been moved out of that folder. */
  PERDURE_OP_LOCATE = 0x118 | PERDURE_OP_READ_BIT,
  /* (offset, size) -> (). As fallocate(2) with no flags. */
  PERDURE_OP_ALLOCATE = 0x119,
  /* (offset, size) -> (how many of those bytes are now zeros, at least one). It frees their room
   * where the file system can, and keeps the file's size. */
  PERDURE_OP_PUNCH_HOLE = 0x120,
  /* (1 for all of the server's files) -> (). Syncs the handle's file or folder, whoever has
   * written to it. The server's own changes are synced before they are answered. With a second
   * number of 1, any later change to the file will show in its times, where the disk allows. */
  PERDURE_OP_SYNC = 0x11a | PERDURE_OP_READ_BIT,
  /* (0, or the largest file that is worth copying) -> (size; version), and opens for reading a
   * nameless file that keeps the present bytes of the handle's. Equal capabilities with equal
   * versions have equal bytes. EAGAIN if the file changes too often. */
  PERDURE_OP_SNAPSHOT = 0x121,
  /* (end) -> (1 if the host's programs can write the file all the same), and opens a guard. Until
   * that is closed, a change to the file's bytes before `end` fails with ETXTBSY. */
  PERDURE_OP_GUARD = 0x122,
  /* On a guard. (a snapshot's object, end) -> (), once those bytes may differ from the file's. */
  PERDURE_OP_AWAIT_CHANGE = 0x123 | PERDURE_OP_READ_BIT | PERDURE_OP_WAIT_BIT,

  /* File locks. LOCK stands for the numbers: an owner that the caller makes up, 1 for flock(2) or 0
   * for fcntl(2), F_RDLCK, F_WRLCK or F_UNLCK, the first byte, and the one after the last or -1.
   * They last as long as the process's standing lease. */

  /* (LOCK, term in ns, pid, 1 if the caller would wait) -> (token of the lease, or 0 after an
   * unlock). EAGAIN on a conflict. For one that would wait, an earlier waiter's turn is one too. */
  PERDURE_OP_LOCK = 0x110,
  /* (LOCK) -> () if it could be had, or else (type, first, after last, pid or 0 if another's) */
  PERDURE_OP_TEST_LOCK = 0x111 | PERDURE_OP_READ_BIT,
  /* (LOCK, pid or 0, number or 0; marks) -> (), once it could be had. It takes no place among its
   * handle's calls. With a pid, EDEADLK if this wait for a lock of fcntl(2) would close a circle of
   * such waits. The number and the marks are those of its calls of PERDURE_OP_AWAIT_WAITERS. */
  PERDURE_OP_AWAIT_LOCK = 0x112 | PERDURE_OP_READ_BIT | PERDURE_OP_WAIT_BIT,
  /* Sent by the runtime. () -> (; a proof), if the caller may go on under its locks. */
  PERDURE_OP_CONFIRM_LOCKS = 0x113 | PERDURE_OP_READ_BIT,
  /* Sent by the runtime. (two times in ns since 1970) -> (). ENOLCK if between those another
   * program may have changed what the caller has seen here under its locks on other servers. */
  PERDURE_OP_CHECK_GAP = 0x114 | PERDURE_OP_READ_BIT,
  /* Sent by the runtime, while a pid that has locks here waits for one on another server.
   * (pid, a number for that wait; marks) -> (; the marks of those who wait for it here), once they
   * differ. EDEADLK if its own wait is among them. It takes no place among its handle's calls. */
  PERDURE_OP_AWAIT_WAITERS = 0x115 | PERDURE_OP_READ_BIT | PERDURE_OP_WAIT_BIT
};

enum {
  PERDURE_WRITE_WANTS_PROMISE = 1,
  /* The same, for bytes that were promised. If the disk is full, this write waits. */
  PERDURE_WRITE_IS_PROMISED = 2
};

/* Queues. Message IDs rise across the whole server. */
enum {
  /* On the root. (; name) -> (), and opens the queue, making it if it is new. */
  PERDURE_OP_OPEN_QUEUE = 0x200,
  /* (; body) -> (message ID). With the number 1 it gives back what a dequeue has removed, which the
   * loss of a file lock does not prevent. */
  PERDURE_OP_ENQUEUE = 0x201,
  /* () -> (message ID; body). EAGAIN if the queue is empty. */
  PERDURE_OP_DEQUEUE = 0x202,
  PERDURE_OP_DEQUEUE_WAIT = 0x202 | PERDURE_OP_WAIT_BIT,
  /* () -> (message ID, deliveries; body). Like a dequeue, but the message is only lent. If the
   * handle closes before an ack, the message returns to its place. It is set aside instead if the
   * process has changed anything since, or if its deliveries have reached the queue's limit. */
  PERDURE_OP_TAKE = 0x203,
  PERDURE_OP_TAKE_WAIT = 0x203 | PERDURE_OP_WAIT_BIT,
  /* (message ID, 0, the take's deliveries or 0 for any; result) -> (). ENOENT unless this process
   * has it from that take. The result is kept only if the message has a key. */
  PERDURE_OP_ACK = 0x204,
  /* () -> (messages waiting, messages taken) */
  PERDURE_OP_QUEUE_LENGTH = 0x205 | PERDURE_OP_READ_BIT,
  /* (term in ns) -> as a take. For a command, whose end no node reports: the message is also given
   * up once the term runs out. */
  PERDURE_OP_TAKE_FOR = 0x206,
  /* (term in ns) -> (). Starts a new term. ENOLCK if the last has run out. */
  PERDURE_OP_KEEP_TAKEN = 0x207,
  /* (message ID) -> (). As an ack, but the message returns, whatever the process has changed. The
   * limit of deliveries still holds. With a second number of 1 the program was never given the
   * message, and that delivery is not counted. */
  PERDURE_OP_RELEASE = 0x208,
  /* (message ID; reason) -> (). As an ack, but the message is set aside. */
  PERDURE_OP_SET_ASIDE = 0x209,
  /* () -> (messages waiting, taken and set aside, and the limit of deliveries) */
  PERDURE_OP_QUEUE_STATUS = 0x20a | PERDURE_OP_READ_BIT,
  /* (message ID to start after, 1 for taken messages or 0 for those set aside) -> (message ID,
   * deliveries, when it was taken or set aside in ns since 1970, or 0; its last taker, the reason,
   * its queue). ENOENT if no more follow. On the root, it looks in every queue. */
  PERDURE_OP_NEXT_MESSAGE = 0x20b | PERDURE_OP_READ_BIT,
  /* (message ID) -> (; body). ENOENT unless the queue has it. */
  PERDURE_OP_PEEK = 0x20c | PERDURE_OP_READ_BIT,
  /* (message ID, 1 if it may be a taken one) -> (). Returns a message that is set aside to its
   * place, with its count of deliveries. ENOENT for any other. */
  PERDURE_OP_REQUEUE = 0x20d,
  /* (message ID) -> (). Removes a message that is set aside. ENOENT for any other. */
  PERDURE_OP_DISCARD = 0x20e,
  /* (deliveries, above 0) -> (). A new queue's limit is 3. */
  PERDURE_OP_LIMIT_DELIVERIES = 0x20f,
  /* Sent by the runtime. (number of a dequeue's call, 1 if it may have been acted on) -> (). Its
   * program never claimed its message, which returns to its place, or with 1 is set aside. */
  PERDURE_OP_UNDO_DEQUEUE = 0x210,
  /* () -> (), once a message is waiting. Each new message ends one such wait. The others end about
   * a second later, if it is still there. */
  PERDURE_OP_AWAIT_MESSAGE = 0x211 | PERDURE_OP_READ_BIT | PERDURE_OP_WAIT_BIT,

  /* A key belongs to one queue and one client. A gateway names the client after the caller's token.
   * Programs and commands usually leave it empty, and so share their keys. */

  /* (; body, key, client) -> (message ID, 1, 1 if repeated). An enqueue, unless the key is kept.
   * Then nothing is added, and the ID is the first one's. EEXIST if that had another body, and
   * EDQUOT if the client's keys and results have filled their space. */
  PERDURE_OP_ENQUEUE_ONCE = 0x212,
  /* (; bodies, key, client) -> (first message ID, how many, 1 if repeated). The same for a batch,
   * which is added whole or not at all, under consecutive IDs. Each body follows its size, in 4
   * little-endian bytes. */
  PERDURE_OP_ENQUEUE_BATCH_ONCE = 0x213,
  /* (index in the batch, from 0; key, client) -> (message ID, a PERDURE_JOB_ state, jobs under the
   * key, how many of those are unfinished; the result, or why it is set aside). ENOENT unless the
   * key is kept. The second waits for as long as the job is waiting or taken. */
  PERDURE_OP_JOB = 0x214 | PERDURE_OP_READ_BIT,
  PERDURE_OP_JOB_WAIT = 0x214 | PERDURE_OP_READ_BIT | PERDURE_OP_WAIT_BIT,
  /* (seconds, bytes) -> (seconds, bytes). Sets how long a key is kept after its last job has
   * finished, and the space for each client's keys and results. A 0 leaves that one as it is. */
  PERDURE_OP_KEEP_KEYS = 0x215
};

enum { PERDURE_KEY_MAX = 255, PERDURE_BATCH_MAX = 1000, PERDURE_RESULT_MAX = 65536 };

enum {
  PERDURE_JOB_WAITING = 0,
  PERDURE_JOB_TAKEN = 1,
  PERDURE_JOB_SET_ASIDE = 2,
  /* These three are finished. */
  PERDURE_JOB_DONE = 3,
  PERDURE_JOB_DISCARDED = 4,
  /* A dequeue has removed it, so it has no result. */
  PERDURE_JOB_DEQUEUED = 5
};

/* Ledgers, all on the root. Money is whole cents. */
enum {
  /* (opening balance; account) -> (). EEXIST if it is open. */
  PERDURE_OP_OPEN_ACCOUNT = 0x300,
  /* (cents, above 0; from, to, memo) -> (entry ID, balance of from, balance of to).
   * ENOENT for an unknown account, EDQUOT for an overdraft, EOVERFLOW past 63 bits. */
  PERDURE_OP_TRANSFER = 0x301,
  /* (; account) -> (cents) */
  PERDURE_OP_BALANCE = 0x302 | PERDURE_OP_READ_BIT,
  /* (entry ID to start after, most entries; account or "", process name or "") -> (; JSON array) */
  PERDURE_OP_ENTRIES = 0x303 | PERDURE_OP_READ_BIT,
  /* (cents; from, to, memo, key) -> (entry ID, balance of from, balance of to, 1 if repeated).
   * A transfer, unless any caller has made one with this key. Then nothing moves, and the ID is
   * that one's. EEXIST if that one had other accounts or another amount. */
  PERDURE_OP_TRANSFER_ONCE = 0x304,
  /* (; account to start after, account or "", process name or "") -> (; JSON array, its last
   * account). The opening balances above 0, in the order of their accounts' names. */
  PERDURE_OP_OPENINGS = 0x305 | PERDURE_OP_READ_BIT
};

#endif
