/* The C interface, for C99 and, through ISO_C_BINDING, Fortran. A `sennit_endpoint` is a C++ `Endpoint` with a domain,
 * an address vector and a completion queue of its own, and keeps the same promises: see sennit/endpoint.hpp. Open one
 * with `sennit_open` for a service or its client, or with `sennit_join` for a rank of a parallel job. The
 * collectives are in sennit/group.h, and checkpoints in sennit/checkpoint.h.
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
  SENNIT_VERSION_MISMATCH,
  SENNIT_SESSION_RESET,
  SENNIT_PATH_DROPS_DATA,
  SENNIT_PROTOCOL_ERROR,
  SENNIT_REVOKED,
  SENNIT_WRITTEN_OFF,
  SENNIT_TIMED_OUT,
  SENNIT_CLOSED,
  SENNIT_OUT_OF_RESOURCES,
  SENNIT_BAD_SETTING,
  SENNIT_SYSTEM,
  SENNIT_DATA_LOST,
  SENNIT_AMBIGUOUS_RESTART,
  SENNIT_DEVICE_MEMORY,
  SENNIT_VALUES_DIFFER,
  SENNIT_OVERTAKEN
};

enum sennit_outcome { SENNIT_HAPPENED, SENNIT_DID_NOT_HAPPEN, SENNIT_MAY_HAVE_HAPPENED };

enum sennit_operation {
  SENNIT_SEND,
  SENNIT_RECEIVE,
  SENNIT_PEEK,
  SENNIT_DISCARD,
  SENNIT_READ,
  SENNIT_WRITE,
  SENNIT_ATOMIC,
  SENNIT_REMOTE_WRITE,
  SENNIT_COLLECTIVE,
  SENNIT_WATCH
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
  SENNIT_MASKED_SWAP,
  SENNIT_AVERAGE /* For collectives only. */
};

#define SENNIT_ANY_PEER (INT32_MIN + 1)
#define SENNIT_UNLISTED_PEER INT32_MIN
#define SENNIT_FOREVER (-1.0)

/* As `PeekAction` in sennit/operation.hpp. */
enum sennit_peek_action { SENNIT_LOOK, SENNIT_CLAIM, SENNIT_DROP };

/* As `PeerEvent::Kind` in sennit/completion.hpp. */
enum sennit_event_kind {
  SENNIT_EVENT_FAILED,
  SENNIT_EVENT_RESTARTED,
  SENNIT_EVENT_CLOSED,
  SENNIT_EVENT_REROUTED,
  SENNIT_EVENT_CLOSING
};

/* Bits of `sennit_options::flags` and `sennit_completion::flags`. sennit/operation.hpp explains each. */
enum sennit_flag {
  SENNIT_UNTAGGED = 1,
  SENNIT_HAS_DATA = 2, /* `data` is set. */
  SENNIT_QUIET = 4,
  SENNIT_COPY = 8,
  SENNIT_FENCE = 16,
  SENNIT_MORE = 32,
  SENNIT_MULTI_RECEIVE = 64,
  SENNIT_PIECES = 128, /* The buffer is an array of `sennit_piece`, and its size is their count. */
  SENNIT_BUFFERED = 256,
  SENNIT_BUFFER_RELEASED = 512, /* In the last completion of a multi-receive. */
  SENNIT_HAS_DIGEST = 1024,     /* An accumulate's `once` is an array of two: the tally, and the place of its digest. */
  SENNIT_VALUES_MAY_DIFFER = 2048
};

typedef struct sennit_endpoint sennit_endpoint;
/* An endpoint from `sennit_join`. Its peers are the job's ranks. */
typedef sennit_endpoint sennit_job;
typedef struct sennit_region sennit_region;
typedef struct sennit_counter sennit_counter;
typedef struct sennit_request sennit_request;

/* Where an endpoint listens. Plain bytes: copy it to a peer by any means, and compare it with memcmp. */
typedef struct sennit_address {
  uint8_t ip[16]; /* IPv6, or IPv4 mapped into it. */
  uint16_t port;
} sennit_address;

/* Room for the text of any address, with its terminator. */
#define SENNIT_ADDRESS_TEXT_SIZE 56

/* An address together with the incarnation that is there. A process that restarts has a new one. Plain bytes too. */
typedef struct sennit_identity {
  sennit_address address;
  uint8_t reserved[6];  /* Zero. */
  uint64_t incarnation; /* 0 names none. */
} sennit_identity;

/* Room for the text of any identity, with its terminator. */
#define SENNIT_IDENTITY_TEXT_SIZE (SENNIT_ADDRESS_TEXT_SIZE + 17)

