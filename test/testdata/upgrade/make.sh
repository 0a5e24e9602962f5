#!/bin/bash
# Usage: make.sh STEMMA OUT.tar.zst
#
# Has a released build write a small cluster, and packs it for TestAReleasedClusterOpensWhole. Run it once for
# each release, and never replace an archive: it stands for the data that users have. It needs curl, jq and zstd.
#
# The archive has the cluster twice, as "killed" and as "stopped". Each has four nodes with their seals, three
# control processes and tokens.json. "expected" has each tenant's tokens, and its rows as that build exported them.
# "backups" is a place with two backups, of which the newer has all those rows. 0.2.0 had no backups.
# From 0.7.0 on, "expected" also has a tenant's rule groups and the limits, and the tokens of "gone", which is purged.
# From 0.7.1 on, "marked" is the cluster once more, killed with an accepted loss on 10 March and with an alert that fires.
# From 0.8.0 on, the tenant "fixed" has an erased deletion of series, and one row that was sent again after it.
set -euo pipefail
stemma=$(realpath "$1") out=$(realpath "$2")
root=/tmp/stemma-released
live=$root/live secrets=$root/secrets
tenants=(payments search ads)
port=19400
# Control's records keep the nodes' addresses, which the test's cluster dials at first. No test listens on this one.
peer_host=127.77.0.1
mkdir $root $root/expected

export STEMMA_ADDR=127.0.0.1:$port STEMMA_CA=$secrets/node/ca.pem STEMMA_TOKEN_FILE=$secrets/admin.token

# start runs a process of cluster.json, with any more flags.
start() {
  mapfile -t command < <(jq -r --arg id "$1" --arg host $peer_host '(.nodes + .control)[] | select(.id == $id) |
    (if .url then .peer else null end) as $peer | .command[] | if . == $peer then sub("127.0.0.1"; $host) else . end' $live/cluster.json)
  "${command[@]}" "${@:2}" 2>>"$live/logs/$1.log" &
}

# end sends a signal to processes, and waits until they are gone.
end() {
  local signal=$1 pids
  shift
  pids=$(for id; do cat "$live/$id/pid"; echo; done)
  kill "-$signal" $pids
  wait $pids || true
}

# call makes a request of n0 with a tenant's read or write token.
call() {
  curl -sS --fail-with-body --cacert "$STEMMA_CA" -H "Authorization: Bearer $(cat "$root/expected/$1.$2")" \
    "https://$STEMMA_ADDR/api/v1/$3" "${@:4}"
}

# write sends round $1 of every tenant's rows: floats, histograms, a stale marker and a start time, on four days.
write() {
  for tenant in "${tenants[@]}"; do
    jq -nc --argjson round "$1" --arg tenant "$tenant" '
      range(4) as $day | (1709251200000 + $day * 86400000 + $round * 3600000) as $t |
      (range(12) as $i | {
        metric: {__name__: "metric_\($i % 6)", owner: $tenant, host: "hôte-\($i)"},
        values: [range(8) | if $i % 2 == 0 then $round * 100 + . * $i else (. + $round + $day) / 7 - $i end],
        timestamps: [range(8) | $t + . * 15000 + $i]}),
      {metric: {__name__: "odd", owner: $tenant}, values: [$round, "Infinity", null],
        timestamps: [$t, $t + 1, $t + 2], start_timestamps: {"0": ($t - 500)}, nan_bits: {"2": "0x7ff0000000000002"}},
      {metric: {__name__: "latency", owner: $tenant}, values: [null, null], timestamps: [$t, $t + 1000], histograms: {
        "0": {schema: 0, zero_threshold: 0, sum: 2.5, positive_spans: [{offset: $round, length: 2}],
          integer: {count: 3, zero_count: 0, positive: [2, -1]}},
        "1": {schema: 3, zero_threshold: 0.001, sum: -4, negative_spans: [{offset: $day, length: 1}],
          float: {count: 2.5, zero_count: 1, negative: [1.5]}}}}' |
      call "$tenant" write import --data-binary @-
  done
}

backup() { STEMMA_TOKEN_FILE=$root/expected/backup.token "$stemma" backup create $root/backups; }

converge() { until "$stemma" status --wait 1m >/dev/null 2>&1; do sleep 1; done; }

on() { for id in "${@:2}"; do "$stemma" "$1" "$id"; done; }

# settle stores rule groups and limits, each with a superseded version, and purges a tenant.
settle() {
  local tenant=${tenants[0]}
  for threshold in 1 2; do
    jq -n --arg n $threshold '{groups: [("kept", "deleted") |
      {name: ., rules: [{alert: "Quiet", expr: "never_written > \($n)", annotations: {note: "hôte {{ $value }}"}}]}]}' >$root/team.yml
    "$stemma" rules load $root/team.yml --token-file "$root/expected/$tenant.rules"
    "$stemma" tenants limits "$tenant" --active-series ${threshold}0000
  done
  "$stemma" rules delete team deleted --token-file "$root/expected/$tenant.rules"
  "$stemma" tenants limits --defaults --rows-per-second 500000
  "$stemma" rules get --token-file "$root/expected/$tenant.rules" >$root/expected/rules.yml
  "$stemma" tenants limits >$root/expected/limits.txt
  (tenants=(gone) && write 0)
  on flush n0 n1 n2 n3
  "$stemma" tenants delete gone --now --reason "has left"
  correct
}

