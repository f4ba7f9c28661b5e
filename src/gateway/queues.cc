#include "calls/jobs.h"
#include "gateway/handlers.h"

namespace perdure::gateway {
namespace {

using calls::Capability;
using calls::make_operation;
using calls::Operation;
using calls::Outcome;

constexpr Duration wait_max = 60s;
constexpr std::size_t waits_max = 24'000;
constexpr std::size_t batch_bytes_max = 1 << 20;

/// Opens the queue that the request names, if its token may.
Result<> with_queue(const RequestPtr& request, auto next) {
  const std::string& name = request->names.at(1);
  TRY(request->connect(make_operation(PERDURE_OP_OPEN_QUEUE, {}, {name})));
  request->upstream->open_queue(name, or_refuse(request, std::move(next)));
  return {};
}

Result<> enqueue(const RequestPtr& request, std::uint32_t code, std::string_view payload) {
  Operation operation =
      make_operation(code, {}, {payload, TRY(request->key()), request->bearer->token.client()});
  request->body = std::string();
  return with_queue(
      request, [request, operation = std::move(operation)](const Capability& queue) mutable {
        request->upstream->call(
            queue, std::move(operation), or_refuse(request, [request](const Outcome& added) {
              request->answer_created({{"id", added.numbers(0)}, {"count", added.numbers(1)}},
                                      added.numbers(2) != 0);
            }));
      });
}

/// In seconds, with or without an s.
Result<Duration> wait_of(Request& request) {
  const auto found = request.query.find("wait");
  if (found != request.query.end() && found->second.ends_with('s')) found->second.pop_back();
  return TRY(request.number("wait", wait_max / 1s)) * 1s;
}

void tell_state(const RequestPtr& request, const Capability& queue, Operation question) {
  question.set_code(PERDURE_OP_JOB);
  request->upstream->call(queue, std::move(question),
                          or_refuse(request, [request](const Outcome& job) {
                            request->answer(calls::describe_job(job));
                          }));
}

void await_job(const RequestPtr& request, const Capability& queue, const Operation& question,
               Duration patience) {
  Facilities& facilities = request->facilities;
  ++facilities.waits;
  request->began.reset();
  auto timer = std::make_shared<Hold>();
  const CallId wait = request->upstream->wait(
      queue, question, [request, queue, question, timer](const Result<Outcome>& job) {
        --request->facilities.waits;
        if_still_allowed(request, [=] {
          if (job) return request->answer(calls::describe_job(*job));
          if (job.error().code != ECANCELED) return request->respond(refusal(job.error()));
          tell_state(request, queue, question);
        });
      });
  const auto give_up = [upstream = std::weak_ptr(request->upstream), wait] {
    if (const auto alive = upstream.lock()) alive->cancel(wait);
  };
  *timer = facilities.loop.after(patience, give_up);
  request->exchange->on_hang_up(give_up);
}

}  // namespace

Result<> post_job(const RequestPtr& request) {
  return enqueue(request, PERDURE_OP_ENQUEUE_ONCE, request->body);
}

Result<> post_batch(const RequestPtr& request) {
  Json json = TRY(request->json({"jobs"}));
  const Json& jobs = json["jobs"];
  if (!jobs.is_array() || jobs.empty() || !std::ranges::all_of(jobs, &Json::is_string)) {
    return fail(EINVAL, "'jobs' must be a list of one or more strings");
  }
  const std::string packed = calls::pack_batch(jobs.get<std::vector<std::string>>());
  if (packed.size() > batch_bytes_max + jobs.size() * sizeof(std::uint32_t)) {
    return fail(EMSGSIZE, "a batch's jobs hold at most {} bytes together", batch_bytes_max);
  }
  return enqueue(request, PERDURE_OP_ENQUEUE_BATCH_ONCE, packed);
}

Result<> get_job(const RequestPtr& request) {
  const Duration patience = TRY(wait_of(*request));
  if (patience > 0s && request->facilities.waits >= waits_max) {
    return fail(EBUSY, "at most {} requests wait at one gateway", waits_max);
  }
  const Operation question =
      make_operation(PERDURE_OP_JOB_WAIT, {TRY(request->number("index", PERDURE_BATCH_MAX - 1))},
                     {request->names.at(2), request->bearer->token.client()});
  return with_queue(request, [=](const Capability& queue) {
    patience > 0s ? await_job(request, queue, question, patience)
                  : tell_state(request, queue, question);
  });
}

Result<> get_queue(const RequestPtr& request) {
  return with_queue(request, [request](const Capability& queue) {
    request->upstream->call(queue, make_operation(PERDURE_OP_QUEUE_STATUS),
                            or_refuse(request, [request](const Outcome& counts) {
                              request->answer({{"waiting", counts.numbers(0)},
                                               {"taken", counts.numbers(1)},
                                               {"set_aside", counts.numbers(2)}});
                            }));
  });
}

}  // namespace perdure::gateway
