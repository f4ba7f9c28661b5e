#include "io/multiplexer.h"

#include <algorithm>
#include <boost/container/flat_map.hpp>
#include <boost/intrusive/list.hpp>
#include <cstring>
#include <list>
#include <optional>

#include "io/progress.h"

namespace perdure::io {
namespace {

enum class Type : std::uint8_t { open, message, piece, close, receipt };

constexpr std::size_t piece_bytes_max = 64 << 10;
/// While the link has this much unsent, streams keep their messages. It is one turn's worth.
constexpr std::size_t backlog_bytes_max = 256 << 10;
/// The most that all of its streams keep. Senders that mind their backlogs come nowhere near it.
constexpr std::size_t unsent_bytes_max = 256 << 20;
/// A trunk gets no new stream once it has gone unanswered for this long, by the far machine too.
/// After an outage, TCP may wait for seconds before it tries an old connection again.
constexpr Duration silence_max = 1s;

template <typename Number>
void append(std::string& out, Number number) {
  out.append(reinterpret_cast<const char*>(&number), sizeof number);
}

template <typename Number>
bool take(std::string_view& bytes, Number& number) {
  if (bytes.size() < sizeof number) return false;
  std::memcpy(&number, bytes.data(), sizeof number);
  bytes.remove_prefix(sizeof number);
  return true;
}

template <typename Number>
std::string body_of(Number number, std::string_view text) {
  std::string body;
  append(body, number);
  return body.append(text);
}

using Accept = std::function<void(std::unique_ptr<Link>)>;
/// Of one process, by port and name.
using Services = std::map<std::pair<std::uint16_t, std::string>, Accept>;

}  // namespace

/// One end. It is shared by its streams, by its running callback, and by the port that accepted it.
class Trunk : public std::enable_shared_from_this<Trunk> {
 public:
  Trunk(
      Loop& loop, std::unique_ptr<Link> link, std::shared_ptr<const Services> services = nullptr,
      std::function<void()> on_end = [] {})
      : loop_(loop),
        link_(std::move(link)),
        services_(std::move(services)),
        on_end_(std::move(on_end)) {
    link_->start(
        {.on_message = [this](std::string_view bytes) { shared_from_this()->on_message(bytes); },
         .on_close = [this](const Error& error) { shared_from_this()->end(error); },
         .on_drained =
             [this] {
               if (!waiting_.empty()) shared_from_this()->send_backlogs();
             },
         .on_progress = [this](Progress) { shared_from_this()->on_progress(); }});
  }

  [[nodiscard]] bool takes_streams() const {
    return !has_ended_ && last_number_ < UINT32_MAX &&
           (!unanswered_since_ || loop_.turn_time() - *unanswered_since_ < silence_max ||
            link_->unacknowledged_for() < silence_max);
  }

  std::unique_ptr<Link> open(std::uint16_t port, std::string_view service) {
    send(++last_number_, Type::open, body_of(port, service));
    return std::make_unique<Stream>(shared_from_this(), last_number_);
  }

 private:
  struct Stream final : Link,
                        boost::intrusive::list_base_hook<
                            boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    Stream(std::shared_ptr<Trunk> carrier, std::uint32_t own_number)
        : trunk(std::move(carrier)), number(own_number) {
      trunk->streams_.emplace(number, this);
    }
    ~Stream() override {
      drop_unsent();
      if (!is_open) return;
      trunk->streams_.erase(number);
      trunk->send(number, Type::close, body_of(ECONNRESET, "the other end has closed the link"));
    }

    void start(Events given) override { events = std::move(given); }
    void send(std::string_view message) override {
      if (!is_open || overflow) return;
      if (message.size() <= piece_bytes_max && trunk->waiting_.empty() && trunk->has_room()) {
        return trunk->send(number, Type::message, message);
      }
      unsent.emplace_back(message);
      unsent_bytes += message.size();
      trunk->unsent_bytes_ += message.size();
      const bool is_first = trunk->waiting_.empty();
      if (!is_linked()) trunk->waiting_.push_back(*this);
      // This piece is not the last, and the link asks for more once it has left.
      if (is_first && trunk->has_room()) send_piece();
      if (trunk->unsent_bytes_ > unsent_bytes_max) trunk->shed_longest_backlog();
    }
    [[nodiscard]] std::size_t backlog_bytes() const override {
      return overflow ? unsent_bytes_max : unsent_bytes;
    }
    [[nodiscard]] Duration unacknowledged_for() const override {
      return trunk->link_->unacknowledged_for();
    }

    void report_progress(Progress whose) const {
      if (events.on_progress) events.on_progress(whose);
    }

