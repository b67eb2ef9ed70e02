#include "chaos/worker/planted_bugs.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <deque>
#include <map>
#include <utility>

#include "chaos/record/layout.hpp"
#include "chaos/record/stamp.hpp"

namespace sennit::chaos {
namespace {

const Entry& entry_of(void* context) { return *static_cast<Entry*>(context); }

/// No bug of the library: the worker is paused for 11.5 s the next time that it fills this buffer, and fills on for 0.3
/// s.
void pause_at_next_write(const std::byte* buffer) {
  static void* page;
  page = const_cast<std::byte*>(buffer);
  static const std::string waker = "(sleep 11.5; kill -CONT " + std::to_string(getpid()) + ") &";
  std::signal(SIGSEGV, [](int) {
    mprotect(page, kPage, PROT_READ | PROT_WRITE);
    std::signal(SIGSEGV, SIG_DFL);
    std::ignore = std::system(waker.c_str());
    std::raise(SIGSTOP);
    usleep(300'000);
  });
  mprotect(page, kPage, PROT_READ);
}

class Mutation final : public Library {
 public:
  Mutation(std::unique_ptr<Library> real, std::string bug) : real_(std::move(real)), bug_(std::move(bug)) {}

  Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) override {
    if (bug_ == "fails-everything") return Status(Errc::peer_unreachable);
    if (bug_ == "tries-for-ever" && entry_of(options.context).kind == Kind::send) return Status(Errc::try_again);
    if (data.size_bytes() == 0 && bug_ == "loses-empty-messages") return pretend(to, options, Errc::ok);
    if (options.data || entry_of(options.context).kind != Kind::send) return real_->send(to, tag, data, options);
    if (told_ && strikes("blames-the-old-incarnation")) return Status(Errc::peer_restarted);
    if (strikes("crashes")) std::abort();
    if (strikes("exits")) std::_Exit(0);
    if (strikes("loses-its-record")) std::ignore = std::system("rm -f 0-*.record");
    if (strikes("loses-a-message")) return pretend(to, options, Errc::ok);
    if (strikes("forgets-a-send")) return {};

    Send copy{to, tag, {}, options};
    for (const ConstBytes piece : data.pieces()) copy.bytes.insert(copy.bytes.end(), piece.begin(), piece.end());
    const bool small = copy.bytes.size() <= Limits::inject_bytes;
    if (small && strikes("buffers-sends")) return unreported(copy), pretend(to, options, Errc::ok);
    if (small && strikes("sends-twice")) unreported(copy);
    const bool tiny = copy.bytes.size() < kSmallestPayload;
    if (tiny && strikes("sends-tiny-twice")) unreported(copy);
    if (tiny && !held_ && strikes("reorders-tiny")) return held_ = copy, Status();
    if (small && !held_ && strikes("reorders")) return held_ = copy, Status();
    if (small && (bug_ == "resends-to-new-incarnation" || bug_ == "hides-a-restart")) kept_[options.context] = copy;
    const Status status = real_->send(to, tag, data, options);
    if (held_ && held_->to == to && held_->tag == tag) post(*std::exchange(held_, std::nullopt));
    return status;
  }

  Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) override {
    if (strikes("loses-a-write")) return pretend(to, options, Errc::ok);
    if (entry_of(options.context).kind == Kind::slate_write && strikes("loses-a-tiny-write")) {
      return pretend(to, options, Errc::ok);
    }
    if (data.size_bytes() > kLargePayload && bug_ == "cuts-huge-writes")
      data = data.pieces()[0].first(std::min(data.pieces()[0].size(), kLargePayload));
    return real_->write(to, target, data, options);
  }

  Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) override {
    // Not every incarnation asks for fences, so the record is made to say that one was asked for.
    if (strikes("ignores-fences")) static_cast<Entry*>(options.context)->fenced = true;
    const Kind kind = entry_of(options.context).kind;
    if (kind == Kind::add && strikes("adds-twice")) std::ignore = real_->atomic(to, target, atomic, {});
    if (kind == Kind::shared_add && strikes("loses-an-addition")) return pretend(to, options, Errc::ok);
    Atomic sent = atomic;
    if (bug_ == "compares-unsigned" && atomic.type == AtomicType::i16) sent.type = AtomicType::u16;
    return real_->atomic(to, target, sent, options);
  }