/* A place in a peer's registered memory. Plain bytes: send it to whoever should have access. */
typedef struct sennit_remote {
  uint64_t key;
  uint64_t offset;
} sennit_remote;

typedef struct sennit_piece {
  void* data;
  size_t size;
} sennit_piece;

typedef struct sennit_dimension {
  size_t count;
  ptrdiff_t stride; /* In bytes. It may be negative. */
} sennit_dimension;

/* Where the elements of an array lie, from its first on, as `Strides` in sennit/strides.hpp. The dimensions are given
 * outermost first. With none it is `element_size` contiguous bytes. A call copies it. */
typedef struct sennit_strides {
  size_t element_size;
  size_t dimension_count;
  const sennit_dimension* dimensions;
} sennit_strides;

/* For the posting calls that take options. Zero what you do not use; a null pointer means all zero. */
typedef struct sennit_options {
  void* context;            /* Comes back in the completion. */
  sennit_counter* counter;  /* Counts the operation when it ends. */
  sennit_request** request; /* If set, it is given a request, and the completion goes there and not to the queue. */
  uint64_t data;            /* Sends and writes with SENNIT_HAS_DATA: immediate data for the peer's completion. */
  uint64_t ignore;          /* Receives and peeks: tag bits that need not match. */
  size_t multi_min_free;    /* With SENNIT_MULTI_RECEIVE: the buffer is released once less than this is left. */
  unsigned flags;           /* enum sennit_flag */
} sennit_options;

typedef struct sennit_completion {
  void* context;
  uint64_t tag;
  size_t size;            /* Bytes moved. */
  size_t message_size;    /* Receives and peeks: the size that was sent. */
  int peer;               /* SENNIT_UNLISTED_PEER if it has no number yet: `sennit_insert` its address to answer it. */
  int error;              /* enum sennit_error */
  int outcome;            /* enum sennit_outcome */
  int operation;          /* enum sennit_operation */
  void* buffer;           /* Receives: where the message starts. */
  uint64_t data;          /* With SENNIT_HAS_DATA. */
  uint64_t claim;         /* Of a peek with SENNIT_CLAIM. */
  unsigned flags;         /* enum sennit_flag */
  sennit_address address; /* The peer's. Set only if the operation failed or the peer is unlisted. */
} sennit_completion;

typedef struct sennit_event {
  int kind;   /* enum sennit_event_kind */
  int reason; /* enum sennit_error */
  int peer;
  sennit_address address;
  uint64_t lost_injects;
} sennit_event;

/* The calling thread's latest failure, of a call or in a completion that it took: cause, peer and remedy. */
const char* sennit_last_error(void);
/* The name of an error code, such as "peer_unreachable". */
const char* sennit_error_name(int error);
/* Whether the code blames a peer and not the caller. Only these can be mended by `sennit_recover`. */
int sennit_is_peer_failure(int error);
/* The rank or peer whose failure `sennit_last_error` tells of, or -1 if none is known. */
int sennit_last_failed_rank(void);

/* ---- Endpoints */

/* Opens an endpoint that belongs to no job, at an address such as "10.0.0.1:7000", or at a free port if that is null.
 * `settings` is null, or a null-terminated list such as {"providers=udp", NULL} that overrides SENNIT_* variables. */
int sennit_open(sennit_endpoint** endpoint, const char* address, const char* const* settings);
/* Lets pending operations finish, as `Endpoint::close`, and frees the endpoint. */
void sennit_close(sennit_endpoint* endpoint);
sennit_address sennit_own_address(sennit_endpoint* endpoint);
sennit_identity sennit_own_identity(sennit_endpoint* endpoint);
/* Takes the oldest unread failure, restart or closing of a peer. Returns SENNIT_TIMED_OUT if there is none in time,
 * or the reason why none can come, such as SENNIT_REVOKED. */
int sennit_next_event(sennit_endpoint* endpoint, sennit_event* event, double timeout);
/* For epoll: readable while there is an unread event, and once none can come. Returns -1 on failure. */
int sennit_event_descriptor(sennit_endpoint* endpoint);
/* One of the counters that `sennit stat` shows, by its name. */
int sennit_statistic(sennit_endpoint* endpoint, const char* name, uint64_t* value);

/* ---- Addresses, and their numbers */

