# Vocabulary

## The problem

The first version named its mechanisms with metaphors of its own: weather, a warden, doom, courtesy, a crowd. An engineer who
knew QUIC, Homa or libfabric could not find RTT estimation or the probe timeout by searching for them, "crowd" had four meanings,
and there were four classes called `Link` and three called `Outbox`.

## What was done

Files and identifiers were renamed in one scripted commit, so that it could be shown to change nothing, and so that work in
progress could be carried across it. The script knew code from comments, and reported wherever two names in one file became one.
Comments were then rewritten by hand. Replacing words in prose by script was a mistake in places: "lives" is also a verb, and so is
"repair".

`sennit sim faults --seed 1 --runs 20000` gave the trace hash 6e7bff0b268039fc both before the rename (b9554e6) and after it (d346fe6).

Two names were harder than the rest. The working state of a session is TCP's transmission control block, but nobody can read
"TCB", and `Connection` would have been a second word for a session, so it is `ActiveSession`. What the parts of a layer share would
be `Context` in most libraries, but here, as in libfabric, a context is the application's pointer on an operation, so it was
`SharedState`, until each mechanism was given its own state.

The rest of the journal keeps the words of its time. These tables translate them. Some of what they name has since been removed.

## Files

| old | new |
|---|---|
| `reliable/commons` | `reliable/shared_state` |
| `reliable/weather` | `reliable/loss/network_estimates` |
| `reliable/greeter` | `reliable/lifecycle/handshake` |
| `reliable/link` | `reliable/session/active_session` |
| `reliable/links` | `reliable/session/active_sessions` |
| `reliable/warden` | `reliable/lifecycle/session_timers` |
| `reliable/silence` | `reliable/session/last_outage` |
| `reliable/round_trip` | `reliable/loss/rtt_estimator` |
| `reliable/loss_recovery` | `reliable/loss/loss_detector` |
| `reliable/lag` | `reliable/loss/ack_latency` |
| `reliable/grants` | `reliable/congestion/receiver_credit` |
| `reliable/congestion` | `reliable/congestion/congestion_window` |
| `reliable/queue_gauge` | `reliable/congestion/queueing_delay` |
| `reliable/overflow_detector` | `reliable/congestion/loss_classifier` |
| `reliable/sender` | `reliable/send/tx_scheduler` |
| `reliable/agenda` | `reliable/send/ready_list` |
| `reliable/outflow` | `reliable/send/send_state` |
| `reliable/outbox` | `reliable/send/packet_builder` |
| `reliable/loans` | `reliable/send/device_buffers` |
| `reliable/packing` | `reliable/send/coalescing` |
| `reliable/tempo` | `reliable/send/autocork` |
| `reliable/exchange_habit` | `reliable/send/phase_predictor` |
| `reliable/run_of_posts` | `reliable/send/post_batch` |
| `reliable/intake` | `reliable/receive/packet_input` |
| `reliable/inflow` | `reliable/receive/receive_state` |
| `messaging/commons` | `messaging/shared_state` |
| `messaging/intake` | `messaging/record_input` |
| `messaging/scheduler` | `messaging/record_scheduler` |
| `messaging/inbox` | `messaging/matching/tag_matcher` |
| `messaging/early_messages` | `messaging/matching/unexpected_messages` |
| `messaging/outbox` | `messaging/transfer/rendezvous_sender` |
| `messaging/deliveries` | `messaging/transfer/rendezvous_receiver` |
| `messaging/notices` | `messaging/transfer/control_messages` |
| `messaging/arbiter` | `messaging/backpressure/receiver_backpressure` |
| `messaging/link` | `messaging/peers/peer_state` |
| `messaging/links` | `messaging/peers/peer_states` |
| `messaging/folded_link` | `messaging/peers/compacted_peer_state` |
| `bootstrap/enrolment` | `bootstrap/registration` |
| `bootstrap/rendezvous` | `bootstrap/bootstrap_server` |
| `providers/udp/outlet` | `providers/udp/tx_socket` |
| `providers/shm/receipt_hold` | `providers/shm/delivery_ack_hold` |

