#!/usr/bin/env bash
# Prints the capacity of one server with 1, 2 and 4 cores. Needs 32 idle cores and about 2 minutes.
# Run from the repository root:
#
#   worker_scaling.sh RATE [QUESTIONS_FILE]
#
# RATE is a low estimate of the ballots a minute on one core. The load rises to twice the estimate.
set -euo pipefail
rate=$1 directory=$(mktemp -d)
questions=(${2:+--questions "$2"})
trap 'rm -rf "$directory"' EXIT

measure_server() {
    local core_count=$1 cores=$2 load_percent=$3 device_process_count=$4 steps=()
    local output=$directory/$core_count status=0
    for step_percent in 100 140 200; do
        steps+=(--step "$((rate * load_percent * step_percent / 10000)):15")
    done
    ruvera trace "${steps[@]}" "${questions[@]}" --cold --returns 0 --seed 6 --output "$output.csv"
    PINNED_CORE_COUNT=$core_count WINDOW_END_S=48 taskset -c "$cores" \
        python -m benchmarks.worker_scaling --servers 1 --server-workers "$((core_count - 1))" \
        --workers "$device_process_count" --trace "$output.csv" "${questions[@]}" \
        --close-s 55 --grace-s 30 --output "$output" >"$output.log" 2>&1 || status=$?
    echo "$core_count cores, exit $status, $(grep -c '^P. held' "$output.log") promises held," \
        "$(grep -h '^window\|^Driver' "$output.log" | tr '\n' ' ')"
}

measure_server 1 0-5 100 5 &
measure_server 2 6-15 160 8 &
measure_server 4 16-31 230 12 &
wait
