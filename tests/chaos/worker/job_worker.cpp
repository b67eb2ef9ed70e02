#include <algorithm>
#include <sennit/sennit.hpp>

#include "chaos/worker/life.hpp"
#include "chaos/worker/planted_bugs.hpp"

namespace sennit::chaos {
namespace {

using Words = std::vector<std::uint64_t>;

constexpr auto kBetweenSteps = std::chrono::milliseconds(20);

/// One collective, whose every word follows from its stamp.
class Step {
 public:
  Step(Group& group, std::uint64_t stamp) : group_(group), stamp_(stamp) {}

  /// Returns whether the result was right.
  bool run(std::size_t largest) {
    Prng draw(stamp_, 0);
    const int ranks = group_.size(), me = group_.rank(), root = static_cast<int>(draw.below(ranks));
    count_ = 1 + draw.below(draw.one_in(40) ? largest / 8 / ranks : draw.one_in(4) ? 20000 : 100);
    Words in = block(me, 0), out(count_), expected;
    switch (draw.below(5)) {
      case 0:
        group_.all_reduce(in, out);
        expected = sum(0);
        break;
      case 1:
        out = in;
        group_.broadcast(out, root);
        expected = block(root, 0);
        break;
      case 2:
        out.resize(count_ * ranks);
        group_.async_all_gather(in, out).wait().check();
        for (int rank = 0; rank < ranks; ++rank) append(expected, block(rank, 0));
        break;
      case 3:
        for (int rank = 1; rank < ranks; ++rank) append(in, block(me, rank));
        group_.reduce_scatter(in, out);
        expected = sum(me);
        break;
      default:
        for (int rank = 1; rank < ranks; ++rank) append(in, block(me, rank));
        out.resize(in.size());
        group_.all_to_all(in, out);
        for (int rank = 0; rank < ranks; ++rank) append(expected, block(rank, me));
    }
    std::ranges::fill(in, 0xbad);
    if (is_planted("corrupts")) ++out.back();
    return out == expected;
  }

 private:
  static void append(Words& whole, const Words& part) { whole.insert(whole.end(), part.begin(), part.end()); }

  Words block(std::uint64_t from, std::uint64_t to) const {
    Words words(count_);
    for (std::size_t i = 0; i < count_; ++i) words[i] = (stamp_ ^ from << 56 ^ to << 48) * 0x9e3779b97f4a7c15 + i;
    return words;
  }

  Words sum(int to) const {
    Words total(count_);
    for (int rank = 0; rank < group_.size(); ++rank)
      std::ranges::transform(total, block(rank, to), total.begin(), std::plus());
    return total;
  }

  Group& group_;
  std::uint64_t stamp_;
  std::size_t count_ = 0;
};

void note(const Life& life, Note::Topic topic, const Job& job, std::uint64_t value = 0) {
  life.record.add(Note{.begin = wall_clock(), .topic = topic, .epoch = job.epoch(), .value = value});
}

void run_epoch(const Life& life, Job& job) {
  std::uint64_t members = is_planted("disagrees") ? life.rank : job.size();
  for (const IncarnationId member : job.all_gather(life.record.facts().incarnation))
    members = members * 1000003 + member;
  note(life, Note::Topic::entered_epoch, job, members);
  Group half = job.world().split(job.rank() % 2);
  for (std::uint64_t number = 0; job.world().all_reduce(int{life.asked_to_close}) == 0; ++number) {
    const std::uint64_t stamp = std::uint64_t{job.epoch()} << 32 | number;
    const Instant began = wall_clock();
    life.signs.turn(began);
    if (number == 10 && job.epoch() == 0 && is_planted("revokes")) job.revoke();
    std::uint64_t passed = 0;
    job.endpoint().inject(Peer((job.rank() + 1) % job.size()), 1, bytes_of(stamp)).check();
    if (!Step(number % 3 == 0 ? half : job.world(), stamp).run(life.largest_payload)) {
      life.record.add(Entry{.posted = began, .ended = wall_clock(), .kind = Kind::step, .flaw = Flaw::wrong_result});
    }
    job.endpoint().async_receive(kAnyPeer, 1, bytes_of(passed)).wait().check();
    const Flaw flaw = passed == stamp ? Flaw::none : Flaw::wrong_result;
    life.record.add(Entry{.posted = began, .ended = wall_clock(), .kind = Kind::step, .flaw = flaw});
    std::this_thread::sleep_for(kBetweenSteps);
  }
  job.finish();
}

/// The variables of a launcher like torchrun. A replacement may ask any other machine of the job.
void set_variables(const Life& life, Prng& prng) {
  const bool is_replacement = life.announced_at(life.rank) != 0;
  std::vector<Address> elsewhere = life.roster;
  std::erase_if(elsewhere, [&](const Address& address) { return address.ip == life.roster[life.rank].ip; });
  const std::string contact = (is_replacement ? elsewhere[prng.below(elsewhere.size())] : life.roster[0]).to_string();
  setenv("SENNIT_JOB_NAME", "chaos", 1);
  setenv("RANK", std::to_string(life.rank).c_str(), 1);
  setenv("WORLD_SIZE", std::to_string(life.roster.size()).c_str(), 1);
  setenv("MASTER_ADDR", contact.substr(0, contact.rfind(':')).c_str(), 1);
  setenv("MASTER_PORT", std::to_string(life.roster[0].port - 1).c_str(), 1);
  setenv("SENNIT_PORT", std::to_string(life.roster[life.rank].port).c_str(), 1);
}

}  // namespace

bool live_in_job(const Life& life, Prng prng) {
  set_variables(life, prng);
  try {
    Job job = Job::join({.survive = true});
    life.announce();
    for (;;) {
      try {
        run_epoch(life, job);
        return life.record.facts().closed = true;
      } catch (const PeerFailed&) {
        if (is_planted("reports-death-late")) std::this_thread::sleep_for(std::chrono::seconds(11));
        note(life, Note::Topic::left_epoch, job);
      }
      const std::size_t lost = job.recover().lost.size();
      note(life, Note::Topic::recovered, job, lost);
    }
  } catch (const Error& error) {
    std::puts(error.what());
    life.record.add(Note{.begin = wall_clock(), .topic = Note::Topic::gave_up, .code = error.code()});
    return false;
  }
}

}  // namespace sennit::chaos