/* Reads "192.0.2.7:4000" or "[2001:db8::7]:4000". */
int sennit_parse_address(const char* text, sennit_address* address);
/* Returns `text`. */
char* sennit_format_address(const sennit_address* address, char text[SENNIT_ADDRESS_TEXT_SIZE]);
/* Gives the address the lowest free number, or the one that it has already. It sends nothing. */
int sennit_insert(sennit_endpoint* endpoint, const sennit_address* address, int* peer);
int sennit_replace(sennit_endpoint* endpoint, int peer, const sennit_address* address);
/* As `sennit_restarted_as`, for whoever is at the address. Returns SENNIT_AMBIGUOUS_RESTART if that is not known. */
int sennit_restarted(sennit_endpoint* endpoint, int peer, const sennit_address* address);
/* As `AddressVector::forget_keys`: you hold no chosen key of an incarnation of the peer that has gone. */
int sennit_forget_keys(sennit_endpoint* endpoint, int peer);
int sennit_remove(sennit_endpoint* endpoint, int peer);
int sennit_address_of(sennit_endpoint* endpoint, int peer, sennit_address* address);
/* Returns the address's number, or SENNIT_UNLISTED_PEER. */
int sennit_find(sennit_endpoint* endpoint, const sennit_address* address);

/* Reads "192.0.2.7:4000@5f0c9a31d2e47b68", or an address alone. */
int sennit_parse_identity(const char* text, sennit_identity* identity);
/* Returns `text`. */
char* sennit_format_identity(const sennit_identity* identity, char text[SENNIT_IDENTITY_TEXT_SIZE]);
/* As `sennit_insert`, and says which incarnation the peer's operations are meant for. */
int sennit_insert_identity(sennit_endpoint* endpoint, const sennit_identity* identity, int* peer);
/* As `AddressVector::restarted`: the peer is now this incarnation, and nothing from an earlier one is delivered. */
int sennit_restarted_as(sennit_endpoint* endpoint, int peer, const sennit_identity* successor);
/* The peer's address, with the incarnation that was last given for it. */
int sennit_identity_of(sennit_endpoint* endpoint, int peer, sennit_identity* identity);

/* For the libfabric plug-in to call before it lingers at exit. If an exit has begun, all regions and receives end. */
void sennit_disown_at_exit(void);

/* ---- Jobs. Given an endpoint from `sennit_open`, these fail with SENNIT_INVALID_ARGUMENT or return -1. */

/* Joins the job that a launcher started, with the settings of the SENNIT_* variables. */
int sennit_join(sennit_job** job, double timeout);
/* The same as `sennit_close`. */
void sennit_leave(sennit_job* job);
int sennit_rank(const sennit_job* job);
int sennit_size(const sennit_job* job);
int sennit_barrier(sennit_job* job);
/* `all` has room for `size` bytes from each rank. */
int sennit_all_gather(sennit_job* job, const void* mine, size_t size, void* all);
/* As `Job::refresh`. `ranks` has room for the job's size. */
int sennit_refresh(sennit_job* job, int* ranks, int* count);

/* Jobs that go on when ranks fail: see `Job::recover` in sennit/job.hpp. After a failure, calls give SENNIT_REVOKED. */
int sennit_join_surviving(sennit_job** job, double timeout);
/* Waits so many seconds for replacements, and then goes on without those that are missing. `lost`, unless it is NULL,
 * has room for the job's size, and is filled with the ranks that are gone, as they were numbered before.
 * A job from `sennit_join` can recover too, but must wait for replacements for ever. */
int sennit_recover(sennit_job* job, double wait_for_replacements, int* lost, int* count);
int sennit_revoke(sennit_job* job);
int sennit_finish(sennit_job* job);
uint32_t sennit_epoch(const sennit_job* job);

/* Jobs that grow, that ranks leave on notice, or that are made of teams: see docs/growing.md. A size of 0 is the
 * default. A spare that is never needed exits in its call of join, with `sennit_exit_status`. */
int sennit_join_elastic(sennit_job** job, double timeout, int first_size, int team_size);
/* The same, with the program's word that its other teams do the work of one that is gone, unless that is 0. */
int sennit_join_teams(sennit_job** job, double timeout, int first_size, int team_size, int teams_redo_lost_work);
/* It is safe in a signal's handler. */
void sennit_give_notice(void);
/* A collective, which sets `answer` to 0 or 1 on all ranks. */
int sennit_should_resize(sennit_job* job, int size, int* answer);
/* Whether the last `sennit_should_resize` of this epoch has found this rank with notice. */
int sennit_is_leaving(const sennit_job* job, int rank);
/* Call `sennit_recover` next. */
int sennit_resize(sennit_job* job, int size);
/* Whether this process has left the job in `sennit_recover`, and should exit with `sennit_exit_status`. */
int sennit_has_left(const sennit_job* job);
/* The exit status of a job that is saved but unfinished, and must be run again. */
#define SENNIT_EXIT_RUN_AGAIN 75
/* The status with which this process should exit: see `Job::exit_status` in sennit/job.hpp. */
int sennit_exit_status(void);

