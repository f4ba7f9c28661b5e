#pragma once

// What was recorded of a run, as plain data. Nothing here has been judged yet.

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "lab/record/run.h"
#include "lab/workload/request.h"
#include "lab/workload/trace.h"

namespace perdure::lab::check {

struct Message {
  const trace::Step* step = nullptr;
  Time time = 0;
};

/// One connection to the recorder that carried at least one message.
struct TracedLife {
  std::uint32_t machine = 0;
  Time opened = 0;
  Time closed = never;
  std::vector<Message> messages;
  /// This many of the first messages were sent at some time between `connected_after` and their
  /// own.
  std::size_t late_stamps = 0;
  Time connected_after = 0;
  /// It began before its node owned the shard, and that node never went on with it.
  bool is_rehearsal = false;
  /// It began so, and this is when that node went on with it.
  std::optional<Time> adopted = std::nullopt;
  /// Its node says that it did not let it go live before this.
  std::optional<Time> released = std::nullopt;
};

/// An audit table's row for a write, be it a success or a refusal.
struct Row {
  std::uint64_t position = 0;
  std::uint64_t incarnation = 0;
  /// Empty if the row names no call of the planner's.
  std::optional<CallLabel> tag;
  /// Of the handle that it came on, and of the one that it opened.
  std::uint64_t object = 0;
  std::uint64_t opened = 0;
  /// See `request_digest`.
  std::uint64_t request = 0;
  int error = 0;
  /// As in trace::Outcome.
  std::int64_t first = 0;
  std::uint64_t digest = 0;
};

struct ServerStart {
  std::uint64_t position = 0;
  std::uint64_t incarnation = 0;
};

struct FileImage {
  std::uint64_t size = 0;
  std::uint64_t hash = 0;
  bool operator==(const FileImage&) const = default;
};

struct QueuedMessage {
  std::int64_t id = 0;
  std::uint64_t hash = 0;
  bool operator==(const QueuedMessage&) const = default;
};

/// A server's data. Each kind of server fills its own members.
struct ServerData {
  std::map<std::string, FileImage> files;
  /// Only those that are not empty.
  std::map<std::string, std::vector<QueuedMessage>> queues;
  std::map<std::string, std::int64_t> balances;
  /// The hash of each ledger entry's memo, oldest first.
  std::vector<std::uint64_t> entries;
};

/// A server's folder as one of its disks ended.
struct Disk {
  trace::ServerId server;
  /// It was wiped, or replaced by an old one. Its data is excused, but its audit table is not.
  bool destroyed = false;
  std::vector<ServerStart> starts;
  std::vector<Row> rows;
  ServerData data;
};

struct Journal {
  /// What was trimmed comes before this offset.
  std::uint64_t start = 0;
  std::string bytes;
};

struct LogLine {
  Time time = 0;
  std::string text;
};

struct Evidence {
  Run run;
  /// For each process, in the order that they were opened.
  std::vector<std::vector<TracedLife>> lives;
  /// One server's are in order, the final one last.
  std::vector<Disk> disks;
  /// For each process.
  std::vector<Journal> journals;
  /// Of each machine's node. No promise is judged by them, so one that is missing is no gap.
  std::vector<std::vector<LogLine>> logs;
  /// What is missing from the record. Any entry makes the run inconclusive.
  std::vector<std::string> gaps;
  /// Keeps alive the memory that the messages point into.
  std::vector<std::shared_ptr<const void>> storage;
};

/// Of everything that a write asks for. Strings go in by their hash64, as audit tables keep them.
[[nodiscard]] std::uint64_t request_digest(std::uint32_t code, std::uint64_t lease_token,
                                           std::span<const std::int64_t> numbers,
                                           std::span<const std::uint64_t> string_hashes);
/// The same for a call as the planner traced it.
[[nodiscard]] std::uint64_t request_digest(const Request& request, const trace::Issue& issue);

}  // namespace perdure::lab::check
