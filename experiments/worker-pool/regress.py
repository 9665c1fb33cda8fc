# Usage: slots.py LOG_PREFIX. Prints each switch's effect, by a regression on neighboring intervals.
import statistics,sys,glob,math,collections as C
rows=C.defaultdict(lambda:[0,0,0,0,None])
for f in glob.glob(sys.argv[1]+'-*'):
    for l in open(f):
        p=l.split()
        if len(p)<9: continue
        r=rows[int(p[0])]
        for i in range(3): r[i]+=int(p[i+1])
        r[3]+=1; r[4]=p[4:]
slots=[s for s in sorted(rows) if rows[s][3]==3 and rows[s][0]>5][80:]
for name,keep in (('saturated',lambda n:n>100),('50/s',lambda n:n<60)):
    use=[s for s in slots if all(t in rows and rows[t][0]>5 and keep(rows[t][0]) for t in range(s-4,s+5))]
    if not use: continue
    n=sum(rows[s][0] for s in use)
    print(name,len(use),'intervals; rate %.0f cpu %.2f ms latency %.1f ms'%(2*n/len(use),sum(rows[s][2] for s in use)/n/1e6,sum(rows[s][1] for s in use)/n/1e6))
    metrics={'rate':lambda r:r[0],'cpu':lambda r:r[2]/r[0]**(1 if name=='saturated' else .7),'lat':lambda r:r[1]/r[0]}
    for v in sorted({v for s in use for v in rows[s][4]}):
        out=''
        for m,g in metrics.items():
            d=[math.log(g(rows[s]))-statistics.median(math.log(g(rows[t])) for t in range(s-4,s+5) if t!=s) for s in use if v in rows[s][4]]
            d=sorted(d)[len(d)//6:len(d)-len(d)//6]
            mean=sum(d)/len(d); out+=' %s %+.1f±%.1f'%(m,100*mean,180*(sum((x-mean)**2 for x in d)/len(d)**2)**.5)
        print('  %-11s'%v,out)
