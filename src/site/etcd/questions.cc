#include "site/etcd/questions.h"

#include "site/etcd/admission.h"
#include "site/etcd/member.h"
#include "site/etcd/peers.h"

namespace perdure::site {

Result<std::string> ask_etcd(const Context& context, const io::Address& door,
                             const EtcdRequest& request) {
  control::Gateway gateway(*context.loop, context.keys, {door});
  return context.wait_for<std::string>(
      [&](auto done) { gateway.request(request.path, request.body, std::move(done)); });
}

std::optional<EtcdMembers> list_members(const Context& context, const io::Address& member) {
  return parse_members(
      ask_etcd(context, address_of(member, Door::peers), {members_path}).value_or(""));
}

std::optional<EtcdMembers> list_current_members(const Context& context, const io::Address& member) {
  // A member that is still replaying its log gives an old list. A read waits until it is not.
  return is_healthy(context, member) ? list_members(context, member) : std::nullopt;
}

const EtcdMember* find_namesake(const Context& context, const Site& site,
                                const EtcdMembers& members) {
  for (const EtcdMember& member : members) {
    if (site.find(member.name) != nullptr && find_part(site, member) == nullptr &&
        list_members(context, address_of(member))) {
      return &member;
    }
  }
  return nullptr;
}

bool is_in_touch(const Context& context, const EtcdMember& member, const io::Address& witness) {
  if (list_members(context, address_of(member))) return true;
  const Result<std::string> metrics = ask_etcd(context, witness, {"/metrics"});
  return !metrics || is_active_peer(*metrics, member);
}

}  // namespace perdure::site
