// Any name in a checkpoint's folder, any bytes as a part's file, and any damage to one that was written.
#include <algorithm>

#include "harness/target.hpp"
#include "job/checkpoint/disk/format.hpp"
#include "sim/storage/model_disk.hpp"

namespace sennit::fuzz {
namespace {

using namespace checkpoint;

std::string text_of(ConstBytes bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

void change_a_name(Input& input) {
  const Entry entry{{input.number(), input.number(), input.number(), input.number(), input.number()},
                    static_cast<Entry::Kind>(input.below(6))};
  std::string name = entry.name();
  if (entry.id.is_possible()) require(Entry::parse(name).value().kind == entry.kind, "a name reads as it was made");
  const std::size_t at = input.get() % name.size(), length = input.get();
  name.replace(at, length, text_of(input.bytes(SIZE_MAX)));
  if (const std::optional<Entry> parsed = Entry::parse(name)) require(parsed->name() == name, "an entry has one name");
  const std::string folder = folder_name_of(name);
  require(folder.find_first_of({'/', '\0'}) == std::string::npos, "a checkpoint's name stays within the folder");
}

void damage_a_file(Input& input) {
  const WriteId id{1, 0, 1, 1, 1};
  const Path folder = "/" + Entry{id, Entry::Kind::committed}.name(), file = folder / file_name_of(0);
  const ConstBytes data = input.bytes(input.below(40));
  CopyWriter writer({{"data", data.data(), data.size()}});
  Data copy(writer.size_bytes());
  writer.label(id.version, 0, 0);
  writer.write_until(copy, copy.size());
  sim::ModelDisk disk;
  disk.make_folder(folder);
  disk.make_file(file);
  write_part(disk, file, id, copy);
  require(Listing(disk, "/").latest_committed() == id, "a committed version is listed");

  Data& stored = disk.bytes(file);
  const Data before = stored;
  const auto start = stored.begin() + static_cast<std::ptrdiff_t>(input.get() % stored.size());
  const auto at = stored.erase(start, start + std::min<std::ptrdiff_t>(input.get(), stored.end() - start));
  const ConstBytes other = input.bytes(SIZE_MAX);
  stored.insert(at, other.begin(), other.end());
  try {
    require(std::ranges::equal(StoredPart(disk, "/", id, 0).read().value().bytes(), copy),
            "a part reads as it was written");
    require(stored == before, "damage is noticed");
  } catch (const std::system_error& error) {
    require(error.code() == std::errc::bad_message && stored != before, "only damage is refused");
  }
}

}  // namespace

void attack(Input input) { input.flag() ? change_a_name(input) : damage_a_file(input); }

}  // namespace sennit::fuzz
