// fuzzer --TARGET CORPUS_OR_INPUT [libFuzzer's options]. With no arguments it lists the targets.

#include <google/protobuf/stubs/logging.h>
#include <spdlog/spdlog.h>

#include <filesystem>
#include <fstream>

#include "tests/fuzz/target.h"

namespace {

const perdure::fuzz::Target* chosen = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming)

extern "C" int LLVMFuzzerInitialize(const int* count, char*** arguments) {
  const auto& targets = perdure::fuzz::targets();
  for (const auto& [name, target] : targets) {
    if (*count > 2 && (*arguments)[1] == "--" + name) chosen = &target;
  }
  if (chosen == nullptr) {
    for (const auto& [name, target] : targets) fmt::print("{}\n", name);
    std::exit(*count == 1 ? 0 : 2);
  }

  spdlog::set_level(spdlog::level::off);
  google::protobuf::SetLogHandler(nullptr);
  const std::filesystem::path corpus = (*arguments)[2];
  if (!std::filesystem::is_directory(corpus)) return 0;
  int number = 0;
  for (const std::string& seed : chosen->seeds()) {
    std::ofstream(corpus / fmt::format("seed-{}", ++number)) << seed;
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const char* bytes, std::size_t size) {
  chosen->run({bytes, size});
  return 0;
}

// NOLINTEND(readability-identifier-naming)
