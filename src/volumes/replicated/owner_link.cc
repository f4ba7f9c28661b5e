#include "volumes/replicated/owner_link.h"

#include <deque>

#include "base/invariant.h"
#include "io/timer.h"
#include "volumes/layout.h"
#include "volumes/lease_clock.h"
#include "volumes/replicated/records.pb.h"
#include "volumes/replicated/stamps.h"

namespace perdure::volumes {
namespace {

constexpr Duration complaint_after = 2s;
constexpr Duration heartbeat_period = 1s;
/// A reply that is this patient does not hurry the records of others.
constexpr Duration hurry_below = 1ms;

class OwnerLink final : public RecordLog {
 public:
  OwnerLink(io::Loop& loop, std::unique_ptr<io::Link> link, const Greeting& greeting, Events events)
      : loop_(loop),
        events_(std::move(events)),
        base_(greeting.base().index()),
        committed_(base_),
        link_(std::move(link)) {
    const auto on_close = [this](const Error&) {
      events_.on_refused({ECONNRESET, "its node has stopped, or no longer owns its shard"});
    };
    link_->start(
        {.on_message = std::bind_front(&OwnerLink::on_message, this), .on_close = on_close});
    ToOwner message;
    *message.mutable_greeting() = greeting;
    link_->send(message.SerializeAsString());
    beat();
  }

  void set_patience(Duration patience) override { patience_ = patience; }

  void append(Stamp stamp, std::string record) override {
    ToOwner message;
    *message.mutable_stamp() = to_message(stamp);
    message.set_record(std::move(record));
    add_patience(message);
    send_with_question(message);
  }

  [[nodiscard]] std::uint64_t committed() const override { return committed_; }
  [[nodiscard]] Room room() const override { return room_; }

  void note_flushed(std::uint64_t index) override {
    ToOwner message;
    message.set_flushed(index);
    link_->send(message.SerializeAsString());
  }

  // A busy server renews at half the lease, so that its reads never wait.
  Instant prepare_reply(std::uint64_t index) override {
    if (index > committed_ && patience_ < hurry_below && !is_hurried_) {
      ToOwner message;
      add_patience(message);
      link_->send(message.SerializeAsString());
    }
    const Instant now = clock_.now();
    if (now >= asked_.asked_at + term_ / 2) ask();
    return now;
  }

  [[nodiscard]] bool allows(std::uint64_t index, Instant made_at) const override {
    return index <= committed_ && made_at <= allowed_until_;
  }

  [[nodiscard]] std::string trouble() const override {
    const bool is_waiting =
        !open_.empty() && clock_.now() - open_.front().asked_at >= complaint_after;
    return is_waiting ? "its shard has not confirmed it; see `perdure shard list`" : "";
  }

 private:
  struct Question {
    std::uint64_t number = 0;
    Instant asked_at = Instant::min();
  };

  void beat() {
    link_->send({});
    heartbeat_.set_after(heartbeat_period, heartbeat_period / 2);
  }

  void add_patience(ToOwner& message) {
    message.set_patience_us(patience_ / 1us);
    is_hurried_ = patience_ < hurry_below;
  }

  void ask() {
    ToOwner message;
    send_with_question(message);
  }

  void send_with_question(ToOwner& message) {
    asked_ = {asked_.number + 1, clock_.now()};
    open_.push_back(asked_);
    message.set_question(asked_.number);
    link_->send_encoded([&](std::string& buffer) { message.AppendToString(&buffer); });
  }

  void on_message(std::string_view bytes) {
    ToServer message;
    INVARIANT(message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
    committed_ = message.committed();
    room_ = {message.are_disks_full(), message.lacks_inodes(), message.room_bytes(),
             message.allows_only_reuse()};
    const Duration former_term =
        std::exchange(term_, message.gives_no_lease() ? Duration{} : lease);
    for (; !open_.empty() && open_.front().number <= message.confirmed(); open_.pop_front()) {
      allowed_until_ = std::max(allowed_until_, open_.front().asked_at + term_);
    }
    // Some replies may have counted on the lease of an earlier question.
    if (term_ < former_term) ask();
    // It registers while it waits for its first lease, without which it answers nothing.
    if (committed_ > base_ && !std::exchange(has_started_, true)) events_.on_started();
    if (message.wants_digests()) events_.on_compare();
    if (message.wants_flush()) events_.on_flush();
    events_.on_progress();
  }

  io::Loop& loop_;
  mutable LeaseClock clock_{loop_};
  Events events_;
  std::uint64_t base_;
  std::uint64_t committed_;
  bool has_started_ = false;
  Room room_;
  Duration patience_{};
  /// No record is waiting long for company.
  bool is_hurried_ = true;
  /// The latest, and all that are not confirmed.
  Question asked_;
  std::deque<Question> open_;
  /// Of the leases that the owner gives now.
  Duration term_ = lease;
  Instant allowed_until_ = Instant::min();
  std::unique_ptr<io::Link> link_;
  io::Timer heartbeat_{loop_, [this] { beat(); }};
};

}  // namespace

OpenRecordLog link_to_owner(io::Loop& loop, io::Network& network, Appointment appointment,
                            io::Address address) {
  return [&loop, &network, appointment = std::move(appointment), address = std::move(address)](
             const RecordLog::Start& start, RecordLog::Events events) {
    Greeting greeting;
    greeting.set_ticket(appointment.ticket);
    greeting.set_address(address.text());
    *greeting.mutable_position() = start.position;
    *greeting.mutable_base() = to_message(start.base);
    return std::make_unique<OwnerLink>(loop, network.dial(appointment.owner, records_service),
                                       greeting, std::move(events));
  };
}

}  // namespace perdure::volumes
