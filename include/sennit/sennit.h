/* The C interface, for C99 and, through ISO_C_BINDING, Fortran. It is the C++ `Job` with its endpoint and queue, and
 * keeps the same promises: see sennit/endpoint.hpp.
 *
 * A function that can fail returns SENNIT_OK or an error code, and `sennit_last_error` then says more. A posting call
 * that returns SENNIT_OK ends in exactly one completion, and its buffer must last until then. A send completes only
 * once it is in the matching receive's buffer; `sennit_inject` is the buffered send. Timeouts are in seconds. */
#ifndef SENNIT_SENNIT_H
#define SENNIT_SENNIT_H

#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif
#pragma GCC visibility push(default)

/* As `sennit::Errc` in sennit/status.hpp, which explains each. */
enum sennit_error {
  SENNIT_OK,
  SENNIT_TRY_AGAIN,
  SENNIT_INVALID_ARGUMENT,
  SENNIT_UNKNOWN_PEER,
  SENNIT_TOO_LARGE,
  SENNIT_TRUNCATED,
  SENNIT_NO_MESSAGE,
  SENNIT_CANCELED,
  SENNIT_BAD_KEY,
  SENNIT_OUT_OF_BOUNDS,
  SENNIT_ACCESS_DENIED,
  SENNIT_MISALIGNED,
  SENNIT_UNSUPPORTED,
  SENNIT_NO_ROUTE,
  SENNIT_PEER_UNREACHABLE,
  SENNIT_PEER_RESTARTED,
  SENNIT_PEER_CLOSED,
  SENNIT_PEER_EXITED,
  SENNIT_PEER_REFUSED,
  SENNIT_SESSION_RESET,
  SENNIT_PATH_DROPS_DATA,
  SENNIT_PROTOCOL_ERROR,
  SENNIT_TIMED_OUT,
  SENNIT_CLOSED,
  SENNIT_OUT_OF_RESOURCES,
  SENNIT_BAD_SETTING,
  SENNIT_SYSTEM
};

enum sennit_outcome { SENNIT_HAPPENED, SENNIT_DID_NOT_HAPPEN, SENNIT_MAY_HAVE_HAPPENED };

enum sennit_operation {
  SENNIT_SEND,
  SENNIT_RECEIVE,
  SENNIT_READ = 4,
  SENNIT_WRITE,
  SENNIT_ATOMIC,
  SENNIT_REMOTE_WRITE
};

enum sennit_rights { SENNIT_READABLE = 1, SENNIT_WRITABLE = 2 };

/* As `AtomicType` and `AtomicOp` in sennit/atomic.hpp. */
enum sennit_type {
  SENNIT_I8,
  SENNIT_U8,
  SENNIT_I16,
  SENNIT_U16,
  SENNIT_I32,
  SENNIT_U32,
  SENNIT_I64,
  SENNIT_U64,
  SENNIT_F32,
  SENNIT_F64
};

enum sennit_op {
  SENNIT_SUM,
  SENNIT_PRODUCT,
  SENNIT_MIN,
  SENNIT_MAX,
  SENNIT_LOGICAL_OR,
  SENNIT_LOGICAL_AND,
  SENNIT_LOGICAL_XOR,
  SENNIT_BIT_OR,
  SENNIT_BIT_AND,
  SENNIT_BIT_XOR,
  SENNIT_FETCH,
  SENNIT_SWAP,
  SENNIT_COMPARE_SWAP,
  SENNIT_COMPARE_SWAP_NE,
  SENNIT_COMPARE_SWAP_LE,
  SENNIT_COMPARE_SWAP_LT,
  SENNIT_COMPARE_SWAP_GE,
  SENNIT_COMPARE_SWAP_GT,
  SENNIT_MASKED_SWAP
};

#define SENNIT_ANY_PEER (INT32_MIN + 1)
#define SENNIT_UNLISTED_PEER INT32_MIN
#define SENNIT_FOREVER (-1.0)

typedef struct sennit_job sennit_job;
typedef struct sennit_region sennit_region;

/* A place in a peer's registered memory. Plain bytes: send it to whoever should have access. */
typedef struct sennit_remote {
  uint64_t key;
  uint64_t offset;
} sennit_remote;

typedef struct sennit_completion {
  void* context;
  uint64_t tag;
  size_t size;         /* Bytes moved. */
  size_t message_size; /* Receives: the size that was sent. */
  int peer;
  int error;     /* enum sennit_error */
  int outcome;   /* enum sennit_outcome */
  int operation; /* enum sennit_operation */
} sennit_completion;

/* The calling thread's latest failure, of a call or in a completion that it took: cause, peer and remedy. */
const char* sennit_last_error(void);

/* Joins the job that a launcher started, with the settings of the SENNIT_* variables. */
int sennit_join(sennit_job** job, double timeout);
/* Lets pending operations finish, as `Endpoint::close`, and frees the job. */
void sennit_leave(sennit_job* job);
int sennit_rank(const sennit_job* job);
int sennit_size(const sennit_job* job);
int sennit_barrier(sennit_job* job);
/* `all` has room for `size` bytes from each rank. */
int sennit_all_gather(sennit_job* job, const void* mine, size_t size, void* all);
/* As `Job::refresh`. `ranks` has room for the job's size. */
int sennit_refresh(sennit_job* job, int* ranks, int* count);

int sennit_send(sennit_job* job, int to, uint64_t tag, const void* data, size_t size, void* context);
int sennit_inject(sennit_job* job, int to, uint64_t tag, const void* data, size_t size);
int sennit_flush(sennit_job* job, double timeout);
/* Tag bits that are set in `ignore` need not match. */
int sennit_receive(sennit_job* job, int from, uint64_t tag, uint64_t ignore, void* buffer, size_t size, void* context);
/* Returns 1 if it found an unmatched receive with this context, which then completes with SENNIT_CANCELED. */
int sennit_cancel(sennit_job* job, void* context);

/* `rights` is a sum of enum sennit_rights. */
int sennit_register(sennit_job* job, void* memory, size_t size, int rights, sennit_region** region);
sennit_remote sennit_region_remote(const sennit_region* region);
/* Once it returns, no peer touches the memory. */
void sennit_deregister(sennit_region* region);

int sennit_read(sennit_job* job, int from, sennit_remote source, void* buffer, size_t size, void* context);
int sennit_write(sennit_job* job, int to, sennit_remote target, const void* data, size_t size, void* context);
/* On `count` elements. `operand` and `compare` are copied; `result`, unless null, gets the values from before. */
int sennit_atomic(sennit_job* job, int to, sennit_remote target, enum sennit_op op, enum sennit_type type, size_t count,
                  const void* operand, const void* compare, void* result, void* context);

/* Waits for completions, and returns how many it wrote: 0 on timeout. With a timeout of 0 it only polls. */
int sennit_wait(sennit_job* job, sennit_completion* completions, int room, double timeout);
/* Waits for one completion and returns its error, or SENNIT_TIMED_OUT. `completion` may be null. */
int sennit_next(sennit_job* job, sennit_completion* completion, double timeout);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
