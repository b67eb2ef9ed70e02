// Tries every way to wait or poll in C++ or in C, and prints how each ended (docs/internals/waits.md).
//   waiting_rank c++|c killed     Each waits on a peer of its own, which is killed.
//   waiting_rank c++|c revoked    As a rank of a job of two. Rank 0 waits, and rank 1 revokes an epoch for each way.
#include <fmt/core.h>
#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <thread>

#include "rank_support.hpp"
#include "sennit/group.h"
#include "sennit/sennit.h"
#include "sennit/sennit.hpp"

using namespace sennit;
using namespace std::chrono_literals;
using sennit::test::require;

namespace {

/// So that the wait has usually begun before the fault. It must end in the same way if it has not.
constexpr Duration kHeadStart = 50ms;
constexpr Tag kNeverMatched = 1;

/// The line by which a way says that all is posted, so that the fault may come.
std::function<void()> begin_fault;

template <class Side>
struct Way {
  const char* name;
  std::function<Errc(Side&)> wait;
  bool needs_job = false;
};

void sleep_on(int descriptor) {
  pollfd watched{descriptor, POLLIN, 0};
  require(poll(&watched, 1, -1) == 1, "poll");
}

struct Cpp {
  void send(const SendOptions& options = {}) const {
    endpoint.send(peer, kNeverMatched, {}, options).check();
    begin_fault();
  }
  Request request() const {
    Request made = endpoint.async_send(peer, kNeverMatched, {});
    begin_fault();
    return made;
  }
  /// Calls `wait` with a counter of a send, or else of writes to a region, and says how that counter failed.
  template <class Wait>
  Errc with_counter(bool remote, Wait wait) const {
    Counter counter(domain);
    int word = 0;
    const MemoryRegion region(domain, bytes_of(word), {.write_counter = remote ? &counter : nullptr});
    remote ? begin_fault() : send({.counter = &counter});
    wait(counter);
    return counter.failures().second.code();
  }
  Errc reason_of(const std::optional<PeerEvent>& event) const {
    return event ? event->reason : endpoint.flush(0s).code();
  }

  Domain& domain;
  CompletionQueue& queue;
  Endpoint& endpoint;
  Peer peer;
  Job* job = nullptr;
};

Task<Errc> await(Request request) { co_return (co_await request).status.code(); }

std::vector<Way<Cpp>> cpp_ways() {
  std::vector<Way<Cpp>> ways;
  const auto add = [&](const char* name, std::function<Errc(Cpp&)> wait) { ways.push_back({name, std::move(wait)}); };
  add("queue wait", [](Cpp& self) { return self.send(), self.queue.next()->status.code(); });
  add("queue poll", [](Cpp& self) {
    Completion completion;
    for (self.send(); self.queue.poll({&completion, 1}) == 0;) continue;
    return completion.status.code();
  });
  add("queue descriptor", [](Cpp& self) {
    self.send();
    if (self.queue.prepare_to_sleep()) sleep_on(self.queue.descriptor());
    return self.queue.next(0s).value().status.code();
  });
  add("request wait", [](Cpp& self) { return self.request().wait().status.code(); });
  add("request test", [](Cpp& self) {
    Request request = self.request();
    while (!request.test()) continue;
    return request.wait(0s).status.code();
  });
  add("wait_all", [](Cpp& self) {
    Request requests[] = {Request(), self.request()};
    return wait_all(requests).status.code();
  });
  add("wait_any", [](Cpp& self) {
    Request requests[] = {Request(), self.request()};
    return requests[wait_any(requests).value()].wait(0s).status.code();
  });
  add("co_await", [](Cpp& self) { return await(self.request()).get(); });
  add("watch", [](Cpp& self) {
    Request watch = self.endpoint.async_watch(self.peer);
    self.endpoint.inject(self.peer, kNeverMatched, {}).check();
    return begin_fault(), watch.wait().status.code();
  });
  add("flush", [](Cpp& self) {
    self.endpoint.inject(self.peer, kNeverMatched, {}).check();
    return begin_fault(), self.endpoint.flush().code();
  });
  add("event wait", [](Cpp& self) { return self.send(), self.reason_of(self.endpoint.next_event(kForever)); });
  add("event descriptor", [](Cpp& self) {
    self.send();
    sleep_on(self.endpoint.event_descriptor());
    return self.reason_of(self.endpoint.next_event());
  });
  for (const bool remote : {false, true}) {
    const auto add_counter = [&](const char* name, void (*wait)(Counter&)) {
      ways.push_back({name, [=](Cpp& self) { return self.with_counter(remote, wait); }, remote});
    };
    add_counter("counter wait", [](Counter& counter) { require(!counter.wait(1).ok(), "a failure"); });
    add_counter("counter poll", [](Counter& counter) {
      while (counter.errors() == 0) continue;
    });
    add_counter("counter descriptor", [](Counter& counter) { sleep_on(counter.descriptor()); });
  }
  const auto add_for_job = [&](const char* name, std::function<Errc(Cpp&)> wait) {
    ways.push_back({name, std::move(wait), true});
  };
  add_for_job("idle queue", [](Cpp& self) { return begin_fault(), self.queue.next()->status.code(); });
  add_for_job("counter of the endpoint, twice", [](Cpp& self) {
    Counter counter(self.domain);
    self.endpoint.count_remote_accesses(&counter, nullptr);
    begin_fault();
    require(counter.wait(1) == Errc::revoked, "the first wait");
    return counter.wait(1).code();
  });
  add_for_job("collective", [](Cpp& self) { return begin_fault(), self.job->world().barrier(), Errc::ok; });
  add_for_job("collective request",
              [](Cpp& self) { return begin_fault(), self.job->world().async_barrier().wait().status.code(); });
  add_for_job("finish", [](Cpp& self) { return begin_fault(), self.job->finish(), Errc::ok; });
  return ways;
}

struct C {
  void send(const sennit_options& options = {}) const {
    require(sennit_send_with(endpoint, peer, kNeverMatched, nullptr, 0, &options) == SENNIT_OK, "a send");
    begin_fault();
  }
  template <class Wait>
  int with_counter(bool remote, Wait wait) const {
    sennit_counter* counter = nullptr;
    require(sennit_counter_open(endpoint, &counter) == SENNIT_OK, "a counter");
    if (remote) require(sennit_count_remote_accesses(endpoint, nullptr, counter) == SENNIT_OK, "counting");
    remote ? begin_fault() : send({.counter = counter});
    const int error = wait(counter);
    sennit_counter_close(counter);
    return error;
  }

