#include "node/watching/event_log.h"

#include <spdlog/spdlog.h>

#include "remote/words.h"

namespace perdure::node {
namespace {

constexpr Duration write_after = 200ms;
constexpr Duration stalled_after = 500ms;
constexpr std::size_t text_bytes_max = 1024;
constexpr std::size_t backlog_max = 50'000;

}  // namespace

EventLog::EventLog(io::Loop& loop, NodeId self, Path folder)
    : loop_(loop),
      self_(self),
      folder_(std::move(folder)),
      worker_(loop.make_worker("events", 1)) {}

EventLog::~EventLog() {
  worker_.reset();
  std::ignore = writer_.append(unwritten_);
}

void EventLog::note(std::string_view kind, std::string_view subject, std::string_view text,
                    std::string_view key) {
  if (noted_ - written_ == backlog_max) return;
  ++noted_;
  remote::Event& event = unwritten_.emplace_back();
  event.set_time_ns(loop_.wall_time().count());
  event.set_node(self_.value());
  event.set_kind(std::string(kind));
  event.set_subject(remote::as_one_line(subject));
  event.set_text(remote::as_one_line(text.substr(0, text_bytes_max)));
  event.set_key(remote::as_one_line(key));
  if (!timer_) timer_ = loop_.after(write_after, [this] { flush(); });
}

void EventLog::flush() {
  timer_ = {};
  if (unwritten_.empty()) return;
  const std::size_t count = unwritten_.size();
  worker_->compute(
      [this, events = std::exchange(unwritten_, {})] { return writer_.append(events); },
      [this, count](const Result<>& written) {
        written_ += count;
        is_stalled_ = false;
        if (!written && !has_warned_) spdlog::warn("events are lost: {}", written.error().message);
        has_warned_ = !written;
        release_waiters(written_);
      });
}

void EventLog::after_writes(Task done) {
  if (written_ == noted_ || is_stalled_) return done();
  flush();
  waiters_.emplace_back(noted_, std::move(done));
  if (patience_) return;
  patience_ = loop_.after(stalled_after, [this] {
    is_stalled_ = true;
    release_waiters(noted_);
  });
}

void EventLog::release_waiters(std::uint64_t count) {
  while (!waiters_.empty() && waiters_.front().first <= count) {
    Task done = std::move(waiters_.front().second);
    waiters_.pop_front();
    done();
  }
  if (waiters_.empty()) patience_ = {};
}

void EventLog::serve(const remote::EventQuery& query, Responder responder) {
  flush();
  worker_->compute([this, query] { return read_events(folder_, query); },
                   [responder = std::move(responder)](Result<remote::EventPage> page) mutable {
                     if (!page) return responder.refuse(page.error());
                     remote::Reply reply;
                     *reply.mutable_events() = *std::move(page);
                     responder.reply(std::move(reply));
                   });
}

}  // namespace perdure::node
