"""The measurements of CPU load that a real server's driver makes. Virtual time has no CPU limit."""

from functools import partial

from ruvera.node.timing import TICK_INTERVAL_S
from ruvera.runtime import call_periodically

SETTLING_TIME_S = 9


def set_loads(election, cpu_shares, lag_s=0.0):
    """Keep reporting `cpu_shares`, a mutable map by server. Return it once all servers know."""
    busy_times_s = dict.fromkeys(cpu_shares, 0.0)

    def record_sample(server, load):
        load.event_loop_lag_s = lag_s
        busy_times_s[server] += cpu_shares[server] * TICK_INTERVAL_S
        load.sample_cpu(lambda: busy_times_s[server])

    for server in cpu_shares:
        node = election.world.hosts[server].program
        sample = partial(record_sample, server, node.gateway.load)
        call_periodically(node.context.runtime, TICK_INTERVAL_S, sample)
    election.world.run_for(SETTLING_TIME_S)
    return cpu_shares
