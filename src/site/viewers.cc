#include "site/viewers.h"

#include "metrics/page.h"
#include "names/protocol.h"
#include "net/key_file.h"
#include "remote/names.h"
#include "remote/remote.pb.h"
#include "site/config/site_file.h"
#include "site/part_service.h"
#include "volumes/layout.h"
#include "volumes/volumes.pb.h"

namespace perdure::site {
namespace {

bool only_looks_at_processes(std::string_view message) {
  using remote::Request;
  Request request;
  if (!request.ParseFromArray(message.data(), static_cast<int>(message.size()))) return false;
  switch (request.kind_case()) {
    case Request::kSurvey:
    case Request::kRead:
    case Request::kInspect:
    case Request::kEvents:
      return true;
    case Request::kFollow:
      return !request.follow().feeds();
    case Request::kFleet:
      return request.fleet().only_looks() && !request.fleet().has_program();
    case Request::kCommand:
      return request.command() == Request::DESCRIBE;
    default:
      return false;
  }
}

bool is_query(std::string_view message) {
  return metrics::Query().ParseFromArray(message.data(), static_cast<int>(message.size()));
}

bool only_lists_volumes(std::string_view message) {
  volumes::Request request;
  return request.ParseFromArray(message.data(), static_cast<int>(message.size())) &&
         request.kind() == volumes::Request::LIST && !request.has_relay_to();
}

}  // namespace

// Calls to servers are not among them, since even a caller's greeting can condemn a server.
net::ViewerRules viewer_rules() {
  const auto is_empty = [](std::string_view message) { return message.empty(); };
  return {{std::string(part_service), is_empty},
          {std::string(metrics::service), is_query},
          {std::string(names::table_service), is_empty},
          {"store.admin/2", is_empty},
          {std::string(volumes::service_name), only_lists_volumes},
          {std::string(remote::service), only_looks_at_processes}};
}

Result<> make_viewer_folder(Site site, const net::Key& key, const Path& folder) {
  site.file = folder / site_file_name;
  site.key_file = folder / "key";
  TRY(make_folders(folder));
  std::error_code ignored;
  if (!is_empty(folder, ignored) &&
      !net::read_keys(site.key_file).value_or(net::KeySet()).is_viewer) {
    return fail(EEXIST, "{} holds something else; name a new or empty folder", folder.string());
  }
  site.personal = false;
  for (Machine& machine : site.machines) machine.dir = folder;
  for (Part& part : site.parts) {
    for (std::string* url : {&part.database, &part.upstream}) {
      if (!url->empty()) *url = fmt::format("{}withheld", url_file_prefix);
    }
  }
  TRY(replace_file(site.key_file, net::KeySet{.keys = {key.viewer()}, .is_viewer = true}.text()));
  return replace_file(site.file, format_site(site));
}

}  // namespace perdure::site
