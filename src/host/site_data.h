#pragma once

#include <string>

#include "base/result.h"

/// Recognises a site's data by its contents. No list of paths could name it all: a backup may be
/// copied anywhere, a site may be moved, and another may stand beside it.
///
/// These look with the calling thread's rights, so they recognise whatever that thread could read.
/// Any other failure to look is an error, so that it opens nothing.
namespace perdure::host {

/// Whether the folder is that of any site's part, or holds a server's database.
Result<bool> holds_site_data(int folder);

/// A core's program and libraries are in a folder that has its name, this ending and this file.
inline constexpr const char* core_folder_ending = ".files";
inline constexpr const char* core_folder_marker = ".perdure-core";

/// Marks a file that is to hold a process's memory or journal, if its file system has extended
/// attributes. It then counts as a site's data for as long as only its owner may read it.
void mark_as_process_data(int file);

/// Whether this entry of the folder is a part of a backup, a core, a saved journal, or a site's
/// key, `site.toml` or `control`.
Result<bool> is_site_data(int folder, const std::string& name);

}  // namespace perdure::host
