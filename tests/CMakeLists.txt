find_package(GTest REQUIRED)
include(GoogleTest)

sennit_test_folder(base)
sennit_test_folder(night sennit_night)
sennit_test_folder(shm)
sennit_test_folder(providers/datagram example_provider)
sennit_test_folder(providers/direct)
sennit_test_folder(providers/udp)