## Classes and words

| old | new |
|---|---|
| `Weather`; `Lag`; `RoundTrip`, `overdue` | `NetworkEstimates`; `AckLatency`; `RttEstimator`, `pto` |
| `Warden`; `tend`, `mind_path`, `take_leave` | `SessionTimers`; `on_timeout`, `detect_black_hole`, `drain_and_close` |
| `doom`; `courtesy`; `Greeter`, greeting | `abort`, `close_reason`; `handshake_timer`; `Handshake`, first hello |
| goodbye; no-session; refusal | FIN; stateless reset; authentication reject |
| life | incarnation |
| probe for life | keepalive |
| control block; `received`, ranges, `held`; stamp | ACK frame; cumulative ACK, SACK blocks, ACK delay; timestamp |
| repair; `Flight`; `judge_suspects`, patience | retransmission; `SentRange`; `detect_lost`, reordering window |
| budget, `Congestion`; `Grants`; standing share | congestion window, `CongestionWindow`; `GrantScheduler`; pre-granted credit |
| `QueueGauge`; `OverflowDetector` | `QueueingDelay`; `LossClassifier` |
| crowd | large job, incast, high fan-in or many peers, as the case may be |
| swamped; `Silence`; cut | overloaded; `LastOutage`; partition |
| `Tempo`, `Packing`; `ExchangeHabit`; `RunOfPosts`; flurry | `Autocork`, `Coalescing`; `PhasePredictor`; `PostBatch`; bulk burst |
| `Agenda`; `Sender`; `Outflow`, `Inflow`; `Loans` | `ReadyList`; `TxScheduler`; `SendState`, `ReceiveState`; `DeviceBuffers` |
| `Commons` | `SharedState` |
| `Link` in reliable; in messaging; `FoldedLink` | `ActiveSession`; `PeerState`; `CompactedPeerState` |
| `Outbox` in reliable; in messaging | `PacketBuilder`; `RendezvousSender` |
| `Intake` in reliable; in messaging | `PacketInput`; `RecordInput` |
| early message; receipt; notice; access | unexpected message; delivery ACK; control message; RMA operation |
| `Inbox`; `Deliveries`; `Announcement`, `Pull` | `TagMatcher`; `RendezvousReceiver`; `MessageHeader`, `ClearToSend` |
| push-back, `Arbiter`; `Want`, offer, `Round`, `Refill` | backpressure, `ReceiverBackpressure`; `MatchRequest`, candidate, `MatchRound`, `ResendHeaders` |
| `Gather`, `Scatter` | `ConstIoVec`, `IoVec` |
| rendezvous (in joining); `Seat`, `Roster`, `Enrolment`, `Letter` | bootstrap server; `RankAddress`, `AddressTable`, `Registration`, `TransferResult` |
| `Outlet` | `TxSocket` |
| campaign; planted bug; `Dice`; `Weather` in the simulator | seed sweep; mutation; `Prng`; `NetworkFaults` |
| `Link`, `Outbox` in shm; `Introduction`; `Switchboard`, call, line | `Session`, `BouncePool`; `HandshakeResult`; `ConnectionManager`, connect, connection |
| `Lobby`; `Ringer`; `Attention`, hot, heat, cool | `DoorbellBitmap`; `Notifier`; `PollSet`, active, activate, deactivate |
| handover, claiming a line; verdict, `condemn` | prefetch for write; close reason, `abort` |
| fetch, `FetchGauge`; `shm_bytes_fetched` | single copy (cross-memory attach), `ProtocolSelector`; `shm_single_copy_bytes` |
| `Lane`, `LaneSet`; doze, dwell; `Watchlist` | `PolledTransport`, `TransportPoller`; park, `spin_on_busiest`; `PollList` |
| helper; takeover, stand in; driver; `Goal`; `Errand` | progress thread; hand-off, take over; leader; `WaitPredicate`; `SideTask` |
| favourite, privilege | bias owner, bias |
| `Hatch`, bell, board; `Witness`, `Incident` | `StatChannel`, request pipe, report file; `EndpointObserver`, `TraceEvent` |
