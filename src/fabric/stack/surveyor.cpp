#include "fabric/stack/surveyor.hpp"

#include <fmt/ranges.h>

#include "base/launcher_rank.hpp"
#include "base/random.hpp"
#include "fabric/progress/progress_thread.hpp"
#include "fabric/stack/stack.hpp"

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

/// A program that waits or polls reads a packet sooner than this, apart from the time that it waits for a core.
constexpr Duration kPromptRead = 250us;
/// Ranks that one call has woken all get a core sooner than this, unless other work uses whole time slices up.
constexpr Duration kStarvedRead = 10ms;
constexpr std::size_t kPendingOfAKind = 64;

bool is_librarys_own(const Stack& stack) { return stack.port().options().buffers_outlast_exit; }

/// Whether the endpoint counts as part of the rank that the application's stands for.
bool is_auxiliary(const Stack& stack) {
  return is_librarys_own(stack) ||
         stack.port().address().port == stack.peers().domain().inspector.wider_job().wide_port;
}

/// A pending operation with a named peer. Those that sort first are likeliest to be what the program waits for.
struct Wait {
  bool needs_peers_program;
  Duration age;            ///< An old operation may be a receive that is posted for good.
  std::uint64_t tiebreak;  ///< Random, so that ranks with many peers do not all leave out the same ones.
  Address peer;

  auto operator<=>(const Wait&) const = default;
};

/// `open_age` is lowered to the age of the latest receive from any peer.
void add_waits(Stack& stack, Time now, std::vector<Wait>& waits, Duration& open_age) {
  Random random(now.time_since_epoch().count());
  for (const messaging::Pending& pending : stack.messenger().pending(kPendingOfAKind)) {
    if (pending.unexpected) continue;
    if (pending.peer == messaging::kAnySource) {
      if (!is_librarys_own(stack)) open_age = std::min(open_age, pending.age);
      continue;
    }
    // Messaging cannot tell a message that nobody has asked for from one that has yet to arrive.
    const Transport* network = pending.operation == Operation::send ? stack.datagrams() : nullptr;
    const PathState path = network != nullptr ? network->path_to(pending.peer, now) : PathState{};
    const bool is_transfer = pending.is_under_way || path.connecting || path.unacknowledged_bytes != 0;
    waits.push_back({!is_transfer, pending.age, random.next(), stack.peers().table().address_of(pending.peer)});
  }
}

void name_awaited_peers(std::vector<Wait> waits, Duration open_age, wire::RankSample& sample) {
  const auto take_likeliest = [&] {
    const Address peer = waits.empty() ? Address{} : std::ranges::min(waits).peer;
    std::erase_if(waits, [&](const Wait& wait) { return wait.peer == peer; });
    return peer;
  };
  sample.may_wait_for_anybody = std::ranges::all_of(waits, [&](const Wait& wait) { return open_age < wait.age; });
  sample.is_transferring = !std::ranges::all_of(waits, &Wait::needs_peers_program);
  sample.waits_for = take_likeliest();
  std::ranges::generate(sample.also_waits_for, take_likeliest);
}

}  // namespace

bool Surveyor::answers() const { return !is_auxiliary(stack_) && stack_.datagrams() != nullptr; }

Secret Surveyor::key() const { return wire::survey_key_of(stack_.peers().domain().fabric->key()); }

bool Surveyor::take(ConstBytes packet, Duration lag, const Send& send, Time now) {
  const Secret survey_key = key();
  const std::optional<wire::Survey> survey = wire::verify_survey(packet, stack_.port().address(), survey_key);
  if (survey && answers()) {
    const auto sign_and_send = [&](const wire::Survey& reply, const Address& to) {
      send(wire::sign(reply, to, survey_key), to, survey->hop == wire::Survey::Hop::forward_and_search);
    };
    desk().take(*survey, [&] { return sample(lag, now); }, sign_and_send, now);
  }
  return survey.has_value();
}

std::string Surveyor::invitation() const {
  if (!answers()) return "";
  const Port& port = stack_.port();
  const PortRange& range = port.settings().port_range;
  return fmt::format(R"({{"address": "{}", "uses_tcp": {}, "ports": [{}, {}, {}], "key": [{}]}})",
                     port.address().to_string(), port.uses_tcp(), range.first, range.last, range.reserved,
                     fmt::join(std::bit_cast<std::array<std::uint8_t, sizeof(Digest)>>(key().bytes()), ","));
}

observe::SurveyDesk& Surveyor::desk() {
  if (desk_) return *desk_;
  const Address& own = stack_.port().address();
  memory_ = stack_.peers().domain().fabric->machine_memory(key().derive("samples 2", {bytes_of(own.ip)}),
                                                           sizeof(observe::SampleBoard) / sizeof(std::uint64_t));
  auto* board = reinterpret_cast<observe::SampleBoard*>(memory_->words().data());
  if (board == nullptr) board = (own_board_ = std::make_unique<observe::SampleBoard>()).get();
  return desk_.emplace(*board, own, std::bind_front(&Surveyor::for_each_rank, this), unguessable_number());
}

void Surveyor::for_each_rank(const observe::SurveyDesk::Visit& visit) const {
  const auto& in_wider_job = stack_.peers().domain().inspector.wider_job().for_each_rank;
  in_wider_job ? in_wider_job(visit) : stack_.peers().for_each(visit);
}

// The collectives have an endpoint of their own, which is part of the same rank.
wire::RankSample Surveyor::sample(Duration lag, Time now) {
  const Duration away = lag - stack_.peers().domain().progress.idle_between(now - lag, now);
  wire::RankSample sample{.rank = launcher_rank().value_or(wire::RankSample::kUnknownRank),
                          .is_waiting = !ProgressThread::is_current() && away < kPromptRead};
  std::uint64_t messages = 0;
  std::size_t others = 0;
  std::vector<Wait> waits;
  Duration open_age = kForever;
  for (Stack* stack : stack_.peers().domain().inspector.stacks()) {
    if (stack != &stack_ && !is_auxiliary(*stack)) continue;
    if (stack != &stack_ && others < sample.other_ports.size())
      sample.other_ports[others++] = stack->port().address().port;
    const Statistics& statistics = stack->statistics();
    messages += statistics.messages_sent + statistics.messages_received;
    sample.bytes_sent += statistics.bytes_sent;
    sample.bytes_received += statistics.bytes_received;
    sample.shm_bytes_sent += statistics.shm_bytes_sent;
    sample.packets_sent += statistics.packets_sent;
    sample.retransmissions += statistics.retransmissions;
    Gauges gauges;
    if (stack->datagrams() != nullptr) stack->datagrams()->measure(gauges);
    if (stack == &stack_ || sample.rtt_us == 0) sample.rtt_us = static_cast<std::uint32_t>(gauges.rtt_us);
    add_waits(*stack, now, waits, open_age);
  }
  // A rank that is at rest has had nothing to catch up on, however late it has woken.
  sample.is_starved = std::exchange(messages_, messages) != messages && lag >= kStarvedRead;
  if (stack_.peers().domain().inspector.wider_job().waiters != 0) {
    sample.is_waiting = 1;
    waits.clear();
  }
  name_awaited_peers(std::move(waits), open_age, sample);
  return sample;
}

}  // namespace sennit::fabric
