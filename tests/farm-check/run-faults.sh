#!/usr/bin/env bash
# Runs a farm in network namespaces, injects faults under load, and checks the history. See docs/farm-check.md.
# shellcheck disable=SC2317  # The inject_* functions are called by name.
set -euo pipefail

if (($# < 4)) || [[ $1 != embedded && $1 != replicated ]]; then
    echo "Usage: run-faults.sh embedded|replicated NEW_OUTPUT_DIRECTORY FAULT[,FAULT]... RUN_ARGUMENT..." >&2
    exit 2
fi
# The kernel removes every process, link and mount when this script exits.
if (($$ != 1)); then
    exec unshare --net --pid --mount-proc --kill-child "$0" "$@"
fi

topology=$1
output_directory=$(realpath "$2")
IFS=, read -ra faults <<<"$3"
# The reference and the farm must run the same build, and the default of --pgo differs between them.
run_command=(relaysim run --no-pgo --message-format json --output-directory "$output_directory/local")
run_arguments=("${@:4}")
# Each line has the arguments of a further client.
mapfile -t other_runs < <(printf %s "${OTHER_RUN_ARGUMENTS:-}")
stack_script=$(realpath "$(dirname "$0")/../../deploy/replicated-stack.sh")
faulty_runner=$(realpath "$(dirname "$0")/faulty-runner.sh")
readonly SUBNET=192.0.2
# The --runner of each additional worker, by host.
runners=()
[[ -z ${MIXED_WORKERS:-} ]] || runners=(
    [35]="qemu-x86_64 -cpu Nehalem" [36]="qemu-x86_64 -cpu max" [37]=false
    [38]="'$faulty_runner' '.spec += {test: \"relaysim-canary\", parameters: {}}'"
)
# Each of the first four hosts then runs a quarter of these workers in the load generator.
load_worker_count=${LOAD_WORKER_COUNT:-0}
# The generator repeats the executions of 16 seeds. With this runner, each of its processes has the same 16.
load_runner="'$faulty_runner' '.spec.seed %= 16'"
readonly WORKERS=(31 32 33 34 "${!runners[@]}")
readonly MEMBER_LIST=$SUBNET.10,$SUBNET.11,$SUBNET.12
# A host is named by the last byte of its address.
members=() coordinators=(21)
[[ $topology == embedded ]] || members=(10 11 12) coordinators=(21 22)
export RELAYSIM_TOKEN=token-of-the-fault-run RELAYSIM_STACK_PASSWORD=passwordOfTheFaultRun RELAYSIM_FARM=''
export RELAYSIM_PLAIN_HTTP=1

log_event() {
    echo "$(date +%s) $*" | tee --append events.log >&2
}

choose_random() {
    shuf --head-count 1 --echo "$@"
}

create_host() {
    ip netns add "host-$1"
    ip link add "link-$1" master switch up type veth peer name eth0 netns "host-$1"
    ip -netns "host-$1" address add "$SUBNET.$1/24" dev eth0
    ip -netns "host-$1" link set eth0 up
    ip -netns "host-$1" link set lo up
    mount --mkdir --types tmpfs --options size=4g,mode=755 disk "$(format_disk_path "$1")"
}

format_disk_path() {
    echo "$output_directory/disks/member-$(($1 - 10))"
}

start_host() {
    local disk command
    disk=$(format_disk_path "$1")
    case $1 in
        1?) command=("$stack_script" run --members "$MEMBER_LIST" --index $(($1 - 10)) --data-directory "${disk%/*}") ;;
        2?) command=(relaysim farm coordinator --listen "$SUBNET.$1:7400" --plain-http --data-directory "$disk" --lease-duration 6s) ;;
        3?) command=(env "TMPDIR=$disk" relaysim farm worker --jobs $(($1 <= 32 ? ${MAX_JOB_COUNT:-1} : 1)) --name "worker-$1") ;;
    esac
    if ((load_worker_count > 0)) && [[ $1 == 3[1-4] ]]; then
        command=(env "TMPDIR=$disk" nice load --farm "$RELAYSIM_FARM" --worker-count $((load_worker_count / 4))
            --runner "$load_runner" --interval-count 1000000)
    fi
    [[ ! -v runners[$1] ]] || command+=(--runner "${runners[$1]}")
    # The loop replaces systemd's Restart=always.
    (ip netns exec "host-$1" sh -c 'while true; do "$@"; sleep 1; done' sh "${command[@]}" &>>"host-$1.log" &)
}

# Sends signal $1 to every process of host $2. The repetition reaches processes that were forked meanwhile.
signal_host() {
    for _ in 1 2 3; do
        ip netns pids "host-$2" | xargs --no-run-if-empty kill "-$1" 2>/dev/null || true
    done
}

# Adds or deletes ($1) a route that drops what host $2 sends to host $3.
change_blackhole() {
    [[ $2 == "$3" ]] || ip -netns "host-$2" route "$1" blackhole "$SUBNET.$3"
}

