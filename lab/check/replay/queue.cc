#include <algorithm>
#include <cerrno>
#include <list>

#include "lab/check/replay/replay.h"

namespace perdure::lab::check {
namespace {

using trace::Op;

class QueueModel final : public Model {
 public:
  using Model::Model;

  void apply(const Effect& effect, const Request& request) override {
    const Call& call = *effect.call;
    if (call.issue->op == Op::open_queue) {
      if (!expect_error(effect, 0)) return;
      Queue& queue = queues_[request.strings.at(0)];
      expect_object(effect, queue.object);
      handles_[key(call, call.issue->opens)] = &queue;
    } else if (const auto found = handles_.find(key(call, call.issue->handle));
               found == handles_.end()) {
      expect_error(effect, ESTALE);
    } else if (call.issue->op == Op::enqueue) {
      enqueue(effect, *found->second, request.strings.at(0));
    } else {
      dequeue(effect, *found->second);
    }
  }

  ServerData finish() override {
    ServerData data;
    for (const auto& [name, queue] : queues_) {
      if (!queue.messages.empty())
        data.queues[name] = {queue.messages.begin(), queue.messages.end()};
    }
    return data;
  }

 private:
  struct Queue {
    std::uint64_t object = 0;
    std::list<QueuedMessage> messages;
  };

  void enqueue(const Effect& effect, Queue& queue, std::string_view body) {
    if (!expect_error(effect, 0)) return;
    // IDs rise across the server.
    last_id_ = std::max(last_id_ + 1, effect.row->first);
    expect_result(effect, {last_id_});
    queue.messages.push_back({effect.row->first, hash64(body)});
  }

  void dequeue(const Effect& effect, Queue& queue) {
    if (!expect_error(effect, queue.messages.empty() ? EAGAIN : 0) || queue.messages.empty())
      return;
    expect_result(effect, {queue.messages.front().id}, queue.messages.front().hash);
    const auto taken = std::ranges::find(queue.messages, effect.row->first, &QueuedMessage::id);
    if (taken != queue.messages.end()) queue.messages.erase(taken);
  }

  std::unordered_map<std::string, Queue> queues_;
  std::unordered_map<std::uint64_t, Queue*> handles_;
  std::int64_t last_id_ = 0;
};

}  // namespace

std::unique_ptr<Model> queue_model(const Volume& volume, Findings& findings) {
  return std::make_unique<QueueModel>(volume, findings);
}

}  // namespace perdure::lab::check
