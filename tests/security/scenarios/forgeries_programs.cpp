#include <netinet/in.h>

#include "scenario/parts.hpp"

using namespace scenario;

/// The address of the job's second endpoint, which the collectives use: this process's other UDP socket.
Address collectives_address(Job& job) {
  for (int descriptor = 3;; ++descriptor) {
    sockaddr_in name{};
    socklen_t size = sizeof name;
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&name), &size) != 0 || name.sin_family != AF_INET) continue;
    if (ntohs(name.sin_port) != job.endpoint().address().port)
      return {job.endpoint().address().ip, ntohs(name.sin_port)};
  }
}

// Ranks 0 and 2 call all_to_all. Rank 1 holds the key, and answers rank 0's message with the size of a bundle by an
// absurd one.
namespace forged_bundle {
void lie(Job& job, bool absurd) {
  const Address address = collectives_address(job);
  job.close_groups();
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint endpoint(job.domain(), peers, queue, {.address = address, .incarnation = job.endpoint().incarnation()});
  std::uint64_t size = 0;
  for (Completion got;
       (got = endpoint.async_receive(kAnyPeer, 0, bytes_of(size), {.ignore = ~Tag{0}}).wait(5s)).status !=
       Errc::timed_out;) {
    if (!got.status.ok() || got.size != sizeof size || (got.tag & 0xff) != 2) continue;
    // Rank 0 keeps the blocks for itself and for rank 2, or one of them. Either way this makes the sum wrap to nothing.
    size = absurd ? size - 3 * 2016 : 2016;
    (void)endpoint.async_send(peers.insert(got.address), got.tag, bytes_of(size), {.data = got.data}).wait(2s);
    sleep(1);
    _exit(0);
  }
}

SENNIT_PROGRAM(forged_bundle) {
  Job job = Job::join({.settings = on_machine(given_rank() == 2)});
  job.barrier();
  if (job.rank() == 1) return lie(job, std::string(argv[1]) == "absurd"), 0;
  sleep(1);
  try {
    std::vector<char> in(3 * 2000), out(3 * 2000);
    job.world().all_to_all(in, out);
  } catch (const Error& error) {
    if (job.rank() == 0) std::printf("refused: %s\n", error.what());
  }
  return 0;
}
}  // namespace forged_bundle

// The others call `split`. Rank 0 holds the key, and hands rank 1 a list of the ranks' colours in which its own is
// wrong.
namespace forged_colour {
void lie(Job& job, bool wrong) {
  const Address address = collectives_address(job);
  job.close_groups();
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint endpoint(job.domain(), peers, queue, {.address = address, .incarnation = job.endpoint().incarnation()});
  struct Choice {
    int colour, key;
  } own;
  for (Completion got;
       (got = endpoint.async_receive(kAnyPeer, 0, bytes_of(own), {.ignore = ~Tag{0}}).wait(5s)).status !=
       Errc::timed_out;) {
    if (!got.status.ok() || got.size != sizeof own || own.key != 1) continue;
    const std::vector<Choice> all(job.size(), {wrong ? own.colour + 1 : own.colour, 0});
    (void)endpoint.async_send(peers.insert(got.address), got.tag, all, {.data = got.data}).wait(2s);
    sleep(1);
    _exit(0);
  }
}

SENNIT_PROGRAM(forged_colour) {
  Job job = Job::join({.settings = on_machine(given_rank() >= 2)});
  job.barrier();
  if (job.rank() == 0) return lie(job, std::string(argv[1]) == "wrong"), 0;
  sleep(job.rank() == 1 ? 1 : 3);
  try {
    if (job.rank() == 1) std::printf("returned a group of %d\n", job.world().split(7, job.rank()).size());
  } catch (const Error& error) {
    std::printf("refused: %s\n", error.what());
  }
  flush_and_exit(0);
}
}  // namespace forged_colour

