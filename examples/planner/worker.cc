// The whole of the planner's dealings with Perdure. Note what is missing: retries, request IDs,
// saved state, and any code that runs after a crash.

#include "worker.h"

#include <iostream>
#include <perdure/perdure.hpp>

#include "vrp_file.h"

namespace planner {
namespace {

/// Gives the job's result.
std::string plan_and_pay(std::filesystem::path path, const perdure::Ledger& ledger,
                         const Settings& settings) {
  const std::string name = path;
  if (Text{path.extension().native()}.upper() != ".VRP") throw Rejection("not a .vrp file");

  const Instance instance = read_instance(path, settings.unrounded);
  const Plan plan = search(instance, settings.effort, [&](const Plan& better) {
    perdure::journal("plans").append(fmt::format("Plan {}\n{}", name, better.text())).value();
  });
  plan.save(path.replace_extension(".sol"));
  if (plan.cents() > 0) {
    ledger.transfer(settings.customer, settings.carrier, plan.cents(), name).value();
  }
  std::string result = fmt::format("{} routes, paid {} cents", plan.routes.size(), plan.cents());
  std::cout << fmt::format("{}: {}\n", name, result) << std::flush;
  return result;
}

}  // namespace

void work(const Settings& settings) {
  const auto jobs = perdure::Queue::open(settings.queue_server, settings.queue).value();
  const auto ledger = perdure::Ledger::open(settings.ledger_server).value();
  for (;;) {
    perdure::upgrade_point();
    const auto job = settings.until_empty ? jobs.try_take() : jobs.take();
    if (settings.until_empty && !job && job.error().code == EAGAIN) return;

    const std::string_view path = trim(job.value().body());
    std::string result;
    try {
      result = plan_and_pay(path, ledger, settings);
    } catch (const Rejection& rejection) {
      std::cerr << fmt::format("{}: rejected: {}\n", path, rejection.what());
      result = fmt::format("rejected: {:.1000}", rejection.what());
    } catch (const Unsolved& unsolved) {
      std::cerr << fmt::format("{}: set aside: {}\n", path, unsolved.what());
      job->set_aside(unsolved.what()).value();
      continue;
    }
    job->ack(result).value();
  }
}

}  // namespace planner
