#!/usr/bin/env bash
# One machine's whole part of a fleet run. See docs/simulation.md.
#
#   fleet_host.sh server INDEX [kill|pause:AT_S:DURATION_S ...]
#   fleet_host.sh trustee INDEX [kill|pause:AT_S:DURATION_S ...]
#   fleet_host.sh devices INDEX/COUNT (TRACE_FILE | option of ruvera trace ...)
#   fleet_host.sh observer [--without-trustees]
#
# The actions kill-leader and pause-leader apply only to a server that leads at AT_S.
# SERVER_WORKERS, if it is set, is passed to `ruvera server --workers`.
set -euo pipefail
: "${PREPARED:?}" "${OPENS_AT:?}" "${CLOSE_S:?}" "${GRACE_S:?}" "${RUN_DIRECTORY:?}" "${REPORT_DIRECTORY:?}"
# Servers outlast the longest cast and the receipt look-ups of the shards.
SERVER_END_S=$((CLOSE_S + GRACE_S + 360))

sleep_until() {
    sleep "$(date +%s.%N | awk -v due="$((OPENS_AT + $1))" '{print (due > $1 ? due - $1 : 0)}')"
}

start_process() {
    ruvera "${arguments[@]}" >>"$REPORT_DIRECTORY/${arguments[0]}.log" 2>&1 &
    process_id=$!
}

is_leader() {
    grep -E 'elected leader|stepped down|listening on' "$REPORT_DIRECTORY/server.log" | tail -n 1 | grep -q elected
}

run_with_faults() {
    start_process
    trap 'kill "$process_id"' EXIT
    for fault in "$@"; do
        IFS=: read -r action at_s duration_s <<<"$fault"
        sleep_until "$at_s"
        if [[ $action == *-leader ]] && ! is_leader; then continue; fi
        action=${action%-leader}
        if [[ $action == kill ]]; then kill -KILL "$process_id"; else kill -STOP "$process_id"; fi
        sleep_until "$((at_s + duration_s))"
        if [[ $action == kill ]]; then start_process; else kill -CONT "$process_id"; fi
    done
    sleep_until "$SERVER_END_S"
}

run_and_copy_report() {
    trap 'cp output/report.json.gz "$REPORT_DIRECTORY"' EXIT
    ruvera "$@" --election election --output output
}

PYTHONPATH=$(realpath "$(dirname "$0")/..")${PYTHONPATH:+:$PYTHONPATH}
export PYTHONPATH
mkdir -p "$RUN_DIRECTORY" "$REPORT_DIRECTORY"
cd "$RUN_DIRECTORY"
ruvera fleet stamp --prepared "$PREPARED" --opens-at "$OPENS_AT" \
    --close-s "$CLOSE_S" --grace-s "$GRACE_S" --output election
python -m benchmarks.host_sampler -- election "$REPORT_DIRECTORY/host.jsonl" "$1" "${2:-}" \
    >"$REPORT_DIRECTORY/sampler.log" 2>&1 &
case $1 in
server)
    arguments=(server --election election --keys "$PREPARED/keys/$2" --data data)
    ruvera init "${arguments[@]:1}"
    arguments+=(${SERVER_WORKERS:+--workers "$SERVER_WORKERS"})
    run_with_faults "${@:3}"
    ;;
trustee)
    arguments=(trustee run --election election --keys "$PREPARED/trustee-keys/$2" --data data)
    run_with_faults "${@:3}"
    ;;
devices)
    if [[ -f $3 ]]; then ln -s "$3" trace.csv; else ruvera trace "${@:3}" --output trace.csv; fi
    run_and_copy_report simulate --trace trace.csv --shard "$2" --workers "$(nproc)"
    ;;
observer) run_and_copy_report fleet observe "${@:2}" ;;
*) echo "the role is $1, expected server, trustee, devices or observer" >&2 && exit 2 ;;
esac
