// Messages to the three servers, from a peer that holds the key. A program chooses each call's code
// and values itself, so no operation may stop a server.

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "servers/ledger/ledger.h"
#include "servers/queue/queue.h"
#include "servers/storage/storage.h"
#include "tests/fuzz/target.h"
#include "tests/kit/support/world.h"

namespace perdure::fuzz {
namespace {

using calls::make_operation;
using testing::TestServer;

constexpr uid_t nobody = 65534;

/// Sends an input's messages one by one. It fills in what mutation could never get right, where the
/// input leaves it out: the hello, and each call's process, capability and sequence number.
class Peer {
 public:
  Peer(testing::World& world, TestServer& server)
      : world_(world),
        server_(server),
        link_(world.network().dial(server.address(), calls::service_name)) {
    link_->start({.on_message = [this](std::string_view bytes) { on_reply(bytes); },
                  .on_close = [](const Error&) {}});
    calls::ToServer first;
    const names::Entry& entry = world.names.entry(server.name);
    first.mutable_hello()->set_name(server.name);
    first.mutable_hello()->set_volume(entry.volume());
    *first.mutable_hello()->mutable_announced() = entry.position();
    first.mutable_hello()->set_connection(1);
    *first.add_calls()->mutable_request()->mutable_operation() = make_operation(PERDURE_OP_ATTACH);
    send(first);
    INVARIANT(capabilities_.size() == 1);
  }

  /// True if every call succeeded.
  bool send_all(std::string_view input) {
    for (const std::string& bytes : split(input)) {
      calls::ToServer message;
      if (!message.ParseFromString(bytes)) return false;
      send(message);
    }
    // A client that breaks the rules of order can make a server take its own disk for an old one.
    INVARIANT(!server_.fatal || breaks_protocol_);
    return all_succeeded_;
  }

 private:
  void send(calls::ToServer message) {
    breaks_protocol_ |= !message.settles().empty() || !message.cancels().empty();
    for (calls::Call& call : *message.mutable_calls()) {
      complete(*call.mutable_request());
      call.set_ticket(++last_ticket_);
      const std::uint64_t handle = call.request().handle();
      breaks_protocol_ |= std::ranges::count(std::views::values(waiting_), handle) > 0;
      if (calls::may_wait(call.request().operation())) waiting_[last_ticket_] = handle;
    }
    link_->send(message.SerializeAsString());
    world_.run_for(50ms);
  }

  void complete(calls::Request& request) {
    breaks_protocol_ |= request.sequence() != 0 || !request.process().empty() ||
                        request.has_capability() || request.handle() > capabilities_.size();
    if (request.process().empty()) request.set_process(ProcessId{1, 1}.bytes());
    if (request.handle() == 0 || request.handle() > capabilities_.size()) return;
    if (!request.has_capability()) {
      *request.mutable_capability() = capabilities_[request.handle() - 1];
    }
    if (request.sequence() != 0) return;
    std::uint64_t& sequence = sequences_[request.handle()];
    request.set_sequence(calls::is_read(request.operation()) ? sequence : ++sequence);
    // The node keeps these for itself.
    const std::uint32_t code = request.operation().code();
    breaks_protocol_ |= code == PERDURE_OP_END_PROCESS || code == PERDURE_OP_CLOSE;
  }

