# Admission at the limit

**The question for many machines.** At 480,000 casts a minute, [run L](../measurements/where-the-time-goes.md#the-release) had up to 24,000 queued devices while the median server was 16% idle.
Which of the concurrency limit's signals holds them back, and what does a server carry without it? The signals depend on 200 separate cores and on the network between them, so one machine cannot tell.
