// All of the migration's communication. Ranks form teams; a team takes a shot, and each member a slab of its grid.
#pragma once

#include <sennit/sennit.hpp>

#include "wave.hpp"

namespace migration {

class Team {
 public:
  Team(sennit::Job& job, int members)
      : job_(job),
        leader_(job.rank() / members * members),
        members_(std::min(members, job.size() - leader_)),
        place_(job.rank() - leader_) {}

  Slab slab() const { return {kColumns * place_ / members_, kColumns * (place_ + 1) / members_}; }

  /// The leader draws a number from the counter at rank 0, which takes no part, and tells its team.
  std::int64_t take_shot(sennit::RemoteAddress counter) {
    std::int64_t shot = 0;
    if (place_ == 0) {
      posted(job_.endpoint().fetch_add(sennit::Peer(0), counter, 1, shot));
      finish();
      for (int other = 1; other < members_; ++other) {
        posted(job_.endpoint().send(sennit::Peer(leader_ + other), kShotTag, sennit::bytes_of(shot)));
      }
    } else {
      posted(job_.endpoint().receive(sennit::Peer(leader_), kShotTag, sennit::bytes_of(shot)));
    }
    finish();
    return shot;
  }

  /// Trades edge columns with both neighbours, and moves the waves on by one step.
  void step(std::initializer_list<Wave*> waves) {
    const auto [first, end] = slab();
    for (Wave* wave : waves) {
      if (place_ > 0) trade(*wave, job_.rank() - 1, first, first - Wave::kHalo);
      if (place_ + 1 < members_) trade(*wave, job_.rank() + 1, end - Wave::kHalo, end);
    }
    finish();
    for (Wave* wave : waves) wave->step();
  }

  /// Adds this slab of a shot's image to the whole at rank 0. Other teams do so at the same time.
  void stack(std::span<const double> image, sennit::RemoteAddress whole) {
    for (int column = 0; column < slab().columns(); ++column) {
      const sennit::Atomic add{.type = sennit::AtomicType::f64, .count = kRows, .operand = &image[column * kRows]};
      posted(job_.endpoint().atomic(sennit::Peer(0), whole + sizeof(double) * kRows * (slab().first + column), add));
    }
    finish();
  }

 private:
  static constexpr sennit::Tag kShotTag = 1, kHaloTag = 2;

  // Messages match in the order sent, so one tag serves every wave and step.
  void trade(Wave& wave, int neighbour, int edge, int halo) {
    posted(job_.endpoint().receive(sennit::Peer(neighbour), kHaloTag, wave.columns(halo, Wave::kHalo)));
    posted(job_.endpoint().send(sennit::Peer(neighbour), kHaloTag, wave.columns(edge, Wave::kHalo)));
  }

  void posted(sennit::Status status) {
    if (!status.ok()) give_up();
    status.check();
    ++pending_;
  }

  void finish() {
    for (; pending_ > 0; --pending_) {
      const sennit::Completion done = *job_.queue().next();
      if (!done.status.ok()) give_up();
      done.check();
    }
  }

  /// Before throwing: the other operations must end before the exception frees their buffers.
  void give_up() { job_.revoke(); }

  sennit::Job& job_;
  int leader_, members_, place_;
  int pending_ = 0;
};

}  // namespace migration
