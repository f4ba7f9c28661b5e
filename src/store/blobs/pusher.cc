#include "store/blobs/pusher.h"

#include <algorithm>
#include <array>

#include "store/blobs/blobs.pb.h"

namespace perdure::store {
namespace {

constexpr Ticks pause_ticks = ticks(1s);

}  // namespace

Pusher::Pusher(io::Network& network, const Options& options, const Mesh& mesh, SendQueue& turns,
               Events events)
    : network_(network),
      options_(options),
      mesh_(mesh),
      turns_(turns),
      events_(std::move(events)) {}

bool Pusher::push(NodeId peer, Transfer transfer) {
  if (!mesh_.connected(peer)) return false;
  const Route route{peer, transfer.urgency == Urgency::bulk};
  Outlet& outlet = outlets_[route];
  if (now_ < outlet.paused_until) return false;
  if (outlet.link && outlet.sender->unsent_bytes() >= pushed_bytes_max) return false;
  if (!outlet.link) {
    outlet.link = network_.dial(options_.nodes.at(peer), push_service_name);
    outlet.link->mark_as_bulk();
    outlet.sender.emplace(turns_, *outlet.link);
    outlet.link->start({
        .on_message = [this, route](std::string_view message) { on_receipt(route, message); },
        .on_close = [this, route](const Error&) { on_close(route); },
        .on_drained = [&outlet] { outlet.sender->on_drained(); },
        .on_progress = [this,
                        &outlet](io::Progress) { outlet.moves_until = now_ + transfer_ticks; },
    });
  }
  outlet.unanswered.insert(transfer.blob.id);
  outlet.sender->add(std::move(transfer));
  return true;
}

bool Pusher::is_idle(NodeId peer, Urgency urgency) const {
  const auto outlet = outlets_.find({peer, urgency == Urgency::bulk});
  return outlet == outlets_.end() || outlet->second.unanswered.empty();
}

bool Pusher::is_under_way(NodeId peer, BlobId id) const {
  return std::ranges::any_of(std::array{false, true}, [&](bool is_bulk) {
    const auto outlet = outlets_.find({peer, is_bulk});
    return outlet != outlets_.end() && now_ < outlet->second.moves_until &&
           outlet->second.unanswered.contains(id);
  });
}

void Pusher::reset(NodeId peer) {
  for (const bool is_bulk : {false, true}) outlets_.erase({peer, is_bulk});
}

void Pusher::on_receipt(Route route, std::string_view message) {
  wire::PushReceipt receipt;
  if (!receipt.ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    return on_close(route);
  }
  const auto tell = [&](const auto& ids, const auto& event) {
    for (const std::string& bytes : ids) {
      const auto id = BlobId::parse(bytes);
      if (!id) continue;
      outlets_.at(route).unanswered.erase(*id);
      event(route.first, *id);
    }
  };
  tell(receipt.unbuilt(), events_.on_unbuilt);
  tell(receipt.stored(), events_.on_stored);
  if (receipt.refused()) pause(route);
}

void Pusher::on_close(Route route) {
  outlets_.erase(route);
  pause(route);
}

void Pusher::pause(Route route) {
  Outlet& outlet = outlets_[route];
  outlet.paused_until = now_ + pause_ticks;
  outlet.unanswered.clear();
  events_.on_refused(route.first);
}

}  // namespace perdure::store
