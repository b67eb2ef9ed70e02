#include "awaitable.hpp"

namespace sennit::python {
namespace {

// Longer than a round trip in any cluster. A holder that is paused makes each poll take so long.
constexpr Duration kLongestWaitForHolders = std::chrono::milliseconds(100);

class AwaitedOperation : public Awaitable {
 public:
  AwaitedOperation(EndpointHandle& owner, Requests::Handle operation)
      : Awaitable(owner), operation_(std::move(operation)) {}

  bool look() override { return operation_->completion.has_value(); }
  const std::optional<Completion>& result() const override { return operation_->completion; }
  Requests::Topic topic() const override { return operation_.get(); }

 protected:
  Requests::Handle operation_;
};

class AwaitedWatch final : public AwaitedOperation {
 public:
  using AwaitedOperation::AwaitedOperation;
  ~AwaitedWatch() override {
    if (is_posted() && owner().endpoint().withdraw(operation_.get())) owner().requests.forget(*operation_);
  }

  bool cancel() override {
    owner().queue();
    return is_posted() && owner().endpoint().cancel(operation_.get());
  }

 private:
  bool is_posted() { return !operation_->completion && !owner().inherited() && !owner().in_recover; }
};

class AwaitedReceive final : public Awaitable {
 public:
  AwaitedReceive(EndpointHandle& owner, std::shared_ptr<Receive> receive)
      : Awaitable(owner), receive_(std::move(receive)) {}
  ~AwaitedReceive() override {
    if (owner().inherited()) return;
    owner().receives.drop(*receive_);
    owner().requests.release_garbage();
  }

  bool look() override { return look_in_loop(0); }
  const std::optional<Completion>& result() const override { return receive_->result; }
  void accept() override {
    if (owner().inherited()) return;
    owner().receives.accept(*receive_);
    owner().requests.release_garbage();
  }
  bool cancel() override {
    owner().queue();
    const bool canceled = owner().receives.cancel(*receive_);
    owner().requests.release_garbage();
    return canceled;
  }
  Requests::Topic topic() const override { return static_cast<PendingOperation*>(receive_.get()); }

  bool wait(Duration timeout) override {
    if (owner().requests.wait(timeout, [this] { return look(); })) return true;
    if (receive_->waits != 1 || receive_->keep_posted || receive_->returning) return false;
    if (is_too_late_to_give_up()) return true;
    if (receive_->waits == 1) give_up();
    return false;
  }
  bool done() override {
    if (receive_->keeps_turn()) receive_->checker = std::this_thread::get_id();
    return Awaitable::done();
  }
  void begin_wait() override {
    ++receive_->waits;
    if (receive_->keeps_turn()) receive_->waiter = std::this_thread::get_id();
  }
  void end_wait() override {
    if (--receive_->waits != 0 || owner().inherited()) return;
    owner().receives.retract(*receive_);
    receive_->waiter.reset();
    if (!receive_->keep_posted || is_unseen_look()) give_up();
  }
  void stop_expecting_wait() override {
    if (receive_->waits != 0 || owner().inherited()) return;
    receive_->waiter.reset();
    owner().receives.wake_followers(*receive_);
  }
  void resume() override {
    if (receive_->result) return;
    owner().queue();
    if (receive_->stage == Receive::Stage::withdrawn) owner().receives.enter(*receive_);
    if (is_posted()) owner().requests.record_now();
  }
  bool look_in_loop(std::uint64_t loop) override {
    if (!receive_->result) owner().queue();  // Throws in a forked child.
    const bool ended = owner().receives.look(*receive_, loop);
    owner().requests.release_garbage();
    return ended;
  }
  bool is_delayed() const override { return receive_->delay.has_value(); }
  std::unique_ptr<Awaitable> ask_holders() override {
    if (receive_->waits != 1 || receive_->keep_posted || owner().inherited() || !is_posted()) return nullptr;
    Requests& requests = owner().requests;
    requests.record_now();  // If it has matched, the peek could use up the report of a later message that was lost.
    if (!is_posted()) return nullptr;
    const auto [source, tag, ignore] = receive_->pattern;
    const auto peek = std::make_shared<PendingOperation>();
    requests.expect(peek);
    if (!owner().endpoint().peek(source, tag, PeekAction::look, {.context = peek.get(), .ignore = ignore}).ok()) {
      requests.forget(*peek);
      return nullptr;
    }
    requests.record_now();
    return peek->completion ? nullptr : await_operation(owner(), peek);
  }
  bool is_landing() const override {
    return receive_->returning && receive_->stage == Receive::Stage::landing && !receive_->spare && receive_->buffer &&
           !owner().inherited();
  }
  bool is_passed_around() const override { return owner().receives.is_passed_around(*receive_); }
  void close() override {
    if (receive_->waits == 0) give_up();
    await_landing();
  }