# Prints the member with the Patroni role $1, once there is one.
find_member() {
    local host
    while true; do
        for host in "${members[@]}"; do
            if curl --silent --fail --max-time 1 --insecure --output /dev/null "https://$SUBNET.$host:7413/$1"; then
                echo "$host"
                return
            fi
        done
        sleep 1
    done
}

# Prints the host that got the last job of a diagnosis, once there is one.
find_planner() {
    local index
    until index=$(grep '"shard_count":0' history.jsonl | tail --lines 1 | jq .response.request_index); do
        sleep 1
    done
    sed --quiet "$((index + 1)){p;q}" history.jsonl | jq --raw-output '.request.body.worker.name[7:9]'
}

resolve_target() {
    case $1 in
        worker) choose_random "${WORKERS[@]}" ;;
        planner) find_planner ;;
        coordinator) choose_random "${coordinators[@]}" ;;
        primary | synchronous) find_member "$1" ;;
        *) echo "error: unknown target $1" >&2 && exit 2 ;;
    esac
}

# Each fault takes a host and a duration in seconds.
inject_kill() {
    signal_host KILL "$1"
    sleep "$2"
    start_host "$1"
}

inject_kill_stack() {
    local member
    for member in "${members[@]}"; do signal_host KILL "$member"; done
    for member in "${members[@]}"; do [[ $member == "$1" ]] || start_host "$member"; done
    inject_kill "$@"
}

inject_pause() {
    signal_host STOP "$1"
    sleep "$2"
    signal_host CONT "$1"
}

inject_pause_healthy_workers() {
    local host
    for host in "${WORKERS[@]:0:6}"; do signal_host STOP "$host"; done
    sleep "$2"
    for host in "${WORKERS[@]:0:6}"; do signal_host CONT "$host"; done
}

inject_isolate() {
    ip link set "link-$1" nomaster
    sleep "$2"
    ip link set "link-$1" master switch
}

inject_inbound_partition() {
    local member
    for member in "${members[@]}"; do change_blackhole add "$member" "$1"; done
    sleep "$2"
    for member in "${members[@]}"; do change_blackhole delete "$member" "$1"; done
}

inject_partition() {
    local member
    for member in "${members[@]}"; do change_blackhole add "$1" "$member"; done
    inject_inbound_partition "$@"
    for member in "${members[@]}"; do change_blackhole delete "$1" "$member"; done
}

# PostgreSQL's crash recovery makes commits visible that no standby has received.
inject_partition_and_crash() {
    local postmaster_id child_id
    postmaster_id=$(head --lines 1 "$(format_disk_path "$1")/postgresql/data/postmaster.pid")
    child_id=$(pgrep --parent "$postmaster_id" --oldest)
    (sleep 1 && kill -KILL "$child_id") &
    inject_partition "$@"
}

inject_fill() {
    local disk
    disk=$(format_disk_path "$1")
    mount --options "remount,size=$(($(df --output=used "$disk" | tail --lines 1) + 1024))k" "$disk"
    cat /dev/zero >"$disk/filler" 2>/dev/null || true
    sleep "$2"
    rm "$disk/filler"
    mount --options remount,size=4g "$disk"
}

inject_prune() {
    local deadline=$((SECONDS + $2))
    while ((SECONDS < deadline)); do
        relaysim farm prune --older-than "${3:-0s}" "${@:4}" &>>prune.log || log_event "VIOLATION: farm prune exited with $?"
        sleep 0.2
    done
}

# The age lets a client read its campaign, even after an outage.
inject_prune_failures() {
    inject_prune "$@" 30s --include-failures
}

inject_destroy() {
    signal_host KILL "$1"
    sleep "$2"
    find "$(format_disk_path "$1")" -mindepth 1 -delete
    start_host "$1"
}

inject_rollback() {
    local disk
    disk=$(format_disk_path "$1")
    signal_host STOP "$1"
    tar --create --file snapshot.tar --directory "$disk" .
    signal_host CONT "$1"
    sleep "$2"
    signal_host KILL "$1"
    find "$disk" -mindepth 1 -delete
    tar --extract --file snapshot.tar --directory "$disk"
    start_host "$1"
}

# Waits until the stack tolerates another fault, and clients have printed further verdicts.
wait_for_recovery() {
    local line_count deadline=$((SECONDS + 300))
    [[ $topology == embedded ]] || "$stack_script" wait --members "$MEMBER_LIST"
    # The leases of the load generator need this time to reach their full size again.
    ((load_worker_count == 0)) || sleep 10
    line_count=$(cat client-*.jsonl | wc --lines)
    while (($(cat client-*.jsonl | wc --lines) < line_count + 20)); do
        ((SECONDS < deadline)) || { log_event "VIOLATION: no progress for 300 s" && exit 1; }
        sleep 1
    done
}

