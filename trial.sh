#!/bin/bash
cd "$(dirname "$0")"; export STRATUM=${STRATUM:-$PWD/target/release/stratum} PYTHONDONTWRITEBYTECODE=1
ulimit -n $(ulimit -Hn)
n=$(cat /tmp/turn 2>/dev/null || echo 0); echo $((n+1)) > /tmp/turn
many() { r=$1; shift; python3 - $r <<'P'
import json,sys
w=json.load(open("testing/referee/workloads/many-clients.json"))
p=w["phases"][0]; p["rate"]=int(sys.argv[1])
w["phases"]=[dict(p,seconds=2),dict(p,seconds=7)]
json.dump(w,open("/tmp/w.json","w"))
P
rm -f /tmp/r.json; env "$@" timeout 50 testing/referee/run load /tmp/w.json --up 5 --own-cores ${OWN:-10} --json /tmp/r.json >/tmp/out 2>&1
python3 - "$r $*" <<'P' || tail -3 /tmp/out
import json,sys
p=json.load(open("/tmp/r.json"))["phases"][-1]
f=lambda k:"%.1f/%.1f"%(p[k]["p50_ms"],p[k]["p99_ms"])
print(sys.argv[1],"cores %.2f"%p["server_cores"],"r",f("reads"),"w",f("writes"),"late %.1f"%p["generator"]["lateness_p99_ms"],"by s:",*["%.1f"%t["reads"]["p99_ms"] for t in p["timeline"]])
P
}
b() { timeout 100 scripts/benchmark "$@" 2>&1 | cut -c1-230 | tail -${T:-9}; }
case ${1:-$n} in
0) many 50000 A=1; many 50000 DIRECT=1; many 50000 NOBATCH=1;;
1) many 100000 A=1; many 100000 DIRECT=1; many 160000 A=1;;
2) b sessions 60000 225000 others=12; NOBATCH=1 b sessions 60000 225000 others=12;;
3) b sessions 15000 100000 fault=zone others=12; b sessions 15000 100000 fault=freeze others=12;;
4) T=20 b crowd 150000 12;;
5) many 50000 A=1; many 50000 DIRECT=1; many 100000 NOBATCH=1;;
t) OWN=1 many 5000 A=1; b crowd 6000 2;;
esac
true
