#include "tests/call_sim/watched_port.h"

#include "calls/wire.pb.h"

namespace perdure::call_sim {
namespace {

class WatchedLink final : public io::Link {
 public:
  WatchedLink(const io::Loop& loop, std::unique_ptr<io::Link> link, Traffic& traffic)
      : loop_(loop), link_(std::move(link)), traffic_(traffic) {}

  void start(Events events) override {
    events.on_message = [this, tell = events.on_message](std::string_view bytes) {
      note_arrivals(bytes);
      tell(bytes);
    };
    events.on_close = [this, tell = events.on_close](const Error& error) {
      *ended_at_ = loop_.wall_time();
      tell(error);
    };
    link_->start(std::move(events));
  }
  void send(std::string_view bytes) override {
    note_departure(bytes);
    link_->send(bytes);
  }
  void send_now(std::string_view bytes) override {
    note_departure(bytes);
    link_->send_now(bytes);
  }
  [[nodiscard]] std::size_t backlog_bytes() const override { return link_->backlog_bytes(); }

 private:
  void note_arrivals(std::string_view bytes) {
    calls::ToServer message;
    message.ParseFromString(std::string(bytes));
    const Duration now = loop_.wall_time();
    for (const calls::Notice& notice : message.notices()) {
      const Duration age = loop_.now() - Instant(notice.made_at_ns() * 1ns);
      traffic_.renewals.insert(
          {notice.token(),
           {ProcessId::parse(notice.process()).value(), HandleId{notice.handle()},
            notice.sequence(), true, notice.made_at_ns() == 0 ? now : now - age, now, ended_at_}});
    }
    for (const calls::Call& call : message.calls()) {
      const calls::Request& request = call.request();
      if (request.operation().code() != PERDURE_OP_LEASE_RENEW || call.cancelled()) continue;
      traffic_.renewals.insert(
          {static_cast<std::uint64_t>(request.operation().numbers(0)),
           {ProcessId::parse(request.process()).value(), HandleId{request.handle()},
            request.sequence(), false, now, now, ended_at_}});
    }
  }

  void note_departure(std::string_view bytes) {
    calls::ToClient message;
    message.ParseFromString(std::string(bytes));
    traffic_.departures.try_emplace(message.position().commit(), loop_.wall_time());
  }

  const io::Loop& loop_;
  std::unique_ptr<io::Link> link_;
  Traffic& traffic_;
  std::shared_ptr<std::optional<Duration>> ended_at_ = std::make_shared<std::optional<Duration>>();
};

}  // namespace

void WatchedPort::watch(Record& record, std::uint64_t nonce, names::Registrar::Events& events) {
  traffic_ = &record.traffic[nonce];
  events.on_accepted = [this, &record, nonce, tell = events.on_accepted] {
    record.admissions[nonce] = loop_.wall_time();
    tell();
  };
}

Hold WatchedPort::serve(std::string service,
                        std::function<void(std::unique_ptr<io::Link>)> accept) {
  if (service != calls::service_name) return port_->serve(std::move(service), std::move(accept));
  return port_->serve(std::move(service),
                      [this, accept = std::move(accept)](std::unique_ptr<io::Link> link) {
                        accept(std::make_unique<WatchedLink>(loop_, std::move(link), *traffic_));
                      });
}

}  // namespace perdure::call_sim
