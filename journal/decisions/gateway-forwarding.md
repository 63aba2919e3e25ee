# Forwarding gateways against redirects

## Problem

A device's gateway is rarely its cluster's coordinator. Forwarding costs six peer messages a ballot.
A redirect saves most of them, but costs a second connection.

## Options

`7fe26bc` redirects as cheaply as we could make it: the roster travels with the redirect, the deal
follows the second Hello without waiting for an answer, and the grace covers the new connection.

Real processes: `ruvera simulate --servers 20` with 12,000 voters at 40,000 a minute (trace seeds 11
to 13), alternating, on an otherwise idle 32-core AMD EPYC. Every count was exact.

| | Forward, `f1126d4` | Redirect, `7fe26bc` |
| --- | --- | --- |
| p50, s | 1.41 / 1.27 / 1.26 | 2.34 / 2.18 / 2.55 |
| p99, s | 3.64 / 3.38 / 3.35 | 5.72 / 6.18 / 6.38 |
| Server CPU for a ballot, ms | 12.5 / 11.2 / 11.1 | 13.0 / 12.1 / 13.7 |
| Device CPU for a ballot, ms | 19.4 / 17.7 / 17.3 | 21.2 / 19.7 / 21.8 |
| Connections for a device | 1.02 | 1.81 |
| p50 in [virtual time](../measurements/virtual-latency.md), without CPU time, s | 1.32 / 1.33 / 1.32 | 2.40 / 2.36 / 2.30 |
| p99 in virtual time, s | 3.29 / 3.80 / 3.18 | 5.82 / 6.68 / 5.79 |

The host delayed the CPUs in the first pair of runs and in the last redirect run. The second pair is
the clean one: redirects cost 8% more server CPU. In virtual time, one very slow redirected device
missed its cluster and the end of the trace.

The obvious estimate, three median round trips or 0.2 s, is wrong by a factor of five. A cluster waits
for the slowest of 25 reconnections, so the median deal step grows from 0.42 s to 1.38 s.

A redirect before the roster would hide that from clustermates, but the coordinator is not known then,
and the device at p99 would still pay 1.5 s for its own three round trips. It was not built.

## Choice

Forwarding. It wins on latency and on CPU: a TLS handshake costs more than the messages that it saves.
