#!/usr/bin/env bash
# Times put and get of gimbal and gimbal-client against curl on a local cluster, in random order, and prints milliseconds.
# Usage: scripts/benchmark-clients.sh BINARY_DIRECTORY SCRATCH_DIRECTORY
# BINARY_DIRECTORY holds gimbal and gimbal-client. SCRATCH_DIRECTORY needs 16 GB, and the machine 4 cores or more.
set -euo pipefail

binaries=$(realpath "$1")
scratch=$(realpath "$(mktemp -d "$2/clients.XXXXXX")")
cd "$scratch"
# The clients get the last two cores to themselves, as they would on another machine.
core_count=$(nproc)
taskset -pc "$((core_count - 2))-$((core_count - 1))" $$ >/dev/null
taskset -c "0-$((core_count - 3))" "$binaries/gimbal" up --listen 127.0.0.1:0 >up.log 2>&1 &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait; rm -r "$scratch"' EXIT
until [[ -f gimbal-data/cluster.json ]]; do
  kill -0 "$cluster_pid"
  sleep 0.1
done
url=$(sed -n 's/.*"url": "\(.*\)".*/\1/p' gimbal-data/cluster.json)/v1/blobs
echo "Authorization: Bearer $(<gimbal-data/token)" >authorization

# Fills input/ with $1 files of $2 new random bytes, so that no upload is a repeat.
create_input() {
  rm -rf input
  mkdir input
  head -c "$(($1 * $2))" /dev/urandom | split -b "$2" -d -a 4 - input/
}

# $1 is the tool.
run_put() {
  local files=(input/*) IFS=,
  if [[ $1 == curl ]]; then
    curl -fs -Z --parallel-immediate --parallel-max 32 -H @authorization -T "{${files[*]}}" "$url" >answers 2>&1
  else
    "$binaries/$1" put input >ids
  fi
}

run_get() {
  if [[ $1 == curl ]]; then
    curl -fs "$url/$id" -o output
  else
    "$binaries/$1" get "$id" -o output
  fi
}

# Arguments: label, put or get, number of runs, then those of create_input.
compare_tools() {
  local tool start run
  rm -f ./*.times
  for ((run = 0; run < $3; run++)); do
    for tool in $(shuf -e gimbal gimbal-client curl); do
      rm -f output
      [[ $2 == get ]] || create_input "$4" "$5"
      start=${EPOCHREALTIME/./}
      "run_$2" "$tool"
      echo $((${EPOCHREALTIME/./} - start)) >>"$tool.times"
    done
  done
  for tool in gimbal gimbal-client curl; do
    sort -n "$tool.times" | awk -v label="$2 $1, $tool" '{ ms[NR] = $1 / 1000 }
      END { printf "%-34s median %8.1f  range %.1f to %.1f\n", label, ms[(NR + 1) / 2], ms[1], ms[NR] }'
  done
  read -r id _ <ids
}

compare_tools "200 KB" put 21 1 200000
compare_tools "200 KB" get 21
compare_tools "10 MB" put 11 1 10000000
compare_tools "10 MB" get 21
compare_tools "200 x 200 KB" put 7 200 200000
compare_tools "200 MB" put 3 1 200000000
compare_tools "200 MB" get 11
