#include "names/bindings.h"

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
  return binding.SerializeAsString();
}

Result<Entry> decode(const control::Item& item) {
  Binding binding;
  if (!binding.ParseFromString(item.value) || binding.version() != binding_version) {
    return fail(EPROTO, "{} in the control store is damaged, or from a newer Perdure", item.key);
  }
  Entry entry;
  entry.set_name(item.key.substr(folder.size()));
  entry.set_kind(binding.kind());
  entry.set_volume(binding.volume());
  entry.set_binding(binding.number());
  *entry.mutable_former_volumes() = binding.former_volumes();
  return entry;
}

Result<std::vector<Entry>> decode_all(Result<std::vector<control::Item>> items) {
  std::vector<Entry> entries;
  for (const control::Item& item : TRY(std::move(items))) entries.push_back(TRY(decode(item)));
  return entries;
}

}  // namespace

void list_bindings(control::Store& store, control::Done<std::vector<Entry>> done) {
  store.list(std::string(folder),
             [done = std::move(done)](auto items) mutable { done(decode_all(std::move(items))); });
}

void bind(control::Store& store, const Entry& proposal, control::Done<Entry> done) {
  const control::Item wanted{.key = key_of(proposal.name()), .value = encode(proposal)};
  store.compare_and_put(wanted.key, control::Revision{0}, wanted.value,
                        [&store, wanted, done = std::move(done)](Result<bool> written) mutable {
                          if (!written) return done(std::unexpected(written.error()));
                          if (*written) return done(decode(wanted));
                          store.get(
                              wanted.key, [wanted, done = std::move(done)](auto item) mutable {
                                if (!item) return done(std::unexpected(item.error()));
                                done(decode(item->value_or(control::Item{.key = wanted.key})));
                              });
                        });
}

void rebind(control::Store& store, const std::string& name, const std::string& kind,
            VolumeId volume, control::Done<void> done) {
  store.get(key_of(name), [=, &store, done = std::move(done)](auto item) mutable {
    if (!item) return done(std::unexpected(item.error()));
    Result<Entry> entry = *item ? decode(**item) : Entry{};
    if (!entry) return done(std::unexpected(entry.error()));
    if (entry->volume() == volume.bytes()) return done({});

    if (!entry->volume().empty()) entry->add_former_volumes(entry->volume());
    entry->set_kind(kind);
    entry->set_volume(volume.bytes());
    entry->set_binding(entry->binding() + 1);
    store.compare_and_put(key_of(name), item->value_or(control::Item{}).revision, encode(*entry),
                          [name, done = std::move(done)](Result<bool> written) mutable {
                            if (!written) return done(std::unexpected(written.error()));
                            if (*written) return done({});
                            done(fail(EAGAIN, "the binding of {} has just changed", name));
                          });
  });
}

}  // namespace perdure::names
