#pragma once

namespace perdure::site {

/// Moves this process to a detached clone of the mounts at and below its working folder, so that no
/// later mount can divert a relative path. The folder then has no absolute path.
///
/// It does nothing unless the process is root, or may make a user namespace.
void detach_working_folder();

}  // namespace perdure::site
