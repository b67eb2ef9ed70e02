// Stands in for NCCL's proxy thread, with no GPU: proxy PLUG-IN VERSION RANK ENDING
// Two ranks exchange messages on two channels and check every byte. Handles pass through the current folder.
// Then, by ENDING, they `close`; or rank 1 is sent `stop` or `kill`; or rank 0 does an `abort`, or posts a `short`
// receive. With `stop_early` or `kill_early`, rank 1 is lost before it connects, and rank 0 waits for the file `lost`.
// With `exit`, both wait for that file, and rank 1 receives a last message and exits without closing.
// With `_exit`, it runs no exit handlers either. `kill_sender` is `kill_early` with a rank 0 that only accepts.
#include <dlfcn.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <deque>
#include <fstream>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "bindings/nccl/abi.hpp"

namespace {

using namespace sennit::nccl;
using namespace std::chrono_literals;
using AnyCall = void (*)();
using Clock = std::chrono::steady_clock;

Table<AnyCall, AnyCall, AnyCall, AnyCall, AnyCall, AnyCall>* net;
int version, rank;
void* context;
Clock::time_point began = Clock::now();

double seconds() { return std::chrono::duration<double>(Clock::now() - began).count(); }

void check(Result result) {
  if (result == Result::success) return;
  std::printf("error %d after %.2f s\n", static_cast<int>(result), seconds());
  _exit(3);
}

void demand(bool condition, const char* what) {
  if (condition) return;
  std::printf("WRONG: %s\n", what);
  _exit(1);
}

template <class... Arguments>
void call(AnyCall function, Arguments... arguments) {
  check(reinterpret_cast<Result (*)(Arguments...)>(function)(arguments...));
}

void print(int, unsigned long, const char*, int, const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  std::vprintf(format, arguments);
  va_end(arguments);
  std::puts("");
}

bool is_done(void* request, int* size = nullptr) {
  int done = 0;
  check(net->test(request, &done, size));
  return done != 0;
}

struct Channel {
  /// Rank 1 gets `signal`, unless that is 0, before it connects.
  explicit Channel(int number, int signal = 0, bool connects = true) {
    const auto file = [&](int of) { return "handle." + std::to_string(2 * of + number); };
    char handle[kHandleBytes] = {};
    void* listener = nullptr;
    version < 11 ? call(net->listen, 0, handle, &listener) : call(net->listen, context, 0, handle, &listener);
    std::ofstream(file(rank)).write(handle, sizeof handle);
    while (!std::ifstream(file(1 - rank)).read(handle, sizeof handle)) std::this_thread::sleep_for(1ms);
    if (rank == 1 && signal != 0) {
      std::puts("leaving");
      std::raise(signal);
    }
    while (signal != 0 && !std::ifstream("lost")) std::this_thread::sleep_for(1ms);
    began = Clock::now();
    if (connects) {
      if (version == 9) call(net->connect, 0, handle, &out, nullptr);
      if (version == 10) call(net->connect, 0, nullptr, handle, &out, nullptr);
      if (version >= 11) call(net->connect, context, 0, handle, &out, nullptr);
    }
    while (in == nullptr) check(net->accept(listener, &in, nullptr));
    check(net->close_listener(listener));
    check(net->register_memory(in, landing.data(), landing.size(), kHostMemory, &region));
  }

  void* send(char* data, std::size_t size) const {
    void* request = nullptr;
    version == 9 ? call(net->send, out, data, size, 0, nullptr, &request)
                 : call(net->send, out, data, size, 0, nullptr, nullptr, &request);
    return request;
  }

  void* receive(char* data, std::size_t size, bool is_watched = false) {
    void* request = reinterpret_cast<void*>(is_watched ? kBufferIsWatched : 0);
    int tag = 0;
    version == 9 ? call(net->receive, in, 1, &data, &size, &tag, &region, &request)
                 : call(net->receive, in, 1, &data, &size, &tag, &region, nullptr, &request);
    return request;
  }

  void *out = nullptr, *in = nullptr, *region = nullptr;
  std::vector<char> landing = std::vector<char>(8 << 20);
};

struct Phase {
  const char* name;
  std::size_t size, depth, count;
  bool is_watched;
};

/// Message i of a phase is the pattern from its byte i on. Receives are a little longer than their messages.
struct Exchange {
  bool advance() {
    const std::size_t room = phase.size + 8;
    const auto slot = [&](std::size_t index) { return &channel.landing[index % phase.depth * room]; };
    const std::size_t limit = std::min(phase.count, received + phase.depth);
    if (const std::size_t next = received + receives.size(); next < limit) {
      receives.push_back(channel.receive(slot(next), room, phase.is_watched));
    }
    if (posted < limit) sends.push_back(channel.send(pattern + posted++, phase.size));
    if (!sends.empty() && is_done(sends.front())) sends.pop_front();
    if (int size = 0; !receives.empty() && is_done(receives.front(), &size)) {
      demand(size == static_cast<int>(phase.size), "a size");
      demand(std::memcmp(slot(received), pattern + received, phase.size) == 0, "bytes");
      receives.pop_front();
      ++received;
    }
    return received < phase.count || posted < phase.count || !sends.empty();
  }

