#include "files/caller.h"

#include "files/saving.h"

namespace perdure::files {

SavedContext Context::save(Saver& saver) const {
  SavedContext saved;
  *saved.mutable_working_folder() = working_folder.save();
  saved.set_umask(umask);
  saved.set_executable(executable);
  if (folder) saved.set_folder(saver.add(*folder));
  if (program) saved.set_program(saver.add(*program));
  return saved;
}

Result<FileRef> Caller::file(int number) const {
  const Key key("descriptor", number);
  if (FileRef held = memo.held(key)) return held;
  FileRef file = TRY(descriptors.get(number));
  memo.hold(key, file);
  return file;
}

}  // namespace perdure::files