// Rank 0 saves a checkpoint, and registers no memory. Rank 1 makes the calls of a save by hand, with an absurd size in
// one of them.
namespace forged_save {
void lie(Job& job, const std::string& what) {
  Group group = job.world().split(0, 0);
  // The maximum of each word over all ranks. Word 13 is the largest copy's size.
  std::vector<std::uint64_t> opening(21);
  if (what == "largest") opening[13] = ~std::uint64_t{0};
  group.all_reduce(opening, opening, ReduceOp::max);

  std::uint64_t own = what == "own" ? ~std::uint64_t{0} / 9 * 8 + 64 : 64,
                theirs = 0;  // With an eighth more, it wraps.
  const auto swap = [&](ConstBytes out, Bytes in) {
    const Outgoing send{0, out};
    const Incoming receive{0, in};
    group.exchange({&send, 1}, {&receive, 1});
  };
  swap(bytes_of(own), bytes_of(theirs));
  std::vector<std::byte> out(std::min<std::uint64_t>(own, 1 << 20), std::byte{'A'}), in(theirs);
  swap(out, in);
  if (what == "largest") sleep(10);
  group.barrier();
  group.barrier();
}

/// Ends the process once it has grown by a gigabyte.
void watch_memory() {
  for (rusage usage{}; usage.ru_maxrss < 1 << 20; getrusage(RUSAGE_SELF, &usage)) usleep(10'000);
  std::puts("runaway: `save` has taken 1 GB for 800 bytes, and goes on");
  flush_and_exit(1);
}

SENNIT_PROGRAM(forged_save) {
  Job job = Job::join();
  try {
    if (job.rank() == 1) {
      lie(job, argv[1]);
    } else {
      std::thread(watch_memory).detach();
      std::vector<double> weights(100);
      Checkpoint(job).save({{"weights", weights}});
      std::puts("saved");
    }
  } catch (const std::exception& error) {
    if (job.rank() == 0) std::printf("refused: %s\n", error.what());
  }
  return 0;
}
}  // namespace forged_save

// Rank 0 starts an all_reduce. Rank 1 never joins in, but sends it a failure notice with the code that the argument
// names.
namespace forged_notice {
struct Notice {  // FailureNotices::Notice
  std::uint64_t context, sequence = 0, signatures[2]{};
  std::uint32_t culprit = 1, reporter = 1;
  Errc code;
  std::byte rest[31]{};
};

std::uint64_t mix(std::uint64_t x) {
  x = (x ^ (x >> 30)) * 0xbf58476d1ce4e5b9;
  x = (x ^ (x >> 27)) * 0x94d049bb133111eb;
  return x ^ (x >> 31);
}

SENNIT_PROGRAM(forged_notice) {
  Job job = Job::join();
  const Address victim = job.all_gather(collectives_address(job))[0];
  if (job.rank() == 0) {
    int own = 1, sum = -1;
    Request request = job.world().async_all_reduce({&own, 1}, {&sum, 1});
    const Status status = request.wait(5s).status;
    std::printf("%s, with the sum %d\n", std::string(name(status.code())).c_str(), sum);
  } else {
    usleep(300'000);
    AddressVector peers(job.domain());
    CompletionQueue queue(job.domain());
    Endpoint endpoint(job.domain(), peers, queue);
    const Notice notice{.context = mix(mix(mix(1))) >> 17,
                        .code = std::string(argv[1]) == "ok" ? Errc::ok : Errc::canceled};
    (void)endpoint.async_send(peers.insert(victim), Tag{1} << 62, bytes_of(notice)).wait(2s);
    sleep(1);
  }
  flush_and_exit(0);
}
}  // namespace forged_notice

// Rank 0 joins, and waits. Rank 1 holds the key, and tells rank 0's collectives of failures in groups that never
// existed.
namespace many_notices {
struct Notice {  // FailureNotices::Notice
  std::uint64_t context;
  std::byte call_and_ranks[32];
  Errc code = Errc::canceled;
  std::byte rest[7];
  std::uint32_t to;
  Address from;
  std::uint16_t kind;
};

long peak_megabytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss >> 10;
}

SENNIT_PROGRAM(many_notices) {
  Job job = Job::join();
  const Address victim = job.all_gather(collectives_address(job))[0];
  const long before = peak_megabytes();
  AddressVector peers(job.domain());
  CompletionQueue queue(job.domain());
  Endpoint endpoint(job.domain(), peers, queue);
  Notice notice{.from = endpoint.address()}, bounced;
  long sent = 0;
  for (const auto end = Clock::now() + 30s; job.rank() == 1 && sent < 2'000'000 && Clock::now() < end;) {
    std::vector<Request> requests;
    for (int i = 0; i < 100; ++i) {
      notice.context = 1000 + (std::string(argv[1]) == "one" ? 0 : sent);
      ++sent;
      requests.push_back(endpoint.async_send(peers.insert(victim), Tag{1} << 62, bytes_of(notice), {.copy = true}));
      requests.push_back(endpoint.async_receive(kAnyPeer, Tag{1} << 62, bytes_of(bounced)));
    }
    if (!wait_all(requests, 1s).status.ok()) break;
  }
  endpoint.abort();
  sent = job.all_gather(sent)[1];
  if (job.rank() == 0) std::printf("%ld MB after %ld notices\n", peak_megabytes() - before, sent);
  return 0;
}
}  // namespace many_notices

// A holder of the key sends the launcher's bootstrap server requests that it must refuse, and takes the refusals only
// in the mode `reads`. It has them sent to itself (`deaf`), to `many` endpoints of its own, or to `absent` ones.
namespace many_requests {
struct [[gnu::packed]] Question {  // bootstrap::Request, with members of a job of another size.
  std::uint8_t version = 6, kind = 0;
  std::uint32_t epoch = 0;
  std::uint64_t job = 0, name = 0xb495cf1171d8bd46;  // `hash_of_name("flood")`
  std::uint8_t reply_to[18]{}, shape[8]{}, adapters = 0;
  struct [[gnu::packed]] {
    std::uint32_t rank = 0, job_size = 99;
    std::array<std::uint8_t, 16> ip;
    std::uint16_t port, control_port, monitor_port = 0, joining_port, unused[8]{};
  } members[64];
};

long launcher_megabytes() {
  long size = 0, resident = 0;
  std::ifstream("/proc/" + std::to_string(getppid()) + "/statm") >> size >> resident;
  return resident >> 8;
}

SENNIT_PROGRAM(many_requests) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint endpoint(domain, peers, queue, {.epoch = UINT32_MAX});  // kLibraryEpoch
  const Peer root = peers.insert(*Address::parse(std::getenv("SENNIT_JOB_ROOT")));
  Question question;
  for (auto& member : question.members)
    member.ip = endpoint.address().ip,
    member.port = member.control_port = member.joining_port = endpoint.address().port;
  const long before = launcher_megabytes();
  int asked = 0;
  const std::string mode = argv[1];
  const ConstBytes bytes(reinterpret_cast<std::byte*>(&question), sizeof question);
  std::vector<Endpoint> deaf;
  for (char answer[256]; asked < 10000; ++asked) {
    if (mode == "many" && asked % 50 == 0) {  // Each time at an address to which nothing is owed yet.
      deaf.emplace_back(domain, peers, queue, EndpointOptions{.epoch = UINT32_MAX});
      for (auto& member : question.members) member.joining_port = deaf.back().address().port;
    }
    for (std::uint32_t i = 0; mode == "absent" && i < 64; ++i) {  // On loopback, where nobody answers.
      question.members[i].ip = Address::ipv4(0x7f010000 + asked * 64 + i, 0).ip;
    }
    if (!endpoint.async_send(root, 0, bytes).wait(5s).status.ok()) break;
    if (mode != "reads") continue;
    // The request must draw a refusal, or the other modes would show nothing.
    if (!endpoint.async_receive(root, 1, answer).wait(2s).status.ok()) return 1;
    if (std::string_view(answer, sizeof answer).find("rank 0 of 99") == std::string_view::npos) return 1;
  }
  std::printf("%ld MB after %d requests\n", launcher_megabytes() - before, asked);
  flush_and_exit(0);
}

// It has so many requests answered to absent endpoints, and then one to itself.
SENNIT_PROGRAM(request_after_many) {
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint endpoint(domain, peers, queue, {.epoch = UINT32_MAX});
  const Peer root = peers.insert(*Address::parse(std::getenv("SENNIT_JOB_ROOT")));
  Question question;
  const ConstBytes bytes(reinterpret_cast<std::byte*>(&question), sizeof question);
  std::uint32_t absent = 0x7f010000;
  for (int left = std::stoi(argv[1]); left >= 0; --left) {
    for (auto& member : question.members) {
      member.ip = left == 0 ? endpoint.address().ip : Address::ipv4(++absent, 0).ip;
      member.port = member.control_port = member.joining_port = endpoint.address().port;
    }
    if (!endpoint.async_send(root, 0, bytes).wait(5s).status.ok()) flush_and_exit(1);
  }
  char answer[256];
  flush_and_exit(endpoint.async_receive(root, 1, answer).wait(5s).status.ok() ? 0 : 1);
}
}  // namespace many_requests
