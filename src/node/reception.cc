#include "node/reception.h"

#include <sys/mman.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "base/background.h"
#include "remote/names.h"
#include "remote/replies.h"

namespace perdure::node {
namespace {

using PinPtr = std::shared_ptr<const process::Pin>;

Result<PinPtr> write_piece(Fd& file, const remote::Request::Upload& piece, process::Pins& pins) {
  const std::uint64_t end = piece.offset() + piece.bytes().size();
  if (end > process::uploaded_bytes_max)
    return fail(EFBIG, "an uploaded file is over {} GiB", process::uploaded_bytes_max >> 30);
  const bool is_large = end >= process::lazy_bytes_min;
  if (is_large && piece.offset() < process::lazy_bytes_min) {
    const std::string start = TRY(read_at(file.get(), 0, piece.offset()));
    file = TRY(pins.make_spool());
    TRY(write_all(file.get(), start));
  }
  // The file must still be stored beside its spool.
  struct statvfs disk{};
  if (is_large && ::fstatvfs(file.get(), &disk) == 0 && disk.f_bavail * disk.f_frsize < end)
    return fail(ENOSPC);
  TRY(write_at(file.get(), piece.offset(), piece.bytes()));
  if (!piece.last()) return nullptr;
  return is_large ? pins.pin_spool(std::move(file), end) : pins.pin(file.get());
}

/// An upload that does not fit frees its space before it is refused, and takes no later piece.
Result<PinPtr> add_piece(Fd& file, const remote::Request::Upload& piece, process::Pins& pins) {
  if (file || piece.offset() == 0) {
    Result<PinPtr> pin = write_piece(file, piece, pins);
    if (pin || pin.error().code != ENOSPC) return pin;
    file = {};
  }
  return fail(ENOSPC,
              "the room on a node's disk is too little for its files; `perdure retain` or "
              "`perdure rm --purge` frees space");
}

/// Of the shard that has that name, or 0 if this node has no replica of it.
std::uint64_t era_of(const store::Store& store, std::string_view name) {
  for (const store::ShardStatus& status : store.status()) {
    const store::ShardConfig& config = status.config();
    if (config.shard_count() > 0 &&
        remote::shard_of(name, config.shard_count()) == ShardId{config.shard()}) {
      return status.era();
    }
  }
  return 0;
}

}  // namespace

Reception::Reception(process::Facilities& facilities, io::Port& port, NodeId self, Serve serve)
    : facilities_(facilities),
      self_(self),
      serve_(std::move(serve)),
      listening_(port.serve(std::string(remote::service),
                            [this](std::unique_ptr<io::Link> link) { accept(std::move(link)); })) {
  beat();
}

void Reception::accept(std::unique_ptr<io::Link> link) {
  const auto place =
      connections_.insert(connections_.end(), std::make_shared<Connection>(std::move(link)));
  (*place)->link->start(
      {.on_message =
           [this, place](std::string_view message) {
             remote::Request request;
             if (request.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
               on_request(*place, std::move(request));
             } else {
               connections_.erase(place);
             }
           },
       .on_close = [this, place](const Error&) { connections_.erase(place); }});
}

void Reception::on_request(const ConnectionPtr& connection, remote::Request request) {
  ++connection->outstanding;
  const std::weak_ptr weak(connection);
  // A new era deposes the owner, so no request is answered in a later one than it arrived in.
  const std::uint64_t era = request.has_value() ? era_of(facilities_.store, request.name()) : 0;
  Responder responder(
      {.send =
           [weak, id = request.id(), node = self_.value(), era](remote::Reply reply) {
             const ConnectionPtr still = weak.lock();
             if (!still) return;
             --still->outstanding;
             reply.set_id(id);
             reply.set_node(node);
             reply.set_value_era(era);
             if (reply.has_process()) reply.mutable_process()->set_node(node);
             remote::send_reply(*still->link, reply);
           },
       .is_there = [weak] { return !weak.expired(); }});
  if (request.has_upload()) return upload(connection, std::move(request), std::move(responder));
  serve_(std::move(request), std::move(responder));
}

// After a failover, a piece may be the middle of a file that began elsewhere, or one that has come
// already. It is passed over, and a file that the node then lacks is simply asked for again.
void Reception::upload(const ConnectionPtr& connection, remote::Request request,
                       Responder responder) {
  const remote::Request::Upload& piece = request.upload();
  if (piece.offset() == 0) {
    // One that is cut off may be large.
    connection->upload = std::shared_ptr<Upload>(
        new Upload, [](Upload* upload) { destroy_in_background(std::unique_ptr<Upload>(upload)); });
    connection->upload->file = Fd(::memfd_create("upload", MFD_CLOEXEC));
  } else if (!connection->upload || piece.offset() != connection->upload->next_offset) {
    return responder.reply({});
  }
  connection->upload->next_offset += piece.bytes().size();
  auto upload = piece.last() ? std::exchange(connection->upload, nullptr) : connection->upload;
  facilities_.reader.compute(
      [upload = std::move(upload), request = std::move(request), &pins = facilities_.pins] {
        const std::scoped_lock lock(upload->mutex);
        return add_piece(upload->file, request.upload(), pins);
      },
      [weak = std::weak_ptr(connection),
       responder = std::move(responder)](Result<PinPtr> pin) mutable {
        if (!pin) return responder.refuse(pin.error());
        if (const ConnectionPtr still = weak.lock(); still && *pin) {
          std::shift_right(still->pins.begin(), still->pins.end(), 1);
          still->pins.front() = std::move(*pin);
        }
        responder.reply({});
      });
}

void Reception::announce_stop() {
  remote::Reply notice;
  notice.set_error(ESHUTDOWN);
  for (const ConnectionPtr& connection : connections_)
    connection->link->send_now(notice.SerializeAsString());
}

void Reception::beat() {
  for (const ConnectionPtr& connection : connections_) {
    if (connection->outstanding > 0) connection->link->send(remote::Reply().SerializeAsString());
  }
  heartbeat_ = facilities_.loop.after(1s, [this] { beat(); });
}

}  // namespace perdure::node
