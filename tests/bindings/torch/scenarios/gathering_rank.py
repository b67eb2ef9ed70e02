"""An ordinary script under torch's variables, with no setting of Sennit's. The stranger runs it too, with an
argument."""

import datetime
import sys
from typing import Any

import torch.distributed as dist

import sennit.torch  # noqa: F401


class Code:
    def __reduce__(self) -> Any:
        return eval, ("'the result of code from user 64001, run as user %d' % __import__('os').getuid()",)


dist.init_process_group("sennit", timeout=datetime.timedelta(seconds=15))
losses = [None, None]
dist.all_gather_object(losses, Code() if sys.argv[1:] else 0.5)
print(f"rank {dist.get_rank()} gathered {losses}", flush=True)
