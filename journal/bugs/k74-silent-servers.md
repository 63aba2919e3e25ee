# K74: a look-up gave up before it reached the working servers

**Found.** A model tester, on 0.4.0. With 9 of 12 servers paused, about a third of the look-ups failed.

**Cause.** Hedges of up to 5 s cover 8 servers in 30 s, and each of the `f + 1` answers began with the same silent ones.

**Fix.** Each hedge of an agreed query or a status doubles the number of servers, which covers 255. Servers that did not answer move to the
end. Downloads keep single hedges, since there the slow link may be the client's own.

**Test.** `test_look_up_finds_the_only_servers_that_answer`.

**Cost.** Up to 7 requests instead of 3 after 3.5 s without an answer.
