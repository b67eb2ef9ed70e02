// A few ranks make collectives of every kind, while messages come in any order, sessions end and notices are forged.
// Until a message has been garbled, a call that succeeds has the right result. After that, nobody may crash, a call
// may fail only with a real error, and what is kept stays bounded.
#include <deque>
#include <list>

#include "harness/target.hpp"
#include "job/collectives/engine.hpp"
#include "sim/scenarios/checked_collective.hpp"

namespace sennit::fuzz {
namespace {

using namespace collectives;

constexpr std::size_t kMostCalls = 6, kNoticeBytes = 72;

struct Message {
  Rank from = 0, to = 0;
  Tag tag = 0;
  std::uint64_t data = 0;
  Data bytes;
  std::optional<Transfer> send;  ///< The transfer that completes when the message matches, if any.
};

/// Tagged messages without a transport. A message waits in `wire` until the fuzzer lets its receiver look for a match.
class Mailbox final : public Channel {
 public:
  Mailbox(std::list<Message>& wire, std::deque<Mailbox>& all, Rank rank) : wire_(wire), all_(all), rank_(rank) {}

  static Rank rank_at(const Address& address) { return address.port - 1U; }

  Status post(const Transfer& transfer) override {
    if (transfer.operation() != Operation::send) return receives_.push_back(transfer), Status();
    Message& message = wire_.emplace_back(Message{rank_, rank_at(*transfer.peer), transfer.tag, transfer.data,
                                                  Data(transfer.bytes.begin(), transfer.bytes.end()), transfer});
    if (transfer.kind != Transfer::Kind::send) message.send.reset();
    if (transfer.kind == Transfer::Kind::buffered) complete(transfer, {.size = transfer.bytes.size()});
    return {};
  }

  bool cancel(Listener& listener) override {
    const auto found = std::ranges::find(receives_, &listener, &Transfer::listener);
    if (found == receives_.end()) return false;
    complete(*found, {.status = Errc::canceled});
    receives_.erase(found);
    return true;
  }

  void give_up(const Address& peer) override { end_session(rank_at(peer), Errc::peer_unreachable); }
  std::optional<Address> sender_of(const Completion& received) override { return received.address; }

  void end_session(Rank peer, Errc reason) {
    receives_.remove_if([&](const Transfer& receive) {
      const bool ends = receive.peer != nullptr && rank_at(*receive.peer) == peer;
      if (ends) complete(receive, {.status = reason});
      return ends;
    });
    wire_.remove_if([&](const Message& message) {
      const bool ends = message.from == rank_ && message.to == peer;
      if (ends && message.send) complete(*message.send, {.status = {reason, Outcome::may_have_happened}});
      return ends;
    });
  }

  /// Matches the messages from one rank, in order.
  void take_in(Rank from, const Address& address) {
    wire_.remove_if([&](const Message& message) {
      if (message.from != from || message.to != rank_) return false;
      const auto receive = std::ranges::find_if(receives_, [&](const Transfer& each) {
        return (each.peer == nullptr || rank_at(*each.peer) == from) && ((each.tag ^ message.tag) & ~each.ignore) == 0;
      });
      if (receive == receives_.end()) return false;
      const std::size_t size = std::min(message.bytes.size(), receive->bytes.size());
      const Status status = size < message.bytes.size() ? Status(Errc::truncated, Outcome::happened) : Status();
      std::copy_n(message.bytes.begin(), size, receive->bytes.begin());
      complete(*receive, {.data = message.data, .size = size, .address = address, .status = status});
      receives_.erase(receive);
      if (message.send) all_[from].complete_send(*message.send, status);
      return true;
    });
  }

  std::deque<Completion> completions;

 private:
  void complete_send(const Transfer& send, Status status) {
    // A transport may read these bytes until now, so the sanitizer must still find them.
    const Data last_read(send.bytes.begin(), send.bytes.end());
    complete(send, {.size = status.ok() ? last_read.size() : 0, .status = status});
  }

  void complete(const Transfer& transfer, Completion completion) {
    completion.context = transfer.listener;
    completion.tag = transfer.tag;
    completion.label = transfer.label;
    completion.operation = transfer.operation();
    completions.push_back(completion);
  }

  std::list<Message>& wire_;
  std::deque<Mailbox>& all_;
  Rank rank_;
  std::list<Transfer> receives_;
};

struct Process {
  Process(Mailbox& mailbox, const std::shared_ptr<const Layout>& layout, Rank rank)
      : engine(mailbox), group(engine.add_group({}, layout, rank)) {}

  std::deque<sim::CheckedCollective> arrays;
  Engine engine;
  Communicator& group;
  std::vector<std::shared_ptr<Call>> calls;
  std::size_t calls_judged = 0;
  bool has_second_group = false;
};

class Job {
 public:
  explicit Job(Input& input) : size_(2 + input.below(9)) {
    const unsigned machines = 1 + input.below(size_);
    std::vector<Address> addresses;
    for (Rank rank = 0; rank < size_; ++rank)
      addresses.push_back(Address::ipv4(1 + rank % machines, static_cast<std::uint16_t>(1 + rank)));
    layout_ = std::make_shared<const Layout>(addresses);
    for (Rank rank = 0; rank < size_; ++rank)
      processes_.emplace_back(mailboxes_.emplace_back(wire_, mailboxes_, rank), layout_, rank);
  }

