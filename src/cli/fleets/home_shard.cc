#include "cli/fleets/home_shard.h"

#include <pwd.h>
#include <unistd.h>

#include <array>
#include <climits>

#include "cli/processes/uploads.h"
#include "fleet/names.h"
#include "fleet/rollout.h"

namespace perdure::cli {
namespace {

std::string author() {
  std::array<char, HOST_NAME_MAX + 1> host{};
  ::gethostname(host.data(), host.size() - 1);
  const passwd* user = ::getpwuid(::getuid());
  return fmt::format("{}@{}", user != nullptr ? user->pw_name : std::to_string(::getuid()),
                     host.data());
}

}  // namespace

Result<fleet::Reply> HomeShard::ask(const fleet::Request& request, const Program* program) {
  if (!request.has_list()) TRY(fleet::check_fleet_name(request.name()));
  remote::Request outer = request_for(fleet::home_name);
  outer.mutable_fleet()->set_request(request.SerializeAsString());
  outer.mutable_fleet()->set_only_looks(request.has_list() || request.has_show());
  if (program != nullptr) *outer.mutable_fleet()->mutable_program() = program->spec;
  const remote::Reply answer =
      TRY(program != nullptr ? std::move(ask_with_program(site_, *program, {outer}).front())
                             : site_.ask(outer));
  fleet::Reply reply;
  if (!reply.ParseFromString(answer.bytes())) return fail(EPROTO, "the node's reply is malformed");
  return reply;
}

Result<std::vector<std::string>> HomeShard::names() {
  fleet::Request request;
  request.set_list(true);
  const fleet::Reply reply = TRY(ask(request));
  return std::vector(reply.names().begin(), reply.names().end());
}

Result<fleet::Reply> HomeShard::show(const std::string& name, bool with_report) {
  fleet::Request request;
  request.set_name(name);
  request.set_show(with_report);
  return ask(request);
}

Result<fleet::Reply> HomeShard::show_existing(const std::string& name, bool with_report) {
  fleet::Reply reply = TRY(show(name, with_report));
  if (!reply.has_fleet()) return fleet::no_such_fleet(name);
  return reply;
}

Result<fleet::Reply> HomeShard::change(fleet::Request request,
                                       std::optional<std::uint64_t> if_revision,
                                       const Program* program) {
  request.set_id(site_.loop().random() | 1U);
  request.set_author(author());
  std::optional<std::uint64_t> meant;
  while (true) {
    const fleet::Fleet now = TRY(show(request.name(), false)).fleet();
    if (!meant) meant = now.plan().fleet();
    // The fleet has been removed meanwhile, perhaps by this very request, and this is a later one.
    if (!request.has_apply() && now.plan().fleet() != *meant)
      return request.has_remove() ? Result<fleet::Reply>() : fleet::no_such_fleet(request.name());
    const bool is_live = !now.revisions().empty() && !now.is_removed();
    const std::uint64_t revision = is_live ? fleet::present(now).number() : 0;
    if (if_revision && *if_revision != revision) {
      return fail(ESTALE, "{} is at revision {}, not {}, so nothing is changed", request.name(),
                  revision, *if_revision);
    }
    request.set_follows(now.commands().empty() ? 0 : now.commands().rbegin()->id());
    Result<fleet::Reply> reply = ask(request, program);
    if (reply || reply.error().code != ESTALE || request.has_undo()) return reply;
  }
}

}  // namespace perdure::cli
