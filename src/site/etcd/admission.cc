#include "site/etcd/admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>
#include <nlohmann/json.hpp>
#include <set>

#include "base/back_off.h"
#include "control/etcd/gateway.h"
#include "site/etcd/peers.h"

namespace perdure::site {
namespace {

using Json = nlohmann::json;

/// Served on a member's client port for as long as it waits. The caller, which is empty too, sends
/// its name, and gets this member's.
constexpr const char* empty_service = "etcd.empty/2";
constexpr Duration answer_patience = 1s;
constexpr Duration pause_min = 5ms;
constexpr Duration pause_max = 1s;

std::string url_of(const Json& member) {
  return member.value(Json::json_pointer("/peerURLs/0"), "");
}

class Applicant {
 public:
  Applicant(const Context& context, const Part& self, io::Port& port)
      : context_(context),
        self_(self),
        members_(context.site.parts_of(Kind::etcd)),
        empty_{self.name},
        serving_(port.serve(empty_service, std::bind_front(&Applicant::accept, this))) {}

  /// Nothing while it must still wait.
  std::optional<Admission> try_once() {
    // All are asked first: a founder that is alone has no quorum, and its list counts only once the
    // others know of each other.
    std::vector<Part> witnesses = members_;
    std::erase_if(witnesses,
                  [&](const Part& other) { return other.name == self_.name || is_waiting(other); });
    for (const Part& other : witnesses) {
      // The peers' door answers even without a quorum.
      const auto reply = ask(other, Door::peers, "/members");
      const Json list = Json::parse(reply.value_or(""), nullptr, false);
      if (list.is_array()) return follow(other, list);
    }
    // Members that start together each wait a second for the others' answers, so one leads.
    if (is_founding() && *empty_.begin() == self_.name) return as_founder(context_.site);
    return std::nullopt;
  }

 private:
  [[nodiscard]] bool is_founding() const { return empty_.size() > members_.size() / 2; }

  /// etcd wants the URLs as the others have them, which site.toml may spell otherwise.
  [[nodiscard]] Admission as_newcomer(const Json& members, const Json& self) const {
    Admission admission{.state = "existing"};
    for (const Json& member : members) {
      const std::string name = &member == &self ? self_.name : member.at("id").dump();
      admission.cluster.push_back(name + "=" + url_of(member));
    }
    return admission;
  }

  void accept(std::unique_ptr<io::Link> link) {
    const auto caller = callers_.insert(callers_.end(), std::move(link));
    (*caller)->start({.on_message =
                          [this, caller](std::string_view name) {
                            empty_.emplace(name);
                            (*caller)->send(self_.name);
                          },
                      .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
  }

  bool is_waiting(const Part& other) {
    const auto link = context_.network->dial(other.address, empty_service);
    bool answered = false;
    const auto stop = [&](auto&&...) { context_.loop->stop(); };
    link->start({.on_message =
                     [&](std::string_view name) {
                       empty_.emplace(name);
                       answered = true;
                       stop();
                     },
                 .on_close = stop});
    link->send(self_.name);
    const Hold deadline = context_.loop->after(answer_patience, stop);
    context_.loop->run();
    return answered;
  }

  /// Takes the next step, given the members that `witness` knows of.
  std::optional<Admission> follow(const Part& witness, const Json& members) {
    const Json urls = Json::array({etcd_url(self_.address, Door::peers)});
    const auto self = std::find_if(members.begin(), members.end(), [&](const Json& member) {
      return member.value("peerURLs", Json()) == urls;
    });
    // A witness that is still replaying its log gives an old list. A read waits until it is not.
    if (!is_founding() && !caught_up_.contains(witness.name)) {
      const Json any_key = {{"key", "AA=="}};
      if (ask(witness, Door::clients, "/v3/kv/range", any_key.dump())) {
        caught_up_.insert(witness.name);
      }
    } else if (const auto gone = std::find_if(members.begin(), members.end(),
                                              std::bind_front(&Applicant::is_replaced, this));
               gone != members.end()) {
      change_members(witness, "remove", {{"ID", gone->at("id").dump()}});
    } else if (self == members.end()) {
      change_members(witness, "add", {{"peerURLs", urls}});
    } else if (self->contains("clientURLs")) {  // A member gains these when it first takes part.
      change_members(witness, "remove", {{"ID", self->at("id").dump()}});
    } else {
      // Only founders start with a name.
      return self->contains("name") ? as_founder(context_.site) : as_newcomer(members, *self);
    }
    return std::nullopt;
  }

  /// Whether site.toml has no member at this one's address, and nothing answers there. etcd admits
  /// no other while it is listed.
  [[nodiscard]] bool is_replaced(const Json& member) const {
    const std::string url = url_of(member);
    const auto is_listed = [&](const Part& one) {
      return etcd_url(one.address, Door::peers) == url;
    };
    if (is_founding() || std::ranges::any_of(members_, is_listed)) return false;
    const Result<io::Address> address = address_in(url);
    return address && !ask(*address, "/members", "");
  }

  void change_members(const Part& through, const std::string& verb, const Json& request) const {
    if (ask(through, Door::clients, "/v3/cluster/member/" + verb, request.dump())) {
      spdlog::info("this member has no data, so etcd was asked to {} {}", verb, request.dump());
    }
  }

  Result<std::string> ask(const Part& member, Door door, const std::string& path,
                          const std::string& body = "") const {
    return ask(address_of(member.address, door), path, body);
  }

  Result<std::string> ask(const io::Address& address, const std::string& path,
                          const std::string& body) const {
    control::Gateway gateway(*context_.loop, context_.keys, {address});
    return context_.wait_for<std::string>(
        [&](auto done) { gateway.request(path, body, std::move(done)); });
  }

  const Context& context_;
  const Part& self_;
  std::vector<Part> members_;
  /// The members that have been empty at some time during this wait.
  std::set<std::string> empty_;
  std::set<std::string> caught_up_;
  std::list<std::unique_ptr<io::Link>> callers_;
  Hold serving_;
};

}  // namespace

io::Address address_of(io::Address member, Door door) {
  member.port += static_cast<int>(door);
  return member;
}

std::string etcd_url(const io::Address& member, Door door) {
  const auto [host, port] = address_of(member, door);
  return fmt::format("https://{}:{}", host.contains(':') ? "[" + host + "]" : host, port);
}

Admission as_founder(const Site& site) {
  Admission admission{.state = "new"};
  for (const Part& member : site.parts_of(Kind::etcd)) {
    admission.cluster.push_back(member.name + "=" + etcd_url(member.address, Door::peers));
  }
  return admission;
}

Result<Admission> await_admission(const Site& site, const Part& member) {
  // A gateway starts a thread that lasts as long as its loop, and the caller is about to fork.
  const Context context = TRY(Context::open(site, net::KeyRing::Rereads::never));
  const auto port = TRY(context.network->listen(member.address));
  Applicant applicant(context, member, *port);
  spdlog::info("this member has no data; waiting to hear from the others");

  const Instant began = context.loop->now();
  for (;;) {
    if (const auto admission = applicant.try_once()) return *admission;
    context.run_for(back_off(context.loop->now() - began, pause_min, pause_max));
  }
}

}  // namespace perdure::site
