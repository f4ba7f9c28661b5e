#include "process/targets/host_target.h"

#include <sys/resource.h>

#include <atomic>

#include "base/background.h"
#include "base/file_times.h"
#include "host/reservations.h"

namespace perdure::process {
namespace {

/// A program that keeps mapping and unmapping files takes a checkpoint only so often.
constexpr Duration checkpoint_delay = 1s;

constexpr int jobs_max = 16;

/// Of all the node's programs.
std::atomic<std::size_t> host_locks = 0;

/// Each takes one of the node's descriptors. Half of their share is kept for programs with few.
bool has_room_for_lock(std::size_t own) {
  constexpr std::size_t few = 4;
  constexpr std::size_t own_max = 1024;
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return own < own_max && host_locks < limit.rlim_cur / (own < few ? 8 : 16);
}

/// For the loop to keep. To close a file of a share may block as long as any other call.
std::shared_ptr<Fd> keep_open(Fd file) {
  if (!file || times_show_every_change(file.get())) return std::make_shared<Fd>(std::move(file));
  return {new Fd(std::move(file)), [](Fd* kept) {
            std::unique_ptr<Fd> owned(kept);
            if (*owned) destroy_in_background(std::move(owned));
          }};
}

}  // namespace

CallReport HostTarget::report_on(const Call& /*call*/) const {
  return {.target = "host",
          .operation = "read",
          .complaint = "waits for a file of the node's own machine"};
}

void HostTarget::start(Call& call) {
  const CallId id = call.id;
  calls::Request request = call.decode_request();
  const calls::Operation& query = request.operation();
  if (query.code() == host::query_lock) return lock(id, query);
  if (query.code() == host::query_reserve) return change_reservation(id, query);
  // No crash may take the program back to where it has a name that another has since taken.
  if (query.code() == host::query_unreserve) {
    return context_.output_commit.after_commit(
        lifetime_.guard([this, id, query] { change_reservation(id, query); }));
  }
  if (query.code() == host::query_unlock) return unlock(id, query.strings(0));
  if (query.code() == host::query_checkpoint) {
    retries_[id] = context_.facilities.loop.after(checkpoint_delay, [this, id] {
      checkpoint_(lifetime_.guard([this, id] { context_.inbox.answer(id, {}); }));
      retries_.erase(id);
    });
    return;
  }
  look(id, std::make_shared<const calls::Request>(std::move(request)), false);
}

host::Viewer HostTarget::viewer() const {
  const outside::Spec& spec = context_.history.spec();
  return {spec.uid(), spec.gid(), context_.facilities.hidden};
}

void HostTarget::begin_job(Task job) {
  if (jobs_ == jobs_max) return waiting_jobs_.push_back(std::move(job));
  ++jobs_;
  job();
}

void HostTarget::end_job() {
  --jobs_;
  if (waiting_jobs_.empty()) return;
  Task next = std::move(waiting_jobs_.front());
  waiting_jobs_.pop_front();
  begin_job(std::move(next));
}

void HostTarget::lock(CallId id, const calls::Operation& query) {
  const std::string& name = *query.strings().rbegin();
  if (!locks_.contains(name)) {
    if (!has_room_for_lock(locks_.size())) {
      return refuse(id, {ENOLCK, "the program or its node has too many locks on host files"});
    }
    ++host_locks;
    locks_[name].share = Hold([] { --host_locks; });
  }
  begin_job([this, id, query, name] {
    context_.facilities.host_reader.compute(
        [query, &pins = context_.facilities.pins, viewer = viewer()] {
          host::Reply reply = host::answer(query, viewer);
          if (reply.to_pin) {
            const auto known = pins.pin(reply.to_pin.get(), 0).value_or(nullptr);
            reply.outcome.add_strings(known ? std::string(known->id.bytes()) : "");
          }
          return std::pair(std::move(reply.outcome), keep_open(std::move(reply.to_hold)));
        },
        lifetime_.guard([this, id, name](const auto& taken) {
          end_job();
          // It may have been released meanwhile.
          if (const auto held = locks_.find(name); held != locks_.end())
            held->second.file = taken.second;
          calls::Outcome outcome = taken.first;
          if (outcome.error() == 0) outcome.add_numbers(began_at_.count());
          context_.inbox.answer(id, outcome);
        }));
  });
}

void HostTarget::unlock(CallId id, const std::string& name) {
  const auto held = locks_.extract(name);
  if (!held || !held.mapped().file) return context_.inbox.answer(id, {});
  context_.facilities.host_reader.run(
      [file = held.mapped().file] { *file = {}; },
      lifetime_.guard([this, id] { context_.inbox.answer(id, {}); }));
}

void HostTarget::change_reservation(CallId id, const calls::Operation& query) {
  context_.facilities.host_reader.compute(
      [query, process = context_.history.id(), is_gone = is_gone_,
       predecessor = ProcessId::parse(context_.history.upgrade().predecessor())] {
        const bool reserves = query.code() == host::query_reserve;
        Result<> done =
            reserves ? host::reserve(query.strings(0), process, predecessor) : Result<>{};
        if (!reserves || *is_gone) host::unreserve(query.strings(0), process);
        return done;
      },
      lifetime_.guard([this, id](const Result<>& done) {
        context_.inbox.answer(id, done ? calls::Outcome() : outcome_of(done.error()));
      }));
}

void HostTarget::look(CallId id, const std::shared_ptr<const calls::Request>& request,
                      bool has_shed) {
  HostAnswers& answers = context_.facilities.host_answers;
  if (std::optional<HostAnswers::Answer> known = answers.recall(request->operation(), viewer()))
    return on_found(id, request, has_shed, std::move(*known));
  begin_job([=, this, &answers] {
    answers.look(request->operation(), viewer(), quota_.bytes_left(),
                 lifetime_.guard([this, id, request, has_shed](HostAnswers::Answer found) {
                   end_job();
                   on_found(id, request, has_shed, std::move(found));
                 }));
  });
}

void HostTarget::on_found(CallId id, const std::shared_ptr<const calls::Request>& request,
                          bool has_shed, HostAnswers::Answer found) {
  // The node's own shortage says nothing of the file, and the program would keep that answer.
  if (found.outcome.error() == EMFILE || found.outcome.error() == ENFILE) {
    retries_[id] = context_.facilities.loop.after(read_again_after, [this, id, request, has_shed] {
      look(id, request, has_shed);
      retries_.erase(id);
    });
    return;
  }
  if (!found.size || (found.pin && files_.contains(found.pin->id))) {
    return context_.inbox.answer(id, found.outcome, found.pin);
  }
  if ((found.pin && quota_.covers(found.pin->id)) || quota_.check(*found.size)) {
    if (!found.pin) return look(id, request, has_shed);
    return answer_when_stored(id, std::move(found.outcome), found.pin);
  }
  const Result<> fits = has_shed ? quota_.check_beside_checkpoint(*found.size) : Result<>{};
  if (!fits) return refuse(id, fits.error());
  checkpoint_(lifetime_.guard([this, id, request] { look(id, request, true); }));
}

void HostTarget::refuse(CallId id, const Error& error) {
  if (reported_.insert(error.code).second) context_.report(error.message);
  context_.inbox.answer(id, outcome_of(error));
}

void HostTarget::answer_when_stored(CallId id, calls::Outcome outcome,
                                    const std::shared_ptr<const Pin>& pin) {
  quota_.on_uploading(*pin);
  claims_[id] = uploads_.upload(pin, lifetime_.guard([this, id, pin, outcome = std::move(outcome)] {
    quota_.on_stored({pin, std::move(claims_.extract(id).mapped())});
    context_.inbox.answer(id, outcome, pin);
  }));
}

}  // namespace perdure::process
