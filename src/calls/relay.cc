#include "calls/relay.h"

#include "calls/relay.pb.h"

namespace perdure::calls {

Relay::Relay(io::Port& port, io::Tunnels& tunnels, const names::Subscriber& table)
    : tunnels_(tunnels),
      table_(table),
      serving_(port.serve(std::string(relay_service), std::bind_front(&Relay::accept, this))) {}

void Relay::accept(std::unique_ptr<io::Link> link) {
  if (links_.size() >= links_max) return;
  const auto place = links_.insert(links_.end(), {.link = std::move(link)});
  place->link->start(
      {.on_message = [this, place](std::string_view bytes) { on_request(place, bytes); },
       .on_close = [this, place](const Error&) { links_.erase(place); }});
}

void Relay::on_request(Place place, std::string_view bytes) {
  RelayRequest request;
  const bool is_parsed = request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  const names::Entry* entry = is_parsed ? table_.find(request.server()) : nullptr;
  const auto address = io::Address::parse(request.address());
  if (entry == nullptr || entry->address() != request.address() || !address) {
    links_.erase(place);
    return;
  }
  place->carrying =
      tunnels_.carry(std::move(place->link), *address, [this, place] { links_.erase(place); });
}

}  // namespace perdure::calls
