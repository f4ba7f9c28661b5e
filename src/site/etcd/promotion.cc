#include "site/etcd/promotion.h"

#include <unistd.h>

#include <algorithm>

#include "base/anchor.h"
#include "base/back_off.h"
#include "site/etcd/admission.h"

namespace perdure::site {
namespace {

Path learner_file(const Part& member) { return member.dir() / "learner"; }

}  // namespace

Result<> note_learner(const Part& member, const std::string& id) {
  if (!id.empty()) return replace_file(learner_file(member), id);
  ::unlink(anchored(learner_file(member)).c_str());
  return {};
}

Promotion::Promotion(const Context& context, const Part& member)
    : context_(context),
      member_(member),
      id_(read_file(learner_file(member)).value_or("")),
      began_(context.loop->now()) {
  std::vector<io::Address> others = context.site.addresses_of(Kind::etcd);
  std::erase(others, member.address);
  if (id_.empty() || others.empty()) return;
  clients_.emplace(*context.loop, context.keys, others);
  for (io::Address& other : others) other = address_of(other, Door::peers);
  peers_.emplace(*context.loop, context.keys, others);
  look();
}

void Promotion::look() {
  peers_->request(members_path, "", [this](const Result<std::string>& reply) {
    on_members(parse_members(reply.value_or("")).value_or(EtcdMembers{}));
  });
}

void Promotion::on_members(const EtcdMembers& members) {
  const auto self = std::ranges::find(members, id_, &EtcdMember::id);
  if (self == members.end()) return look_again();
  if (!self->is_learner) {
    std::ignore = note_learner(member_, "");
    return;
  }
  // Another may have taken the last place just before this one was added. None can do so now, since
  // etcd has one learner at a time.
  const bool has_place = count_voters(members) < etcd_founders(context_.site).size();
  auto [path, body] = has_place ? promote_learner(*self) : remove_member(*self);
  clients_->request(std::move(path), std::move(body), [this](const auto&) { look_again(); });
}

void Promotion::look_again() {
  const Duration pause = back_off(context_.loop->now() - began_, 50ms, 2s);
  timer_ = context_.loop->after(pause, [this] { look(); });
}

}  // namespace perdure::site
