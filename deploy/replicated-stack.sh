#!/usr/bin/env bash
# Runs one member of a farm's replicated ledger, which also holds the builds and bundles. See docs/deployment.md.
#
# Invariants:
# - Any disk may be an old copy. A member that starts is therefore elected only after it has caught up with a primary, or
#   if it has the latest log of all members that are not declared lost. Two members have each confirmed commit, so one may
#   be missing if all others have run since they last caught up.
# - Each log comparison starts a term with a unique ID, which supersedes the logs up to its winner's and those of the members
#   that it excluded. Other logs have diverged from it, and only the operator can choose between them.
# - No database is rewound or deleted in place. One that cannot follow the primary is kept until its replacement has caught up.
# - Patroni and etcd are killed after PROBE_TIMEOUT_SECONDS without a quorum, and an etcd that has lost its state waits
#   longer than that before it starts a new cluster. No process carries the state of one cluster into the next.
set -euo pipefail
export LC_ALL=C
# The members connect to each other directly.
unset {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY "${!ETCDCTL_@}"
# These would give a standby the password that authorize_replication withholds.
unset PGPASSWORD PGSERVICE

print_usage() {
    cat <<'USAGE'
Usage: replicated-stack.sh run|wait|environment|declare-lost --members HOST[:PORT],... [OPTION]...

  run           Run etcd, and Patroni with PostgreSQL, in the foreground, and restart any that exits
  wait          Wait until the stack tolerates the loss of any member
  environment   Print the variables that a coordinator needs
  declare-lost  Let the other members elect a primary without this one, and accept the loss of what only it has

  --members LIST              Three or more members, in the same order everywhere. Each uses four ports,
                              starting at PORT [default: 7410]
  --index N                   run, declare-lost: the member's index in LIST, from 0
  --data-directory DIRECTORY  run: the same absolute path on every member, which uses DIRECTORY/member-N
  --bind-address IP           run: the address to listen on [default: the address of this member's HOST]
  --program-path DIRECTORIES  Searched before PATH for etcd, etcdctl, patroni and postgres
  --user NAME                 run: the account for PostgreSQL when started as root [default: postgres]

RELAYSIM_STACK_PASSWORD must have the same 16 or more letters and digits everywhere.
USAGE
}

# A log on a full disk must not stop the caller.
log_message() {
    echo "$1" 1>&2 || true
}

exit_with_error() {
    log_message "error: $1"
    exit 2
}

require_programs() {
    local program
    for program in "$@"; do
        command -v "$program" >/dev/null || exit_with_error "$program is not in --program-path or PATH"
    done
}

readonly ETCD_CLIENT_OFFSET=0 ETCD_PEER_OFFSET=1 POSTGRESQL_OFFSET=2 PATRONI_OFFSET=3
readonly MIN_FREE_MIB=32 MAX_POSITION=FFFFFFFF:FFFFFFFFFFFFFFFF
# Earlier releases can promote a standby that lacks confirmed commits, or act on stale data of etcd. Later series are untested.
readonly MIN_PATRONI_VERSION=4.1.6 MAX_PATRONI_VERSION=4.1.999
readonly PROBE_TIMEOUT_SECONDS=20 COLD_START_DELAY_SECONDS=23
readonly LEADER_KEY=/service/relaysim/leader SYNC_KEY=/service/relaysim/sync SETTINGS_KEY=/service/relaysim/config
readonly SYSTEM_ID_KEY=/service/relaysim/initialize
readonly POSITION_PREFIX=/relaysim/commit-lsn UPGRADE_PREFIX=/relaysim/upgraded NO_MEMBER=none
# Exists for PROBE_TIMEOUT_SECONDS after a log comparison, while the winner starts Patroni.
readonly ELECTION_KEY=/relaysim/election
# A commit waits for two standbys, or for one if only one streams. No other is promoted.
# What such a standby lacks is unconfirmed, so no lag may keep it from being promoted.
readonly PATRONI_SETTINGS='{
    "ttl": 20, "loop_wait": 2, "retry_timeout": 8, "primary_start_timeout": 30,
    "synchronous_mode": true, "synchronous_node_count": 2,
    "maximum_lag_on_failover": 1000000000000000,
    "postgresql": {
        "parameters": {
            "max_connections": 300, "max_slot_wal_keep_size": "2GB", "wal_keep_size": "2GB", "wal_sender_timeout": "10s"
        }
    }
}'
# Without a standby, Patroni's strict mode sets synchronous_standby_names to *, which any replication client satisfies.
# Outside that mode it removes the setting, so commits wait for this name.
readonly POSTGRESQL_DEFAULTS="synchronous_standby_names = 'no_synchronous_standby'"
# A member that has caught up writes a random ID to both files, and extends them once a second. The second is only in memory,
# so a restored marker has another ID or is shorter. pg_basebackup copies no file with the prefix pgsql_tmp.
readonly MARKER_PATH=pg_wal/pgsql_tmp.caught-up EXPECTED_MARKER_PATH=/dev/fd/8
# A diverged standby reports its own position to the primary, and so would confirm commits that it lacks. The replication
# password's path is in each process's working directory, so PostgreSQL reads the file of authorize_replication, not Patroni's.
readonly PASSWORD_FILE_NAME=pgsql_tmp.pgpass

# Prints HOST:PORT for member index $1 and port offset $2.
format_address() {
    echo "${hosts[$1]}:$((ports[$1] + $2))"
}

format_bind_address() {
    echo "$bind_address:$((ports[index] + $1))"
}

# Prints template $2 for each member, with INDEX and ADDRESS (port offset $1) replaced, separated by commas.
format_member_list() {
    local member_index text
    for member_index in "${!hosts[@]}"; do
        text=${2//INDEX/$member_index}
        echo "${text//ADDRESS/$(format_address "$member_index" "$1")}"
    done | paste --serial --delimiters ,
}

# Writes ca.pem, certificate.pem and key.pem to tls_directory. The key is derived from the password, so every member has
# the same certificate authority. The fixed dates make the certificates independent of the members' clocks.
create_credentials() (
    local host alternative_names='' key_hex
    for host in "${hosts[@]}" ${bind_address:+"$bind_address"}; do
        [[ $host =~ ^[0-9.]+$ ]] && alternative_names+=,IP:$host || alternative_names+=,DNS:${host%.}
    done
    cd "$tls_directory"
    # The prefix is the PKCS #8 header of an Ed25519 key, from RFC 8410.
    key_hex=$(openssl passwd -6 -salt "rounds=100000\$relaysim" -stdin <<<"$password" | sha256sum | cut --characters 1-64)
    basenc --decode --base16 <<<"302E020100300506032B657004220420${key_hex^^}" | openssl pkey -inform DER -out key.pem
    : >index.txt
    cat >openssl.cnf <<CONFIGURATION
[req]
distinguished_name = subject
[subject]
commonName = supplied
[signing]
database = index.txt
serial = serial.txt
policy = subject
default_md = default
default_startdate = 20000101000000Z
default_enddate = 99991231235959Z
[ca]
basicConstraints = critical, CA:TRUE
keyUsage = keyCertSign
subjectKeyIdentifier = hash
[intermediate]
basicConstraints = critical, CA:TRUE
keyUsage = keyCertSign
subjectKeyIdentifier = hash
authorityKeyIdentifier = keyid:always
[certificate]
authorityKeyIdentifier = keyid:always
subjectAltName = ${alternative_names#,}
CONFIGURATION
    sign_certificate ca.pem ca key.pem -selfsign -keyfile key.pem
    sign_certificate certificate.pem certificate key.pem -cert ca.pem -keyfile key.pem
)

# Writes server.pem and server-key.pem. PostgreSQL's channel binding rejects a certificate with an Ed25519 signature.
create_server_credentials() (
    cd "$tls_directory"
    openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out server-key.pem
    sign_certificate intermediate.pem intermediate server-key.pem -cert ca.pem -keyfile key.pem
    sign_certificate server.pem certificate server-key.pem -cert intermediate.pem -keyfile server-key.pem
    cat intermediate.pem >>server.pem
)

# Writes certificate $1 with the extensions of section $2, for key $3. Further arguments select the issuer.
sign_certificate() {
    local output
    output=$(openssl req -new -config openssl.cnf -key "$3" -subj "/CN=relaysim-${1%.pem}" |
        openssl ca -batch -notext -config openssl.cnf -name signing -extensions "$2" -rand_serial \
            -in /dev/stdin -outdir . -out "$1" "${@:4}" 2>&1) || exit_with_error "cannot create $PWD/$1: $output"
}

# The arguments name further required programs.
create_temporary_credentials() {
    require_programs curl openssl "$@"
    tls_directory=$(mktemp --directory)
    trap 'rm --recursive "$tls_directory"' EXIT
    create_credentials
}

call_etcd() {
    local tls_options=(--cacert "$tls_directory/ca.pem" --cert "$tls_directory/certificate.pem" --key "$tls_directory/key.pem")
    [[ $etcd_scheme == https ]] || tls_options=()
    # `etcdctl txn` ignores --command-timeout.
    timeout --foreground 3 etcdctl --endpoints "$etcd_scheme://${etcd_addresses//,/,$etcd_scheme://}" "${tls_options[@]}" "$@"
}

# Requests path $2 from the Patroni at address $1. Further arguments go to curl.
call_patroni_at() {
    curl --silent --max-time 5 --cacert "$tls_directory/ca.pem" "${@:3}" "$patroni_scheme://$1/$2"
}

# $1 is a member's index.
call_patroni() {
    call_patroni_at "$(format_address "$1" $PATRONI_OFFSET)" "${@:2}"
}

call_local_patroni() {
    call_patroni_at "$(format_bind_address $PATRONI_OFFSET)" "$@"
}

# Prints the result of query $2 on the PostgreSQL at address $1. $3 is an optional connection parameter.
# With TLS, libpq fails if it cannot enter HOME.
run_query() {
    local parameters="sslmode=verify-ca&sslrootcert=$tls_directory/ca.pem"
    [[ $patroni_scheme == https ]] || parameters=sslmode=prefer
    HOME=$tls_directory PGPASSWORD=$password PGCONNECT_TIMEOUT=3 timeout 5 psql --no-psqlrc --no-align --tuples-only \
        "postgres://relaysim@$1/postgres?$parameters${3:+&$3}" --command "$2"
}

# Prints the seconds since the boot, which no step of the system time changes.
get_uptime() {
    local seconds
    IFS=. read -r seconds _ </proc/uptime
    echo "$seconds"
}

is_process_running() {
    [[ -d /proc/$1 ]]
}

# Waits for child process $1. Kills it once no call of function $2 that started in the last PROBE_TIMEOUT_SECONDS has
# succeeded. The calls run in another process, because a hung disk blocks them forever.
watch_process() {
    local start_time
    start_time=$(get_uptime)
    while is_process_running "$1"; do
        if (($(get_uptime) >= start_time + PROBE_TIMEOUT_SECONDS)); then
            kill -KILL "$1"
            log_message "$2 has not succeeded for $PROBE_TIMEOUT_SECONDS s"
            return 1
        fi
        while read -rt 0 && read -r; do start_time=$REPLY; done
        sleep 1
    done < <(
        while is_process_running "$1"; do
            start_time=$(get_uptime)
            if "$2" >/dev/null; then echo "$start_time"; fi
            sleep 1
        done
    )
    wait "$1"
}

# A read needs a quorum. A cluster without TLS counts only until every member is upgraded.
probe_quorum() {
    local keys
    keys=$(call_etcd get --prefix $UPGRADE_PREFIX --keys-only 2>/dev/null) &&
        [[ $etcd_scheme == https || $(wc --words <<<"$keys") -lt ${#hosts[@]} ]]
}

# Sets etcd_scheme to that of a cluster with a quorum. The previous release had no TLS, and wrote the file `generation`.
# Only a member with that file joins such a cluster.
find_quorum() {
    etcd_scheme=https
    if probe_quorum; then
        [[ -z $directory ]] || rm --force "$directory/generation"
        return 0
    fi
    etcd_scheme=http
    [[ -z $directory ]] || { [[ -e $directory/generation ]] && call_etcd put "$UPGRADE_PREFIX/$name" '' &>/dev/null; } &&
        probe_quorum && return
    etcd_scheme=https
    return 1
}

probe_local_etcd() {
    etcd_addresses=$(format_bind_address $ETCD_CLIENT_OFFSET) probe_quorum
}

probe_quorum_and_disk() {
    probe_quorum && echo | dd of="$directory/disk-probe" conv=notrunc,fsync status=none
}

# Requests URL $1 from an etcd. Further arguments go to curl. On the peer port, HTTP/2 selects gRPC.
read_etcd_url() {
    curl --silent --max-time 5 --http1.1 --cacert "$tls_directory/ca.pem" --cert "$tls_directory/certificate.pem" \
        --key "$tls_directory/key.pem" "${@:2}" "$1"
}

# Prints the smallest token of the clusters at the peer addresses $1... that have had no quorum yet. In those, no member has
# published a client URL. The previous release used etcd's default token.
find_pending_token() {
    local address
    for address in "$@"; do
        read_etcd_url "https://$address/members" --max-time 1 |
            jq --raw-output 'select(all(.clientURLs == null)) | .[0].name | values | split(".")[1] // "etcd-cluster"' 2>/dev/null &
    done | sort | sed --quiet 1p
}

# The disk may be an old copy that has forgotten its votes, so etcd always starts empty. It joins the other members' quorum
# under a new ID. If they have none for COLD_START_DELAY_SECONDS, it starts a new cluster.
# Each cluster has a new token, and therefore new IDs, so that etcd ignores a member of an earlier one that resumes from a pause.
# The members' names publish it. Members adopt the smallest pending token, and a lower index proposes one sooner.
run_etcd() {
    local token=etcd-cluster pending_token peer_addresses etcd_name=$name san_option=--peer-skip-client-san-verification
    local peer_url cluster_state=existing initial_cluster member_id deadline prefix tls_options=() process_id
    deadline=$(($(get_uptime) + COLD_START_DELAY_SECONDS))
    log_message "etcd starts a new cluster unless it finds a quorum within $COLD_START_DELAY_SECONDS s"
    until find_quorum; do
        sleep 1
        (($(get_uptime) < deadline)) || { cluster_state=new && break; }
    done
    rm --recursive --force "$directory/etcd"
    peer_url=$etcd_scheme://$(format_address "$index" $ETCD_PEER_OFFSET)
    for prefix in -- --peer-; do
        [[ $etcd_scheme == http ]] || tls_options+=("${prefix}client-cert-auth" "${prefix}trusted-ca-file=$tls_directory/ca.pem"
            "${prefix}cert-file=$tls_directory/certificate.pem" "${prefix}key-file=$tls_directory/key.pem")
    done
    if [[ $cluster_state == existing ]]; then
        member_id=$(call_etcd member list | awk -F ', ' -v url="$peer_url" '$4 == url { print $1 }')
        [[ -z $member_id ]] || call_etcd member remove "$member_id"
        initial_cluster=$(call_etcd member add "$name" --peer-urls "$peer_url" --write-out json |
            jq --raw-output --arg url "$peer_url" --arg name "$name" '[.members[].peerURLs[0]] | to_entries |
                map("\(if .value == $url then $name else .key end)=\(.value)") | join(",")')
    else
        IFS=, read -ra peer_addresses <<<"$(format_member_list $ETCD_PEER_OFFSET ADDRESS)"
        deadline=$(($(get_uptime) + 2 * index))
        until token=$(find_pending_token "${peer_addresses[@]}") && [[ -n $token ]]; do
            (($(get_uptime) < deadline)) || { token=relaysim-$(openssl rand -hex 16) && break; }
            sleep 0.2
        done
        etcd_name=$name.$token
        initial_cluster=$(format_member_list $ETCD_PEER_OFFSET "member-INDEX.$token=https://ADDRESS")
    fi
    # A peer's source address can differ from HOST. Before etcd 3.6, the option has only its experimental name.
    [[ $(etcd --help 2>&1) == *" $san_option"* ]] || san_option=--experimental-${san_option#--}
    # The strict check would refuse a member of five while another one is down.
    etcd --name "$etcd_name" --data-dir "$directory/etcd" --logger zap --log-level error --auto-compaction-retention 1h \
        --pre-vote --strict-reconfig-check=false "$san_option" "${tls_options[@]}" \
        --listen-client-urls "$etcd_scheme://$(format_bind_address $ETCD_CLIENT_OFFSET)" \
        --advertise-client-urls "$etcd_scheme://$(format_address "$index" $ETCD_CLIENT_OFFSET)" \
        --listen-peer-urls "$etcd_scheme://$(format_bind_address $ETCD_PEER_OFFSET)" --initial-advertise-peer-urls "$peer_url" \
        --initial-cluster "$initial_cluster" --initial-cluster-state "$cluster_state" --initial-cluster-token "$token" &
    process_id=$!
    # A shutdown transfers etcd's leadership, but does not end while a connection of a dead peer is open.
    trap 'kill $process_id; sleep 2; ! is_process_running $process_id || kill -KILL $process_id; exit 0' TERM INT
    # A new cluster has no state that could become stale before its first quorum.
    while [[ $cluster_state == new ]] && is_process_running $process_id && ! (find_quorum); do
        pending_token=$(find_pending_token "${peer_addresses[@]}")
        if [[ -n $pending_token && $pending_token < $token && -n $(find_pending_token "$(format_bind_address $ETCD_PEER_OFFSET)") ]]; then
            kill -KILL $process_id
            log_message "etcd restarts to join the new cluster $pending_token"
            return 1
        fi
        sleep 0.1
    done
    watch_process $process_id probe_local_etcd
}

# A new cluster has version 3.0, which Patroni cannot use, until all of its members have answered. Fails in that state,
# and removes the members that are down. They rejoin at their next start.
settle_etcd_version() {
    local version member_id peer_url
    version=$(read_etcd_url "$etcd_scheme://$(format_bind_address $ETCD_CLIENT_OFFSET)/version") || return
    [[ $version =~ \"etcdcluster\":\"(3\.0\.|not_decided) ]] || return 0
    call_etcd member list | awk -F ', ' '{ print $1, $4 }' | while read -r member_id peer_url; do
        read_etcd_url "$peer_url/version" >/dev/null || call_etcd member remove "$member_id"
    done
    return 1
}

# Sets leader, electable_members, sync_revision, elected_member, patroni_scheme and log_positions from one revision of etcd.
# Patroni and PostgreSQL require TLS once every member is upgraded.
# Patroni promotes only electable members. The primary adds a standby to them after it has caught up, and removes it
# before it stops waiting for it.
read_cluster_state() {
    local state positions
    state=$(call_etcd get --prefix / --write-out json 2>/dev/null | jq --raw-output --arg leader $LEADER_KEY \
        --arg sync $SYNC_KEY --arg prefix $POSITION_PREFIX --argjson count ${#hosts[@]} \
        --arg election $ELECTION_KEY --arg upgrade $UPGRADE_PREFIX '
        INDEX(.kvs[]? | .value |= (. // "" | @base64d); .key | @base64d) | [
            .[$leader].value,
            ([.[$sync].value // "{}" | fromjson | .leader, .sync_standby | strings] | join(",")),
            "\(.[$sync].mod_revision // 0)",
            .[$election].value,
            if all(.["\($upgrade)/member-\(range($count))"]; .) then "https" else "http" end,
            ([range($count) as $index | .["\($prefix)/member-\($index)"].value // "unknown"] | join(" "))
        ] | join(";")') || return
    IFS=';' read -r leader electable_members sync_revision elected_member patroni_scheme positions <<<"$state"
    read -ra log_positions <<<"$positions"
}

is_member_electable() {
    [[ ,$electable_members, == *,member-$1,* ]]
}

# Runs the etcd requests $3... atomically, and fails unless key $1 was last modified at revision $2. A missing key has 0.
update_etcd() {
    [[ $(printf '%s\n' "mod(\"$1\") = \"$2\"" '' "${@:3}" '' '' | call_etcd txn) == SUCCESS* ]]
}

# Starts the election without waiting for the key to expire.
delete_own_leader_key() {
    printf '%s\n' "value(\"$LEADER_KEY\") = \"$name\"" '' "del $LEADER_KEY" '' '' | call_etcd txn >/dev/null
}

read_control_field() {
    pg_controldata "$database_directory" | sed --quiet "/^WARNING/q1; s/^$1: *//p" | grep .
}

parse_lsn() {
    echo $((0x${1%/*} << 32 | 0x${1#*/}))
}

# Prints the position of the last record of timeline $1, or nothing if it has none from LSN $2. Fails after a read error.
find_last_record() {
    local segment_bytes segment_name segment_paths output
    segment_bytes=$(read_control_field 'Bytes per WAL segment') || return
    printf -v segment_name %08X%08X%08X "$1" "0x${2%/*}" $((0x${2#*/} / segment_bytes))
    [[ -e $database_directory/pg_wal/$segment_name ]] || return 0
    segment_paths=("$database_directory/pg_wal/${segment_name:0:8}"????????????????)
    # Without segment names, pg_waldump reads the segment size from any file, and fails if that one is preallocated.
    # It reports the end of the log as an error in a record.
    if ! output=$({ pg_waldump --path "$database_directory/pg_wal" --start "$2" "$segment_name" \
        "${segment_paths[-1]##*/}" | cut --bytes -200 | awk '/^rmgr: / { record = $0 } END { print record }'; } 2>&1) &&
        [[ ! $output =~ 'error in WAL record at'|'could not find a valid record after' ]]; then
        log_message "$output"
        return 1
    fi
    [[ ! $output =~ lsn:\ ([0-9A-F]+/[0-9A-F]+) ]] || printf '%08X:%016X\n' "$1" "$(parse_lsn "${BASH_REMATCH[1]}")"
}

# pg_basebackup writes backup_label first and pg_control last.
is_database_missing() {
    local paths
    [[ ! -s $database_directory/global/pg_control ]] || return
    paths=$(cd "$directory/postgresql" && find -L . -mindepth 1 -maxdepth 2 ! -path './data*' -prune -o -printf '/%P/\n') || return
    [[ $paths != */data/base/* || $paths == */data/backup_label/* ]]
}

# Prints TIMELINE:LSN of this disk's last record, in fixed width. Fails if that is unknown.
find_log_end() {
    local checkpoint_timeline timeline history_paths path_index start_lsn position
    checkpoint_timeline=$(read_control_field "Latest checkpoint's TimeLineID") || return
    # A standby receives a timeline's history file before the records that precede that timeline.
    history_paths=("$database_directory"/pg_wal/*.history)
    for ((path_index = ${#history_paths[@]} - 1; path_index >= 0; path_index--)); do
        [[ ${history_paths[path_index]} =~ ([0-9A-F]{8})\.history$ ]] || continue
        timeline=$((0x${BASH_REMATCH[1]}))
        ((timeline > checkpoint_timeline)) || break
        start_lsn=$(awk '/^[0-9]/ { lsn = $2 } END { print lsn }' "${history_paths[path_index]}" |
            grep --line-regexp --extended-regexp '[0-9A-F]+/[0-9A-F]+') || return
        position=$(find_last_record "$timeline" "$start_lsn") || return
        [[ -z $position ]] || { echo "$position" && return; }
    done
    start_lsn=$(read_control_field "Latest checkpoint's REDO location") || return
    position=$(find_last_record "$checkpoint_timeline" "$start_lsn") && [[ -n $position ]] && echo "$position"
}

# Prints history file $1 without the terms after its last timeline switch, which no promotion has started.
read_history() {
    [[ $1 == */00000001.history ]] || awk '{ text = text $0 "\n" } /^[0-9]/ { printf "%s", text; text = "" }' "$1"
}

# PostgreSQL creates no history file for timeline 1.
find_latest_history() {
    local paths=("$database_directory"/pg_wal/*.history)
    echo "${paths[-1]/\*/00000001}"
}

# Prints ,TERM for each term of the history on the standard input.
format_terms() {
    awk 'sub(/^# term-/, ",") { printf "%s", $0 }'
}

# Prints SYSTEM_ID[,TERM]...:TIMELINE:LSN of this disk's last record, or 0 without a database. Fails if that is unknown.
read_log_position() {
    local position system_id terms later_terms timeline lsn
    if is_database_missing; then
        echo 0
        return
    fi
    position=$(find_log_end) && system_id=$(read_control_field 'Database system identifier') &&
        terms=$(read_history "$database_directory/pg_wal/${position%:*}.history" | format_terms) &&
        later_terms=$(read_history "$(find_latest_history)" | format_terms) || return
    # The records of a winner's crash recovery are on the previous timeline, but belong to its term.
    if [[ $later_terms == "$terms",* ]]; then
        later_terms=${later_terms#"$terms",}
        IFS=. read -r timeline lsn _ <<<"$later_terms"
        [[ ! $position > $timeline:$lsn ]] || terms+=,${later_terms%%,*}
    fi
    echo "$system_id$terms:$position"
}

# Succeeds if the log at position $1 contains or supersedes the one at position $2, which is that of member index $3.
is_log_covered() {
    local terms=${2%%:*} later_terms timeline lsn excluded_indexes
    if [[ $1 == "$terms",* ]]; then
        later_terms=${1#"$terms",}
        IFS=. read -r timeline lsn _ _ excluded_indexes <<<"${later_terms%%[,:]*}"
        [[ ! $2 > $terms:$timeline:$lsn || .$excluded_indexes. == *.$3.* ]]
    else
        [[ $2 == 0 || ($1 == "$terms":* && ! $2 > $1) ]]
    fi
}

# Succeeds if the history on the standard input ends the timeline of position $1, TIMELINE:LSN, before that record.
is_after_timeline_switch() {
    local timeline lsn
    while read -r timeline lsn _; do
        [[ $timeline =~ ^[0-9]+$ ]] && ((timeline >= 0x${1%:*} && $(parse_lsn "$lsn") <= 0x${1#*:})) && return
    done
    return 1
}

# Appends a term to the history file, as a comment. The promotion copies it to the new timeline's file, which a standby
# receives before any record of that timeline. A term is TIMELINE.LSN.DATE.RANDOM[.EXCLUDED_INDEX]..., with the position of
# the last record. A crash recovery can move the fork far beyond that. The date is only for the operator.
start_term() {
    local path position term
    position=$(find_log_end)
    # An earlier release let a standby receive the history of a timeline that it cannot follow, which makes recovery fail.
    while path=$(find_latest_history) && [[ -e $path ]] && is_after_timeline_switch "$position" <"$path"; do
        rm "$path"
    done
    [[ -e $path ]] || touch "$path"
    term=${position/:/.}.$(date --utc +%Y%m%dT%H%M%SZ).$(openssl rand -hex 8)$excluded_indexes
    { cat "$path" && echo "# term-$term"; } >"$path.new"
    chown --reference "$database_directory/PG_VERSION" "$path" "$path.new"
    sync "$path.new"
    mv "$path.new" "$path"
    sync "${path%/*}"
}

# Prints SYSTEM_ID|HISTORY of the primary. Clients that wait for this standby can use up max_connections, which does not
# limit a replication connection.
read_primary_state() {
    run_query "$(format_address "${leader#member-}" $POSTGRESQL_OFFSET)" "
        SELECT system_identifier, pg_read_file('pg_wal/' || left(pg_walfile_name(pg_current_wal_lsn()), 8) || '.history', 0, 1 << 24, true)
        FROM pg_control_system()" replication=database
}

# Succeeds if this disk has a standby's database, whose log the primary with state $1 continues. Two promotions can choose
# the same timeline, which replication does not detect.
# A primary's database never counts. Patroni can append a checkpoint to its old timeline, and the new end of the log could
# then hide that an old disk lacks commits.
can_follow_history() {
    local history position
    [[ $(read_control_field 'Database cluster state') =~ ^(in archive|shut down in)\ recovery$ ]] &&
        history=$(read_history "$(find_latest_history)") && [[ ${1#*|} == "$history"* ]] && position=$(read_log_position) &&
        is_log_covered "${1%%|*}$(format_terms <<<"${1#*|}"):$MAX_POSITION" "$position" $NO_MEMBER &&
        ! is_after_timeline_switch "${position#*:}" <<<"${1#*|}"
}

# Requests a copy unless the primary's history continues this disk's.
compare_history_with_primary() {
    local system_id primary_state
    ! is_database_missing || return 0
    primary_state=$(read_primary_state) || return
    if system_id=$(read_control_field 'Database system identifier') && [[ $primary_state != "$system_id|"* ]]; then
        log_message "$leader has an unrelated database; this one stays in $database_directory.$system_id until you delete it"
        mv --backup=numbered --no-target-directory "$database_directory" "$database_directory.$system_id"
    elif ! can_follow_history "$primary_state"; then
        touch "$directory/needs-copy"
    fi
}

# Succeeds if the member has caught up with a primary since its start, and its database was not restored since.
is_disk_current() {
    local id expected_id
    [[ -e $database_directory/$MARKER_PATH && ! -e $database_directory/backup_label ]] &&
        read -r expected_id <$EXPECTED_MARKER_PATH && read -r id <"$database_directory/$MARKER_PATH" && [[ $id == "$expected_id" &&
        $(stat --dereference --format %s $EXPECTED_MARKER_PATH) -le $(stat --format %s "$database_directory/$MARKER_PATH") ]]
}

create_marker() {
    local id
    ! is_database_missing && id=$(openssl rand -hex 16) &&
        echo "$id" >"$database_directory/$MARKER_PATH" && echo "$id" >$EXPECTED_MARKER_PATH
}

# A relative size keeps a restored marker shorter than the expected one.
extend_marker() {
    if [[ -s $EXPECTED_MARKER_PATH ]] && truncate --no-create --size +1 "$database_directory/$MARKER_PATH"; then
        truncate --size +1 $EXPECTED_MARKER_PATH
    fi
}

# Kills Patroni, with process ID $1, if it could promote a restored database.
watch_marker() {
    while extend_marker && sleep 1; do
        if [[ ! -s $EXPECTED_MARKER_PATH ]] || is_disk_current; then
            continue
        elif read_cluster_state && ! is_member_electable "$index"; then
            : >$EXPECTED_MARKER_PATH
            rm --force "$database_directory/$PASSWORD_FILE_NAME" || break
        else
            break
        fi
    done
    kill -KILL "$1"
    log_message "$database_directory was replaced or cannot be read, so $name must catch up again"
}

# Prints + for a current disk.
get_position_suffix() {
    ! is_disk_current || echo +
}

# Succeeds if own_position covers those of all members, and sets excluded_indexes. One member can be ignored if the others'
# positions end in +: at once if it has none, and otherwise from the uptime $1, since it may be unable to start.
has_latest_log() {
    local member_index position blocking_members='' blocking_index current_count=0
    excluded_indexes=''
    for member_index in "${!hosts[@]}"; do
        position=${log_positions[member_index]}
        if [[ $position =~ ^(0|[0-9]+(,[[:alnum:].]+)*:[0-9A-F]{8}:[0-9A-F]{16})\+?$ ]]; then
            if is_log_covered "$own_position" "${position%+}" "$member_index"; then
                [[ $position != *:*+ ]] || current_count=$((current_count + 1))
                continue
            fi
            is_log_covered "${position%+}" "$own_position" "$index" ||
                log_message "the logs of $name and member-$member_index have diverged; run declare-lost for the one to discard"
        fi
        excluded_indexes+=.$member_index
        [[ $position == lost ]] || blocking_members+=", member-$member_index: ${position/,*,/,...,}" blocking_index=$member_index
    done
    [[ -n $blocking_members ]] || return 0
    # A member that has just been elected has no position either.
    [[ $current_count -eq $((${#hosts[@]} - 1)) && -z $elected_member ]] &&
        [[ ${log_positions[blocking_index]} == unknown || $(get_uptime) -ge $1 ]] &&
        ! call_patroni "$blocking_index" patroni >/dev/null && return
    log_message "PostgreSQL waits for a primary, or for every member's log position; $name: ${own_position/,*,/,...,}$blocking_members"
    return 1
}

can_follow_primary() {
    [[ $leader == member-* && $electable_members, == "$leader",* ]] && ! is_member_electable "$index" &&
        call_patroni "${leader#member-}" primary --fail >/dev/null
}

# A new etcd cluster has forgotten an upgrade, so a member that has seen its end also marks the absent members.
publish_upgrade() {
    local indexes=("$index")
    [[ ! -e $directory/upgraded ]] || indexes=("${!hosts[@]}")
    printf '\n%s\n\n\n' "$(printf "put $UPGRADE_PREFIX/member-%s true\n" "${indexes[@]}")" | call_etcd txn >/dev/null
}

# Returns once PostgreSQL can start although its disk may be old: either it cannot be elected before it has caught up with
# a primary, or it has the latest log of all members. A position stays published only while its PostgreSQL is stopped.
wait_for_role() {
    local own_position is_published='' system_id_request lease_id deadline=0
    while true; do
        if ! find_quorum || ! publish_upgrade || ! read_cluster_state; then
            log_message 'PostgreSQL waits for a quorum of etcd'
        elif ((sync_revision == 0)); then
            # In a new cluster, these keys stop a Patroni that resumes from a pause before watch_process does.
            update_etcd $SYNC_KEY 0 "put $SYNC_KEY {\"leader\":\"$NO_MEMBER\"}" "put $LEADER_KEY $NO_MEMBER" && continue
        elif [[ $leader == "$name" ]]; then
            delete_own_leader_key && continue
        elif can_follow_primary; then
            check_free_space && compare_history_with_primary && call_etcd del "$POSITION_PREFIX/$name" >/dev/null && return
        elif [[ $leader == member-* ]]; then
            log_message "PostgreSQL waits until $leader is the primary, and $name cannot be elected"
        elif [[ ${log_positions[index]} == lost && -n $is_published ]]; then
            log_message "$name is declared lost, so PostgreSQL waits for a primary"
        elif ! own_position=$(read_log_position); then
            log_message "cannot read the log position of $database_directory; PostgreSQL waits for a primary"
        elif [[ -z $is_published || ${log_positions[index]} != "$own_position$(get_position_suffix)" ]]; then
            deadline=$(($(get_uptime) + PROBE_TIMEOUT_SECONDS / 2))
            call_etcd put "$POSITION_PREFIX/$name" "$own_position$(get_position_suffix)" >/dev/null && is_published=true && continue
        elif has_latest_log "$deadline" && check_free_space && settle_etcd_version; then
            # Patroni refuses a database with another identifier than this key's, and creates one only without the key.
            system_id_request="put $SYSTEM_ID_KEY ${own_position%%[,:]*}"
            [[ $own_position != 0 ]] || system_id_request="del $SYSTEM_ID_KEY"
            lease_id=$(call_etcd lease grant $PROBE_TIMEOUT_SECONDS | cut --delimiter ' ' --fields 2) &&
                update_etcd $SYNC_KEY "$sync_revision" "put $SYNC_KEY {\"leader\":\"$name\"}" "del $LEADER_KEY" \
                    "del $POSITION_PREFIX/$name" "put --lease $lease_id $ELECTION_KEY $name" "$system_id_request" && return
        fi
        sleep 2
    done
}

# Succeeds if Patroni can promote nobody, because every electable member waits in wait_for_role or is declared lost.
is_log_comparison_pending() {
    local member_index
    [[ $leader != member-* ]] || return
    for member_index in "${!hosts[@]}"; do
        ! is_member_electable "$member_index" || [[ ${log_positions[member_index]} != unknown ]] || return
    done
}

check_free_space() {
    (($(df --block-size 1M --output=avail "$directory" | tail --lines 1) < MIN_FREE_MIB)) || return 0
    log_message "PostgreSQL needs $MIN_FREE_MIB MiB of free space in $directory"
    return 1
}

# Succeeds if synchronous_standby_names differs from the standbys that stream.
has_stale_standby_names() {
    [[ $(run_query "$(format_bind_address $POSTGRESQL_OFFSET)" "
        SELECT count(*) FILTER (WHERE sync_state = 'sync') < greatest(least(count(*), 2),
            (SELECT count(*) FROM regexp_matches(current_setting('synchronous_standby_names'), 'member-', 'g')))
            OR count(*) > 0 AND current_setting('synchronous_standby_names') = '*'
        FROM pg_stat_replication WHERE state = 'streaming' AND application_name LIKE 'member-%'") == t ]]
}

# Prints the replay position of a standby that runs and reaches the primary, but receives nothing from it.
get_stalled_position() {
    local leader_index=${leader#member-}
    can_follow_primary &&
        pg_isready --quiet --host "${hosts[leader_index]}" --port $((ports[leader_index] + POSTGRESQL_OFFSET)) &&
        call_patroni "$leader_index" patroni | jq --exit-status --arg name "$name" \
            'all(.replication[]?; .application_name != $name or .state == "startup")' >/dev/null &&
        call_local_patroni patroni | jq --exit-status .xlog.replayed_location
}

# Gives PostgreSQL the password for the leader alone, once that is a primary which continues this disk's log. Fails if the
# member must restart instead.
authorize_replication() {
    local path=$database_directory/$PASSWORD_FILE_NAME entry primary_state receiver_status
    [[ $leader == member-* ]] || return 0
    # Patroni converts host names to lower case.
    entry=$(format_address "${leader#member-}" $POSTGRESQL_OFFSET)
    entry="${entry,,}:*:replicator:$password"
    [[ ! -r $path || $(<"$path") != "$entry" ]] || return 0
    rm --force "$path" || return
    # A copy has a primary's pg_control until its first start.
    [[ $leader != "$name" ]] && ! is_database_missing && [[ ! -e $database_directory/backup_label ]] &&
        primary_state=$(read_primary_state 2>/dev/null) || return 0
    receiver_status=$(run_query "$(format_bind_address $POSTGRESQL_OFFSET)" 'SELECT status FROM pg_stat_wal_receiver' 2>&1) ||
        (($? != 124)) || return 0
    can_follow_history "$primary_state" || return
    # A connection to the previous primary can still extend the log. A standby that refuses queries may need the log to start.
    [[ $receiver_status == streaming || $receiver_status == *'timeout expired'* ]] ||
        install --mode 600 --owner "$(stat --format %u "$database_directory/PG_VERSION")" /dev/stdin "$path" <<<"$entry"
}

# Succeeds if this standby has the log up to target_lsn, and advances that to the primary's position. With more than three
# members, some standbys never become electable.
has_reached_target() {
    [[ $leader == member-* ]] || return
    # The primary's pg_stat_replication can still list the connection of this member's previous disk.
    [[ -n $target_lsn && $(run_query "$(format_bind_address $POSTGRESQL_OFFSET)" \
        "SELECT flushed_lsn >= '$target_lsn' FROM pg_stat_wal_receiver WHERE status = 'streaming'" 2>/dev/null) == t ]] && return
    target_lsn=$(run_query "$(format_address "${leader#member-}" $POSTGRESQL_OFFSET)" 'SELECT pg_current_wal_flush_lsn()')
    return 1
}

# Handles the states that Patroni, with process ID $1, does not leave by itself.
monitor_patroni() {
    local stale_names_count=0 stall_count=0 position last_position='' initial_scheme=$patroni_scheme target_lsn=''
    local initial_leader=$leader
    while sleep 2 && check_free_space; do
        read_cluster_state || continue
        authorize_replication || break
        if [[ -s $EXPECTED_MARKER_PATH ]]; then
            [[ ! -e $database_directory.old ]] || ! is_disk_current || remove_previous_database
        elif { is_member_electable "$index" || has_reached_target; } && create_marker; then
            target_lsn=''
            log_message "$name has caught up"
        fi
        if [[ -z $leader && $electable_members != *,* ]] && ! is_member_electable "$index"; then
            # The primary was lost while it had no synchronous standby.
            break
        fi
        # pg_basebackup has no timeout for a primary that has lost power.
        [[ $initial_leader != member-* || $leader == "$initial_leader" ]] || ! is_database_missing || break
        [[ $patroni_scheme == "$initial_scheme" ]] || break
        ! is_log_comparison_pending || break
        # A member that was declared lost while it was cut off must not count as lost in a later comparison.
        [[ ${log_positions[index]} == unknown ]] || break
        # Patroni repeats a failed write of postgresql.conf only after SIGHUP.
        if [[ $leader == "$name" ]] && has_stale_standby_names; then
            ((++stale_names_count % 3)) || kill -HUP "$1"
        else
            stale_names_count=0
        fi
        # The primary has removed the log that this standby needs.
        if position=$(get_stalled_position) && [[ $position == "$last_position" ]]; then
            ((++stall_count < 15)) || { touch "$directory/needs-copy" && break; }
        else
            stall_count=0 last_position=$position
        fi
    done
    kill "$1"
}

# Without pg_control, a partly deleted database is never restored.
remove_previous_database() {
    rm --recursive --force "$database_directory.old/global/pg_control" "$database_directory.old"
}

# Reverts a copy that PostgreSQL has never started, since the previous database may have the only copy of a confirmed commit.
restore_previous_database() {
    if [[ -s $database_directory.old/global/pg_control ]] && { [[ -e $database_directory/backup_label ]] || is_database_missing; }; then
        touch "$directory/needs-copy"
        # An interrupted deletion must leave a database that counts as missing.
        rm --recursive --force "$database_directory"/{base,global/pg_control} "$database_directory"
        mv "$database_directory.old" "$database_directory"
    fi
}

# Patroni copies the primary's database only into an empty directory.
prepare_database_directory() {
    local base_settings='shared_buffers = 128MB'
    if is_database_missing; then
        rm --recursive --force "$database_directory"
    elif [[ $leader == member-* && (-e $directory/needs-copy || -e $database_directory/backup_label) ]]; then
        # PostgreSQL renames backup_label at its first start. Before that, a power loss can truncate any file.
        log_message "$database_directory cannot catch up, so the primary's database is copied"
        remove_previous_database
        mv "$database_directory" "$database_directory.old"
    elif [[ $leader != member-* ]]; then
        start_term
    fi
    rm --force "$directory/needs-copy" "$database_directory/$PASSWORD_FILE_NAME"
    is_disk_current || : >$EXPECTED_MARKER_PATH
    # Patroni includes this file instead of the one that an earlier release kept from initdb.
    [[ ! -e $database_directory/postgresql.base.conf ]] || base_settings=$(<"$database_directory/postgresql.base.conf")
    printf '%s\n' "$base_settings" "$POSTGRESQL_DEFAULTS" |
        install --mode 644 /dev/stdin "$directory/defaults.conf"
}

# Patroni reads these settings from etcd. It keeps a copy on the disk, from which a new cluster takes any others.
publish_settings() {
    local response published_settings settings
    response=$(call_etcd get $SETTINGS_KEY --write-out json)
    published_settings=$(jq --raw-output '.kvs[]?.value | @base64d' <<<"$response")
    settings=$published_settings
    if [[ -z $settings && -e $database_directory/patroni.dynamic.json ]]; then
        settings=$(<"$database_directory/patroni.dynamic.json")
    fi
    # A member that is not upgraded lacks POSTGRESQL_DEFAULTS, and so needs the strict mode.
    settings=$(jq --compact-output --arg old "$settings" --arg scheme "$patroni_scheme" \
        '(($old | fromjson?) // {}) * . | .synchronous_mode_strict = ($scheme == "http")' <<<"$PATRONI_SETTINGS")
    [[ $settings == "$published_settings" ]] || update_etcd $SETTINGS_KEY \
        "$(jq '.kvs[0].mod_revision // 0' <<<"$response")" "put $SETTINGS_KEY $(jq tojson <<<"$settings")"
}

# PostgreSQL leaves Patroni's process group, and an old disk has a wrong postmaster.pid.
kill_postgresql() {
    local path
    while read -r path; do
        path=${path%/comm}
        if [[ $path/cwd -ef $database_directory || $path/cwd -ef $directory/postgresql ]]; then
            kill -KILL "${path#/proc/}" || ! is_process_running "${path#/proc/}"
        fi
    done < <(grep --no-messages --files-with-matches --line-regexp 'postgres\|pg_basebackup' /proc/[0-9]*/comm)
}

run_patroni() {
    local user_command=() process_id monitor_id monitor_ids=() exit_status=0 connection_type=host server_tls='' client_tls=''
    local excluded_indexes
    kill_postgresql
    install --directory --mode 700 "$directory/postgresql"
    if ((EUID == 0)); then
        # A copy of a disk can belong to root.
        chown --recursive "$user" "$directory/postgresql/." "$tls_directory"
        user_command=(setpriv --reuid "$user" --regid "$(id --group "$user")" --init-groups)
    fi
    extend_marker
    restore_previous_database
    wait_for_role
    prepare_database_directory
    publish_settings
    if [[ $patroni_scheme == https ]]; then
        touch "$directory/upgraded"
        connection_type=hostssl client_tls="sslmode: verify-ca, sslrootcert: '$tls_directory/ca.pem'"
        server_tls="certfile: '$tls_directory/server.pem', keyfile: '$tls_directory/server-key.pem'"
    fi
    # Patroni's etcd client prefers pyOpenSSL, which cannot check a host name without the optional package idna.
    install --mode 644 /dev/stdin "$tls_directory/OpenSSL.py" <<<'raise ImportError'
    PYTHONPATH=$tls_directory${PYTHONPATH:+:$PYTHONPATH} PATRONI_CONFIGURATION="
scope: relaysim
name: $name
log: {level: WARNING}
watchdog: {mode: 'off'}
etcd3:
  hosts: '$etcd_addresses'
  protocol: $etcd_scheme
  cacert: '$tls_directory/ca.pem'
  cert: '$tls_directory/certificate.pem'
  key: '$tls_directory/key.pem'
restapi: {
  listen: '$(format_bind_address $PATRONI_OFFSET)', connect_address: '$(format_address "$index" $PATRONI_OFFSET)',
  authentication: {username: relaysim, password: '$password'}, $server_tls}
# Patroni verifies another member's certificate only if it has a client certificate.
ctl: {cacert: '$tls_directory/ca.pem', $server_tls}
bootstrap:
  initdb: [data-checksums, encoding: UTF8, locale: C]
postgresql:
  listen: $(format_bind_address $POSTGRESQL_OFFSET)
  connect_address: $(format_address "$index" $POSTGRESQL_OFFSET)
  data_dir: '$database_directory'
  pgpass: /proc/self/cwd/$PASSWORD_FILE_NAME
  # pg_rewind truncates the log before it fetches the primary's. This overrides the setting of an earlier release in etcd.
  use_pg_rewind: false
  basebackup: {checkpoint: fast}
  custom_conf: '$directory/defaults.conf'
  parameters:
    unix_socket_directories: ''
    wal_retrieve_retry_interval: 1s
    ssl: 'on'
    ssl_cert_file: '$tls_directory/server.pem'
    ssl_key_file: '$tls_directory/server-key.pem'
  pg_hba: [$connection_type all all all scram-sha-256, $connection_type replication all all scram-sha-256]
  authentication:
    superuser: {username: relaysim, password: '$password', $client_tls}
    replication: {username: replicator, password: '$password', $client_tls}
" HOME=$directory/postgresql env --chdir "$directory/postgresql" "${user_command[@]}" patroni &
    process_id=$!
    monitor_patroni $process_id &
    monitor_ids+=($!)
    watch_marker $process_id &
    monitor_ids+=($!)
    watch_process $process_id probe_quorum_and_disk || exit_status=$?
    for monitor_id in "${monitor_ids[@]}"; do
        kill "$monitor_id" 2>/dev/null || ! is_process_running "$monitor_id"
    done
    kill_postgresql
    delete_own_leader_key
    return $exit_status
}

stop_jobs() {
    trap '' TERM INT
    # A job can exit between the listing and the signal.
    jobs -pr | xargs --no-run-if-empty kill || true
    wait
    exit 0
}

supervise_program() {
    local exit_status
    trap stop_jobs TERM INT
    while true; do
        (
            trap stop_jobs TERM INT
            "run_$1"
        ) &
        wait $! && exit_status=0 || exit_status=$?
        log_message "$1 exited with status $exit_status; restarting it"
        sleep 2
    done
}

resolve_host() {
    getent ahostsv4 "$1" | awk 'NR == 1 { print $1 }'
}

check_index() {
    [[ $index =~ ^(0|[1-9][0-9]*)$ && $index -lt ${#hosts[@]} ]] || exit_with_error "--index must be below ${#hosts[@]}"
}

run_member() {
    local host path version etcd_supervisor_id patroni_supervisor_id
    check_index
    [[ $data_directory =~ ^/[[:alnum:]/._-]+$ ]] ||
        exit_with_error "--data-directory must be an absolute path of letters, digits and /._-"
    require_programs curl jq etcd etcdctl openssl patroni postgres pg_controldata pg_isready pg_waldump psql
    version=$(patroni --version)
    printf 'patroni %s\n' $MIN_PATRONI_VERSION "${version#patroni }" $MAX_PATRONI_VERSION | sort --version-sort --check=quiet ||
        exit_with_error "$version can lose confirmed commits or is untested; install 'patroni[etcd3,psycopg2-binary]~=$MIN_PATRONI_VERSION'"
    if [[ -z $bind_address ]]; then
        bind_address=$(resolve_host "${hosts[index]}") || exit_with_error "cannot resolve ${hosts[index]}; pass --bind-address"
        for host in "${hosts[@]}"; do
            [[ $bind_address != 127.* || $(resolve_host "$host") == 127.* ]] ||
                exit_with_error "${hosts[index]} resolves to $bind_address, which $host cannot reach; pass --bind-address"
        done
    fi
    name=member-$index
    directory=$data_directory/$name
    database_directory=$directory/postgresql/data
    # PostgreSQL's account must be able to enter the directories.
    (umask 022 && mkdir --parents "$directory")
    exec 9<"$directory"
    flock --timeout 60 9 || exit_with_error "another process runs the member in $directory"
    tls_directory=$directory/tls
    rm --recursive --force "$tls_directory"
    mkdir --mode 700 "$tls_directory"
    create_credentials
    create_server_credentials
    path=$(mktemp --tmpdir=/dev/shm)
    exec 8<"$path"
    rm "$path"
    trap stop_jobs TERM INT
    supervise_program etcd &
    etcd_supervisor_id=$!
    supervise_program patroni &
    patroni_supervisor_id=$!
    # Releases the lock if this process is killed.
    (
        while is_process_running $$; do sleep 1; done
        kill $etcd_supervisor_id $patroni_supervisor_id
    ) &
    wait
}

declare_member_lost() {
    check_index
    create_temporary_credentials etcdctl jq
    { find_quorum && read_cluster_state; } ||
        exit_with_error 'no quorum of etcd accepts the password; start a majority of the members, with empty disks if necessary'
    ! call_patroni "$index" patroni >/dev/null || exit_with_error "member-$index is running"
    [[ $etcd_scheme == http ]] || call_etcd put "$UPGRADE_PREFIX/member-$index" '' >/dev/null
    call_etcd put "$POSITION_PREFIX/member-$index" lost
}

# During its promotion a member passes the checks of both roles, so each member counts only once.
is_ledger_redundant() {
    local member_index primary_count=0 synchronous_count=0
    find_quorum && call_etcd endpoint health &>/dev/null && read_cluster_state || return
    for member_index in "${!hosts[@]}"; do
        if call_patroni "$member_index" primary --fail >/dev/null; then
            primary_count=$((primary_count + 1))
        elif call_patroni "$member_index" synchronous --fail >/dev/null; then
            synchronous_count=$((synchronous_count + 1))
        else
            call_patroni "$member_index" replica --fail >/dev/null || return
        fi
    done
    ((primary_count == 1 && synchronous_count == 2))
}

wait_until_ready() {
    local deadline=$(($(get_uptime) + 300))
    create_temporary_credentials etcdctl jq
    until is_ledger_redundant; do
        (($(get_uptime) < deadline)) || exit_with_error 'after 300 s, etcd or PostgreSQL is not replicated on every member'
        sleep 1
    done
}

print_environment() {
    local member_index
    create_temporary_credentials
    echo "RELAYSIM_LEDGER_URL=postgres://relaysim@$(format_member_list $POSTGRESQL_OFFSET ADDRESS)/postgres"
    echo "PGPASSWORD=$password"
    for member_index in "${!hosts[@]}"; do
        patroni_scheme=http call_patroni "$member_index" patroni --max-time 2 >/dev/null || continue
        log_message "warning: member-$member_index has no TLS, so coordinators cannot verify it; repeat this command after the upgrade"
        return
    done
    echo "RELAYSIM_LEDGER_CA=$(openssl x509 -in "$tls_directory/ca.pem" -outform DER | basenc --base64 --wrap 0)"
}

case ${1:-} in
    run) action=run_member ;;
    wait) action=wait_until_ready ;;
    environment) action=print_environment ;;
    declare-lost) action=declare_member_lost ;;
    -h | --help) print_usage && exit ;;
    *) print_usage >&2 && exit 2 ;;
esac
shift
members=() hosts=() ports=() index='' data_directory='' directory='' bind_address='' user=postgres
while (($# > 0)); do
    (($# > 1)) || exit_with_error "$1 needs a value"
    case $1 in
        --members) IFS=, read -ra members <<<"$2" ;;
        --index) index=$2 ;;
        --data-directory) data_directory=${2%/} ;;
        --bind-address) bind_address=$2 ;;
        # Patroni runs in another directory.
        --program-path) PATH=$(tr : '\n' <<<"$2" | sed '/^$/d' | xargs -r --delimiter '\n' realpath -ms -- | tr '\n' :)$PATH ;;
        --user) user=$2 ;;
        *) exit_with_error "unknown option $1" ;;
    esac
    shift 2
done
((${#members[@]} >= 3)) || exit_with_error "--members must list at least three members"
for member in "${members[@]}"; do
    [[ $member =~ ^([[:alnum:]._-]+)(:([1-9][0-9]*))?$ ]] || exit_with_error "member '$member' is not HOST[:PORT]"
    hosts+=("${BASH_REMATCH[1]}")
    ports+=("${BASH_REMATCH[3]:-7410}")
done
etcd_addresses=$(format_member_list $ETCD_CLIENT_OFFSET ADDRESS)
password=${RELAYSIM_STACK_PASSWORD:-}
[[ $password =~ ^[[:alnum:]]{16,}$ ]] || exit_with_error "RELAYSIM_STACK_PASSWORD must have 16 or more letters and digits"
"$action"
