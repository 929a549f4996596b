#!/bin/bash
# Each call runs the next part. The followers' stores are in memory, since the disk has room for two.
echo >> /tmp/storage-calls; part=${PART:-$(wc -l < /tmp/storage-calls)}
[ "$HERE" ] || cd "$(dirname "$0")/.."; export STRATUM=${STRATUM:-$PWD/target/release/stratum}
apart() { c=${CORES:-$1} t=$2; shift 2; taskset -c $c unshare --net --mount sh -c 'ip link set lo up && mount -t tmpfs -o size=100g none /dev/shm && ulimit -n $(ulimit -Hn) && TMPDIR=/dev/shm exec "$@"' - timeout -s INT -k 10 $t "$@" 2>&1; }
S=${S:-/tmp/shard} M=${M:-/tmp/memory} ROWS=${ROWS:-37000000}
case $part in
1) sha256sum $STRATUM | cut -c1-8; apart 0-31 170 scripts/benchmark catch_up ;;
2) mkdir -p $S/n1 $S/n3 $M; [ "$HERE" ] || mount -t tmpfs -o size=100g none $M; for n in n1 n3; do mkdir $M/$n; ln -s $M/$n $S/$n/stores; done
   [ "$HERE" ] || { apart 16-31 170 testing/defects/catch_up_at_saturation.py | tail -3 | cut -c1-300; apart 16-31 50 scripts/benchmark replay; } > /tmp/storage-beside &
   apart 0-15 400 scripts/benchmark full_shard rows=$ROWS seconds=0 rebuild_seconds=0 folder=$S | tail -12 | cut -c1-250; wait; cat /tmp/storage-beside; df -h $S $M | tail -2 ;;
3) [ "$HERE" ] || apart 24-31 100 scripts/benchmark full_shard rows=50000 seconds=20 rebuild_seconds=0 folder=$(mktemp -d) > /tmp/storage-beside &
   apart 0-23 680 scripts/benchmark full_shard rows=$ROWS seconds=${HOLD:-240} rebuild_seconds=${REBUILD:-180} folder=$S > /tmp/storage-shard; wait; head -13 /tmp/storage-shard | cut -c1-150 ;;
4) tail -n +14 /tmp/storage-shard | cut -c1-700 ;;
5) cat /tmp/storage-beside; du -shL $S/n?/stores/ ;;
6) grep -h "WARN\|ERROR" $S/n?.log | cut -c12-200 | tail -9 ;;
esac
