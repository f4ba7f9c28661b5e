#include "servers/queue/queue.h"

#include "kit/sqlite/open.h"

namespace perdure::servers {
namespace {

using kit::Call;
using kit::Context;
using kit::Holder;
using kit::Outcome;
using kit::success;
using Number = std::int64_t;

constexpr kit::Object root{.id = 1};
constexpr std::size_t name_bytes_max = 255;

// A queue's ID is its handles' object. Each message is either waiting or taken; its body stands
// apart, so that a take does not rewrite it.
constexpr const char* schema = R"(
  CREATE TABLE queues (id INTEGER PRIMARY KEY, name TEXT UNIQUE);
  CREATE TABLE messages (id INTEGER PRIMARY KEY AUTOINCREMENT, queue INT, body BLOB);
  CREATE TABLE waiting (queue INT, id INT, PRIMARY KEY (queue, id)) WITHOUT ROWID;
  CREATE TABLE taken (
    process BLOB, id INT, handle INT, queue INT, PRIMARY KEY (process, id)) WITHOUT ROWID;
)";

class Queues final : public kit::Service {
 public:
  explicit Queues(kit::sqlite::Database& database) : db_(database) {}

  Result<> start(Context&) override { return db_.declare("queue", 1, schema); }

  Result<kit::Object> attach(Context&, std::string_view folder) override {
    if (!folder.empty()) return fail(ENOTDIR, "a queue server has no folders");
    return root;
  }

  Result<Outcome> perform(const Call& call) override {
    const bool on_root = call.object.id == root.id;
    if (on_root != (call.code() == PERDURE_OP_OPEN_QUEUE)) return kit::unsupported(call);
    switch (call.code()) {
      case PERDURE_OP_OPEN_QUEUE:
        return open_queue(call);
      case PERDURE_OP_ENQUEUE:
        return enqueue(call);
      case PERDURE_OP_DEQUEUE:
      case PERDURE_OP_TAKE:
        return hand_out(call);
      case PERDURE_OP_ACK:
        return acknowledge(call);
      case PERDURE_OP_QUEUE_LENGTH:
        return success({count("SELECT count(*) FROM waiting WHERE queue = ?", call),
                        count("SELECT count(*) FROM taken WHERE queue = ?", call)});
      default:
        return kit::unsupported(call);
    }
  }

  void close(Context& context, const Holder& holder, const kit::Object&) override {
    requeue(context, "SELECT * FROM taken WHERE process = ? AND handle = ?", holder.process,
            holder.handle);
  }

  void end_process(Context& context, ProcessId process) override {
    requeue(context, "SELECT * FROM taken WHERE process = ?", process);
  }

  void end_all_processes(Context& context) override { requeue(context, "SELECT * FROM taken"); }

 private:
  Result<Outcome> open_queue(const Call& call) {
    const std::string_view name = call.string(0);
    if (name.empty() || name.size() > name_bytes_max) {
      return fail(EINVAL, "a queue's name holds 1 to {} bytes", name_bytes_max);
    }
    db_.run("INSERT OR IGNORE INTO queues SELECT coalesce(max(id), ?) + 1, ? FROM queues", root.id,
            name);
    const auto id = db_.value<std::uint64_t>("SELECT id FROM queues WHERE name = ?", name);
    Outcome outcome;
    *outcome.mutable_opened() = call.context.grant({.id = id.value_or(0)});
    return outcome;
  }

  Outcome enqueue(const Call& call) {
    db_.run("INSERT INTO messages VALUES (NULL, ?, ?)", call.object.id,
            kit::sqlite::Blob{call.string(0)});
    const Number id = db_.last_row_id();
    offer(call.context, call.object.id, id);
    return success({id});
  }

  void offer(Context& context, std::uint64_t queue, Number id) {
    db_.run("INSERT INTO waiting VALUES (?, ?)", queue, id);
    context.wake(queue);
  }

  Result<Outcome> hand_out(const Call& call) {
    const std::uint64_t queue = call.object.id;
    const auto oldest = db_.row<Number, std::string>(
        "SELECT id, body FROM messages WHERE id = (SELECT min(id) FROM waiting WHERE queue = ?)",
        queue);
    if (!oldest) return fail(EAGAIN);
    const auto& [id, body] = *oldest;
    db_.run("DELETE FROM waiting WHERE queue = ? AND id = ?", queue, id);
    if (call.code() == PERDURE_OP_TAKE) {
      db_.run("INSERT INTO taken VALUES (?, ?, ?, ?)", call.holder.process, id, call.holder.handle,
              queue);
    } else {
      erase(id);
    }
    return success({id}, {body});
  }

  Result<Outcome> acknowledge(const Call& call) {
    const Number id = call.number(0);
    if (db_.run("DELETE FROM taken WHERE process = ? AND id = ? AND queue = ?", call.holder.process,
                id, call.object.id) == 0) {
      return fail(ENOENT, "this process has not taken message {} from this queue", id);
    }
    erase(id);
    return success();
  }

  void erase(Number id) { db_.run("DELETE FROM messages WHERE id = ?", id); }

  Number count(std::string_view query, const Call& call) {
    return db_.value<Number>(query, call.object.id).value_or(0);
  }

  /// Returns to their places the messages that a query on `taken` selects.
  template <typename... Args>
  void requeue(Context& context, std::string_view query, const Args&... args) {
    for (const auto& [process, id, handle, queue] :
         db_.rows<ProcessId, Number, HandleId, std::uint64_t>(query, args...)) {
      db_.run("DELETE FROM taken WHERE process = ? AND id = ?", process, id);
      offer(context, queue, id);
      context.note("requeue", {process, handle}, queue, success({id}));
    }
  }

  kit::sqlite::Database& db_;
};

}  // namespace

Result<kit::Program> open_queue(const Path& folder) {
  return kit::sqlite::open_program(folder, "queue", [](kit::sqlite::Database& database) {
    return std::make_unique<Queues>(database);
  });
}

}  // namespace perdure::servers
