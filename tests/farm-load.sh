#!/bin/bash
# Measures a scratch farm with the load generator. docs/performance.md has the results.
#
# Usage: tests/farm-load.sh BUILD sqlite|POSTGRESQL_URL throughput|failures|sharing WORKER_COUNT SECONDS
# BUILD is an archived build of examples/relay-chain. The database must be empty. With PostgreSQL, COORDINATOR_COUNT
# coordinators listen on consecutive ports from PORT.
set -eu
build=$(realpath "$1") ledger=$2 workload=$3 worker_count=$4 seconds=$5
programs=${PROGRAM_DIRECTORY:-$PWD/target/release}
mapfile -t ports < <(seq "${PORT:-7400}" $((${PORT:-7400} + ${COORDINATOR_COUNT:-1} - 1)))
# The clients stand for 200 machines, so their builds should not compete for the ledger's disk: put TMPDIR in memory.
directory=$(mktemp -d) data_directory=$(mktemp -dp "$PWD/target")
RELAYSIM_FARM=$(printf 'http://127.0.0.1:%s\n' "${ports[@]}" | paste -sd,)
export RELAYSIM_TOKEN=0123456789abcdef0123456789abcdef RELAYSIM_FARM
url=${RELAYSIM_FARM%%,*} header="Authorization: Bearer $RELAYSIM_TOKEN"
trap 'kill $(jobs -p) 2> /dev/null; wait; rm -rf "$directory" "$data_directory"' EXIT
ulimit -n 20000
cd "$directory"

run_campaign() {
    exec timeout "${time_limit:-0}" "$programs/relaysim" run relay_chain --farm "$RELAYSIM_FARM" --executable "$@" \
        --parameter duration=40s --parameter session_count=10
}

# Prints the ID and the verdict count of the campaign with the most verdicts.
find_largest_campaign() {
    curl -s -H "$header" "$url/api/campaigns?limit=1000" | python3 -c 'import json, sys
print(*max(((row["id"], row["passed_count"] + row["failed_count"]) for row in json.load(sys.stdin)), key=lambda row: row[1]))'
}

# Prints the wall time and the peak memory of a command.
measure_command() {
    python3 -c 'import resource, subprocess, sys, time
start_time = time.monotonic()
code = subprocess.call(sys.argv[2:], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
peak_mib = resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10
print(f"{sys.argv[1]}: {time.monotonic() - start_time:.2f} s, {peak_mib} MiB, exit code {code}")' "$@"
}

if [ "$ledger" != sqlite ]; then export RELAYSIM_LEDGER_URL=$ledger; fi
for port in "${ports[@]}"; do
    "$programs/relaysim" farm coordinator --listen "127.0.0.1:$port" --data-directory "$data_directory" > "coordinator-$port.log" 2>&1 &
    coordinator_pid=$!
    until grep -qs Listening "coordinator-$port.log"; do sleep 0.2; done
done
options=(--seeds 0..1000000000)
if [ "$workload" = failures ]; then
    printf '[[fault]]\nat = "1s"\nkind = "isolate"\nhost = "server-*"\nduration = "1h"\n' > schedule.toml
    options+=(--max-failures 1000000000 --schedule schedule.toml)
fi
run_campaign "$build" "${options[@]}" > /dev/null 2> client.log &
until "$programs/relaysim" farm list | grep -q active; do sleep 0.2; done

if [ "$workload" = sharing ]; then
    # shellcheck disable=SC2016
    seq 200 | xargs -P 16 -n 1 sh -c '{ cat "$0"; echo "$1"; } > "build-$1"; chmod +x "build-$1"' "$build"
fi
# One process of the load generator uses several cores, but is limited by its locks.
process_count=$(((worker_count + 2499) / 2500)) interval_seconds=5 load_pids=()
for index in $(seq "$process_count"); do
    "$programs/examples/load" --farm "$RELAYSIM_FARM" --worker-count $((worker_count / process_count)) \
        --interval ${interval_seconds}s --interval-count $((seconds / interval_seconds)) > "load-$index.log" 2>&1 &
    load_pids+=($!)
done
if [ "$workload" = sharing ]; then
    sleep $((3 * interval_seconds))
    read -r _ start_count < <(find_largest_campaign)
    start_seconds=$SECONDS client_pids=()
    for index in $(seq 200); do
        time_limit=$((seconds - 4 * interval_seconds)) run_campaign "build-$index" --seeds 0..1000 > /dev/null 2>&1 &
        client_pids+=($!)
    done
    passed_count=0
    for pid in "${client_pids[@]}"; do if wait "$pid"; then passed_count=$((passed_count + 1)); fi; done
    read -r _ end_count < <(find_largest_campaign)
    duration=$((SECONDS - start_seconds))
    sleep "$interval_seconds"
    kill "${load_pids[@]}" 2> /dev/null || true
    download_count=$(awk '/downloads$/ { count += $(NF - 1) } END { print count }' load-*.log)
    summary="$passed_count of 200 campaigns passed in $duration s, with $(((download_count - worker_count) / 200)) downloads each"
    summary+="; the long one had $(((end_count - start_count) / duration)) verdicts/s"
fi
wait "${load_pids[@]}" || [ "$workload" = sharing ]
cat load-1.log
echo "${summary:-}"
echo "coordinator: $(ps -o times= -p "$coordinator_pid" | xargs) s of CPU, $(grep VmHWM "/proc/$coordinator_pid/status" | xargs)"

read -r id verdict_count < <(find_largest_campaign)
"$programs/relaysim" farm cancel "$id" > /dev/null 2>&1
if [ "$ledger" = sqlite ]; then
    byte_count=$(stat -c %s "$data_directory/farm.sqlite")
else
    byte_count=$(psql -At "$ledger" -c "SELECT pg_total_relation_size('batches')")
fi
echo "$verdict_count verdicts, $((byte_count / verdict_count)) bytes each"
measure_command page curl -fs -H "$header" "$url/campaigns/$id"
measure_command history curl -fs -H "$header" "$url/api/history/$id"
measure_command "attach with a report" "$programs/relaysim" farm attach "$id" --report report.json
measure_command prune "$programs/relaysim" farm prune --older-than 0s --drop-passes
