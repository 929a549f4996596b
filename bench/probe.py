import sys,os,time,subprocess,collections,re,json
sys.dont_write_bytecode=True
sys.path.insert(0,os.path.dirname(os.path.abspath(__file__))+'/../scripts')
from benchmarks.catching_up import *
from pathlib import Path
o=dict(rows='2000000',rate='250000',count='5',secs='14',perf='',by='bench',audit='',metrics='',gets='0');o.update(a.split('=',1) for a in sys.argv[1:])
def threads(n):
    d={}
    for t in Path(f"/proc/{n['pid']}/task").iterdir():
        try: d[t.name]=((t/'comm').read_text().strip(),int((t/'schedstat').read_text().split()[0])/1e9,int((t/'schedstat').read_text().split()[1])/1e9)
        except OSError: pass
    return d
def rss(n): return int(re.search(r'RssAnon:\s+(\d+)',Path(f"/proc/{n['pid']}/status").read_text())[1])>>10
with one_shard(o['count']) as nodes:
    secs=int(o['secs'])
    if o['by']=='bench':
        fill(nodes,o['rows']); cmd=puts(nodes,o['rows'],o['rate'],secs+6); filled=read_puts(nodes.nodes[0]).puts
    else:
        load,file=workload('flood'),nodes.file.with_name('flood.json')
        load['table']['partitions']=int(o['rows'])//10; load['phases'][0].update(seconds=secs+6,rate=int(o['rate'])); load['phases'][0]['mix']={'table_put':100-int(o['gets']),**({'table_get':int(o['gets'])} if int(o['gets']) else {})}; file.write_text(json.dumps(load))
        cmd=[str(REFEREE/'run'),'load',str(file),f'--cluster={nodes.file}','--promises-only']; filled=float(o['rows'])/10
    f=subprocess.Popen(cmd,stdout=subprocess.PIPE,stderr=subprocess.STDOUT,text=True)
    while read_puts(nodes.nodes[0]).puts<filled+int(o['rate']) and f.poll() is None: time.sleep(.2)
    time.sleep(3)
    L,F=nodes.node(nodes.status()['shards'][0]['sequencer']),nodes.follower()
    a=read_puts(L);h=[seconds_held_back(n) for n in nodes.nodes];t=[threads(L),threads(F)]
    ps=[subprocess.Popen(f"perf record -q -F 1999 {'-g --call-graph dwarf,16384 -F 299' if o['perf']=='g' else ''} -o /tmp/storage/{k}.data -p {n['pid']} -- sleep 5",shell=True,stdout=subprocess.DEVNULL) for k,n in (('L',L),('F',F))] if o['perf'] else []
    p=a; logs=[len(log_of(nodes,n)) for n in (L,F)]; rates=[]
    for i in range(secs//2):
        if o['audit'] and i>=2 and (i-2)%int(o['audit'])==0: subprocess.Popen(['curl','-s','-o','/dev/null','-XPOST',f"http://{nodes.nodes[i%len(nodes.nodes)]['http']}/v1/verify"])
        time.sleep(2); r=read_puts(L); rates.append(f'{r.rate_since(p)/1000:.0f}'); p=r
    n=p.puts-a.puts; dt=p.at-a.at
    print(f'RATE {n/dt/1000:.0f}k',*rates)
    for node,at in zip((L,F),logs):
        text=log_of(nodes,node)[at:]
        q=lambda xs:'/'.join(f'{sorted(xs)[int(len(xs)*p)]:g}' for p in (.1,.5,.9,.99)) if xs else ''
        P=[list(map(int,m)) for m in re.findall(r'^PLAY (\d+) (\d+) (\d+) (\d+) (\d+)$',text,re.M)]
        S=[list(map(float,m)) for m in re.findall(r'^SEND (\d+) (\d+) ([\d.]+) (\d+) (\d+)$',text,re.M)]
        if P:
            span=P[-1][0]-P[0][0]; gap=sum(b[0]-a[0]-a[1] for a,b in zip(P,P[1:]) if a[3])
            print(f'play {len(P)/dt:.0f}/s wall {sum(x[1] for x in P)/span:.2f} took {sum(x[4] for x in P)/span:.2f} gap-behind {gap/span:.2f} ms',q([x[1]//100/10 for x in P]),f'send {len(S)/dt:.0f}/s share',q([x[2] for x in S]),'lag',q([x[4]//1000 for x in S]))
        M=re.findall(r'^MEM (rss (\d+).*)$',text,re.M)
        if M and node is L: print(*( [m[0] for m in M[::int(o['metrics'])]] if o['metrics'] else [max(M,key=lambda m:int(m[1]))[0]]),sep='\n')
    for name,node,before in (('leader',L,t[0]),('follower',F,t[1])):
        lo=[];s=collections.Counter();c=collections.Counter();w=collections.Counter()
        for k,(comm,cpu,wt) in threads(node).items():
            b=before.get(k,(0,0,0)); s[comm]+=cpu-b[1];c[comm]+=1;w[comm]+=wt-b[2]; lo+=[(cpu-b[1])/dt]*(comm=='loop')
        print(name,*(f'{k[:5]} {v/n*1e6:.1f}+{w[k]/n*1e6:.1f}' for k,v in s.most_common(4)),'loops',*(f'{x*100:.0f}' for x in sorted(lo)[::-1][:6]))
    for node,b in zip(nodes.nodes,h): print(*(f'{k[:3]}{v-b.get(k,0):.0f}' for k,v in seconds_held_back(node).items() if v-b.get(k,0)>.5),end='|')
    for x in ps:x.wait()
    out=f.communicate()[0].strip().splitlines(); print(out[-1][:150] if o['by']!='bench' else [' '.join(l.split()) for l in out if l.startswith(('write','server CPU'))]); print('peaks',*map(peak_mib,nodes.nodes))