  void on_reply(std::string_view bytes) {
    calls::ToClient reply;
    INVARIANT(reply.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    for (const calls::Answer& answer : reply.answers()) {
      waiting_.erase(answer.ticket());
      INVARIANT(calls::string_bytes(answer.outcome()) <= PERDURE_BYTES_MAX);
      if (answer.outcome().has_opened()) capabilities_.push_back(answer.outcome().opened());
      all_succeeded_ &= answer.kind() == calls::Answer::OUTCOME && answer.outcome().error() == 0;
    }
  }

  testing::World& world_;
  TestServer& server_;
  std::unique_ptr<io::Link> link_;
  /// Of handles 1, 2 and so on, in the order of their opening.
  std::vector<calls::Capability> capabilities_;
  std::map<std::uint64_t, std::uint64_t> sequences_;
  std::uint64_t last_ticket_ = 0;
  /// The handle of each unanswered call that may wait, by ticket.
  std::map<std::uint64_t, std::uint64_t> waiting_;
  bool all_succeeded_ = true;
  bool breaks_protocol_ = false;
};

/// Each step is a handle and an operation.
Seeds script(const std::vector<std::pair<int, calls::Operation>>& steps) {
  std::vector<calls::ToServer> messages;
  for (const auto& [handle, operation] : steps) {
    calls::Call& call = *messages.emplace_back().add_calls();
    call.mutable_request()->set_handle(handle);
    *call.mutable_request()->mutable_operation() = operation;
  }
  return {join(messages)};
}

bool call_ledger(std::string_view input) {
  testing::World world;
  TestServer server(world, "ledger-0", servers::open_ledger);
  const bool succeeded = Peer(world, server).send_all(input);
  INVARIANT(server.count("accounts WHERE balance < 0 OR typeof(balance) != 'integer'") == 0);
  // In pieces, since the whole sum may not fit.
  INVARIANT(server.count("(SELECT total(balance % 1000003 - opening % 1000003) AS made "
                         "FROM accounts) WHERE made % 1000003 != 0") == 0);
  return succeeded;
}

Seeds ledger_seeds() {
  return script({{1, make_operation(PERDURE_OP_OPEN_ACCOUNT, {INT64_MAX - 5}, {"a"})},
                 {1, make_operation(PERDURE_OP_OPEN_ACCOUNT, {900}, {"b"})},
                 {1, make_operation(PERDURE_OP_LEASE_ACQUIRE, {1'000'000'000}, {"till"})},
                 {1, make_operation(PERDURE_OP_TRANSFER, {5}, {"b", "a", "memo"})},
                 {1, make_operation(PERDURE_OP_BALANCE, {}, {"a"})},
                 {1, make_operation(PERDURE_OP_ENTRIES, {0, 10}, {"a", ""})},
                 {1, make_operation(PERDURE_OP_CLOSE)}});
}

const Registration ledger("ledger_server", {call_ledger, ledger_seeds, 300});

bool call_queue(std::string_view input) {
  testing::World world;
  TestServer server(world, "queue-0", servers::open_queue);
  return Peer(world, server).send_all(input);
}

Seeds queue_seeds() {
  return script({{1, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"})},
                 {1, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {"jobs"})},
                 {2, make_operation(PERDURE_OP_TAKE_WAIT)},
                 {3, make_operation(PERDURE_OP_ENQUEUE, {}, {"one"})},
                 {3, make_operation(PERDURE_OP_ENQUEUE, {}, {"two"})},
                 {2, make_operation(PERDURE_OP_ACK, {1})},
                 {2, make_operation(PERDURE_OP_DEQUEUE)},
                 {2, make_operation(PERDURE_OP_QUEUE_LENGTH)},
                 {0, make_operation(PERDURE_OP_END_PROCESS)}});
}

const Registration queue("queue_server", {call_queue, queue_seeds, 300});

bool call_storage(std::string_view input) {
  // Should a path ever climb out, it must not do so as root.
  const Hold regain_rights([user = ::geteuid()] { INVARIANT(::seteuid(user) == 0); });
  const testing::ScratchFolder outside;
  const Path root = outside.path() / "root";
  std::filesystem::create_directory(root);
  testing::World world;
  TestServer server(world, "storage-0", [&](const Path& folder) {
    if (::geteuid() == 0) {
      for (const Path& own : {folder, root, outside.path()}) {
        INVARIANT(::chown(own.c_str(), nobody, nobody) == 0);
      }
      INVARIANT(::seteuid(nobody) == 0);
    }
    return servers::open_storage(folder, root);
  });
  const bool succeeded = Peer(world, server).send_all(input);
  server.stop();
  INVARIANT(::seteuid(::getuid()) == 0);
  for (const auto& entry : std::filesystem::directory_iterator(outside.path())) {
    INVARIANT(entry.path() == root);
  }
  return succeeded;
}

Seeds storage_seeds() {
  return script({{1, make_operation(PERDURE_OP_MAKE_FOLDER, {0755}, {"d"})},
                 {1, make_operation(PERDURE_OP_OPEN, {O_RDWR | O_CREAT, 0644}, {"d/f"})},
                 {2, make_operation(PERDURE_OP_WRITE, {10}, {"bytes"})},
                 {2, make_operation(PERDURE_OP_APPEND, {}, {"more"})},
                 {2, make_operation(PERDURE_OP_READ, {0, 100})},
                 {1, make_operation(PERDURE_OP_SYMLINK, {}, {"l", ".."})},
                 {1, make_operation(PERDURE_OP_LINK, {}, {"d/f", "g"})},
                 {1, make_operation(PERDURE_OP_RENAME, {0}, {"d", "e"})},
                 {1, make_operation(PERDURE_OP_TRUNCATE, {3}, {"g"})},
                 {1, make_operation(PERDURE_OP_SET_MODE, {0600}, {"g"})},
                 {1, make_operation(PERDURE_OP_SET_TIMES, {1, 5, INT64_MIN}, {"e/f"})},
                 {1, make_operation(PERDURE_OP_LIST, {}, {""})},
                 {1, make_operation(PERDURE_OP_REMOVE, {0}, {"e/f"})},
                 {2, make_operation(PERDURE_OP_CLOSE)}});
}

const Registration storage("storage_server", {call_storage, storage_seeds, 300});

}  // namespace
}  // namespace perdure::fuzz
