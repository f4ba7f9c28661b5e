#include "sim/network.h"

#include <deque>
#include <optional>
#include <vector>

#include "base/invariant.h"
#include "io/progress.h"
#include "io/timer.h"

namespace perdure::sim {
namespace {

constexpr Duration first_retry = 200ms;
/// A sender gives up after about a minute. One that is gone gives up much sooner.
constexpr Duration retry_max = 30s;
constexpr Duration orphan_retry_max = 1s;
constexpr std::size_t packet_bytes = 1400;
/// On a limited route, connections take turns with this much.
constexpr std::size_t turn_bytes = 4 << 10;
/// On such a route, the kernel sends no more than this for a link that has been closed.
constexpr std::size_t socket_bytes = 64 << 10;

struct Segment {
  enum class Kind { open, message, receipt, close };

  Kind kind;
  /// The service, the message, or the reason.
  std::string bytes;
  Instant arrival;
};

constexpr std::string_view unserved = " does not serve ";

}  // namespace

/// One end of a connection, with what it has sent that has not arrived. It outlives its Link.
struct Fabric::End : std::enable_shared_from_this<End> {
  End(Fabric& fabric, Route route) : fabric(fabric), route(std::move(route)) {}

  void send(Segment::Kind kind, std::string_view bytes);
  void carry_later(Duration delay);
  void carry();
  /// Puts the next bytes on the wires, and gives how long they take.
  [[nodiscard]] Duration take_turn();
  /// Drops what is in flight beyond so many bytes.
  void keep_only(std::size_t bytes);
  void note_acknowledgement();
  void arrive(Segment segment);
  void on_part();
  void connect(const std::string& service);
  void tell(std::move_only_function<void(const io::Link::Events&)> call);
  void tell_closed(const std::string& reason);

  Fabric& fabric;
  Route route;
  std::uint16_t dialled_port = 0;
  /// These two are null once the Link is destroyed.
  io::Loop* loop = nullptr;
  std::shared_ptr<io::Link::Events> events;
  std::weak_ptr<End> other_end;
  bool closed = false;

  std::deque<Segment> in_flight;
  std::size_t backlog_bytes = 0;
  /// On a limited route: how much of `in_flight` has crossed, and how much more is on the wires.
  std::size_t crossed_bytes = 0;
  std::size_t crossing_bytes = 0;
  bool is_carrying = false;
  io::ProgressPace pace;
  Duration retry = first_retry;
  Instant sent_at = Instant::min();
  /// Empty until it has connected.
  std::optional<Instant> acknowledged_at;
  bool has_lost_acknowledgement = false;
};

class Fabric::Link final : public io::Link {
 public:
  Link(std::shared_ptr<End> end, io::Loop& loop)
      : end_(std::move(end)), patience_(loop, [this] { send_waiting(); }) {
    end_->loop = &loop;
  }

  ~Link() override {
    end_->loop = nullptr;
    end_->events.reset();
    const bool has_power = !end_->fabric.unpowered_.contains(end_->route.first);
    if (end_->fabric.is_limited(end_->route)) end_->keep_only(has_power ? socket_bytes : 0);
    if (has_power) {
      send_waiting();
      end_->send(Segment::Kind::close, farewell_);
    }
  }

  void start(Events events) override { end_->events = std::make_shared<Events>(std::move(events)); }
  void send(std::string_view message) override {
    INVARIANT(message.size() <= io::message_bytes_max);
    send_waiting();
    end_->send(Segment::Kind::message, message);
  }
  void send_within(std::string_view message, Duration patience) override {
    waiting_.emplace_back(message);
    end_->backlog_bytes += message.size();
    patience_.set_by(end_->loop->now() + patience);
  }
  [[nodiscard]] std::size_t backlog_bytes() const override { return end_->backlog_bytes; }
  [[nodiscard]] Duration unacknowledged_for() const override {
    if (end_->closed || !end_->acknowledged_at) return Duration::max();
    const bool owes = !end_->in_flight.empty() || end_->has_lost_acknowledgement;
    return owes ? end_->loop->now() - *end_->acknowledged_at : Duration{};
  }

  void set_farewell(std::string reason) { farewell_ = std::move(reason); }

 private:
  void send_waiting() {
    patience_.cancel();
    for (const std::string& message : std::exchange(waiting_, {})) {
      end_->backlog_bytes -= message.size();
      end_->send(Segment::Kind::message, message);
    }
  }

  std::shared_ptr<End> end_;
  /// Messages that wait for company, until `patience_` ends.
  std::vector<std::string> waiting_;
  io::Timer patience_;
  std::string farewell_ = "the peer closed the connection";
};

class Fabric::Port final : public io::Port {
 public:
  Port(Fabric& fabric, io::Loop& loop, io::Address address)
      : fabric_(fabric), loop_(loop), address_(std::move(address)) {
    fabric_.ports_[address_] = this;
  }
  ~Port() override { fabric_.ports_.erase(address_); }

  [[nodiscard]] io::Address address() const override { return address_; }

