#include "site/etcd/admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/back_off.h"
#include "control/etcd/gateway.h"

namespace perdure::site {
namespace {

using Json = nlohmann::json;

/// Served on a member's client port for as long as it waits. It sends one empty message.
constexpr const char* empty_service = "etcd.empty/1";
constexpr Duration answer_patience = 1s;
constexpr Duration pause_min = 5ms;
constexpr Duration pause_max = 1s;

class Applicant {
 public:
  explicit Applicant(const PartContext& context) : context_(context) {
    for (const Part& part : context.site.parts_of(Kind::etcd)) {
      if (part.name == context.part.name) continue;
      const io::Address peer_door{part.address.host,
                                  static_cast<std::uint16_t>(part.address.port + 1)};
      others_.emplace_back(part, std::make_unique<control::Gateway>(*context.loop, context.keys,
                                                                    std::vector{peer_door}));
    }
  }

  /// Nothing while it must still wait.
  std::optional<std::string_view> try_once() {
    std::size_t empty = 1;
    bool goes_first = true;
    for (const auto& [part, peer_door] : others_) {
      if (is_empty(part)) {
        ++empty;
        goes_first = goes_first && part.number > context_.part.number;
        continue;
      }
      // The peers' door answers even without a quorum.
      const auto members = context_.wait_for<std::string>(
          [&door = *peer_door](auto done) { door.request("/members", "", std::move(done)); });
      const Json list = Json::parse(members.value_or(""), nullptr, false);
      if (list.is_array()) return follow(part, list);
    }
    // Members that start together each wait a second for the others' answers, so one leads.
    if (goes_first && empty > (others_.size() + 1) / 2) return "new";
    return std::nullopt;
  }

 private:
  bool is_empty(const Part& other) const {
    const auto link = context_.network->dial(other.address, empty_service);
    bool empty = false;
    const auto stop = [&](auto&&...) { context_.loop->stop(); };
    link->start({.on_message =
                     [&](std::string_view) {
                       empty = true;
                       stop();
                     },
                 .on_close = stop});
    const Hold deadline = context_.loop->after(answer_patience, stop);
    context_.loop->run();
    return empty;
  }

  /// Takes the next step, given the members that `witness` knows of.
  std::optional<std::string_view> follow(const Part& witness, const Json& members) const {
    const Json urls = Json::array({etcd_url(context_.part.address, Door::peers)});
    const auto self = std::find_if(members.begin(), members.end(), [&](const Json& member) {
      return member.value("peerURLs", Json()) == urls;
    });
    if (self == members.end()) {
      change_members(witness, "add", {{"peerURLs", urls}});
      return std::nullopt;
    }
    // A member gains its client address when it first takes part. Only founders start with a name.
    if (self->contains("clientURLs")) {
      change_members(witness, "remove", {{"ID", self->at("id").dump()}});
      return std::nullopt;
    }
    return self->contains("name") ? "new" : "existing";
  }

  void change_members(const Part& through, std::string_view verb, const Json& request) const {
    control::Gateway gateway(*context_.loop, context_.keys, {through.address});
    const auto reply = context_.wait_for<std::string>([&](auto done) {
      gateway.request(fmt::format("/v3/cluster/member/{}", verb), request.dump(), std::move(done));
    });
    if (reply) spdlog::info("this member's data was lost, so etcd was asked to {} it", verb);
  }

  const PartContext& context_;
  std::vector<std::pair<Part, std::unique_ptr<control::Gateway>>> others_;
};

}  // namespace

std::string etcd_url(const io::Address& member, Door door) {
  const bool is_ipv6 = member.host.contains(':');
  return fmt::format("https://{}:{}", is_ipv6 ? "[" + member.host + "]" : member.host,
                     member.port + static_cast<int>(door));
}

Result<std::string_view> await_admission(const PartContext& context) {
  const auto port = TRY(context.network->listen(context.part.address));
  const Hold serving = port->serve(empty_service, [](auto link) { link->send(""); });
  spdlog::info("this member has no data; waiting to hear from the others");

  Applicant applicant(context);
  const Instant began = context.loop->now();
  for (;;) {
    if (const auto state = applicant.try_once()) return *state;
    context.run_for(back_off(context.loop->now() - began, pause_min, pause_max));
  }
}

}  // namespace perdure::site
