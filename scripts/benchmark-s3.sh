#!/usr/bin/env bash
# Times one S3 server on this machine. BINARY_DIRECTORY has gimbal, gimbal-s3, minio and internal/s3/benchmark.
# Usage: scripts/benchmark-s3.sh BINARY_DIRECTORY SCRATCH_DIRECTORY gimbal|gimbal-uncached|minio-16|minio-1 transfer|list
# MinIO refuses a SCRATCH_DIRECTORY on the root file system. CATALOG may name an empty PostgreSQL database on a
# Unix socket, as in postgres://USER@/DATABASE?host=DIRECTORY.
set -euo pipefail
# Everything runs in a network namespace of its own, because distributed MinIO may refuse addresses in 127/8.
[[ ${IS_IN_NAMESPACE:-} ]] || IS_IN_NAMESPACE=1 exec unshare --map-root-user --net "$0" "$@"
ip link set lo up
ip address add 10.0.0.1/32 dev lo
PATH=$(realpath "$1"):$PATH
readonly SYSTEM=$3 JOB=$4 URL=http://10.0.0.1:19001 KEY_COUNT=${KEY_COUNT:-1000000}
directory=$(mktemp -d -p "$2")
trap 'kill $(jobs -p); wait; rm -rf "$directory"' EXIT

wait_until() {
  for _ in {1..600}; do
    "$@" 2>"$directory/error" && return
    sleep 0.1
  done
  cat "$directory/error" >&2
  return 1
}

start_gimbal() {
  gimbal up --dir "$directory/cluster" --listen 127.0.0.1:19000 "$@" >"$directory/log" 2>&1 &
  wait_until test -f "$directory/cluster/cluster.json"
  export GIMBAL_GATEWAY=http://127.0.0.1:19000 GIMBAL_S3_DIR=$directory GIMBAL_S3_CATALOG=${CATALOG:-$directory/catalog.db}
  IFS='"' read -r _ _ _ AWS_ACCESS_KEY_ID _ _ _ AWS_SECRET_ACCESS_KEY _ < <(
    gimbal-s3 key create --token-file "$directory/cluster/token")
  gimbal-s3 serve --backup-interval 0s --token-file "$directory/cluster/s3-token" --listen "${URL#http://}" 2>>"$directory/log" &
}

# Each process has one drive. With 16, half of them hold parity.
start_minio() {
  local index drives=()
  AWS_ACCESS_KEY_ID=benchmark AWS_SECRET_ACCESS_KEY=benchmark-$RANDOM$RANDOM
  export MINIO_UPDATE=off MINIO_CALLHOME_ENABLE=off MINIO_BROWSER=off
  export MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY
  for index in $(seq "$1"); do drives+=("http://10.0.0.1:$((19000 + index))$directory/$index"); done
  if (($1 == 1)); then
    drives=("$directory/1")
  else
    export MINIO_STORAGE_CLASS_STANDARD=EC:$(($1 / 2))
  fi
  for index in $(seq "$1"); do
    minio server --address "10.0.0.1:$((19000 + index))" "${drives[@]}" >>"$directory/log" 2>&1 &
  done
}

# A listing reads only the catalog, so its rows are inserted directly, without blobs.
fill_catalog() {
  local key="printf('%04d/%07d', i / 1000, i)" cast=BLOB blob_id='zeroblob(32)'
  local run=(python3 -c 'import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])' "$GIMBAL_S3_CATALOG")
  if [[ ${CATALOG:-} ]]; then
    key="to_char(i / 1000, 'FM0000') || '/' || to_char(i, 'FM0000000')" cast=BYTEA blob_id="sha256('')"
    run=(psql -q "$CATALOG" -c)
  fi
  "${run[@]}" "WITH RECURSIVE numbers(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM numbers WHERE i + 1 < $KEY_COUNT)
    INSERT INTO objects SELECT id, CAST($key AS $cast), 8, CAST('\"0123456789abcdef0123456789abcdef\"' AS $cast), 0,
      $blob_id, CAST('s3/ABCDEFGHIJKLMNOPQRSTUVWXYZ' AS $cast), FALSE, CAST('{}' AS $cast) FROM numbers, buckets; ANALYZE"
}

case $SYSTEM in
gimbal) start_gimbal ;;
gimbal-uncached) start_gimbal --cache-bytes 0 ;;
minio-*) start_minio "${SYSTEM#minio-}" ;;
esac
export AWS_ACCESS_KEY_ID AWS_SECRET_ACCESS_KEY
wait_until benchmark "$URL/first" create
sleep 3 # MinIO's last drives come online.

if [[ $JOB == transfer ]]; then
  # The first get of each size fills the caches.
  benchmark "$URL/first" put get get
  benchmark "$URL/second" create put get get --size 100000000 --objects 4 --concurrency 4 --duration 3s
else
  if [[ $SYSTEM == minio-* ]]; then benchmark "$URL/first" put --size 8 --objects "$KEY_COUNT"; else fill_catalog; fi
  benchmark "$URL/first" list list list --objects "$KEY_COUNT"
fi
