// details STORY SEED: a rank of a job, which compares what the library does with what the headers say.
//   rounds   fences, regions that close, bounds and rights, every atomic, multi-receives, counters, queues and requests
//   rejoin   a rank injects and ends, `sennit run` restarts it, and the others call `refresh`
//   linger   half of the ranks inject and exit with a slow handler, while the others write to them and set a flag
//   scarce   it opens endpoints with ever more descriptors to spare
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <filesystem>

#include "calls.hpp"

using namespace sennit;
using namespace std::chrono_literals;

constexpr u64 kBytes = 256 << 10, kMarker = 1;

void expect(int promise, bool right, const char* what) {
  note("result", "'promise':%d,'right':%d,'about':'%s'", promise, right, what);
}

/// What atomic.hpp says that the target becomes.
template <class T>
T after(AtomicOp op, T target, T operand, T compare) {
  using enum AtomicOp;
  using Wide = std::conditional_t<std::is_integral_v<T>, u64, T>;  // in which integers wrap
  if constexpr (std::is_integral_v<T>) {
    if (op == bit_or) return target | operand;
    if (op == bit_and) return target & operand;
    if (op == bit_xor) return target ^ operand;
    if (op == masked_swap) return (operand & compare) | (target & ~compare);
  }
  if (op == sum) return T(Wide(target) + Wide(operand));
  if (op == product) return T(Wide(target) * Wide(operand));
  if (op == logical_or) return target != 0 || operand != 0;
  if (op == logical_and) return target != 0 && operand != 0;
  if (op == logical_xor) return (target != 0) != (operand != 0);
  const bool stores = op == AtomicOp::write || (op == min && operand < target) || (op == max && operand > target) ||
                      (op == compare_swap && compare == target) || (op == compare_swap_ne && compare != target) ||
                      (op == compare_swap_le && compare <= target) || (op == compare_swap_lt && compare < target) ||
                      (op == compare_swap_ge && compare >= target) || (op == compare_swap_gt && compare > target);
  return stores ? operand : target;
}

/// In each round every rank acts on the one a distance after it, and is the target of the one as far before it.
class Round {
 public:
  Round(Job& job, u64 seed)
      : job_(job),
        seed_(seed),
        random_(seed * 100 + job.rank()),
        to_(Peer((job.rank() + 1 + seed % (job.size() - 1)) % job.size())),
        from_(Peer((job.rank() + job.size() - 1 - seed % (job.size() - 1)) % job.size())) {}

  void run() {
    fences(), closing(), owning(), trespasses(), multi_receive(), counters(), requests();
    atomics<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t, std::uint32_t, std::int64_t, u64,
            float, double>();
  }

 private:
  RemoteAddress trade(const MemoryRegion& region) { return job_.all_gather(region.remote())[u64(to_)]; }

  void fences() {
    const u64 size = 8 + seed_ * 7919 % (kBytes - 8);
    Words memory(kBytes / 8), data(kBytes / 8), back(kBytes / 8);
    const MemoryRegion region(job_.domain(), memory);
    const RemoteAddress remote = trade(region);
    fill(data.data(), kBytes, seed_);
    u64 flag = 0;
    Request all[] = {endpoint_.async_write(to_, remote, {data.data(), size}),
                     endpoint_.async_send(to_, 1, bytes_of(seed_), {.fence = true}),
                     endpoint_.async_write(to_, remote, data), endpoint_.async_read(to_, remote, back)};
    endpoint_.async_receive(from_, 1, bytes_of(flag)).wait().check();
    expect(21, holds(memory.data(), size, seed_), "a fenced message came before the write");
    wait_all(all).check();
    expect(21, back == data, "a read missed the write before it");
    job_.barrier();
  }

  void closing() {
    Words memory(kBytes / 8), data(kBytes / 8), back(kBytes / 8);
    std::optional<MemoryRegion> region(std::in_place, job_.domain(), memory);
    const RemoteAddress remote = trade(*region);
    const u64 closes_at = now() + random_() % 30'000'000;
    for (bool refused = false; region || !refused;) {
      Request write = endpoint_.async_write(to_, remote, data), read = endpoint_.async_read(to_, remote, back);
      usleep(random_() % 2000);
      if (region && now() > closes_at) region.reset(), std::ranges::fill(memory, kMarker);
      const Status wrote = write.wait().status, got = read.wait().status;
      if (got.ok()) expect(23, std::ranges::count(back, kMarker) == 0, "a read saw a region after its closing");
      if (refused) expect(23, wrote == Errc::bad_key && got == Errc::bad_key, "a closed region was open again");
      refused |= got == Errc::bad_key;
      if (got != Errc::bad_key && !got.ok()) got.check();
    }
    job_.barrier();
    expect(23, memory == Words(memory.size(), kMarker), "a write landed in a region after its closing");
  }

