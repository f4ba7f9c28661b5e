#include "names/bindings.h"

#include <algorithm>

#include "base/formats.h"

namespace perdure::names {
namespace {

constexpr std::uint32_t binding_version = 1;
constexpr std::string_view folder = "bindings/";

std::string key_of(const std::string& name) { return std::string(folder) + name; }

std::string encode(const Entry& entry) {
  Binding binding;
  binding.set_version(binding_version);
  binding.set_kind(entry.kind());
  binding.set_volume(entry.volume());
  binding.set_number(entry.binding());
  *binding.mutable_former_volumes() = entry.former_volumes();
  if (entry.has_open_database()) *binding.mutable_open_database() = entry.open_database();
  return binding.SerializeAsString();
}

Result<Entry> decode(const control::Item& item) {
  Binding binding;
  if (!binding.ParseFromString(item.value) || binding.version() == 0) {
    return fail(EPROTO, "{} in the control store is damaged", item.key);
  }
  TRY(check_format(item.key + " in the control store", binding.version(), binding_version));
  Entry entry;
  entry.set_name(item.key.substr(folder.size()));
  entry.set_kind(binding.kind());
  entry.set_volume(binding.volume());
  entry.set_binding(binding.number());
  *entry.mutable_former_volumes() = binding.former_volumes();
  if (binding.has_open_database()) *entry.mutable_open_database() = binding.open_database();
  return entry;
}

Result<std::vector<Entry>> decode_all(Result<std::vector<control::Item>> items) {
  std::vector<Entry> entries;
  for (const control::Item& item : TRY(std::move(items))) entries.push_back(TRY(decode(item)));
  return entries;
}

/// Reads the name's binding, blank if it has none, and writes what `revise` makes of it, if
/// anything. Gives the binding that then stands.
void update(control::Store& store, const std::string& name,
            const std::function<std::optional<Entry>(const Entry&)>& revise,
            control::Done<Entry> done) {
  store.get(key_of(name), [=, &store, done = std::move(done)](auto item) mutable {
    if (!item) return done(std::unexpected(item.error()));
    const Result<Entry> stored = *item ? decode(**item) : Entry{};
    const std::optional<Entry> revised = stored ? revise(*stored) : std::nullopt;
    if (!revised) return done(stored);
    const control::Item wanted{.key = key_of(name), .value = encode(*revised)};
    store.compare_and_put(wanted.key, item->value_or(control::Item{}).revision, wanted.value,
                          [=, &store, done = std::move(done)](Result<bool> written) mutable {
                            if (!written) return done(std::unexpected(written.error()));
                            if (*written) return done(decode(wanted));
                            update(store, name, revise, std::move(done));
                          });
  });
}

Entry succeed(const Entry& stored, const Entry& known, const std::string& volume) {
  const bool is_stored_later = stored.binding() > known.binding();
  const Entry& latest = is_stored_later ? stored : known;
  // The volume that was bound last comes last.
  std::vector<std::string> former;
  const auto add = [&](const std::string& each) {
    std::erase(former, each);
    if (!each.empty() && each != volume) former.push_back(each);
  };
  for (const Entry* earlier : {is_stored_later ? &known : &stored, &latest}) {
    std::ranges::for_each(earlier->former_volumes(), add);
    add(earlier->volume());
  }
  Entry entry;
  entry.set_kind(known.kind().empty() ? stored.kind() : known.kind());
  entry.set_volume(volume);
  entry.set_binding(std::max(stored.binding(), known.binding()) + 1);
  for (const std::string& each : former) entry.add_former_volumes(each);
  if (!volume.empty() && latest.has_open_database()) {
    *entry.mutable_open_database() = latest.open_database();
  }
  return entry;
}

}  // namespace

void list_bindings(control::Store& store, control::Done<std::vector<Entry>> done) {
  store.list(std::string(folder),
             [done = std::move(done)](auto items) mutable { done(decode_all(std::move(items))); });
}

void bind(control::Store& store, const Entry& proposal, control::Done<Entry> done) {
  const auto revise = [proposal](const Entry& stored) {
    return stored.binding() < proposal.binding() ? std::optional(proposal) : std::nullopt;
  };
  update(store, proposal.name(), revise, std::move(done));
}

void rebind(control::Store& store, const Entry& known, std::optional<VolumeId> volume,
            control::Done<void> done) {
  const auto revise = [known, bytes = volume ? volume->bytes() : ""](const Entry& stored) {
    const bool is_done = stored.volume() == bytes && stored.binding() >= known.binding();
    return is_done ? std::nullopt : std::optional(succeed(stored, known, bytes));
  };
  update(store, known.name(), revise, [done = std::move(done)](Result<Entry> entry) mutable {
    done(entry ? Result<>{} : std::unexpected(entry.error()));
  });
}

}  // namespace perdure::names
