#include "process/calls/local_reader.h"

#include <sys/resource.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>

#include "host/query.h"
#include "outside/uploads.h"

namespace perdure::process {
namespace {

constexpr std::size_t input_piece_bytes = 512 << 10;
constexpr Duration read_again_after = 250ms;

struct HostAnswer {
  calls::Outcome outcome;
  /// Set if there is a file to pin.
  std::optional<std::uint64_t> size;
  /// Null if that was too large.
  std::shared_ptr<const Pin> pin;
};

HostAnswer look_at_host(const calls::Operation& query, const host::Viewer& viewer, Pins& pins,
                        std::uint64_t bytes_max) {
  host::Reply reply = host::answer(query, viewer);
  if (!reply.to_pin) return {std::move(reply.outcome)};
  auto pin = pins.pin(reply.to_pin.get(), bytes_max);
  if (!pin) return {outcome_of(pin.error())};
  if (*pin) return {std::move(reply.outcome), (*pin)->size, *pin};
  struct stat status{};
  if (::fstat(reply.to_pin.get(), &status) != 0) return {outcome_of(Error{errno})};
  return {{}, status.st_size};
}

/// Of all the node's programs.
std::atomic<std::size_t> host_locks = 0;

/// Each takes one of the node's descriptors. Half of their share is kept for programs with few.
bool has_room_for_lock(std::size_t own) {
  constexpr std::size_t few = 4;
  constexpr std::size_t own_max = 1024;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return own < own_max && host_locks < limit.rlim_cur / (own < few ? 8 : 16);
}

bool names_all(const Stream& stream, const std::vector<std::string>& blobs) {
  return std::ranges::all_of(blobs, [&](const std::string& blob) {
    return std::ranges::count(stream.chunks(), blob, &Stream::Chunk::blob) > 0;
  });
}

}  // namespace

calls::Outcome outcome_of(const Error& error) {
  calls::Outcome outcome;
  outcome.set_error(error.code);
  outcome.set_message(error.message);
  return outcome;
}

calls::Outcome outcome_of(std::string bytes) {
  calls::Outcome outcome;
  outcome.add_strings(std::move(bytes));
  return outcome;
}

void LocalReader::ask_host(CallId id, calls::Request request) {
  const calls::Operation& query = request.operation();
  if (query.code() == host::query_lock) return lock(id, query);
  if (query.code() == host::query_unlock) {
    locks_.erase(query.strings(0));
    return events_.answer(id, {}, nullptr);
  }
  look(id, std::make_shared<const calls::Request>(std::move(request)), false);
}

void LocalReader::lock(CallId id, const calls::Operation& query) {
  const std::string& name = *query.strings().rbegin();
  if (!locks_.contains(name)) {
    if (!has_room_for_lock(locks_.size())) {
      return refuse(id, {ENOLCK, "the program or its node has too many locks on host files"});
    }
    ++host_locks;
    locks_[name].share = Hold([] { --host_locks; });
  }
  facilities_.reader.compute(
      [query, &pins = facilities_.pins,
       viewer = host::Viewer{spec_.uid(), spec_.gid(), facilities_.hidden}] {
        host::Reply reply = host::answer(query, viewer);
        if (reply.to_pin) {
          const auto known = pins.pin(reply.to_pin.get(), 0).value_or(nullptr);
          reply.outcome.add_strings(known ? std::string(known->id.bytes()) : "");
        }
        return std::pair(std::move(reply.outcome), std::make_shared<Fd>(std::move(reply.to_hold)));
      },
      lifetime_.guard([this, id, name](const auto& taken) {
        // It may have been released meanwhile.
        if (const auto held = locks_.find(name); held != locks_.end())
          held->second.file = taken.second;
        calls::Outcome outcome = taken.first;
        if (outcome.error() == 0) outcome.add_numbers(began_at_.count());
        events_.answer(id, outcome, nullptr);
      }));
}

void LocalReader::look(CallId id, const std::shared_ptr<const calls::Request>& request,
                       bool has_shed) {
  facilities_.reader.compute(
      [request, &pins = facilities_.pins, bytes_max = quota_.bytes_left(),
       viewer = host::Viewer{spec_.uid(), spec_.gid(), facilities_.hidden}] {
        return look_at_host(request->operation(), viewer, pins, bytes_max);
      },
      lifetime_.guard([this, id, request, has_shed](HostAnswer found) {
        // The node's own shortage says nothing of the file, and the program would keep that answer.
        if (found.outcome.error() == EMFILE || found.outcome.error() == ENFILE) {
          retries_[id] = facilities_.loop.after(read_again_after, [this, id, request, has_shed] {
            look(id, request, has_shed);
            retries_.erase(id);
          });
          return;
        }
        if (!found.size || (found.pin && files_.contains(found.pin->id))) {
          return events_.answer(id, found.outcome, found.pin);
        }
        if ((found.pin && quota_.covers(found.pin->id)) || quota_.check(*found.size)) {
          if (!found.pin) return look(id, request, has_shed);
          return answer_when_stored(id, std::move(found.outcome), found.pin);
        }
        const Result<> fits = has_shed ? quota_.check_beside_checkpoint(*found.size) : Result<>{};
        if (!fits) return refuse(id, fits.error());
        events_.checkpoint(lifetime_.guard([this, id, request] { look(id, request, true); }));
      }));
}

void LocalReader::refuse(CallId id, const Error& error) {
  if (reported_.insert(error.code).second) events_.report(error.message);
  events_.answer(id, outcome_of(error), nullptr);
}

void LocalReader::answer_when_stored(CallId id, calls::Outcome outcome,
                                     const std::shared_ptr<const Pin>& pin) {
  quota_.on_uploading(*pin);
  claims_[id] = uploads_.upload(pin, lifetime_.guard([this, id, pin, outcome = std::move(outcome)] {
    quota_.on_stored({pin, std::move(claims_.extract(id).mapped())});
    events_.answer(id, outcome, pin);
  }));
}

bool LocalReader::read_input(CallId id, std::uint64_t offset) {
  const auto stored = files_.find(outside::stored_input(spec_));
  if (stored == files_.end()) return false;
  facilities_.reader.compute(
      [pin = stored->second.pin, offset] { return pin->content->read(offset, input_piece_bytes); },
      lifetime_.guard([this, id](std::string bytes) {
        events_.answer(id, outcome_of(std::move(bytes)), nullptr);
      }));
  return true;
}

void LocalReader::read_stream(CallId id, const calls::Operation& operation,
                              const Streams& streams) {
  const Stream* stream = streams.find(operation.strings(0));
  const auto offset = static_cast<std::uint64_t>(operation.numbers(0));
  if (stream == nullptr || offset < stream->start()) {
    return events_.answer(id, outcome_of(Error{stream == nullptr ? ENOENT : ERANGE}), nullptr);
  }
  Excerpt excerpt(*stream, offset, operation.numbers(1));
  auto on_read = [this, id, operation, &streams,
                  blobs = excerpt.blobs()](Result<std::string> bytes) {
    if (bytes) return events_.answer(id, outcome_of(std::move(*bytes)), nullptr);
    // A checkpoint may have merged them into others meanwhile.
    const bool have_moved = !names_all(*streams.find(operation.strings(0)), blobs);
    if (bytes.error().code == ENOTSUP || (!have_moved && !log_.has_other_replicas())) {
      return events_.answer(id, outcome_of(bytes.error()), nullptr);
    }
    retries_[id] = facilities_.loop.after(read_again_after, [this, id, operation, &streams] {
      read_stream(id, operation, streams);
      retries_.erase(id);
    });
  };
  facilities_.reader.compute(
      [excerpt = std::move(excerpt), &store = facilities_.store] { return excerpt.read(store); },
      lifetime_.guard(std::move(on_read)));
}

}  // namespace perdure::process
