// A peer that holds the job's key but sends malformed records. These say most under the address sanitizer.
#include "fixture.hpp"
#include "messaging/records.hpp"

namespace sennit::messaging::test {
namespace {

using Hostile = Fixture;

template <class... Fields>
WireRecord record_of(Fields... fields) {
  WireRecord record;
  (record.header.insert(record.header.end(), bytes_of(fields).begin(), bytes_of(fields).end()), ...);
  return record;
}

TEST_F(Hostile, CannotAnswerForAnotherPeer) {
  ASSERT_OK(a()->send(kB, 1, {}, {.context = context(1)}));
  world().settle();
  world().forge(kC, kA, record_of(RecordKind::control_messages, ControlMessageKind::done, Done{0}));
  EXPECT_TRUE(still_pending(a(), 1));
  EXPECT_EQ(a().events.at(0).reason, Errc::protocol_error);
}

TEST_F(Hostile, CannotCompleteAReadWithoutItsBytes) {
  Data got(8);
  ASSERT_OK(a()->read(kB, {}, got, {.context = context(1)}));
  ASSERT_TRUE(world().pull_record(kA, kB, 0));
  world().forge(kB, kA, record_of(RecordKind::control_messages, ControlMessageKind::done, Done{0}));
  world().deliver(kB, kA);
  EXPECT_STATUS(outcome(a(), 1).status, protocol_error, may_have_happened);
}

TEST_F(Hostile, CannotPileUpReads) {
  Data memory(100);
  ASSERT_OK(a().regions.open(RegionKey{1}, memory, {}));
  for (std::uint32_t id = 0; id <= kRmaWindow; ++id) {
    EXPECT_EQ(a().aborted[number(kB)], Errc::ok);
    world().forge(kB, kA, record_of(RecordKind::read, RmaFields{id, RegionKey{1}, 0}, std::uint64_t{100}));
    world().deliver(kB, kA);
  }
  EXPECT_EQ(a().aborted[number(kB)], Errc::protocol_error);
}

void garble(Random& random, WireRecord& record) {
  Data& header = record.header;
  const auto any_byte = [&] { return static_cast<std::byte>(random.below(random.chance(0.5) ? 12 : 256)); };
  switch (random.below(6)) {
    case 0:
      return header.resize(1 + random.below(kMaxRecordHeader), any_byte());
    case 1:
      return record.payload.resize(random.below(2 * record.payload.size() + 9));
    case 2:
      header[random.below(std::min<std::size_t>(header.size(), 3))] = any_byte();
      return;
    default:
      header[random.below(header.size())] = any_byte();
  }
}

/// Posts one operation of any kind, with a buffer of exactly its size. Returns whether it was accepted.
bool post_anything(Random& random, Node& node, PeerIndex peer, std::deque<Data>& buffers) {
  Data& buffer = buffers.emplace_back(8 * random.below(random.chance(0.5) ? 6 : 100));
  const RemoteAddress place{RegionKey{1}, 8 * random.below(100)};
  const Tag tag = random.below(6);
  const PeerIndex source = random.chance(0.5) ? kAnySource : peer;
  const Atomic atomic{
      static_cast<AtomicOp>(random.below(19)),     AtomicType::u64, buffer.size() / 8, buffer.data(), buffer.data(),
      random.chance(0.5) ? buffer.data() : nullptr};
  const std::uint64_t kind = random.below(10);
  const Status status = kind < 4    ? node->send(peer, tag, buffer, {.fence = random.chance(0.02)})
                        : kind < 6  ? node->receive(source, tag, buffer, {.ignore = random.below(2)})
                        : kind == 6 ? node->peek(source, tag, static_cast<PeekAction>(random.below(3)), {})
                        : kind == 7 ? node->read(peer, place, buffer, {})
                        : kind == 8 ? node->write(peer, place, buffer, {})
                                    : node->atomic(peer, place, atomic, {});
  return status.ok();
}

bool post_with_terms(Random& random, Node& node, PeerIndex peer, std::deque<Data>& buffers) {
  Data& buffer = buffers.emplace_back(16 * (1 + random.below(30)));
  const Strides strides = strides_of<std::uint32_t>({{2, -100}, {buffer.size() / 16, 3}, {2, 1}});
  const RemoteAddress place{RegionKey{1}, 8 * random.below(100)};
  const SendOptions options{.remote_strides = random.chance(0.8) ? &strides : nullptr};
  const Accumulation how{.type = AtomicType::u32,
                         .once = random.chance(0.5) ? std::optional(place + 8) : std::nullopt,
                         .values_may_differ = true};
  const std::uint64_t kind = random.below(3);
  return (kind == 0   ? node->read(peer, place, buffer, options)
          : kind == 1 ? node->write(peer, place, buffer, options)
                      : node->accumulate(peer, place, buffer, how, options))
      .ok();
}

template <class Post>
void garble_records_of(Post post, std::uint64_t runs) {
  std::uint64_t rejected = 0;
  for (std::uint64_t seed = 0; seed < runs && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Random random(seed);
    World world(2, {.eager_bytes = 200, .unexpected_bytes = 1000, .unexpected_messages = random.below(8)}, seed);
    std::deque<Data> buffers;
    for (const PeerIndex node : {kA, kB})
      ASSERT_OK(world[node].regions.open(RegionKey{1}, buffers.emplace_back(1000), {}));
    world.tamper = [&](WireRecord& record) {
      if (random.chance(0.03)) garble(random, record);
    };
    std::size_t accepted = 0, completed = 0;
    for (int i = 0; i < 600; ++i) {
      accepted += post(random, world[world.any_node()], world.any_node(), buffers);
      for (std::uint64_t steps = random.below(12); steps > 0; --steps) world.step();
    }
    for (const PeerIndex node : {kA, kB}) {
      world[node]->abandon();
      EXPECT_TRUE(world[node]->settled());
      for (const Report& report : world[node].reports) completed += report.operation != Operation::remote_write;
      rejected += world[node].statistics.records_rejected;
    }
    EXPECT_EQ(completed, accepted);
  }
  EXPECT_GT(rejected, 0U);
}

TEST(HostileFuzz, GarbledRecordsBreakNothingAndEveryOperationEndsOnce) {
  garble_records_of(post_anything, fuzz_runs());
}

TEST(HostileFuzz, GarbledStridesAndAccumulatesBreakNothing) {
  garble_records_of(post_with_terms, 1 + fuzz_runs() / 10);
}

}  // namespace
}  // namespace sennit::messaging::test
