// A shot farm among teams. Every rank has an image, in a file that the judge reads. All ranks add the same few shots to
// each other's images, again and again and at the same time, so only the tallies keep a shot from counting twice.
#pragma once

#include <atomic>
#include <map>
#include <thread>

#include "calls.hpp"

/// judge_elastic.py has the same layout.
struct Image {
  static constexpr u64 kTeams = 255, kShots = 4096, kElements = 1 << 15;

  u64 owner;           // when its process began
  u64 visits[kTeams];  // how many accumulates of each team's ranks have landed here
  u64 tallies[kShots];
  u64 sums[kElements];
  u64 digests[kShots];
};

class Farm {
 public:
  explicit Farm(sennit::Job& job) : job_(job) {}

 private:
  static constexpr sennit::RegionKey kKey{77};

  static Image& make_image() {
    const std::string path =
        std::string(getenv("FOLDER")) + "/image-" + std::to_string(host_number()) + "-" + std::to_string(getpid());
    close(creat(path.c_str(), 0644));
    if (truncate(path.c_str(), sizeof(Image)) != 0) std::abort();
    Image& image = *map_file<Image>(path);
    return image.owner = now(), image;
  }
  static sennit::RemoteAddress at(u64 offset, u64 index = 0) { return {kKey, offset + 8 * index}; }

  /// Logs each change of a team. Once one is gone, nothing of it may land here.
  void watch(const std::stop_token& stop) {
    std::map<int, u64> last_visits;
    const auto visits = [&](int team) { return std::atomic_ref(image_.visits[team % Image::kTeams]).load(); };
    while (!stop.stop_requested()) {
      const auto team = job_.next_team_event(std::chrono::milliseconds(50));
      if (!team) continue;
      if (team->peers.empty()) last_visits.emplace(team->number, visits(team->number));
      note("told", "'news':[%d,%u,%d,%zu]", team->number, team->epoch, team->is_running, team->peers.size());
    }
    for (const auto& [team, last] : last_visits) note("buried", "'gone':%d,'later':%lu", team, visits(team) - last);
  }

  /// The tally is read back between two reads of the owner, since another process may come to have the peer's number.
  sennit::Status add(sennit::Peer to, u64 shot) {
    sennit::Endpoint& wide = job_.wide_endpoint();
    Words values(1 + word(shot, 1) % Image::kElements);
    fill(values.data(), 8 * values.size(), shot);
    const u64 one = 1;
    u64 owner = 0, tally = 0, later_owner = 0;
    const auto its_tally = at(offsetof(Image, tallies), shot), visits = at(offsetof(Image, visits), team_);
    sennit::Request requests[] = {
        wide.async_accumulate(to, visits, sennit::bytes_of(one), {.type = sennit::AtomicType::u64}),
        wide.async_read(to, at(0), sennit::bytes_of(owner)),
        wide.async_accumulate(
            to, at(offsetof(Image, sums)), values,
            {.type = sennit::AtomicType::u64, .once = its_tally, .digest = at(offsetof(Image, digests), shot)}),
        wide.async_read(to, its_tally, sennit::bytes_of(tally)),
        wide.async_read(to, at(0), sennit::bytes_of(later_owner))};
    sennit::Status status;
    for (sennit::Request& request : requests) {
      if (const sennit::Status own = request.wait().status; status.ok()) status = own;
    }
    if (status.ok() && owner == later_owner) note("added", "'right':%d", tally == values.size());
    return status;
  }

  void add_shots(const std::stop_token& stop) {
    for (std::mt19937_64 random(now()); !stop.stop_requested(); usleep(random() % 30'000)) {
      std::vector<sennit::Peer> peers;
      for (const sennit::Team& team : job_.teams()) peers.insert(peers.end(), team.peers.begin(), team.peers.end());
      if (peers.empty()) continue;
      const u64 began = now(), shot = (began / 200'000'000 - random() % 4) % Image::kShots;
      const sennit::Status status = add(peers[random() % peers.size()], shot);
      if (!status.ok()) note("missed", "'began':%lu,'reason':'%s'", began, sennit::name(status.code()).data());
    }
  }

  sennit::Job& job_;
  const u64 team_ = job_.team() % Image::kTeams;
  Image& image_ = make_image();
  sennit::MemoryRegion region_{job_.domain(), {&image_, sizeof image_}, {.key = kKey}};
  std::jthread watcher_{[this](const std::stop_token& stop) { watch(stop); }};
  std::jthread adder_{[this](const std::stop_token& stop) { add_shots(stop); }};
};
