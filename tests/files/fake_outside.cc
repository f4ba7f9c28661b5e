#include "tests/files/fake_outside.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/hash.h"
#include "perdure/ops.h"

namespace perdure::testing {
namespace {

outside::Answer answer_with(std::string bytes) {
  outside::Answer answer;
  answer.outcome.add_strings(std::move(bytes));
  return answer;
}

class SnapshotSource final : public image::LazyFile::Source {
 public:
  SnapshotSource(std::string bytes, const std::atomic<bool>& is_lost)
      : bytes_(std::move(bytes)), is_lost_(is_lost) {}

  void read(std::uint64_t offset, std::size_t size, Done done) override {
    if (is_lost_) return done(fail(EIO, "the snapshot is lost"));
    done(bytes_.substr(offset, size));
  }
  [[nodiscard]] bool is_local() const override { return true; }

 private:
  std::string bytes_;
  const std::atomic<bool>& is_lost_;
};

}  // namespace

CallId FakeOutside::start(HandleId queue, std::function<outside::Answer()> run) {
  last_call_ = last_call_.next();
  answers_[last_call_];
  queues_[queue].push_back({last_call_, std::move(run)});
  return last_call_;
}

bool FakeOutside::answer_one() {
  std::vector<decltype(queues_)::iterator> open;
  for (auto queue = queues_.begin(); queue != queues_.end(); ++queue) {
    const Pending& next = queue->second.front();
    if (!(stalls_writes && next.is_write) && !(stalls_unlocks && next.is_unlock))
      open.push_back(queue);
  }
  if (open.empty()) return false;
  const auto queue = open[chance_() % open.size()];
  const Pending pending = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);

  outside::Answer answer = pending.run();
  if (answers_.contains(pending.call)) {
    answers_[pending.call] = std::move(answer);
    news_.push_back(pending.call);
  } else if (answer.opened) {
    storage.close(*answer.opened);
  }
  return true;
}

FileId FakeOutside::pin(std::string_view content) {
  const FileId id{hash64(content), content.size()};
  if (!pinned_.contains(id)) {
    pinned_[id] = Fd(::memfd_create("pinned", MFD_CLOEXEC));
    INVARIANT(write_all(pinned_[id].get(), content).has_value());
  }
  return id;
}

image::PinnedFile FakeOutside::pinned(FileId file) const {
  if (snapshots_.contains(file)) return snapshots_.at(file)->pinned();
  return {pinned_.at(file).get(), file.low};
}

Result<> FakeOutside::pin_snapshot(FileId file, std::uint64_t size, const std::string&,
                                   const calls::Capability& capability) {
  if (snapshots_.contains(file)) return {};
  if (!pager_) {
    pager_ = TRY(image::Pager::create(nullptr));
    lazy_files.emplace(*pager_);
  }
  const std::string& bytes = storage.snapshots.at(capability.mac());
  snapshots_[file] =
      TRY(lazy_files->open(size, std::make_shared<SnapshotSource>(bytes, has_lost_snapshots)));
  return {};
}

std::string FakeOutside::read_random(std::size_t count) {
  std::string bytes(count, '\0');
  for (char& byte : bytes) byte = static_cast<char>(chance_());
  return bytes;
}

Result<CallId> FakeOutside::attach(std::string_view, std::string_view folder) {
  return start({}, [this, folder = std::string(folder)] { return storage.attach(folder); });
}

Result<CallId> FakeOutside::call(HandleId handle, const calls::Operation& operation) {
  const CallId call =
      start(handle, [this, handle, operation] { return storage.run(handle, operation); });
  queues_[handle].back().is_write = operation.code() == PERDURE_OP_WRITE ||
                                    operation.code() == PERDURE_OP_APPEND ||
                                    operation.code() == PERDURE_OP_TRUNCATE;
  queues_[handle].back().is_unlock =
      operation.code() == PERDURE_OP_LOCK && operation.numbers(2) == F_UNLCK;
  return call;
}

Result<CallId> FakeOutside::ask_network(calls::Operation operation) {
  if (!network) return fail(ENETUNREACH);
  if (answers_.size() >= outside::calls_max) return fail(EAGAIN);
  return start(
      {}, [this, operation = std::move(operation)] { return outside::Answer{network(operation)}; });
}

void FakeOutside::close(HandleId handle) {
  forget(start(handle, [this, handle] {
    storage.close(handle);
    return outside::Answer{};
  }));
}

Result<CallId> FakeOutside::ask_host(calls::Operation operation) {
  return start({}, [this, operation = std::move(operation)] {
    if (operation.code() == host::query_checkpoint) return outside::Answer{};
    if (before_host_query) before_host_query();
    host::Reply reply = host::answer(operation, viewer);
    outside::Answer answer{std::move(reply.outcome)};
    if (reply.to_pin) answer.pinned = pin(read_all(reply.to_pin.get()).value());
    return answer;
  });
}

Result<CallId> FakeOutside::read_input() {
  return start({}, [this] {
    if (input.empty()) return outside::Answer{};
    outside::Answer answer = answer_with(input.front());
    input.pop_front();
    return answer;
  });
}

Result<CallId> FakeOutside::sync_streams() {
  return start({}, [this] {
    ++syncs;
    return outside::Answer{};
  });
}

Result<CallId> FakeOutside::yield() {
  ++yields;
  return start({}, [] { return outside::Answer{}; });
}

Result<CallId> FakeOutside::read_stream(std::string_view stream, std::uint64_t offset,
                                        std::size_t size) {
  return start({}, [this, stream = std::string(stream), offset, size] {
    return answer_with(streams.at(stream).substr(offset, size));
  });
}

const outside::Answer* FakeOutside::answer(CallId call) const {
  const std::optional<outside::Answer>& answer = answers_.at(call);
  return answer ? &*answer : nullptr;
}

Result<std::uint64_t> FakeOutside::append(std::string_view stream, std::string_view bytes) {
  if (bytes.size() > outside::append_bytes_max) return fail(EMSGSIZE);
  return streams[std::string(stream)].append(bytes).size();
}

std::optional<std::uint64_t> FakeOutside::stream_end(std::string_view stream) const {
  const auto found = streams.find(stream);
  return found == streams.end() ? std::nullopt : std::optional(found->second.size());
}

std::vector<std::string> FakeOutside::journals() const {
  std::vector<std::string> names;
  for (const auto& [name, bytes] : streams) {
    if (!name.contains('/')) names.push_back(name);
  }
  return names;
}

}  // namespace perdure::testing
