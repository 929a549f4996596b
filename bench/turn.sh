#!/bin/bash
# Each call runs the next part.
echo >> /tmp/storage-calls; part=${PART:-$(wc -l < /tmp/storage-calls)}
cd "$(dirname "$0")/.."; export STRATUM=${STRATUM:-$PWD/target/release/stratum}
apart() { c=${CORES:-$1} t=$2; shift 2; taskset -c $c unshare --net --mount sh -c 'ip link set lo up && mount -t tmpfs -o size=100g none /dev/shm && ulimit -n $(ulimit -Hn) && TMPDIR=/dev/shm exec "$@"' - timeout -s INT -k 10 $t "$@" 2>&1; }
busy() { awk '/^cpu /{print $2+$3, $4+$7+$8, $5+$6, $9}' /proc/stat; }
watch() { read u s i w < <(busy); while sleep 10; do read U S I W < <(busy); echo -n "$(((U-u)/1000))+$(((S-s)/1000))/$(((W-w)/1000)):$(free -g | awk '/Mem/{print $2-$7}')G " ; u=$U s=$S w=$W; done; }
watch > /tmp/storage-watch & trap "kill $!; echo; echo cores user+sys/steal: \$(cat /tmp/storage-watch)" EXIT
mixes() { apart 0-31 150 testing/referee/run load testing/referee/workloads/other-mixes.json --up 5 --own-cores 8 "$@" > /tmp/storage-mix; (grep -E '^ *(phase .* of|reads|writes|servers) ' /tmp/storage-mix | tr -s ' ' | cut -c1-90; tail -1 /tmp/storage-mix) | cut -c1-200; }
case $part in
1) apart 0-31 170 scripts/benchmark catch_up ;;
2) apart 0-31 260 scripts/benchmark catch_up rows=10000000 count=3 patience=120 donor=dies by=bench ;;
3) sha256sum $STRATUM | cut -c1-8; df -h /tmp . | tail -2; which perf
   (for i in 1 2 3; do apart 0-15 50 scripts/benchmark replay; done) > /tmp/storage-replay & r=$!
   apart 16-31 90 scripts/benchmark verify; wait $r; cat /tmp/storage-replay ;;
4) mixes ;;
5) apart 0-31 120 scripts/benchmark catch_up by=bench ;;
6) mixes --scale 1.5 ;;
esac
