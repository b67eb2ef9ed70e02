import sennit,sys,os
def work(job):
    cp=sennit.Checkpoint(job)
    while True:
        try:
            s=(cp.restore() or {'s':0})['s']
            for s in range(s+1,20):
                cp.begin_save(s=s)
                if (s,job.rank,job.epoch)==(10,2,0): raise ValueError('bad input')
                cp.end_save()
            job.finish(); print('finished'); return 0
        except sennit.PeerFailed: job.recover()
def main(job):
    try: return work(job)
    except Exception as e: print('ends',type(e).__name__,e); return 1
if sys.argv[1]=='caught':
    job=sennit.join(survive=True); sys.exit(main(job))
else:
    with sennit.join(survive=True) as job: work(job)
