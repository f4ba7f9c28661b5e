#include "remote/json.h"

#include <fmt/core.h>

#include <cmath>

#include "base/id.h"
#include "remote/words.h"

namespace perdure::remote {
namespace {

Json unless(bool is_absent, const auto& value) { return is_absent ? Json() : Json(value); }

Json text_or_null(const std::string& text) { return text.empty() ? Json() : Json(text); }
Json number_or_null(std::uint64_t number) { return number == 0 ? Json() : Json(number); }

void add_inspection(const Inspection& inspection, Json& report) {
  for (const Inspection::Thread& thread : inspection.threads()) {
    report["threads"] += {{"process", thread.process()},
                          {"thread", thread.id()},
                          {"name", thread.name()},
                          {"waits_in", text_or_null(thread.waits_in())}};
  }
  for (const Inspection::Call& call : inspection.calls()) {
    report["calls"] += {{"call", call.id()},
                        {"target", call.target()},
                        {"operation", call.operation()},
                        {"handle", number_or_null(call.handle())},
                        {"stage", Inspection::Call::Stage_Name(call.stage())},
                        {"age_s", rounded_seconds(call.age_ns())},
                        {"may_wait", call.may_wait()},
                        {"timed_out", call.timed_out()}};
  }
  for (const Inspection::Server& server : inspection.servers()) {
    report["servers"] += {{"server", server.name()},
                          {"incarnation", number_or_null(server.incarnation())},
                          {"address", text_or_null(server.address())},
                          {"trouble", text_or_null(server.trouble())}};
  }
  for (const Inspection::Handle& handle : inspection.handles()) {
    report["handles"] += {{"handle", handle.id()},     {"server", handle.server()},
                          {"object", handle.object()}, {"writes", handle.writes()},
                          {"stale", handle.stale()},   {"path", text_or_null(handle.path())}};
  }
  for (const auto& [list, count] : {std::pair("threads", inspection.thread_count()),
                                    std::pair("calls", inspection.call_count()),
                                    std::pair("handles", inspection.handle_count())}) {
    if (count <= report[list].size()) continue;
    report["gaps"] +=
        fmt::format("only {} of its {} {} are listed", report[list].size(), count, list);
  }
}

}  // namespace

double rounded_seconds(std::int64_t ns) { return std::round(static_cast<double>(ns) / 1e6) / 1e3; }

Json json_of(const ProcessInfo& process) {
  const Stuck& stuck = process.stuck();
  return {
      {"name", process.name()},
      {"state", ProcessInfo::State_Name(process.state())},
      {"node", unless(process.node() == no_node, node_of(process))},
      {"pid", unless(process.pid() == 0, process.pid())},
      {"resumes", process.resumes()},
      {"restarts", process.restarts()},
      {"checkpoints", process.checkpoints()},
      {"checkpoint_age_s",
       unless(!process.has_checkpoint_age_ns(), rounded_seconds(process.checkpoint_age_ns()))},
      {"checkpoint_pause_us", process.checkpoint_pause_ns() / 1000},
      {"cores", unless(!process.has_cores(), std::round(process.cores() * 1e3) / 1e3)},
      {"memory_bytes", unless(!process.has_memory_bytes(), process.memory_bytes())},
      {"asleep", process.is_asleep()},
      {"waiting_for", unless(process.waiting_for().empty(), process.waiting_for())},
      {"exit_status", unless(process.state() != ProcessInfo::exited, process.exit_status())},
      {"reason", unless(process.reason().empty(), process.reason())},
      {"published", text_or_null(process.published())},
      {"publish_error", text_or_null(process.publish_error())},
      {"program", process.program()},
      {"upgrade",
       unless(!process.has_upgrade(), UpgradeInfo::Stage_Name(process.upgrade().stage()))},
      {"shard", process.shard()},
      {"stuck", !process.has_stuck()
                    ? Json()
                    : Json{{"cause", Stuck::Cause_Name(stuck.cause())},
                           {"why", stuck.why()},
                           {"for_s", unless(!stuck.has_for_ns(), rounded_seconds(stuck.for_ns()))},
                           {"server", unless(stuck.server_name().empty(), stuck.server_name())}}}};
}

Json json_of(const Event& event) {
  return {{"time", time_of(event)},
          {"node", fmt::format("node-{}", event.node())},
          {"kind", event.kind()},
          {"subject", event.subject()},
          {"text", event.text()}};
}

Json json_of_inspection(const Reply& reply) {
  const Inspection& inspection = reply.inspection();
  Json report = json_of(reply.process());
  report["id"] = to_hex(reply.process().id());
  report["arguments"] = inspection.spec().arguments();
  for (const char* list : {"threads", "calls", "servers", "handles", "leases", "locks", "journals"})
    report[list] = Json::array();
  report["reports"] = inspection.reports();
  report["events"] = report["gaps"] = Json::array();
  add_inspection(inspection, report);
  for (const Extent& journal : reply.journals()) {
    report["journals"] +=
        {{"journal", journal.stream()}, {"start", journal.start()}, {"end", journal.end()}};
  }
  return report;
}

}  // namespace perdure::remote
