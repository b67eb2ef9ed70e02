import os
import signal
import subprocess


class Node:
    def __init__(self, port, providers, prefix=(), ip="127.0.0.1", **settings):
        self.address = f"{ip}:{port}"
        env = dict(
            os.environ, SENNIT_PROVIDERS=providers, **{"SENNIT_" + k.upper(): str(v) for k, v in settings.items()}
        )
        self.process = subprocess.Popen(
            [*prefix, "node", self.address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=env
        )
        self.key, self.incarnation = self.process.stdout.readline().split()

    def tell(self, *words):
        print(*words, file=self.process.stdin, flush=True)

    def answer(self):
        return self.process.stdout.readline().strip()

    def __call__(self, *words):
        self.tell(*words)
        return self.answer()

    def stop(self):
        self.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def kill(self):
        self.process.kill()
        self.process.wait()


def meet(a, b):
    a("insert", b.address), b("insert", a.address)
    a("send", 0, 0, 1), b("receive", 0, 0)
    assert a("next", 5000) == "ok" and b("next", 5000) == "ok 1"