  void act(Input& input) {
    const unsigned choice = input.get(), deed = choice / 16;
    const Rank rank = choice % 16 % size_;
    Process& process = processes_[rank];
    if (deed < 2) {
      for (Rank each = 0; each < size_; ++each) call(each, input);
    } else if (deed == 2) {
      call(rank, input);
    } else if (deed < 6) {
      for (Rank each = 0; each < size_; ++each) serve(each);
    } else if (deed < 8) {
      serve(rank);
    } else if (deed == 8) {
      for (Process& each : processes_) each.engine.look(), each.engine.retry_notices();
    } else if (deed == 9) {
      constexpr Errc kReasons[] = {Errc::peer_unreachable, Errc::peer_exited, Errc::peer_closed, Errc::session_reset};
      const Rank peer = input.below(size_);
      mailboxes_[rank].end_session(peer, kReasons[input.below(4)]);
    } else if (deed == 10) {
      if (choice % 2 == 0) process.engine.abort(process.group);
      if (!std::exchange(process.has_second_group, true)) judge(process.engine.add_group(Context{1}, layout_, rank));
    } else if (deed == 11) {
      forge_notice(rank, input);
    } else if (!wire_.empty()) {
      garble(*std::next(wire_.begin(), static_cast<std::ptrdiff_t>(input.get() % wire_.size())), input);
    }
  }

  /// Lets whatever has been set going run its course.
  void finish() {
    for (int round = 0; round < 8; ++round) {
      for (Rank rank = 0; rank < size_; ++rank) serve(rank);
    }
  }

 private:
  void call(Rank rank, Input& input) {
    Process& process = processes_[rank];
    if (process.calls.size() == kMostCalls) return;
    if (process.calls.size() == plans_.size()) {
      // Small data, bundles, and large data.
      constexpr std::size_t kBytes[] = {0, 8, 704, 1904, 17'000};
      const auto kind = static_cast<Collective::Kind>(input.below(9));
      const std::size_t bytes = kBytes[input.below(5)];
      plans_.push_back(sim::CollectivePlan::draw(kind, bytes, static_cast<int>(size_), input.get()));
    }
    const sim::CollectivePlan& plan = plans_[process.calls.size()];
    process.calls.push_back(process.engine.start(
        process.group, process.arrays.emplace_back(plan, rank, size_).collective(), {.confirmed = plan.seed % 4 == 0}));
  }

  void serve(Rank rank) {
    Process& process = processes_[rank];
    Mailbox& mailbox = mailboxes_[rank];
    for (Rank from = 0; from < size_; ++from) mailbox.take_in(from, layout_->address_of(from));
    for (; !mailbox.completions.empty(); mailbox.completions.pop_front())
      process.engine.completed(mailbox.completions.front());
    for (std::size_t& next = process.calls_judged; next < process.calls.size() && process.calls[next]->done(); ++next) {
      const std::optional<Failure>& failure = process.calls[next]->failure();
      require(failure || garbled_ || process.arrays[next].right(), "a call that succeeds has the right result");
      require(!failure || (failure->code != Errc::ok && failure->is_valid(size_)),
              "a call fails with an error, and names members");
    }
    judge(process.group);
    require(process.engine.notice_backlog() <= size_ * FailureNotices::kMostUndelivered, "notices are bounded");
  }

  void judge(const Communicator& group) const {
    const auto number_of = [this](Rank member) {
      require(member < size_, "a failure names members");
      return static_cast<int>(member);
    };
    require(!group.failure() || group.failure()->code != Errc::ok, "a group fails with an error");
    if (group.failure()) require(!group.failure()->describe(number_of).empty(), "a failure can be explained");
  }

  void forge_notice(Rank from, Input& input) {
    garbled_ = true;
    struct {
      std::uint64_t context;
      Failure failure;
      Rank to;
      Address from;
      std::uint16_t kind;
    } notice{input.below(3), {input.number(), Signature(input.number()), Signature(input.get<std::uint64_t>())}};
    static_assert(sizeof notice == kNoticeBytes);
    notice.failure.culprit = static_cast<Rank>(input.number());
    notice.failure.reporter = static_cast<Rank>(input.number());
    notice.failure.code = static_cast<Errc>(input.get());
    notice.failure.cause = static_cast<Failure::Cause>(input.below(8));
    notice.to = static_cast<Rank>(input.number());
    notice.kind = static_cast<std::uint16_t>(input.below(7));
    const ConstBytes bytes = bytes_of(notice);
    wire_.push_back({from, input.below(size_), kFailureNoticeTag, 0, Data(bytes.begin(), bytes.end()), std::nullopt});
  }

  void garble(Message& message, Input& input) {
    garbled_ = true;
    const unsigned how = input.below(6);
    Data& bytes = message.bytes;
    if (how == 0) {
      message.data ^= std::uint64_t{1} << input.below(64);
    } else if (how == 1) {
      message.tag ^= Tag{1} << input.below(18);
    } else if (how == 2) {
      bytes.resize((bytes.size() + input.number()) % (1 << 16));
    } else if (how == 3) {
      wire_.push_back(message);
      wire_.back().send.reset();
    } else if (bytes.size() >= sizeof(std::uint64_t)) {
      const std::uint64_t word = input.number();
      const std::size_t place = input.get<std::uint16_t>() * std::size_t{4} % (bytes.size() - sizeof word + 1);
      std::memcpy(&bytes[place], &word, how == 4 ? sizeof word : sizeof(Rank));
    }
  }

  Rank size_;
  std::shared_ptr<const Layout> layout_;
  std::vector<sim::CollectivePlan> plans_;
  std::list<Message> wire_;
  std::deque<Mailbox> mailboxes_;
  std::deque<Process> processes_;
  bool garbled_ = false;
};

}  // namespace

void attack(Input input) {
  Job job(input);
  while (!input.empty()) job.act(input);
  job.finish();
}

}  // namespace sennit::fuzz
