// For the ranks of a job: a log that survives SIGKILL, and collectives whose results each rank can work out alone.
#pragma once

#include <algorithm>
#include <cstdarg>
#include <random>
#include <sennit/checkpoint.hpp>
#include <sennit/sennit.hpp>

#include "record.hpp"

using Words = std::vector<u64>;

inline int host_number() {
  char name[64];
  gethostname(name, sizeof name);
  return std::stoi(name + 1);
}

/// Appends one line of JSON to this process's file in $FOLDER.
[[gnu::format(printf, 2, 3)]] inline void note(const char* what, const char* format, ...) {
  static const int file = [] {
    const std::string path =
        std::string(getenv("FOLDER")) + "/rank-" + std::to_string(host_number()) + "-" + std::to_string(getpid());
    return open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644);
  }();
  char fields[2000], line[2200];
  va_list arguments;
  va_start(arguments, format), std::vsnprintf(fields, sizeof fields, format, arguments), va_end(arguments);
  for (char& letter : fields) letter = letter == '\'' ? '"' : letter;
  (void)!write(
      file, line,
      std::sprintf(line, "{%s%s\"what\":\"%s\",\"at\":%lu}\n", fields, *fields == ' ' ? "" : ",", what, now()));
}
inline void note(const char* what) { note(what, " "); }

inline void note_error(const sennit::Error& error) {
  const auto* failure = dynamic_cast<const sennit::PeerFailed*>(&error);
  std::string text = std::string(error.what()).substr(0, 300);
  std::erase_if(text, [](char letter) { return letter < ' ' || std::strchr("'\"\\", letter); });
  note("failed", "'code':'%s','blames':%d,'text':'%s'", sennit::name(error.code()).data(),
       failure ? failure->rank().value_or(-1) : -1, text.c_str());
}

template <class Range>
u64 digest(const Range& range) {
  return std::hash<std::string_view>()({reinterpret_cast<const char*>(range.data()), range.size() * sizeof range[0]});
}

/// Whether $CHAOS_BUG plants this bug, to show that the judge finds it.
inline bool is_planted(std::string_view bug) { return getenv("CHAOS_BUG") != nullptr && getenv("CHAOS_BUG") == bug; }

struct Result {
  u64 kind, bits;  // `bits` is the digest of a sum of floats
  bool right;
};

/// A request has only the code of its failure. The group also knows whom to blame.
inline void await(sennit::Group& group, sennit::Request request) {
  const sennit::Status status = request.wait().status;
  if (!status.ok()) group.check(), status.check();
}

/// Makes the collective that `seed` and `index` choose. One in 40 moves up to $LARGEST bytes, if that is set.
inline Result collective(sennit::Group& group, u64 seed, u64 index) {
  std::mt19937_64 random(seed * 1'000'003 + index);
  const u64 me = group.rank(), size = group.size(), salt = random(), kind = random() % 9, root = random() % size;
  u64 count = random();
  count = 1 + count % (1 << random() % 15);
  if (const char* largest = getenv("LARGEST"); largest && random() % 40 == 0)
    count = 1 + random() % (std::stoul(largest) / 8 / size);
  const auto array = [](u64 length, auto element) {
    Words words(length);
    for (u64 i = 0; i < length; ++i) words[i] = element(i);
    return words;
  };
  const auto given = [&](u64 rank, u64 i) { return word(salt + rank, i); };
  const auto sum = [&](u64 i) {
    u64 total = 0;
    for (u64 rank = 0; rank < size; ++rank) total += given(rank, i);
    return total;
  };
  const bool blocks_in = kind >= 5 && kind <= 7, blocks_out = kind == 3 || kind == 4 || kind == 7;
  Words in = array(count * (blocks_in ? size : 1), [&](u64 i) { return given(me, i); });
  Words out = kind == 0 && me == root ? in : Words(count * (blocks_out ? size : 1));
  std::vector<float> floats(in.begin(), in.end());
  std::function<u64(u64)> expected = sum;
  switch (kind) {
    case 0:
      group.broadcast(out, root), expected = [&](u64 i) { return given(root, i); };
      break;
    case 1:
      group.reduce(in, out, root);
      break;
    case 2:
      group.all_reduce(in, out);
      break;
    case 3:
      group.gather(in, out, root), expected = [&](u64 i) { return given(i / count, i % count); };
      break;
    case 4:
      salt % 2 ? group.all_gather(in, out) : await(group, group.async_all_gather(in, out));
      expected = [&](u64 i) { return given(i / count, i % count); };
      break;
    case 5:
      group.scatter(in, out, root), expected = [&](u64 i) { return given(root, me * count + i); };
      break;
    case 6:
      group.reduce_scatter(in, out), expected = [&](u64 i) { return sum(me * count + i); };
      break;
    case 7:
      group.all_to_all(in, out), expected = [&](u64 i) { return given(i / count, me * count + i % count); };
      break;
    case 8:
      group.all_reduce(floats, floats), out.clear();
      break;
  }
  std::ranges::fill(in, 0xbad);  // The library must have done with it.
  if (is_planted("corrupts") && !out.empty()) ++out.back();
  return {kind, kind == 8 ? digest(floats) : 0,
          ((kind == 1 || kind == 3) && me != root) || out == array(out.size(), expected)};
}

/// Makes a collective of the whole job, and logs its beginning and its result.
inline void call(sennit::Group& world, u64 seed, u64 index) {
  note("calls", "'index':%lu", index);
  const Result result = collective(world, seed, index);
  note("called", "'index':%lu,'kind':%lu,'right':%d,'bits':%lu", index, result.kind, result.right, result.bits);
}

/// Makes so many small calls straight after each other, as a solver does. Returns whether all results were right.
inline bool flurry(sennit::Group& group, u64 seed, u64 calls) {
  const u64 me = group.rank(), size = group.size();
  bool right = true;
  for (u64 index = 0; index < calls; ++index) {
    const u64 salt = word(seed, index), kind = (salt >> 8) % 5, root = (salt >> 16) % size;
    Words values(1 + (salt >> 24) % 66, salt + me);
    if (kind == 0) group.barrier();
    if (kind == 1) group.broadcast(values, root);
    if (kind == 2) group.reduce(values, values, root);
    // Now and then one rank alone starts the call in the background.
    if (kind >= 3 && (salt >> 32) % (100 * size) == me)
      await(group, group.async_all_reduce(values, values));
    else if (kind >= 3)
      group.all_reduce(values, values);
    const u64 expected = kind == 1 ? salt + root : size * salt + size * (size - 1) / 2;
    right &= kind == 0 || (kind == 2 && me != root) || values == Words(values.size(), expected);
  }
  return right;
}
