"""Print the trace of the 200-server run in docs/performance.md, whose phases differ in devices."""

import sys
from random import Random

from msgspec.structs import replace

from ruvera.simulator.trace_generator import TrafficProfile, generate_trace, parse_rate_step
from ruvera.simulator.workload import TraceRow, write_rows

ROLL_SIZE = 2_000_000
PHASES = (
    ("40000:195", TrafficProfile()),
    ("40000:35", TrafficProfile(slow_share=0.003)),
    ("40000:25", TrafficProfile(is_cold=True)),
    ("40000:20", TrafficProfile()),
)


def main() -> None:
    rng, start_s, rows = Random(int(sys.argv[1])), 0.0, []
    for phase_index, (step_text, profile) in enumerate(PHASES):
        step = parse_rate_step(step_text)
        # Each phase has its own voters, spread over the whole roll.
        for row in generate_trace([step], profile, rng, ROLL_SIZE // len(PHASES)):
            voter_index = row.voter_index * len(PHASES) + phase_index
            arrival_s = round(start_s + row.arrival_s, 4)
            rows.append(replace(row, arrival_s=arrival_s, voter_index=voter_index))
        start_s += step.duration_s
    write_rows(sys.stdout, TraceRow, rows)


if __name__ == "__main__":
    main()
