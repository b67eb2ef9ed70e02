/* Checkpoints, in C. They are those of the C++ `Checkpoint`, and keep its rules: see sennit/checkpoint.hpp.
 * Saving and restoring are collectives of the whole job. If one returns an error for which `sennit_is_peer_failure`
 * holds, call `sennit_recover` and then `sennit_checkpoint_restore`. */
#ifndef SENNIT_CHECKPOINT_H
#define SENNIT_CHECKPOINT_H

#include "sennit/sennit.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct sennit_checkpoint sennit_checkpoint;

typedef struct sennit_named_buffer {
  const char* name;
  void* data; /* Saving only reads it. */
  size_t size;
} sennit_named_buffer;

/* A part is what one rank saved, and has the number that the rank had then. */
typedef struct sennit_restored {
  uint64_t version; /* 0 if nothing was ever saved. */
  int parts;        /* How many ranks the job had then. */
  int part;         /* The one that this rank got. It is its rank unless the job has shrunk since, or -1 for a rank
                       that was added. */
  int inherited_count;
  int from_disk;        /* 1 if memory had no complete version, and otherwise 0. */
  const int* inherited; /* Parts of ranks that are gone for good, and fall to this one. Valid until the next restore. */
} sennit_restored;

/* `copies` other ranks, on other machines, keep a copy of each rank's data. Sends nothing. */
int sennit_checkpoint_open(sennit_job* job, int copies, sennit_checkpoint** checkpoint);
/* For a job with several checkpoints, each of which needs a name of its own. Null or "" is the name of the above. */
int sennit_checkpoint_open_named(sennit_job* job, const char* name, int copies, sennit_checkpoint** checkpoint);
/* Each version whose number is a multiple of `disk_every` is also written to `folder`, in the background. */
int sennit_checkpoint_open_on_disk(sennit_job* job, const char* name, int copies, const char* folder, int disk_every,
                                   sennit_checkpoint** checkpoint);
void sennit_checkpoint_close(sennit_checkpoint* checkpoint);

/* The options of these names in `CheckpointOptions`. */
enum { SENNIT_MAY_START_FRESH = 1, SENNIT_MAY_LACK_DISKS = 2, SENNIT_MAY_GROW = 4, SENNIT_MAY_SHRINK = 8 };
/* Turns on those that `allowed` joins with `|`, and turns off the others. At first all are off. Sends nothing. */
int sennit_checkpoint_allow(sennit_checkpoint* checkpoint, unsigned allowed);

/* `version` may be null. */
int sennit_checkpoint_save(sennit_checkpoint* checkpoint, const sennit_named_buffer* buffers, size_t count,
                           uint64_t* version);
/* The same in two halves. Between them the buffers may change, and the copies travel while the caller computes. */
int sennit_checkpoint_begin_save(sennit_checkpoint* checkpoint, const sennit_named_buffer* buffers, size_t count);
int sennit_checkpoint_end_save(sennit_checkpoint* checkpoint, uint64_t* version);

/* Unless `skips` is 0, saves do not send the buffers that are the same on all ranks. */
int sennit_checkpoint_skip_alike(sennit_checkpoint* checkpoint, int skips);

/* A collective that waits until the latest version is durable on disk. `version` may be null. */
int sennit_checkpoint_flush(sennit_checkpoint* checkpoint, uint64_t* version);
/* The latest version that this job has made durable, or 0, without waiting. Fails if the last write has failed. */
int sennit_checkpoint_durable(const sennit_checkpoint* checkpoint, uint64_t* version);

/* Each buffer must have the size that was saved. Leave out those whose size you do not know, and read them afterwards.
 * Every rank gets SENNIT_DATA_LOST if too much has failed. */
int sennit_checkpoint_restore(sennit_checkpoint* checkpoint, const sennit_named_buffer* buffers, size_t count,
                              sennit_restored* restored);
/* After a restore: a buffer of this rank's part, or of an inherited one. It is valid until the next save or restore. */
int sennit_checkpoint_read(const sennit_checkpoint* checkpoint, int part, const char* name, const void** data,
                           size_t* size);

/* How many machines, or else how many processes, may fail between one save or restore and the next. */
int sennit_checkpoint_protection(const sennit_checkpoint* checkpoint, int* machines, int* ranks);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