    void drop_unsent() {
      unlink();
      unsent.clear();
      trunk->unsent_bytes_ -= std::exchange(unsent_bytes, 0);
    }

    void send_piece() {
      const auto piece = std::string_view(unsent.front()).substr(sent_of_first, piece_bytes_max);
      sent_of_first += piece.size();
      unsent_bytes -= piece.size();
      trunk->unsent_bytes_ -= piece.size();
      const bool is_last = sent_of_first == unsent.front().size();
      trunk->send(number, is_last ? Type::message : Type::piece, piece);
      if (!is_last) return;
      unsent.pop_front();
      sent_of_first = 0;
    }

    std::shared_ptr<Trunk> trunk;
    std::uint32_t number;
    /// It is in `streams_`.
    bool is_open = true;
    Events events;
    /// While there are any, it is in `waiting_`.
    std::list<std::string> unsent;
    std::size_t sent_of_first = 0;
    std::size_t unsent_bytes = 0;
    /// Set once its backlog has been dropped. It then closes in a later turn.
    Hold overflow;
    /// The pieces so far of the next message.
    std::string received;
    ProgressPace pace;
  };

  [[nodiscard]] bool has_room() const { return link_->backlog_bytes() < backlog_bytes_max; }

  void send(std::uint32_t number, Type type, std::string_view body) {
    if (has_ended_) return;
    const bool is_answered = type != Type::close && type != Type::receipt;
    if (!unanswered_since_ && is_answered) unanswered_since_ = loop_.turn_time();
    link_->send_encoded([&](std::string& out) {
      append(out, number);
      append(out, type);
      out.append(body);
    });
  }

  void shed_longest_backlog() {
    Stream& stream = *std::ranges::max_element(waiting_, {}, &Stream::unsent_bytes);
    stream.drop_unsent();
    stream.overflow = loop_.after({}, [this, &stream] {
      if (!stream.is_open) return;
      const auto self = shared_from_this();
      const Error error{ENOBUFS, "the receiver has fallen too far behind"};
      send(stream.number, Type::close, body_of(error.code, error.message));
      close(stream, error);
    });
  }

  void send_backlogs() {
    while (!waiting_.empty() && has_room()) {
      Stream& stream = waiting_.front();
      waiting_.pop_front();
      stream.send_piece();
      if (!stream.unsent.empty()) {
        waiting_.push_back(stream);
      } else if (stream.events.on_drained) {
        stream.events.on_drained();
      }
    }
  }

  void on_progress() {
    unanswered_since_.reset();
    // A stream may close any other.
    for (auto next = streams_.begin(); next != streams_.end();) {
      const auto [number, stream] = *next;
      stream->report_progress(Progress::ahead);
      next = streams_.upper_bound(number);
    }
  }

  void on_piece(Stream& stream) {
    const ProgressPace::Due due = stream.pace.on_part(loop_.turn_time());
    if (due.receipt) send(stream.number, Type::receipt, {});
    if (due.report) stream.report_progress(Progress::own);
  }

  void on_message(std::string_view bytes) {
    unanswered_since_.reset();
    std::uint32_t number = 0;
    Type type{};
    if (has_ended_ || (take(bytes, number) && take(bytes, type) && read(number, type, bytes))) {
      return;
    }
    end({EPROTO, "a trunk has carried a malformed message"});
  }

  /// False if it is malformed.
  bool read(std::uint32_t number, Type type, std::string_view body) {
    if (type == Type::open) return accept(number, body);
    const auto found = streams_.find(number);
    // This end has closed it.
    if (found == streams_.end()) return true;
    Stream& stream = *found->second;
    if (type == Type::close) {
      int code = 0;
      if (!take(body, code)) return false;
      close(stream, {code, std::string(body)});
      return true;
    }
    if (type == Type::receipt) {
      stream.report_progress(Progress::own);
      return true;
    }
    if (type > Type::receipt || stream.received.size() + body.size() > message_bytes_max) {
      return false;
    }
    if (type == Type::piece || !stream.received.empty()) stream.received += body;
    if (type == Type::piece) {
      on_piece(stream);
      return true;
    }
    const std::string joined = std::exchange(stream.received, {});
    if (joined.empty()) stream.pace.on_whole();
    if (stream.events.on_message) stream.events.on_message(joined.empty() ? body : joined);
    return true;
  }