typedef struct sennit_team {
  int number;
  uint32_t epoch;
  int is_running;
  int size;         /* It is 0 once the team is gone. */
  const int* peers; /* Its ranks, as peers of the wide endpoint. */
} sennit_team;

int sennit_own_team(const sennit_job* job);
/* What these two give is good until the next call of the same function for the job, which only one thread may make. */
int sennit_teams(sennit_job* job, const sennit_team** teams, int* count);
/* Gives SENNIT_TIMED_OUT if there is no event. */
int sennit_next_team_event(sennit_job* job, sennit_team* event, double timeout);
/* The endpoint that reaches all teams, or NULL if the job has none. It belongs to the job: do not close it. */
sennit_endpoint* sennit_wide_endpoint(sennit_job* job);

/* ---- Messages */

int sennit_send(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data, size_t size, void* context);
int sennit_send_with(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data, size_t size,
                     const sennit_options* options);
int sennit_inject(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data, size_t size);
int sennit_flush(sennit_endpoint* endpoint, double timeout);
/* Tag bits that are set in `ignore` need not match. */
int sennit_receive(sennit_endpoint* endpoint, int from, uint64_t tag, uint64_t ignore, void* buffer, size_t size,
                   void* context);
int sennit_receive_with(sennit_endpoint* endpoint, int from, uint64_t tag, void* buffer, size_t size,
                        const sennit_options* options);
/* Waits for the peer to fail or close, and completes with the reason. It takes no message. */
int sennit_watch(sennit_endpoint* endpoint, int peer, const sennit_options* options);
/* Returns 1 if it found a watch or an unmatched receive with this context, which then completes with SENNIT_CANCELED.
 */
int sennit_cancel(sennit_endpoint* endpoint, void* context);
/* Completes with the message that such a receive would get now, or with SENNIT_NO_MESSAGE. */
int sennit_peek(sennit_endpoint* endpoint, int from, uint64_t tag, enum sennit_peek_action action,
                const sennit_options* options);
int sennit_receive_claimed(sennit_endpoint* endpoint, uint64_t claim, void* buffer, size_t size,
                           const sennit_options* options);
int sennit_discard(sennit_endpoint* endpoint, uint64_t claim, const sennit_options* options);

/* ---- Remote memory */

/* Makes a region that owns `size` zeroed bytes, as `Domain::allocate`. `rights` is a sum of enum sennit_rights. */
int sennit_allocate(sennit_endpoint* endpoint, size_t size, int rights, sennit_region** region);
/* With a key of your choosing unless `key` is null, and a counter of the writes that land unless that is null. */
int sennit_allocate_with(sennit_endpoint* endpoint, size_t size, int rights, const uint64_t* key,
                         sennit_counter* writes, sennit_region** region);
/* The memory that the region owns, which starts on a page boundary. It is null if the region owns none. */
void* sennit_region_memory(const sennit_region* region);
/* These two lend memory of your own, which you must not free until `sennit_deregister`, even at exit. */
int sennit_register(sennit_endpoint* endpoint, void* memory, size_t size, int rights, sennit_region** region);
int sennit_register_with(sennit_endpoint* endpoint, void* memory, size_t size, int rights, const uint64_t* key,
                         sennit_counter* writes, sennit_region** region);
sennit_remote sennit_region_remote(const sennit_region* region);
/* Once it returns, no peer touches the memory. Memory that the region owns is freed. */
void sennit_deregister(sennit_region* region);

int sennit_read(sennit_endpoint* endpoint, int from, sennit_remote source, void* buffer, size_t size, void* context);
int sennit_read_with(sennit_endpoint* endpoint, int from, sennit_remote source, void* buffer, size_t size,
                     const sennit_options* options);
int sennit_write(sennit_endpoint* endpoint, int to, sennit_remote target, const void* data, size_t size, void* context);
int sennit_write_with(sennit_endpoint* endpoint, int to, sennit_remote target, const void* data, size_t size,
                      const sennit_options* options);
/* As `Endpoint::accumulate`: a write of any size that combines its values with the target's. `once` is null, or a
 * tally, with which repeats of it update no element twice. A tally needs one of the flags SENNIT_HAS_DIGEST and
 * SENNIT_VALUES_MAY_DIFFER, which `Accumulation` in sennit/atomic.hpp explains. */
