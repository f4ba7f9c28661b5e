#include "health/probe_all.h"

#include <deque>

#include "site/context.h"

namespace perdure::health {

std::vector<Result<metrics::Page>> probe_all(const Path& key_file,
                                             std::span<const ProbeTarget> targets) {
  std::vector<Result<metrics::Page>> pages(targets.size());
  const Result<site::Context> context = site::Context::open_to_look({.key_file = key_file});
  if (!context) {
    for (Result<metrics::Page>& page : pages) page = std::unexpected(context.error());
    return pages;
  }
  std::deque<Probe> probes;
  std::size_t awaited = targets.size();
  for (std::size_t i = 0; i < targets.size(); ++i) {
    probes.emplace_back(*context->loop, *context->network, targets[i].part, targets[i].address)
        .refresh([&, i](Result<metrics::Page> page) {
          pages[i] = std::move(page);
          if (--awaited == 0) context->loop->stop();
        });
  }
  while (awaited > 0) context->loop->run();
  return pages;
}

}  // namespace perdure::health
