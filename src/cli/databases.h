#pragma once

#include <CLI/CLI.hpp>
#include <span>

#include "kit/external/claim.h"
#include "kit/server.h"
#include "site/context.h"

namespace perdure::cli {

/// --postgres for a ledger, or --redis for a queue. The URL is blotted out of `typed`, the command
/// line, which every user of the machine can read.
CLI::Option& add_database_option(CLI::App& command, site::Kind kind, std::string& url,
                                 std::span<char*> typed);

/// Refuses what no server could ever connect with. It does not try to connect.
Result<> check_url(site::Kind kind, const std::string& url);

/// What the name service knows of the name, which may be more than a restored control store does.
/// Nothing if it has not answered within a second.
std::optional<names::Entry> look_up(const site::Context& context, const std::string& name);

/// For a server of this site. It leaves another site's data alone.
kit::external::Claim make_claim(const site::Context& context, const site::Part& part);

Result<kit::Program> open_in_database(const site::Site& site, const site::Part& part,
                                      kit::external::Claim& claim);

/// The proxy that the site lists under that name.
Result<kit::Program> open_proxy(const site::Site& site, const std::string& name,
                                const Path& folder);

}  // namespace perdure::cli
