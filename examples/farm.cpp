// A farm of shots, on machines that fail, are taken back and are added. Each team of ranks images one shot at a time.
//
//     sennit run -n 8 --restart 100 --notice TERM -- farm SHOTS TEAM_SIZE SHOT_MS
//
// Rank 0 of the oldest team *keeps* the sum. A shot's image reaches it as one message, which arrives whole or not at
// all. It adds the image unless it has marked the shot, and saves the sum together with the marks. So a shot that is
// sent twice counts once, and one that was lost with a team is still unmarked, and is imaged again. No team ever waits
// for the keeper: it sends and reads in the background, and holds each image until it has seen the saved mark.
// No team finishes until the keeper has given the result out, since all would be needed again if it failed before.
#include <algorithm>
#include <cstdio>
#include <map>
#include <numeric>
#include <sennit/sennit.hpp>
#include <thread>

using namespace sennit;
using namespace std::chrono_literals;

constexpr int kPixels = 4096, kAllAdded = -1, kNoneFree = -2;
constexpr RegionKey kMarksKey{1};
using Image = std::vector<std::uint64_t>;  // In fixed point, so that the order of the shots changes no bit of the sum.

/// Stands in for a migration: this rank's share of the shot's pixels, after its share of the time.
Image migrate(int shot, int rank, int ranks, Duration work) {
  const auto done = std::chrono::steady_clock::now() + work / ranks;
  Image image(kPixels);
  for (int pixel = rank; pixel < kPixels; pixel += ranks)
    image[pixel] = (shot + 1ULL) * (pixel + shot + 3ULL) * 0x9E3779B97F4A7C15 >> 32;
  std::this_thread::sleep_until(done);
  return image;
}

class Farm {
 public:
  Farm(int shots, int team_size, Duration shot_time)
      : job_(Job::join({.survive = true, .team_size = team_size, .teams_redo_lost_work = true})),
        work_(shot_time * team_size),
        shots_(shots) {
    for (Letter& letter : inbox_) expect(letter);
  }

  void run() {
    while (!work() && !job_.recover({.wait_for_replacements = 0s}).has_left) continue;
  }

 private:
  /// An image on its way. The shot's number is the message's tag.
  struct Letter {
    Image image = Image(kPixels);
    Request request{};
    Team keeper{.number = -1};  ///< The keeper's team, as it was when the image was last sent.
  };

  /// Returns true when the whole job has finished, and false when this team must recover.
  bool work() try {
    restore();
    Group& team = job_.world();
    while (true) {
      const int shot = team.broadcast(job_.rank() == 0 ? correspond() : 0, 0);
      const bool resizes = job_.should_resize();
      checkpoint_.save(state_);
      if (job_.rank() == 0) publish_marks();
      if (resizes) return job_.resize(), false;
      if (shot == kAllAdded) return job_.finish(), true;
      if (shot == kNoneFree) {
        std::this_thread::sleep_for(10ms);
        continue;
      }
      Image image = migrate(shot, job_.rank(), job_.size(), work_);
      team.reduce(image, image, 0);
      if (job_.rank() != 0) continue;
      outbox_[shot].image = std::move(image);
      std::printf("team %d in epoch %u with %d ranks has imaged shot %d\n", job_.team(), job_.epoch(), job_.size(),
                  shot);
    }
  } catch (const PeerFailed&) {
    return false;
  }

  /// Only rank 0 saves anything. If it is gone, its part is inherited by some other rank, which passes it to the new
  /// one.
  void restore() {
    sum_.clear();
    marks_.clear();
    try {
      for (const int part : checkpoint_.restore(state_).inherited) {
        std::ranges::copy(checkpoint_.read<std::uint64_t>(part, "sum"), std::back_inserter(sum_));
        std::ranges::copy(checkpoint_.read<std::uint8_t>(part, "marks"), std::back_inserter(marks_));
      }
    } catch (const Error& error) {
      if (error.code() != Errc::data_lost) throw;  // If so, no shot is marked, and all are imaged again.
    }
    sum_.resize(kPixels);
    marks_.resize(shots_ + 1);
    job_.world().reduce(sum_, sum_, 0);
    job_.world().reduce(marks_, marks_, 0);
    if (job_.rank() == 0) return;
    sum_.clear();
    marks_.clear();
  }

