import json, re, sys, statistics as st, collections
rows = collections.defaultdict(list)
for line in open(sys.argv[1]):
    it = json.loads(line); rows[it["scene"].replace("all:0.5:4:capped:loop", "C")].append(it)
for scene, its in sorted(rows.items()):
    def of(name):
        return st.median(float((re.search(name + r" ([\d.]+)", it["leader"]) or [0, 0])[1]) for it in its)
    p99 = sorted(it["reads"]["p99_ms"] for it in its)
    p99 = p99 if len(p99) < 5 else [p99[i * (len(p99) - 1) // 4] for i in range(5)]
    print(scene, "/".join(f"{x:.1f}" for x in p99), f"m{st.median(it['reads']['p50_ms'] for it in its):.1f} w{st.median(it['writes']['p99_ms'] for it in its):.0f} c{st.median(it['server_cores'] for it in its):.2f}",
          f"late{max(it['generator']['lateness_p99_ms'] for it in its):.1f} st{sum(it['steal_s'] for it in its):.1f} L{of('loops'):.1f} j{of('joins'):.0f} lost{of('lost'):.0f} q{of('queued'):.0f} wy{of('wary'):.0f} y{of('^y'):.0f}",
          *([f"d{of('drain'):.1f} t{of('tail'):.2f} a{of('apply'):.2f}"] if len(sys.argv) > 2 else []))
