#pragma once

#include "cli/clients/storage/paths.h"

namespace perdure::cli::storage {

/// Of any of the commands.
struct Options {
  std::string path;
  Path local;
  bool json = false;
  bool parents = false;
  bool recursive = false;
};

// A tree is copied as by `cp -R`: into a folder that exists, or else under the new name. Each file
// gets its name only once it is whole.

// get.cc
Result<> cat(Connection& storage, const Options& options);
Result<> get(Connection& storage, const Options& options);
// put.cc
Result<> put(Connection& storage, const Options& options);

/// What a copy of this folder is called inside another. Empty if only its entries are copied.
inline Path name_of_copy(Path folder) {
  if (!folder.has_filename()) folder = folder.parent_path();
  return folder.filename() == "." || folder.filename() == ".." ? Path() : folder.filename();
}

/// A piece that is all zeros is left as a hole.
inline bool is_hole(std::string_view piece) { return piece.find_first_not_of('\0') == piece.npos; }

}  // namespace perdure::cli::storage