  std::size_t wait(std::span<Completion> out, Duration timeout) override {
    if (std::exchange(stalls_, false)) sleep(11);
    if (inject_buffer_ != nullptr && wall_clock() > pause_due_) {
      pause_at_next_write(inject_buffer_);
      pause_due_ = INT64_MAX;
    }
    for (Completion& done : out.first(real_->wait(out, timeout))) {
      if (done.operation == Operation::remote_write || (done.context != nullptr && tamper(done)))
        ready_.push_back(done);
    }
    for (; !delayed_.empty() && delayed_.front().first <= wall_clock(); delayed_.pop_front()) {
      ready_.push_back(delayed_.front().second);
    }
    std::size_t count = 0;
    for (; count < out.size() && !ready_.empty(); ready_.pop_front()) out[count++] = ready_.front();
    return count;
  }

  void open_annex(Bytes memory, RegionKey key) override {
    real_->close_annex();
    real_->open_annex(memory, key);
  }
  void close_annex() override {
    if (bug_ != "leaves-a-region-open") real_->close_annex();
  }

  Features features() const override {
    Features features = real_->features();
    features.multi_receive = false;
    return features;
  }
  RegionKey key() const override { return real_->key(); }
  Status inject(Peer to, Tag tag, ConstIoVec data, std::optional<std::uint64_t> immediate) override {
    // With two workers, their ranks are 0 and 2.
    if (bug_ == "is-paused-while-filling" && to == Peer(2) && data.size_bytes() != 0)
      inject_buffer_ = data.pieces()[0].data();
    return real_->inject(to, tag, data, immediate);
  }
  Status flush() override { return real_->flush(); }
  Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) override {
    return real_->receive(from, tag, buffer, options);
  }
  Status peek(Peer from, Tag tag, const ReceiveOptions& options) override { return real_->peek(from, tag, options); }
  Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) override {
    return real_->receive_claimed(claim, buffer, options);
  }
  Status discard(Claim claim, const ReceiveOptions& options) override { return real_->discard(claim, options); }
  void cancel(void* context) override { real_->cancel(context); }
  Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) override {
    return real_->read(from, source, buffer, options);
  }
  bool restarted(Peer peer) override { return told_ = real_->restarted(peer); }
  std::optional<PeerEvent> next_event() override {
    if (strikes("invents-events")) return PeerEvent{.reason = Errc::peer_exited, .peer = Peer(0)};
    return bug_ == "hides-events" ? std::nullopt : real_->next_event();
  }
  std::optional<Counts> counts() override {
    std::optional<Counts> counts = real_->counts();
    if (counts && bug_ == "miscounts") ++counts->errors;
    return counts;
  }
  void wind_down() override {
    if (bug_ == "winds-down-slowly") sleep(11);
    real_->wind_down();
  }
  bool close() override {
    if (bug_ == "closes-slowly") sleep(11);
    stalls_ = bug_ == "completes-long-after-close";
    return real_->close();
  }

 private:
  struct Send {
    Peer to;
    Tag tag;
    std::vector<std::byte> bytes;
    SendOptions options;
  };

  /// One chance in a hundred, beginning with the tenth, so that a worker on a busy machine still gets to one.
  bool strikes(std::string_view bug) { return bug == bug_ && (bug == "buffers-sends" || ++chances_ % 100 == 10); }

  void post(Send send) {
    send.options.copy = true;
    std::ignore = real_->send(send.to, send.tag, send.bytes, send.options);
  }

  void unreported(Send send) {
    send.options.context = nullptr;
    post(std::move(send));
  }

  Status pretend(Peer peer, const SendOptions& options, Status status) {
    ready_.push_back({.context = options.context, .peer = peer, .status = status});
    return {};
  }

  /// Returns whether to pass it on now.
  bool tamper(Completion& done) {
    // Again and again, since sends fail at once for as long as the peer is dead.
    if (const auto kept = kept_.find(done.context); kept != kept_.end() && blames_peer(done.status.code())) {
      return post(kept->second), false;
    }
    if (auto kept = kept_.extract(done.context); kept && !failed_) last_sent_ = std::move(kept.mapped());
    // No send need be pending at the moment of the kill, so the last one before it goes to the new incarnation too.
    failed_ |= blames_peer(done.status.code());
    if (failed_ && last_sent_ && done.status.ok()) unreported(*std::exchange(last_sent_, std::nullopt));
    if (bug_ == "calls-silence-death" && blames_peer(done.status.code()))
      done.status = {Errc::peer_exited, done.status.outcome()};
    if (bug_ == "hides-a-restart" && blames_peer(done.status.code())) return false;
    if (bug_ == "reports-death-late" && blames_peer(done.status.code())) {
      const Instant delay = (done.status == Errc::peer_exited ? 11 : 5) * kSecond;
      return delayed_.emplace_back(wall_clock() + delay, done), false;
    }
    if (!done.status.ok()) return true;
    if (strikes("completes-twice")) ready_.push_back(done);
    if (entry_of(done.context).kind == Kind::send && strikes("denies-a-send")) done.status = Errc::session_reset;
    return done.operation != Operation::receive || tamper_with_receive(done);
  }

  bool tamper_with_receive(const Completion& done) {
    const bool tiny = done.size < kSmallestPayload;
    const bool huge = done.size > kLargePayload;
    if (done.size > 0 && (strikes(tiny ? "corrupts-tiny" : "corrupts") || (huge && bug_ == "corrupts-huge"))) {
      done.buffer[done.size - 1] ^= std::byte{1};
    }
    if (bug_ == "overruns-huge" && huge && done.size < kHugePayload) done.buffer[done.size] = std::byte{1};
    if (strikes("writes-late") && last_buffer_ != nullptr) *last_buffer_ = std::byte{1};
    last_buffer_ = done.buffer;
    if (bug_ != "keeps-old-messages" || tiny) return true;
    const auto incarnation = [](const Completion& message) {
      return reinterpret_cast<const Stamp*>(message.buffer)->incarnation;
    };
    if (entry_of(done.context).slot == kEitherSideSlot && old_.try_emplace(done.peer, done).second) return false;
    if (const auto old = old_.find(done.peer); old != old_.end() && incarnation(old->second) < incarnation(done)) {
      delayed_.emplace_back(0, old_.extract(old).mapped());
    }
    return true;
  }

  std::unique_ptr<Library> real_;
  std::string bug_;
  bool stalls_ = false;  ///< In the next `wait`.
  std::uint64_t chances_ = 0;
  std::deque<Completion> ready_;
  std::deque<std::pair<Instant, Completion>> delayed_;
  std::optional<Send> held_, last_sent_;
  bool failed_ = false;
  std::atomic<bool> told_ = false;
  std::map<void*, Send> kept_;
  std::map<Peer, Completion> old_;
  std::byte* last_buffer_ = nullptr;
  const std::byte* inject_buffer_ = nullptr;
  Instant pause_due_ = wall_clock() + 5 * kSecond;
};

}  // namespace

bool is_planted(std::string_view bug) {
  const char* planted = std::getenv("CHAOS_BUG");
  return planted != nullptr && planted == bug;
}

std::unique_ptr<Library> with_planted_bug(std::unique_ptr<Library> real) {
  const char* bug = std::getenv("CHAOS_BUG");
  if (bug == nullptr) return real;
  return std::make_unique<Mutation>(std::move(real), bug);
}

}  // namespace sennit::chaos
