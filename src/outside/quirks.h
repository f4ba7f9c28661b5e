// Every way in which the emulation of an earlier release differs from today's. Code that must
// replay such a log asks `has(quirk::name)`, afresh each time, since a process is converted midway.
//
// A change to what a program or Outside can observe needs one line here, with the version of the
// last release. The first such change after a release also raises `emulation_version`.
#pragma once

#include "outside/emulation.h"

namespace perdure::quirk {

using outside::Quirk;

// Version 2 (release 0.1.0): system calls.

/// Only the calls of legacy/kernel/old_calls.cc, with their fingerprints and fixed replies.
inline constexpr Quirk old_call_table{.until = 2};
/// Options and combinations that work now were refused or ignored.
inline constexpr Quirk fewer_options{.until = 2};
/// Arguments that Linux refuses were accepted, or refused with another error.
inline constexpr Quirk unchecked_arguments{.until = 2};
/// What is now refused by name was ignored, or failed with no report.
inline constexpr Quirk unreported_unsupported{.until = 2};
/// A bad buffer was found only after the bytes had been taken from their source.
inline constexpr Quirk late_buffer_checks{.until = 2};
/// A large read or write was one step, and its pieces could mix with another's.
inline constexpr Quirk unpaced_transfers{.until = 2};

// Version 2 (release 0.1.0): processes and signals.

/// Every image had the same host name and first process ID, and IDs never wrapped.
inline constexpr Quirk fixed_identity{.until = 2};
/// Only the limits on descriptors and on the stack's growth had any effect.
inline constexpr Quirk no_resource_limits{.until = 2};
/// The numbers of descriptors that the command had inherited were free for use.
inline constexpr Quirk no_reserved_descriptors{.until = 2};
/// Neither a thread's ID nor init's could stand for a process.
inline constexpr Quirk plain_process_ids{.until = 2};
/// Any group could be joined, and an orphaned one got no SIGHUP.
inline constexpr Quirk lax_process_groups{.until = 2};
/// A child's exit signal did not affect waiting for it, and outlived an exec.
inline constexpr Quirk one_kind_of_child{.until = 2};
/// An exec released no robust mutex, and the program's file was not held or kept from writers.
inline constexpr Quirk simple_exec{.until = 2};
/// The image ended with its first process, which alone got an operator's SIGKILL.
inline constexpr Quirk ends_with_first_process{.until = 2};
/// Files that were left in private folders were dropped, whatever the status.
inline constexpr Quirk no_leftovers{.until = 2};
/// Any thread took a process's signal, and an action's flags were kept as given or erased.
inline constexpr Quirk simple_signals{.until = 2};
/// A resume, a blocked signal or a released lock did not run the waiting calls again.
inline constexpr Quirk missed_wake_ups{.until = 2};
/// Memory was counted as mapped, and there was no system time or load.
inline constexpr Quirk rough_usage{.until = 2};
/// Every wait ran on the running clock, and a timer's short interval was lengthened.
inline constexpr Quirk simple_timers{.until = 2};
/// A process had one priority for all its threads, and one scheduling policy.
inline constexpr Quirk one_priority{.until = 2};
/// A mapping's pages past the end of its file could be used.
inline constexpr Quirk no_bus_errors{.until = 2};
/// The memory of leases was shared memory like any other.
inline constexpr Quirk unmarked_leases{.until = 2};

// Version 2 (release 0.1.0): files.

/// Open files, folders and the working folder were found again by their paths.
inline constexpr Quirk paths_by_name{.until = 2};
/// Set-ID bits, and the modes of sockets and of moved folders, were not heeded.
inline constexpr Quirk lax_permissions{.until = 2};
/// A slash at the end of a link's target or a special file's name meant nothing.
inline constexpr Quirk ignored_trailing_slash{.until = 2};
/// Files were stamped with the last reading of the clock.
inline constexpr Quirk stale_file_times{.until = 2};
/// A seek in a folder began a new listing.
inline constexpr Quirk restarted_listings{.until = 2};
/// /proc and /sys had only fixed entries.
inline constexpr Quirk small_proc{.until = 2};
/// Host files had no locks, and /etc/hosts and the uploaded program were not adjusted.
inline constexpr Quirk plain_host_files{.until = 2};
/// A write to a journal was appended, whatever place it named.
inline constexpr Quirk journals_ignore_offsets{.until = 2};
/// A sync on a mount only waited for the writes, and asked nothing of the server.
inline constexpr Quirk no_sync_calls{.until = 2};
/// A mount followed its path to a new folder, and ignored that its process was on trial.
inline constexpr Quirk unchecked_mount_folder{.until = 2};
/// Locks on mounts were not confirmed after a loss, and a waiter did not name itself.
inline constexpr Quirk unconfirmed_locks{.until = 2};
/// A late failure of a write went to the next user of its handle, and nothing else waited for it.
inline constexpr Quirk authorless_writes{.until = 2};

// Version 2 (release 0.1.0): sockets.

/// Options did not reach the host, connections ended at once, and errors were told less exactly.
inline constexpr Quirk simple_sockets{.until = 2};
/// A loopback socket was bound to its port alone.
inline constexpr Quirk loopback_by_port{.until = 2};

// Version 2 (release 0.1.0): calls to servers.

/// A process could have 4,096 calls, with the room for files among them.
inline constexpr Quirk fewer_calls{.until = 2};
/// Each start of a call was a whole step of the kernel.
inline constexpr Quirk starts_as_steps{.until = 2};
/// A signal did not end a wait for a result.
inline constexpr Quirk uninterruptible_waits{.until = 2};
/// A take or dequeue that nobody collected was not undone.
inline constexpr Quirk messages_not_given_back{.until = 2};
/// A waiting write that was forgotten was left to run.
inline constexpr Quirk uncancelled_writes{.until = 2};

// Version 3 (release 0.2.0).

/// A write on a mount returned before its answer, and no call waited its turn for a file.
inline constexpr Quirk writes_behind{.until = 3};
/// A cancelled take or dequeue that does not wait for a message waited for its server.
inline constexpr Quirk removals_not_abandoned{.until = 3};
/// What a lock's holder saw on other servers or on the host was not checked after a gap, and a
/// change elsewhere did not ask the lock's server while the lease was fresh.
inline constexpr Quirk unchecked_read_sets{.until = 3};
/// mlock(2) and its like failed.
inline constexpr Quirk no_memory_locks{.until = 3};
/// Futexes had no priority inheritance.
inline constexpr Quirk no_priority_futexes{.until = 3};
/// Network interfaces could not be listed.
inline constexpr Quirk no_interfaces{.until = 3};
/// Open-file-description locks were refused.
inline constexpr Quirk no_open_file_locks{.until = 3};
/// fallocate(2) punched no holes.
inline constexpr Quirk no_holes{.until = 3};
/// A trapped reading of a clock did not end its thread's turn, no rdtsc was patched, and
/// getrusage(2) was lent only to a tight loop.
inline constexpr Quirk plain_clock_reads{.until = 3};
/// No pages were mapped past the end of a brk(2) heap.
inline constexpr Quirk no_heap_room{.until = 3};
/// A mapping of a mounted file was a copy, and could not be shared.
inline constexpr Quirk no_snapshots{.until = 3};

// Version 4 (release 0.3.0): ends of programs, and upgrades.

/// A serial image's thread never waited at an upgrade point for a child or a proxy.
inline constexpr Quirk points_never_wait{.until = 4};
/// A queue's close let go of its taken messages at once, whatever the program did next.
inline constexpr Quirk close_returns_jobs{.until = 4};
/// Names whose numbers were a multiple of 65,521 apart could get the same first process ID.
inline constexpr Quirk one_round_of_ids{.until = 4};
/// What rdrand and rdseed gave was in no log.
inline constexpr Quirk unlogged_rdrand{.until = 4};
/// A new program that failed on trial moved its temporary files to the host.
inline constexpr Quirk failed_trial_hands_over{.until = 4};
/// A status above 128 was taken for a death by that signal.
inline constexpr Quirk status_names_signal{.until = 4};
/// A program that SIGKILL ended kept no leftovers.
inline constexpr Quirk kill_drops_leftovers{.until = 4};
/// Every unanswered send took up its socket's room.
inline constexpr Quirk oldest_send_takes_room{.until = 4};
/// Once the first process had ended, those that waited for an operator or a resume were killed.
inline constexpr Quirk daemons_are_deadlocked{.until = 4};

// Version 4 (release 0.3.0): signals and wake-ups.

/// The lowest signal came first, even before a fault or one of the thread's own.
inline constexpr Quirk signals_by_number{.until = 4};
/// A handler's frame had no trap number or error code.
inline constexpr Quirk untold_traps{.until = 4};
/// A stopped or dying waiter could use up a futex's wake-up, and a reader of datagrams gave an edge
/// only to its own peer.
inline constexpr Quirk lost_wake_ups{.until = 4};

// Version 4 (release 0.3.0): files and mappings.

/// The first pieces of what looked like a record of SQLite's logs were sent with the last.
inline constexpr Quirk held_sqlite_records{.until = 4};
/// SQLite was recognised only by the locks of one descriptor or thread.
inline constexpr Quirk sqlite_by_handle{.until = 4};
/// An image kept others out of a database in WAL mode until its last descriptor was closed.
inline constexpr Quirk wal_lock_by_descriptor{.until = 4};
/// Leftovers had no folders, links or empty files.
inline constexpr Quirk only_bytes_left_over{.until = 4};
/// A name in a shared temporary folder was private by its mode and flags alone.
inline constexpr Quirk temporary_by_mode{.until = 4};
/// A mapping kept no lock of its open file, but for the first shared one of a private file.
inline constexpr Quirk lockless_mappings{.until = 4};
/// A shared mapping's guard left out the rest of its last page, and files that looked installed. A
/// copy of a file that had grown was checked only by its bytes.
inline constexpr Quirk lax_mapping_guards{.until = 4};
/// A call that a snapshot stood in the way of failed at once, even if that had been unmapped.
inline constexpr Quirk unawaited_snapshots{.until = 4};
/// Bytes that were read ahead, and pauses between writes, were timed by the program's own clock.
inline constexpr Quirk ages_by_own_clock{.until = 4};
/// A write to a journal was appended after a seek back to where its cursor had rested.
inline constexpr Quirk unnoticed_journal_seeks{.until = 4};
/// If only one of a mounted file's times was set to the present, that was the program's own.
inline constexpr Quirk touches_by_own_clock{.until = 4};
/// A lock's holder could be told at an open that a file which the host removed in a gap was
/// missing.
inline constexpr Quirk unnoticed_removals{.until = 4};
/// After "..", a path on a mount went on by the names that the folders above had just had.
inline constexpr Quirk parents_by_name{.until = 4};
/// So did one on the host.
inline constexpr Quirk host_parents_by_name{.until = 4};
/// A write to a journal was refused after a seek past its end.
inline constexpr Quirk refused_journal_holes{.until = 4};
/// A stat by SQLite failed once its locks were lost.
inline constexpr Quirk fenced_sqlite_stats{.until = 4};
/// A place in a folder was a count, which meant something else to another opening.
inline constexpr Quirk counted_places{.until = 4};
/// A lease's renewal waited until writes that had returned were stored.
inline constexpr Quirk renewals_behind_bursts{.until = 6};
/// Bytes that were read ahead outlasted a sleep, a signal and a reading of the clock.
inline constexpr Quirk reads_ahead_of_clock{.until = 4};
/// A program on trial did not look first whether it could rename, link or make a file.
inline constexpr Quirk few_looks_on_trial{.until = 4};

// Version 4 (release 0.3.0): calls, locks and leases.

/// A write to another server went on when its locks were lost, and their release did not wait.
inline constexpr Quirk unguarded_writes{.until = 4};
/// A holder that had lost its lock could still change its journals.
inline constexpr Quirk unfenced_journals{.until = 4};
/// It could also send datagrams, and bytes on a connection that was open already.
inline constexpr Quirk unfenced_sends{.until = 4};
/// Work under a lost lock went on once that was released, or beside a newer lock.
inline constexpr Quirk forgotten_lock_losses{.until = 4};
/// Under `--clock wall`, the running time of perdure.h counted the time away.
inline constexpr Quirk outages_in_running_time{.until = 4};
/// The log did not say when a wait's timeout began, so a resume started it again.
inline constexpr Quirk untimed_waits{.until = 4};
/// A take or dequeue that was given up was undone only once its answer had come.
inline constexpr Quirk late_undoing{.until = 4};
/// The release that undid a take did not name its delivery.
inline constexpr Quirk undoing_of_any_take{.until = 4};

// Version 4 (release 0.3.0): other system calls.

/// A proxy was told to commit with no check of the program's locks.
inline constexpr Quirk unguarded_conversations{.until = 4};
/// A request that was left at the close of a connection to a proxy had only 10 s.
inline constexpr Quirk hasty_conversations{.until = 4};
/// A proxy was not told how long the program had paused.
inline constexpr Quirk untimed_conversations{.until = 4};

// Version 5 (release 0.3.1): file locks.

/// A file lock on a mount had a term of 30 s, unless the process was given another.
inline constexpr Quirk default_lock_term{.until = 5};
/// A process that had lost a file lock ran on, got EIO for its changes, and could send output.
inline constexpr Quirk survived_lock_losses{.until = 5};

// Version 5 (release 0.3.1): the proxy.

/// A proxy was told neither the process's grants nor whether it had used anything else.
inline constexpr Quirk terse_prompts{.until = 5};
/// The file locks of a program that had left a commit under way waited at most 10 s for it.
inline constexpr Quirk unawaited_commits{.until = 5};

// Version 5 (release 0.3.1): temporary folders.

/// The name of a private file in the host's /tmp was left free for others to take.
inline constexpr Quirk unreserved_temporaries{.until = 5};

// Version 5 (release 0.3.1): kills, jobs and journals.

/// SIGKILL dropped the private files of a program that was already ending.
inline constexpr Quirk late_kill_drops_leftovers{.until = 5};
/// A take or a wait got back the job of a queue that had been closed without an ack.
inline constexpr Quirk takes_return_kept_jobs{.until = 5};
/// An upgrade point waited at most 30 s for another thread's ack, and only in some programs.
inline constexpr Quirk guessed_late_acks{.until = 5};
/// Calls to all servers, and the runtime's own closes, counted toward one limit.
inline constexpr Quirk shared_room_for_calls{.until = 5};
/// Each piece of a long write to a journal was visible as soon as it was written.
inline constexpr Quirk piecemeal_journal_writes{.until = 5};

// Version 5 (release 0.3.1): old writes, and random numbers.

/// A converted image ran on beside its writes behind, and was told of their failures later.
inline constexpr Quirk late_write_errors{.until = 5};
/// Every rdrand and rdseed stopped for the node, and none was patched into a jump.
inline constexpr Quirk trapped_draws{.until = 5};

// Version 5 (release 0.3.1): mappings.

/// A copy of a mounted file began without making stores through the host's mappings set its times.
inline constexpr Quirk unsettled_copies{.until = 5};

// Version 5 (release 0.3.1): waits for locks, SIGIO and deep folders.

/// A call that would wait for a file lock did not say so, and could pass those that waited already.
inline constexpr Quirk unordered_lock_waits{.until = 5};
/// O_ASYNC, FIOASYNC and the commands of fcntl(2) for SIGIO were refused.
inline constexpr Quirk no_io_signals{.until = 5};
/// No path could be longer than PATH_MAX, even if it was reached by relative steps.
inline constexpr Quirk shallow_folders{.until = 5};

// Version 6 (release 0.4.0): signals.

/// A timer's signal was merged with others, refused by a full queue, and outlived an exec. A full
/// queue also refused kill(2), and a signalfd gave no edge for a signal that was pending already.
inline constexpr Quirk lossy_signal_queue{.until = 6};
/// SIGCONT left a thread's own stop signal pending, and a stop signal left SIGCONT.
inline constexpr Quirk lingering_stops{.until = 6};
/// A socket sent SIGIO whenever it got room, and also for what a blocked call was waiting for.
inline constexpr Quirk eager_io_signals{.until = 6};

// Version 6 (release 0.4.0): descriptors, file locks and temporary folders.

/// A call or an exit that closed a locked file could be over before the lock was free.
inline constexpr Quirk unawaited_releases{.until = 6};
/// Only close(2) moved a renamed temporary file to the host, and nothing moved a folder in use.
inline constexpr Quirk moves_only_at_close{.until = 6};
/// Most open files still took writes after a failed rename, and their removal.
inline constexpr Quirk writes_left_behind{.until = 6};
/// A file in a stand-in could be locked, which excluded no other image.
inline constexpr Quirk locks_in_stand_ins{.until = 6};
/// A file lock could pass on while a closed connection had a request that was yet to be confirmed.
inline constexpr Quirk commits_after_locks{.until = 6};
/// Nobody looked for a circle of waits for record locks that spanned several servers.
inline constexpr Quirk deadlocks_across_servers{.until = 6};
/// SQLite's lock on a host's file was refused if that had changed since it was opened.
inline constexpr Quirk stale_host_databases{.until = 6};
/// A wait for a record lock could succeed after its descriptor had been closed.
inline constexpr Quirk locks_after_close{.until = 6};
/// A small private mapping of a mounted file was one plain read, which could mix two versions.
inline constexpr Quirk unchecked_small_mappings{.until = 6};
/// A child's job returned at its exit, though it had written to standard error or made a folder.
inline constexpr Quirk unheard_complaints{.until = 6};

// Version 6 (release 0.4.0): memory.

/// Only mmap(2) itself let a range of MAP_NORESERVE pass the memory limit.
inline constexpr Quirk forgotten_noreserve{.until = 6};
/// MADV_DONTNEED did not fill a private mapping of the image's own file again.
inline constexpr Quirk stale_private_mappings{.until = 6};
/// rdrand did not trap in a program that has a cpuid, or in the code of a bundle or a mount.
inline constexpr Quirk unlogged_draws{.until = 6};

// Version 6 (release 0.4.0): bursts, leftovers and retention.

/// Private files could change while writes that had returned were not yet stored.
inline constexpr Quirk leftovers_ahead_of_bursts{.until = 6};
/// Bytes that were read ahead outlasted a write to another file of the same server.
inline constexpr Quirk reads_ahead_of_writes{.until = 6};
/// Leftovers counted toward the limit on output, and had zeros for the holes of mapped files.
inline constexpr Quirk charged_leftovers{.until = 6};
/// A write that lacked room failed though an expiry or a higher limit was due.
inline constexpr Quirk retention_by_ticks{.until = 6};
/// Open folders and made-up files could hold more than a checkpoint can.
inline constexpr Quirk unbounded_buffers{.until = 6};

// Version 6 (release 0.4.0): calls and sockets.

/// A logged timeout stood, though its server had returned before the program came for it.
inline constexpr Quirk stale_timeouts{.until = 6};
/// A queue was not told at once of a dequeue that was claimed after its handle's close.
inline constexpr Quirk untold_late_claims{.until = 6};
/// The first write to a loopback connection failed if the peer had closed or shut its input.
inline constexpr Quirk hasty_broken_connections{.until = 6};

// Version 6 (release 0.4.0): proxies.

/// A proxy was not told that the process had written to its output or its journals.
inline constexpr Quirk output_unknown_to_proxies{.until = 6};

}  // namespace perdure::quirk
