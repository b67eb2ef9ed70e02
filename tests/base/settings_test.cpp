#include "sennit/settings.hpp"

#include <gmock/gmock.h>

#include <cstdlib>

#include "sennit/status.hpp"
#include "support/process.hpp"

namespace sennit {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::ThrowsMessage;

auto setting(const char* name, const char* value) {
  return [=] { Settings().set(name, value); };
}

TEST(Settings, ReadsEachKindOfValueByEitherName) {
  Settings settings;
  settings.set("unexpected_bytes", "4M");
  settings.set("SENNIT_REORDER_BYTES", "3kib");
  settings.set("peer_timeout", "2.5s");
  settings.set("offload", "off");
  settings.set("inject_loss", "0.5%");
  settings.set("port", "65535");
  EXPECT_EQ(settings.unexpected_bytes, 4U << 20);
  EXPECT_EQ(settings.reorder_bytes, 3072U);
  EXPECT_EQ(settings.peer_timeout, 2500ms);
  EXPECT_FALSE(settings.offload);
  EXPECT_EQ(settings.inject_loss, 0.5);
  EXPECT_EQ(settings.port, 65535);
}

TEST(Settings, ABadValueIsRefusedWithWhatWasExpected) {
  EXPECT_THAT(
      setting("port", "65536"),
      ThrowsMessage<Error>("SENNIT_PORT=65536: expected a number from 0 to 65535, or a range such as 20000-20099"));
  for (const char* size : {"", "-1", "4X", "4 M", "1.5M", "99999999999999999999", "17179869184G"}) {
    EXPECT_THAT(setting("unexpected_bytes", size), ThrowsMessage<Error>(HasSubstr("such as 4M"))) << size;
  }
  for (const char* duration : {"5", "-5s", "1ns", "nans", "infs", "1e30h"}) {
    EXPECT_THAT(setting("peer_timeout", duration), ThrowsMessage<Error>(HasSubstr("such as 5s"))) << duration;
  }
  EXPECT_THROW(setting("offload", "maybe")(), Error);
  EXPECT_THROW(setting("inject_loss", "101")(), Error);
  EXPECT_THROW(setting("mtu", "100")(), Error);
  EXPECT_THROW(Settings{.send_queue = 0}.check(), Error);
}

TEST(Settings, ThePortMayBeARange) {
  for (const char* text : {"20000-20099", "20000:20099", " '20000 - 20099'\r"}) {
    Settings settings{.port = 7};
    settings.set("port", text);
    EXPECT_EQ(std::tuple(settings.port, settings.port_range.first, settings.port_range.last),
              std::tuple(0, 20000, 20099));
  }
  for (const char* text : {"20099-20000", "0-5", "1-65536", "20000-", "-5", "1-2-3"}) {
    EXPECT_THAT(setting("port", text), ThrowsMessage<Error>(HasSubstr("such as 20000-20099"))) << text;
  }
  EXPECT_THROW((Settings{.port_range = {9, 8}}.check()), Error);
}

TEST(Settings, SpacesQuotesAndCaseMakeNoDifferenceExceptInTheKey) {
  Settings settings;
  settings.set("offload", " Off\r");
  settings.set("log", "\"INFO\"");
  settings.set("interface", "eth0 ");
  settings.set("key", " a ");
  EXPECT_FALSE(settings.offload);
  EXPECT_EQ(settings.log, LogLevel::info);
  EXPECT_EQ(settings.interface, "eth0");
  EXPECT_EQ(settings.key, " a ");
}

TEST(Settings, TheCipherIsNamedAsPeopleWriteIt) {
  for (const char* typed : {"aes-gcm", "AES-256-GCM", " aes_gcm ", "GCM"}) {
    Settings settings;
    settings.set("cipher", typed);
    EXPECT_EQ(settings.cipher, CipherChoice::aes_gcm) << typed;
    settings.set("cipher", "Auto");
    EXPECT_EQ(settings.cipher, CipherChoice::automatic);
  }
  EXPECT_THAT(setting("cipher", "aegis"), ThrowsMessage<Error>(HasSubstr("expected auto, which uses AEGIS")));
}

TEST(Settings, AMistypedNameGetsASuggestion) {
  EXPECT_THAT(setting("SENNIT_PROVIDER", "udp"), ThrowsMessage<Error>(HasSubstr("did you mean SENNIT_PROVIDERS?")));
  EXPECT_THAT(setting("unexpetced_bytes", "1"),
              ThrowsMessage<Error>(HasSubstr("did you mean SENNIT_UNEXPECTED_BYTES?")));
  EXPECT_THAT(setting("timeout", "1s"), ThrowsMessage<Error>(HasSubstr("did you mean SENNIT_PEER_TIMEOUT?")));
  EXPECT_THAT(setting("colour", "red"), ThrowsMessage<Error>(HasSubstr("`sennit info` lists them")));
}

TEST(Settings, AreReadFromTheEnvironmentExceptForVariablesOfTheLauncherAndTests) {
  test::Process([](const test::Channel&) {
    clearenv();
    setenv("SENNIT_MTU", "9000", 1);
    setenv("SENNIT_JOB_RANK", "3", 1);
    setenv("SENNIT_TEST_SEED", "3", 1);
    EXPECT_EQ(Settings::from_environment().mtu, 9000U);
    setenv("SENNIT_MUT", "9000", 1);
    EXPECT_THAT(Settings::from_environment, ThrowsMessage<Error>(HasSubstr("SENNIT_MTU?")));
  }).join();
}

TEST(Settings, AnUnknownVariableIsAnErrorOnlyIfItResemblesASetting) {
  test::Process([](const test::Channel&) {
    clearenv();
    for (const char* foreign : {"SENNIT_ROOT", "SENNIT_HOME", "SENNIT_HOST", "SENNIT_VERSION", "SENNIT_SERVICE_PORT",
                                "SENNIT_PORT_80_TCP", "SENNIT_DIR", "SENNIT_PATH", "SENNIT_INCLUDE"}) {
      setenv(foreign, "x", 1);
    }
    setenv("SENNIT_PORT", "tcp://10.0.0.1:80", 1);
    EXPECT_EQ(Settings::from_environment().port, 0);
    for (const char* slip : {"SENNIT_PROT", "SENNIT_PROVIDER", "SENNIT_ENCRYPTION", "SENNIT_PEERTIMOUT",
                             "SENNIT_PORT_RANGE", "SENNIT_KEY_FILE", "SENNIT_LOG_LEVEL"}) {
      setenv(slip, "1", 1);
      EXPECT_THAT(Settings::from_environment, ThrowsMessage<Error>(HasSubstr("did you mean"))) << slip;
      unsetenv(slip);
    }
  }).join();
}

TEST(Settings, WhatIsShownCanBeReadBackAndHidesTheKey) {
  for (const Settings::Description& row : Settings{.key = "hush"}.describe()) {
    EXPECT_NO_THROW(Settings().set(row.variable, row.default_value)) << row.variable;
    EXPECT_NE(row.value, "hush");
    EXPECT_FALSE(row.help.empty());
  }
}

}  // namespace
}  // namespace sennit
