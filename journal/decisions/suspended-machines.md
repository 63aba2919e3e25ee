# Suspended machines

## Problem

A server stores each clock reading as an offset from its monotonic clock. A paused virtual machine stops that clock, so every offset is afterwards too low by the pause, until its peer is read again: up to 20 s.
A grace that ended in that time had no pause, and no tick followed the outage, so the certificate omitted it. The [review](../reviews/rounds-sets-and-key-part.md)'s fix bounded the end by the signer's own clock, which slow signers defeat.

`tests/node/test_suspended_machines.py` failed in 23 of 48 cases, even with the certificate's new last outage. Four of them began 60 s before the end: a crashed server's old reading and two slow clocks formed a majority for the time before the suspension.

## Options

| Option | Result |
| --- | --- |
| Declare the time unknown for 80 s after a step of the own clock | Not built. A wall clock that stops with its machine shows no step, and `f + 1` such servers sign the latest end. |
| Forget all readings after a step, as after a restart | Not built. A server would run on its own wrong clock for a round trip, and a majority's brief error would close the election after 3 s instead of `3n`. |
| Bound the end only by readings requested after `grace_ended` | Not built. It needs no detection, but loses the race with the result by a round trip, and leaves the ticks wrong. |
| **A forward step invalidates readings for the upper bound only** | The lower bound and the median stay true, since a suspension only makes them lower. The own step invalidates all readings, and a peer's invalidates its own and those of servers that are not live. So a wrong minority that saw no step is left with too few readings, and a malicious server can invalidate no honest live one. |
| **The certificate lists outages up to the latest end** | The time after the last tick is an uncertain outage. |

## What failed on the way

- A flag in the first request after a step missed a peer that had restarted. Its frozen peers confirmed their old time to it, and it kept that. Each request now has the sender's wall time.
  They still confirmed it, by a past leader's list of live servers.
- Discarding the undated live periods at a step left a gap without any tick after slow clocks were corrected. They now yield uncertain ticks.
- A leader whose clock had stopped waited for its next poll, and the result came first, so the latest end was unknown. It now reads a stepped peer at once.

## Cost and limits

Each request has 9 more bytes, and a forward step costs its server one request to each peer.

With a server down and the other clocks split evenly, the time is now unknown after a forward step, also for servers that had read the stopped clock. They cannot tell two fast peers from their own suspension.
A suspension of under 2 s is within the error of a reading. One that stops a majority's wall clocks is invisible until those are corrected.
