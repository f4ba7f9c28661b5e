#include "cli/wait_notice.h"

#include <fmt/core.h>

#include "cli/output.h"

namespace perdure::cli {

WaitNotice::WaitNotice(const site::Context& context, std::string what)
    : what_(std::move(what)), timer_(context.loop->after(long_wait, [this, &context] {
        examiner_.emplace(context, context.site).examine([this](const auto& found) {
          say(found.problems);
        });
      })) {}

void WaitNotice::say(const health::Problems& problems) const {
  fmt::print(stderr, "perdure: waiting for {}\n{}", what_, health::text_of(problems));
}

}  // namespace perdure::cli
