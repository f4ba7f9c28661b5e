#include "files/caller.h"

#include "files/saving.h"
#include "files/tree/named_file.h"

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

FileRef& Caller::record_locks(NamedFile& file) const {
  return locks_as_open_file ? file.own_record_locks() : descriptors.record_locks(file);
}

const File* Caller::find_record_locks(NamedFile& file) const {
  return locks_as_open_file ? file.own_record_locks().get() : descriptors.find_record_locks(file);
}

}  // namespace perdure::files