 private:
  /// For a wait that has timed out. If the receive has matched, this waits for the rest of its message, and shows it.
  bool is_too_late_to_give_up() {
    if (const std::unique_ptr<Awaitable> answers = ask_holders()) {
      owner().requests.wait(kLongestWaitForHolders, [&] { return answers->look() || !is_posted(); });
    }
    owner().receives.stop_matching(*receive_);
    owner().requests.wait(kForever, [&] { return receive_->stage != Receive::Stage::landing; });
    return look();
  }
  /// A peek that only looks stays posted only while it awaits holders, since it can take the report of a lost message.
  bool is_unseen_look() {
    if (receive_->kind != Receive::Kind::looking_peek || receive_->result) return false;
    if (is_posted()) owner().requests.record_now();
    return !is_posted();
  }
  bool is_posted() const {
    return receive_->stage == Receive::Stage::posted && receive_->epoch == owner().requests.epoch();
  }
  void give_up() {
    if (owner().inherited()) return;
    owner().receives.give_up(*receive_);
    owner().requests.release_garbage();
  }

  std::shared_ptr<Receive> receive_;
};

class AwaitedWrite final : public Awaitable {
 public:
  using Awaitable::Awaitable;

  bool look() override {
    if (result_) return true;
    std::deque<Completion>& writes = owner().requests.writes();
    if (epoch_ != owner().requests.epoch()) {
      fail(owner().requests.revocation());
    } else if (!writes.empty()) {
      if (is_delayed()) return false;
      result_ = writes.front();
      writes.pop_front();
      owner().requests.write_offer = offer_ = std::make_shared<Requests::WriteOffer>();
    } else if (const Status health = owner().health(); !health.ok()) {
      fail(health == Errc::closed ? Errc::canceled : health);
    }
    return result_.has_value();
  }
  bool look_in_loop(std::uint64_t loop) override { return !is_behind_transit(loop) && look(); }
  bool is_behind_transit(std::uint64_t loop) const override {
    return !result_ && owner().in_transit.contains({loop, {}, 0});
  }
  const std::optional<Completion>& result() const override { return result_; }
  void accept() override {
    if (std::exchange(offer_, nullptr) && !owner().inherited() && !owner().requests.writes().empty()) {
      owner().requests.wake(topic());
    }
  }
  void begin_wait() override { ++waits_; }
  void end_wait() override {
    if (--waits_ != 0 || !offer_ || epoch_ != owner().requests.epoch()) return;
    owner().requests.writes().push_front(std::exchange(result_, std::nullopt).value());
    accept();
  }
  bool is_delayed() const override {
    const auto offer = owner().requests.write_offer.lock();
    return offer && offer->thread != std::this_thread::get_id() &&
           std::chrono::steady_clock::now() - offer->since < owner().settings().peer_timeout;
  }
  bool cancel() override {
    if (result_) return false;
    fail(Errc::canceled);
    owner().requests.wake(topic());
    return true;
  }
  Requests::Topic topic() const override { return &owner().requests.writes(); }

 private:
  void fail(Status status) { result_ = {.status = status, .operation = Operation::remote_write}; }

