#include "kit/service.h"

namespace perdure::kit {

WhenFull Service::when_full(const Call& call) const {
  switch (call.code()) {
    case PERDURE_OP_WRITE:
    case PERDURE_OP_APPEND:
    case PERDURE_OP_MAKE_FOLDER:
    case PERDURE_OP_SYMLINK:
    case PERDURE_OP_LINK:
      return WhenFull::fail;
    case PERDURE_OP_ENQUEUE:
      return WhenFull::wait;
    default:
      return call.code() < PERDURE_OP_OPEN_ACCOUNT ? WhenFull::run : WhenFull::wait;
  }
}

}  // namespace perdure::kit
