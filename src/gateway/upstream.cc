#include "gateway/upstream.h"

#include <spdlog/spdlog.h>

#include "calls/blocking_client.h"

namespace perdure::gateway {
namespace {

using calls::Capability;
using calls::make_operation;
using calls::Operation;
using calls::Outcome;

constexpr Duration patience = 10s;
constexpr Duration look_period = 250ms;
/// A write that was given up cannot run much later than this.
constexpr Duration write_life = 5s;
constexpr std::size_t queues_max = 10'000;
/// While the name service is away, any name might be a server's.
constexpr std::size_t servers_max = 20'000;

// A read that is sent again must not find a later write of its handle done.
constexpr HandleId for_writes{1};
constexpr HandleId for_reads{2};

}  // namespace

Upstream::Upstream(io::Loop& loop, calls::Client& client, std::string server, std::string caller)
    : loop_(loop),
      client_(client),
      server_(std::move(server)),
      caller_{.process = ProcessId::random(), .name = std::move(caller), .shard = calls::no_shard},
      last_handle_(for_reads),
      timer_(loop, [this] { shared_from_this()->look_for_delay(); }) {
  const auto confused = [this](auto&&...) {
    shared_from_this()->give_up("has other records of this gateway's calls");
  };
  session_ =
      client.open_session(caller_, {.on_outcome =
                                        [this](CallId call, Outcome outcome) {
                                          shared_from_this()->on_outcome(call, std::move(outcome));
                                        },
                                    .on_mismatch = confused,
                                    .on_fenced = confused});
  session_->set_write_life(write_life);
}

void Upstream::abandon() {
  is_broken_ = true;
  session_.reset();
  calls_.clear();
}

void Upstream::open_root(std::string_view kind, Opened opened) {
  if (kind_ == kind) return opened(root_);
  if (!kind_.empty()) return opened(fail(ENOENT, "{} is not a {} server", server_, kind));
  send({}, 0, nullptr, make_operation(PERDURE_OP_ATTACH),
       [this, kind, opened = std::move(opened)](Result<Outcome> outcome) mutable {
         if (!outcome) return opened(std::unexpected(outcome.error()));
         kind_ =
             outcome->strings().empty() || outcome->strings(0).empty() ? "?" : outcome->strings(0);
         root_ = outcome->opened();
         open_root(kind, std::move(opened));
       });
}

void Upstream::open_queue(const std::string& name, Opened opened) {
  if (const auto known = queues_.find(name); known != queues_.end()) return opened(known->second);
  open_root("queue", [this, name, opened = std::move(opened)](Result<Capability> root) mutable {
    if (!root) return opened(std::move(root));
    call(*root, make_operation(PERDURE_OP_OPEN_QUEUE, {}, {name}),
         [this, name, opened = std::move(opened)](Result<Outcome> outcome) mutable {
           if (!outcome) return opened(std::unexpected(outcome.error()));
           if (queues_.size() == queues_max) queues_.clear();
           opened(queues_[name] = outcome->opened());
         });
  });
}

void Upstream::call(const Capability& on, Operation operation, Done done) {
  if (calls::is_read(operation)) return read(for_reads, on, std::move(operation), std::move(done));
  const std::uint64_t sequence = ++sequence_;
  send(for_writes, sequence, &on, std::move(operation),
       [this, sequence, done = std::move(done)](Result<Outcome> outcome) mutable {
         if (!is_broken_) session_->settle(server_, for_writes, sequence, false);
         done(std::move(outcome));
       });
}

void Upstream::read(HandleId handle, const Capability& on, Operation read, Done done) {
  send(handle, 0, &on, std::move(read), std::move(done));
}

CallId Upstream::wait(const Capability& on, Operation read, Done done) {
  if (spare_handles_.empty()) spare_handles_.push_back(last_handle_ = last_handle_.next());
  const HandleId handle = spare_handles_.back();
  spare_handles_.pop_back();
  return send(handle, 0, &on, std::move(read),
              [this, handle, done = std::move(done)](Result<Outcome> outcome) mutable {
                spare_handles_.push_back(handle);
                done(std::move(outcome));
              });
}

void Upstream::cancel(CallId wait) {
  if (!is_broken_) session_->cancel(wait);
}

std::shared_ptr<const HandleId> Upstream::adopt(const Capability& file) {
  last_handle_ = last_handle_.next();
  const auto close = [weak = weak_from_this(), file](const HandleId* owned) {
    const HandleId handle = *std::unique_ptr<const HandleId>(owned);
    const auto self = weak.lock();
    if (!self) return;
    self->send(handle, 1, &file, make_operation(PERDURE_OP_CLOSE),
               [&self = *self, handle](const Result<Outcome>&) {
                 if (!self.is_broken_) self.session_->settle(self.server_, handle, 1, true);
               });
  };
  return {new HandleId(last_handle_), close};
}

CallId Upstream::send(HandleId handle, std::uint64_t sequence, const Capability* on,
                      Operation operation, Done done) {
  if (is_broken_) {
    done(fail(ETIMEDOUT, "{} is out of reach", server_));
    return {};
  }
  last_call_ = last_call_.next();
  calls_.emplace_hint(calls_.end(), last_call_, std::move(done));
  if (!timer_.is_set()) look_later();
  if (!calls::may_wait(operation)) {
    sent_at_.emplace_hint(sent_at_.end(), last_call_, loop_.now() - transfer_time_);
  }
  auto request = std::make_shared<calls::Request>();
  request->set_process(caller_.process.bytes());
  request->set_handle(handle.value());
  request->set_sequence(sequence);
  if (on != nullptr) *request->mutable_capability() = *on;
  *request->mutable_operation() = std::move(operation);
  session_->send(last_call_, server_, std::move(request));
  return last_call_;
}

void Upstream::on_outcome(CallId call, Outcome outcome) {
  if ((outcome.error() == ESTALE && !outcome.spares_handle()) || outcome.effect_unknown()) {
    return give_up("has been rebound");
  }
  sent_at_.erase(call);
  calls_.extract(call).mapped()(calls::unless_refused(std::move(outcome)));
}

void Upstream::look_later() {
  transfer_time_ = client_.state_of(server_).transfer_time;
  timer_.set_after(look_period, look_period);
}

void Upstream::look_for_delay() {
  if (sent_at_.empty()) return;
  look_later();
  if (loop_.now() - transfer_time_ - sent_at_.begin()->second < patience) return;
  const std::string trouble = client_.state_of(server_).trouble;
  spdlog::warn("{} has not answered: {}", server_,
               trouble.empty() ? "it is slow or full" : trouble);
  give_up(fmt::format("has not answered for {} s", patience / 1s));
}

void Upstream::give_up(const std::string& reason) {
  is_broken_ = true;
  session_.reset();
  sent_at_.clear();
  for (auto& [call, done] : std::exchange(calls_, {}))
    done(fail(ETIMEDOUT, "{} {}", server_, reason));
  if (sequence_ > 0) end_process();
}

// So that the server closes its files and frees its records, whenever it is back.
void Upstream::end_process() {
  const auto leave = [this](auto&&...) { session_.reset(); };
  session_ = client_.open_session(caller_, {.on_outcome =
                                                [this](CallId, const Outcome&) {
                                                  session_->settle(server_, {}, 0, true);
                                                  session_.reset();
                                                },
                                            .on_mismatch = leave,
                                            .on_fenced = leave});
  auto request = std::make_shared<calls::Request>();
  request->set_process(caller_.process.bytes());
  *request->mutable_operation() = make_operation(PERDURE_OP_END_PROCESS);
  session_->send(CallId{1}, server_, std::move(request));
}

Result<std::shared_ptr<Upstream>> Upstreams::find(const std::string& server, Lane lane) {
  const auto found = current_.find({server, lane});
  if (found != current_.end() && !found->second->is_broken()) return found->second;
  if (!client_.state_of(server).known) return fail(ENOENT, "no server is named {}", server);
  if (found == current_.end() && current_.size() >= 2 * servers_max) {
    return fail(ETIMEDOUT, "a gateway calls at most {} servers", servers_max);
  }
  std::erase_if(ending_, [](const auto& one) { return one->has_ended(); });
  if (found != current_.end()) ending_.push_back(found->second);
  return current_[{server, lane}] = std::make_shared<Upstream>(loop_, client_, server, caller_);
}

}  // namespace perdure::gateway
