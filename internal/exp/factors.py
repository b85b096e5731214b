import sys,glob,collections as C,os,math
names="Master8 MasterTo5_2 Follower4 NoDoze NoLinger Inline InlinePass Ride LazyCredit Slack Light NoPlanner".split()[:]
names=os.environ.get('NAMES','').split() or names
rows=[]
for d in sys.argv[1:]:
    cpu=C.defaultdict(dict);mask={};ops=C.defaultdict(list);evs=[];al=[]
    for f in glob.glob(d+'/*-*'):
        for l in open(f):
            w=l.split()
            if len(w)!=4: continue
            if w[0]=='cpu': cpu[f][int(w[1])]=int(w[3])/500; mask[int(w[1])]=int(w[2]) or mask.get(int(w[1]),0)
            elif w[0]=='ev': evs.append((f,w[2],int(w[1]),int(w[3])))
            elif (w[2]=='check' or not al.append((int(w[3]),int(w[1]),w[2]))) and int(w[1])%500000>20000 and int(w[1])%500000<490000: ops[int(w[1])//500000].append((w[2],int(w[3])/1000))
    ps=sorted(ops)[2:-4]
    if not ps: continue
    reps=[f for f in cpu if '/serve-' in f]; m=max(reps,key=lambda f:sum(cpu[f].get(p,0) for p in ps))
    run=[]
    if d==sys.argv[-1]:
        al.sort();slow=al[len(al)*99//100:len(al)*9995//10000];K=C.defaultdict(set)
        for f,k,t,du in evs: K[('m' if f==m else 'f' if f in reps else os.path.basename(f)[0])+'.'+k].update(range(t//1000,(t+du)//1000+1))
        print('p99',slow[0][0],dict(C.Counter(o for _,_,o in slow)))
        hit=lambda S,L:100*sum(any(x in S for x in range(t//1000,(t+slow[0][0])//1000+1)) for du,t,o in L)/len(L)
        print('slow/all %:',' '.join('%s %.0f/%.0f'%(k,hit(S,slow),hit(S,al[::50])) for k,S in sorted(K.items())))
    for p in ps:
        ch=sorted(t for o,t in ops[p] if o!='check'); rd=sorted(t for o,t in ops[p] if o=='check')
        if not ch or not rd: continue
        s=lambda fs:sum(cpu[f].get(p,0) for f in fs)
        run.append((mask[p],[s([m]),s(reps)-s([m]),s([f for f in cpu if '/proxy-' in f]),s([f for f in cpu if '/shard-' in f]),ch[len(ch)//2],ch[len(ch)*9//10],ch[len(ch)*99//100],rd[len(rd)//2]]))
    med=[sorted(r[1][i] for r in run)[len(run)//2] for i in range(8)]
    print('median',' '.join('%.4g'%x for x in med))
    rows+=[(k,[max(-.5,min(.5,math.log(max(v[i],1e-3)/med[i]))) for i in range(8)]) for k,v in run]
def x(k,j):
    if names[j].endswith('2'): return k>>j&1 and k>>(j-1)&1
    return k>>j&1
n=len(names);B=[];se=[]
for i in range(8):
    b=[0]*n;res=[v[i] for k,v in rows];X=[[x(k,j) for k,v in rows] for j in range(n)]
    for it in range(25):
        mu=sum(res)/len(res);res=[r-mu for r in res]
        for j in range(n):
            xm=sum(X[j])/len(res);d=sum((a-xm)*r for a,r in zip(X[j],res))/sum((a-xm)**2 for a in X[j]);b[j]+=d;res=[r-d*(a-xm) for a,r in zip(X[j],res)]
    B.append(b);se.append(2*math.sqrt(sum(r*r for r in res))/len(res))
print('%d periods; %%: master followers proxies drivers p50 p90 p99 check'%len(rows))
for j in range(n): print('%-11s'%names[j],' '.join('%6.1f'%(100*(math.exp(B[i][j])-1)) for i in range(8)))
print('%-11s'%'s.e.',' '.join('%6.1f'%(100*s) for s in se))