  /// A region that owns its memory closes under a peer's accesses. The next one may get the same pages.
  void owning() {
    const auto is_all = [](std::span<const u64> words, u64 value) {
      return std::ranges::count(words, value) == std::ssize(words);
    };
    Words data(kBytes / 8, 2), back(kBytes / 8);
    std::optional<MemoryRegion> region = job_.domain().allocate(kBytes), next;
    std::span<u64> memory = region->as<u64>();
    const std::shared_ptr<std::byte> kept = seed_ % 2 ? region->keep_memory() : nullptr;
    const RemoteAddress remote = trade(*region);
    const u64 closes_at = now() + random_() % 30'000'000;
    for (bool refused = false; region || !refused;) {
      Request write = endpoint_.async_write(to_, remote, data), read = endpoint_.async_read(to_, remote, back);
      usleep(random_() % 2000);
      if (region && now() > closes_at) {
        region.reset(), next = job_.domain().allocate(kBytes);
        expect(60, is_all(next->as<u64>(), 0), "a new region was not zeroed");
        if (!kept) memory = next->as<u64>();
        std::ranges::fill(memory, kMarker);
      }
      const Status wrote = write.wait().status, got = read.wait().status;
      if (got.ok()) expect(60, wrote.ok() && back == data && !refused, "a read of an owned region");
      refused |= got == Errc::bad_key;
      if (got != Errc::bad_key) got.check();
    }
    job_.barrier();
    expect(60, is_all(memory, kMarker), "a write reached the memory of an owned region after its closing");
  }

  void trespasses() {
    Words memory(4 * 1024), data(1025, kMarker), back(1024, kMarker);
    const MemoryRegion open(job_.domain(), {&memory[1024], 8192});
    const MemoryRegion readable(job_.domain(), {&memory[2048], 8192}, {.rights = Rights::read});
    const MemoryRegion writable(job_.domain(), {&memory[3072], 8192}, {.rights = Rights::write});
    const RemoteAddress any = trade(open), source = trade(readable), sink = trade(writable);
    const RemoteAddress guessed{RegionKey(u64(any.key) ^ u64{1} << random_() % 64)};
    const auto refused = [](Request request, Errc code) {
      expect(23, request.wait().status == code, name(code).data());
    };
    refused(endpoint_.async_write(to_, any, data), Errc::out_of_bounds);
    refused(endpoint_.async_write(to_, any + -8, {data.data(), 16}), Errc::out_of_bounds);
    refused(endpoint_.async_read(to_, any + (1 + random_() % 8192), back), Errc::out_of_bounds);
    refused(endpoint_.async_fetch_add<u64>(to_, any + 8192, 1, back[0]), Errc::out_of_bounds);
    refused(endpoint_.async_write(to_, source, back), Errc::access_denied);
    refused(endpoint_.async_fetch_add<u64>(to_, source, 1, back[0]), Errc::access_denied);
    refused(endpoint_.async_read(to_, sink, back), Errc::access_denied);
    refused(endpoint_.async_fetch_add<u64>(to_, sink, 1, back[0]), Errc::access_denied);
    refused(endpoint_.async_write(to_, guessed, back), Errc::bad_key);
    job_.barrier();
    expect(23, memory == Words(memory.size()) && back == Words(back.size(), kMarker), "a refused access moved bytes");
  }

  template <class... Types>
  void atomics() {
    u64 index = 0;
    ((index++ == seed_ % sizeof...(Types) ? atomics_of<Types>() : void()), ...);
  }

  /// All are posted at once, so each result also shows that they took effect in order.
  template <class T>
  void atomics_of() {
    using Vector = std::vector<T>;
    const u64 count = 1 + seed_ % 7;
    Vector memory(count), model(count);
    const MemoryRegion region(job_.domain(), memory);
    const RemoteAddress remote = trade(region);
    std::vector<Vector> results, expected;
    std::vector<Request> pending;
    while (pending.size() < 200) {
      const auto op = AtomicOp(random_() % (u64(AtomicOp::masked_swap) + 1));
      const bool is_bitwise = (op >= AtomicOp::bit_or && op <= AtomicOp::bit_xor) || op == AtomicOp::masked_swap;
      if (is_bitwise && !std::is_integral_v<T>) continue;
      Vector operand(count), compare(count);
      expected.push_back(model), results.emplace_back(count);
      for (u64 i = 0; i < count; ++i) {
        operand[i] = T(int(random_() % 9) - 4), compare[i] = random_() % 3 ? T(int(random_() % 9) - 4) : model[i];
        model[i] = after(op, model[i], operand[i], compare[i]);
      }
      pending.push_back(
          endpoint_.async_atomic(to_, remote,
                                 {op, atomic_type_of<T>(), count, op == AtomicOp::read ? nullptr : operand.data(),
                                  op >= AtomicOp::compare_swap ? compare.data() : nullptr, results.back().data()}));
    }
    wait_all(pending).check();
    expect(25, results == expected, "an atomic fetched something else than those before it had left");
    job_.barrier();
  }

