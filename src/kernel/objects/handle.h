#pragma once

#include "base/id.h"
#include "files/file.h"
#include "files/vfs.h"
#include "kernel/requests.h"

namespace perdure::kernel {

/// A server's object, as perdure.h gives it to a program. It is readable while a result waits.
class Handle final : public files::File {
 public:
  static void add_kind(files::Restorer& restorer, files::Vfs& vfs, Requests& requests);

  Handle(HandleId id, files::Vfs& vfs, Requests& requests)
      : File(O_RDWR), id_(id), vfs_(vfs), requests_(requests) {}
  ~Handle() override {
    requests_.on_closed(id_);
    vfs_.release(id_);
  }

  [[nodiscard]] HandleId id() const { return id_; }

  int poll() override;
  [[nodiscard]] std::string_view kind() const override { return "perdure-handle"; }
  [[nodiscard]] std::string save(files::Saver& saver) const override;

 private:
  HandleId id_;
  files::Vfs& vfs_;
  Requests& requests_;
};

}  // namespace perdure::kernel
