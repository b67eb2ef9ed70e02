// What the libfabric plug-in adds to a small message's latency. Two processes play the same ping-pong through the
// native interface and through libfabric, turn and turn about, so that both see the same cores in the same state.
//
//   FI_PROVIDER_PATH=build/lib build/bin/plugin-latency [CORE CORE]
#include <fmt/format.h>
#include <rdma/fi_tagged.h>
#include <sched.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/file_descriptor.hpp"
#include "fabric_endpoint.hpp"
#include "sennit/endpoint.hpp"

namespace {

using namespace sennit::bench;

constexpr int kRounds = 101;
constexpr int kTrips = 10'000;

template <class Name>
Name exchange(int socket, Name name) {
  if (write(socket, &name, sizeof(name)) != sizeof(name) || read(socket, &name, sizeof(name)) != sizeof(name)) {
    throw std::runtime_error("the other process has gone");
  }
  return name;
}

class Native {
 public:
  explicit Native(int socket) : peer_(peers_.insert(exchange(socket, endpoint_.address()))) {}

  void receive() { endpoint_.receive(peer_, 0, sennit::bytes_of(in_)).check(); }
  void send() { endpoint_.send(peer_, 0, sennit::bytes_of(out_)).check(); }
  void inject() { endpoint_.inject(peer_, 0, sennit::bytes_of(out_)).check(); }
  std::size_t poll() { return queue_.poll(completions_); }

 private:
  sennit::Fabric fabric_;
  sennit::Domain domain_{fabric_};
  sennit::AddressVector peers_{domain_};
  sennit::CompletionQueue queue_{domain_};
  sennit::Endpoint endpoint_{domain_, peers_, queue_};
  sennit::Peer peer_;
  std::array<sennit::Completion, 8> completions_;
  std::uint64_t in_ = 0;
  const std::uint64_t out_ = 0;
};

class ThroughPlugin {
 public:
  explicit ThroughPlugin(int socket) { endpoint_.insert(exchange(socket, endpoint_.name()).data()); }

  void receive() { must(fi_trecv(endpoint_.get(), &in_, sizeof(in_), nullptr, kPeer, 0, 0, nullptr), "fi_trecv"); }
  void send() { must(fi_tsend(endpoint_.get(), &out_, sizeof(out_), nullptr, kPeer, 0, nullptr), "fi_tsend"); }
  void inject() { must(fi_tinject(endpoint_.get(), &out_, sizeof(out_), kPeer, 0), "fi_tinject"); }
  std::size_t poll() {
    const ssize_t count = fi_cq_read(endpoint_.queue(), entries_.data(), entries_.size());
    return count == -FI_EAGAIN ? 0 : must(count, "fi_cq_read");
  }

 private:
  static constexpr fi_addr_t kPeer = 0;

  FabricEndpoint endpoint_{*hints_for(FI_TAGGED | FI_DIRECTED_RECV, "sennit"), {.format = FI_CQ_FORMAT_TAGGED}, 1};
  std::array<fi_cq_tagged_entry, 8> entries_;
  std::uint64_t in_ = 0;
  const std::uint64_t out_ = 0;
};

/// Nanoseconds one way, on a fresh endpoint: where a session's memory happens to lie matters as much as the plug-in.
template <class Library>
double one_way_ns(int socket, bool serves, bool injects) {
  Library library(socket);
  std::ptrdiff_t owed = 0;
  const auto hit = [&] { injects ? library.inject() : (library.send(), void(++owed)); };
  const auto settle = [&] {
    while (owed > 0) owed -= library.poll();
  };
  const auto play = [&](int trips) {
    for (int trip = 0; trip < trips; ++trip) {
      if (serves) hit();
      library.receive();
      ++owed;
      settle();
      if (!serves) hit();
    }
  };
  play(kTrips / 10);
  const auto start = std::chrono::steady_clock::now();
  play(kTrips);
  const std::chrono::duration<double, std::nano> elapsed = std::chrono::steady_clock::now() - start;
  settle();
  return elapsed.count() / kTrips / 2;
}

std::string quartiles(std::vector<double> values) {
  std::ranges::sort(values);
  return fmt::format("{:.0f} ns ({:.0f} to {:.0f})", values[values.size() / 2], values[values.size() / 4],
                     values[values.size() * 3 / 4]);
}

void compare(int socket, bool serves, bool injects) {
  std::vector<double> native, plugin, added;
  for (int round = 0; round < kRounds; ++round) {
    native.push_back(one_way_ns<Native>(socket, serves, injects));
    plugin.push_back(one_way_ns<ThroughPlugin>(socket, serves, injects));
    added.push_back(plugin.back() - native.back());
  }
  if (!serves) return;
  fmt::print("{:6}  native {}  plug-in {}  added {}\n", injects ? "inject" : "send", quartiles(native),
             quartiles(plugin), quartiles(added));
}

void pin_to(int core) {
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  if (sched_setaffinity(0, sizeof(cores), &cores) != 0) sennit::throw_system_error("run on that core");
}

}  // namespace

int main(int argc, char** argv) try {
  int sockets[2];
  if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) != 0) sennit::throw_system_error("make a socket pair");
  const bool serves = fork() != 0;
  close(sockets[!serves]);
  if (argc == 3) pin_to(std::stoi(argv[serves ? 1 : 2]));
  if (serves) fmt::print("8 bytes, one way: medians and quartiles of {} rounds of {} trips\n", kRounds, kTrips);
  for (const bool injects : {false, true}) compare(sockets[serves], serves, injects);
  wait(nullptr);
} catch (const std::exception& error) {
  fmt::print(stderr, "plugin-latency: {}\n", error.what());
  return 1;
}