  Hold serve(std::string service, std::function<void(std::unique_ptr<io::Link>)> accept) override {
    INVARIANT(services_.emplace(service, std::move(accept)).second);
    return Hold(lifetime_.guard([this, service] { services_.erase(service); }));
  }

  void accept(std::shared_ptr<End> end, const std::string& service) {
    auto link = std::make_unique<Link>(std::move(end), loop_);
    loop_.post(lifetime_.guard([this, service, link = std::move(link)]() mutable {
      const auto found = services_.find(service);
      if (found != services_.end()) return found->second(std::move(link));
      link->set_farewell(fmt::format("{}{}{}", address_.text(), unserved, service));
    }));
  }

 private:
  Fabric& fabric_;
  io::Loop& loop_;
  io::Address address_;
  std::map<std::string, std::function<void(std::unique_ptr<io::Link>)>> services_;
  Lifetime lifetime_;
};

void Fabric::End::send(Segment::Kind kind, std::string_view bytes) {
  const Duration latency = fabric.draw_latency(route);
  in_flight.push_back({kind, std::string(bytes), fabric.clock_.now() + latency});
  backlog_bytes += bytes.size();
  fabric.bytes_sent_ += bytes.size();
  ++fabric.messages_sent_;
  Traffic& traffic = route.first == route.second ? fabric.within_hosts_ : fabric.between_hosts_;
  traffic.bytes += bytes.size();
  if (std::exchange(sent_at, fabric.clock_.now()) != fabric.clock_.now()) ++traffic.packets;
  if (!is_carrying) carry_later(latency);
}

void Fabric::End::carry_later(Duration delay) {
  is_carrying = true;
  fabric.clock_.after(delay, [end = shared_from_this()] { end->carry(); });
}

void Fabric::End::carry() {
  is_carrying = false;
  if (const auto stall = fabric.stalls_.find(route.second);
      stall != fabric.stalls_.end() && stall->second > fabric.clock_.now()) {
    return carry_later(stall->second - fabric.clock_.now());
  }
  const auto is_too_large = [this] {
    return !in_flight.empty() && in_flight.front().bytes.size() > packet_bytes &&
           fabric.narrows_.contains(route);
  };
  if (fabric.is_open(route) && !is_too_large()) {
    retry = first_retry;
    const bool has_moved = crossing_bytes > 0;
    const bool was_partial = crossed_bytes > 0;
    crossed_bytes += std::exchange(crossing_bytes, 0);
    for (; !in_flight.empty(); in_flight.pop_front()) {
      const Duration wait = in_flight.front().arrival - fabric.clock_.now();
      if (wait > Duration{}) return carry_later(wait);
      if (is_too_large()) return carry_later({});
      const std::size_t size = in_flight.front().bytes.size();
      const auto far = other_end.lock();
      if (crossed_bytes < size && fabric.is_limited(route)) {
        if (has_moved && crossed_bytes > 0) {
          note_acknowledgement();
          if (far) far->on_part();
        }
        return carry_later(take_turn());
      }
      if (far && !was_partial && in_flight.size() == 1) far->pace.on_whole();
      crossed_bytes -= std::min(crossed_bytes, size);
      backlog_bytes -= size;
      note_acknowledgement();
      arrive(std::move(in_flight.front()));
    }
    tell([](const io::Link::Events& to) {
      if (to.on_drained) to.on_drained();
    });
  } else if (fabric.refusals_.contains(route)) {
    in_flight.clear();
    crossed_bytes = crossing_bytes = 0;
    tell_closed("the connection was refused or reset");
  } else if (retry < (loop != nullptr ? retry_max : orphan_retry_max)) {
    return carry_later(std::exchange(retry, retry * 2));
  } else {
    in_flight.clear();
    crossed_bytes = crossing_bytes = 0;
    tell_closed("the connection timed out");
    other_end.reset();
  }
}

Duration Fabric::End::take_turn() {
  std::size_t ready = 0;
  for (const Segment& segment : in_flight) {
    if (segment.arrival > fabric.clock_.now() || ready >= crossed_bytes + turn_bytes) break;
    ready += segment.bytes.size();
  }
  crossing_bytes = std::min(ready - crossed_bytes, turn_bytes);
  return fabric.occupy(route, crossing_bytes);
}

void Fabric::End::keep_only(std::size_t bytes) {
  std::size_t kept = 0;
  auto next = in_flight.begin();
  for (; next != in_flight.end() && kept + next->bytes.size() <= crossed_bytes + bytes; ++next) {
    kept += next->bytes.size();
  }
  for (; next != in_flight.end(); next = in_flight.erase(next)) backlog_bytes -= next->bytes.size();
  crossed_bytes = std::min(crossed_bytes, kept);
  crossing_bytes = std::min(crossing_bytes, kept - crossed_bytes);
}

void Fabric::End::note_acknowledgement() {
  has_lost_acknowledgement = !fabric.is_open({route.second, route.first});
  if (!has_lost_acknowledgement) acknowledged_at = fabric.clock_.now();
}

void Fabric::End::on_part() {
  tell([this](const io::Link::Events& to) {
    const io::ProgressPace::Due due = pace.on_part(loop->now());
    if (due.receipt && in_flight.empty()) send(Segment::Kind::receipt, {});
    if (due.report && to.on_progress) to.on_progress(io::Progress::own);
  });
}

void Fabric::End::arrive(Segment segment) {
  if (segment.kind == Segment::Kind::open) return connect(segment.bytes);
  const auto far = other_end.lock();
  if (!far || far->loop == nullptr) {
    // An orderly close that is on its way delivers the last messages first.
    const bool closing = far && !far->in_flight.empty();
    if (!closing && fabric.is_open({route.second, route.first})) {
      tell_closed("the connection was refused or reset");
    }
  } else if (segment.kind == Segment::Kind::close) {
    far->tell_closed(segment.bytes);
  } else if (segment.kind == Segment::Kind::receipt) {
    far->tell([](const io::Link::Events& to) {
      if (to.on_progress) to.on_progress(io::Progress::own);
    });
  } else {
    far->tell([bytes = std::move(segment.bytes)](const auto& to) { to.on_message(bytes); });
  }
}

void Fabric::End::connect(const std::string& service) {
  const auto port = fabric.ports_.find({route.second, dialled_port});
  if (port == fabric.ports_.end()) return arrive({.kind = Segment::Kind::close});
  const auto far = std::make_shared<End>(fabric, Route{route.second, route.first});
  far->other_end = weak_from_this();
  far->acknowledged_at = acknowledged_at;
  other_end = far;
  port->second->accept(far, service);
}

void Fabric::End::tell(std::move_only_function<void(const io::Link::Events&)> call) {
  if (loop == nullptr || closed) return;
  loop->post([end = shared_from_this(), call = std::move(call)]() mutable {
    // The copy lets a callback destroy its Link.
    if (const auto events = end->events) call(*events);
  });
}

void Fabric::End::tell_closed(const std::string& reason) {
  tell([reason](const io::Link::Events& to) {
    to.on_close(Error{reason.contains(unserved) ? EPROTONOSUPPORT : ECONNRESET, reason});
  });
  closed = true;
}

void Fabric::delay(const std::string& from, const std::string& to, Duration extra) {
  delays_[{from, to}] = extra;
}

void Fabric::limit(const std::string& host, std::uint64_t sends, std::uint64_t receives) {
  for (const auto& [wires, rate] : {std::pair(&sending_, sends), {&receiving_, receives}}) {
    wires->erase(host);
    if (rate > 0) (*wires)[host].bytes_per_second = rate;
  }
}

bool Fabric::is_limited(const Route& route) const {
  const auto& [from, to] = route;
  return (sending_.contains(from) || receiving_.contains(to)) && from != to;
}

Duration Fabric::occupy(const Route& route, std::size_t bytes) {
  const Instant now = clock_.now();
  Instant end = now;
  const auto queue_on = [&](std::map<std::string, Wire>& wires, const std::string& host) {
    const auto found = wires.find(host);
    if (found == wires.end()) return;
    Wire& wire = found->second;
    wire.free_at = std::max(wire.free_at, now) +
                   Duration(Duration(1s).count() * bytes / wire.bytes_per_second);
    end = std::max(end, wire.free_at);
  };
  queue_on(sending_, route.first);
  queue_on(receiving_, route.second);
  return end - now;
}

void Fabric::heal() {
  sending_.clear();
  receiving_.clear();
  delays_.clear();
  cuts_.clear();
  narrows_.clear();
  refusals_.clear();
  isolated_.clear();
}

void Fabric::set_power(const std::string& host, bool on) {
  if (on) {
    unpowered_.erase(host);
  } else {
    unpowered_.insert(host);
  }
}

// What a host sent before it lost power may still arrive.
bool Fabric::is_open(const Route& route) const {
  const auto& [from, to] = route;
  const bool isolated = from != to && (isolated_.contains(from) || isolated_.contains(to));
  return !isolated && !cuts_.contains(route) && !refusals_.contains(route) &&
         !unpowered_.contains(to);
}

Duration Fabric::draw_latency(const Route& route) {
  const auto extra = delays_.find(route);
  return latency_.draw(chance_) + (extra == delays_.end() ? Duration{} : extra->second);
}

std::unique_ptr<io::Link> Network::dial(const io::Address& to, std::string_view service) {
  auto end = std::make_shared<Fabric::End>(fabric_, Fabric::Route{host_, to.host});
  end->dialled_port = to.port;
  ++fabric_.dials_;
  end->send(Segment::Kind::open, service);
  return std::make_unique<Fabric::Link>(std::move(end), loop_);
}

Result<std::unique_ptr<io::Port>> Network::listen(const io::Address& at) {
  io::Address address{host_, at.port != 0 ? at.port : fabric_.next_free_port_++};
  if (fabric_.ports_.contains(address)) return fail(EADDRINUSE, "{} is in use", address.text());
  return std::make_unique<Fabric::Port>(fabric_, loop_, std::move(address));
}

}  // namespace perdure::sim
