#include "link/pace.hpp"

#include <gtest/gtest.h>

namespace sennit::link {
namespace {

using namespace std::chrono_literals;
using enum Pace::Need;

/// One of 100 machines that all wait for the same peer.
class KeepalivePace : public testing::Test, Pace::Estimates {
 protected:
  KeepalivePace() {
    pace_.take_machines(peer_, 100, now_);
    state_->machine_at(peer_, now_).min_rtt.set(min_round_trip());
  }

  /// Asks as often as it may for 20 s, and returns how often that was.
  int questions(Pace::Need need, Duration wait) {
    int asked = 0;
    for (const Time end = now_ + 20s; now_ < end; now_ += 1ms) {
      if (!pace_.admit_keepalive(peer_, {.need = need}, now_).admitted) continue;
      ++asked;
      pace_.measure_keepalive(peer_, min_round_trip() + wait, now_);
    }
    return asked;
  }

 private:
  Duration min_round_trip() const override { return 80ms; }
  std::size_t job_size() const override { return 100; }

  const Address peer_ = Address::ipv4(0x0a000002, 7000);
  Time now_{1h};
  const MachineState::Pointer state_ = MachineState::open({});
  Pace pace_{*state_, *this, Address::ipv4(0x0a000001, 7000), 8500ms, 0};
};

TEST_F(KeepalivePace, APeerThatWaitsForItsCoreIsAskedNoFasterThanItAnswers) {
  for (const Pace::Need need : {spot_check, grant}) {
    EXPECT_GE(questions(need, 0ms), 35);  // A long path is no reason to ask less, nor is an overload that has ended.
    EXPECT_LE(questions(need, 40ms), 10);
  }
}

TEST_F(KeepalivePace, SlowAnswersNeitherEndTheChecksNorHoldUpAQuestionInDoubt) {
  EXPECT_GE(questions(spot_check, 3s), 8);
  EXPECT_GE(questions(doubt, 3s), 80);
}

}  // namespace
}  // namespace sennit::link
