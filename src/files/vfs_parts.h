#pragma once

#include <map>
#include <memory>
#include <vector>

#include "files/mounts/early_writes.h"
#include "files/mounts/held_snapshots.h"
#include "files/mounts/locked_work.h"
#include "files/mounts/mount.h"
#include "files/mounts/read_ahead.h"
#include "files/private/private_system.h"
#include "files/systems/bundle_system.h"
#include "files/systems/host_system.h"
#include "files/systems/journal_system.h"
#include "files/systems/made_up_system.h"
#include "files/systems/shared_tmp.h"
#include "files/tree/places.h"
#include "files/vfs.h"
#include "files/write_behind/write_behind.h"

namespace perdure::files {

/// The file systems of one image, put together as its Spec says. Only the Vfs includes this.
struct Vfs::Parts {
  Parts(outside::Outside& outside, const outside::Spec& spec, MemoryGauge memory_bytes);

  /// For an image that began under quirk::writes_behind, before it opens any file.
  void keep_write_behind();

  Services services;
  ReadAhead read_ahead{services};
  LockedWork locked_work{services};
  RecentNames recent_names;
  HeldSnapshots snapshots{services};
  /// What Services::write_behind points at.
  std::optional<WriteBehind> write_behind;
  /// By server.
  std::map<std::string, ServerLocks> locks;
  HostSystem host{services};
  ExecutableSystem executable{services};
  ScriptLinkSystem script_link{services.spec};
  BundleSystem bundles{services};
  MadeUpSystem made_up{services};
  JournalSystem journals{services};
  PrivateSystem private_files;
  EarlyWrites early_writes{services, private_files.inodes()};
  /// In the order of Spec.mounts.
  std::vector<std::unique_ptr<Mount>> mounts;
  /// Over those of the mounts that have private temporaries.
  std::vector<std::unique_ptr<SharedTmp>> shared_tmps;
  /// It holds open files, so it must end before the rest.
  PendingChanges changes{services.outside};

 private:
  void lay_out_tree();
  void prepare_private_folders();
};

}  // namespace perdure::files
