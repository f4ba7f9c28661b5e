#pragma once

#include "plan.h"

namespace planner {

/// Clarke and Wright's plan: a route for each customer, joined end to start where that saves the
/// most, and never by an arc of `forbidden` or more. It keeps the capacity, and no other limit.
Plan join_by_savings(const Instance& instance, double forbidden);

}  // namespace planner
