#include "serving/registration.h"

#include "site/config/site_watch.h"

namespace perdure::serving {

kit::Register register_in_site(const site::Context& context, io::Network& network) {
  return [&context, &network](names::Registration registration, names::Registrar::Events events) {
    events.new_replicas = [file = site::SiteWatch(context.site.file)]() mutable {
      const std::optional<site::Site> site = file.look();
      return site ? site->addresses_of(site::Kind::names) : std::vector<io::Address>();
    };
    registration.nodes = context.site.addresses_of(site::Kind::node);
    return names::register_server(*context.loop, network,
                                  context.site.addresses_of(site::Kind::names),
                                  std::move(registration), std::move(events));
  };
}

}  // namespace perdure::serving
