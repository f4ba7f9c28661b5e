#include "site/part_service.h"

#include <algorithm>

#include "base/version.h"
#include "net/key_file.h"
#include "site/cpu_match.h"

namespace perdure::site {
namespace {

Result<net::KeySet> choose_keys(const Path& file, const PartRequest& request) {
  const net::Keys at_hand = TRY(net::read_keys(file)).keys;
  net::KeySet chosen{.second_is_old = !request.previous_key().empty()};
  for (const std::string& id :
       {request.key_in_use(), chosen.second_is_old ? request.previous_key() : request.next_key()}) {
    if (id.empty()) continue;
    const auto key = std::ranges::find(at_hand, id, &net::Key::id);
    if (key == at_hand.end()) return fail(ENOKEY, "{} lacks key {}", file.string(), id);
    if (std::ranges::count(chosen.keys, *key) == 0) chosen.keys.push_back(*key);
  }
  return chosen;
}

}  // namespace

PartService::PartService(io::Loop& loop, io::Port& port, Options options)
    : loop_(loop),
      options_(std::move(options)),
      serving_(port.serve(std::string(part_service), std::bind_front(&PartService::accept, this))) {
}

void PartService::accept(std::unique_ptr<io::Link> link) {
  const auto caller = callers_.emplace(callers_.end(), std::move(link));
  (*caller)->start(
      {.on_message = [this, caller](std::string_view bytes) { on_request(*caller, bytes); },
       .on_close = [this, caller](const Error&) { callers_.erase(caller); }});
}

void PartService::on_request(const std::shared_ptr<io::Link>& link, std::string_view bytes) {
  PartRequest request;
  if (!request.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return reply(*link, "the request cannot be read");
  }
  if (request.key_in_use().empty()) return reply(*link, "");

  if (!saver_) saver_ = loop_.make_worker("keys", 1);
  saver_->compute(
      [request, file = options_.key_file]() -> Result<net::KeySet> {
        net::KeySet wanted = TRY(choose_keys(file, request));
        const auto course = request.goes_back() ? net::Course::back : net::Course::forward;
        TRY(net::save_keys(file, wanted, course));
        return wanted;
      },
      [this, link](Result<net::KeySet> saved) {
        const bool is_news = saved && saved->ids() != options_.fixed_keys;
        if (saved) options_.keys.replace(std::move(*saved));
        reply(*link, saved ? "" : saved.error().message);
        if (is_news && options_.on_keys_taken) options_.on_keys_taken();
      });
}

void PartService::reply(io::Link& link, const std::string& error) const {
  const net::KeyIds ids = options_.fixed_keys.value_or(options_.keys.held().ids());
  PartReply reply;
  reply.set_name(options_.name);
  reply.set_version(std::string(version()));
  reply.set_register_layout(register_layout());
  reply.set_error(error);
  reply.set_site_id(site_.value());
  reply.set_is_empty(is_empty_);
  reply.set_key_in_use(ids.in_use);
  reply.set_next_key(ids.next);
  reply.set_previous_key(ids.previous);
  link.send_now(reply.SerializeAsString());
}

}  // namespace perdure::site
