#!/usr/bin/env bash
# One machine's part of an election during which the servers lose power. See docs/simulation.md.
#
#   power_loss.sh server PREPARED OPENS_AT CLOSE_S WORK_DIRECTORY INDEX
#   power_loss.sh voters PREPARED OPENS_AT CLOSE_S WORK_DIRECTORY BALLOTS_PER_MINUTE
#
# PREPARED is the output of `ruvera fleet prepare`, which has the addresses. A server keeps its keys
# and data in WORK_DIRECTORY, on the disk that loses power; run the same command again after each
# cut. Cut all servers at once, so that no peer hides a loss. `voters` needs a machine that keeps
# its power. It casts until 30 s before the close, and fails unless every receipt is counted.
set -euo pipefail
(($# == 6)) || { sed -n '4,5s/^# *//p' "$0" >&2 && exit 2; }
role=$1 prepared=$(realpath "$2") opens_at=$3 close_s=$4
mkdir -p "$5"
cd "$5"

stamp_election() {
    ruvera fleet stamp --prepared "$prepared" --opens-at "$opens_at" --close-s "$close_s" \
        --grace-s 30 --output election
}

case $role in
server)
    arguments=(--election election --keys keys --data data)
    if [[ ! -e keys ]]; then
        stamp_election
        cp -a "$prepared/keys/$6" keys
        sync --file-system .
        ruvera init "${arguments[@]}"
    fi
    exec ruvera server "${arguments[@]}"
    ;;
voters)
    stamp_election
    roll_size=$(python -c 'import json; print(json.load(open("election/manifest.json"))["roll_size"])')
    ruvera trace --step "$6:$((close_s - 30))" --roll-size "$roll_size" --seed "$opens_at" \
        --output trace.csv
    ruvera fleet observe --election election --output reports/observer &
    status=0
    ruvera simulate --election election --trace trace.csv --shard 0/1 --output reports/voters ||
        status=$?
    wait $! || status=$?
    ruvera fleet merge reports --output merged
    exit "$status"
    ;;
*) echo "the role is $role, expected server or voters" >&2 && exit 2 ;;
esac
