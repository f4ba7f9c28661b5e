#include "servers/storage/pinned/holders/fact.h"

#include <algorithm>

namespace perdure::servers::storage {
namespace {

template <typename Test>
bool has_version(const Fact& fact, const EditTest& may_be_made, Test test) {
  return !is_seen(fact) || std::ranges::any_of(fact.versions(), [&](const Fact::Version& one) {
    return (one.edit() == 0 || may_be_made(one.edit())) &&
           (one.value() == any_value || test(one.value()));
  });
}

}  // namespace

void set_value(Fact& fact, std::int64_t value) {
  fact.clear_versions();
  fact.add_versions()->set_value(value);
}

void add_version(Fact& fact, std::int64_t value, std::int64_t edit) {
  if (!is_seen(fact)) return;
  Fact::Version& version = *fact.add_versions();
  version.set_value(value);
  version.set_edit(edit);
}

bool drop_replaced(Fact& fact, const EditTest& is_unfinished) {
  int finished = 0;
  while (finished + 1 < fact.versions_size() && !is_unfinished(fact.versions(finished + 1).edit()))
    ++finished;
  if (finished == 0) return false;
  fact.mutable_versions()->DeleteSubrange(0, finished);
  fact.mutable_versions(0)->clear_edit();
  return true;
}

bool allows(const Fact& fact, std::int64_t value, const EditTest& may_be_made) {
  return has_version(fact, may_be_made, [&](std::int64_t one) { return one == value; });
}

bool spans(const Fact& fact, std::int64_t value, const EditTest& may_be_made) {
  return has_version(fact, may_be_made, [&](std::int64_t one) { return one <= value; }) &&
         has_version(fact, may_be_made, [&](std::int64_t one) { return one >= value; });
}

}  // namespace perdure::servers::storage
