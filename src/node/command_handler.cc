#include "node/command_handler.h"

#include <sys/stat.h>

#include <algorithm>
#include <csignal>

#include "node/fleets/fleets.h"
#include "node/restart_policy.h"
#include "node/spec_check.h"
#include "node/watching/diagnosis.h"
#include "node/watching/process_status.h"
#include "outside/uploads.h"
#include "process/history/leftovers.h"
#include "process/history/output_frames.h"
#include "remote/requests.h"

namespace perdure::node {
namespace {

using process::Standing;
using remote::Reply;
using remote::Request;

constexpr std::size_t read_bytes_max = 4 << 20;
constexpr Duration room_check_every = 1s;
constexpr Duration room_wait_max = 5s;
/// A feeder's question is looked at again once in `wait_max`.
constexpr Duration feeder_silence_max = Watchers::wait_max + 2s;
/// Long enough for a node to give up a silent connection, and to make another.
constexpr Duration farewell_wait_max = 9s;
/// The same for a server that is connected, and so only busy.
constexpr Duration busy_farewell_wait_max = 1min;
/// For a process to resume, and for the servers that have its code to answer.
constexpr Duration repeat_wait_max = 1min;
/// A kill waits so long for the leftovers, so that its reply can mostly say what they are.
constexpr Duration packing_wait_max = 20s;

Reply reply_about(const Process& process) {
  Reply reply;
  *reply.mutable_process() = describe(process);
  return reply;
}

remote::Extent extent_of(const process::Stream& stream) {
  remote::Extent extent;
  extent.set_stream(stream.name());
  extent.set_start(stream.start());
  extent.set_end(process::end_of(stream));
  return extent;
}

remote::InputSoFar input_of(const Process& process) {
  const outside::Spec& spec = process.history().spec();
  const process::Checkpoint& checkpoint = process.history().checkpoint();
  remote::InputSoFar input;
  if (spec.has_stored_input()) {
    input.set_kind(remote::InputSoFar::stored);
    input.set_bytes(spec.stored_input().size());
    input.set_digest(spec.stored_input().file());
  } else if (spec.has_input()) {
    input.set_kind(spec.input_is_typed() ? remote::InputSoFar::typed : remote::InputSoFar::fed);
    input.set_bytes(checkpoint.input_bytes());
    input.set_digest(checkpoint.input_digest());
  }
  input.set_has_ended(spec.has_stored_input() || !spec.has_input() || checkpoint.input_has_ended());
  const Instant seen_at = process.feeder_seen_at();
  if (process.facilities().loop.now() - seen_at < feeder_silence_max) {
    input.set_feeder_seen_ns(seen_at.time_since_epoch().count());
  }
  return input;
}

Reply reply_with_journals(const Process& process) {
  Reply reply = reply_about(process);
  *reply.mutable_input() = input_of(process);
  for (const auto& [name, stream] : process.history().streams().all()) {
    if (outside::is_journal(name)) *reply.add_journals() = extent_of(stream);
  }
  const outside::Spec& spec = process.history().spec();
  for (const outside::BundleEntry& root : spec.bundles().roots()) {
    *(S_ISDIR(root.mode()) ? reply.add_bundles() : reply.add_bundled_files()) = root.name();
  }
  for (const outside::Mount& mount : spec.mounts()) reply.add_mounts(mount.path());
  return reply;
}

Reply reply_with_retention(const Process& process) {
  const process::History& history = process.history();
  Reply reply = reply_with_journals(process);
  reply.mutable_retention()->set_disk_bytes_max(history.spec().disk_bytes_max());
  reply.mutable_retention()->MergeFrom(history.retention());
  if (const process::Stream* output = history.streams().find(process::output_stream)) {
    *reply.mutable_extent() = extent_of(*output);
  }
  return reply;
}

Error no_room(Shard& shard, std::string_view what) {
  // The caller asks again, since dead blobs or another program may be about to free a full disk.
  const process::ShardRoom& room = shard.log().room();
  const int code = room.reported().bytes == 0 && !room.is_long_full() ? EAGAIN : ENOSPC;
  return {code, fmt::format("the nodes' disks have {} MiB left, which is too little for {}; "
                            "`perdure retain` or `perdure rm --purge` frees space",
                            room.reported().bytes >> 20, what)};
}

/// To carry on would ignore an edit, and to start afresh would do the work twice if the program
/// has rewritten its own code. So the user decides.
std::unexpected<Error> refuse_repeat(const Process& earlier, bool has_changed) {
  return fail(EEXIST,
              "the same command has started {0} and has not finished, but {1}. To start afresh, "
              "first `perdure {2} {0}`. To carry on, `perdure resume {0}`",
              earlier.history().spec().name(),
              has_changed ? "code that it has loaded has changed since"
                          : "its code cannot be checked for edits now",
              earlier.has_ended() ? "rm" : "kill");
}

/// Empty while the process is neither running nor has ended by itself.
std::optional<process::LoadedCode> code_of(const Process& process) {
  if (process.live() != nullptr) return process.live()->loaded_code();
  const process::Checkpoint& last = process.history().checkpoint();
  process::LoadedCode code;
  if (last.has_loaded_code() && code.ParseFromString(last.loaded_code())) return code;
  return std::nullopt;
}

/// What may still be asked of a process that has been removed.
bool concerns_journals(const Request& request) {
  return request.has_read() || request.has_retain() ||
         (request.has_command() &&
          (request.command() == Request::DESCRIBE || request.command() >= Request::REMOVE));
}

}  // namespace

CommandHandler::CommandHandler(process::Facilities& facilities, Shard& shard)
    : facilities_(facilities),
      shard_(shard),
      fleets_(std::make_unique<Fleets>(facilities, shard)) {}

CommandHandler::~CommandHandler() = default;

void CommandHandler::serve(Request request, Responder responder) {
  auto job =
      std::make_unique<Job>(std::move(request), std::move(responder), facilities_.loop.now());
  if (job->request.has_spawn()) return spawn(std::move(job));
  if (job->request.has_taker()) return end_if_lost(std::move(job));
  if (job->request.has_value()) return serve_value(std::move(job));
  if (job->request.has_fleet()) {
    const Request::Fleet& fleet = job->request.fleet();
    return fleet.has_program() ? gather_files(std::move(job), fleet.program())
                               : serve_fleet(std::move(job));
  }
  act(std::move(job));
}

remote::View CommandHandler::view() const {
  remote::View view = order_.view();
  view.set_next_record(shard_.log().committed().next().value());
  return view;
}

void CommandHandler::end_if_lost(JobPtr job) {
  const Request::Taker& taker = job->request.taker();
  const std::optional<ProcessId> id = ProcessId::parse(taker.process());
  if (!id) return job->responder.refuse({EINVAL, "the request names no process"});
  // A process takes nothing before its first base is committed.
  if (shard_.has_had(*id)) return confirm(std::move(job), {});
  process::Base base;
  base.mutable_spec()->set_name(job->request.name());
  base.mutable_standing()->set_state(Standing::PURGED);
  base.mutable_standing()->set_has_abandoned_calls(true);
  *base.mutable_checkpoint()->mutable_servers() = taker.servers();
  base.mutable_checkpoint()->mutable_parting()->set_manner(calls::Parting::UNKNOWN);
  shard_.adopt(process::History::create(shard_.log(), *id, std::move(base)));
  Reply reply = reply_about(*shard_.with_id(*id));
  confirm_when_settled(std::move(job), std::move(reply), "was lost");
}

void CommandHandler::serve_fleet(JobPtr job) {
  const Request::Fleet request = job->request.fleet();
  fleets_->serve(request, [this, job = std::move(job)](const Result<fleet::Reply>& answer) mutable {
    if (!answer) return confirm(std::move(job), std::unexpected(answer.error()));
    Reply reply;
    reply.set_bytes(answer->SerializeAsString());
    confirm(std::move(job), std::move(reply));
  });
}

// The note is the request that wrote the value.
void CommandHandler::serve_value(JobPtr job) {
  const Request::Value& asked = job->request.value();
  const std::string key = "value/" + job->request.name();
  Request::Value kept;
  const std::string* note = shard_.notes().find(key);
  INVARIANT(note == nullptr || kept.ParseFromString(*note));
  if (asked.new_version() != 0 && asked.known_version() == kept.new_version()) {
    kept = asked;
    shard_.notes().put(key, kept.SerializeAsString());
  }
  Reply reply;
  reply.set_value_version(kept.new_version());
  if (kept.new_version() != asked.known_version()) reply.set_bytes(kept.bytes());
  confirm(std::move(job), std::move(reply));
}

void CommandHandler::spawn(JobPtr job) {
  const outside::Spec& spec = job->request.spawn().spec();
  if (auto checked = check_spawn(job->request, facilities_); !checked) {
    return job->responder.refuse(checked.error());
  }
  gather_files(std::move(job), spec);
}

void CommandHandler::gather_files(JobPtr job, const outside::Spec& spec) {
  std::uint64_t total = 0;
  std::uint64_t missing = 0;
  for (const auto& [id, size] : outside::uploaded_files(spec)) {
    auto pin = facilities_.pins.find_whole(id, size);
    if (!pin) {
      Reply reply;
      reply.set_needs_executable(true);
      return job->responder.reply(std::move(reply));
    }
    total += size;
    missing += shard_.uploads().missing_bytes(*pin);
    job->to_store.push_back(std::move(pin));
  }
  if (missing > 0 && !shard_.log().room().affords_file(total, missing)) {
    return job->responder.refuse(no_room(shard_, fmt::format("its files, of {} MiB", total >> 20)));
  }
  store_files(std::move(job));
}

void CommandHandler::store_files(JobPtr job) {
  Job& waiting = *job;
  waiting.room_check = {};
  if (waiting.responder.is_answered()) return;
  if (waiting.to_store.empty()) {
    if (waiting.request.has_fleet()) return serve_fleet(std::move(job));
    return waiting.request.has_spawn() ? create(std::move(job)) : act(std::move(job));
  }
  auto pin = std::move(waiting.to_store.back());
  waiting.to_store.pop_back();
  watch_room(waiting, pin, facilities_.loop.now());
  waiting.stored.push_back(shard_.uploads().upload(
      pin,
      lifetime_.guard([this, job = std::move(job)]() mutable { store_files(std::move(job)); })));
}

void CommandHandler::watch_room(Job& job, std::shared_ptr<const process::Pin> pin,
                                Instant fitted_at) {
  const Instant now = facilities_.loop.now();
  if (shard_.log().room().affords_file(pin->size, shard_.uploads().missing_bytes(*pin)))
    fitted_at = now;
  if (now - fitted_at >= room_wait_max) {
    job.responder.refuse(no_room(shard_, "its files"));
    // The upload owns the job, so this may end both.
    const auto claims = std::move(job.stored);
    return;
  }
  job.room_check = facilities_.loop.after(
      room_check_every, lifetime_.guard([this, &job, pin = std::move(pin), fitted_at] {
        watch_room(job, pin, fitted_at);
      }));
}

void CommandHandler::create(JobPtr job) {
  if (!order_.admit(job->request)) return;
  const Request::Spawn& spawn = job->request.spawn();
  const std::string& name = job->request.name();
  const auto id = process::stored_id<ProcessId>(spawn.process());
  Process* earlier = shard_.find(name);
  const auto confirm_start = [&](const Process& process) {
    Reply reply = reply_about(process);
    if (!spawn.replace()) return confirm(std::move(job), std::move(reply));
    reply.set_needs_acknowledgement(process.history().launch().is_unacknowledged());
    confirm_when_settled(std::move(job), std::move(reply), "has been replaced");
  };
  if (earlier != nullptr && earlier->history().origin() == spawn.process()) {
    return confirm_start(*earlier);
  }
  if (shard_.has_had(id)) {
    Reply reply;
    reply.mutable_process()->set_name(name);
    reply.mutable_process()->set_origin(spawn.process());
    reply.mutable_process()->set_state(remote::ProcessInfo::removed);
    return confirm(std::move(job), std::move(reply));
  }
  if (shard_.may_have_forgotten(process::LogIndex{spawn.asked_at()})) {
    return confirm(std::move(job),
                   fail(ESTALE,
                        "{} may have run and been removed while this command was cut off, so it "
                        "is not started again; `perdure events` shows whether it did",
                        name));
  }
  if (const Result<> free = fleets_->check_is_free(name); !free)
    return confirm(std::move(job), std::unexpected(free.error()));
  process::Base base = first_base_for(spawn, earlier == nullptr ? nullptr : &earlier->history());
  // One from before an accepted loss may be beyond the log.
  base.set_asked_at(std::min(spawn.asked_at(), shard_.log().appended().next().value()));
  if (earlier != nullptr && earlier->state() != Standing::REMOVED) {
    if (is_repeat(spawn, earlier->history()) && !earlier->is_killed()) {
      if (!spawn.replace()) return confirm_start(*earlier);
      if (awaits_code_check(job, *earlier, repeat_wait_max, &CommandHandler::create)) return;
      if (job->code_check && job->code_check->is_same()) return confirm_start(*earlier);
      const bool has_changed = job->code_check && job->code_check->has_verdict();
      return confirm(std::move(job), refuse_repeat(*earlier, has_changed));
    }
    if (!spawn.replace()) {
      return confirm(
          std::move(job),
          fail(EEXIST, "{} {}; use --replace to start afresh, or another --name", name,
               earlier->has_ended()
                   ? "has already run and exited"
                   : "is already running with another program, arguments, options or input"));
    }
    if (!job->request.may_drop_leftovers()) {
      const Result<> room = check_room_for_leftovers(earlier->history(), base.spec());
      if (!room) return confirm(std::move(job), std::unexpected(room.error()));
    }
    if (!earlier->has_ended()) {
      earlier->expect_replacement();
      earlier->kill();
      job->must_finish = true;
      return retry_on_change(std::move(job), *earlier, &CommandHandler::create);
    }
    if (earlier->history().is_unpacked() || earlier->remains().is_sealing()) {
      // Nobody would expect the new program long after the command was interrupted.
      if (facilities_.loop.now() - job->arrived_at > packing_wait_max) job->must_finish = false;
      return await_packing(std::move(job), *earlier, &CommandHandler::create);
    }
    if (const Result<> sealed = earlier->check_journals_are_sealed(); !sealed) {
      return confirm(std::move(job), std::unexpected(sealed.error()));
    }
    if (earlier->is_being_replaced()) earlier->history().pass_size_to(base);
    if (earlier->is_unsealed()) earlier->remains().remove(false, true);
  }
  if (shard_.log().room().reported().bytes == 0) {
    return job->responder.refuse(no_room(shard_, "another process"));
  }
  job->responder.note_start();
  shard_.create(id, std::move(base));
  confirm_start(*shard_.find(name));
}

void CommandHandler::act(JobPtr job) {
  const Request& request = job->request;
  if (remote::changes_a_process(request) && !order_.admit(job->request)) return;
  Process* process = shard_.find(request.name());
  if (process == nullptr ||
      (process->state() == Standing::REMOVED && !concerns_journals(request))) {
    return answer_for_absent(std::move(job), nullptr);
  }
  const bool only_reads = request.has_read() || (request.has_follow() && !request.follow().feeds());
  if (!request.origin().empty() && request.origin() != process->history().origin() &&
      !(only_reads && request.origin() == process->history().output_origin())) {
    return answer_for_absent(std::move(job), process);
  }
  // The old program is about to have the name again, so the state of this one means nothing.
  if (shard_.upgrades().is_going_back(*process) &&
      (request.follow().wait() || request.has_upgrade())) {
    return retry_on_change(std::move(job), *process, &CommandHandler::act);
  }
  switch (request.kind_case()) {
    case Request::kCommand:
      return command(std::move(job), *process);
    case Request::kFollow:
      return follow(std::move(job), *process);
    case Request::kRead:
      return read(std::move(job), *process);
    case Request::kInspect: {
      Reply reply = reply_with_journals(*process);
      *reply.mutable_process() =
          describe_saved(*process, request.inspect().has_stuck_after_ns()
                                       ? Duration(request.inspect().stuck_after_ns())
                                       : remote::stuck_after);
      *reply.mutable_inspection() = inspect(process->history(), process->live(), facilities_);
      for (const std::string& report : process->reports()) {
        reply.mutable_inspection()->add_reports(report);
      }
      return job->responder.reply(std::move(reply));
    }
    case Request::kImage:
      return loans_.serve(request.image(), *process, std::move(job->responder));
    case Request::kFeed:
      return feed(std::move(job), *process);
    case Request::kRetain:
      process->retain(request.retain());
      return confirm(std::move(job), reply_with_retention(*process));
    case Request::kMemoryBytesMax:
      if (request.memory_bytes_max() == 0) break;
      process->limit_memory(request.memory_bytes_max());
      return confirm(std::move(job), reply_about(*process));
    case Request::kRestart:
      if (!ProcessId::parse(request.restart())) break;
      return restart(std::move(job), *process);
    case Request::kUpgrade:
      return upgrade(std::move(job), *process);
    case Request::kWithdrawUpgrade:
      shard_.upgrades().on_input(*process, UpgradeInput::withdrawal);
      return confirm(std::move(job), reply_about(*process));
    case Request::kAcknowledge:
      if (process::Launch launch = process->history().launch(); launch.is_unacknowledged()) {
        launch.set_is_unacknowledged(false);
        process->history().append(launch);
      }
      return confirm(std::move(job), {});
    case Request::kSignal:
      if (request.signal() < 1 || request.signal() > SIGRTMAX) break;
      return signal(std::move(job), *process);
    default:
      break;
  }
  job->responder.refuse({EINVAL, "the node does not know this request"});
}

void CommandHandler::answer_for_absent(JobPtr job, const Process* other) {
  const Request& request = job->request;
  // An earlier copy of the request may have done it.
  if (!request.origin().empty() && request.has_command()) {
    if (request.command() == Request::KILL)
      return confirm_when_settled(std::move(job), {}, "has ended");
    if (other == nullptr && request.command() >= Request::REMOVE)
      return confirm(std::move(job), {});
  }
  const std::string name = request.name();
  if (other != nullptr) return confirm(std::move(job), fail(ESTALE, "{} has been replaced", name));
  confirm(std::move(job), fail(ENOENT, "no process is named {}; `perdure ps` lists them", name));
}

void CommandHandler::command(JobPtr job, Process& process) {
  const bool needs_checkpoint =
      job->request.command() == Request::PAUSE || job->request.command() == Request::CHECKPOINT;
  if (needs_checkpoint && process.is_long_without_room()) {
    return job->responder.refuse(no_room(shard_, "a checkpoint of " + job->request.name()));
  }
  bool is_done = true;
  switch (job->request.command()) {
    case Request::KILL:
      process.kill();
      if (process.has_ended()) return confirm_kill(std::move(job), process);
      is_done = false;
      break;
    case Request::PAUSE:
      process.pause();
      is_done = process.state() != Standing::RUNNING;
      break;
    case Request::RESUME:
      process.resume();
      break;
    case Request::CHECKPOINT:
      // One that is resuming gets its checkpoint once it has caught up.
      is_done = process.state() != Standing::RUNNING;
      if (process.live() == nullptr) break;
      job->request.set_command(Request::DESCRIBE);
      return process.live()->checkpoint(
          lifetime_.guard([this, job = std::move(job)]() mutable { act(std::move(job)); }));
    case Request::REMOVE:
    case Request::PURGE:
      if (!process.has_ended()) {
        return confirm(std::move(job),
                       fail(EBUSY, "{0} has not exited; end it with `perdure kill {0}`",
                            process.history().spec().name()));
      }
      if (const Result<> sealed = process.check_journals_are_sealed();
          !sealed && job->request.command() == Request::REMOVE) {
        if (process.remains().is_sealing()) {
          process.remains().give_up_leftovers();
          return retry_on_change(std::move(job), process, &CommandHandler::act);
        }
        return confirm(std::move(job), std::unexpected(sealed.error()));
      }
      process.remove(job->request.command() == Request::PURGE);
      facilities_.note_event(
          "removed", job->request.name(),
          job->request.command() == Request::PURGE ? "with its journals" : "but for any journals");
      break;
    default:
      break;
  }
  if (!is_done) return retry_on_change(std::move(job), process, &CommandHandler::act);
  confirm(std::move(job), reply_with_journals(process));
}

void CommandHandler::confirm_kill(JobPtr job, Process& process) {
  const ExitCleanup& cleanup = process.remains();
  if (process.history().is_unpacked() && !cleanup.is_packing_held_up() &&
      facilities_.loop.now() - job->arrived_at < packing_wait_max) {
    return retry_on_change(std::move(job), process, &CommandHandler::act);
  }
  if (cleanup.is_farewell_held()) {
    return confirm(std::move(job),
                   fail(ETIMEDOUT,
                        "{0} has ended, but {1}. It maps files of its servers, so until then they "
                        "keep its locks and messages; repeat this command to wait, or give up its "
                        "private files and output with `perdure rm {0}`",
                        process.history().spec().name(), cleanup.describe_packing()));
  }
  confirm_when_settled(std::move(job), reply_about(process), "has ended");
}

void CommandHandler::await_packing(JobPtr job, Process& process,
                                   void (CommandHandler::*step)(JobPtr)) {
  if (const Result<> possible = process.remains().check_can_pack(); !possible) {
    return confirm(std::move(job), std::unexpected(possible.error()));
  }
  retry_on_change(std::move(job), process, step);
}

void CommandHandler::restart(JobPtr job, Process& process) {
  const std::string name = job->request.name();
  const auto id = process::stored_id<ProcessId>(job->request.restart());
  if (!shard_.has_had(id)) {
    const std::string& judged = job->request.judged_run();
    if (!judged.empty() && judged != process.history().id().bytes())
      return confirm(std::move(job), {});
    if (process.history().is_unpacked() || process.remains().is_sealing())
      return await_packing(std::move(job), process, &CommandHandler::act);
    Result<> allowed = check_can_restart(process.history());
    if (allowed && !job->request.may_drop_leftovers())
      allowed = check_room_for_leftovers(process.history());
    if (!allowed) return confirm(std::move(job), std::unexpected(allowed.error()));
    shard_.restart(id, process.history().restarted());
  }
  confirm(std::move(job), reply_about(*shard_.find(name)));
}

void CommandHandler::signal(JobPtr job, Process& process) {
  const bool is_repeat =
      std::ranges::count(process.history().earlier_signals(), job->request.nonce()) > 0;
  if (process.has_ended() || is_repeat) return confirm(std::move(job), {});
  const int number = job->request.signal();
  // Otherwise Ctrl-C could hardly stop a program that fails as soon as it is restarted.
  if (process.history().standing().resume_after_ns() > 0 &&
      (number == SIGINT || number == SIGTERM)) {
    job->request.set_command(Request::KILL);
    return command(std::move(job), process);
  }
  if (process.state() != Standing::RUNNING) {
    const std::string name = job->request.name();
    return confirm(
        std::move(job),
        fail(EBUSY, "{0} is not running, so it cannot take a signal; `perdure resume {0}` first",
             name));
  }
  // Otherwise it would reach the new program before that has a handler.
  process.turn_back_from_point();
  if (process.live() == nullptr)
    return retry_on_change(std::move(job), process, &CommandHandler::act);
  // It may end a new program through no fault of the program's own.
  shard_.upgrades().on_input(process, UpgradeInput::change);
  // If the life ends first, the job is dropped and the caller asks again.
  const std::uint64_t nonce = job->request.nonce();
  process.live()->signal(number, nonce,
                         [job = std::move(job)]() mutable { job->responder.reply({}); });
}

void CommandHandler::feed(JobPtr job, Process& process) {
  const Request::Feed& piece = job->request.feed();
  process::Life* life = process.live();
  if (life == nullptr || life->wanted_input() != piece.offset()) return job->responder.reply({});
  life->feed(piece.bytes());
  if (!piece.bytes().empty()) return job->responder.reply({});
  // The caller may leave once the end is safe. If the life ends first, it asks again.
  life->checkpoint(lifetime_.guard([this, job = std::move(job)]() mutable {
    Reply reply;
    reply.mutable_extent()->set_end(job->request.feed().offset());
    confirm(std::move(job), std::move(reply));
  }));
}

void CommandHandler::follow(JobPtr job, Process& process) {
  const Request::Follow& follow = job->request.follow();
  const process::Stream* output = process.history().streams().find(process::output_stream);
  Reply reply;
  if (follow.feeds()) process.note_feeder();
  for (std::size_t i = follow.known_reports(); i < process.reports().size(); ++i) {
    reply.add_reports(process.reports()[i]);
  }
  if (const auto wanted = process.live() ? process.live()->wanted_input() : std::nullopt) {
    const bool is_known = follow.has_known_input_offset() && follow.known_input_offset() == *wanted;
    if (follow.feeds() && !is_known) {
      reply.set_wanted_input_offset(*wanted);
      reply.set_input_digest(process.live()->dispatcher().table().input_digest());
      reply.set_input_is_typed(process.history().spec().input_is_typed());
      reply.set_may_be_fed_again(may_be_fed_again(process.history().spec()));
    }
  }
  const bool has_output = follow.has_output_offset() && output != nullptr &&
                          process::end_of(*output) > follow.output_offset();
  const bool has_news = has_output || !reply.reports().empty() || reply.has_wanted_input_offset() ||
                        process.has_ended() || process.state() == Standing::PARKED;
  if (follow.wait() && !has_news)
    return retry_on_change(std::move(job), process, &CommandHandler::act);

  *reply.mutable_process() = describe(process);
  reply.mutable_process()->set_input_bytes(process.history().checkpoint().input_bytes());
  if (follow.feeds() && (process.has_ended() || input_of(process).has_ended())) {
    *reply.mutable_input() = input_of(process);
  }
  const std::uint64_t offset = follow.output_offset();
  send_stream(std::move(job), std::move(reply), has_output ? output : nullptr, offset);
}

void CommandHandler::read(JobPtr job, Process& process) {
  const Request::Read& read = job->request.read();
  if (process.history().is_unpacked() && process::holds_leftovers(read.stream()))
    return await_packing(std::move(job), process, &CommandHandler::act);
  const process::Stream* stream = process.history().streams().find(read.stream());
  std::uint64_t offset = read.offset();
  if (stream != nullptr && read.between_appends()) {
    const auto later = std::ranges::upper_bound(stream->mark_offsets(), offset);
    offset = later == stream->mark_offsets().begin() ? 0 : *std::prev(later);
  }
  send_stream(std::move(job), reply_about(process), stream, offset);
}

void CommandHandler::send_stream(JobPtr job, Reply reply, const process::Stream* stream,
                                 std::uint64_t offset) {
  reply.set_offset(stream == nullptr ? offset : std::max(offset, stream->start()));
  if (stream == nullptr) return confirm(std::move(job), std::move(reply));
  *reply.mutable_extent() = extent_of(*stream);
  process::Excerpt excerpt(*stream, reply.offset(), read_bytes_max);
  facilities_.reader.compute(
      [excerpt = std::move(excerpt), &store = facilities_.store] { return excerpt.read(store); },
      lifetime_.guard([this, job = std::move(job),
                       reply = std::move(reply)](Result<std::string> bytes) mutable {
        if (!bytes) return job->responder.refuse(explain_failed_read(*job, reply, bytes.error()));
        reply.set_bytes(std::move(*bytes));
        confirm(std::move(job), std::move(reply));
      }));
}

Error CommandHandler::explain_failed_read(const Job& job, const Reply& reply, const Error& cause) {
  if (cause.code == ENOTSUP) return cause;
  const std::string& name = job.request.name();
  const std::string& stream = reply.extent().stream();
  if (!failing_reads_.has_lasted({name, stream, reply.offset()}, facilities_.loop.now())) {
    return {EAGAIN, cause.message};
  }
  const std::string what = stream == process::output_stream ? "the output" : "journal " + stream;
  return {ENODATA,
          fmt::format(
              "{} of {} is damaged after offset {}, and no replica has supplied a sound copy ({})",
              what, name, reply.offset(), cause.message)};
}

bool CommandHandler::awaits_code_check(JobPtr& job, Process& process, Duration patience,
                                       void (CommandHandler::*step)(JobPtr)) {
  if (const auto code = job->code_check ? std::nullopt : code_of(process)) {
    const outside::Spec& spec = process.history().spec();
    job->code_check = std::make_unique<process::CodeCheck>(
        facilities_.host_files, process::HostFileCheck::Request{spec.uid(), spec.gid(), {}},
        facilities_.client, *code, lifetime_.guard([this] { code_watchers_.notify(); }));
  }
  if (facilities_.loop.now() - job->arrived_at >= patience) return false;
  if (!job->code_check) {
    if (process.state() != Standing::RUNNING) return false;
    retry_on_change(std::move(job), process, step);
    return true;
  }
  if (job->code_check->has_verdict()) return false;
  code_watchers_.add(lifetime_.guard([this, step, job = std::move(job)]() mutable {
    if (job->responder.is_wanted()) (this->*step)(std::move(job));
  }));
  return true;
}

void CommandHandler::retry_on_change(JobPtr job, Process& process,
                                     void (CommandHandler::*step)(JobPtr)) {
  process.watch(lifetime_.guard([this, step, job = std::move(job)]() mutable {
    if (job->must_finish || job->responder.is_wanted()) (this->*step)(std::move(job));
  }));
}

void CommandHandler::confirm_when_settled(JobPtr job, Reply reply, std::string_view done) {
  const std::string name = job->request.name();
  process::Farewells& farewells = shard_.log().farewells();
  std::vector<std::string> servers = farewells.in_doubt(name);
  std::erase_if(servers, [&](const std::string& server) { return !facilities_.may_exist(server); });
  if (servers.empty()) return confirm(std::move(job), std::move(reply));
  const auto has_trouble = [&](const std::string& server) {
    return !facilities_.client.state_of(server).trouble.empty();
  };
  // The server of its file locks may only be waiting for that one.
  std::ranges::stable_partition(servers, has_trouble);
  const bool is_away = has_trouble(servers.front());
  if (!job->settling_since) job->settling_since = facilities_.loop.now();
  if (facilities_.loop.now() - *job->settling_since >=
      (is_away ? farewell_wait_max : busy_farewell_wait_max)) {
    return confirm(std::move(job),
                   fail(ETIMEDOUT,
                        "{} {}, but {} does not answer, and may yet run a write that was under "
                        "way; repeat this command until it does",
                        name, done, servers.front()));
  }
  farewells.after(name, servers.front(), lifetime_.guard([this] { farewell_watchers_.notify(); }));
  farewell_watchers_.add(
      lifetime_.guard([this, job = std::move(job), reply = std::move(reply), done]() mutable {
        confirm_when_settled(std::move(job), std::move(reply), done);
      }));
}

void CommandHandler::confirm(JobPtr job, Result<Reply> reply) {
  if (reply) *reply->mutable_view() = view();
  shard_.log().when_confirmed([job = std::move(job), reply = std::move(reply)]() mutable {
    if (!reply) return job->responder.refuse(reply.error());
    job->responder.reply(std::move(*reply));
  });
}

}  // namespace perdure::node
