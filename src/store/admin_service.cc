#include "store/admin_service.h"

#include <algorithm>

namespace perdure::store {
namespace {

constexpr std::size_t unanswered_requests_max = 1024;

}  // namespace

AdminService::AdminService(io::Port& port, Handler handler, std::function<void()> on_stop_abandoned)
    : port_(port),
      handler_(std::move(handler)),
      on_stop_abandoned_(std::move(on_stop_abandoned)),
      service_(port.serve("store.admin/2",
                          [this](std::unique_ptr<io::Link> link) { accept(std::move(link)); })) {}

void AdminService::accept(std::unique_ptr<io::Link> link) {
  const std::uint64_t number = ++accepted_;
  link->start({
      .on_message = [this, number](std::string_view message) { on_request(number, message); },
      .on_close = [this, number](const Error&) { drop(number); },
  });
  clients_[number].link = std::move(link);
}

void AdminService::on_request(std::uint64_t number, std::string_view message) {
  auto& requests = clients_.at(number).requests;
  if (requests.size() >= unanswered_requests_max ||
      !requests.emplace_back().ParseFromArray(message.data(), static_cast<int>(message.size()))) {
    drop(number);
  } else if (requests.size() == 1) {
    handle_first(number);
  }
}

void AdminService::drop(std::uint64_t number) {
  const bool wanted_stop = clients_.extract(number).mapped().wants_stop;
  const auto wants_stop = [](const auto& client) { return client.second.wants_stop; };
  if (wanted_stop && std::ranges::none_of(clients_, wants_stop)) on_stop_abandoned_();
}

void AdminService::handle_first(std::uint64_t number) {
  Client& asker = clients_.at(number);
  asker.wants_stop |= asker.requests.front().quiesce();
  if (!asker.requests.front().notes().empty()) notes_ = asker.requests.front().notes();
  handler_(asker.requests.front(), [this, number](const AdminReply& reply) {
    const auto found = clients_.find(number);
    if (found == clients_.end()) return;
    Client& client = found->second;
    AdminReply extra;
    if (client.requests.front().wants_notes()) extra.set_notes(notes_);
    // Two messages in a row are read as one.
    client.link->send(reply.SerializeAsString() + extra.SerializeAsString());
    client.requests.pop_front();
    if (!client.requests.empty()) handle_first(number);
  });
}

}  // namespace perdure::store
