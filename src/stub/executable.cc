#include "stub/executable.h"

asm(".pushsection .rodata\n"
    "perdure_stub_start: .incbin \"" PERDURE_STUB_PATH
    "\"\n"
    "perdure_stub_end:\n"
    ".popsection");

extern "C" [[gnu::visibility("hidden")]] const char perdure_stub_start[];
extern "C" [[gnu::visibility("hidden")]] const char perdure_stub_end[];

namespace perdure::stub {

std::string_view executable() { return {perdure_stub_start, perdure_stub_end}; }

}  // namespace perdure::stub
