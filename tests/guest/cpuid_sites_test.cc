#include "guest/code/cpuid_sites.h"

#include <gtest/gtest.h>

#include <random>

namespace perdure::guest {
namespace {

using namespace std::string_literals;

bool is_cpuid_after(const std::string& code, const std::string& rest = "") {
  const std::string nops(cpuid_context_bytes, '\x90');
  return is_cpuid_at(nops + code + "\x0f\xa2" + rest + nops, nops.size() + code.size());
}

TEST(CpuidSites, FollowAnInstructionThatSetsTheLeaf) {
  EXPECT_TRUE(is_cpuid_after("\x31\xc0"));  // xor %eax, %eax
}

TEST(CpuidSites, AreNotWithinAnotherInstruction) {
  EXPECT_FALSE(is_cpuid_after("\x31\xc0\xb9", "\x90\x90"));  // mov $0x9090a20f, %ecx
}

TEST(CpuidSites, AreNotInTables) {
  std::mt19937 chance(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::string table(2 * cpuid_context_bytes, '\0');
  for (int round = 0; round < 5000; ++round) {
    table.replace(cpuid_context_bytes - 2, 4, "\x31\xc0\x0f\xa2");
    EXPECT_FALSE(is_cpuid_at(table, cpuid_context_bytes)) << round;
    for (char& byte : table) byte = static_cast<char>(chance());
  }
}

}  // namespace
}  // namespace perdure::guest
