import sennit

with sennit.join() as job:
    halves, whole = chr(0xD83D) + chr(0xDE00), chr(0x1F600)
    control, table = {halves[::-1]: 1, whole: 2}, {halves: 1, whole: 2}
    assert job.all_gather(control)[0] == control
    gathered = job.all_gather(table)[0]
    if job.rank == 1:
        print("right" if gathered == table else f"wrong: {table!a} came as {gathered!a}")
