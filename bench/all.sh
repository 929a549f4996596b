#!/bin/bash
# Everything in one run: /tmp/old and /tmp/new are the programs.
[ -e /tmp/done ] && { cat /tmp/out/page$(($(wc -l < /tmp/done))) 2>/dev/null; echo >> /tmp/done; exit 0; }
cd "$(dirname "$0")/.."; mkdir -p /tmp/out /tmp/disk; echo > /tmp/done
apart() { c=$1; shift; taskset -c $c unshare --net --mount sh -c 'ip link set lo up && mount -t tmpfs -o size=40g none /dev/shm && ulimit -n $(ulimit -Hn) && TMPDIR=/dev/shm exec "$@"' - "$@"; }
model() { n=$1 c=$2; shift 2; apart $c timeout 260 env "$@" bench/shard.py > /tmp/out/$n 2>&1; }
mixes() { n=$1 p=$2; shift 2; apart 9-31 timeout 170 env STRATUM=$p STRATUM_TUNE=store_memory_mib=2048 testing/referee/run load testing/referee/workloads/other-mixes.json --up 5 --own-cores 5 "$@" > /tmp/out/$n 2>&1; echo "exit $?" >> /tmp/out/$n; }
free=$(df -BG --output=avail /tmp/disk | tail -1 | tr -dc 0-9)
rows=$(( ((free - 26) / 3 - 9) * 1400000 )); ((rows > 37000000)) && rows=37000000; ((rows < 5000000)) && rows=5000000
OLD="STRATUM=/tmp/old FLUSH_EVERY=2500ms TRIAL_ROCKS=max_bytes_for_level_base=134217728;target_file_size_base=4194304;max_compaction_bytes=104857600"
apart 0-8 timeout 690 env STRATUM=/tmp/new DISK=/tmp/disk NODES=3 ROWS=$rows MEMORY_MIB=4096 EVICT=1 WARM=60 SETTLE=0 TIMES=9 SECONDS_EACH=60 bench/shard.py > /tmp/out/real 2>&1 &
(
model new1 9-14 STRATUM=/tmp/new & model old1 15-20 $OLD & model newdisk 21-26 STRATUM=/tmp/new DISK=/tmp/disk EVICT=1 &
(model ctlnew 27-31 STRATUM=/tmp/new ROWS=50000 SECONDS_EACH=30 WARM=10; model ctlold 27-31 $OLD ROWS=50000 SECONDS_EACH=30 WARM=10
 model ctldisk 27-31 STRATUM=/tmp/new DISK=/tmp/disk ROWS=50000 SECONDS_EACH=30 WARM=10) & wait
model new2 9-14 STRATUM=/tmp/new & model old2 15-20 $OLD &
(for p in new old; do apart 21-26 timeout 80 env STRATUM=/tmp/$p bench/memory.py > /tmp/out/mem$p 2>&1; done) & wait
mixes mix1 /tmp/new; mixes mixold /tmp/old
((SECONDS < 600)) && mixes mix15 /tmp/new --scale 1.5
) & wait
cd /tmp/out
short() { sed -E 's/^\[ *([0-9]+)\.. s\] +/\1 /; s/ +/ /g; s/compaction/cp/g; s/B written/w/; s/B read/r/; s/ us an op.*//; s/a second.s //'; }
{ echo "free $free rows $rows"; sha256sum /tmp/old /tmp/new | cut -c1-8
  for n in new1 old1 new2 old2 newdisk ctlnew ctlold ctldisk; do echo "= $n"; if grep -q RESULT $n; then grep -A3 RESULT $n; else tail -3 $n; fi | short; done
  for n in memnew memold; do echo "= $n"; grep 'budget\|leader' $n | short; done
  echo = real; grep -v 'follower\|| write' real | short; grep follower real | tail -2 | short
  for n in mix1 mixold mix15; do echo "= $n"; (grep -E '^ *(phase .* of|reads|writes|watches) ' $n; tail -2 $n) | tr -s ' ' | cut -c1-200; done
} > report 2>&1
split -C 1950 --numeric-suffixes=0 -a2 report p; for f in p[0-9]*; do mv $f page$((10#${f#p})); done; cat page0
