#!/bin/bash
# Each call runs the next part.
echo >> /tmp/storage-calls; part=${PART:-$(wc -l < /tmp/storage-calls)}
cd "$(dirname "$0")/.."; export X_ASIDE=1 STRATUM=${STRATUM:-$PWD/target/release/stratum}
apart() { t=$1; shift; unshare --net --mount sh -c 'ip link set lo up && mount -t tmpfs -o size=112g none /dev/shm && ulimit -n $(ulimit -Hn) && TMPDIR=/dev/shm exec "$@"' - timeout -s INT -k 10 $t "$@" 2>&1 | tail -16 | cut -c1-${W:-600}; }
probe() { echo "## aside=$X_ASIDE free=$X_FREE busy=$X_BUSY mem=$X_MEM $*"; X_DEBUG=2 apart 75 python3 bench/probe.py secs=14 "$@"; }
case $part in
1) grep -m1 'model name' /proc/cpuinfo; X_ASIDE=0 X_FREE=4 probe by=referee rate=300000; X_FREE=4 probe by=referee rate=300000 ;;
2) X_ASIDE=0 X_FREE=24 probe by=referee rate=300000; X_FREE=24 probe by=referee rate=300000 ;;
3) X_FREE=1000 X_BUSY=1 X_MEM=3072 probe by=referee rate=300000; X_FREE=24 probe rate=300000 count=3 audit=1 secs=24 ;;
4) X_ASIDE=0 X_FREE=4 probe by=referee rate=330000 gets=10; X_FREE=24 probe by=referee rate=330000 gets=10 ;;
5) X_FREE=24 apart 130 scripts/benchmark catch_up patience=35 ;;
6) (for i in $(seq 26); do sleep 10; echo -n "$(awk '/^Shmem:/{print int($2/2^20)}' /proc/meminfo) "; done > /tmp/storage-shm &)
   X_FREE=24 W=900 apart 260 scripts/benchmark catch_up rows=10000000 count=3 patience=120 donor=dies by=bench; cat /tmp/storage-shm; df -h /tmp | tail -1 ;;
esac
