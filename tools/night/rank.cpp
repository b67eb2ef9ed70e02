#include "night/rank.hpp"

#include <utility>

#include "night/plan/computing.hpp"
#include "night/traffic/all_reduce.hpp"
#include "night/traffic/patterns.hpp"

namespace sennit::night {

class Rank::Steps {
 public:
  Steps(const Options& options, Place place, Backend& backend, const Checkpoint& from)
      : context_(options, place, from.step, from.tally),
        sum_(context_),
        activities_(make_activities(context_)),
        step_began_(from.began),
        times_(from.times) {
    context_.open(backend);
    for (const auto& activity : activities_) activity->publish(from.step);
    times_.reserve(options.steps);
  }

  void start(Time now) {
    if (!step_began_) step_began_ = now;
    begin_step();
  }

  void complete(Token token, std::size_t size_bytes, Time now) {
    --context_.pending;
    dispatch(RankContext::channel_of(token), RankContext::index_of(token), size_bytes);
    if (over()) return;
    if (!sum_.contributed() && context_.pending == sum_.listening()) sum_.contribute();
    if (sum_.finished()) end_step(now);
  }

  bool over() const { return context_.step() == context_.options.warmup_steps + context_.options.steps; }
  const RankContext& context() const { return context_; }
  const std::vector<Duration>& times() const { return times_; }

  // Others check a step's images after its all-reduce. Only the next all-reduce shows that they have.
  void update(Checkpoint& checkpoint) const {
    checkpoint.tally = context_.tally();
    checkpoint.began = last_step_began_ ? last_step_began_ : step_began_;
    if (!last_step_began_) return;
    checkpoint.step = context_.step() - 1;
    checkpoint.times.assign(times_.begin(), times_.end() - (times_.empty() ? 0 : 1));
  }

 private:
  void begin_step() {
    sum_.prepare();
    for (const auto& activity : activities_) activity->prepare();
    for (const auto& activity : activities_) activity->publish(context_.step() + 1);
    context_.compute(computing_time(context_.options, context_.place.rank, context_.step()),
                     RankContext::token(Channel::computing, 0));
  }

  void dispatch(Channel channel, std::size_t index, std::size_t size_bytes) {
    if (channel == Channel::sum) return sum_.complete(index, size_bytes);
    for (const auto& activity : activities_) {
      if (channel == Channel::computing) activity->exchange();
      if (channel == activity->channel()) activity->complete(index, size_bytes);
    }
  }

  void end_step(Time now) {
    for (const auto& activity : activities_) activity->settle();
    last_step_began_ = std::exchange(step_began_, now);
    const Duration took = now - *last_step_began_;
    if (context_.step() >= context_.options.warmup_steps) times_.push_back(took);
    context_.next_step();
    if (!over()) begin_step();
  }

  RankContext context_;
  AllReduce sum_;
  Activities activities_;
  std::optional<Time> step_began_, last_step_began_;
  std::vector<Duration> times_;
};

Rank::Rank(const Options& options, Place place, Backend& backend, const Checkpoint& from)
    : steps_(std::make_unique<Steps>(options, place, backend, from)) {}
Rank::~Rank() = default;

void Rank::start(Time now) { steps_->start(now); }
void Rank::complete(Token token, std::size_t size_bytes, Time now) { steps_->complete(token, size_bytes, now); }
bool Rank::done() const { return steps_->over() && steps_->context().pending == 0; }
std::uint32_t Rank::steps_done() const { return steps_->context().step(); }
const Tally& Rank::tally() const { return steps_->context().tally(); }
const std::vector<Duration>& Rank::step_times() const { return steps_->times(); }
void Rank::update(Checkpoint& checkpoint) const { steps_->update(checkpoint); }

}  // namespace sennit::night