  sennit_endpoint* endpoint = nullptr;
  int peer = 1;
  sennit_request* request = nullptr;
  sennit_completion completion{};
  sennit_event event{};
};

std::vector<Way<C>> c_ways() {
  std::vector<Way<C>> ways;
  const auto add = [&](const char* name, std::function<int(C&)> wait, bool needs_job = false) {
    ways.push_back({name, [wait = std::move(wait)](C& self) { return static_cast<Errc>(wait(self)); }, needs_job});
  };
  add("next", [](C& self) { return self.send(), sennit_next(self.endpoint, nullptr, SENNIT_FOREVER); });
  add("queue poll", [](C& self) {
    for (self.send(); sennit_wait(self.endpoint, &self.completion, 1, 0) == 0;) continue;
    return self.completion.error;
  });
  add("queue descriptor", [](C& self) {
    return self.send(), sleep_on(sennit_descriptor(self.endpoint)), sennit_next(self.endpoint, nullptr, 0);
  });
  add("request wait", [](C& self) {
    return self.send({.request = &self.request}), sennit_request_wait(&self.request, nullptr, SENNIT_FOREVER);
  });
  add("wait_all in slices", [](C& self) {
    int error = SENNIT_TIMED_OUT;
    self.send({.request = &self.request});
    while (error == SENNIT_TIMED_OUT) error = sennit_request_wait_all(&self.request, 1, nullptr, 0.001);
    return error;
  });
  add("wait_any", [](C& self) {
    int index = -1;
    self.send({.request = &self.request});
    return sennit_request_wait_any(&self.request, 1, &index, nullptr, SENNIT_FOREVER);
  });
  add("flush", [](C& self) {
    require(sennit_inject(self.endpoint, self.peer, kNeverMatched, nullptr, 0) == SENNIT_OK, "an inject");
    return begin_fault(), sennit_flush(self.endpoint, SENNIT_FOREVER);
  });
  for (const bool by_descriptor : {false, true}) {
    add(by_descriptor ? "event descriptor" : "event wait", [=](C& self) {
      self.send();
      if (by_descriptor) sleep_on(sennit_event_descriptor(self.endpoint));
      const int error = sennit_next_event(self.endpoint, &self.event, by_descriptor ? 0 : SENNIT_FOREVER);
      return error == SENNIT_OK ? self.event.reason : error;
    });
  }
  for (const bool remote : {false, true}) {
    const auto add_counter = [&](const char* name, int (*wait)(sennit_counter*)) {
      add(name, [=](C& self) { return self.with_counter(remote, wait); }, remote);
    };
    add_counter("counter wait",
                [](sennit_counter* counter) { return sennit_counter_wait(counter, 1, SENNIT_FOREVER); });
    add_counter("counter descriptor", [](sennit_counter* counter) {
      return sleep_on(sennit_counter_descriptor(counter)), sennit_counter_wait(counter, 1, 0);
    });
  }
  add("collective", [](C& self) { return begin_fault(), sennit_barrier(self.endpoint); }, true);
  add("finish", [](C& self) { return begin_fault(), sennit_finish(self.endpoint); }, true);
  return ways;
}

template <class Side>
void try_way(const Way<Side>& way, Side side) {
  Errc code = Errc::ok;
  try {
    code = way.wait(side);
  } catch (const Error& error) {
    code = error.code();
  }
  fmt::print("{}: {}\n", way.name, name(code));
  std::fflush(stdout);
}

struct Node {
  Fabric fabric{Settings::from_environment()};
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Endpoint endpoint{domain, peers, queue};
};

/// Forks a peer that dies soon after it has been sent a message, and calls `wait(its address)`.
void with_doomed_peer(const std::function<void(const Address&)>& wait) {
  int line[2];
  require(pipe(line) == 0, "a pipe");
  Address address;
  if (fork() == 0) {
    Node node;
    address = node.endpoint.address();
    require(write(line[1], &address, sizeof address) == sizeof address, "telling the address");
    while (!node.endpoint.async_peek(kAnyPeer, kNeverMatched).wait().status.ok()) std::this_thread::sleep_for(1ms);
    std::this_thread::sleep_for(kHeadStart);
    std::raise(SIGKILL);
  }
  require(read(line[0], &address, sizeof address) == sizeof address, "hearing the address");
  begin_fault = [] {};
  wait(address);
  ::wait(nullptr);
}

void kill_in_cpp() {
  for (const Way<Cpp>& way : cpp_ways()) {
    if (way.needs_job) continue;
    with_doomed_peer([&](const Address& address) {
      Node node;
      try_way(way, {node.domain, node.queue, node.endpoint, node.peers.insert(address)});
    });
  }
}

void kill_in_c() {
  for (const Way<C>& way : c_ways()) {
    if (way.needs_job) continue;
    with_doomed_peer([&](const Address& address) {
      C side;
      const auto theirs = std::bit_cast<sennit_address>(address);
      require(sennit_open(&side.endpoint, nullptr, nullptr) == SENNIT_OK, "an endpoint");
      require(sennit_insert(side.endpoint, &theirs, &side.peer) == SENNIT_OK, "a peer");
      try_way(way, side);
      sennit_close(side.endpoint);
    });
  }
}

constexpr Tag kGo = 2;

void revoke_in_cpp() {
  Job job = Job::join({.survive = true});
  Counter lasting(job.domain());
  int word = 0;
  const MemoryRegion region(job.domain(), bytes_of(word), {.write_counter = &lasting});
  begin_fault = [&] { job.endpoint().async_send(Peer(1), kGo, {}).detach(); };
  for (const Way<Cpp>& way : cpp_ways()) {
    if (job.rank() == 0) {
      require(lasting.wait(1, 0s) == Errc::timed_out, "that a counter forgets the last revocation");
      try_way(way, {job.domain(), job.queue(), job.endpoint(), Peer(1), &job});
    } else {
      job.endpoint().async_receive(Peer(0), kGo, {}).wait().check();
      std::this_thread::sleep_for(kHeadStart);
      job.revoke();
    }
    job.recover();
  }
  job.finish();
}

void revoke_in_c() {
  sennit_job* job = nullptr;
  require(sennit_join_surviving(&job, 60) == SENNIT_OK, "joining");
  const sennit_options quiet{.flags = SENNIT_QUIET};
  begin_fault = [&] { require(sennit_send_with(job, 1, kGo, nullptr, 0, &quiet) == SENNIT_OK, "the signal"); };
  for (const Way<C>& way : c_ways()) {
    if (sennit_rank(job) == 0) {
      try_way(way, {job});
    } else {
      require(sennit_receive(job, 0, kGo, 0, nullptr, 0, nullptr) == SENNIT_OK, "a receive");
      require(sennit_next(job, nullptr, SENNIT_FOREVER) == SENNIT_OK, "the signal");
      std::this_thread::sleep_for(kHeadStart);
      sennit_revoke(job);
    }
    int lost = 0;
    require(sennit_recover(job, SENNIT_FOREVER, nullptr, &lost) == SENNIT_OK, "a recovery");
  }
  require(sennit_finish(job) == SENNIT_OK, "finishing");
  sennit_leave(job);
}

}  // namespace

int main(int /*count*/, char** arguments) try {
  const bool in_c = arguments[1] == std::string("c");
  if (arguments[2] == std::string("killed")) {
    in_c ? kill_in_c() : kill_in_cpp();
  } else {
    in_c ? revoke_in_c() : revoke_in_cpp();
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
