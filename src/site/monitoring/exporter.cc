#include "site/monitoring/exporter.h"

#include <spdlog/spdlog.h>

#include "base/seconds.h"
#include "base/version.h"
#include "metrics/host.h"
#include "net/socket.h"

namespace perdure::site {

Exporter::Exporter(const Context& context, io::Port& port, const Part& part, Sources sources)
    : name_(part.name),
      folder_(part.dir()),
      sources_(std::move(sources)),
      started_at_(context.loop->wall_time()),
      drift_(context.site, part.name),
      site_file_(context.site.file),
      readers_(context.site.metrics_from),
      web_(*context.loop, {part.machine->host},
           [this](const web::Request& request, const web::Respond& respond) {
             answer(request.target, respond);
           }),
      serving_(
          port.serve(std::string(metrics::service), std::bind_front(&Exporter::on_link, this))),
      diverting_(port.divert("GET /metrics", std::bind_front(&Exporter::on_plain_caller, this))) {}

metrics::Page Exporter::page(metrics::Page::Reader reader, metrics::Query query) {
  metrics::Page page(reader, std::move(query));
  page.gauges("perdure_build_info", "The version of Perdure.", "version",
              {{{std::string(version()), 1}}});
  page.gauge("process_start_time_seconds", "When this part started, since 1970.",
             in_seconds(started_at_));
  metrics::report_host(page, folder_);
  if (!sources_.is_hosted) drift_.report(page);
  sources_.report(page);
  return page;
}

void Exporter::on_link(std::unique_ptr<io::Link> link) {
  const auto place = links_.insert(links_.end(), std::move(link));
  (*place)->start({.on_message =
                       [this, place](std::string_view bytes) {
                         metrics::Query query;
                         if (!query.ParseFromString(std::string(bytes))) query.Clear();
                         metrics::Families families =
                             page(metrics::Page::Reader::command, std::move(query)).families();
                         families.set_part(name_);
                         (*place)->send(families.SerializeAsString());
                       },
                   .on_close = [this, place](const Error&) { links_.erase(place); }});
}

void Exporter::on_plain_caller(Fd socket) {
  const Result<io::Address> peer = net::peer_address(socket.get());
  if (!peer) return;
  const bool is_here =
      web::is_loopback(peer->host) || peer->host == net::bound_address(socket.get()).host;
  if (is_here || may_read(peer->host)) return web_.adopt(std::move(socket));
  if (std::exchange(has_warned_, true)) return;
  spdlog::warn("{0} asked for /metrics; to allow that, put metrics_from = [\"{0}\"] in site.toml",
               peer->host);
}

bool Exporter::may_read(const std::string& peer) {
  if (std::optional<Site> edited = site_file_.look()) readers_ = std::move(edited->metrics_from);
  return std::ranges::any_of(readers_, [&](const auto& subnet) { return subnet.contains(peer); });
}

void Exporter::answer(const web::Target& target, const web::Respond& respond) {
  // A server's last known port may have passed to another.
  if (const std::string meant = target.parameter("part"); !meant.empty() && meant != name_) {
    return respond(
        {web::Status::not_found, fmt::format("This address now belongs to {}.\n", name_)});
  }
  if (target.path == "/metrics") {
    const auto send = [respond](const metrics::Page& page) {
      respond({.body = page.text(), .type = "text/plain; version=0.0.4; charset=utf-8"});
    };
    metrics::Query query;
    if (std::string pattern = target.parameter("queues"); !pattern.empty()) {
      query.set_queues(std::move(pattern));
    }
    metrics::Page own = page(metrics::Page::Reader::prometheus, std::move(query));
    return sources_.complete ? sources_.complete(std::move(own), send) : send(own);
  }
  if (target.path == "/metrics/targets" && sources_.targets) {
    return sources_.targets([respond](std::string json) {
      respond({.body = std::move(json), .type = "application/json"});
    });
  }
  respond({web::Status::not_found, "Each part has /metrics, and a names part /metrics/targets.\n"});
}

}  // namespace perdure::site
