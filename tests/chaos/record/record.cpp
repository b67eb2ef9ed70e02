#include "chaos/record/record.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <system_error>

namespace sennit::chaos {

std::string incarnation_text(IncarnationId incarnation) {
  return fmt::format("{}-{}", rank_of(incarnation), birth_of(incarnation) / kMillisecond);
}

Record::Record(const std::filesystem::path& folder, IncarnationId incarnation) {
  map(folder / (incarnation_text(incarnation) + std::string(kExtension)), true);
  // On a disk, reading ahead would make pages of the buffers' unused ends.
  madvise(&memory(), sizeof(Memory), MADV_RANDOM);
  facts().last_sign = birth_of(incarnation);
  facts().incarnation = incarnation;
}

Record::Record(const std::filesystem::path& file) { map(file, false); }

Record::~Record() { munmap(front_, kBytes); }

void Record::map(const std::filesystem::path& file, bool create) {
  const int descriptor = open(file.c_str(), create ? O_RDWR | O_CREAT | O_EXCL : O_RDWR, 0644);
  // Sized by the reader too, since a worker can be killed between making the file and this.
  const bool sized = descriptor >= 0 && ftruncate(descriptor, kBytes) == 0;
  void* memory = sized ? mmap(nullptr, kBytes, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0) : MAP_FAILED;
  const int error = errno;
  close(descriptor);
  if (memory == MAP_FAILED) throw std::system_error(error, std::generic_category(), file.string());
  front_ = static_cast<Front*>(memory);
}

std::span<const Note> Record::notes() const {
  return {front_->notes.data(), std::min(front_->note_count.load(), front_->notes.size())};
}

void Record::add(const Note& note) { front_->notes.at(front_->note_count++) = note; }

Entry& Record::add(const Entry& entry) {
  if (front_->entry_count == kMostEntries) throw std::length_error("the record is full: give --rate");
  Entry& added = first_entry()[front_->entry_count] = entry;
  std::atomic_signal_fence(std::memory_order_release);
  ++front_->entry_count;
  return added;
}

}  // namespace sennit::chaos
