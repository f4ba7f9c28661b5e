#include "dashboard/events.h"

#include "dashboard/search.h"
#include "node/watching/event_files.h"

namespace perdure::dashboard {
namespace {

constexpr std::size_t count_max = 200;
constexpr std::array notable_kinds{"server-*", "shard-*",  "node-*",    "disk-*",
                                   "*quorum*", "failover", "hand-over", "parked"};

}  // namespace

void list_events(remote::Client& client, const web::Target& target, const Answer& answer) {
  remote::EventQuery query;
  query.set_count(
      std::clamp<std::size_t>(target.number("count").value_or(count_max), 1, count_max));
  if (target.query.contains("process")) {
    // A server, a node or a shard may have the same name.
    query.add_subjects(target.parameter("process"));
    query.add_kinds("parked");
    for (const node::EventKind& kind : node::event_kinds()) {
      if (kind.file == "processes") query.add_kinds(kind.name);
    }
  } else {
    query.add_subjects(Search(target.parameter("match")).pattern());
  }
  if (target.query.contains("notable")) {
    for (const char* kind : notable_kinds) query.add_kinds(kind);
  }
  client.events(query, [answer](const remote::Chronicle& chronicle) {
    Json events = Json::array();
    for (const remote::Event& event : chronicle.events) events.push_back(json_of(event));
    answer(Json{{"events", std::move(events)}, {"silent", chronicle.silent.size()}});
  });
}

}  // namespace perdure::dashboard