  void multi_receive() {
    constexpr u64 kMessages = 100, kMost = 4096;
    const auto size_of = [&](u64 index) { return 8 * (1 + (seed_ + index * 7919) % (kMost / 8)); };
    Words buffer(4 * kMost / 8), message(kMost / 8);
    const auto post = [&] { endpoint_.receive(from_, 0, buffer, {.untagged = true, .multi_min_free = kMost}).check(); };
    post();
    for (u64 index = 0; index < kMessages; ++index) {
      fill(message.data(), size_of(index), seed_ + index);
      while (endpoint_.inject(to_, 0, {message.data(), size_of(index)}, {.untagged = true}) == Errc::try_again)
        usleep(100);
    }
    for (u64 index = 0, used = 0; index < kMessages; ++index) {
      const Completion done = job_.queue().next()->check();
      const bool in_place = done.buffer == reinterpret_cast<std::byte*>(buffer.data()) + used;
      used += done.size;
      expect(25,
             in_place && done.size == size_of(index) && holds(done.buffer, done.size, seed_ + index) &&
                 done.buffer_released == (8 * buffer.size() - used < kMost),
             "a multi-receive");
      if (done.buffer_released) used = 0, post();
    }
    const bool canceled = endpoint_.cancel(nullptr);
    expect(25, canceled && job_.queue().next()->status == Errc::canceled, "the end of a multi-receive");
    endpoint_.flush().check(), job_.barrier();
  }

  /// Nobody reads the queue until the counter says that all have ended.
  void counters() {
    constexpr u64 kWrites = 5000;
    Words memory(kWrites);
    Counter ended(job_.domain()), landed(job_.domain());
    const MemoryRegion region(job_.domain(), memory, {.write_counter = &landed});
    const RemoteAddress remote = trade(region);
    for (std::uint32_t label = 0; label < kWrites; ++label) {
      while (endpoint_.write(to_, remote + 8 * label, bytes_of(kMarker), {.counter = &ended, .label = label}) ==
             Errc::try_again)
        usleep(100);
    }
    landed.wait(kWrites).check();
    expect(25, memory == Words(kWrites, kMarker), "the counter of a region ran ahead of its writes");
    ended.wait(kWrites).check();
    Words seen(kWrites);
    while (const auto done = job_.queue().next(0s)) ++seen.at(done->label);
    expect(25, seen == Words(kWrites, 1), "the queue had not one completion for each write that was counted");
    job_.barrier();
    expect(25, ended.value() == kWrites && landed.value() == kWrites && ended.errors() == 0, "a counter went on");
  }

  Task<bool> relay(Tag tag) {
    bool right = true;
    for (u64 step = 0, got = 0; step < 3; ++step) {
      const u64 sent = seed_ + tag * 10 + step;
      Request send = endpoint_.async_send(to_, tag, bytes_of(sent));
      Request receive = endpoint_.async_receive(from_, tag, bytes_of(got));
      right &= (co_await receive).status.ok() && got == sent;
      right &= (co_await send).status.ok();
    }
    co_return right;
  }

  void requests() {
    std::vector<Task<bool>> tasks;
    for (Tag tag = 10; tag < 20; ++tag) tasks.push_back(relay(tag));
    for (Task<bool>& task : tasks) expect(25, task.get(), "a coroutine");
    Words got(20), returned(40);
    std::vector<Request> all;
    for (u64& each : got) all.push_back(endpoint_.async_receive(from_, 2, bytes_of(each)));
    for (u64 index = 0; index < got.size(); ++index)
      all.push_back(endpoint_.async_send(to_, 2, bytes_of(index), {.copy = true}));
    while (const auto index = wait_any(all)) {
      const bool has_ended = all[*index].wait(0s).status.ok();
      returned[*index] += has_ended && (*index >= got.size() || got[*index] == *index) ? 1 : 2;
    }
    expect(25, returned == Words(40, 1), "`wait_any` did not return each request once, when it had ended");
  }

  Job& job_;
  Endpoint& endpoint_ = job_.endpoint();
  const u64 seed_;
  std::mt19937_64 random_;
  const Peer to_, from_;
};

