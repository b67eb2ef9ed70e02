/* Collectives in C. They are those of the C++ `Group`, and keep its rules: see sennit/group.hpp.
 *
 * `count` is the number of elements in the whole array of a broadcast, reduce or all-reduce, and in one rank's block
 * for the others. `type` is an `enum sennit_type`, one of the types below, or SENNIT_OPAQUE(bytes). `op` is one
 * from SENNIT_SUM to SENNIT_BIT_XOR, or SENNIT_AVERAGE. `in` and `out` may be the same array in a reduce or all-reduce.
 */
#ifndef SENNIT_GROUP_H
#define SENNIT_GROUP_H

#include "sennit/sennit.h"

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

typedef struct sennit_group sennit_group;

enum sennit_complex_type { SENNIT_COMPLEX64 = SENNIT_F64 + 1, SENNIT_COMPLEX128 };
/* One byte each, as C's `bool`. Their sum is their "or". */
enum sennit_boolean_type { SENNIT_BOOL = SENNIT_COMPLEX128 + 1 };
/* Two bytes each: IEEE 754's binary16, and the upper half of a `float`. */
enum sennit_half_type { SENNIT_F16 = SENNIT_BOOL + 1, SENNIT_BF16 };

/* Elements of so many bytes, which only an operation of your own can combine. */
#define SENNIT_OPAQUE(bytes) (256 + (int)(bytes))

/* Sets result[i] = left[i] op right[i], for an associative operation. `result` may be the same array as either operand.
 * It may run on a thread of the library, though under none of its locks, and must not wait for a collective. */
typedef void (*sennit_combine)(void* result, const void* left, const void* right, size_t count, void* context);

/* Zero what you do not use; a null pointer means all zero. */
typedef struct sennit_collective_options {
  sennit_request** request;     /* If set, the call returns at once, and this is given a request to wait for. */
  const size_t* counts;         /* The elements in each rank's block, in place of `count`. Every rank gives them. */
  const size_t* receive_counts; /* In an all-to-all these describe `out`, and `counts` describes `in`. */
  sennit_combine combine;       /* In place of `op`. */
  void* combine_context;
  int commutative; /* If 0, the left operand of `combine` always comes from lower ranks than the right one. */
} sennit_collective_options;

/* All ranks of the job. It belongs to the job, and is null for an endpoint that has none. */
sennit_group* sennit_world(sennit_job* job);
int sennit_group_split(sennit_group* group, int colour, int key, sennit_group** part);
int sennit_group_split_by_machine(sennit_group* group, sennit_group** part);
int sennit_group_subgroup(sennit_group* group, const int* members, size_t count, uint64_t label, sennit_group** part);
/* Frees a group from one of those three. Its pending calls go on. */
void sennit_group_free(sennit_group* group);

int sennit_group_rank(const sennit_group* group);
int sennit_group_size(const sennit_group* group);
/* A member's rank in the job, or -1 if there is no such member. */
int sennit_group_job_rank(const sennit_group* group, int member);
/* For a process that will end by `_exit`: waits until its last messages are delivered. */
void sennit_group_flush(sennit_group* group);
int sennit_group_abort(sennit_group* group);
/* Returns the error that has failed the group, if any, and leaves its full text in `sennit_last_error`. */
int sennit_group_check(const sennit_group* group);

int sennit_group_barrier(sennit_group* group, const sennit_collective_options* options);
int sennit_group_broadcast(sennit_group* group, void* data, size_t count, int type, int root,
                           const sennit_collective_options* options);
int sennit_group_reduce(sennit_group* group, const void* in, void* out, size_t count, int type, enum sennit_op op,
                        int root, const sennit_collective_options* options);
int sennit_group_all_reduce(sennit_group* group, const void* in, void* out, size_t count, int type, enum sennit_op op,
                            const sennit_collective_options* options);
int sennit_group_gather(sennit_group* group, const void* in, void* out, size_t count, int type, int root,
                        const sennit_collective_options* options);
int sennit_group_scatter(sennit_group* group, const void* in, void* out, size_t count, int type, int root,
                         const sennit_collective_options* options);
int sennit_group_all_gather(sennit_group* group, const void* in, void* out, size_t count, int type,
                            const sennit_collective_options* options);
int sennit_group_reduce_scatter(sennit_group* group, const void* in, void* out, size_t count, int type,
                                enum sennit_op op, const sennit_collective_options* options);
int sennit_group_all_to_all(sennit_group* group, const void* in, void* out, size_t count, int type,
                            const sennit_collective_options* options);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