  Channel& channel;
  const Phase& phase;
  char* pattern;
  std::size_t posted = 0, received = 0;
  std::deque<void*> sends{}, receives{};
};

void exchange(Channel& first, Channel& second, const Phase& phase) {
  std::vector<char> pattern(phase.size + 2 * phase.count);
  std::ranges::generate(pattern, std::minstd_rand(phase.size + 1));
  Exchange one{first, phase, pattern.data()}, other{second, phase, pattern.data() + phase.count};
  began = Clock::now();
  for (bool goes_on = true; goes_on; std::this_thread::yield()) {
    goes_on = one.advance();
    goes_on |= other.advance();
  }
  if (rank == 0) std::printf("%s: %.1f ms\n", phase.name, seconds() * 1e3);
}

/// As `ncclCommAbort`: the memory is taken back while a message is on its way to it, and a send is never matched.
void abort_amid_transfers(Channel& channel) {
  std::vector<char> data(channel.landing.size(), 1);
  if (rank == 1) {
    std::this_thread::sleep_for(100ms);
    for (void* request = channel.send(data.data(), data.size()); !is_done(request);) std::this_thread::yield();
    demand(false, "a send that nobody received has succeeded");
  }
  channel.receive(channel.landing.data(), channel.landing.size());
  channel.send(data.data(), data.size());
  check(net->deregister_memory(channel.in, std::exchange(channel.region, nullptr)));
  std::ranges::fill(channel.landing, 0);
  std::this_thread::sleep_for(500ms);
  demand(std::ranges::count(channel.landing, 1) == 0, "memory was written after it was taken back");
  check(net->close_sender(std::exchange(channel.out, nullptr)));
}

}  // namespace

int main(int, char** argv) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  void* library = dlopen(argv[1], RTLD_NOW);
  demand(library != nullptr, "the plug-in does not load");
  net = static_cast<decltype(net)>(dlsym(library, (std::string("ncclNetPlugin_v") + argv[2]).c_str()));
  version = std::stoi(argv[2]);
  rank = std::stoi(argv[3]);
  const std::string ending = argv[4];
  if (version == 9) call(net->init, print);
  if (version == 10) call(net->init, print, nullptr);
  if (version >= 11) call(net->init, &context, std::uint64_t{1}, nullptr, print, nullptr);

  const int early_signal = ending == "stop_early" ? SIGSTOP : ending.starts_with("kill_") ? SIGKILL : 0;
  Channel first(0, early_signal, ending != "kill_sender"), second(1);
  const Phase bulk{"256 MiB each way", 1 << 20, 4, 128, false};
  for (const Phase& phase : {Phase{"nothing", 0, 2, 10, false},
                             {"1,000 small steps", 16, 1, 1000, true},
                             {"watched", 40'000, 8, 100, true},
                             bulk}) {
    exchange(first, second, phase);
  }
  if (ending == "abort") abort_amid_transfers(first);
  if (ending == "short") {
    void* request = rank == 0 ? first.receive(first.landing.data(), 8) : first.send(first.landing.data(), 64);
    while (!is_done(request)) std::this_thread::yield();
  }
  if (ending.ends_with("exit")) {
    std::puts("ready");
    while (!std::ifstream("lost")) std::this_thread::sleep_for(1ms);
    void* request = rank == 1 ? first.receive(first.landing.data(), 8) : first.send(first.landing.data(), 8);
    while (!is_done(request)) std::this_thread::yield();
    if (rank == 1) {
      std::puts("leaving");
      if (ending == "_exit") _exit(0);
      return 0;
    }
  }
  if (ending == "stop" || ending == "kill") {
    if (rank == 1) std::raise(ending == "stop" ? SIGSTOP : SIGKILL);
    exchange(first, second, bulk);
  }
  for (Channel* channel : {&first, &second}) {
    check(net->deregister_memory(channel->in, channel->region));
    check(net->close_sender(channel->out));
    check(net->close_receiver(channel->in));
  }
  if (version >= 11) check(net->finalize(context));
  std::puts("exact");
}
