# Journal

The record of how the system came to be: options, numbers and failures. The [manual](../README.md#documentation) describes the present.
Models wrote every review here; none is an expert audit.

- [Open work](open-work.md)
- [Bugs](bugs/README.md), by id

## Decisions

- [The admission queue](decisions/admission-queue.md)
- [Amendments](decisions/amendments.md)
- [Readers of the API](decisions/api-readers.md)
- [Each round is appended to a log file](decisions/append-only-log.md)
- [Earlier releases are read by an archive](decisions/archive.md)
- [Arrival tokens](decisions/arrival-tokens.md)
- [Who may pause the grace for a backlog](decisions/backlog-pause.md)
- [Fewer bytes and cheaper proofs for a ballot](decisions/ballot-bytes-and-proofs.md)
- [The cost of a ballot outside consensus](decisions/ballot-cpu.md)
- [A ballot's hot paths](decisions/ballot-hot-paths.md)
- [Applying a round as a batch](decisions/batch-application.md)
- [Batched openings, and each signature once](decisions/batched-openings.md)
- [Readiness covers the browser certificate](decisions/browser-certificates.md)
- [Computation in the browser](decisions/browser-computation.md)
- [A browser as a device](decisions/browser-device.md)
- [Cancelling](decisions/cancelling.md)
- [One state machine for a cast](decisions/cast-state-machine.md)
- [Ed25519 lists or BLS aggregates in checkpoints](decisions/checkpoint-signatures.md)
- [The client's transport and failover](decisions/client-transport.md)
- [Close, decryption and the sampled audit](decisions/close-and-audit.md)
- [Cluster sizes 20, 25, 32 and 50](decisions/cluster-size.md)
- [A cold start on a full ledger](decisions/cold-start-under-load.md)
- [Shortening the commit step](decisions/commit-latency.md)
- [An entry's serial waits, and the leader's region](decisions/commit-waits.md)
- [The confirmation quorum, and peers that lie to a coordinator](decisions/confirmation-quorum.md)
- [What a connection costs a device and its gateway](decisions/connection-cost.md)
- [The path from the roster to the leader](decisions/critical-path.md)
- [Commitments and proofs](decisions/crypto-primitives.md)
- [Fixed against adaptive grace](decisions/deal-grace.md)
- [Testing the checks that a server leaves to others](decisions/delegated-checks.md)
- [Deployment tools](decisions/deployment-tools.md)
- [Deposits under overload](decisions/deposit-feedback.md)
- [How the servers record deposits and assemble sets](decisions/deposit-holders.md)
- [The deposit's format and the device's rules](decisions/deposits.md)
- [Deterministic simulation, and the bugs it found](decisions/deterministic-simulation.md)
- [Device CPU in the simulator](decisions/device-cpu.md)
- [Cheaper device frames (version 2)](decisions/device-frames.md)
- [Doubtful rows and the codes files](decisions/doubtful-rows.md)
- [The drain after close](decisions/drain.md)
- [The plain scheme against dropout repair](decisions/dropout-repair.md)
- [Connecting before the cast](decisions/early-connection.md)
- [One election clock](decisions/election-clock.md)
- [A code works in one election, and a person is added once](decisions/election-id-and-amendment-chains.md)
- [The election record and its verifier](decisions/election-record.md)
- [What every server spends on a cluster](decisions/entry-cost.md)
- [Erasure-coded evidence](decisions/erasure-coding.md)
- [Evidence under lying peers](decisions/evidence-integrity.md)
- [Bounding exposure](decisions/exposure-bound.md)
- [Standby, claims, ticket lock, roster cache and decline stay](decisions/failover-mechanisms.md)
- [The slowest 1% of casts around a failure](decisions/failover-waits.md)
- [Fast failure detection against false suspicions](decisions/failure-detection.md)
- [A device upgrades a fallback that the ledger lacks](decisions/fallbacks-without-a-reserve.md)
- [One lobby rule in five lines](decisions/five-line-lobby.md)
- [Five redesigns of the work that every server does](decisions/follower-redesigns.md)
- [Forks and deliberate recovery](decisions/forks-and-recovery.md)
- [Four lobby rules](decisions/four-lobby-rules.md)
- [The cost of a cast above the socket](decisions/gateway-cost.md)
- [An event-driven gateway, and the device's failover](decisions/gateway-failover.md)
- [Forwarding gateways against redirects](decisions/gateway-forwarding.md)
- [Admission by the grace, and dead paths](decisions/grace-admission.md)
- [The Hello in the upgrade request](decisions/hello-in-upgrade.md)
- [An independent check that stays in the repository](decisions/independent-check-harness.md)
- [Distributed key generation](decisions/key-generation.md)
- [Restarts and exports with 10,000,000 members](decisions/large-roll.md)
- [The last voters: a longer hold, and the reserve's leaks](decisions/last-voters.md)
- [Replacing a failed leader sooner](decisions/leader-replacement.md)
- [Direct fan-out or relays](decisions/ledger-fan-out.md)
- [Elections, rejoin and catch-up](decisions/ledger-recovery.md)
- [Cheaper rounds: all servers or a fast subset](decisions/ledger-rounds.md)
- [Load reports, and the feedback loops of an overload](decisions/load-shedding.md)
- [Rounds on busy servers, and what every server pays](decisions/loaded-rounds.md)
- [Shortening the wait in the lobby](decisions/lobby-order.md)
- [Gateway-local clusters](decisions/local-clusters.md)
- [Only an operator declares evidence lost](decisions/lost-evidence.md)
- [Mail](decisions/mail.md)
- [Malicious servers in the simulation, and suspensions](decisions/malicious-servers.md)
- [Serve only manifest version 4](decisions/manifest-version-4.md)
- [Server CPU with more than two options](decisions/many-options.md)
- [An import never misreads a list](decisions/member-list-import.md)
- [A mirror repairs what every server has lost](decisions/mirror.md)
- [The model checker](decisions/model-checker.md)
- [The officer's statements, the search index and the certificate](decisions/officer-statements.md)
- [Browsers without Ed25519 and X25519](decisions/older-browsers.md)
- [One total, attestations that name their ledger, and the officer's confirmation](decisions/one-total.md)
- [Ten times the peak, and beyond](decisions/overload-control.md)
- [Deposits on the voter page](decisions/page-deposits.md)
- [The page's round trips](decisions/page-round-trips.md)
- [What the pages say about times and servers](decisions/page-status.md)
- [The page's storage is a log of revisions](decisions/page-storage.md)
- [Vector ballots in the browser](decisions/page-vector-ballots.md)
- [Placing coordinators and attesters](decisions/placement.md)
- [Postal votes](decisions/postal-votes.md)
- [Privacy tests and fuzzing](decisions/privacy-tests-and-fuzzing.md)
- [Where the cluster protocol departs from the starting design](decisions/protocol-departures.md)
- [What a replica believes](decisions/proved-authority.md)
- [Several questions, and the rules that decide them](decisions/questions-and-rules.md)
- [Fetching the highest lock before a recovery](decisions/recovery-lock-transfer.md)
- [A recovery waits for the trustees' copies](decisions/recovery-waits-for-trustees.md)
- [The wait through a region's loss](decisions/region-loss.md)
- [The fixtures of 0.4.0](decisions/release-0.4-fixtures.md)
- [The time to replay a ledger](decisions/replay-time.md)
- [Replayed joins](decisions/replayed-joins.md)
- [Report expiry, and 33 liveness failures](decisions/report-expiry.md)
- [Hysteresis for the reserve, and fallbacks in a surge](decisions/reserve-hysteresis.md)
- [When the root replaces the reserve](decisions/reserve-turnover.md)
- [When a restored set may take the reserve (K310)](decisions/restoration-and-the-reserve.md)
- [A dropped set is restored, and never summed anew](decisions/restored-sets.md)
- [Roles on as few servers as the load needs](decisions/roles-on-few-servers.md)
- [Voting codes and the roll import](decisions/roll-and-codes.md)
- [A rollback of all servers is reported by whoever holds a checkpoint](decisions/rollback-reports.md)
- [Mixed rosters or slow devices together](decisions/rosters-by-speed.md)
- [Where a ballot's CPU time goes at peak, and the ledger's round](decisions/round-cost.md)
- [Fewer and cheaper rounds, and endorsers that check a surge](decisions/round-pacing.md)
- [Exposure across a voter's devices](decisions/second-devices.md)
- [The binding of libsecp256k1](decisions/secp256k1-binding.md)
- [Peer look-ups, leaks and monitoring](decisions/server-operations.md)
- [Peer connections and storage of the server process](decisions/server-peers-and-storage.md)
- [TLS and WebSocket cost of a ballot](decisions/server-transport.md)
- [Deposits and sets in the ledger](decisions/sets-in-the-ledger.md)
- [One member at a time in a browser](decisions/shared-phone.md)
- [A shorter manual](decisions/shorter-docs.md)
- [Sessions and coordinators in workers](decisions/sessions-in-workers.md)
- [Signatures over shares and proofs](decisions/signed-shares-and-proofs.md)
- [Simulator design](decisions/simulator-design.md)
- [Slow devices: separate queues, batches, or nothing](decisions/slow-devices.md)
- [A region's return, and a successor that resumes](decisions/standby-and-return.md)
- [The lobby of the standing cluster](decisions/standing-lobby.md)
- [One start-up mode](decisions/startup-mode.md)
- [Starved hosts, and the last misses of the standing cluster](decisions/starved-hosts.md)
- [The election state machine](decisions/state-machine.md)
- [Keeping the ballot out of the stored state](decisions/stored-device-state.md)
- [A stronger simulated adversary](decisions/stronger-adversary.md)
- [A surge at the leader](decisions/surge-at-the-leader.md)
- [Goodput at five times capacity](decisions/surge-goodput.md)
- [Admission at the limit, and the retry storm](decisions/admission-at-the-limit.md)
- [Suspended machines](decisions/suspended-machines.md)
- [Claiming tickets before a roster](decisions/ticket-claims.md)
- [Time by ticks](decisions/ticks.md)
- [Both bounds of the time](decisions/time-bounds.md)
- [TLS workers](decisions/tls-workers.md)
- [Whether aiofastnet and picows are worth their pins](decisions/transport-libraries.md)
- [Trustees can hold a part of the election key](decisions/trustee-key-part.md)
- [A trustee is a mirror that derives its duties from the ledger](decisions/trustee.md)
- [Trustees and mirrors at 350 clusters a second](decisions/trustees-in-a-surge.md)
- [Two-phase close, and consent to aborts](decisions/two-phase-close.md)
- [The two-phase commit](decisions/two-phase-commit.md)
- [Terms that survive a restored disk](decisions/unique-terms.md)
- [Answers without a proof, and an election day by the guides](decisions/unproven-answers.md)
- [Vector ballots](decisions/vector-ballots.md)
- [No wrong outcome](decisions/voter-outcomes.md)
- [The server runs its own WAL checkpoints](decisions/wal-checkpoints.md)
- [Worker processes](decisions/worker-processes.md)
- [A constant reserve, kept until the grace ends](decisions/constant-reserve.md)
- [One rule for choosing a ledger](decisions/one-rule-for-choosing-a-ledger.md)
- [Which of two casts is the later one](decisions/order-of-casts.md)
- [The last set has pages](decisions/paged-last-set.md)
- [One function decides what a voter's screen says](decisions/screen-state.md)
- [The device deposits by its own timer](decisions/device-timer.md)
- [Held deposits, and when to record them](decisions/held-deposits.md)
- [One sum for each cluster](decisions/one-sum.md)
- [Accept once, and keep (K600)](decisions/overload-admission.md)
- [A retry budget on the device (K600)](decisions/retry-budget.md)
- [What a recovery retires](decisions/what-a-recovery-retires.md)

## Measurements

- [Baseline](measurements/baseline.md)
- [The first steps on capacity, together](measurements/capacity-first-steps.md)
- [Each capacity change of 0.6.0, and its gain by itself](measurements/capacity-gains.md)
- [The regression of 0.5.0, by ablation](measurements/regression-0.5.md)
- [Eight servers: 0.4.0 against 0.3.0 and the baseline](measurements/comparison-0.4.md)
- [Eight servers: 0.3.0 against 0.2.0 and the baseline](measurements/eight-server-comparison.md)
- [Fault scenarios on real processes](measurements/fault-scenarios.md)
- [Fleet runs of 0.3.0](measurements/fleet-runs.md)
- [Where a follower's second goes](measurements/follower-second.md)
- [Three missed latency targets: levers and floors](measurements/latency-floors.md)
- [The lobby's remaining targets](measurements/lobby-targets.md)
- [Figures on one machine](measurements/one-machine-figures.md)
- [Overload on real processes](measurements/overload-on-real-processes.md)
- [0.6.0 against its bug fixes, on one machine](measurements/one-machine-0.7.md)
- [Real power loss](measurements/power-loss.md)
- [The final measurements of release 0.6.0](measurements/release-0.6.md)
- [A server's costs for each round, idle second and connection](measurements/server-fixed-costs.md)
- [Vector ballots and the standing cluster at the peak, on 8 servers](measurements/standing-cluster-at-peak.md)
- [The standing cluster on 200 servers](measurements/standing-cluster-on-200-servers.md)
- [Smaller storage faults](measurements/storage-observations.md)
- [The old lobby and the standing cluster on the same traces](measurements/two-lobbies.md)
- [Comparing latency policies in virtual time](measurements/virtual-latency.md)
- [Where the time goes](measurements/where-the-time-goes.md)

## Reviews

- [Review of the tests that 0.4.0 changed](reviews/changed-tests-0.4.md)
- [Review of the tests that 0.5.0 changed](reviews/changed-tests-0.5.md)
- [The changed tests of 0.6.0](reviews/changed-tests-0.6.md)
- [An election from the guides: postal votes, cancelling and the trustees' key part](reviews/election-from-the-guides.md)
- [Eleventh review of release 0.4.0](reviews/eleventh-review.md)
- [Faults on the new storage, gateway, rounds and workers](reviews/faults-on-the-new-storage.md)
- [The independent check after the last fixes](reviews/final-independent-check.md)
- [The independent check of the two-phase ledger](reviews/independent-check-0.4.md)
- [Independent check of the promises](reviews/independent-check.md)
- [The last changes of 0.6.0](reviews/last-changes-0.6.md)
- [The last review of 0.6.0](reviews/last-review-0.6.md)
- [Leads and smaller observations about the clients and pages](reviews/leads-clients.md)
- [Leads of the ledger](reviews/leads-ledger.md)
- [Leads on the lobby](reviews/leads-lobby.md)
- [Leads about the tools and the evidence](reviews/leads-tools.md)
- [The manual against the product](reviews/manual-against-the-product.md)
- [Review of the wait for mirrors](reviews/mirror-wait.md)
- [Ninth review of release 0.4.0](reviews/ninth-review.md)
- [Tests on real processes after the old lobby's deletion](reviews/old-lobby-process-tests.md)
- [The tests of the deleted lobby](reviews/old-lobby-tests.md)
- [The unit tests of the deleted lobby](reviews/old-lobby-unit-tests.md)
- [Outside check of release 0.6.0](reviews/outside-check-0.6.md)
- [Outside check of the last changes of 0.6.0](reviews/outside-check-final-0.6.md)
- [Outside check of the speed work of 0.6.0](reviews/outside-check-speed-0.6.md)
- [Where 0.4.0's documents promised less than the brief, or contradicted each other](reviews/promise-verdicts.md)
- [Mutation testing of the protocol package](reviews/protocol-mutations.md)
- [The reference ballot in real browsers](reviews/real-browsers-0.6.md)
- [The last checks of 0.5.0](reviews/release-0.5-checks.md)
- [Reviews of release 0.4.0](reviews/reviews-0.4.md)
- [Review of rollback reports, mirrors, ticks and lost evidence](reviews/rollbacks-mirrors-and-ticks.md)
- [Review of endorsed rounds, restored sets, the trustees' key part, the log and the time bounds](reviews/rounds-sets-and-key-part.md)
- [Second walk-through: other browsers, systemd and saved files](reviews/second-walk-through.md)
- [Review of the speed changes of 0.6.0](reviews/speed-changes-0.6.md)
- [Fresh seeds and planted bugs for the standing cluster](reviews/standing-cluster-seeds.md)
- [Seeds that were selected for recoveries](reviews/seeds-with-recoveries.md)
- [Review of the standing cluster's secrecy and count](reviews/standing-cluster.md)
- [Tenth review](reviews/tenth-review.md)
- [Elections with trustees on real processes](reviews/trustees-on-real-processes.md)
- [Review of upgraded fallbacks and the stricter restoration](reviews/upgrades-and-restorations.md)
- [Walk-through as a new user](reviews/user-walk-through.md)
- [Review of vector ballots and the officer's tools](reviews/vector-ballots-and-officer.md)
- [The changed tests of 0.7.0](reviews/changed-tests-0.7.md)
- [The changed tests of the recovery fixes in 0.7.0](reviews/changed-tests-recovery-0.7.md)
- [The changed tests of the overload fixes in 0.7.0](reviews/changed-tests-overload-0.7.md)

## Bugs without an id

- [Tests that failed only sometimes](bugs/flaky-tests.md)
- [A search for races in the real-time tests of 0.5.0](bugs/paused-test-runs.md)
- [Failures that took 10,000 seeds to find](bugs/rare-seeds.md)
- [Two seeds of the recovery simulations](bugs/two-recovery-seeds.md)