  std::uint32_t epoch_ = owner().requests.epoch();
  std::optional<Completion> result_;
  std::shared_ptr<Requests::WriteOffer> offer_;  ///< Set until `result_` is accepted.
  int waits_ = 0;
};

/// Ends a wait that will give its result to the program, or else one that may block until it has given up.
void finish_wait(Awaitable& awaited, bool has_result) {
  if (has_result) awaited.accept();
  awaited.end_wait();
  awaited.await_landing();
}

std::optional<Completion> completion_of(const Awaitable& awaited) {
  const std::optional<Completion>& result = awaited.result();
  return result ? std::optional(awaited.owner().with_present_number(*result)) : std::nullopt;
}

bool wait_seconds(Awaitable& awaited, double timeout) { return awaited.wait(timeout_from_seconds(timeout)); }

void subscribe(Awaitable& awaited, std::shared_ptr<Alarm> alarm, Alarm::Token token) {
  awaited.owner().requests.subscribe(awaited.topic(), std::move(alarm), token);
}

void unsubscribe(Awaitable& awaited, Alarm::Token token) {
  awaited.owner().requests.unsubscribe(awaited.topic(), token);
}

}  // namespace

bool Awaitable::poll(Duration timeout) {
  return owner_.requests.wait(timeout, [this] { return look(); });
}

std::unique_ptr<ResultsInTransit::Transit> Awaitable::begin_transit(std::uint64_t loop) const {
  const Completion& shown = result().value();
  using Key = ResultsInTransit::Key;
  const Key key = shown.operation == Operation::remote_write ? Key(loop, {}, 0) : Key(loop, shown.address, shown.tag);
  return std::make_unique<ResultsInTransit::Transit>(owner_.in_transit, key);
}

bool Awaitable::done() {
  if (!poll(Duration::zero())) return false;
  accept();
  return true;
}

void Awaitable::await_landing() {
  while (is_landing()) owner_.requests.take_or_follow(kSignalCheckPeriod);
}

std::unique_ptr<Awaitable> await_operation(EndpointHandle& owner, Requests::Handle operation) {
  return std::make_unique<AwaitedOperation>(owner, std::move(operation));
}

std::unique_ptr<Awaitable> await_watch(EndpointHandle& owner, Requests::Handle watch) {
  return std::make_unique<AwaitedWatch>(owner, std::move(watch));
}

std::unique_ptr<Awaitable> await_receive(EndpointHandle& owner, std::shared_ptr<Receive> receive, bool keep_posted) {
  owner.requests.prepare_to_post();
  receive->epoch = owner.requests.epoch();
  receive->keep_posted = keep_posted;
  if (receive->task != 0 && receive->keeps_turn()) receive->waiter = std::this_thread::get_id();
  auto awaited = std::make_unique<AwaitedReceive>(owner, receive);
  owner.receives.enter(*receive);
  return awaited;
}

std::unique_ptr<Awaitable> await_write(EndpointHandle& owner) {
  owner.requests.prepare_to_post();
  const InUse use(owner);
  if (owner.requests.writes().empty()) owner.health().check();
  return std::make_unique<AwaitedWrite>(owner);
}

void define_requests(py::module_& module) {
  module.attr("LONGEST_WAIT_FOR_HOLDERS") = std::chrono::duration<double>(kLongestWaitForHolders).count();
  py::class_<Alarm, std::shared_ptr<Alarm>>(module, "Alarm")
      .def(py::init<>())
      .def("descriptor", &Alarm::descriptor)
      .def("first", &Alarm::first)
      .def("pop", &Alarm::pop);
  py::class_<ResultsInTransit::Transit>(module, "Transit").def("end", &ResultsInTransit::Transit::end);
  const py::handle request = DirectClass<AwaitableInPython>::define(module, "sennit._core.Request", "An operation.");
  const auto begin_transit = [](const Awaitable& self, std::uint64_t loop) { return self.begin_transit(loop); };
  request.attr("begin_transit") = py::cpp_function(begin_transit, py::is_method(request), py::keep_alive<0, 1>());
  DirectMembers(request)
      .getter<&completion_of>("completion")
      .method<&Awaitable::resume>("resume")
      .method<&Awaitable::look_in_loop>("look")
      .method<&Awaitable::is_behind_transit>("is_behind_transit")
      .method<&Awaitable::is_delayed>("is_delayed")
      .method<&Awaitable::ask_holders>("ask_holders")
      // Python runs a signal's handler after a call, but not after an attribute has been read or set.
      .getter<&Awaitable::done>("done")
      .setter<&finish_wait>("wait_has_result")
      .method<&wait_seconds>("wait")
      .method<&Awaitable::cancel>("cancel")
      .method<&Awaitable::close>("close")
      .method<&Awaitable::begin_wait>("begin_wait")
      .method<&Awaitable::end_wait>("end_wait")
      .method<&Awaitable::stop_expecting_wait>("stop_expecting_wait")
      .method<&Awaitable::is_passed_around>("is_passed_around")
      .method<&Awaitable::is_landing>("is_landing")
      .method<&subscribe>("subscribe")
      .method<&unsubscribe>("unsubscribe");
}

}  // namespace sennit::python
