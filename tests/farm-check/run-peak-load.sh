#!/usr/bin/env bash
# Checks a farm under faults while 1,000 workers run seeds of 15 ms. See docs/farm-check.md.
set -euo pipefail

if (($# != 3)); then
    echo "Usage: run-peak-load.sh embedded|replicated NEW_OUTPUT_DIRECTORY BUILD_OF_RELAY_CHAIN" >&2
    exit 2
fi
faults=kill:worker:8,pause:coordinator:8,pause:worker:8,kill:coordinator:3,isolate:worker:8,isolate:coordinator:8
[[ $1 == embedded ]] || faults+=,kill:primary:5,pause:primary:30,isolate:primary:30,kill:synchronous:5,kill_stack:primary:5

schedule_path=$(mktemp --suffix .toml)
trap 'rm "$schedule_path"' EXIT
# About one seed in eight fails with this outage.
printf '[[fault]]\nat = "1s"\nkind = "isolate"\nhost = "server-*"\nduration = "28s"\n' >"$schedule_path"
options="relay_chain --executable $(realpath "$3") --parameter duration=40s --parameter session_count=10"
export LOAD_WORKER_COUNT=${LOAD_WORKER_COUNT:-1000}
# The load generator distinguishes campaigns by their parameters.
export LOAD_RUN_ARGUMENTS="$options --parameter bug=false --priority 10 --seeds 0..${LOAD_SEED_COUNT:-2000000}"
export OTHER_RUN_ARGUMENTS="$options --parameter loss=true --shards 2 --seeds 0..2000"
# shellcheck disable=SC2086  # `options` has several words.
"$(dirname "$0")/run-faults.sh" "$1" "$2" "${FAULTS:-$faults}" $options --seeds 0..2000 --schedule "$schedule_path"