run_client() {
    local index=0 exit_code name
    while [[ ! -e stop ]]; do
        index=$((index + 1)) exit_code=0
        name=client-$1-$index.jsonl
        "${run_command[@]}" "${@:2}" --fresh --farm "${RELAYSIM_FARM//,//clients/$name,}/clients/$name" \
            >"$name" 2>>"client-$1.log" || exit_code=$?
        echo "$exit_code" >"$name.exit-code"
    done
}

# A cause gets only one diagnosis, so the failures of the reference keep one active during each fault.
upload_failures() {
    local path url deadline
    for path in local/failures/*.bundle; do
        [[ -e $path && ! -e stop ]] || break
        url=$(relaysim farm upload "$path" 2>>upload.log | grep --only-matching 'http://.*/diagnoses/[0-9]*') ||
            { log_event "VIOLATION: farm upload $path printed no URL" && break; }
        deadline=$((SECONDS + 600))
        until [[ $(curl --silent --max-time 10 --oauth2-bearer "$RELAYSIM_TOKEN" "${url/diagnoses/api/diagnoses}") =~ \"state\":\"(complete|failed) ]]; do
            ((SECONDS < deadline)) || { log_event "VIOLATION: $url is active for 600 s" && return; }
            sleep 0.5
        done
    done
}

# Keeps the load generator busy. A client without JSON output reads only the failures and the totals.
run_load_client() {
    local arguments
    read -ra arguments <<<"$LOAD_RUN_ARGUMENTS"
    while [[ ! -e stop ]]; do
        relaysim run "${arguments[@]}" --output-directory local --fresh --farm "$RELAYSIM_FARM" &>>load-client.log ||
            log_event "VIOLATION: a campaign of LOAD_RUN_ARGUMENTS exited with $?"
    done
}

append_reference() {
    "${run_command[@]}" "$@" --jobs 4 >>"$output_directory/reference.jsonl" || (($? == 1 || $? == 4)) || exit 2
}

mkdir "$output_directory"
if ((load_worker_count > 0)); then
    ulimit -n 20000
    # A bundle has the seed of its verdict, but the trace of one of the 16.
    check_options=(--max-replay-count 0)
else
    append_reference "${run_arguments[@]}"
    for line in "${other_runs[@]}"; do
        read -ra arguments <<<"$line"
        append_reference "${arguments[@]}"
    done
    check_options=(--reference reference.jsonl)
fi
cd "$output_directory"

mount --mkdir --types tmpfs namespaces /run/netns
ip link set lo up
ip link add switch up type bridge
ip address add "$SUBNET.1/24" dev switch
# Without a fixed address, a bridge takes that of one of its ports, which inject_isolate removes.
ip link set switch address 02:00:00:00:00:01
routes=()
for host in "${coordinators[@]}"; do
    routes+=("$SUBNET.1:74$host=http://$SUBNET.$host:7400")
    RELAYSIM_FARM+=${RELAYSIM_FARM:+,}http://$SUBNET.1:74$host
done
relaysim-farm-check record --history history.jsonl --fault-probability 0.01 "${routes[@]}" &
proxy_id=$!
for host in "${members[@]}"; do
    create_host "$host"
    start_host "$host"
done
if [[ $topology == replicated ]]; then
    "$stack_script" wait --members "$MEMBER_LIST"
    mapfile -t variables < <("$stack_script" environment --members "$MEMBER_LIST")
    export "${variables[@]}"
fi
for host in "${coordinators[@]}" "${WORKERS[@]}"; do
    create_host "$host"
    start_host "$host"
done

client_ids=()
for name in a b; do
    touch "client-$name-1.jsonl"
    run_client "$name" "${run_arguments[@]}" &
    client_ids+=($!)
done
for index in "${!other_runs[@]}"; do
    read -ra arguments <<<"${other_runs[index]}"
    run_client "other$index" "${arguments[@]}" &
    client_ids+=($!)
done
if ((load_worker_count > 0)); then
    run_load_client &
else
    upload_failures &
fi
client_ids+=($!)
while true; do
    relaysim farm list --limit 4 &>/dev/null || true
    sleep 0.5
done &

wait_for_recovery
for fault in "${faults[@]}"; do
    IFS=: read -r kind target duration <<<"$fault"
    host=$(resolve_target "$target")
    log_event "$fault on host $host"
    "inject_$kind" "$host" "$duration"
    wait_for_recovery
done
log_event "the faults have ended"
touch stop
wait "${client_ids[@]}"
log_event "the proxy has used $(ps -o times= -p "$proxy_id" | xargs) s of CPU time"

# The polls of 1,000 idle workers would slow down the check.
((load_worker_count == 0)) || for host in "${WORKERS[@]}"; do signal_host KILL "$host"; done

# A restart empties the coordinator's cache, so the build is read from the store.
inject_kill 21 1
RELAYSIM_FARM=http://$SUBNET.21:7400
until relaysim farm list &>/dev/null; do sleep 1; done
time relaysim-farm-check check --history history.jsonl --farm "$RELAYSIM_FARM" \
    "${check_options[@]}" --faulty-worker worker-38 client-*.jsonl | tee check.log
! grep VIOLATION events.log
