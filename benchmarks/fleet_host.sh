#!/usr/bin/env bash
# One machine's whole part of a fleet run. See docs/simulation.md.
#
#   fleet_host.sh server INDEX [kill|pause:AT_S:DURATION_S ...]
#   fleet_host.sh devices INDEX/COUNT (TRACE_FILE | option of ruvera trace ...)
#   fleet_host.sh observer
set -euo pipefail
: "${PREPARED:?}" "${OPENS_AT:?}" "${CLOSE_S:?}" "${GRACE_S:?}" "${RUN_DIRECTORY:?}" "${REPORT_DIRECTORY:?}"
# Servers outlast the longest cast and the receipt look-ups of the shards.
SERVER_END_S=$((CLOSE_S + GRACE_S + 360))

sleep_until() {
    sleep "$(date +%s.%N | awk -v due="$((OPENS_AT + $1))" '{print (due > $1 ? due - $1 : 0)}')"
}

start_server() {
    ruvera server "${server_options[@]}" >>"$REPORT_DIRECTORY/server.log" 2>&1 &
    server_pid=$!
}

run_server() {
    server_options=(--election election --keys "$PREPARED/keys/$1" --data data)
    ruvera init "${server_options[@]}"
    start_server
    trap 'kill "$server_pid"' EXIT
    for fault in "${@:2}"; do
        IFS=: read -r action at_s duration_s <<<"$fault"
        sleep_until "$at_s"
        if [[ $action == kill ]]; then kill -KILL "$server_pid"; else kill -STOP "$server_pid"; fi
        sleep_until "$((at_s + duration_s))"
        if [[ $action == kill ]]; then start_server; else kill -CONT "$server_pid"; fi
    done
    sleep_until "$SERVER_END_S"
}

run_and_copy_report() {
    trap 'cp output/report.json.gz "$REPORT_DIRECTORY"' EXIT
    ruvera "$@" --election election --output output
}

mkdir -p "$RUN_DIRECTORY" "$REPORT_DIRECTORY"
cd "$RUN_DIRECTORY"
ruvera fleet stamp --prepared "$PREPARED" --opens-at "$OPENS_AT" \
    --close-s "$CLOSE_S" --grace-s "$GRACE_S" --output election
case $1 in
server) run_server "${@:2}" ;;
devices)
    if [[ -f $3 ]]; then ln -s "$3" trace.csv; else ruvera trace "${@:3}" --output trace.csv; fi
    run_and_copy_report simulate --trace trace.csv --shard "$2"
    ;;
observer) run_and_copy_report fleet observe ;;
*) echo "the role is $1, expected server, devices or observer" >&2 && exit 2 ;;
esac
