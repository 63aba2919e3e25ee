# Where the time goes

**The question for many machines.** On one machine, 200 servers share 32 cores and have no network between them, and the driver ends near 60,000 ballots a minute.
Where does a ballot's time go on 200 one-core machines in four regions, at 40,000 a minute and at the limit, and what fails first beyond it?
