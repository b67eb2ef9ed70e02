import sys,glob,collections,bisect
d=sys.argv[1]; steps=float(sys.argv[2]); R={}
MHZ=1000
for f in sorted(glob.glob(d+'/h*-*')):
    ev=[(int(a)/MHZ,int(b)/MHZ,k,int(n),int(p)) for a,b,k,n,p,t,c in map(str.split,open(f)) if t=='1']
    h=int(f.split('/')[-1][1:].split('-')[0])
    if len(ev)>len(R.get(h,[])): R[h]=sorted(ev)
def cls(e): return e[2]+('S' if e[3]<400 else 'L') if e[2] in('send','recv') else e[2]
S=collections.defaultdict(list)
for r,ev in R.items():
    for i,e in enumerate(ev):
        if e[2]=='send': S[r,e[4]].append((e[0],i))
big=[e for e in R[0] if e[2]=='send' and e[3]>380]; lo=big[len(big)//10][0]; hi=big[len(big)*9//10][0]; steps*=.8
r=0; i=bisect.bisect(R[0],(hi,))-1; C=collections.Counter(); N=collections.Counter(); t=R[r][i][1]
while t>lo:
    e=R[r][i]; p=R[r][i-1]
    C[cls(e)]+=t-e[0]; N[cls(e)]+=1; t=e[0]
    if e[2]=='recv' and (p[2] in('idle','yield') and (p[1]-p[0]>3 or R[r][i-2][2]=='yield')) and (e[4],r) in S:
        s=S[e[4],r]; j=bisect.bisect(s,(t,))-1
        if j>=0 and t-R[e[4]][s[j][1]][1]<30:
            r,i=e[4],s[j][1]; N['hop'+cls(e)[-1]]+=1; end=min(t,R[r][i][1]); C['hop'+cls(e)[-1]]+=t-end; t=end; continue
    k='app' if p[2][0]=='<' else 'usr>sendL' if cls(e)=='sendL' else 'recvL>usr' if cls(p)=='recvL' else 'usr'
    C[k]+=t-p[1]; t=p[1]; i-=1
print(f"{(hi-lo)/steps:.0f}:",' '.join(f"{k} {v/steps:.0f}"+(f"/{N[k]/steps:.1f}" if N[k] else '') for k,v in sorted(C.items()) if v/steps>1))
