// `sennit top`: a live view of a whole job, from any of its machines.
#include <fmt/core.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "base/clock.hpp"
#include "command.hpp"
#include "fabric/stack/sockets.hpp"
#include "top/formats.hpp"
#include "top/invitation.hpp"
#include "top/metrics_server.hpp"

namespace sennit::tool {
namespace {

using namespace std::chrono_literals;

// A round takes the longer of the first two, which bounds what arrives here. Its questions leave together, so that all
// samples are of one moment.
constexpr Duration kShortestRound = 250ms, kRoundPerMachine = 1ms;
constexpr Duration kBetweenDisplays = 1s;
constexpr int kLongestSleepMs = 10;  // The HTTP server has no descriptor to wait on.

struct Options {
  std::optional<pid_t> process;
  std::optional<std::string> listen, job;
  bool once = false;
};

/// Asks a job's machines, and keeps the view of it.
class Watcher {
 public:
  explicit Watcher(const Invitation& invitation)
      : key_(invitation.survey_key),
        sockets_(fabric::FabricState(invitation.settings).select(), invitation.settings,
                 {invitation.settings.interface}),
        view_(sockets_.address(), invitation.rank) {}

  const JobView& view() const { return view_; }
  std::size_t rounds() const { return rounds_; }

  /// Does what is due, and then sleeps for a moment.
  void step() {
    if (const Time time = now(); time >= next_round_) {
      unsent_ = view_.next_round(time);
      next_round_ = time + std::max(kShortestRound, kRoundPerMachine * std::ssize(unsent_));
      std::ranges::move(view_.knocks(), std::back_inserter(unsent_));
      ++rounds_;
    }
    DatagramProvider& provider = *sockets_.provider();
    std::array<Arrival, 64> arrivals;
    for (const Arrival& arrival : std::span(arrivals).first(provider.receive(arrivals))) {
      if (arrival.bounced) view_.take_bounce(arrival.from);
      const std::size_t size = arrival.packet_bytes != 0 ? arrival.packet_bytes : arrival.bytes.size();
      for (std::size_t at = 0; at < arrival.bytes.size() && !arrival.bounced; at += size)
        take(arrival.bytes.subspan(at, std::min(size, arrival.bytes.size() - at)));
    }
    while (!unsent_.empty() && send(unsent_.back())) unsent_.pop_back();
    pollfd readable{.fd = provider.wait_descriptor(), .events = POLLIN};
    if (provider.prepare_to_sleep()) poll(&readable, 1, kLongestSleepMs);
  }

 private:
  void take(ConstBytes packet) {
    if (const auto answer = wire::verify_survey(packet, sockets_.address(), key_))
      std::ranges::move(view_.take(*answer), std::back_inserter(unsent_));
  }

  bool send(const JobView::Question& question) {
    const std::vector<std::byte> packet = wire::sign(question.survey, question.to, key_);
    const std::array pieces{BurstPiece{packet}};
    return sockets_.provider()->send(std::array{Burst{question.to, pieces, packet.size()}}) != 0;
  }

  const Secret key_;
  fabric::Sockets sockets_;
  JobView view_;
  std::vector<JobView::Question> unsent_;
  Time next_round_{};
  std::size_t rounds_ = 0;
};

void display(const JobView& view, const std::string& job) {
  winsize window{};
  const bool is_terminal = ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 && window.ws_row > 3;
  fmt::print("{}{}", is_terminal ? "\033[H\033[J" : "\n",
             to_table(view, job, is_terminal ? window.ws_row - 3 : SIZE_MAX));
  std::fflush(stdout);
}

void watch(const Options& options) {
  const Invitation invitation = get_invitation(options.process);
  const std::string job = options.job.value_or(invitation.job);
  Watcher watcher(invitation);
  std::optional<MetricsServer> server;
  if (options.listen) server.emplace(*options.listen, [&] { return to_metrics(watcher.view(), job); });
  for (Time next_display = now() + kBetweenDisplays; !watcher.view().has_ended(); watcher.step()) {
    if (server) {
      server->serve_what_is_ready();
    } else if (options.once) {
      if (watcher.rounds() > JobView::kRoundsShown + 2)
        return fmt::print("{}", to_table(watcher.view(), job, SIZE_MAX));
    } else if (now() >= next_display) {
      display(watcher.view(), job);
      next_display = now() + kBetweenDisplays;
    }
  }
  fmt::print(stderr, "sennit top: no rank answers any more\n");
  if (options.once) throw CLI::RuntimeError(1);
}

void define(CLI::App& command) {
  const auto options = std::make_shared<Options>();
  command.add_option("pid", options->process, "A rank of the job; by default your rank with the highest process id");
  CLI::Option* once = command.add_flag("--once", options->once, "Watch for a few seconds, print one view, and exit");
  command
      .add_option("--listen", options->listen,
                  "Serve Prometheus at /metrics in place of the view, on loopback unless an address is given")
      ->type_name("[ADDRESS:]PORT")
      ->excludes(once);
  command.add_option("--job", options->job, "The job's name in the view and in labels");
  command.callback([options] { watch(*options); });
}

const Command kTop("top", "Watch a whole running job: each machine's traffic and loss, and which is the slowest",
                   define);

}  // namespace
}  // namespace sennit::tool
