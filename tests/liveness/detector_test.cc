#include "liveness/detector.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "liveness/backoff.h"

namespace perdure::liveness {
namespace {

using Kind = Detector::Finding::Kind;

/// Fifteen peers, three in each of five racks. Peer N is in rack N % 5, on a host of its own.
class Detection : public ::testing::Test {
 protected:
  static constexpr std::uint64_t peer_count = 15;
  enum class State { prompt, frozen, dark };

  Detection() {
    for (std::uint64_t number = 0; number < peer_count; ++number) connect(number);
  }

  static Place place_of(std::uint64_t number) {
    return {fmt::format("rack-{}", number % 5), fmt::format("host-{}", number)};
  }
  void connect(std::uint64_t number, Ticks handshake = 0) {
    detector.on_session(NodeId{number}, place_of(number), true, handshake);
  }
  void set(std::initializer_list<std::uint64_t> numbers, State state) {
    for (const std::uint64_t number : numbers) states[number] = {state, now};
  }

  void run_for(Duration duration) {
    for (Ticks left = ticks(duration); left > 0; --left) {
      hear_prompt_peers();
      ++now;
      for (const auto [node, kind] : detector.tick([&](NodeId peer) { return waited(peer); })) {
        found.emplace(node.value(), kind);
        if (kind == Kind::question) detector.on_asked(node);
        if (kind == Kind::silent) detector.on_hang_up(node);
      }
    }
    hear_prompt_peers();
  }
  void hear_prompt_peers() {
    for (std::uint64_t number = 0; number < peer_count; ++number) {
      if (states[number].first == State::prompt) detector.on_heard(NodeId{number});
    }
  }
  Duration waited(NodeId node) {
    const auto [state, since] = states[node.value()];
    return state == State::dark ? tick_length * static_cast<int>(now - since) : Duration{};
  }

  void stall(std::initializer_list<std::uint64_t> numbers, State state, Duration duration) {
    set(numbers, state);
    run_for(duration);
    set(numbers, State::prompt);
    run_for(100ms);
  }
  Duration time_until_silent(std::uint64_t number) {
    Duration time{};
    for (; !found.contains({number, Kind::silent}) && time < 1min; time += tick_length) {
      run_for(tick_length);
    }
    return time;
  }

