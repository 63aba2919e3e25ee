# One gateway could stall a cast for the whole of a short grace

- **Symptom.** In seed 1 of the scenario `attacks`, a voter who began in time reached a malicious gateway at the start of a 30 s grace. It sent heartbeats and withheld the deposit, and the voter was not counted. The seed had passed until worker jobs changed its schedule.
- **Cause.** A device left such a gateway after 45 s, whatever the grace. That timeout dates from the lobby without deposits, in which an honest wait could be long.
- **Fix.** Without the proof of a deposit, the timeout is a third of the grace, from 12 to 45 s, in both devices. It is unchanged from a grace of 135 s on.
- **Options.** A timeout of 10 s for every grace would cost handshakes when deposits queue at a peak, and disks with an fsync of 3 s need longer. A new excuse in the harness would have left the loss.
- **First attempt.** A minimum of 10 s equaled the longest hold of an unavailable gateway. `test_many_waiting_devices_reconnect_slowly_during_an_outage` then counted 814 connections, against a limit of 800.
- **Test.** `test_voter_whose_gateway_withholds_its_deposit_in_a_short_grace_is_counted`, which failed before.
- **A false queue** held a cast for 200 s even then. That timeout is now a third of the time until the end of the grace, and at least the other one. It is unchanged for a cast that starts 800 s or more before that end.
  A third of the grace itself was rejected: it would cost handshakes in every overload, and [45 s did](k27-chosen-voter.md). Test: `test_voter_whose_gateway_claims_a_queue_near_the_close_is_counted`.
- **Limit.** Three malicious gateways in a row still use up a short grace, and so do two false queues that the device chose itself.
  [K465](k465-false-queue-and-slow-clock.md) replaced the timeout for casts before the closing time.
