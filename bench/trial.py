import sys,os,json
from pathlib import Path
from statistics import median
sys.path.insert(0,os.path.dirname(__file__))
from driver import contenders,networks
from driver.lab import *
shape,net,cells,rounds=sys.argv[1:5]
B=Path("build")
with Lab(Shape.parse(shape),networks.named(net),B) as lab:
  print(shape,net,"| sends bundles bundled senton pred reord retx probes grants off% offS lossy% posting returning | irecv notagain last slow")
  for cell in cells.split(","):
    res={}
    for r in range(int(rounds)):
      for v in sys.argv[5:]:
        night=cell=="night"; a2a=cell.startswith("a2a")
        lab_=v if v.startswith("mpi") else ("sennit" if night or a2a else "sennit-mpi")+":XS=1"+"".join(":"+x for x in v.replace("B0","SENNIT_BUNDLES=0").replace("INJ","FI_SENNIT_COMPLETION=inject").split(":") if x!="-")
        c=contenders.parse(lab_,B)
        if night: cmd=c.command()+["--steps=300","--warmup=10","--json"]
        elif a2a: cmd=[c.program("collectives-race"),"--library","mpi" if c.uses_mpirun else "sennit","--only=all-to-all","--sizes="+cell[4:]]
        else:
          e,s,*k=cell.split("/"); cmd=[c.program("mpi-exchanges"),"--exchanges="+e,"--sizes="+s,"--seconds=0.25"]+["--compute="+x for x in k]
        end,lines=lab.launch_ranks(c,cmd,20)
        try:
          j=[json.loads(l[l.index("{"):]) for l in lines if '{"' in l][0]; t=j["wall_s"]*1e6/300 if night else list(j.values())[0]
          x=[sum(z) for z in zip(*[map(int,l.split()[1:]) for l in lines if l.startswith("XS ") and len(l.split())==22])]
          if a2a: x=[]
          n=lab.shape.hosts*lab.shape.slots
          res.setdefault(v,[]).append((t,x,310*n if night else x and x[0]/(26 if e=="halo" else n-1)))
        except Exception as ex: print(v,end,lines[-1:],ex)
    print(cell)
    for v,l in res.items():
      l.sort(); t,x,st=l[len(l)//2]
      print(" ",v,"/".join("%.0f"%a[0] for a in l),"|",*([("%.2f"%(a/st)).strip("0") if a/st<10 else "%.0f"%(a/st) for a in x[1:10]]+["%.0f"%(100*x[11]/max(x[10],1)),"%.0f"%(100*x[12]/max(x[10],1)),"%.0f"%(100*x[13]/max(x[14],1)),"%.1f"%(x[15]/st),"%.1f"%(x[16]/st),"|"]+["%.1f"%(a/st) for a in x[17:]] if x else []),flush=True)