  Detector detector;
  Ticks now = 0;
  std::map<std::uint64_t, std::pair<State, Ticks>> states;
  std::set<std::pair<std::uint64_t, Kind>> found;
};

TEST_F(Detection, PromptPeersGiveNoFinding) {
  run_for(1min);
  EXPECT_TRUE(found.empty());
  EXPECT_TRUE(detector.is_calm());
  EXPECT_EQ(detector.presence(NodeId{0}), Presence::present);
  EXPECT_EQ(detector.presence(NodeId{peer_count}), Presence::unheard);
}

TEST_F(Detection, AMachineWithoutPowerIsOverdueAndThenSilent) {
  set({0}, State::dark);
  run_for(200ms);
  EXPECT_TRUE(found.contains({0, Kind::late}) && found.contains({0, Kind::overdue}));
  EXPECT_EQ(time_until_silent(0), 350ms);
  EXPECT_EQ(detector.presence(NodeId{0}), Presence::silent);
}

TEST_F(Detection, AFrozenNodeGetsLongerAndCostsNoRehearsalMeanwhile) {
  set({0}, State::frozen);
  run_for(2s);
  EXPECT_FALSE(found.contains({0, Kind::overdue}));
  EXPECT_EQ(time_until_silent(0), 500ms);
}

TEST_F(Detection, AFrozenNodeThatLosesPowerIsSilentSoonAfter) {
  set({0}, State::frozen);
  run_for(1s);
  set({0}, State::dark);
  EXPECT_LE(time_until_silent(0), 550ms);
}

TEST_F(Detection, ARackThatGoesDarkIsGivenUpSooner) {
  set({0, 5, 10}, State::dark);
  EXPECT_EQ(time_until_silent(0), 450ms);
}

TEST_F(Detection, SoAreTwoRacksAndTheSiteStaysCalm) {
  set({0, 5, 10, 1, 6, 11}, State::dark);
  EXPECT_EQ(time_until_silent(1), 450ms);
  EXPECT_TRUE(detector.is_calm());
}

TEST_F(Detection, TheNodesOfOneHostAreNoRack) {
  for (const std::uint64_t number : {0, 5, 10}) {
    detector.on_session(NodeId{number}, place_of(0), true, 0);
  }
  set({0, 5, 10}, State::dark);
  EXPECT_EQ(time_until_silent(0), 550ms);
}

TEST_F(Detection, RumoursOfStrangersCountTowardsARack) {
  set({0}, State::dark);
  run_for(200ms);
  for (const std::uint64_t number : {20, 25}) {
    EXPECT_FALSE(detector.on_rumour(NodeId{number}, place_of(number)));
  }
  EXPECT_EQ(time_until_silent(0), 250ms);
}

TEST_F(Detection, AMachineThatHasStalledGetsLongerUntilThatIsForgotten) {
  stall({0, 1}, State::dark, 400ms);
  stall({0}, State::dark, 1s);
  EXPECT_FALSE(found.contains({0, Kind::silent}));

  run_for(30s);
  set({0}, State::dark);
  EXPECT_EQ(time_until_silent(0), 550ms);
}

TEST_F(Detection, ItsPastDoesNotDelayTheNoticeOfItsWholeRack) {
  stall({0}, State::dark, 400ms);
  set({0, 5, 10}, State::dark);
  EXPECT_EQ(time_until_silent(0), 450ms);
}

TEST_F(Detection, SlowNodesDoNotDelayTheNoticeOfAPowerLoss) {
  stall({0, 1, 2, 3}, State::frozen, 2s);
  EXPECT_FALSE(detector.is_calm());
  set({0}, State::dark);
  EXPECT_EQ(time_until_silent(0), 550ms);
}

TEST_F(Detection, AThirdLateRackMeansThatTheTroubleIsElsewhere) {
  stall({0, 1, 2}, State::dark, 2s);
  EXPECT_FALSE(detector.is_calm());
  EXPECT_EQ(detector.extra_patience(), ticks(6s));
  stall({3}, State::dark, 5s);
  stall({4}, State::frozen, 2s);
  for (const auto& [number, kind] : found) EXPECT_NE(kind, Kind::silent) << number;

  run_for(10s);
  EXPECT_TRUE(detector.is_calm());
  EXPECT_EQ(detector.extra_patience(), 0);
}

TEST_F(Detection, APartitionIsStillNoticedAndLeavesTheSiteCalm) {
  set({0, 1, 2, 3, 4}, State::dark);
  EXPECT_EQ(time_until_silent(0), 2550ms);
  run_for(tick_length);
  EXPECT_TRUE(detector.is_calm());
}

TEST_F(Detection, SlowHandshakesShowAStartingNodeThatTheSiteIsLate) {
  for (const std::uint64_t number : {0, 1, 2}) connect(number, ticks(2s));
  run_for(tick_length);
  EXPECT_EQ(detector.extra_patience(), ticks(2s));
}

TEST_F(Detection, APeerThatBeatsSlowlyIsAskedAtARumourAndGivenUpAsSoon) {
  detector.on_pace(NodeId{0}, true);
  set({0}, State::dark);
  run_for(200ms);
  EXPECT_TRUE(found.empty());
  EXPECT_TRUE(detector.on_rumour(NodeId{0}, place_of(0)));
  EXPECT_EQ(time_until_silent(0), 350ms);
}

TEST_F(Detection, SoIsOneThatAcknowledgesNothingThatItIsSent) {
  detector.on_pace(NodeId{0}, true);
  set({0}, State::dark);
  detector.on_sent(NodeId{0});
  EXPECT_EQ(time_until_silent(0), 550ms);
}

TEST_F(Detection, AndOneWhoseLinkHasClosed) {
  detector.on_pace(NodeId{0}, true);
  set({0}, State::frozen);
  detector.on_hang_up(NodeId{0});
  EXPECT_EQ(time_until_silent(0), 550ms);
}

TEST_F(Detection, WithNoSignAtAllItIsGivenUpAfterItsHeartbeat) {
  detector.on_pace(NodeId{0}, true);
  set({0}, State::dark);
  EXPECT_EQ(time_until_silent(0), 1450ms);
}

TEST_F(Detection, AFalseRumourCostsOneQuestion) {
  detector.on_pace(NodeId{0}, true);
  EXPECT_TRUE(detector.on_rumour(NodeId{0}, place_of(0)));
  detector.on_asked(NodeId{0});
  EXPECT_FALSE(detector.on_rumour(NodeId{0}, place_of(0)));
  run_for(5s);
  EXPECT_TRUE(found.empty());
}

TEST(Backoff, DoublesUpToItsLimitAndJittersWithinEachUpperHalf) {
  Backoff backoff;
  EXPECT_EQ(backoff.next(10ms, 30ms, 0), 5ms);
  EXPECT_EQ(backoff.next(10ms, 30ms, 7), 10ms + Duration(7));
  EXPECT_LT(backoff.next(10ms, 30ms, UINT64_MAX), 30ms);
  EXPECT_EQ(backoff.range(), 30ms);
  backoff.reset();
  EXPECT_EQ(backoff.next(10ms, 30ms, 0), 5ms);
}

}  // namespace
}  // namespace perdure::liveness