void rounds(Job& job, u64 seed) {
  const std::string stop = std::string(getenv("FOLDER")) + "/stop";
  while (job.world().all_reduce(int(access(stop.c_str(), F_OK) == 0)) == 0) Round(job, seed++).run();
}

/// If the first life closes, its injects wait for their receives until `refresh` tells of the second.
void rejoin(Job& job, u64 seed) {
  const int victim = seed / 2 % job.size();
  const bool is_first =
      job.rank() == victim && std::filesystem::create_directory(getenv("FOLDER") + std::string("/died"));
  u64 life = is_first ? 1 : 2;
  if (job.rank() != victim || is_first) job.barrier();
  if (job.rank() == victim) {
    for (int rank = 0; rank < job.size(); ++rank)
      if (rank != victim) job.endpoint().inject(Peer(rank), 1, bytes_of(life)).check();
    if (is_first && seed % 2) std::exit(1);
    if (is_first) usleep(seed % 100 * 1000), raise(SIGKILL);
    job.barrier(), job.endpoint().flush().check();
    return;
  }
  while (job.refresh() != std::vector{victim}) usleep(10'000);
  job.barrier();
  job.endpoint().async_receive(Peer(victim), 1, bytes_of(life)).wait().check();
  expect(22, life == 2, "a message of the old incarnation came after `refresh`");
}

void linger(Job& job, u64 seed) {
  static Words memory(kBytes / 8), data(kBytes / 8);
  static Endpoint& endpoint = job.endpoint();
  static const Peer other = Peer(seed % 2 ? job.rank() ^ 1 : job.size() - 1 - job.rank());
  static std::mt19937_64 random(seed * 100 + job.rank());
  const RemoteAddress remote = job.all_gather((new MemoryRegion(job.domain(), memory))->remote())[u64(other)];
  fill(data.data(), kBytes, 7);
  job.barrier();
  if (job.rank() % 2 == 0) {
    if (random() % 2) endpoint.write(other, remote, data).check();
    endpoint.inject(other, 1, bytes_of(seed)).check();
    std::atexit([] {
      usleep(random() % 3 * 3'000'000);
      if (u64 flag = 0; random() % 2 && endpoint.async_receive(other, 2, bytes_of(flag)).wait(2s).status.ok())
        expect(21, memory == data, "an exit handler got a fenced flag without its data");
    });
    return;
  }
  usleep(random() % 2 ? random() % 6'000'000 : 0);
  Request write = endpoint.async_write(other, remote, data);
  Request flag = endpoint.async_send(other, 2, bytes_of(seed), {.fence = true});
  usleep(random() % 2 ? random() % 9'000'000 : 0);
  u64 got = 0;
  const Completion done = endpoint.async_receive(other, 1, bytes_of(got)).wait();
  expect(55, done.status.ok() && got == seed, name(done.status.code()).data());
}

/// Returns whether the message came. Whatever else happens must be an error.
bool talks_to_itself(const std::string& providers) try {
  setenv("SENNIT_PROVIDERS", providers.c_str(), 1);
  Fabric fabric;
  Domain domain(fabric);
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint first(domain, peers, queue), second(domain, peers, queue);
  Words data(kBytes / 8, kMarker), got(kBytes / 8);
  Request receive = second.async_receive(peers.insert(first.address()), 1, got);
  const Status sent = first.async_send(peers.insert(second.address()), 1, data).wait(10s).status;
  expect(54, sent.ok() ? got == data : sent != Errc::timed_out, "a send that was short of descriptors");
  return sent.ok();
} catch (const Error&) {
  return false;
}

void scarce(u64 seed) {
  setenv("SENNIT_PEER_TIMEOUT", "1s", 1);
  for (const char* providers : {"shm,udp", "udp", "direct"}) {
    bool works = false;
    for (rlimit limit{4 + seed % 2, 200}; !works && limit.rlim_cur < limit.rlim_max; limit.rlim_cur += 2)
      setrlimit(RLIMIT_NOFILE, &limit), works = talks_to_itself(providers);
    expect(54, works, "nothing worked any more, once there were enough descriptors");
  }
}

int main(int, char** argv) try {
  const std::string story = argv[1];
  const u64 seed = std::stoul(argv[2]);
  note("started");
  Job* job = story == "scarce" ? nullptr : new Job(Job::join());
  note("entered", "'rank':%d", job ? job->rank() : 0);
  if (story == "rounds") rounds(*job, seed);
  if (story == "rejoin") rejoin(*job, seed);
  if (story == "linger") linger(*job, seed);
  if (story == "scarce") scarce(seed);
  note("finished");
} catch (const Error& error) {
  return note_error(error), 1;
}
