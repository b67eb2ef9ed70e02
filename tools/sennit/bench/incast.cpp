// `sennit bench incast`: many ranks send at once to the first ranks of the first machine. The clock runs from before
// the signal to start until the last byte is in its buffer, so the time that the signal takes counts against it.
#include <fmt/core.h>

#include <algorithm>

#include "base/clock.hpp"
#include "bench/benchmark.hpp"
#include "bench/carrier.hpp"

namespace sennit::tool::bench {
namespace {

struct IncastOptions {
  std::vector<std::size_t> senders;
  std::size_t receivers = 1;
  std::vector<std::size_t> sizes{4 << 10, 64 << 10, 1 << 20};
  std::size_t volume = 0;
  std::size_t rounds = 3;
  bool first_contact = false;
  bool tcp = false;
  bool json = false;
};

class Incast {
 public:
  explicit Incast(const IncastOptions& options) : options_(options) {
    choose_ranks();
    std::size_t most = 0;
    for (const std::size_t senders : counts_) {
      for (const std::size_t size : options.sizes) {
        const Part part = plan(senders, size);
        if (part.receives) most = std::max(most, part.partners.size() * part.messages * size);
      }
    }
    space_.resize(std::max(most, senders_.size()));
    carrier_ = (options.tcp ? make_tcp_carrier : make_sennit_carrier)(group_, payloads_, options.first_contact);
  }

  void run() {
    Table table({{"test", "incast"},
                 {"over", options_.tcp ? "tcp" : "sennit"},
                 {"receivers", receivers_.size()},
                 {"sessions", options_.first_contact ? "first contact" : "open"}},
                options_.json);
    for (const std::size_t senders : counts_) {
      if (!options_.first_contact) open_sessions(senders);
      for (const std::size_t size : options_.sizes) {
        const Row row = measure(senders, size);
        if (group_.leads()) table.add(row);
      }
    }
    if (group_.leads()) table.finish();
    group_.finish();
  }

 private:
  /// Senders are spread over the other machines, if there are any.
  void choose_ranks() {
    const std::vector<int>& first = group_.machines()[0];
    if (options_.receivers > first.size() || options_.receivers >= std::size_t(group_.size())) {
      throw Error(Errc::invalid_argument, "there are too few ranks for so many receivers");
    }
    receivers_.assign(first.begin(), first.begin() + options_.receivers);
    senders_ = group_.ranks_across_machines(1);
    if (senders_.empty()) senders_.assign(first.begin() + options_.receivers, first.end());
    counts_ = options_.senders.empty() ? std::vector{senders_.size()} : options_.senders;
    if (std::ranges::max(counts_) > senders_.size()) {
      throw Error(Errc::invalid_argument, fmt::format("only {} ranks can send", senders_.size()));
    }
  }

  Part plan(std::size_t senders, std::size_t size) {
    Part part{.receives = std::ranges::count(receivers_, group_.rank()) > 0,
              .partners = {},
              .messages = std::max<std::size_t>(options_.volume / std::max<std::size_t>(senders * size, 1), 1),
              .size = size,
              .space = space_};
    for (std::size_t i = 0; i < senders; ++i) {
      const int receiver = receivers_[i % receivers_.size()];
      if (receiver == group_.rank()) part.partners.push_back(senders_[i]);
      if (senders_[i] == group_.rank()) part.partners.push_back(receiver);
    }
    return part;
  }

  void open_sessions(std::size_t senders) {
    Part part = plan(senders, 1);
    part.messages = 1;
    run_round(part);
  }

  Tally run_round(Part& part) {
    part.round = ++rounds_run_;
    carrier_->prepare(part);
    const Time start = group_.start();
    carrier_->move(part);
    // Only rank 0's clock is sure to have started first, so it runs until the other receivers have reported.
    group_.await_few(receivers_);
    Tally tally{.elapsed = group_.leads() ? now() - start : Duration{}};
    group_.release();  // The senders' tallies would otherwise join the incast.
    tally.merge(carrier_->take_tally());
    tally.wrong = part.receives ? count_wrong(part) : 0;
    group_.note_memory(tally, part.receives, payloads_.size_bytes() + space_.size());
    return group_.total(tally);
  }

  std::uint64_t count_wrong(const Part& part) const {
    std::uint64_t wrong = 0;
    for (std::size_t partner = 0; partner < part.partners.size(); ++partner) {
      for (std::size_t number = 0; number < part.messages; ++number) {
        wrong += !payloads_.matches(part.tag(part.partners[partner], number), part.buffer(partner, number));
      }
    }
    return wrong;
  }

  Row measure(std::size_t senders, std::size_t size) {
    Part part = plan(senders, size);
    Tally all;
    std::vector<double> times;
    while (times.size() < options_.rounds) {
      const Tally tally = run_round(part);
      times.push_back(to_seconds(tally.elapsed));
      all.merge(tally);
    }
    std::ranges::sort(times);
    const double gigabits = 8e-9 * senders * part.messages * size, median = times[times.size() / 2];
    Row row{{"senders", senders},
            {"bytes", size},
            {"messages_each", part.messages},
            {"seconds", median},
            {"Gbit_per_s", gigabits / median},
            {"worst_Gbit_per_s", gigabits / times.back()}};
    all.add_to(row, "receiver", "sender");
    return row;
  }

  const IncastOptions& options_;
  PeerGroup group_{"incast"};
  std::vector<int> receivers_, senders_;
  std::vector<std::size_t> counts_;
  std::vector<std::byte> space_;
  Payloads payloads_{std::ranges::max(options_.sizes)};
  std::unique_ptr<Carrier> carrier_;
  std::uint64_t rounds_run_ = 0;
};

const Benchmark kIncast("incast", "Many ranks send to one machine at the same instant", [](CLI::App& app) {
  const auto options = std::make_shared<IncastOptions>();
  app.add_option("--senders", options->senders, "How many send, such as 8,999: one on each machine first. Default: all")
      ->delimiter(',')
      ->check(CLI::PositiveNumber);
  app.add_option("--receivers", options->receivers, "Ranks of the first machine that share the senders")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  add_sizes(app, options->sizes);
  app.add_option("--volume", options->volume, "Send about this much in a round, such as 1G. Default: one message each")
      ->transform(CLI::AsSizeValue(false).description(""));
  app.add_option("--rounds", options->rounds, "For each row")->check(CLI::Range(1, 1000))->capture_default_str();
  app.add_flag("--first-contact", options->first_contact, "Start each round without sessions");
  app.add_flag("--tcp", options->tcp, "Use the kernel's TCP instead, to compare");
  app.add_flag("--json", options->json, "Print one line of JSON");
  app.callback([options] {
    if (options->tcp && std::ranges::min(options->sizes) == 0) {
      throw CLI::ValidationError("--sizes cannot hold 0 with --tcp, since TCP has no empty messages");
    }
    Incast(*options).run();
  });
});

}  // namespace
}  // namespace sennit::tool::bench
