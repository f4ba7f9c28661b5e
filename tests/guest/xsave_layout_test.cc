// A program that started on a CPU with another XSAVE layout. The layouts are those of the vendors'
// manuals. At most one is this machine's, so the others are really converted.

#include <gmock/gmock.h>

#include <csignal>

#include "guest/code/xsave_sites.h"
#include "guest/saved.pb.h"
#include "tests/guest/fixture.h"

namespace perdure::guest {
namespace {

using namespace std::string_literals;
using ::testing::HasSubstr;
using Place = XsaveLayout::Place;

constexpr unsigned opmask = 5;
constexpr std::size_t ymm0_upper_offset = 576;
constexpr std::uint64_t glibcs_mask = 0xee;

XsaveLayout layout_of(const std::map<unsigned, Place>& places) {
  XsaveLayout layout{.features = 0b111};
  layout.places.at(XsaveLayout::avx) = {256, 576};
  for (const auto& [bit, place] : places) {
    layout.features |= 1ULL << bit;
    layout.places.at(bit) = place;
  }
  return layout;
}

XsaveLayout haswell() { return layout_of({}); }
XsaveLayout zen3() { return layout_of({{9, {8, 2432}}}); }
XsaveLayout zen4() {
  return layout_of({{5, {64, 832}}, {6, {512, 896}}, {7, {1024, 1408}}, {9, {8, 2432}}});
}
XsaveLayout skylake() {
  return layout_of({{3, {64, 960}},
                    {4, {64, 1024}},
                    {5, {64, 1088}},
                    {6, {512, 1152}},
                    {7, {1024, 1664}},
                    {9, {8, 2688}}});
}
XsaveLayout sapphire_rapids() {
  return layout_of({{5, {64, 1088}},
                    {6, {512, 1152}},
                    {7, {1024, 1664}},
                    {9, {8, 2688}},
                    {17, {64, 2752}},
                    {18, {8192, 2816}}});
}
XsaveLayout this_machine() { return CpuModel::of_this_machine().xsave_layout(); }

/// Each of those sets is full of its own number.
std::string area_using(const XsaveLayout& layout, const std::vector<unsigned>& sets) {
  std::string area(layout.frame_bytes(), '\0');
  for (const unsigned bit : sets) {
    const Place place = layout.places.at(bit);
    area.replace(place.offset, place.size, place.size, static_cast<char>(bit));
    char& flags = area[XsaveLayout::features_in_use_offset + bit / 8];
    flags = static_cast<char>(flags | 1 << bit % 8);
  }
  return area;
}

TEST(XsaveLayout, AFrameHasTheSizeThatLinuxGivesIt) {
  EXPECT_EQ(haswell().frame_bytes(), 832);
  EXPECT_EQ(zen4().frame_bytes(), 2440);
  EXPECT_EQ(skylake().frame_bytes(), 2696);
  EXPECT_EQ(sapphire_rapids().frame_bytes(), 2816);
}

TEST(XsaveLayout, Avx512MovesBetweenIntelAndAmd) {
  const std::vector<unsigned> sets{2, 5, 6, 7, 9};
  for (const XsaveLayout& from : {zen4(), skylake(), sapphire_rapids()}) {
    for (const XsaveLayout& to : {zen4(), skylake(), sapphire_rapids()})
      EXPECT_EQ(must(from.convert(area_using(from, sets), to)), area_using(to, sets));
  }
}

TEST(XsaveLayout, RegistersThatHaveNoPlaceAreNamedOnlyIfTheyHoldData) {
  std::string area = area_using(skylake(), {2, opmask, 9});
  const Error refusal = skylake().convert(area, haswell()).error();
  EXPECT_EQ(refusal.code, ENOTSUP);
  EXPECT_EQ(refusal.message, "AVX-512");

  area.replace(skylake().places.at(opmask).offset, 64, 64, '\0');

  EXPECT_EQ(must(skylake().convert(area, haswell())), area_using(haswell(), {2}));
}

TEST(XsaveLayout, AnInstructionNamesTheRegistersThatItNeeds) {
  EXPECT_EQ(register_set_needed_by("\x62\xf1\x7d\x48\xef\xc0"), opmask) << "vpxord zmm0";
  EXPECT_EQ(register_set_needed_by("\xc5\xf8\x92\xc8"), opmask) << "kmovw";
  EXPECT_EQ(register_set_needed_by("\xc5\xfd\xef\xc0"), std::nullopt) << "vpxor ymm0";
  EXPECT_EQ(register_set_needed_by("\x0f\x0b"), std::nullopt) << "ud2";
}

class OtherCpuTest : public GuestTest, public ::testing::WithParamInterface<XsaveLayout> {
 protected:
  static constexpr std::size_t buffer_bytes = 3 * page_bytes;

  void SetUp() override {
    constexpr std::uint32_t xsave_leaf = 0xd;
    SavedCpu own;
    space->cpu().save(own);
    SavedCpu other;
    other.set_xsave_features(layout.features);
    for (auto entry = own.answers().begin(); entry != own.answers().end(); entry += 6) {
      if (entry[0] != xsave_leaf || entry[1] <= XsaveLayout::avx)
        other.mutable_answers()->Add(entry, entry + 6);
    }
    for (std::uint32_t bit = XsaveLayout::avx + 1; bit < layout.places.size(); ++bit) {
      const Place place = layout.places.at(bit);
      const std::array entry{xsave_leaf, bit, place.size, place.offset, 0U, 0U};
      if (place.size != 0) other.mutable_answers()->Add(entry.begin(), entry.end());
    }
    space = must(AddressSpace::create(*launcher, {}, must(CpuModel::restore(other))));
  }

