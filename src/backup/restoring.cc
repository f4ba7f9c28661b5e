#include "backup/restoring.h"

#include <fcntl.h>
#include <unistd.h>

#include "backup/coverage.h"
#include "backup/folders.h"
#include "backup/rebuilding.h"
#include "base/presence.h"
#include "names/cache.h"
#include "net/loop.h"
#include "site/identity/manifest.h"
#include "site/identity/recorded_id.h"
#include "store/backup/store_writer.h"
#include "store/identity.h"
#include "store/log/config.h"

namespace perdure::backup {
namespace {

/// The copies have all the records, so the log is only a summary after them.
Result<> add_summary(const Archive& archive, const SavedLog& log, store::LogSpan span,
                     store::StoreWriter& store) {
  volumes::Record summary = volumes::empty_record();
  summary.set_is_summary(true);
  const volumes::Contents contents = TRY(read_volumes(archive, log));
  for (const auto& [id, volume] : contents.volumes) *summary.add_volumes() = volume;
  span.mutable_base()->set_ballot(span.ballot());
  span.mutable_base()->set_index(span.last_index());
  store::LogSlice slice;
  slice.set_first_index(span.last_index() + 1);
  store::wire::Entry& entry = *slice.add_entries();
  entry.set_ballot(span.ballot());
  entry.set_payload(summary.SerializeAsString());
  return store.add(span, slice);
}

class Restoration {
 public:
  Restoration(const Archive& archive, const Manifest& manifest, const site::Site& site,
              bool is_whole_site)
      : archive_(archive),
        manifest_(manifest),
        site_(site),
        is_whole_site_(is_whole_site),
        configs_(coordinator::place_shards(site.node_places(), site.shard_count,
                                           store::volume_shard_count(site.shard_count))) {}

  /// Writes what the part's folder is to hold.
  Result<> fill(const site::Part& part, const Path& folder) const {
    TRY(make_folders(folder));
    // `syncfs` reports the failures since its descriptor was opened.
    const Fd opened = TRY(open_file(folder, O_RDONLY | O_DIRECTORY));
    if (part.kind == site::Kind::node) {
      TRY(fill_node(NodeId{part.number}, folder));
    } else if (part.kind == site::Kind::names) {
      TRY(fill_names(part, folder));
    } else if (std::ranges::count(manifest_.omissions(), part.name, &Omission::server) > 0) {
      // So it does not start before a rebind. It would take its database from the first site.
      TRY(site::write_manifest(folder, {SiteId{manifest_.site_id()}, part.name}));
    } else {
      return {};
    }
    return ::syncfs(opened.get()) == 0 ? Result<>() : fail_errno("cannot sync {}", folder.string());
  }

 private:
  Result<> fill_node(NodeId node, const Path& folder) const {
    net::Loop loop;
    const auto disk = TRY(io::open_disk(folder / "store"));
    const auto read = [this, lost = lost_blobs_of(manifest_)](BlobId id) {
      return lost.contains(id) ? fail(ENODATA) : archive_.read(id);
    };
    const auto store = TRY(store::StoreWriter::create(loop, *disk, node, site_.id, read));
    if (!is_whole_site_)
      TRY(store::Identity(loop, *disk, TRY(disk->list()), true).draw_birth(node));
    for (const SavedLog& log : manifest_.logs()) {
      store::LogSpan span = log.span();
      *span.mutable_config() = configs_.at(span.config().shard());
      if (std::ranges::count(span.config().members(), node.value()) == 0) continue;
      if (is_volume_shard(log)) {
        TRY(rebuild_copies(archive_, manifest_, log, folder / "copies"));
        TRY(add_summary(archive_, log, span, *store));
      } else if (log.slices().empty()) {
        store::LogSlice nothing;
        nothing.set_first_index(span.base().index() + 1);
        TRY(store->add(span, nothing));
      } else {
        TRY(archive_.read(log, [&](const auto& slice) { return store->add(span, slice); }));
      }
    }
    return {};
  }

  /// A replica puts its bindings back into an empty control store.
  Result<> fill_names(const site::Part& part, const Path& folder) const {
    const names::Cached cache =
        TRY(names::open_cache(folder / names::replica_cache_name, [this] { return site_.id; }));
    TRY(cache.save({manifest_.bindings().begin(), manifest_.bindings().end()}));
    return site::write_manifest(folder, {site_.id, part.name});
  }

  const Archive& archive_;
  const Manifest& manifest_;
  const site::Site& site_;
  bool is_whole_site_;
  /// By shard.
  std::vector<store::ShardConfig> configs_;
};

Result<> save_site(const NewSite& target) {
  const site::Site& site = target.site;
  TRY(make_folders(site.key_file.parent_path()));
  TRY(replace_file(site.key_file, target.keys.text()));
  if (TRY(is_present(site.file))) {
    return site::can_record_id(site) ? site::record_id(site, site.id) : Result<>();
  }
  TRY(make_folders(site.file.parent_path()));
  return replace_file(site.file, target.text);
}

Result<> move_into_place(const Path& draft) {
  const Path folder = draft.parent_path();
  for (const char* name : restored_names) {
    std::error_code error;
    remove_all(folder / name, error);
    if (error) return fail(error.value(), "cannot empty {}: {}", folder.string(), error.message());
  }
  for (const std::string& name : TRY(names_in(draft))) {
    if (::rename((draft / name).c_str(), (folder / name).c_str()) != 0) {
      return fail_errno("cannot make {}", (folder / name).string());
    }
    TRY(sync_folder(folder));
  }
  return {};
}

/// Sets `has_changes` before it makes anything that outlasts a failure.
Result<> make_site(const Restoration& restoration, const NewSite& target, bool& has_changes,
                   const std::function<void(std::string_view)>& on_progress) {
  const Hold removal_if_empty([&] {
    for (const site::Part& part : target.parts) ::rmdir(part.dir().c_str());
  });
  std::vector<Hold> drafts;
  for (const site::Part& part : target.parts) {
    on_progress("restoring " + part.name);
    drafts.push_back(use_as_scratch(part.dir() / draft_name));
    TRY(restoration.fill(part, part.dir() / draft_name));
  }
  has_changes = true;
  TRY(save_site(target));
  for (const site::Part& part : target.parts) TRY(move_into_place(part.dir() / draft_name));
  return {};
}

}  // namespace

Result<> restore(const Archive& archive, const Manifest& manifest, const NewSite& target,
                 const std::function<void(std::string_view)>& on_progress) {
  TRY(target.intent_file.save(target.intent));
  bool has_changes = target.is_begun;
  Result<> made =
      make_site({archive, manifest, target.site, target.parts.size() == target.site.parts.size()},
                target, has_changes, on_progress);
  if (made || !has_changes) TRY(target.intent_file.clear());
  return made;
}

}  // namespace perdure::backup
