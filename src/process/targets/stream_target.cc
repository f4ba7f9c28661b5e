#include "process/targets/stream_target.h"

#include <algorithm>

namespace perdure::process {
namespace {

bool names_all(const Stream& stream, const std::vector<std::string>& blobs) {
  return std::ranges::all_of(blobs, [&](const std::string& blob) {
    return std::ranges::count(stream.chunks(), blob, &Stream::Chunk::blob) > 0;
  });
}

}  // namespace

CallReport StreamTarget::report_on(const Call& /*call*/) const {
  return {.target = "journal", .operation = "read"};
}

void StreamTarget::read(CallId id, const calls::Operation& operation) {
  const Stream* stream = streams_.find(operation.strings(0));
  const auto offset = static_cast<std::uint64_t>(operation.numbers(0));
  if (stream == nullptr || offset < stream->start()) {
    return context_.inbox.answer(id, outcome_of(Error{stream == nullptr ? ENOENT : ERANGE}));
  }
  Excerpt excerpt(*stream, offset, operation.numbers(1));
  auto on_read = [this, id, operation, blobs = excerpt.blobs()](Result<std::string> bytes) {
    if (bytes) return context_.inbox.answer(id, outcome_of(std::move(*bytes)));
    // A checkpoint may have merged them into others meanwhile.
    const bool have_moved = !names_all(*streams_.find(operation.strings(0)), blobs);
    const auto is_lost = [&](const std::string& blob) {
      return context_.facilities.store.has_lost(stored_id<BlobId>(blob));
    };
    const bool may_come =
        context_.history.log().has_other_replicas() && std::ranges::none_of(blobs, is_lost);
    if (bytes.error().code == ENOTSUP || (!have_moved && !may_come)) {
      return context_.inbox.answer(id, outcome_of(bytes.error()));
    }
    retries_[id] = context_.facilities.loop.after(read_again_after, [this, id, operation] {
      read(id, operation);
      retries_.erase(id);
    });
  };
  context_.facilities.reader.compute(
      [excerpt = std::move(excerpt), &store = context_.facilities.store] {
        return excerpt.read(store);
      },
      lifetime_.guard(std::move(on_read)));
}

}  // namespace perdure::process
