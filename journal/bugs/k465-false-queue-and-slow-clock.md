# K465 and K466: a false queue outlasted the grace

A gateway that claims a queue holds a cast until the device's timeout, which was a third of the time until the end of the grace, up to 200 s.

| ID | Symptom | Cause | Fix, in both devices |
| --- | --- | --- | --- |
| K465 | A timely member whose clock is an hour slow waited for 200 s, and was not counted. That held for a grace of 30 s, and for 260 s with a cast 86 s into it. | The timeout trusted the device's clock. Its only other source of the time is the gateway that lies. | The remaining time is at most the grace. |
| K466 | A gateway claimed a queue, and referred the device to an accomplice with another. A member with a correct clock then waited for 36 s of a grace of 30 s. | The timeout tripled with each gateway that stated a queue. | A gateway that another has named does not count. |

The tests are the last two of `tests/simulation/test_lying_gateway.py`. All four cases failed before.

**K466's first fix was incomplete.** A device overwrote the referral's flag when a connect started, even if it then cancelled that connect, so one late heartbeat made the accomplice count.
Both devices now keep the flag with the pending connect, and copy it when the gateway is replaced. Two further cases, with a heartbeat gap of 7.2 s, failed before. They run only the Python device.

**The older test of a false queue asserted nothing.** It passed with a fixed timeout of 200 s, since the honest session behind the forged heartbeats closed the connection.
The false gateway now ends that session. All three cases then fail with the fixed timeout.

## Options

Connections of 400 simulated devices at five times the capacity, for one seed. All were served within 158 to 165 s.

| First timeout | Grace of 260 s, at the closing time | 260 s, long before | 30 s, long before |
| --- | --- | --- | --- |
| By the device's clock, as before | 689 | 526 | 526 |
| That of a cast without progress, 12 to 45 s | 800, which fails the overload's test | 772 | 1,163 |
| A third of the grace | 625 | 630 | 1,163 |
| **A third of the grace, or of its rest by the device's clock** | 689 | 630 | 1,163 |

A third of the whole grace alone would lose a cast late in the grace that a correct clock saves.
No frame can prove that the closing time is still far, so a device must reach a second server within the grace, and that costs a handshake.

**Cost.** An overload that queues casts for over a third of the grace causes more handshakes: a fifth more with the default grace, and twice as many with 30 s.

**Limit.** A slow clock still loses a cast that meets a false queue in the last third of the grace.
