// tshark decodes real captures with tools/wireshark/sennit.lua.
#include <fmt/format.h>

#include <gtest/gtest.h>

#include "support/jobs.hpp"
#include "support/netlab.hpp"
#include "wire/hello.hpp"

namespace sennit::test {
namespace {

/// Captures a short night in a network namespace of its own, under loss. Prints how many frames match each filter.
std::map<std::string, int> count_frames(const std::string& variables, const std::vector<std::string>& filters) {
  const ShellResult result = job_script(fmt::format(R"(
    set -e
    export dir SENNIT_INJECT_LOSS=5 {}
    unshare --net bash -ec '
      ip link set lo up mtu 1500
      dumpcap -q -i lo -B 64 -f udp -w - >$dir/capture 2>$dir/log &
      trap "kill $!; wait" EXIT
      until [[ -s $dir/capture ]]; do kill -0 $!; sleep 0.1; done
      sennit run -n 2 --providers udp -- sennit night --steps 3 >/dev/null
      sleep 1'
    # Some builds of tshark run no script for root.
    cp {}/tools/wireshark/sennit.lua $dir; chmod -R a+rX $dir
    # A few of the ephemeral ports are registered for other protocols.
    HOME=$dir setpriv --reuid 65534 tshark -2 -X lua_script:$dir/sennit.lua -r $dir/capture -q \
      -o udp.try_heuristic_first:TRUE \
      -z 'io,stat,0,{}' >$dir/table 2>$dir/log || {{ cat $dir/log; exit 1; }}
    awk -F'|' '/<>/ {{ for (i = 3; i < NF; i += 2) print $i }}' $dir/table
  )",
                                                    variables, SENNIT_SOURCE_DIR, fmt::join(filters, ",")));
  EXPECT_EQ(result.status, 0) << result;
  std::map<std::string, int> counts;
  std::istringstream numbers(result.output);
  for (const std::string& filter : filters) EXPECT_TRUE(numbers >> counts[filter]) << result;
  return counts;
}

void expect_decoded(const std::string& variables, std::vector<std::string> filters) {
  const std::string wrong = "!sennit || _ws.malformed || _ws.lua.error || sennit.malformed || sennit.bad_checksum";
  filters.push_back(wrong);
  for (const auto& [filter, frames] : count_frames("SENNIT_ENCRYPT=off " + variables, filters)) {
    EXPECT_EQ(frames == 0, filter == wrong) << frames << " frames match " << filter;
  }
}

class Dissector : public testing::Test {
  void SetUp() override {
    SENNIT_SKIP_WITHOUT_NETLAB();
    if (shell("command -v tshark").status != 0) GTEST_SKIP() << "needs tshark";
  }
};

TEST_F(Dissector, DecodesALossyNightWithAndWithoutOffloads) {
  for (const char* offload : {"SENNIT_OFFLOAD=off", "SENNIT_OFFLOAD=on"}) {
    expect_decoded(offload, {"sennit.hello.packet_bytes == 1472", "sennit.retransmission == 1", "sennit.range.size",
                             "sennit.control.ask == 3", "sennit.record.tag", "sennit.record.kind == 8",
                             "sennit.notice.kind == 0", "sennit.notice.result"});
  }
}

TEST_F(Dissector, RecognisesAConversationThatBeginsWithAnyHello) {
  for (const wire::Hello& hello : {wire::Hello{}, {.padded = true}, {.introduction = true}, {.dismissal = true}}) {
    const std::vector<std::byte> packet = wire::sign(hello, Secret::from_text("key"));
    const ShellResult result = job_script(fmt::format(R"(
      echo 0 {:02x} | text2pcap -q -u 40000,40001 - $dir/capture
      cp {}/tools/wireshark/sennit.lua $dir; chmod -R a+rX $dir
      HOME=$dir setpriv --reuid 65534 tshark -X lua_script:$dir/sennit.lua -r $dir/capture -T fields -e frame.protocols)",
                                                      fmt::join(packet, " "), SENNIT_SOURCE_DIR));
    EXPECT_NE(result.output.find("udp:sennit"), std::string::npos) << packet.size() << " bytes: " << result;
  }
}

TEST_F(Dissector, DecodesTheHeadersOfEncryptedPackets) {
  expect_decoded("SENNIT_ENCRYPT=on", {"sennit.hello.encrypts == 1", "sennit.sealed && sennit.retransmission == 1"});
}

}  // namespace
}  // namespace sennit::test