  void publish_marks() {
    for (int shot = 0; shot <= shots_; ++shot) std::atomic_ref(published_[shot]).store(marks_[shot]);
    if (!region_) region_.emplace(job_.domain(), published_, RegionOptions{.rights = Rights::read, .key = kMarksKey});
  }

  void expect(Letter& letter) { letter.request = wide_.async_receive(kAnyPeer, 0, letter.image, {.ignore = ~Tag{0}}); }

  /// Adds the images that have come, sends those that the keeper may lack, and returns the team's next shot.
  int correspond() {
    for (Letter& letter : inbox_) {
      if (!letter.request.test()) continue;
      const Completion message = letter.request.wait();
      if (message.status.ok() && std::exchange(marks_.at(message.tag), 1) == 0)
        std::ranges::transform(sum_, letter.image, sum_.begin(), std::plus());
      expect(letter);
    }
    const std::vector<Team> teams = job_.teams();
    const Team& keeper = teams.front();
    marks_.back() |= seen_.back();
    if (marks_.back() == 0 && std::ranges::count(marks_, 1) == shots_) give_result_out();
    if (marks_.back() != 0) return kAllAdded;
    if (keeper.is_running && reading_.test()) {
      if (reading_.wait().status.ok()) seen_ = being_read_;
      reading_ = wide_.async_read(keeper.peers.front(), {kMarksKey}, being_read_);
    }
    for (auto next = outbox_.begin(); next != outbox_.end();) {
      auto& [shot, letter] = *next++;
      if (!keeper.is_running || !letter.request.test()) continue;
      if (seen_[shot] != 0) {
        outbox_.erase(int{shot});
      } else if (std::exchange(letter.keeper, keeper) != keeper || !letter.request.wait().status.ok()) {
        letter.request = wide_.async_send(keeper.peers.front(), shot, letter.image);
      }
    }
    return choose_shot(static_cast<int>(std::ranges::find(teams, job_.team(), &Team::number) - teams.begin()),
                       static_cast<int>(teams.size()));
  }

  /// If the keeper's team is lost before another has seen this mark, the same result is made and given out again.
  void give_result_out() {
    const std::uint64_t digest =
        std::accumulate(sum_.begin(), sum_.end(), 0ULL, [](auto hash, auto pixel) { return hash * 1'000'003 + pixel; });
    std::printf("%td of %d shots were added, and the image's digest is %016lx\n", std::ranges::count(marks_, 1), shots_,
                digest);
    marks_.back() = 1;
  }

  /// The shots are dealt out in turn. A team that has done its own helps with the rest, at a point of its own.
  int choose_shot(int turn, int teams) const {
    std::vector<int> others;
    for (int shot = 0; shot < shots_; ++shot) {
      if (seen_[shot] != 0 || outbox_.contains(shot)) continue;
      if (shot % teams == turn) return shot;
      others.push_back(shot);
    }
    if (!others.empty()) return others.rbegin()[static_cast<std::ptrdiff_t>(others.size() * turn / teams)];
    return kNoneFree;
  }

  Job job_;
  Endpoint& wide_ = job_.wide_endpoint();
  const Duration work_;
  const int shots_;
  Checkpoint checkpoint_{job_, {.may_grow = true, .may_shrink = true}};
  Image sum_;
  std::vector<std::uint8_t>
      marks_;  ///< One for each shot. One more says that the result is out, and every team keeps it.
  const NamedBuffers state_{{"sum", sum_}, {"marks", marks_}};
  /// The marks as this rank has last saved them, and as it has last read them from the keeper.
  std::vector<std::uint8_t> published_ = std::vector<std::uint8_t>(shots_ + 1), seen_ = published_, being_read_ = seen_;
  std::optional<MemoryRegion> region_;
  Request reading_;
  std::vector<Letter> inbox_ = std::vector<Letter>(64);
  std::map<int, Letter> outbox_;
};

int main(int count, char** arguments) try {
  const auto number = [&](int index) { return count == 4 ? std::atoi(arguments[index]) : 0; };
  if (number(1) < 1 || number(2) < 1 || number(3) < 0)
    throw std::invalid_argument("usage: farm SHOTS TEAM_SIZE SHOT_MS");
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  Farm(number(1), number(2), number(3) * 1ms).run();
} catch (const std::exception& error) {
  std::fprintf(stderr, "farm: %s\n", error.what());
  return 1;
}
