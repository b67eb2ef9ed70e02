// One rank of a job that tests the collectives. Its first argument names what the job does; it prints "ok RANK of SIZE"
// if that worked. MACHINES lists a machine for each rank, such as "0 0 1": ranks then use several loopback addresses.
#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <csignal>
#include <deque>
#include <map>
#include <numeric>
#include <sennit/sennit.hpp>
#include <sstream>
#include <thread>
#include <utility>

#include "base/random.hpp"
#include "rank_support.hpp"
#include "sim/scenarios/checked_collective.hpp"

using namespace sennit;
using namespace sennit::test;
using namespace std::chrono_literals;
using sim::CheckedCollective;
using sim::CollectivePlan;
using Kind = Collective::Kind;
using Words = std::vector<std::string>;

namespace {

constexpr int kKinds = static_cast<int>(Kind::all_to_all) + 1;

/// `bytes` is about the size of a rank's largest array.
CollectivePlan plan_for(const Group& group, int number, std::size_t bytes) {
  const auto kind = static_cast<Kind>(number % kKinds);
  const bool whole = kind <= Kind::all_reduce || bytes < 1000;
  return CollectivePlan::draw(kind, whole ? bytes : bytes / group.size(), group.size(), mix(bytes) + number);
}

void run_every_kind(Group& group, std::size_t bytes) {
  for (int kind = 0; kind < kKinds; ++kind) {
    const CollectivePlan plan = plan_for(group, kind, bytes);
    const CheckedCollective call(plan, group.rank(), group.size());
    group.run(call.collective());
    require(call.right(), plan.describe());
  }
}

void reference(Job& job, const Words& sizes) {
  for (const std::string& bytes : sizes) run_every_kind(job.world(), std::stoull(bytes));
}

/// Small calls in quick succession, with a rank that is now and then late, or makes a request. Then the last rank may
/// "die", "abort" or "disagree".
void small_calls(Job& job, const Words& words) {
  Group& world = job.world();
  const double term = std::pow(-1.7, job.rank() * 5 % 13) / 3, first_sum = world.all_reduce(term);
  for (int number = 0; number < 1500; ++number) {
    const CollectivePlan plan = plan_for(world, number, mix(number) % 600);
    const CheckedCollective call(plan, job.rank(), job.size());
    const bool odd_one = number / 50 % job.size() == job.rank();
    require(world.all_reduce(term) == first_sum, "a sum's bits");
    if (odd_one && number % 50 == 0) std::this_thread::sleep_for(200us);
    if (odd_one && number % 50 == 25) {
      world.start(call.collective()).wait().check();
    } else {
      world.run(call.collective());
    }
    require(call.right(), plan.describe());
  }
  if (words.empty()) return;
  try {
    for (int number = 0;; ++number) {
      const std::string fault = job.rank() == job.size() - 1 && number == 1000 ? words[0] : "";
      if (fault == "die") _exit(0);
      if (fault == "abort") world.abort();
      const int sum = world.all_reduce(number, fault == "disagree" ? ReduceOp::max : ReduceOp::sum);
      require(sum == number * job.size() && number < 1000, "a sum");
    }
  } catch (const Error& error) {
    fmt::print(stderr, "{}\n", error.what());
  }
}

/// Each epoch ends at some instruction of a loop of small calls: a rank is killed, or its other thread revokes.
void survive_amid_small_calls(Job& job, const Words& /*words*/) {
  constexpr std::uint32_t kEpochs = 12;
  while (job.epoch() < kEpochs) {
    const std::uint64_t epoch = job.epoch(), size = job.size();
    try {
      std::jthread saboteur;
      for (std::uint64_t number = 0;; ++number) {
        const std::uint64_t base = mix(epoch << 32 | number);
        require(job.world().all_reduce(base + job.rank()) == size * base + size * (size - 1) / 2, "a sum");
        if (number != 100 || std::cmp_not_equal(epoch % size, job.rank())) continue;
        saboteur = std::jthread([&] {
          std::this_thread::sleep_for(10ms);
          if (epoch % 2 == 0) raise(SIGKILL);
          job.revoke();
        });
      }
    } catch (const PeerFailed&) {
      job.recover();
    }
  }
  job.finish();
}

/// More requests than run at once, on two groups, which odd and even ranks start and await in opposite orders.
void requests(Job& job, const Words& /*words*/) {
  Group copy = job.world().split(0);
  std::array groups{&job.world(), &copy};
  if (job.rank() % 2 != 0) std::swap(groups[0], groups[1]);
  std::deque<CheckedCollective> calls;
  std::vector<Request> pending;
  for (Group* group : groups) {
    for (int i = 0; i < 300; ++i) {
      calls.emplace_back(plan_for(*group, i, i % 7 == 0 ? 100'000 : 24), group->rank(), group->size());
      pending.push_back(group->start(calls.back().collective()));
    }
  }
  if (job.rank() % 2 != 0) std::ranges::reverse(pending);
  while (const auto index = job.rank() == 0 ? wait_any(pending) : std::nullopt) pending[*index].wait().check();
  wait_all(pending).check();
  require(std::ranges::all_of(calls, &CheckedCollective::right), "a request's result");
}

/// Rank 0, which every message of the call passes, waits on the application's endpoint until the last rank is done.
void background(Job& job, const Words& /*words*/) {
  const CheckedCollective call({.kind = Kind::all_reduce, .bytes = 4 << 20}, job.rank(), job.size());
  Request request = job.world().start(call.collective());
  if (job.rank() == 0) job.endpoint().async_receive(Peer(job.size() - 1), 0, {}).wait().check();
  request.wait().check();
  if (job.rank() == job.size() - 1) job.endpoint().async_send(Peer(0), 0, {}).wait().check();
  require(call.right(), "the result");
}

/// Rank 0's messages wait for rank 1, which first waits for rank 0 in another group.
void crowd(Job& job, const Words& /*words*/) {
  Group copy = job.world().split(0);
  std::vector<int> values(2 * job.settings().send_queue, job.rank() == 0 ? 1 : 0);
  std::vector<Outgoing> sends;
  std::vector<Incoming> receives;
  for (int& value : values) {
    if (job.rank() == 0) sends.push_back({1, bytes_of(value)});
    if (job.rank() == 1) receives.push_back({0, bytes_of(value)});
  }
  if (job.rank() != 0) job.world().barrier();
  Request request = copy.async_exchange(sends, receives);
  if (job.rank() == 0) job.world().barrier();
  request.wait().check();
  require(job.rank() > 1 || std::ranges::count(values, 0) == 0, "the messages");
}

void split(Job& job, const Words& /*words*/) {
  Group third = job.world().split(job.rank() % 3, -job.rank());
  const std::vector<int> members = third.all_gather(job.rank());
  for (int member = 0; member < third.size(); ++member) {
    require(members[member] == third.job_rank(member) && members[member] % 3 == job.rank() % 3, "the members");
  }
  require(std::ranges::is_sorted(members, std::greater{}) && members[third.rank()] == job.rank(), "the order");
  Group machine = third.split_by_machine();
  for (const Address& address : machine.all_gather(job.endpoint().address())) {
    require(address.ip == job.endpoint().address().ip, "the machine");
  }
  std::vector<std::jthread> threads;
  for (Group* group : {&job.world(), &third, &machine}) {
    threads.emplace_back([group] {
      for (const std::size_t bytes : {8, 200'000, 100}) run_every_kind(*group, bytes);
    });
  }
}

/// Prints a hash of sums whose rounding depends on their order, after random delays.
void floating_point(Job& job, const Words& /*words*/) {
  std::uint64_t hash = 0;
  for (const std::size_t count : {1, 700, 300'000}) {
    Random random(job.rank());
    std::vector<float> values(count);
    for (float& value : values) value = std::ldexp(static_cast<float>(random.fraction() - 0.5), random.below(20));
    std::this_thread::sleep_for(Random(getpid()).between({}, 20ms));
    job.world().all_reduce(values, values);
    for (const float value : values) hash = mix(hash + std::bit_cast<std::uint32_t>(value));
  }
  fmt::print("hash {:016x}\n", hash);
}

/// Prints the error, and checks that the group stays failed and that the world does not.
template <class Calls>
void expect_failure(Job& job, Calls calls) {
  Group group = job.world().split(0);
  require(group.all_reduce(1) == job.size(), "the call before");
  for (int attempt = 0; attempt < 2; ++attempt) {
    try {
      attempt == 0 ? calls(group) : group.barrier();
    } catch (const std::exception& error) {
      if (attempt == 0) fmt::print("failed: {}\n", error.what());
      continue;
    }
    require(false, "a call succeeded");
  }
  run_every_kind(job.world(), 100);
}

/// The rank in the first word does what the second says, while the others reduce as many elements as the third.
void disagree(Job& job, const Words& words) {
  const std::string how = job.rank() == std::stoi(words.at(0)) ? words.at(1) : "";
  const std::size_t count = std::stoull(words.at(2));
  std::vector<double> in(how == "small" ? 2 : how == "large" ? 1 << 20 : count), out(in.size());
  std::vector<std::int64_t> integers(count);
  expect_failure(job, [&](Group& group) {
    if (how == "call") return group.barrier();
    if (how == "type") return group.reduce(integers, integers, 0);
    if (how == "arguments") return group.all_reduce(in, {out.data(), count + 1});
    if (how == "abort") group.abort();
    Request request =
        group.async_reduce(in, out, how == "root" ? 1 : 0, how == "operation" ? ReduceOp::max : ReduceOp::sum);
    if (!request.wait().status.ok()) group.check();
  });
}

/// Ranks broadcast equally many bytes, as elements of 2 bytes or of 49.
void disagree_on_structs(Job& job, const Words&) {
  std::vector<std::array<char, 2>> small(49);
  std::vector<std::array<char, 49>> large(2);
  expect_failure(job, [&](Group& group) { job.rank() == 1 ? group.broadcast(large, 0) : group.broadcast(small, 0); });
}

void disagree_on_counts(Job& job, const Words& words) {
  std::vector<std::size_t> send(job.size(), std::stoull(words.at(0))), receive = send;
  if (job.rank() == 1) receive[0] = std::stoull(words.at(1));
  std::vector<char> in(std::reduce(send.begin(), send.end())), out(std::reduce(receive.begin(), receive.end()));
  expect_failure(job, [&](Group& group) { group.all_to_all(in, out, send, receive); });
}

void throwing_operation(Job& job, const Words& /*words*/) {
  std::vector<int> values(1 << 20);
  const auto fussy = [&](int a, int b) { return job.rank() == 0 ? throw std::runtime_error("no sums today") : a + b; };
  expect_failure(job, [&](Group& group) { group.all_reduce(values, values, Reduction::of<int>(fussy)); });
}

/// Of a request, these two codes would say that the call goes on, and that it has succeeded.
void operation_that_throws_a_code(Job& job, const Words& /*words*/) {
  for (const Errc code : {Errc::timed_out, Errc::ok}) {
    std::vector<int> values(1 << 20);
    const auto fussy = [&](int a, int b) { return job.rank() == 0 ? throw Error(code, "no sums today") : a + b; };
    Group group = job.world().split(0);
    const Status status = group.async_all_reduce(values, values, Reduction::of<int>(fussy)).wait().status;
    require(status == (job.rank() == 0 ? Errc::canceled : Errc::revoked),
            fmt::format("a request that ended with `{}`", name(status.code())));
  }
}

void operation_that_frees_a_group(Job& job, const Words& /*words*/) {
  std::optional<Group> spare = job.world().split(0);
  std::vector<int> values(1 << 20, 1);
  const auto add = [&](int a, int b) { return spare.reset(), a + b; };
  job.world().all_reduce(values, values, Reduction::of<int>(add));
  require(std::ranges::count(values, job.size()) == std::ssize(values), "the sums");
}

/// A Python exception owns the frames that it has passed through, and so their groups.
void exception_that_owns_a_group(Job& job, const Words& /*words*/) {
  auto spare = std::make_shared<Group>(job.world().split(0));
  const std::weak_ptr<Group> watched = spare;
  std::atomic<bool> threw = false;
  const auto add = [&](int a, int b) { return threw.exchange(true) ? a + b : throw std::move(spare); };
  std::optional<Group> failing = job.world().split(0);
  try {
    std::vector<int> values(1 << 20, 1);
    failing->all_reduce(values, values, Reduction::of<int>(add));
  } catch (const std::shared_ptr<Group>& owned) {
    require(owned == watched.lock(), "the exception");
  } catch (const Error& error) {
    fmt::print("failed: {}\n", error.what());
  }
  failing.reset();
  while (job.world().all_reduce(threw && !watched.expired())) continue;
}

/// The last rank dies while the others wait for it.
void wait_for_the_dead(Job& job, const Words& /*words*/) {
  job.barrier();
  if (job.rank() == job.size() - 1) std::raise(SIGKILL);
  fmt::print("{}\n", name(job.endpoint().async_receive(Peer(job.size() - 1), 1, {}).wait().status.code()));
}

void booleans(Job& job, const Words& /*words*/) {
  require(std::bit_cast<std::uint8_t>(job.world().all_reduce(true)) == 1, "the sum of booleans");
}

void average(Job& job, const Words& /*words*/) {
  for (const std::size_t count : {3, 100'003}) {
    std::vector values(count, Float16(static_cast<float>(job.rank())));
    job.world().all_reduce(values, values, ReduceOp::average);
    const float mean = static_cast<float>(job.size() - 1) / 2;
    require(std::ranges::all_of(values, [&](float value) { return value == mean; }), "the average");
  }
}

/// The rank in the first word dies while all are busy with every kind of call.
void die(Job& job, const Words& words) {
  job.barrier();
  std::jthread killer;
  if (job.rank() == std::stoi(words.at(0))) {
    killer = std::jthread([] {
      std::this_thread::sleep_for(Random(getpid()).between({}, 100ms));
      std::raise(SIGKILL);
    });
  }
  try {
    while (true) run_every_kind(job.world(), 2'000'000);
  } catch (const Error& error) {
    fmt::print("failed: {}\n", error.what());
  }
}

/// Another thread destroys the job under a call that the last rank never makes.
void outlive_job(Job& job, const Words& /*words*/) {
  Group group = job.world().split(0);
  const bool absent = job.rank() == job.size() - 1;
  std::jthread closer([&] {
    std::this_thread::sleep_for(100ms);
    const Job gone = std::move(job);
  });
  for (int attempt = 0; attempt < 2; ++attempt) {
    if (absent && closer.joinable()) closer.join();
    try {
      run_every_kind(group, 100);
    } catch (const Error&) {
      if (closer.joinable()) closer.join();
      continue;
    }
    require(false, "a call succeeded");
  }
}

/// The job's last call is finished by the library's thread, and the next one finds the job gone.
void outlive_job_after_request(Job& job, const Words& /*words*/) {
  Group group = job.world().split(0);
  Request barrier = group.async_barrier();
  std::this_thread::sleep_for(200ms);
  barrier.wait().status.check();
  std::ignore = Job(std::move(job));
  try {
    group.barrier();
  } catch (const Error&) {
    return;
  }
  require(false, "a call succeeded");
}

/// The job goes while one thread is in an operation of its own, behind which a request's operation is queued.
void outlive_job_in_operation(Job& job, const Words& /*words*/) {
  Group first = job.world().split(0), second = job.world().split(0);
  std::atomic<bool> entered = false, gone = false;
  const auto slow = Reduction::of<int>([&](int left, int right) {
    entered = true;
    for (int tries = 0; !gone && tries < 100; ++tries) std::this_thread::sleep_for(10ms);
    std::this_thread::sleep_for(50ms);
    return left + right;
  });
  const std::jthread caller([&] {
    try {
      (void)first.all_reduce(1, slow);
    } catch (const Error&) {
      return;  // The other rank may have gone first.
    }
  });
  std::vector<int> values(1);
  for (int tries = 0; !entered && tries < 20; ++tries) std::this_thread::sleep_for(10ms);
  Request request = second.async_all_reduce(values, values, slow);
  std::this_thread::sleep_for(300ms);
  std::ignore = Job(std::move(job));
  gone = true;
  request.wait();
}

/// Each rank sends two messages to the next. With "swapped" or "missing", one rank's receives do not fit.
void exchange(Job& job, const Words& words) {
  const int next = (job.rank() + 1) % job.size(), previous = (job.rank() + job.size() - 1) % job.size();
  const std::vector<int> large(100'000, job.rank()), small(3, -job.rank());
  std::vector<int> got_large(large.size()), got_small(small.size());
  const std::vector<Outgoing> sends{{next, std::as_bytes(std::span(large))}, {next, std::as_bytes(std::span(small))}};
  std::vector<Incoming> receives{{previous, std::as_writable_bytes(std::span(got_large))},
                                 {previous, std::as_writable_bytes(std::span(got_small))}};
  if (job.rank() == 3 && !words.empty())
    words[0] == "swapped" ? std::ranges::reverse(receives), void() : receives.clear();
  try {
    job.world().exchange(sends, receives);
  } catch (const Error& error) {
    return fmt::print(stderr, "{}\n", error.what());
  }
  if (got_large != std::vector(large.size(), previous) || got_small != std::vector(small.size(), -previous))
    throw std::runtime_error("an exchange gave wrong data");
  fmt::print(stderr, "exchanged\n");
}

Settings settings_for_machine() {
  Settings settings = Settings::from_environment();
  if (const char* list = std::getenv("MACHINES")) {
    std::istringstream machines(list);
    int machine = 0;
    for (int rank = std::atoi(std::getenv("SENNIT_JOB_RANK")); rank >= 0; --rank) machines >> machine;
    settings.interface = fmt::format("127.0.0.{}", 1 + machine);
  }
  return settings;
}

}  // namespace

int main(int count, char** arguments) try {
  const std::map<std::string, void (*)(Job&, const Words&)> scenarios{{"reference", reference},
                                                                      {"requests", requests},
                                                                      {"survive", survive_amid_small_calls},
                                                                      {"small", small_calls},
                                                                      {"background", background},
                                                                      {"crowd", crowd},
                                                                      {"split", split},
                                                                      {"floats", floating_point},
                                                                      {"disagree", disagree},
                                                                      {"die", die},
                                                                      {"counts", disagree_on_counts},
                                                                      {"structs", disagree_on_structs},
                                                                      {"throw", throwing_operation},
                                                                      {"code", operation_that_throws_a_code},
                                                                      {"free", operation_that_frees_a_group},
                                                                      {"own", exception_that_owns_a_group},
                                                                      {"mourn", wait_for_the_dead},
                                                                      {"booleans", booleans},
                                                                      {"exchange", exchange},
                                                                      {"average", average},
                                                                      {"outlive", outlive_job},
                                                                      {"outlive_request", outlive_job_after_request},
                                                                      {"outlive_operation", outlive_job_in_operation}};
  Job job = Job::join({.settings = settings_for_machine(), .survive = std::string_view(arguments[1]) == "survive"});
  const int rank = job.rank(), size = job.size();
  scenarios.at(arguments[1])(job, Words(arguments + 2, arguments + count));
  fmt::print("ok {} of {}\n", rank, size);
} catch (const std::exception& error) {
  fmt::print(stderr, "error: {}\n", error.what());
  return 3;
}
