#include "process/life/logged_outside.h"

namespace perdure::process {

LoggedOutside::LoggedOutside(Facilities& facilities, Uploads& uploads, const History& history,
                             Recorder& recorder, Events events)
    : facilities_(facilities),
      uploads_(uploads),
      history_(history),
      recorder_(recorder),
      events_(std::move(events)),
      tape_(facilities.loop, history, recorder,
            {.on_resumed =
                 [this](const Entry& resume) {
                   streams_.on_resumed(resume);
                   has_changed_ = true;
                 },
             .on_live = [this] { go_live(); }}),
      upgrade_point_(history.upgrade(), events_.on_first_change),
      host_(facilities.snapshots, history, tape_, lock_keeper_,
            {events_.resident_bytes, events_.on_lost,
             std::bind_front(&io::RunningClock::frozen_in_last, &facilities.running_clock)}),
      clocks_(tape_, events_.host_cpu_time),
      streams_(history, tape_, recorder, takes_, upgrade_point_, events_.on_report),
      calls_(history, tape_, takes_, upgrade_point_, loaded_files_),
      control_(history, tape_, calls_, upgrade_point_, events_.on_report) {}

void LoggedOutside::restore(const Image& image, PinnedFiles files) {
  host_.restore(std::move(files));
  if (image.has_memory_bytes_max()) memory_bytes_max_ = image.memory_bytes_max();
  tape_.restore(image.position());
  upgrade_point_.restore(image);
  loaded_files_.restore(image);
  clocks_.restore(image);
  streams_.restore(image);
  calls_.restore(image);
  takes_.restore(history_.checkpoint(), image, calls_.table());
}

void LoggedOutside::save(Image& image, CheckpointWriter::Draft& draft) {
  *image.mutable_position() = tape_.position();
  image.set_memory_bytes_max(memory_bytes_max_);
  upgrade_point_.save(image);
  takes_.save(image);
  loaded_files_.save(image);
  clocks_.save(image);
  streams_.save(image, draft.checkpoint);
  calls_.save(image, draft.checkpoint);
  host_.save(calls_.table(), image, draft);
  *draft.checkpoint.mutable_parting() = parting();
  draft.checkpoint.set_messages_held(takes_.held());
  draft.checkpoint.set_messages_acknowledged(takes_.acknowledged());
  control_.save(draft.checkpoint);
  events_.describe_sleep(draft.checkpoint);
  draft.checkpoint.set_boot_lead_ns(tape_.boot_lead().count());
  draft.checkpoint.set_away_ns(tape_.position().away_ns());
  draft.checkpoint.set_resumes(tape_.position().resumes());
}

void LoggedOutside::go_live() {
  clocks_.on_live();
  calls_.deduct_time_waited();
  calls_.go_live(
      std::make_unique<Dispatcher>(facilities_, uploads_,
                                   Dispatcher::View{history_, calls_.table(), calls_.servers(),
                                                    streams_.all(), host_.files(), lock_keeper_},
                                   recorder_, events_.dispatcher));
  check_loaded_files();
  events_.on_live();
}

void LoggedOutside::check_loaded_files() {
  const auto report = [this](std::string_view kind) {
    return lifetime_.guard([this, kind](const std::vector<std::string>& changed) {
      if (!changed.empty()) events_.on_report(warning_of_changed(kind, changed));
    });
  };
  if (std::vector<LoadedFile> files = loaded_files_.all(); !files.empty()) {
    facilities_.host_files.check({history_.spec().uid(), history_.spec().gid(), std::move(files)},
                                 report("host"));
  }
  if (const LoadedCode code = loaded_code(); !code.folders().empty()) {
    mounted_code_check_ =
        std::make_unique<MountedCodeCheck>(facilities_.client, code, report("mounted"));
  }
}

void LoggedOutside::apply(const Entry& event) {
  switch (event.kind_case()) {
    case Entry::kAnswered:
    case Entry::kTimedOut:
      has_changed_ = true;
      return calls_.apply(event);
    case Entry::kReadings:
      clocks_.on_readings(event.readings());
      return streams_.apply(event);
    case Entry::kExpired:
    case Entry::kDiskBytesMax:
      return streams_.apply(event);
    case Entry::kMemoryBytesMax:
      memory_bytes_max_ = event.memory_bytes_max();
      return;
    case Entry::kMark:
      return;
    case Entry::kAlarm:
      clocks_.on_alarm();
      [[fallthrough]];
    default:
      has_changed_ = true;
  }
}

}  // namespace perdure::process
