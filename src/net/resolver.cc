#include "net/resolver.h"

#include <utility>

namespace perdure::net {
namespace {

constexpr Duration fresh_for = 1s;
/// How long a dial waits for a new answer, if there is an old one.
constexpr Duration refresh_patience = 100ms;
constexpr int threads = 4;

}  // namespace

void Resolver::find(const std::string& name, Done done) {
  const auto [place, is_new] = hosts_.try_emplace(name);
  Host& host = place->second;
  if (const auto numeric = is_new ? parse_endpoint(name) : std::nullopt) {
    host.answer = *numeric;
    host.fresh_until = Instant::max();
  }
  if (!host.is_asked && loop_.now() >= host.fresh_until) ask(name, host);
  host.waiting.push_back(std::move(done));
  const bool has_good_answer = host.answer && host.answer->has_value();
  if (!host.is_asked || (has_good_answer && !host.patience)) tell_waiting(host);
}

void Resolver::ask(const std::string& name, Host& host) {
  host.is_asked = true;
  if (host.answer && host.answer->has_value()) {
    host.patience = loop_.after(refresh_patience, [&host] { tell_waiting(host); });
  }
  if (!worker_) worker_ = loop_.make_worker("resolve", threads);
  worker_->compute([this, name] { return look_up_(name); },
                   [this, &host](Result<Endpoint> answer) {
                     if (answer || !host.answer || !*host.answer) host.answer = std::move(answer);
                     host.fresh_until = loop_.now() + fresh_for;
                     host.is_asked = false;
                     tell_waiting(host);
                   });
}

void Resolver::tell_waiting(Host& host) {
  host.patience = {};
  for (const Done& done : std::exchange(host.waiting, {})) done(*host.answer);
}

}  // namespace perdure::net
