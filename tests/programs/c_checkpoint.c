/* Saves twice, loses rank 1, and restores. With an argument nobody replaces that rank.
 * With "disk FOLDER" it restores from there instead, and stores one more version. */
#include <sennit/checkpoint.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define REQUIRE(holds) \
  if (!(holds)) exit((fprintf(stderr, "line %d: %s\n", __LINE__, sennit_last_error()), 3))

static char text[] = "abcdefgh";

static void require_text(const sennit_checkpoint* checkpoint, int part) {
  const void* data = NULL;
  size_t size = 0;
  REQUIRE(sennit_checkpoint_read(checkpoint, part, "text", &data, &size) == SENNIT_OK);
  REQUIRE(size == (size_t)part + 1 && memcmp(data, text, size) == 0);
}

static int use_disk(const char* folder) {
  sennit_job* job = NULL;
  sennit_checkpoint* checkpoint = NULL;
  sennit_restored restored;
  uint64_t flushed = 0, durable = 0;
  const sennit_named_buffer buffer = {"text", text, sizeof text};
  REQUIRE(sennit_join_surviving(&job, 60) == SENNIT_OK);
  REQUIRE(sennit_checkpoint_open_on_disk(job, NULL, 1, folder, 0, &checkpoint) == SENNIT_INVALID_ARGUMENT);
  REQUIRE(sennit_checkpoint_open_on_disk(job, NULL, 1, folder, 10, &checkpoint) == SENNIT_OK);
  REQUIRE(sennit_checkpoint_restore(checkpoint, &buffer, 1, &restored) == SENNIT_OK);
  if (restored.from_disk) printf("version %d from disk\n", (int)restored.version);
  REQUIRE(sennit_checkpoint_skip_alike(checkpoint, 1) == SENNIT_OK);
  REQUIRE(sennit_checkpoint_save(checkpoint, &buffer, 1, NULL) == SENNIT_OK);
  REQUIRE(sennit_checkpoint_durable(checkpoint, &durable) == SENNIT_OK && durable == 0);
  REQUIRE(sennit_checkpoint_flush(checkpoint, &flushed) == SENNIT_OK);
  REQUIRE(sennit_checkpoint_durable(checkpoint, &durable) == SENNIT_OK && durable == flushed);
  printf("version %d is durable\n", (int)durable);
  sennit_checkpoint_close(checkpoint);
  sennit_leave(job);
  return 0;
}

int main(int count, char** arguments) {
  sennit_job* job = NULL;
  sennit_checkpoint* checkpoint = NULL;
  sennit_restored restored;
  uint64_t version = 0;
  int value = 0, machines = -1, ranks = -1;
  sennit_named_buffer buffers[] = {{"value", &value, sizeof value}, {"text", text, 0}};
  if (count > 2) return use_disk(arguments[2]);
  REQUIRE(sennit_join_surviving(&job, 60) == SENNIT_OK && sennit_checkpoint_open(job, 1, &checkpoint) == SENNIT_OK);
  REQUIRE(sennit_checkpoint_protection(checkpoint, &machines, &ranks) == SENNIT_OK && machines == 0 && ranks == 1);
  if (sennit_epoch(job) == 0) {
    int error = SENNIT_OK;
    REQUIRE(sennit_checkpoint_restore(checkpoint, buffers, 1, &restored) == SENNIT_OK && restored.version == 0);
    const sennit_named_buffer null_on_one = {"value", sennit_rank(job) == 0 ? NULL : &value, sizeof value};
    REQUIRE(sennit_checkpoint_save(checkpoint, &null_on_one, 1, NULL) == SENNIT_INVALID_ARGUMENT);
    const sennit_named_buffer absurd_on_one = {"value", &value, sennit_rank(job) == 0 ? SIZE_MAX : sizeof value};
    REQUIRE(sennit_checkpoint_save(checkpoint, &absurd_on_one, 1, NULL) == SENNIT_INVALID_ARGUMENT);
    REQUIRE(sennit_checkpoint_save(checkpoint, buffers, 1, &version) == SENNIT_OK && version == 1);
    for (int is_named = 0; is_named < 2; ++is_named) {
      sennit_checkpoint* other = NULL;
      REQUIRE(sennit_checkpoint_open_named(job, is_named ? "other" : NULL, 1, &other) == SENNIT_OK);
      REQUIRE(sennit_checkpoint_save(other, buffers, 1, NULL) == (is_named ? SENNIT_OK : SENNIT_INVALID_ARGUMENT));
      sennit_checkpoint_close(other);
    }
    value = 100 + sennit_rank(job);
    buffers[1].size = (size_t)sennit_rank(job) + 1;
    REQUIRE(sennit_checkpoint_begin_save(checkpoint, buffers, 2) == SENNIT_OK);
    value = 0;
    error = sennit_checkpoint_end_save(checkpoint, &version);
    if (sennit_rank(job) == 1) raise(SIGKILL);
    REQUIRE(sennit_is_peer_failure(error != SENNIT_OK ? error : sennit_checkpoint_save(checkpoint, buffers, 2, NULL)));
    REQUIRE(sennit_recover(job, count > 1 ? 0 : -1, NULL, NULL) == SENNIT_OK);
  }
  if (sennit_size(job) < 3) {
    REQUIRE(sennit_checkpoint_restore(checkpoint, buffers, 1, &restored) == SENNIT_INVALID_ARGUMENT && value == 0);
    REQUIRE(sennit_checkpoint_allow(checkpoint, 2 * SENNIT_MAY_SHRINK) == SENNIT_INVALID_ARGUMENT);
    REQUIRE(sennit_checkpoint_allow(checkpoint, SENNIT_MAY_SHRINK) == SENNIT_OK);
  }
  REQUIRE(sennit_checkpoint_restore(checkpoint, buffers, 1, &restored) == SENNIT_OK);
  REQUIRE(restored.version == 2 && restored.parts == 3 && value == 100 + restored.part);
  require_text(checkpoint, restored.part);
  for (int i = 0; i < restored.inherited_count; ++i) {
    require_text(checkpoint, restored.inherited[i]);
    printf("inherited %d\n", restored.inherited[i]);
  }
  REQUIRE(sennit_finish(job) == SENNIT_OK);
  printf("ok %d of %d\n", sennit_rank(job), sennit_size(job));
  sennit_checkpoint_close(checkpoint);
  sennit_leave(job);
  return 0;
}