  /// Among enough other instructions to be taken for code.
  void load_among_nops(const std::string& code) {
    load_code(code + std::string(page_bytes - code.size(), '\x90'));
  }

  void set_avx(char byte) {
    std::string vectors = space->vector_state();
    vectors[XsaveLayout::features_in_use_offset] |= 1 << XsaveLayout::avx;
    vectors[ymm0_upper_offset] = byte;
    must(space->set_vector_state(vectors));
  }

  const XsaveLayout layout = GetParam();
};

TEST_P(OtherCpuTest, ItsRegistersKeepTheirLayoutThroughARunAndARestore) {
  // vextracti128 $1, %ymm0, %xmm1; vmovq %xmm1, %rdi; xor %ecx, %ecx; xgetbv; int3
  load_among_nops("\xc4\xe3\x7d\x39\xc1\x01\xc4\xe1\xf9\x7e\xcf\x31\xc9\x0f\x01\xd0\xcc");
  set_avx(42);
  checkpoint();
  crash_and_restore();

  ASSERT_EQ(run().signal, SIGTRAP);

  EXPECT_EQ(space->registers().rdi, 42);
  EXPECT_EQ(space->registers().rax, layout.features);
  EXPECT_EQ(space->vector_state().size(), layout.frame_bytes() + 4);
}

TEST_P(OtherCpuTest, ItsOwnXsaveStaysWithinTheBufferThatItSizedForThatCpu) {
  // xsave 0x40(%rbx); int3; vzeroall; xrstor64 0x40(%rbx); int3
  load_among_nops("\x0f\xae\x63\x40\xcc\xc5\xfc\x77\x48\x0f\xae\x6b\x40\xcc");
  const Address buffer = map_pages(buffer_bytes / page_bytes) + 0x40;
  const std::size_t size = layout.bytes_for(glibcs_mask);
  const std::string rest(buffer_bytes - 0x40 - size, '!');
  must(memory().write(buffer + size, rest));
  space->registers().rbx = buffer - 0x40;
  space->registers().rax = glibcs_mask;
  set_avx(42);

  ASSERT_EQ(run().signal, SIGTRAP);
  EXPECT_EQ(read(buffer + size, rest.size()), rest);
  EXPECT_EQ(read(buffer + ymm0_upper_offset, 1), "\x2a");
  checkpoint();
  crash_and_restore();
  ASSERT_EQ(run().signal, SIGTRAP);

  EXPECT_EQ(space->vector_state()[ymm0_upper_offset], 42);
}

TEST_P(OtherCpuTest, AnXsaveToABadAddressFaults) {
  load_among_nops("\x0f\xae\x23\xcc");  // xsave (%rbx); int3
  space->registers().rax = glibcs_mask;
  space->registers().rbx = map_pages(1, PROT_READ);
  EXPECT_EQ(run().code, SEGV_ACCERR);
  space->registers().rbx = map_pages(1) + 8;
  EXPECT_EQ(run().code, SI_KERNEL);
}

TEST_P(OtherCpuTest, Avx512IsKeptWhereBothHaveItAndOtherwiseRefusedByName) {
  const bool had_it = (layout.features >> opmask & 1) != 0;
  const bool has_it = (this_machine().features >> opmask & 1) != 0;
  load_among_nops("\xc5\xf8\x92\xc8\xcc");  // kmovw %eax, %k1; int3
  space->registers().rax = 42;

  const Stop stop = run();
  const std::string vectors = space->vector_state();

  if (had_it != has_it) {
    ASSERT_TRUE(space->lost());
    EXPECT_EQ(space->lost().value_or(Error{}).code, ENOTSUP);
    EXPECT_THAT(space->lost().value_or(Error{}).message, HasSubstr("the AVX-512 registers"));
  } else if (has_it) {
    EXPECT_EQ(vectors[layout.places.at(opmask).offset + 8], 42);
  } else {
    EXPECT_EQ(stop.signal, SIGILL);
  }
}

INSTANTIATE_TEST_SUITE_P(Layouts, OtherCpuTest,
                         ::testing::Values(haswell(), zen3(), zen4(), skylake(),
                                           sapphire_rapids()));

/// No CPU has both MPX and AMX.
class ImpossibleCpuTest : public OtherCpuTest {};

TEST_P(ImpossibleCpuTest, SavedRegistersThatThisCpuLacksAreRefusedByName) {
  const bool has_mpx = (this_machine().features >> 3 & 1) != 0;
  std::string vectors = area_using(layout, {has_mpx ? 17U : 3U}) + "ends";

  EXPECT_FALSE(space->set_vector_state(vectors));

  EXPECT_EQ(space->lost().value_or(Error{}).code, ENOTSUP);
  EXPECT_THAT(space->lost().value_or(Error{}).message,
              HasSubstr(has_mpx ? "lacks the AMX" : "lacks the MPX"));
}

INSTANTIATE_TEST_SUITE_P(Layouts, ImpossibleCpuTest,
                         ::testing::Values(layout_of({{3, {64, 960}}, {17, {64, 2752}}})));

}  // namespace
}  // namespace perdure::guest
