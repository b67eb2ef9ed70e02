# The mean time and count of each activity in a step, over the later half of all ranks' traces.
import sys,glob,collections
T=collections.Counter();N=collections.Counter()
for f in glob.glob(sys.argv[1]+'/*')[::4]:
    r=[l.split() for l in open(f)]; r=[e for e in r[len(r)//2:-50] if e[5]=='1']; where='app'; last=int(r[0][0])
    for a,b,k,n,p,t,c in r:
        a,b,n=int(a),int(b),int(n); T[where]+=a-last; last=b
        if k[0]=='>': where=k[5:]; N[where]+=1
        elif k[0]=='<': where='app'
        else:
            if k in('send','recv') and n>1200: k=k.upper()
            T[k]+=b-a; N[k]+=1
s=N['Waitall']; print(f"{sum(T.values())/s/1000:.0f}:",*(f"{k} {v/s/1000:.0f}({N[k]/s:.1f})" for k,v in T.most_common() if v/s>1000))