int sennit_accumulate(sennit_endpoint* endpoint, int to, sennit_remote target, enum sennit_op op, enum sennit_type type,
                      const void* data, size_t size, const sennit_remote* once, const sennit_options* options);
/* On `count` elements. `operand` and `compare` are copied; `result`, unless null, gets the values from before. */
int sennit_atomic(sennit_endpoint* endpoint, int to, sennit_remote target, enum sennit_op op, enum sennit_type type,
                  size_t count, const void* operand, const void* compare, void* result, void* context);
int sennit_atomic_with(sennit_endpoint* endpoint, int to, sennit_remote target, enum sennit_op op,
                       enum sennit_type type, size_t count, const void* operand, const void* compare, void* result,
                       const sennit_options* options);

/* ---- Strided arrays. `remote_strides` is null if the remote bytes are contiguous. */

int sennit_send_strided(sennit_endpoint* endpoint, int to, uint64_t tag, const void* data,
                        const sennit_strides* strides, const sennit_options* options);
int sennit_receive_strided(sennit_endpoint* endpoint, int from, uint64_t tag, void* buffer,
                           const sennit_strides* strides, const sennit_options* options);
int sennit_read_strided(sennit_endpoint* endpoint, int from, sennit_remote source, const sennit_strides* remote_strides,
                        void* buffer, const sennit_strides* strides, const sennit_options* options);
int sennit_write_strided(sennit_endpoint* endpoint, int to, sennit_remote target, const sennit_strides* remote_strides,
                         const void* data, const sennit_strides* strides, const sennit_options* options);
int sennit_accumulate_strided(sennit_endpoint* endpoint, int to, sennit_remote target,
                              const sennit_strides* remote_strides, enum sennit_op op, enum sennit_type type,
                              const void* data, const sennit_strides* strides, const sennit_remote* once,
                              const sennit_options* options);

/* ---- The completion queue */

/* Waits for completions, and returns how many it wrote: 0 on timeout. With a timeout of 0 it only polls. */
int sennit_wait(sennit_endpoint* endpoint, sennit_completion* completions, int room, double timeout);
/* Waits for one completion and returns its error, or SENNIT_TIMED_OUT. `completion` may be null. */
int sennit_next(sennit_endpoint* endpoint, sennit_completion* completion, double timeout);
/* Ends the waits in progress in other threads, or else the next one. */
void sennit_interrupt(sennit_endpoint* endpoint);
/* For epoll: readable while the queue is not empty. Returns -1 on failure. */
int sennit_descriptor(sennit_endpoint* endpoint);

/* ---- Requests, from `sennit_options::request`. A call that finds one ended frees it and sets its pointer to null.
 * A null request counts as a success, and `completion` may be null. */

/* Returns the operation's error, or SENNIT_TIMED_OUT while it goes on. With a timeout of 0 it only tests. */
int sennit_request_wait(sennit_request** request, sennit_completion* completion, double timeout);
/* Waits for all, even after a failure, and returns the first error in the list. `completions` has room for each.
 * While any goes on, it frees none and returns SENNIT_TIMED_OUT; `completions` then shows how far each has come. */
int sennit_request_wait_all(sennit_request** requests, int count, sennit_completion* completions, double timeout);
/* Sets `index` to a request that has ended and returns its error. Sets it to -1 on timeout, or if all are null. */
int sennit_request_wait_any(sennit_request** requests, int count, int* index, sennit_completion* completion,
                            double timeout);
/* Returns 1 if it was an unmatched receive, which then ends with SENNIT_CANCELED. It must still be waited for. */
int sennit_request_cancel(sennit_request* request);

/* ---- Counters, as in sennit/counter.hpp. Close one only when no operation or region uses it. */

int sennit_counter_open(sennit_endpoint* endpoint, sennit_counter** counter);
void sennit_counter_close(sennit_counter* counter);
uint64_t sennit_counter_value(sennit_counter* counter);
uint64_t sennit_counter_errors(sennit_counter* counter);
void sennit_counter_add(sennit_counter* counter, uint64_t count);
/* Waits until the value reaches `threshold`. Returns SENNIT_TIMED_OUT, or the error of a counted operation. */
int sennit_counter_wait(sennit_counter* counter, uint64_t threshold, double timeout);
/* For epoll: readable from a change until the counter is next read. Returns -1 on failure. */
int sennit_counter_descriptor(sennit_counter* counter);
/* From now on these count peers' reads and fetching atomics, and their writes and other atomics. Either may be null. */
int sennit_count_remote_accesses(sennit_endpoint* endpoint, sennit_counter* reads, sennit_counter* writes);

#pragma GCC visibility pop
#ifdef __cplusplus
}
#endif
#endif
