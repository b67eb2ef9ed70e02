import sys,glob
d,frac,span=sys.argv[1],float(sys.argv[2]),float(sys.argv[3])*1000
R=[[l.split() for l in open(f)] for f in sorted(glob.glob(d+'/*'))]
R=[r for r in R if sum(e[2]=='send' for e in r)>300]
s=[e for e in R[0] if e[2]=='send']; t0=int(s[int(len(s)*frac)][0])
for i,r in enumerate(R):
    o=[]
    for a,b,k,n,p,t,c in sorted(r,key=lambda e:int(e[0])):
        a,b=int(a),int(b)
        if t0<=a<t0+span and (k!='idle' or b-a>3000):
            o.append(f"{(a-t0)//1000}:{'T' if t=='2' else ''}"+({'send':f'S{p}/{int(n)//1000}k','recv':f'r{p}/{int(n)//1000}k'}.get(k,k.replace('MPI_','')))+(f"({(b-a)/1000:.0f})" if b-a>1000 else ''))
    print('RANK',i,' '.join(o))
