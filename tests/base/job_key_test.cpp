#include "base/job_key.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <future>
#include <set>

#include "sennit/status.hpp"
#include "support/process.hpp"

namespace sennit {
namespace {

namespace fs = std::filesystem;

class KeyFile : public testing::Test {
 protected:
  ~KeyFile() override { fs::remove_all(path.parent_path()); }

  const fs::path path = fs::temp_directory_path() / ("sennit-" + generate_key_text()) / "key";
};

TEST_F(KeyFile, RacingFirstUsersAllGetOneKeyThatOnlyTheOwnerCanRead) {
  std::vector<std::future<std::string>> racers(16);
  for (auto& racer : racers) racer = std::async(std::launch::async, read_or_make_key_file, path);
  std::set<std::string> keys;
  for (auto& racer : racers) keys.insert(racer.get());
  ASSERT_EQ(keys.size(), 1U);
  EXPECT_EQ(keys.begin()->size(), 64U);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  EXPECT_EQ(std::distance(fs::directory_iterator(path.parent_path()), {}), 1);
}

TEST_F(KeyFile, GivesOneKeyHoweverAnEditorHasSavedIt) {
  read_or_make_key_file(path);
  for (const char* saved : {"secret", "\uFEFFsecret\r\n", "\n secret \n"}) {
    std::ofstream(path) << saved;
    EXPECT_EQ(read_or_make_key_file(path), "secret");
  }
  std::ofstream(path) << std::string("\xFF\xFEs\0k\0", 6);
  EXPECT_THAT([&] { read_or_make_key_file(path); }, testing::ThrowsMessage<Error>(testing::HasSubstr("UTF-16")));
}

TEST_F(KeyFile, IsRefusedIfOthersCanReadIt) {
  read_or_make_key_file(path);
  fs::permissions(path, fs::perms::group_read, fs::perm_options::add);
  EXPECT_THAT([&] { read_or_make_key_file(path); }, testing::ThrowsMessage<Error>(testing::HasSubstr("chmod 600")));
}

TEST_F(KeyFile, IsRefusedIfOthersCouldHavePutItThere) {
  read_or_make_key_file(path);
  fs::permissions(path.parent_path(), fs::perms::all);
  EXPECT_THAT([&] { read_or_make_key_file(path); }, testing::ThrowsMessage<Error>(testing::HasSubstr("folder")));
}

TEST_F(KeyFile, IsRefusedIfTheGroupCanWriteToItsFolder) {
  read_or_make_key_file(path);
  fs::permissions(path.parent_path(), fs::perms::group_write, fs::perm_options::add);
  EXPECT_THAT([&] { read_or_make_key_file(path); }, testing::ThrowsMessage<Error>(testing::HasSubstr("folder")));
}

TEST(JobKey, TheSettingTakesPrecedenceOverTheKeyFile) {
  EXPECT_EQ(job_key({.key = "abc"}).bytes(), Secret::from_text("abc").bytes());
}

TEST_F(KeyFile, IsNeededUnderMpirunIfTheJobIsEncrypted) {
  const auto key_with = [&](const char* home, const char* of_mpirun, bool encrypt) {
    fs::create_directories(path.parent_path() / home);
    setenv("HOME", (path.parent_path() / home).c_str(), 1);
    setenv("OMPI_MCA_orte_precondition_transports", of_mpirun, 1);
    return job_key({.encrypt = encrypt}).bytes();
  };
  test::Process([&](const test::Channel&) {
    setenv("OMPI_COMM_WORLD_SIZE", "2", 1);
    EXPECT_EQ(key_with("a", "job 1", false), key_with("b", "job 1", false));
    EXPECT_EQ(key_with("a", "job 1", true), key_with("a", "job 1", true));
    EXPECT_NE(key_with("a", "job 1", true), key_with("b", "job 1", true));
    EXPECT_NE(key_with("a", "job 1", true), key_with("a", "job 2", true));
  }).join();
}

}  // namespace
}  // namespace sennit
