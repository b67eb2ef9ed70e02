#include "scarce_memory.hpp"

#include "allocator/allocator.hpp"

bool sennit::test::refuses_allocation(std::size_t size) { return messaging::test::ScarceMemory::refuses(size); }
