// `sennit bench flood`: every other rank sends to rank 0, which posts nothing for a while and then takes it all with
// wildcard receives.
#include <thread>

#include "base/clock.hpp"
#include "bench/benchmark.hpp"
#include "bench/peer_group.hpp"
#include "bench/station.hpp"

namespace sennit::tool::bench {
namespace {

constexpr std::size_t kReceiveSpace = 128 << 20, kMostReceives = 1024;
/// A tag is the sender's rank, and below it the message's number.
constexpr int kNumberBits = 40;

struct FloodOptions {
  std::size_t messages = 1'000'000;
  std::size_t size = 4 << 10;
  double pause = 30;
  bool json = false;
};

std::size_t receives_at_once(std::size_t size) {
  const std::size_t most = std::min(kMostReceives, Settings::from_environment().receive_queue);
  return std::clamp<std::size_t>(kReceiveSpace / size, 1, most);
}

class Flood {
 public:
  explicit Flood(const FloodOptions& options)
      : options_(options),
        senders_(group_.size() - 1),
        each_((options.messages + senders_ - 1) / senders_),
        slots_(group_.leads() ? receives_at_once(options.size) : 0),
        space_(slots_.size() * options.size) {}

  void run() {
    const std::vector<Address> addresses = group_.job().all_gather(station_.endpoint().address());
    if (group_.leads()) {
      for (const Address& address : addresses) station_.insert(address);
    }
    const Peer other = station_.insert(addresses[group_.leads()]);
    group_.start();
    Tally tally = group_.leads() ? drain() : offer(other);
    tally.merge(station_.take_tally());
    group_.note_memory(tally, group_.leads(), payloads_.size_bytes() + space_.size());
    tally = group_.total(tally);
    if (group_.leads()) report(tally, station_.endpoint().route(other).value_or("none"));
    group_.finish();
  }

 private:
  Tally offer(Peer receiver) {
    for (Tag number = 0; number < each_; ++number) {
      station_.send(receiver, Tag(group_.rank()) << kNumberBits | number, options_.size);
    }
    station_.complete_all();
    return {};
  }

  /// Looks at receives in the order posted, which is the order in which each sender's messages must match them.
  Tally drain() {
    std::this_thread::sleep_for(timeout_from_seconds(options_.pause));
    const Time start = now();
    const std::size_t total = each_ * senders_;
    std::vector<Tag> next_number(group_.size());
    Tally tally;
    for (std::size_t posted = 0, seen = 0; seen < total; ++seen) {
      for (; posted < std::min(total, seen + slots_.size()); ++posted) post_receive(posted % slots_.size());
      const Completion done = await(seen % slots_.size());
      const auto sender = static_cast<std::size_t>(done.peer);
      tally.wrong += sender >= next_number.size() || done.tag != (Tag{sender} << kNumberBits | next_number[sender]++) ||
                     done.size != options_.size;
      station_.check(done.tag, {done.buffer, done.size});
    }
    tally.elapsed = now() - start;
    return tally;
  }

  void post_receive(std::size_t slot) {
    station_.receive(kAnyPeer, 0, Bytes(space_).subspan(slot * options_.size, options_.size),
                     {.ignore = ~Tag{0}, .label = static_cast<std::uint32_t>(slot)});
  }

  Completion await(std::size_t slot) {
    while (!slots_[slot]) {
      for (const Completion& completion : station_.completions()) slots_[completion.label] = completion;
    }
    return *std::exchange(slots_[slot], std::nullopt);
  }

  void report(const Tally& tally, const std::string& route) const {
    Table table({{"test", "flood"}, {"route", route}, {"senders", senders_}, {"pause_s", options_.pause}},
                options_.json);
    Row row{{"bytes", options_.size},
            {"messages", each_ * senders_},
            {"drain_s", to_seconds(tally.elapsed)},
            {"GB_per_s", each_ * senders_ * options_.size / to_seconds(tally.elapsed) / 1e9},
            {"try_again", tally.pushed_back}};
    tally.add_to(row, "receiver", "sender");
    table.add(row);
    table.finish();
  }

  const FloodOptions& options_;
  PeerGroup group_{"flood"};
  std::size_t senders_, each_;
  std::vector<std::optional<Completion>> slots_;
  std::vector<std::byte> space_;
  Payloads payloads_{options_.size};
  Station station_{payloads_, group_.host()};
};

const Benchmark kFlood("flood", "All ranks send to one that posts nothing for a while", [](CLI::App& app) {
  const auto options = std::make_shared<FloodOptions>();
  app.add_option("--messages", options->messages, "From all senders together")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  app.add_option("--size", options->size, "Of each message, such as 4K (the default) or 8M")
      ->transform(CLI::AsSizeValue(false).description(""))
      ->check(CLI::PositiveNumber);
  app.add_option("--pause", options->pause, "Seconds before the first receive")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  app.add_flag("--json", options->json, "Print one line of JSON");
  app.callback([options] { Flood(*options).run(); });
});

}  // namespace
}  // namespace sennit::tool::bench
