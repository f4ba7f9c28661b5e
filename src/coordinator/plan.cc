#include "coordinator/plan.h"

#include "base/formats.h"

namespace perdure::coordinator {
namespace {

constexpr std::uint32_t plan_version = 2;
constexpr const char* plan_key = "shards";

Result<StoredPlan> decode(Result<std::optional<control::Item>> read) {
  const std::optional<control::Item> item = TRY(std::move(read));
  if (!item) return StoredPlan{};
  StoredPlan stored{.revision = item->revision};
  ShardPlan& plan = stored.plan;
  if (!plan.ParseFromString(item->value) || plan.version() == 0) {
    return fail(EPROTO, "the plan of the shards is damaged");
  }
  TRY(check_format("the plan of the shards", plan.version(), plan_version));
  return stored;
}

}  // namespace

store::Exclusions StoredPlan::exclusions() const {
  return {plan.exclusions_version(), drained(), retired(), quarantined()};
}

bool StoredPlan::catch_up(const store::Exclusions& seen) {
  if (seen.version > plan.exclusions_version()) {
    set_drained(seen.drained);
    set_retired(seen.retired);
    set_quarantined(seen.quarantined);
    plan.set_exclusions_version(seen.version);
    return true;
  }
  if (plan.exclusions_version() > 0 || exclusions() == store::Exclusions{}) return false;
  plan.set_exclusions_version(1);
  return true;
}

std::set<NodeId> StoredPlan::retired() const {
  return std::set<NodeId>(plan.retired().begin(), plan.retired().end());
}

void StoredPlan::set_retired(const std::set<NodeId>& nodes) {
  if (nodes != retired()) plan.set_exclusions_version(plan.exclusions_version() + 1);
  plan.clear_retired();
  for (const NodeId node : nodes) plan.add_retired(node.value());
}

std::set<NodeId> StoredPlan::drained() const {
  return std::set<NodeId>(plan.drained().begin(), plan.drained().end());
}

void StoredPlan::set_drained(const std::set<NodeId>& nodes) {
  if (nodes != drained()) plan.set_exclusions_version(plan.exclusions_version() + 1);
  plan.clear_drained();
  for (const NodeId node : nodes) plan.add_drained(node.value());
}

store::Quarantine StoredPlan::quarantined() const {
  return store::quarantine_in(plan.quarantined());
}

void StoredPlan::set_quarantined(const store::Quarantine& nodes) {
  if (nodes != quarantined()) plan.set_exclusions_version(plan.exclusions_version() + 1);
  *plan.mutable_quarantined() = store::field_of(nodes);
}

void read_plan(control::Store& control, control::Done<StoredPlan> done) {
  control.get(plan_key,
              [done = std::move(done)](auto item) mutable { done(decode(std::move(item))); });
}

void write_plan(control::Store& control, StoredPlan stored, control::Done<bool> done) {
  stored.plan.set_version(plan_version);
  if (stored.plan.uncreated().empty()) stored.plan.clear_shards();
  control.compare_and_put(plan_key, stored.revision, stored.plan.SerializeAsString(),
                          std::move(done));
}

}  // namespace perdure::coordinator
