#include "health/alerting.h"

#include "health/copies.h"

namespace perdure::health {
namespace {

/// Any user of the machine may scrape, and must not be able to keep the whole site busy.
constexpr Duration fresh_for = 1s;
constexpr Duration links_kept_for = 5min;

void add_findings(const Examiner::Findings& found, metrics::Page& page) {
  report(found.problems, page);
  report(found.replicated, page);
}

}  // namespace

void Alerting::report(metrics::Page page, std::function<void(const metrics::Page&)> done) {
  if (context_.loop->now() - examined_at_ < fresh_for) {
    add_findings(latest_, page);
    return done(page);
  }
  if (std::optional<site::Site> edited = site_file_.look()) {
    site_ = std::move(*edited);
    examiner_.reset();
  }
  if (!examiner_) examiner_.emplace(context_, site_, context_.part.name);
  idle_timer_ = context_.loop->after(links_kept_for, [this] { examiner_.reset(); });
  examiner_->examine([this, page = std::move(page),
                      done = std::move(done)](const Examiner::Findings& found) mutable {
    latest_ = found;
    examined_at_ = context_.loop->now();
    add_findings(latest_, page);
    done(page);
  });
}

}  // namespace perdure::health
