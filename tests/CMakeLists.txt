find_package(GTest REQUIRED)
include(GoogleTest)

sennit_test_folder(base)
sennit_test_folder(night sennit_night)
sennit_test_folder(shm)
