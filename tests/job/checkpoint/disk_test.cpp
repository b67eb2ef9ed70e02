// Checkpoints on real disks, between real processes. `sennit sim power-cuts` tries the protocol itself much harder.
#include <gtest/gtest.h>

#include "job/checkpoint/disk/bequest.hpp"
#include "job/checkpoint/disk/format.hpp"
#include "support/jobs.hpp"
#include "support/skip.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;
using testing::Not;

/// `job MACHINES FOLDER SCRIPT...` runs tests/programs/durable_rank.cpp, with a digit in MACHINES for each rank.
ShellResult run(const std::string& script) {
  ShellResult result = job_script(R"(cd $dir; unset SENNIT_JOB_NAME; set -e
    job() { MACHINES=$1 sennit run -n ${#1} $LAUNCH -- durable_rank "${@:2}"; }
  )" + script);
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_THAT(result.output, Not(HasSubstr("wrong")));
  return result;
}

bool can_mount() { return shell("unshare --mount true").status == 0; }

void expect_count(const ShellResult& result, const std::string& text, int count) {
  EXPECT_EQ(occurrences(result, text), count) << text << "\n" << result;
}

TEST(OnDisk, ANewJobRestoresWhatWasFlushedAndOnlyThatIsKept) {
  const ShellResult result =
      run("job 001 a/b restore,flush,save,save,save,flush; job 001 a/b restore,restore\n"
          "sennit checkpoint list a/b; sennit checkpoint verify a/b/checkpoint/");
  expect_count(result, "durable 0", 3);
  expect_count(result, "durable 3", 3);
  expect_count(result, "restored 3 from disk", 3);
  expect_count(result, "restored 3 from memory", 3);
  expect_count(result, "  version", 2);
  expect_count(result, "version 3: latest, 3 parts, 3 files", 1);
}

TEST(OnDisk, TheLastOfManySavesBecomesDurableWithoutAnotherCall) {
  expect_count(run("WORDS=300000 job 011 a $(printf 'save,%.0s' {1..30})poll"), "durable 30", 3);
}

TEST(OnDisk, AJobThatEndsWaitsForItsLastVersion) {
  const ShellResult result = run("job 01 a save,save,save; SURVIVE=1 job 01 a restore,save,save; job 01 a restore");
  expect_count(result, "restored 3 from disk", 2);
  expect_count(result, "restored 5 from disk", 2);
}

TEST(OnDisk, OnlyEveryNthVersionIsWrittenUnlessItIsFlushed) {
  const ShellResult result =
      run("export DISK_EVERY=3; job 01 a save,save,save,save; job 01 a restore,save,flush; job 01 a restore");
  expect_count(result, "restored 3 from disk", 2);
  expect_count(result, "restored 4 from disk", 2);
}

TEST(OnDisk, ASmallerJobInheritsPartsAndALargerHasRanksWithout) {
  const ShellResult result = run("job 0011 a save,flush; job 01 a restore; job 000111 a restore,save,flush");
  expect_count(result, "inherited 2", 1);
  expect_count(result, "inherited 3", 1);
  expect_count(result, "restored 1 from disk as part -1", 2);
  expect_count(result, "durable 2", 6);
}

TEST(OnDisk, WhatANewJobOfAnotherSizeHasRestoredOutlivesAFailure) {
  const ShellResult result = run(R"(job 0123 a save,flush; export SURVIVE=1
    LAUNCH="--restart 1" job 012 a restore,barrier,kill=0,barrier restore,flush
    LAUNCH="--restart 2" job 01234 a restore,barrier,kill=14,barrier restore)");
  expect_count(result, "restored 1 from memory", 8);
}

TEST(OnDisk, AJobMaySaveAfterAllRanksThatReadTheDiskWereReplaced) {
  const ShellResult result = run(R"(job 01 a save,flush; export SURVIVE=1 LAUNCH="--restart 2"
    job 01 a restore,barrier,kill=0,barrier restore,barrier,kill=1,barrier restore,flush,save,flush)");
  expect_count(result, "has failed with", 0);
  expect_count(result, "durable 2", 2);
}

TEST(OnDisk, OwnDisksMayComeBackInAnyOrderAndOneMayBeLost) {
  const ShellResult result = run(R"(job 001122 m@ save,flush; sennit checkpoint verify m?
    job 221100 m@ restore; rm -r m1; job 3020 m@ restore; rm -r m0; SENNIT_MAY_LACK_DISKS=1 job 23 m@ restore)");
  expect_count(result, "in at least 2 of the folders", 1);
  expect_count(result, "restored 1 from disk", 10);
  expect_count(result, "restore has failed with data_lost: version 1", 2);
}

TEST(OnDisk, CopiesWhoseAlikeBuffersWereNotSentAreWholeOnDisk) {
  const ShellResult result =
      run("job 012 m@ alike,save,save,save,flush; sennit checkpoint verify m?; rm -r m1; job 20 m@ restore");
  expect_count(result, "in at least 2 of the folders", 1);
  expect_count(result, "restored 3 from disk", 2);
}

TEST(OnDisk, ADamagedFileGivesAnotherCopyOrAnErrorAndNeverAnOlderVersion) {
  const ShellResult result =
      run(R"(job 01 m@ save,flush; cp -r m0 old; job 01 m@ restore,save,flush; mkdir good; cp -r m? good
    for damage in 'truncate -s 500' 'sed -i s/step/stop/' rm 'cp old/*/*/part-0'; do
      rm -r m?; cp -r good/m? .; latest=$(cd m0; echo */*/part-0); cp -r old/checkpoint m0
      $damage m0/$latest; job 01 m@ restore; sennit checkpoint verify m?
      $damage m1/$latest; job 01 m@ restore; ! sennit checkpoint verify m? || echo wrong
    done
    rm -r m?/*/version-2*-1; job 01 m@ restore)");
  expect_count(result, "restored 2 from disk", 8);
  expect_count(result, "restore has failed with data_lost: version 2", 10);
  expect_count(result, "restored 1", 2);
  expect_count(result, "another copy is used", 3);
}

TEST(OnDisk, AJobThatLosesItsMemoryGoesBackToTheDisk) {
  const ShellResult result = run(R"(export SURVIVE=1 DISK_EVERY=100
    LAUNCH="--restart 3" job 0123 a save,flush,save,barrier,kill=012,barrier restore,save,flush
    SHRINK=1 LAUNCH=--keep-going job 01234 a restore,save,barrier,kill=02,barrier restore,restore || true)");
  expect_count(result, "going back to version 1 on disk", 1);
  expect_count(result, "restored 1 from disk", 4);
  expect_count(result, "restored 2 from disk", 5 + 3);
  expect_count(result, "restored 2 from memory", 3);
}

TEST(OnDisk, AFullDiskIsAnErrorOnEveryRankAndCostsNoDurableVersion) {
  SENNIT_SKIP_WITHOUT(can_mount(), "root, to mount a disk of its own");
  const ShellResult result = run(R"(mkdir a; export -f job; unshare --mount bash -ec '
    mount -t tmpfs -o size=2M none a
    WORDS=40000 job 01 a "save,flush,!fallocate -l 1200K a/x,save,flush,ask,!sennit checkpoint verify a,!rm a/x,flush,ask"')");
  expect_count(result, "flush has failed with system: version 2 of the checkpoint is not durable: rank", 2);
  expect_count(result, "ask has failed with system", 2);
  EXPECT_THAT(result.output, HasSubstr("No space left on device"));
  expect_count(result, "durable 2", 4);
}

TEST(OnDisk, AJobThatHasNotRestoredCannotReplaceAVersion) {
  const ShellResult result = run("job 01 a save,flush; job 01 a save,restore,save,flush");
  expect_count(result, "holds version 1 of a checkpoint that this job has not restored", 2);
  expect_count(result, "durable 2", 2);
}

TEST(OnDisk, ASecondJobThatReadsDisturbsNothingAndOneThatSavesTakesTheFolderOver) {
  const ShellResult result = run(R"(
    other() { while [ ! -e $1 ]; do sleep 0.02; done; job 0 a $2; rm $1; }
    { other read restore; other write restore,save,save,save,flush; } &
    hand() { echo "!touch $1; while [ -e $1 ]; do sleep 0.02; done"; }
    job 01 a "save,flush,$(hand read),save,flush,$(hand write),save,flush"; wait $!; job 01 a restore)");
  expect_count(result, "durable 2", 2);
  expect_count(result, "flush has failed with invalid_argument: version 3 of the checkpoint is not durable: a later",
               2);
  expect_count(result, "restored 5 from disk", 2);
}

TEST(OnDisk, MistakesAreErrorsOnEveryRank) {
  const ShellResult result = run(R"(touch file; job 01 file/a restore,save; job 01 '' flush,ask; job 01 a flush
    sennit run -n 2 -- bash -c 'DISK_EVERY=$((1 + SENNIT_JOB_RANK)) exec durable_rank a save,restore'
    mkdir -p b/checkpoint/version-9.format-2; job 01 b restore,save; HOME=$dir/home job 0 ' "~/c" ' save; ls home/c)");
  expect_count(result, "file/a/checkpoint: Not a directory", 4);
  expect_count(result, "only in memory", 4);
  expect_count(result, "nothing to flush", 2);
  expect_count(result, "with the same `disk_every`", 4);
  expect_count(result, "holds a checkpoint of format 2", 4);
}

// The sample must never change: it stands for what users have stored.
TEST(OnDisk, TheSampleOfFormat1IsRestored) {
  const ShellResult result = run("sample=" SENNIT_SOURCE_DIR R"(/tests/job/checkpoint/samples/format-1
    sennit checkpoint verify $sample; cp -r $sample a; job 01 a restore,save,flush)");
  expect_count(result, "restored 2 from disk", 2);
  expect_count(result, "inherited 2", 1);
  expect_count(result, "durable 3", 2);
}

TEST(OnDisk, TheCommandKeepsTheCheckpointsOfTeamsApart) {
  const ShellResult result = run("job 0 a save; job 0 a/team-1 save,save; sennit checkpoint verify a");
  EXPECT_THAT(result.output, HasSubstr("\nteam-1/checkpoint\n  version 2: each"));
  expect_count(result, "version 1: each", 1);
}

TEST(OnDisk, TheCommandKeepsTeamsApartHoweverTheirFoldersAreNamed) {
  const ShellResult result = run(R"(job 0 a save; job 0 a/team-1 save; rm a/checkpoint/*/part-0
    ! sennit checkpoint verify a/* || echo wrong; sennit checkpoint list a/checkpoint a/team-1/checkpoint)");
  expect_count(result, "latest", 2);
}

TEST(OnDisk, AStaleDiskDoesNotStandInForAnUnreadableOne) {
  const ShellResult result =
      run(R"(job 01 m@ save,flush; SENNIT_MAY_LACK_DISKS=1 job 12 m@ restore,save,flush >/dev/null
    mv m1 kept; touch m1; job 01 m@ restore; SENNIT_MAY_LACK_DISKS=1 job 012 m@ restore,save,flush)");
  expect_count(result, "restore has failed with system", 2);
  expect_count(result, "restored 2 from disk", 3);
  expect_count(result, "save has failed", 0);
  expect_count(result, "flush has failed with system", 3);
}

TEST(OnDisk, APartThatCannotBeOpenedIsNeitherLostNorReplaced) {
  const ShellResult result = run(R"(job 01 a save,save,flush; part=$(echo a/*/*/part-1)
    mv $part kept; ln -s part-1 $part; job 01 a restore,save; ! sennit checkpoint verify a || echo wrong
    rm -f $part; mv kept $part; job 01 a restore)");
  expect_count(result, "restore has failed with system", 2);
  expect_count(result, "save has failed", 2);
  expect_count(result, "though it may be intact", 1);
  expect_count(result, "restored 2 from disk", 2);
}

TEST(OnDisk, AJobThatHadNoneOfTheDisksDoesNotOutrankTheirVersion) {
  const ShellResult result = run(R"(job 01 m@ save,save,save,flush; job 23 m@ save,flush
    job 0123 m@ restore,save; ! sennit checkpoint verify m? || echo wrong; rm -r m2 m3; job 0123 m@ restore)");
  expect_count(result, "two histories", 8);
  expect_count(result, "restored 3 from disk", 4);
}

TEST(OnDisk, ADamagedFileHidesNoIntactOneInAMergedFolder) {
  const ShellResult result = run(R"(job 01 a save,flush; id=$(echo a/*/version-*-1); cp -r $id $id.written
    truncate -s 9 $id/part-0 $id.written/part-1; sennit checkpoint verify a; job 01 a restore)");
  expect_count(result, "restored 1 from disk", 2);
}

TEST(OnDisk, MergedDisksWithAnOldBackupOverThemGiveTheLatestVersion) {
  const ShellResult result = run(R"(job 012 m@ save,flush; cp -al m0 backup; job 012 m@ restore,save,flush
    mkdir a; for each in m? backup; do cp -r $each/* a; done; job 01 a restore,save,flush)");
  expect_count(result, "restored 2 from disk", 2);
  expect_count(result, "durable 3", 2);
}

TEST(OnDisk, AFlushWithoutASaveChangesNoFile) {
  const ShellResult result = run("job 01 a save; cp -r a b; job 0 a restore,flush,ask; diff -r a b");
  expect_count(result, "durable 1", 2);
}

TEST(OnDisk, AFlushAfterARestoreMakesUpForLostAndDamagedFiles) {
  const ShellResult result = run(R"(for harm in 'rm -r m0' 'truncate -s 9 m0/*/*/part-?'; do
      rm -rf m?; job 012 m@ save; eval $harm; job 012 m@ restore,flush; sennit checkpoint verify m?
      rm -r m1; SENNIT_MAY_LACK_DISKS=1 job 012 m@ restore
    done
    job 01 a save; SENNIT_MAY_LACK_DISKS=1 job 01 a 'restore,!rm -r a,flush'; job 01 a restore)");
  expect_count(result, "in at least 2 of the folders", 2);
  expect_count(result, "restored 1 from disk", 16);
}

TEST(OnDisk, AFlushAfterARestoreCompletesACommitThatReachedOneDisk) {
  const ShellResult result = run(R"(job 01 m@ save; cp -r m1 old; job 01 m@ restore,save
    id=$(echo m1/*/version-*-1); mv $id $id.written; rm $id.durable; cp -r old/* m1
    job 01 m@ restore,flush; rm -r m0; SENNIT_MAY_LACK_DISKS=1 job 01 m@ restore)");
  expect_count(result, "restored 2 from disk", 4);
}

TEST(OnDisk, AReaderThatMendsADiskLeavesTheFolderToItsWriter) {
  const ShellResult result = run(R"(
    { while [ ! -e read ]; do sleep 0.02; done; SENNIT_MAY_LACK_DISKS=1 job 12 m@ restore,flush; rm read; } &
    job 01 m@ "save,flush,!touch read; while [ -e read ]; do sleep 0.02; done,save,flush"; wait $!
    sennit checkpoint verify m2; job 012 m@ restore,save,flush)");
  expect_count(result, "durable 2", 2);
  expect_count(result, "durable 3", 3);
}

TEST(OnDisk, ABackupBesideALaterJobsLowerVersionIsNeitherPassedOverNorRemoved) {
  const ShellResult result = run(R"(job 01 backup save,save,save,save
    job 01 a 'save,flush,!cp -r backup/* a,save,flush'; ! sennit checkpoint verify a || echo wrong
    job 01 a restore,save; rm -r a/*/version-1.*; job 01 a restore)");
  expect_count(result, "flush has failed with invalid_argument", 2);
  expect_count(result, "two histories", 4);
  expect_count(result, "restored 4 from disk", 2);
}

TEST(OnDisk, TheCommandFailsForACheckpointThatHasOnlyItsClaimLeft) {
  const ShellResult result = run(R"(job 0 a save; mkdir a/checkpoint-mesh; cp a/checkpoint/job-* a/checkpoint-mesh
    ! sennit checkpoint verify a || echo wrong)");
  expect_count(result, "no version is committed", 1);
}

TEST(OnDisk, TheCommandFailsForLinksThatNoJobFollowsAndNamesAMissingTeam) {
  const ShellResult result =
      run(R"(job 0 a save; mkdir b c; ln -s ../a/checkpoint b; ln -s ../a c/team-1; cp -as $PWD/a d
    for each in b c d; do ! sennit checkpoint verify $each || echo wrong; done; ln -s a e; sennit checkpoint verify e)");
  expect_count(result, "is a link", 3);
  expect_count(result, "team 0 has nothing stored", 1);
}

TEST(OnDisk, ADiskThatIsFullFromTheStartRefusesNoSave) {
  SENNIT_SKIP_WITHOUT(can_mount(), "root, to mount a disk of its own");
  const ShellResult result = run(R"(mkdir m1; export -f job; unshare --mount bash -ec '
    mount -t tmpfs -o nr_inodes=1 none m1; echo mount -o remount,nr_inodes=99 m1 >mend
    job 01 m@ "save,ask,save,flush,!sh mend,flush"')");
  expect_count(result, "save has failed", 0);
  expect_count(result, "ask has failed with system", 2);
  expect_count(result, "flush has failed with system", 2);
  expect_count(result, "durable 2", 2);
}

TEST(OnDisk, AnInterruptedCommitDoesNotKeepADiskFull) {
  SENNIT_SKIP_WITHOUT(can_mount(), "root, to mount a disk of its own");
  const ShellResult result = run(R"(export WORDS=50000; job 01 old save; cp -r old new; job 01 new restore,save
    mkdir a; export -f job; for every in 1 5; do DISK_EVERY=$every unshare --mount bash -ec '
    mount -t tmpfs -o size=2M none a; cp -r old/* a; id=$(cd new; echo */version-*-1); cp -r new/$id a/$id.written
    job 01 a restore,save,flush'; done)");
  expect_count(result, "durable 2", 4);
}

TEST(OnDisk, APartThatWasOpenedOutlivesItsRemoval) {
  const checkpoint::Path folder = fmt::format("{}/opened-{}", testing::TempDir(), ::getpid());
  run(fmt::format("job 01 {} save", folder.string()));
  const std::vector<checkpoint::Path> folders{folder / "checkpoint"};
  checkpoint::KernelFileSystem files(folder);
  const std::vector<checkpoint::Part> parts{0, 1};
  int intact = 0;
  for_each_stored(files, folders, checkpoint::Listing(files, folders[0]).latest_committed(), parts,
                  [&](const auto&, auto, const checkpoint::StoredPart& stored) {
                    files.remove(folder);
                    intact += stored.read().has_value();
                  });
  EXPECT_EQ(intact, 2);
}

TEST(OnDisk, ACheckpointIsPrivateAndOnlyTheNamedFolderMayBeALink) {
  const ShellResult result = run(R"(umask 0; mkdir a b other; ln -s a link; job 0 link/ save,flush
    [[ -z $(find a -mindepth 1 -perm /077) ]]; ln -s ../other b/checkpoint; job 0 b/ restore,save; rmdir other)");
  expect_count(result, "durable 1", 1);
  expect_count(result, "is a link or belongs to another user", 2);
}

TEST(OnDisk, AnotherUsersFolderIsRefused) {
  SENNIT_SKIP_WITHOUT(::geteuid() == 0, "root, to give a folder away");
  const ShellResult result = run("mkdir -p a/checkpoint; chown 60002 a/checkpoint; job 0 a restore,save; rmdir a/*");
  expect_count(result, "is a link or belongs to another user", 2);
}

TEST(OnDisk, ABequestReplacesNoFileAndStaysBelowTheNamedFolder) {
  const checkpoint::Path named = fmt::format("{}/bequest-{}", testing::TempDir(), ::getpid());
  run(fmt::format("job 0 {0} save; job 0 {0}/other save", named.string()));
  const auto inodes = [&] { return shell(fmt::format("find {} -printf '%i %p\\n' | sort", named.string())).output; };
  const std::string before = inodes();
  // The heir has this very disk, so its answer is changed to say that it has no file.
  const auto bequeath = [&](const checkpoint::Path& folder) {
    int questions_put = 0;
    checkpoint::HeirsFolder heir(named, folder, [&](auto questions, std::size_t /*answer_bytes*/) {
      bootstrap::Message answer;
      for (const bootstrap::Message& question : questions) answer = checkpoint::take_bequest(question);
      if (questions_put++ == 0) std::ranges::fill(answer, std::byte{0});
      return answer;
    });
    checkpoint::KernelFileSystem own(named);
    const checkpoint::WriteId id = checkpoint::Listing(own, folder).latest_committed();
    EXPECT_TRUE(heir.give(own, checkpoint::files_of(own, folder, id), id, false));
    EXPECT_GT(questions_put, 2);
  };
  bequeath(named / "checkpoint");
  EXPECT_EQ(inodes(), before);
  EXPECT_THROW(bequeath(named / "other" / "checkpoint"), std::system_error);
  std::filesystem::remove_all(named);
}

TEST(OnDisk, NoNameOfACheckpointLeavesItsFolder) {
  EXPECT_EQ(checkpoint::folder_name_of("../Mesh %"), "checkpoint-..%2f%4desh%20%25");
}

TEST(OnDisk, WhatWasCalledDurableOutlivesRealPowerCuts) {
  SENNIT_SKIP_WITHOUT(can_mount(), "root, to mount a disk of its own");
  if (shell("losetup --find && command -v mkfs.ext4").status != 0) GTEST_SKIP() << "this needs loop devices and ext4";
  expect_count(run("unshare --mount /usr/bin/python3 " SENNIT_SOURCE_DIR "/tests/job/checkpoint/power_cuts.py 8"),
               "4 power cuts passed", 2);
}

}  // namespace
}  // namespace sennit::test