# correct erases a series of two rows, and sends one of them again with another value.
correct() {
  call fixed write import -d '{"metric":{"__name__":"wrong","owner":"fixed"},"values":[1,2],"timestamps":[1709251200000,1709251201000]}'
  call fixed delete admin/tsdb/delete_series -d 'match[]=wrong'
  until call fixed delete admin/tsdb/clean_tombstones -X POST; do sleep 1; done
  call fixed write import -d '{"metric":{"__name__":"wrong","owner":"fixed"},"values":[7],"timestamps":[1709251200000]}'
  call fixed read export -d 'match[]=wrong' >$root/expected/fixed.jsonl
}

# keep copies the cluster, which is down.
keep() {
  mkdir -p "$root/$1/seals"
  cp -r $live/{cluster.json,n?,c?} $secrets/node/tokens.json "$root/$1"
  cp -r "$seals"/* "$root/$1/seals"
  jq '.config.credentials = "" | (.nodes, .control)[].command[0] = "stemma"' $live/cluster.json >"$root/$1/cluster.json"
}

# The retention keeps these rows of 2024 until 2074.
"$stemma" up --nodes 4 --dir $live --port $port --credentials $secrets --retention 50y --stand-in-after 1h &
up=$!
converge
kill $up
wait $up
seals=$(dirname "$(jq -r '.nodes[0].seal' $live/cluster.json)")
cp $secrets/admin.token $root/expected
"$stemma" credentials token $secrets --access backup >$root/expected/backup.token
for tenant in "${tenants[@]}" gone fixed; do
  for access in read write rules delete; do
    "$stemma" credentials token $secrets --tenant "$tenant" --access $access >"$root/expected/$tenant.$access"
  done
done

for id in c0 c1 c2 n0 n1 n2 n3; do start $id; done
converge
"$stemma" throttle 123MB
for round in 0 1 2; do write $round; on flush n0 n1 n2 n3; done
on compact n0 n1 n2
settle

# n3 misses writes, and fetches them from parts that its peers have merged.
end KILL n3
write 3
on flush n0 n1 n2
on compact n0 n1
start n3
converge
write 4
on flush n0 n1 n2 n3
backup

# These rows are only in logs, and n3 lacks the last of them.
write 5
converge
end KILL n3
write 6
for tenant in "${tenants[@]}"; do
  call "$tenant" read export -d 'match[]={__name__!=""}' >"$root/expected/$tenant.jsonl"
done
backup
end KILL n0 n1 n2 c0 c1 c2
keep killed

for id in c0 c1 c2 n0 n1 n2 n3; do start $id; done
converge
end TERM n0 n1 n2 n3
end TERM c0 c1 c2
keep stopped
# This cluster's machines have also rebooted.
rm -r $root/stopped/seals/*

for id in c0 c1 c2; do start $id; done
for id in n0 n1 n2 n3; do start $id --keep-log=1ms; done
converge
call search write import -d '{"metric":{"__name__":"lost"},"values":[1],"timestamps":[1710028800000]}'
on flush n0 n1 n2 n3
converge
end TERM n0 n1 n2 n3
find $live/n? -type f -path '*2024-03-10*' -delete
for id in n0 n1 n2 n3; do start $id; done
until "$stemma" holes accept --all --reason "its files are gone" | grep hole-; do sleep 1; done
jq -n '{groups: [{name: "fires", interval: "1s", rules: [{alert: "Always", expr: "vector(7)", annotations: {note: "hôte {{ $value }}"}}]}]}' >$root/team.yml
"$stemma" rules load $root/team.yml --token-file $root/expected/ads.rules
until for file in $live/n?/alerts.kept.tmp; do "$stemma" dump $file || true; done | grep "hôte 7"; do sleep 1; done
end KILL n0 n1 n2 n3 c0 c1 c2
keep marked

tar -C $root --owner=0 --group=0 --numeric-owner --sort=name -c backups expected killed marked stopped | zstd -19 --long=27 -fo "$out"
rm -r $root "$seals"