  bool accept(std::uint32_t number, std::string_view body) {
    std::uint16_t port = 0;
    if (!services_ || number <= last_number_ || !take(body, port)) return false;
    last_number_ = number;
    const auto found = services_->find({port, std::string(body)});
    if (found == services_->end()) {
      send(number, Type::close,
           body_of(ECONNREFUSED, fmt::format("nothing serves {} on port {}", body, port)));
      return true;
    }
    // A copy, because it may drop its own Hold.
    const Accept service = found->second;
    service(std::make_unique<Stream>(shared_from_this(), number));
    return true;
  }

  void close(Stream& stream, const Error& error) {
    streams_.erase(stream.number);
    stream.drop_unsent();
    stream.is_open = false;
    if (stream.events.on_close) stream.events.on_close(error);
  }

  void end(const Error& error) {
    if (std::exchange(has_ended_, true)) return;
    while (!streams_.empty()) close(*streams_.begin()->second, error);
    on_end_();
  }

  Loop& loop_;
  std::unique_ptr<Link> link_;
  boost::container::flat_map<std::uint32_t, Stream*> streams_;
  /// In the order of their turns. While there are any, the link owes an `on_drained`.
  boost::intrusive::list<Stream, boost::intrusive::constant_time_size<false>> waiting_;
  /// Of all its streams.
  std::size_t unsent_bytes_ = 0;
  std::optional<Instant> unanswered_since_;
  std::uint32_t last_number_ = 0;
  bool has_ended_ = false;
  /// Null at the end that dialled.
  std::shared_ptr<const Services> services_;
  std::function<void()> on_end_;
};

namespace {

class TrunkPort final : public Port {
 public:
  TrunkPort(Loop& loop, std::unique_ptr<Port> port, std::shared_ptr<Services> services)
      : loop_(loop), port_(std::move(port)), services_(std::move(services)) {
    serving_ = port_->serve(std::string(trunk_service), std::bind_front(&TrunkPort::accept, this));
  }

  void accept(std::unique_ptr<Link> link) {
    const auto place = trunks_.emplace(trunks_.end());
    *place = std::make_shared<Trunk>(loop_, std::move(link), services_,
                                     lifetime_.guard([this, place] { trunks_.erase(place); }));
  }

  [[nodiscard]] Address address() const override { return port_->address(); }

  Hold serve(std::string service, Accept accept) override {
    Hold direct = port_->serve(service, accept);
    const auto place =
        services_->emplace(std::pair(address().port, std::move(service)), std::move(accept)).first;
    return Hold(
        [services = services_, place, direct = std::move(direct)] { services->erase(place); });
  }

  Hold divert(std::string_view opening, const std::function<void(Fd)>& take) override {
    return port_->divert(opening, take);
  }

 private:
  Loop& loop_;
  std::unique_ptr<Port> port_;
  std::shared_ptr<Services> services_;
  std::list<std::shared_ptr<Trunk>> trunks_;
  Hold serving_;
  Lifetime lifetime_;
};

class AcceptingNetwork final : public Network {
 public:
  AcceptingNetwork(Loop& loop, Network& network) : loop_(loop), network_(network) {}

  std::unique_ptr<Link> dial(const Address& to, std::string_view service) override {
    return network_.dial(to, service);
  }
  Result<std::unique_ptr<Port>> listen(const Address& at) override {
    return std::make_unique<TrunkPort>(loop_, TRY(network_.listen(at)), services_);
  }

 private:
  Loop& loop_;
  Network& network_;
  std::shared_ptr<Services> services_ = std::make_shared<Services>();
};

}  // namespace

std::unique_ptr<Network> accept_trunks(Loop& loop, Network& network) {
  return std::make_unique<AcceptingNetwork>(loop, network);
}

void accept_trunk(Port& port, std::unique_ptr<Link> link) {
  dynamic_cast<TrunkPort&>(port).accept(std::move(link));
}

void Multiplexer::add_trunk(const Address& to, std::unique_ptr<Link> link) {
  trunks_[to] = added_.emplace_back(std::make_shared<Trunk>(loop_, std::move(link)));
}

std::unique_ptr<Link> Multiplexer::dial(const Address& to, std::string_view service,
                                        std::uint16_t trunk_port) {
  if (trunks_.size() >= sweep_at_) {
    std::erase_if(trunks_, [](const auto& entry) { return entry.second.expired(); });
    sweep_at_ = 2 * trunks_.size();
  }
  const Address process{to.host, trunk_port};
  std::weak_ptr<Trunk>& known = trunks_[process];
  std::shared_ptr<Trunk> trunk = known.lock();
  if (!trunk || !trunk->takes_streams()) {
    known = trunk = std::make_shared<Trunk>(loop_, network_.dial(process, trunk_service));
  }
  return trunk->open(to.port, service);
}

}  // namespace perdure::io
