"""A parameter server. Workers come and go, and any process may be killed with `kill -9` and started again.

    python3 parameter_server.py serve 127.0.0.1:7000 model.npy
    python3 parameter_server.py work  127.0.0.1:7000 0          # and 1, 2, ... in other terminals

They fit a linear model by asynchronous gradient descent. Every gradient is applied exactly once:

- Sennit reports an exchange that a failure cut short, and the worker repeats it.
- The server counts each worker's steps, and ignores a gradient for a step that it has applied already.
- It saves the model and those counts together before it answers, so a restart forgets nothing that it has confirmed.
- A worker keeps nothing. It learns from the first answer which step comes next.

On several machines, give every process the same SENNIT_KEY.
"""

import argparse
import asyncio
import os
import secrets

import numpy as np

import sennit

WEIGHTS, MOST_WORKERS, BATCH, LEARNING_RATE = 1000, 64, 250, 0.1
UPDATE_TAG, NO_STEP = 0, -1

UPDATE = np.dtype([("worker", "i8"), ("step", "i8"), ("answer_tag", "u8"), ("gradient", "f8", WEIGHTS)])
MODEL = np.dtype([("steps", "i8", MOST_WORKERS), ("weights", "f8", WEIGHTS)])
TRUTH = np.sin(np.arange(WEIGHTS))  # what the workers' data is drawn from


def save(model, path):
    with open(f"{path}.new", "wb") as file:
        np.save(file, model)
        file.flush()
        os.fsync(file.fileno())
    os.replace(f"{path}.new", path)


async def answer(endpoint, worker, tag, model):
    try:
        await endpoint.send(worker, tag, model)
    except sennit.PeerFailed:
        pass  # It asks again if it comes back.


async def log_events(endpoint):
    async for event in endpoint.events():
        print(event, flush=True)


async def serve(address, path):
    model = np.load(path) if os.path.exists(path) else np.zeros((), MODEL)
    update = np.zeros((), UPDATE)
    with sennit.Endpoint(address) as endpoint:
        print(f"serving at {endpoint.address} after {model['steps'].sum()} updates", flush=True)
        tasks = {asyncio.create_task(log_events(endpoint))}
        while True:
            try:
                received = await endpoint.receive(sennit.ANY_PEER, UPDATE_TAG, update)
            except sennit.PeerFailed:
                continue  # A worker died in the middle of its message.
            worker = int(update["worker"])
            if update["step"] == model["steps"][worker]:
                model["weights"] -= LEARNING_RATE * update["gradient"]
                model["steps"][worker] += 1
                save(model, path)
            # In a task of its own, so that a dead worker holds up nobody.
            task = asyncio.create_task(answer(endpoint, received.peer, int(update["answer_tag"]), model.copy()))
            tasks.add(task)
            task.add_done_callback(tasks.discard)


async def exchange(endpoint, server, update):
    """Sends the update until the server has answered it, and returns the model."""
    while True:
        model = np.zeros((), MODEL)
        update["answer_tag"] = tag = secrets.randbits(64)  # An answer to an earlier attempt matches nothing.
        arrival = None
        try:
            arrival = endpoint.receive(server, tag, model)
            await endpoint.send(server, UPDATE_TAG, update)
            await arrival
            return model
        except sennit.PeerFailed as failure:
            if arrival is not None:
                arrival.cancel()
            print(f"trying again: {failure.code}", flush=True)
            await asyncio.sleep(0.1)


async def work(address, worker, steps):
    update = np.zeros((), UPDATE)
    update["worker"], update["step"] = worker, NO_STEP
    with sennit.Endpoint() as endpoint:
        server = endpoint.peers.insert(address)
        model = await exchange(endpoint, server, update)
        while (step := model["steps"][worker]) < steps:
            samples = np.random.default_rng([worker, step]).standard_normal((BATCH, WEIGHTS))
            update["step"], update["gradient"] = step, samples.T @ (samples @ (model["weights"] - TRUTH)) / BATCH
            model = await exchange(endpoint, server, update)
    error = np.abs(model["weights"] - TRUTH).max()
    print(f"worker {worker} is done: {model['steps'].sum()} updates in all, largest error {error:.1e}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    roles = parser.add_subparsers(dest="role", required=True)
    serving, working = roles.add_parser("serve"), roles.add_parser("work")
    for role in (serving, working):
        role.add_argument("address", help="the server's")
    serving.add_argument("path", help="where the model is saved")
    working.add_argument("worker", type=int, choices=range(MOST_WORKERS), metavar="worker")
    working.add_argument("--steps", type=int, default=2000)
    given = parser.parse_args()
    asyncio.run(
        serve(given.address, given.path) if given.role == "serve" else work(given.address, given.worker, given.steps)
    )
